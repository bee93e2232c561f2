//! Splits text into words at the delimiters that MongoDB uses, and reduces each word to its term.

use std::borrow::Cow;
use std::sync::LazyLock;

use icu_casemap::CaseMapper;
use icu_normalizer::{ComposingNormalizerBorrowed, DecomposingNormalizerBorrowed};
use icu_properties::CodePointSetData;
use icu_properties::props::{Dash, Diacritic, PatternSyntax, QuotationMark, TerminalPunctuation, WhiteSpace};

use super::language::Language;
use crate::{Environment, Result, to_text};

/// A longer word is not stemmed, because some stemmers take quadratic time.
const MAX_STEMMED_BYTES: usize = 256;
/// The characters of the obsolete Unicode property `Hyphen` that have none of the other delimiting properties.
const OTHER_HYPHENS: [char; 3] = ['\u{AD}', '\u{30FB}', '\u{FF65}'];
/// MongoDB's Unicode data has these as terminal punctuation.
const VERSION_2_DELIMITERS: [char; 2] = ['\u{836}', '\u{166D}'];
const BYTE_ORDER_MARK: char = '\u{FEFF}';
/// Ends the block of general punctuation, which follows the alphabets of all supported languages.
const LAST_CACHED_CHARACTER: char = '\u{206F}';

/// The distinctions that a comparison keeps. An index keeps none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Sensitivity {
    pub to_case: bool,
    pub to_diacritics: bool,
}

#[inline]
fn is_delimiter(character: char, language: Language, version: i32) -> bool {
    match character {
        '\'' => !language.is_english(),
        '_' => false,
        '\0'..='\x7F' => matches!(character, '\t'..='\r' | ' ') || character.is_ascii_punctuation(),
        _ => {
            CodePointSetData::new::<PatternSyntax>().contains(character)
                || CodePointSetData::new::<WhiteSpace>().contains(character)
                || CodePointSetData::new::<TerminalPunctuation>().contains(character)
                || CodePointSetData::new::<QuotationMark>().contains(character)
                || CodePointSetData::new::<Dash>().contains(character)
                || OTHER_HYPHENS.contains(&character)
                || (version > 1 && VERSION_2_DELIMITERS.contains(&character))
        }
    }
}

fn count_leading_ascii_bytes(bytes: &[u8]) -> usize {
    let is_ascii = |chunk: &&[u8; 16]| u128::from_ne_bytes(**chunk) & u128::from_ne_bytes([0x80; 16]) == 0;
    let chunk_bytes = 16 * bytes.as_chunks().0.iter().take_while(is_ascii).count();
    chunk_bytes + bytes[chunk_bytes..].iter().take_while(|byte| byte.is_ascii()).count()
}

/// Copies the ASCII characters of `text` to `output`, and passes each of the others to `append_character`.
#[inline]
fn replace_non_ascii(output: &mut String, mut text: &str, append_character: impl Fn(&mut String, char)) {
    output.reserve(text.len());
    while !text.is_empty() {
        let (ascii, remainder) = text.split_at(count_leading_ascii_bytes(text.as_bytes()));
        output.push_str(ascii);
        text = remainder;
        while let Some(character) = text.chars().next().filter(|character| !character.is_ascii()) {
            append_character(output, character);
            text = &text[character.len_utf8()..];
        }
    }
}

fn append_lowercase(output: &mut String, text: &str, language: Language) {
    let start = output.len();
    if language.is_turkish() {
        output.extend(text.chars().map(|character| match character {
            'I' => 'ı',
            'İ' => 'i',
            _ => CaseMapper::new().simple_fold(character),
        }));
    } else {
        replace_non_ascii(output, text, |output, character| output.push(CaseMapper::new().simple_fold(character)));
        output[start..].make_ascii_lowercase();
    }
}

