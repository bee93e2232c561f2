//! The rows of a `2dsphere` or `2d` index.
//!
//! Both divide their square of coordinates into a quadtree of 30 levels. A key is the index prefix, a cell as 8 big-endian
//! bytes, and the encoded `_id`. A cell is its position on the Z-order curve, a 1 bit, and two 0 bits per level below it, so
//! its descendants form one range around it. A point is in one cell of the last level, and any other geometry in the few
//! cells that cover its bounds. The other fields of the index's key are not stored.

use hearthdb_document::key_encoding::KeyBuffer;
use hearthdb_document::path::{iter_components, parse_array_index};
use hearthdb_document::{
    Document, ErrorCode, Geometry, Region, Result, Scope, Value, parse_position, to_text, visit_locations,
};

use crate::keyspace::KeyRange;
use crate::metadata::Index;

const LEVEL_COUNT: u32 = 30;
pub(crate) const GEO_OPTIONS: [&str; 4] = ["2dsphereIndexVersion", "bits", "min", "max"];

pub(crate) struct GeoIndex<'a> {
    pub path: &'a [u8],
    pub is_spherical: bool,
    /// The lowest and the highest coordinate on both axes.
    pub limits: [f64; 2],
}

pub(crate) fn is_geo_kind(kind: Value<'_>) -> bool {
    matches!(kind, Value::String(b"2d" | b"2dsphere"))
}

impl<'a> GeoIndex<'a> {
    /// Returns `None` for the specification of another kind of index.
    pub fn parse(specification: Document<'a>) -> Result<Option<Self>> {
        let key = specification.get("key").as_document().unwrap_or_default();
        let Some((path, kind)) = key.iter().find(|field| is_geo_kind(field.1)) else { return Ok(None) };
        let is_spherical = kind == "2dsphere".into();
        let [version, bits, min, max] = GEO_OPTIONS.map(|name| specification.get(name));
        let get_limit =
            |limit: Value<'_>, default: f64| limit.replace_missing(default.into()).to_f64().unwrap_or(f64::NAN);
        let limits = if is_spherical { [-180.0, 180.0] } else { [get_limit(min, -180.0), get_limit(max, 180.0)] };
        let problem = match () {
            () if key.iter_values().filter(|kind| !kind.is_number()).count() > 1 => "a second text or geospatial field",
            () if iter_components(path).any(|name| parse_array_index(name).is_some()) => "a numeric path component",
            () if specification.get("unique").is_truthy() => "'unique'",
            () if !specification.get("expireAfterSeconds").is_missing() => "'expireAfterSeconds'",
            () if !matches!(version.replace_missing(3.into()).to_exact_integer(), Some(2 | 3)) => {
                "a 2dsphereIndexVersion other than 2 or 3"
            }
            () if !matches!(bits.replace_missing(26.into()).to_exact_integer(), Some(1..=32)) => {
                "'bits' outside 1 to 32"
            }
            () if !(limits[1] - limits[0]).is_normal() || limits[0] > limits[1] => {
                "a 'min' that is no number below 'max'"
            }
            () if !is_spherical && key.get_first_name() != path => "a field before the '2d' field",
            () => return Ok(Some(Self { path, is_spherical, limits })),
        };
        fail!(CannotCreateIndex, "the geospatial index on '{}' does not support {problem}", to_text(path))
    }

    /// Returns the level, and the cells on it that cover `region`: at most `width` + 1 along each axis.
    fn cover_region(&self, region: Region, width: u64) -> (u32, Vec<u64>) {
        let scale = (1u64 << LEVEL_COUNT) as f64 / (self.limits[1] - self.limits[0]);
        let [low, high] = region.map(|corner| {
            corner.map(|coordinate| (((coordinate - self.limits[0]) * scale) as u64).min((1 << LEVEL_COUNT) - 1))
        });
        let extent = (high[0].saturating_sub(low[0])).max(high[1].saturating_sub(low[1]));
        let shift = (0..LEVEL_COUNT).find(|shift| extent <= width << shift).unwrap_or(LEVEL_COUNT);
        let interleave = |x: u64, y: u64| {
            (0..LEVEL_COUNT)
                .fold(0, |bits, bit| bits | (((x >> bit) & 1) << (2 * bit + 1)) | (((y >> bit) & 1) << (2 * bit)))
        };
        let columns = low[0] >> shift..=high[0] >> shift;
        let positions = columns.flat_map(|x| (low[1] >> shift..=high[1] >> shift).map(move |y| interleave(x, y)));
        (LEVEL_COUNT - shift, positions.map(|position| ((position << 1) | 1) << (2 * shift)).collect())
    }

