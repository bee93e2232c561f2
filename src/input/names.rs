//! Names from the command line, and database names from a file with one name per line.

use super::characters::check_name_characters;
use super::{Utf16Encoder, open_text_file};
use anyhow::{Context, ensure};
use icu_normalizer::ComposingNormalizerBorrowed;
use icu_properties::CodePointMapData;
use icu_properties::props::{GeneralCategory, GeneralCategoryGroup};
use std::collections::BTreeSet;
use std::io::{self, BufRead};
use std::path::PathBuf;

const COLUMN_HEADERS: [&str; 8] = ["name", "names", "database", "databases", "databasename", "db", "dbname", "id"];

#[derive(clap::Args)]
#[group(id = "selection", required = true, multiple = true, args = ["names", "file"])]
pub struct DatabaseNames {
    /// The names of the databases
    #[arg(value_name = "NAME")]
    names: Vec<String>,
    /// Read names from this file, one per line; - is standard input
    #[arg(long)]
    file: Option<PathBuf>,
    #[command(flatten)]
    check: NameCheck,
}

#[derive(clap::Args)]
pub struct NameCheck {
    /// Accept names that contain punctuation, invisible characters or non-normalized Unicode
    #[arg(long)]
    verbatim: bool,
}

impl NameCheck {
    /// The shell has already removed quotes and comments from an argument, so most punctuation in it is intended.
    pub fn check_argument(&self, name: &str) -> Result<(), InvalidName> {
        let result = match name.chars().find(|character| matches!(character, ',' | ';')) {
            _ if self.verbatim => Ok(()),
            Some(separator) => Err(format!("contains {separator:?}, but names are separated by spaces")),
            None => check_name_characters(name),
        };
        result.map_err(|problem| InvalidName { name: name.to_owned(), location: String::new(), problem })
    }
}

// The field `name` is private, so that no command can skip the check.
#[derive(clap::Args)]
pub struct NameArg {
    name: String,
    #[command(flatten)]
    pub check: NameCheck,
}

