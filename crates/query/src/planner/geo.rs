//! Plans with a geospatial index.

use std::collections::BTreeSet;
use std::sync::Arc;

use hearthdb_document::key_encoding::{KeyBuffer, measure_heap_bytes};
use hearthdb_document::{Document, Filter, NearQuery, Predicate, Result, Scope, to_text};

use super::ranges::merge_ranges;
use super::{Hint, KeyRanges, Order, Plan, Planner, RankedPlan};
use crate::geo_index::GeoIndex;
use crate::keyspace::{KeyRange, Keyspace};
use crate::metadata::Index;

/// That of an equality.
const ESTIMATED_COST: f64 = 0.02;
const MAX_GEO_PLAN_COUNT: usize = 2;
/// The first radius of a search with a limit is this fraction of the greatest distance: 76 m on Earth.
const FIRST_RADIUS_FRACTION: f64 = 1.0 / (1 << 18) as f64;

/// The matches of a `Filter::Near`.
#[derive(Debug)]
pub(crate) struct NearPlan {
    /// That of the index, which a cursor can outlive.
    pub path: Box<[u8]>,
    /// That of the document in each range.
    pub distances: Vec<f64>,
}

fn build_missing_index_error(query: &NearQuery<'_>) -> hearthdb_document::CommandError {
    let kind = if query.has_meters {
        "2dsphere"
    } else if query.is_spherical {
        "2dsphere or 2d"
    } else {
        "2d"
    };
    build_error!(
        (if query.path.is_some() { 291 } else { 27 }),
        "unable to find index for $geoNear query: it needs one {kind} index on '{}'",
        query.path.map_or("a field", to_text)
    )
}

impl<'a> Planner<'a, '_> {
    /// Returns the geospatial indexes that the hint allows, and that have every document that matches the filter.
    fn list_geo_indexes(&self) -> Result<Vec<(&'a Index<'a>, &'a GeoIndex<'a>)>> {
        let mut indexes = Vec::new();
        for index in self.get_allowed_indexes() {
            let Some(geo) = index.geo.as_deref() else { continue };
            let scope = Scope::new(self.scope.environment, index.collation.as_deref(), &[]);
            let is_implied = |required| {
                self.selection.filter.implies_filter(required, scope.collation == self.scope.collation, &scope)
            };
            if index.partial_filter.as_ref().map_or(Ok(true), is_implied)? {
                indexes.push((index, geo));
            }
        }
        Ok(indexes)
    }

    pub(super) fn add_geo_plans(&self, conjuncts: &[Filter<'_>], plans: &mut Vec<RankedPlan>) -> Result<()> {
        let conditions = conjuncts.iter().filter_map(|conjunct| match conjunct {
            Filter::Field(path, Predicate::Geo(condition)) => Some((*path, condition)),
            _ => None,
        });
        for (path, condition) in conditions.take(MAX_GEO_PLAN_COUNT) {
            let Some((index, geo)) = self.list_geo_indexes()?.into_iter().find(|entry| entry.1.path == path) else {
                continue;
            };
            let mut ranges = KeyRanges::from_vec(geo.build_ranges(index, condition.compute_regions(), self.scope)?);
            merge_ranges(&mut ranges, self.scope)?;
            ranges.reverse();
            let order = if self.selection.sort.fields.is_empty() { Order::Sorted } else { Order::Unsorted };
            plans.push((
                ESTIMATED_COST,
                Plan { ranges, order, has_duplicates: index.multikey_fields != 0, ..Plan::default() },
            ));
        }
        Ok(())
    }

    /// Widens a radius until enough matches are within it, and makes each of them one range, the nearest first.
    pub(super) fn plan_near_search(&self, query: &NearQuery<'_>, keyspace: &Keyspace<'_>) -> Result<Plan> {
        let Self { selection, scope, .. } = *self;
        if !matches!(self.hint, Hint::None) {
            fail!(BadValue, "$near, $nearSphere and $geoNear do not support a hint");
        }
        let mut indexes = self.list_geo_indexes()?;
        indexes.retain(|(_, geo)| {
            query.path.is_none_or(|path| path == geo.path)
                && if geo.is_spherical { query.is_spherical } else { !query.has_meters }
        });
        let Some(&(index, geo)) =
            indexes.first().filter(|first| indexes.iter().all(|other| other.1.path == first.1.path))
        else {
            return Err(build_missing_index_error(query));
        };
        let order = if selection.sort.fields.is_empty() { Order::Sorted } else { Order::Unsorted };
        let needed_count =
            if order == Order::Sorted { selection.skip.saturating_add(selection.limit) } else { usize::MAX };
        let is_partial = order == Order::Sorted && self.max_near_count < needed_count;
        let needed_count = if is_partial { self.max_near_count } else { needed_count };
        let reach = query.compute_reach(geo.limits);
        let last_radius = reach.min(query.max_distance);
        let mut radius = if needed_count == usize::MAX {
            last_radius
        } else {
            query.min_distance.max(reach * FIRST_RADIUS_FRACTION)
        };
        let (mut visited_keys, mut matches) = (BTreeSet::new(), Vec::<(f64, KeyBuffer)>::new());
        loop {
            for mut range in geo.build_ranges(index, query.compute_regions(radius.min(last_radius)), scope)? {
                keyspace.visit_rows(&mut range, false, usize::MAX, |_, document_key| {
                    let key = KeyBuffer::from_slice(&document_key);
                    scope.environment.charge_work(200)?;
                    if !visited_keys.insert(key.clone()) {
                        return Ok(true);
                    }
                    scope.environment.retain_memory(3 * size_of::<KeyRange>() + 2 * measure_heap_bytes(&key))?;
                    if let Some(document) = keyspace.get(&key)?
                        && let Some(distance) =
                            query.measure_document(Document::new(&document), geo.path, scope.environment)?
                        && selection.filter.matches_document(Document::new(&document), scope)?
                    {
                        matches.push((distance, key));
                    }
                    Ok(true)
                })?;
            }
            scope.environment.charge_work(2 * matches.len())?;
            if radius >= last_radius || matches.iter().filter(|entry| entry.0 <= radius).count() >= needed_count {
                break;
            }
            radius *= if visited_keys.is_empty() { 4.0 } else { 1.5 };
        }
        scope.environment.sort_items(
            &mut matches,
            |_| 20,
            |left, right| left.0.total_cmp(&right.0).then_with(|| left.1.cmp(&right.1)),
        )?;
        matches.truncate(needed_count);
        let partial_near_count = (is_partial && matches.len() == needed_count).then_some(needed_count);
        let distances = matches.iter().rev().map(|entry| entry.0).collect();
        let near = Some(Arc::new(NearPlan { path: geo.path.into(), distances }));
        let ranges = matches.into_iter().rev().map(|(_, start)| KeyRange { start, end: None }).collect();
        Ok(Plan { ranges, order, is_exact: true, near, partial_near_count, ..Plan::default() })
    }
}