fn remove_diacritics(character: char) -> impl Iterator<Item = char> {
    static DECOMPOSER: DecomposingNormalizerBorrowed = DecomposingNormalizerBorrowed::new_nfd();
    static COMPOSER: ComposingNormalizerBorrowed = ComposingNormalizerBorrowed::new_nfc();
    let parts = DECOMPOSER.normalize_iter(std::iter::once(character));
    COMPOSER.normalize_iter(parts.filter(|&part| !CodePointSetData::new::<Diacritic>().contains(part)))
}

/// Normalizing one character at a time takes linear time also in a long run of combining marks.
#[inline]
fn append_without_diacritics(output: &mut String, character: char) {
    // By code point, the result of `remove_diacritics` if that is one character.
    static BASE_CHARACTERS: LazyLock<Vec<Option<char>>> = LazyLock::new(|| {
        let results = ('\0'..=LAST_CACHED_CHARACTER).map(remove_diacritics);
        results.map(|mut result| result.next().filter(|_| result.next().is_none())).collect()
    });
    match BASE_CHARACTERS.get(character as usize) {
        Some(&Some(base)) => output.push(base),
        _ => output.extend(remove_diacritics(character)),
    }
}

/// Returns the term that `lowercase_word` has in an index.
pub(super) fn build_term(lowercase_word: &str, language: Language) -> String {
    let mut term = String::new();
    replace_non_ascii(&mut term, &language.stem_word(lowercase_word), append_without_diacritics);
    term
}

fn charge_folding(text: &str, environment: &Environment<'_>) -> Result<()> {
    // A folded character can be longer, and there are up to two buffers besides `ascii_lowercase`.
    environment.check_memory(4 * text.len())?;
    environment.charge_work(20 + if text.is_ascii() { text.len() / 4 } else { 40 * text.len() })
}

/// Reuses its buffers from one word or string to the next.
#[derive(Default)]
pub(super) struct Tokenizer {
    version: i32,
    sensitivity: Sensitivity,
    keeps_stop_words: bool,
    lowercase: String,
    folded: String,
    ascii_lowercase: Vec<u8>,
}

impl Tokenizer {
    pub fn new(version: i32, sensitivity: Sensitivity) -> Self {
        Self { version, sensitivity, ..Self::default() }
    }

    /// For the comparison of a document with a query, whose language can have other stop words.
    pub fn keep_stop_words(self) -> Self {
        Self { keeps_stop_words: true, ..self }
    }

