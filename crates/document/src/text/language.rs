//! The languages of text search, with their Snowball stemmers and the stop words of NLTK.

use std::borrow::Cow;
use std::sync::OnceLock;

use rust_stemmers::{Algorithm, Stemmer};
use rustc_hash::FxHashSet;

use super::tokenizer::build_term;

/// The name, MongoDB's code, NLTK's code and the stemmer.
const LANGUAGES: [(&str, &str, &str, Algorithm); 15] = [
    ("danish", "da", "da", Algorithm::Danish),
    ("dutch", "nl", "nl", Algorithm::Dutch),
    ("english", "en", "en", Algorithm::English),
    ("finnish", "fi", "fi", Algorithm::Finnish),
    ("french", "fr", "fr", Algorithm::French),
    ("german", "de", "de", Algorithm::German),
    ("hungarian", "hu", "hu", Algorithm::Hungarian),
    ("italian", "it", "it", Algorithm::Italian),
    ("norwegian", "nb", "no", Algorithm::Norwegian),
    ("portuguese", "pt", "pt", Algorithm::Portuguese),
    ("romanian", "ro", "ro", Algorithm::Romanian),
    ("russian", "ru", "ru", Algorithm::Russian),
    ("spanish", "es", "es", Algorithm::Spanish),
    ("swedish", "sv", "sv", Algorithm::Swedish),
    ("turkish", "tr", "tr", Algorithm::Turkish),
];

// With these differences, the English stop words are those of MongoDB.
const ADDED_ENGLISH_STOP_WORDS: &str =
    "can't cannot could here's how's let's ought that's there's what's when's where's who's why's would";
const REMOVED_ENGLISH_STOP_WORDS: &str = "ain aren can couldn d didn doesn don hadn hasn haven isn it'd it'll just ll m \
    ma mightn mightn't mustn needn needn't now o re s shan should've shouldn t that'll ve wasn weren will won wouldn y";

/// An index of `LANGUAGES`, or `None` for the language `none`, which has no stemmer and no stop words.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Language(Option<usize>);

impl Language {
    pub fn find_by_name(name: &str) -> Option<Self> {
        let index =
            LANGUAGES.iter().position(|entry| name.eq_ignore_ascii_case(entry.0) || name.eq_ignore_ascii_case(entry.1));
        (index.is_some() || name.eq_ignore_ascii_case("none")).then_some(Self(index))
    }

    pub fn iter_with_stop_words() -> impl Iterator<Item = Self> {
        (0..LANGUAGES.len()).map(|index| Self(Some(index)))
    }

    fn get_algorithm(self) -> Option<Algorithm> {
        self.0.map(|index| LANGUAGES[index].3)
    }

    pub fn is_english(self) -> bool {
        matches!(self.get_algorithm(), Some(Algorithm::English))
    }

    pub fn is_turkish(self) -> bool {
        matches!(self.get_algorithm(), Some(Algorithm::Turkish))
    }

    pub fn is_stop_word(self, lowercase_word: &str) -> bool {
        self.get_stop_words().is_some_and(|words| words.contains(lowercase_word))
    }

    /// Returns whether a stop word has this term, which an index therefore lacks for it.
    pub fn is_stop_term(self, term: &str) -> bool {
        static STOP_TERMS: [OnceLock<FxHashSet<String>>; LANGUAGES.len()] =
            [const { OnceLock::new() }; LANGUAGES.len()];
        let build_terms = || self.get_stop_words().into_iter().flatten().map(|word| build_term(word, self)).collect();
        self.0.is_some_and(|index| STOP_TERMS[index].get_or_init(build_terms).contains(term))
    }

    fn get_stop_words(self) -> Option<&'static FxHashSet<&'static str>> {
        static STOP_WORDS: [OnceLock<FxHashSet<&str>>; LANGUAGES.len()] = [const { OnceLock::new() }; LANGUAGES.len()];
        let index = self.0?;
        let words = STOP_WORDS[index].get_or_init(|| {
            let mut words: FxHashSet<_> = stop_words::get(LANGUAGES[index].2).iter().copied().collect();
            if self.is_english() {
                words.extend(ADDED_ENGLISH_STOP_WORDS.split(' '));
                REMOVED_ENGLISH_STOP_WORDS.split(' ').for_each(|word| _ = words.remove(word));
            }
            words
        });
        Some(words)
    }

    pub fn stem_word(self, word: &str) -> Cow<'_, str> {
        self.get_algorithm().map_or(word.into(), |algorithm| Stemmer::create(algorithm).stem(word))
    }
}