impl NameArg {
    pub fn get_name(&self) -> Result<&str, InvalidName> {
        self.check.check_argument(&self.name).map(|()| self.name.as_str())
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{location}{name:?} {problem}; if that is the name, pass --verbatim")]
pub struct InvalidName {
    pub name: String,
    location: String,
    problem: String,
}

impl DatabaseNames {
    pub fn is_empty(&self) -> bool {
        self.names.is_empty() && self.file.is_none()
    }

    pub fn get_single_name(&self) -> Result<Option<&str>, InvalidName> {
        let ([name], None) = (&self.names[..], &self.file) else { return Ok(None) };
        self.check_argument(name).map(|()| Some(name.as_str()))
    }

    /// Streams the names, without blank lines and surrounding spaces. More names may follow an `InvalidName`, and none
    /// follows an I/O error.
    pub fn read_names(&self) -> anyhow::Result<impl Iterator<Item = anyhow::Result<Result<String, InvalidName>>>> {
        let describe_error = || format!("cannot read {}", self.file.clone().unwrap_or_default().display());
        let reader = self.file.as_deref().map(open_text_file).transpose().with_context(describe_error)?;
        let (reader, encoder) = reader.unzip();
        let mut is_first_name = true;
        let parse_line = move |(line, line_number): (io::Result<String>, u64)| {
            let line = match line {
                Ok(line) => line,
                Err(error) => return Some(Err(error).with_context(describe_error)),
            };
            // Each part of a concatenated file may start with a byte order mark.
            let name = line.trim_start_matches('\u{feff}').trim_matches([' ', '\t', '\n']).to_owned();
            if name.is_empty() {
                return None;
            }
            let result = check_line(&name, std::mem::take(&mut is_first_name));
            Some(Ok(match result.and(encoder.flatten().map_or(Ok(()), |encoder| check_utf16_line(&line, encoder))) {
                Err(problem) if !self.check.verbatim || name.contains(char::REPLACEMENT_CHARACTER) => {
                    let name = name.chars().take(100).collect();
                    Err(InvalidName { name, location: format!("line {line_number}: "), problem })
                }
                _ => Ok(name),
            }))
        };
        let arguments = self.names.iter().map(|name| Ok(self.check_argument(name).map(|()| name.clone())));
        Ok(arguments.chain(reader.into_iter().flat_map(split_lines).zip(1..).filter_map(parse_line)))
    }

    /// Returns the distinct names, or the first invalid one as an error.
    pub fn collect_names(&self) -> anyhow::Result<BTreeSet<String>> {
        let names = self.read_names()?.map(|name| Ok(name??)).collect::<anyhow::Result<BTreeSet<_>>>()?;
        // A failed export leaves an empty file, which must not look like a successful backup.
        ensure!(!names.is_empty(), "--file contains no name");
        Ok(names)
    }

    /// Returns `None` if the names come from a pipe, which can be read only once.
    pub fn count_names(&self) -> anyhow::Result<Option<u64>> {
        if self.file.as_ref().is_some_and(|path| path.as_os_str() == "-" || !path.is_file()) {
            return Ok(None);
        }
        self.read_names()?.try_fold(0, |count, name| name.map(|_| count + 1)).map(Some)
    }

    pub fn check_argument(&self, name: &str) -> Result<(), InvalidName> {
        self.check.check_argument(name)
    }
}

/// Splits after `\n`, `\r\n` and `\r`, each of which becomes `\n`. Invalid UTF-8 becomes U+FFFD.
fn split_lines(mut reader: impl BufRead) -> impl Iterator<Item = io::Result<String>> {
    let read_lines = move || {
        let mut bytes = Vec::new();
        match reader.read_until(b'\n', &mut bytes) {
            Ok(0) => None,
            Ok(_) => {
                let text = String::from_utf8_lossy(&bytes).replace("\r\n", "\n").replace('\r', "\n");
                Some(text.split_inclusive('\n').map(|line| Ok(line.to_owned())).collect())
            }
            Err(error) => Some(vec![Err(error)]),
        }
    };
    std::iter::from_fn(read_lines).flatten()
}

/// UTF-8 that was appended to a UTF-16 file decodes without an error, as letters of other scripts. It holds no UTF-16
/// line ending, so it either ends the file without one, or ends with a UTF-8 line ending inside the line.
fn check_utf16_line(line: &str, encoder: Utf16Encoder) -> Result<(), String> {
    let units: Vec<u16> = line.trim_start_matches('\u{feff}').encode_utf16().collect();
    // UTF-8 text has neither a null byte nor 0xFF.
    for (index, run) in units.rsplit(|unit| *unit <= 0xff || *unit == 0xfeff).enumerate() {
        let Ok(text) = String::from_utf8(run.iter().copied().flat_map(encoder).collect()) else { continue };
        let is_allowed = |character| is_letter_or_digit(character) || "_-@+ \t\r\n\u{feff}".contains(character);
        let has_name = text.split_whitespace().any(|name| name.len() > 1);
        let is_line =
            text.ends_with('\n') && text.chars().all(|character| is_allowed(character) || character.is_ascii_graphic());
        if has_name && (is_line || (index == 0 && text.chars().all(is_allowed))) {
            return Err("looks like UTF-8 text inside a UTF-16 file".into());
        }
    }
    Ok(())
}

fn is_letter_or_digit(character: char) -> bool {
    character.is_alphanumeric()
        || GeneralCategoryGroup::Mark.contains(CodePointMapData::<GeneralCategory>::new().get(character))
}

fn check_line(name: &str, is_first_name: bool) -> Result<(), String> {
    if name.contains([' ', '\t']) {
        return Err("has several words or columns, but one name per line is expected".into());
    }
    check_name_characters(name)?;
    let is_allowed = |&(offset, character): &(usize, char)| {
        let is_inside = offset > 0 && offset + 1 < name.len();
        is_letter_or_digit(character) || matches!(character, '_' | '-') || (is_inside && matches!(character, '@' | '+'))
    };
    if let Some((_, character)) = name.char_indices().find(|item| !is_allowed(item)) {
        return Err(format!(
            "contains {character:?}, but one name per line is expected, without separators, quotes or comments"
        ));
    }
    if !name.contains(is_letter_or_digit) {
        return Err("has no letter or digit".into());
    }
    if !name.is_ascii() && ComposingNormalizerBorrowed::new_nfkc().normalize(name).is_ascii() {
        return Err("contains a ligature or a full-width form of an ASCII character".into());
    }
    if is_first_name && COLUMN_HEADERS.contains(&name.to_lowercase().replace(['_', '-'], "").as_str()) {
        return Err("looks like a column header".into());
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_file(contents: impl AsRef<[u8]>, verbatim: bool) -> Vec<Result<String, String>> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, contents).unwrap();
        let names = DatabaseNames { names: Vec::new(), file: Some(file.path().into()), check: NameCheck { verbatim } };
        names.read_names().unwrap().map(|name| name.unwrap().map_err(|error| error.to_string())).collect()
    }

    #[test]
    fn read_files_as_editors_save_them() {
        let names = ["user_1", "-Zoë-", "日記", "हिन्दी", "ana+1@example", "user_Вера", "userИван", "name"];
        let mut files = Vec::new();
        for separator in ["\n", "\r\n", "\r", " \t\r\n\r\n  ", "\n\u{feff}"] {
            let text = names.join(separator);
            let marked_text = format!("\u{feff}{text}{separator}");
            files.push(marked_text.encode_utf16().flat_map(u16::to_le_bytes).collect());
            files.push(marked_text.encode_utf16().flat_map(u16::to_be_bytes).collect());
            files.extend([text, marked_text].map(String::into_bytes));
        }
        for contents in files {
            assert_eq!(read_file(&contents, false), names.map(|name| Ok(name.to_owned())), "{contents:?}");
        }
    }

    #[test]
    fn reject_utf8_that_was_appended_to_utf16() {
        for encoder in [u16::to_le_bytes, u16::to_be_bytes] {
            let encode = |text: &str| text.encode_utf16().flat_map(encoder).collect::<Vec<u8>>();
            for first_line in ["\u{feff}user_41\r\n", "\u{feff}user_41"] {
                for (appended, rest) in
                    [("user_42\n", ""), ("user_4", ""), ("user:12\n", ""), ("zoë_1", ""), ("user_42\n", "user_43\n")]
                {
                    let contents = [&encode(first_line), appended.as_bytes(), &encode(rest)].concat();
                    let names = read_file(contents, false);
                    assert!(names.last().unwrap().is_err(), "{appended:?}: {names:?}");
                }
            }
            let names = ["中上海", "ਪੰਜਾਬ", "user_中", "josé", "日記"];
            let contents = encode(&format!("\u{feff}{}", names.join("\n")));
            assert_eq!(read_file(contents, false), names.map(|name| Ok(name.to_owned())));
        }
    }

    #[test]
    fn reject_an_ambiguous_line_with_its_number_and_cause() {
        for (line, expected_cause) in [
            ("team_7\u{200b}", "U+200B"),
            ("team\u{ad}7", "U+00AD"),
            ("\u{a0}team_7", "U+00A0"),
            ("team_7\u{3164}", "U+3164"),
            ("team_7\u{fe0f}", "U+FE0F"),
            ("\u{202a}team_7", "U+202A"),
            ("t\0e\0a\0m\0", "U+0000"),
            ("rene\u{301}", "normalization form C"),
            ("pro\u{fb01}le", "ligature"),
            ("te\u{430}m_7", "U+0430"),
            ("7_\u{39f}slo", "U+039F"),
            ("team_7,", "','"),
            ("team_7;us-east", "';'"),
            ("team_7|us-east", "'|'"),
            ("team_7\tus-east", "columns"),
            ("\u{201c}team_7\u{201d}", "'\u{201c}'"),
            ("[team_7]", "'['"),
            ("team\u{2013}7", "'\u{2013}'"),
            ("#pilot", "'#'"),
            ("@team_7", "'@'"),
            ("-----", "no letter"),
            ("Database_Name", "column header"),
        ] {
            let contents = format!("\r\n\r\n{line}\r\nteam_8\r\n");
            let [Err(message), Ok(next_name)] = &read_file(&contents, false)[..] else { panic!("line={line:?}") };
            assert!(message.starts_with("line 3: ") && message.contains(expected_cause), "{message}");
            assert_eq!(next_name, "team_8");
            assert_eq!(read_file(&contents, true)[0].as_deref(), Ok(line));
        }
        assert!(read_file(b"zo\xeb\n", true)[0].as_ref().is_err_and(|message| message.contains("not valid UTF-8")));
    }
}