    /// Returns `text` without the distinctions that the comparison ignores.
    pub fn fold_text<'t>(
        &'t mut self,
        text: &'t [u8],
        language: Language,
        environment: &Environment<'_>,
    ) -> Result<&'t [u8]> {
        environment.prepare_copy(text.len())?;
        let (Sensitivity { to_case, to_diacritics }, mut text) = (self.sensitivity, text);
        if !to_case && !language.is_turkish() {
            // One vectorized pass folds ASCII text, and detects any other.
            let mut combined_bits = 0;
            self.ascii_lowercase.clear();
            self.ascii_lowercase.extend(text.iter().map(|byte| {
                combined_bits |= byte;
                byte.to_ascii_lowercase()
            }));
            text = &self.ascii_lowercase;
            if u8::is_ascii(&combined_bits) {
                return Ok(text);
            }
        }
        let mut text = to_text(text);
        charge_folding(text, environment)?;
        if !to_case && language.is_turkish() {
            self.lowercase.clear();
            append_lowercase(&mut self.lowercase, text, language);
            text = &self.lowercase;
        }
        self.folded.clear();
        replace_non_ascii(&mut self.folded, text, |output, character| {
            let character = if to_case { character } else { CaseMapper::new().simple_fold(character) };
            if to_diacritics { output.push(character) } else { append_without_diacritics(output, character) }
        });
        Ok(self.folded.as_bytes())
    }

    fn remove_byte_order_marks<'t>(&self, text: &'t str, environment: &Environment<'_>) -> Result<Cow<'t, str>> {
        if self.version == 1 || !text.contains(BYTE_ORDER_MARK) {
            return Ok(text.into());
        }
        environment.prepare_copy(text.len()).map(|()| text.replace(BYTE_ORDER_MARK, "").into())
    }

    /// Visits the term of each word that is no stop word, or with `keeps_stop_words` of each word.
    pub fn visit_terms(
        &mut self,
        text: &str,
        language: Language,
        environment: &Environment<'_>,
        visit: &mut dyn FnMut(&str) -> Result<()>,
    ) -> Result<()> {
        let (version, unmarked_text) = (self.version, self.remove_byte_order_marks(text, environment)?);
        for word in unmarked_text.split(|character| is_delimiter(character, language, version)) {
            environment.charge_work(30 + 2 * word.len())?;
            if word.is_empty() {
                continue;
            }
            charge_folding(word, environment)?;
            self.lowercase.clear();
            append_lowercase(&mut self.lowercase, word, language);
            if !self.keeps_stop_words && language.is_stop_word(&self.lowercase) {
                continue;
            }
            environment.charge_work(500)?;
            let word = if self.sensitivity.to_case { word } else { &self.lowercase };
            let stem = if word.len() <= MAX_STEMMED_BYTES { language.stem_word(word) } else { word.into() };
            if self.sensitivity.to_diacritics || stem.is_ascii() {
                visit(&stem)?;
            } else {
                self.folded.clear();
                replace_non_ascii(&mut self.folded, &stem, append_without_diacritics);
                visit(&self.folded)?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fold_characters_at_every_offset_of_ascii_text() {
        let cache = Default::default();
        let environment = Environment::new(0, 0, usize::MAX, &cache, &|_| Ok(()));
        let cases = [
            ("english", "", ""),
            ("english", "É", "e"),
            ("english", "E\u{301}’Ё Ẫ", "e’е a"),
            ("english", "\u{212A}한😀", "k한😀"),
            ("turkish", "Iİ", "ıi"),
        ];
        let mut tokenizer = Tokenizer::default();
        for (language_name, text, expected) in cases {
            let language = Language::find_by_name(language_name).unwrap();
            for offset in 0..70 {
                let (start, end) = ("A".repeat(offset), "Z".repeat(70 - offset));
                let text = format!("{start}{text}{end}");
                let folded = tokenizer.fold_text(text.as_bytes(), language, &environment).unwrap();
                assert_eq!(to_text(folded), format!("{}{expected}{}", start.to_lowercase(), end.to_lowercase()));
            }
        }
    }

    /// If it fails after an upgrade of a crate, stored text indexes no longer match their documents.
    #[test]
    fn produce_the_terms_of_each_stored_tokenizer_version() {
        let digests: Vec<_> = (1..=super::super::TOKENIZER_VERSION).map(compute_digest).collect();
        assert_eq!(digests, [13_104_229_610_740_292_075, 3_987_569_001_348_240_407]);
    }

    fn compute_digest(version: i32) -> u64 {
        let (cache, mut digest) = (Default::default(), 0u64);
        let environment = Environment::new(0, 0, usize::MAX, &cache, &|_| Ok(()));
        let mut add_terms = |text: &str, name: &str| {
            let add_term = &mut |term: &str| {
                digest = term
                    .bytes()
                    .chain([0])
                    .fold(digest, |digest, byte| (digest ^ u64::from(byte)).wrapping_mul(0x100_0000_01B3));
                Ok(())
            };
            Tokenizer::new(version, Sensitivity::default())
                .visit_terms(text, Language::find_by_name(name).unwrap(), &environment, add_term)
                .unwrap()
        };
        add_terms(&String::from_iter('\0'..=char::MAX), "none");
        let codes = ["da", "nl", "en", "fi", "fr", "de", "hu", "it", "no", "pt", "ro", "ru", "es", "sv", "tr"];
        let words = codes.iter().flat_map(stop_words::get);
        let text: String =
            words.flat_map(|word| ["", "ing", "es", "ation"].map(|suffix| format!("{word}{suffix} "))).collect();
        codes.iter().for_each(|&code| add_terms(&text, if code == "no" { "nb" } else { code }));
        digest
    }
}
