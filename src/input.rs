//! Reads the files that operators pass to commands. `-` is standard input.

use anyhow::Context;
use encoding_rs_io::DecodeReaderBytes;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

/// Honors and removes a byte order mark.
pub fn open_text_file(path: &Path) -> anyhow::Result<impl BufRead + use<>> {
    let reader: Box<dyn Read> = match path.to_str() {
        Some("-") => Box::new(io::stdin()),
        _ => Box::new(File::open(path).with_context(|| format!("cannot read {}", path.display()))?),
    };
    Ok(BufReader::new(DecodeReaderBytes::new(reader)))
}

#[derive(clap::Args)]
#[group(id = "selection", required = true, multiple = true)]
pub struct DatabaseNames {
    /// The names of the databases
    #[arg(value_name = "NAME")]
    names: Vec<String>,
    /// Read names from this file, one per line; - is standard input
    #[arg(long)]
    file: Option<PathBuf>,
}

impl DatabaseNames {
    pub fn get_single_name(&self) -> Option<&str> {
        if let ([name], None) = (&self.names[..], &self.file) { Some(name) } else { None }
    }

    /// Streams the names, without blank lines and surrounding white space.
    pub fn read_names(&self) -> anyhow::Result<impl Iterator<Item = anyhow::Result<String>>> {
        let file = self.file.as_deref().map(|path| anyhow::Ok((path, open_text_file(path)?))).transpose()?;
        let file_names = file.into_iter().flat_map(|(path, reader)| {
            reader.lines().zip(1u64..).filter_map(|(line, line_number)| {
                let name = line.map(|line| Some(line.trim().to_owned()).filter(|name| !name.is_empty()));
                name.with_context(|| format!("cannot read line {line_number} of {}", path.display())).transpose()
            })
        });
        Ok(self.names.iter().cloned().map(Ok).chain(file_names))
    }

    /// Returns `None` if the names come from a pipe, which can be read only once.
    pub fn count_names(&self) -> anyhow::Result<Option<u64>> {
        if self.file.as_ref().is_some_and(|path| path.as_os_str() == "-" || !path.is_file()) {
            return Ok(None);
        }
        self.read_names()?.try_fold(0, |count, name| name.map(|_| count + 1)).map(Some)
    }
}
