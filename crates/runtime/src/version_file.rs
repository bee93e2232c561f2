//! The cluster version of a data directory: the name of an empty file in its root.
//!
//! The name is `cluster-version-N`, or `cluster-version-N.finalized` if an operator has finalized version `N`. A name has no
//! bits to flip, and a rename needs no free space. Releases up to abacb91 wrote no such file.

use anyhow::{Context, ensure};
use hearthdb_base::cluster_version::{ClusterVersion, SUPPORTED_VERSIONS};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

const NAME_PREFIX: &str = "cluster-version-";
const FINALIZED_SUFFIX: &str = ".finalized";
/// Every release has created this directory before it stored anything else.
const FIRST_WORKER_DIRECTORY: &str = "worker-0";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct StoredVersion {
    pub version: ClusterVersion,
    pub is_finalized: bool,
}

impl StoredVersion {
    fn parse_name(name: &str) -> Option<Self> {
        let text = name.strip_prefix(NAME_PREFIX)?;
        let number = text.strip_suffix(FINALIZED_SUFFIX);
        Some(Self { version: ClusterVersion(number.unwrap_or(text).parse().ok()?), is_finalized: number.is_some() })
    }

    fn format_name(self) -> String {
        format!("{NAME_PREFIX}{}{}", self.version, if self.is_finalized { FINALIZED_SUFFIX } else { "" })
    }
}

pub struct VersionFile {
    directory: PathBuf,
    stored: Option<StoredVersion>,
    has_data: bool,
}

impl VersionFile {
    /// Writes nothing. Fails if this binary cannot read the directory, which the caller must have locked.
    pub fn open(directory: &Path) -> anyhow::Result<Self> {
        let names = fs::read_dir(directory)
            .and_then(|entries| entries.map(|entry| Ok(entry?.file_name())).collect::<io::Result<Vec<_>>>())
            .with_context(|| format!("cannot list {}", directory.display()))?;
        let stored = names.iter().filter_map(|name| StoredVersion::parse_name(name.to_str()?)).max();
        if let Some(StoredVersion { version, .. }) = stored {
            ensure!(
                version <= SUPPORTED_VERSIONS.max,
                "{} has cluster version {version}, and this binary supports {SUPPORTED_VERSIONS}; start the newer binary",
                directory.display()
            );
        }
        let has_data = names.iter().any(|name| name == FIRST_WORKER_DIRECTORY);
        Ok(Self { directory: directory.to_owned(), stored, has_data })
    }

    pub(crate) fn get_finalized_version(&self) -> Option<ClusterVersion> {
        self.stored.filter(|stored| stored.is_finalized).map(|stored| stored.version)
    }

    /// Returns whether this binary would write data that the directory's previous binary cannot read.
    pub(crate) fn needs_conversion(&self) -> bool {
        self.has_data && self.stored.is_none_or(|stored| stored.version < SUPPORTED_VERSIONS.min)
    }

    /// Durable when it returns. Does nothing unless `new` is higher than the stored version.
    pub(crate) fn raise_version(&mut self, new: StoredVersion) -> anyhow::Result<()> {
        if self.stored >= Some(new) {
            return Ok(());
        }
        let path = self.directory.join(new.format_name());
        let rename_file = |old: StoredVersion| fs::rename(self.directory.join(old.format_name()), &path);
        (self.stored.and_then(|old| rename_file(old).ok()))
            .map_or_else(|| File::options().create(true).append(true).mode(0o600).open(&path).map(drop), Ok)
            .and_then(|()| File::open(&self.directory)?.sync_all())
            .with_context(|| format!("cannot write {}", path.display()))?;
        self.stored = Some(new);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn convert_only_older_data_and_reject_newer_data() {
        let directory = tempfile::tempdir().unwrap();
        let open_file = || VersionFile::open(directory.path());
        assert!(!open_file().unwrap().needs_conversion());
        fs::create_dir(directory.path().join(FIRST_WORKER_DIRECTORY)).unwrap();
        let mut file = open_file().unwrap();
        assert!(file.needs_conversion());

        let version = SUPPORTED_VERSIONS.min;
        for (is_finalized, expected) in [(false, None), (true, Some(version)), (false, Some(version))] {
            file.raise_version(StoredVersion { version, is_finalized }).unwrap();
            let reopened = open_file().unwrap();
            assert_eq!((reopened.needs_conversion(), reopened.get_finalized_version()), (false, expected));
            assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 2);
        }
        let version = ClusterVersion(SUPPORTED_VERSIONS.max.0 + 1);
        file.raise_version(StoredVersion { version, is_finalized: true }).unwrap();
        assert!(open_file().err().unwrap().to_string().contains("start the newer binary"));
    }
}
