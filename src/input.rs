//! Reads the files that operators pass to commands. `-` is standard input.
//!
//! A byte order mark, UTF-16, any line ending and blank lines do not change what a file means. Text that would be read
//! differently from how it looks is rejected with its line and the cause.

mod characters;
#[cfg(test)]
mod fuzz_tests;
mod json;
mod names;

pub use characters::check_characters;
pub use json::read_json_document;
pub use names::{DatabaseNames, InvalidName, NameArg, NameCheck};

use anyhow::anyhow;
use encoding_rs_io::DecodeReaderBytesBuilder;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

/// Returns the bytes of a code unit in a UTF-16 file.
type Utf16Encoder = fn(u16) -> [u8; 2];

/// Converts UTF-16 with a byte order mark to UTF-8, and removes the mark. Other bytes pass unchanged.
fn open_text_file(path: &Path) -> io::Result<(impl BufRead + use<>, Option<Utf16Encoder>)> {
    let mut reader: Box<dyn Read> = match path.to_str() {
        Some("-") => Box::new(io::stdin()),
        _ => Box::new(File::open(path)?),
    };
    let mut mark = Vec::new();
    reader.by_ref().take(2).read_to_end(&mut mark)?;
    let encoders: [Utf16Encoder; 2] = [u16::to_le_bytes, u16::to_be_bytes];
    let encoder = encoders.into_iter().find(|encode| mark == encode(0xfeff));
    let reader = io::Cursor::new(mark).chain(reader);
    Ok((BufReader::new(DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(reader)), encoder))
}

/// Returns the text of `path` with `\n` as its line ending.
pub fn read_text_file(path: &Path) -> anyhow::Result<String> {
    let mut bytes = Vec::new();
    open_text_file(path)?.0.read_to_end(&mut bytes)?;
    let text = str::from_utf8(&bytes).map_err(|error| {
        anyhow!("line {}: the text is not valid UTF-8 or UTF-16", get_line_number(&bytes, error.valid_up_to()))
    })?;
    Ok(text.replace("\r\n", "\n").replace('\r', "\n"))
}

fn get_line_number(text: &[u8], offset: usize) -> usize {
    1 + text[..offset].iter().filter(|byte| **byte == b'\n').count()
}
