//! The `[archive]` table.

use super::KeyError;
use crate::object_storage::ObjectStorage;
use anyhow::ensure;
use hearthdb_archive::{ArchiveSettings, derive_master_key};
use hearthdb_protocol::archive::SecretKey;
use hearthdb_runtime::secret::Secret;
use serde::Deserialize;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

const MIN_KEY_LENGTH: usize = 32;

#[derive(Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ArchiveOptions {
    /// The master key, equal on all stores of the cluster.
    pub key_file: Option<PathBuf>,
    pub upload_interval_ms: NonZeroU64,
    /// Per shard.
    pub max_spool_bytes: NonZeroU64,
}

impl Default for ArchiveOptions {
    fn default() -> Self {
        Self {
            key_file: None,
            upload_interval_ms: const { NonZeroU64::new(3000).unwrap() },
            max_spool_bytes: const { NonZeroU64::new(1 << 30).unwrap() },
        }
    }
}

impl ArchiveOptions {
    pub fn build_settings(&self) -> Result<ArchiveSettings, KeyError> {
        let master_key = self.key_file.as_deref().map(load_master_key).transpose();
        Ok(ArchiveSettings {
            factory: Arc::new(ObjectStorage::default()),
            master_key: master_key.map_err(|error| KeyError::new("archive.key_file", error))?,
            upload_interval: Duration::from_millis(self.upload_interval_ms.get()),
            max_spool_bytes: self.max_spool_bytes.get(),
        })
    }
}

pub fn load_master_key(path: &Path) -> anyhow::Result<SecretKey> {
    let secret = Secret::load(path)?;
    ensure!(
        secret.expose_text().len() >= MIN_KEY_LENGTH,
        "the key in {} has fewer than {MIN_KEY_LENGTH} characters; use `hearthdb generate-secret`",
        path.display()
    );
    Ok(derive_master_key(secret.expose_text()))
}
