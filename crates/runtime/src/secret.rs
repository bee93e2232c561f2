//! Generates, stores and loads secrets.

use crate::file_system::create_durable_directory;
use anyhow::{Context, ensure};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use std::io::Write;
use std::path::Path;
use std::{fmt, fs, io};

/// Secret text. It has no `Display`, and its `Debug` output is redacted, so it cannot be logged by accident.
#[derive(Clone)]
pub struct Secret(String);

impl Secret {
    /// Returns 256 random bits as text that needs no escaping in a connection string.
    pub fn generate() -> Self {
        Self(URL_SAFE_NO_PAD.encode(rand::random::<[u8; 32]>()))
    }

    /// Reads the text in `path`, without a byte order mark or surrounding white space.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        let text = text.trim_start_matches('\u{feff}').trim();
        ensure!(!text.is_empty(), "{} is empty", path.display());
        Ok(Self(text.to_owned()))
    }

    pub fn load_or_create(path: &Path) -> anyhow::Result<Self> {
        if !path.exists() {
            write_private_file(path, format!("{}\n", Self::generate().0))?;
        }
        Self::load(path)
    }

    pub fn expose_text(&self) -> &str {
        &self.0
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(redacted)")
    }
}

/// Replaces `path` atomically and durably with a file of mode 0600, and creates missing parent directories.
pub fn write_private_file(path: &Path, contents: impl AsRef<[u8]>) -> anyhow::Result<()> {
    let write_file = || -> io::Result<()> {
        let mut directory = std::path::absolute(path)?;
        directory.pop();
        create_durable_directory(&directory, |path| fs::create_dir_all(path))?;
        let mut file = tempfile::NamedTempFile::new_in(&directory)?;
        file.write_all(contents.as_ref())?;
        file.as_file().sync_data()?;
        file.persist(path)?;
        fs::File::open(directory)?.sync_all()
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}
