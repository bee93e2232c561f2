//! The database names that the catalog generates. Each contains `*`, so no client can create one and no role's pattern
//! covers one.

use hearthdb_base::{DatabaseId, RegionId};
use std::fmt;

/// Starts the name of every staged database, and no other name.
pub const STAGED_NAME_PREFIX: &str = "*";

/// The name under which a database is filled before it takes `final_name`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StagedName<'a> {
    pub database: DatabaseId,
    /// The database that had `final_name` when this one was staged, and its region.
    pub replaced: Option<(DatabaseId, RegionId)>,
    pub final_name: &'a str,
    /// A second name of the same database, whose requests do not make it adopt its schema.
    pub omits_schema: bool,
}

impl<'a> StagedName<'a> {
    /// Returns the start of both names of `database`.
    pub fn build_prefix(database: DatabaseId) -> String {
        format!("{STAGED_NAME_PREFIX}{:x}*", database.0)
    }

    pub fn parse(name: &'a str) -> Option<Self> {
        let mut parts = name.strip_prefix(STAGED_NAME_PREFIX)?.split('*');
        let mut parse_number = || u64::from_str_radix(parts.next()?, 16).ok();
        let (database, replaced_database, region) = (parse_number()?, parse_number()?, parse_number()?);
        let replaced = (DatabaseId(replaced_database), RegionId(u16::try_from(region).ok()?));
        let staged_name = Self {
            database: DatabaseId(database),
            replaced: (replaced_database != 0).then_some(replaced),
            final_name: parts.next()?,
            omits_schema: parts.next().is_some(),
        };
        (staged_name.to_string() == name).then_some(staged_name)
    }
}

impl fmt::Display for StagedName<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (replaced_database, region) = self.replaced.map_or((0, 0), |(database, region)| (database.0, region.0));
        let suffix = if self.omits_schema { "*" } else { "" };
        let prefix = Self::build_prefix(self.database);
        write!(formatter, "{prefix}{replaced_database:x}*{region:x}*{}{suffix}", self.final_name)
    }
}

/// Returns the name of a database that the catalog had lost, and found again after `name` was given to another.
pub fn build_recovered_name(name: &str, database: DatabaseId) -> String {
    format!("{name}*{:016x}", database.0)
}

/// Returns the client's name from which the catalog generated `name`, or `name` if it is not a generated one.
pub fn get_original_name(name: &str) -> &str {
    let is_id = |suffix: &str| suffix.len() == 16 && suffix.bytes().all(|byte| byte.is_ascii_hexdigit());
    match name.split_once('*') {
        Some(("", _)) => StagedName::parse(name).map_or(name, |staged_name| staged_name.final_name),
        Some((original_name, suffix)) if is_id(suffix) => original_name,
        _ => name,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_generated_names_have_another_original_name() {
        for (replaced, omits_schema) in [(None, false), (Some((DatabaseId(300), RegionId(2))), true)] {
            let staged_name = StagedName { database: DatabaseId(1 << 40), replaced, final_name: "é_1", omits_schema };
            assert_eq!(StagedName::parse(&staged_name.to_string()), Some(staged_name));
            assert_eq!(get_original_name(&staged_name.to_string()), "é_1");
        }
        assert_eq!(get_original_name(&build_recovered_name("user_1", DatabaseId(7))), "user_1");
        for name in ["user_1", "*", "user_*", "a*1", "*1*0*0", "*01*0*0*a", "*1*0*5*a", "*1*0*0*a*b", "*1*2*fffff*a"] {
            assert_eq!(get_original_name(name), name);
        }
    }
}