    /// Calls `visit` with each key of `document`, without the `_id`. Returns 1 if it has several, or one above the last level.
    pub fn generate_keys(
        &self,
        index: &Index<'_>,
        document: Document<'_>,
        scope: &Scope<'_>,
        visit: &mut dyn FnMut(KeyBuffer) -> Result<()>,
    ) -> Result<u32> {
        let (mut key_count, mut has_area) = (0, false);
        let mut add_region = |region: Region| {
            scope.environment.charge_work(300)?;
            let (level, cells) = self.cover_region(region, 1);
            (key_count, has_area) = (key_count + cells.len(), has_area || level < LEVEL_COUNT);
            cells.into_iter().try_for_each(|cell| visit(encode_cell(index, cell)))
        };
        scope.environment.charge_work(document.as_bytes().len() / 16)?;
        visit_locations(document, self.path, &mut |value| {
            let container = value.as_container();
            if value.is_nullish() || container == Some(Document::EMPTY) || (container.is_none() && !self.is_spherical) {
                return Ok(());
            }
            if !self.is_spherical {
                let list = value.as_array().filter(|list| list.get("0").as_container().is_some());
                return list.unwrap_or_default().iter_values().chain(list.is_none().then_some(value)).try_for_each(
                    |pair| match parse_position(pair).filter(|position| {
                        position.iter().all(|number| (self.limits[0]..=self.limits[1]).contains(number))
                    }) {
                        Some(position) => add_region([position; 2]),
                        None => fail!(
                            16804,
                            "index {:?} needs coordinate pairs within {:?}, but got {pair}",
                            index.name,
                            self.limits
                        ),
                    },
                );
            }
            if let Some(position) = Geometry::parse_single_point(value, scope.environment) {
                return add_region([position; 2]);
            }
            match Geometry::parse(value, scope.environment) {
                Err(error) if error.code == ErrorCode::BadValue => {
                    fail!(16755, "Can't extract geo keys for index {:?}: {}", index.name, error.message)
                }
                geometry => geometry?.compute_regions().into_iter().try_for_each(&mut add_region),
            }
        })?;
        Ok(u32::from(key_count > 1 || has_area))
    }

    /// Returns ranges, which may overlap, with an entry for every geometry whose bounds overlap `regions`.
    pub fn build_ranges(&self, index: &Index<'_>, regions: Vec<Region>, scope: &Scope<'_>) -> Result<Vec<KeyRange>> {
        let mut bounds = Vec::new();
        for region in regions {
            scope.environment.charge_work(50_000)?;
            let (level, cells) = self.cover_region(region, 5);
            for cell in cells {
                let lowest_bit = 1 << cell.trailing_zeros();
                bounds.push((cell - lowest_bit + 1, cell + lowest_bit));
                for ancestor_bit in
                    (1..=level).map(|height| lowest_bit << (2 * height)).filter(|_| index.multikey_fields != 0)
                {
                    let ancestor = (cell & !(2 * ancestor_bit - 1)) | ancestor_bit;
                    bounds.push((ancestor, ancestor + 1));
                }
            }
        }
        bounds.sort_unstable();
        bounds.dedup();
        Ok(bounds
            .into_iter()
            .map(|(start, end)| KeyRange { start: encode_cell(index, start), end: Some(encode_cell(index, end)) })
            .collect())
    }
}

fn encode_cell(index: &Index<'_>, cell: u64) -> KeyBuffer {
    let mut key = index.prefix.clone();
    key.extend_from_slice(&cell.to_be_bytes());
    key
}
