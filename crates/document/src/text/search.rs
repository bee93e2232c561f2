//! The `$text` operator: its terms, which an index finds, and the conditions that need the document.

use std::collections::BTreeSet;

use memchr::memmem::Finder;
use smallvec::SmallVec;

use super::TextIndex;
use super::language::Language;
use super::tokenizer::{Sensitivity, Tokenizer};
use crate::{Document, Environment, Result, Value, to_text};

/// Bounds the memory of a search, and the passes over a document for its phrases.
const MAX_SEARCH_BYTES: usize = 64 << 10;

/// The operand of `$text`.
#[derive(Clone, Copy)]
pub struct TextQuery<'a> {
    search: &'a str,
    language: Option<Language>,
    sensitivity: Sensitivity,
}

impl<'a> TextQuery<'a> {
    pub(crate) fn parse(operand: Value<'a>) -> Result<Self> {
        let Value::Document(options) = operand else { fail!(BadValue, "$text needs an object, but got {operand}") };
        if options.get("$search").is_missing() {
            fail!(NoSuchKey, "$text needs the field '$search'");
        }
        let mut query = Self { search: "", language: None, sensitivity: Sensitivity::default() };
        for (name, value) in options.iter_named() {
            match (name, value) {
                ("$search", _) => query.search = value.require_str(name)?,
                ("$language", _) => match Language::find_by_name(value.require_str(name)?) {
                    None => fail!(BadValue, "the $language {value} of $text is unknown or not supported"),
                    language => query.language = language,
                },
                ("$caseSensitive", Value::Boolean(flag)) => query.sensitivity.to_case = flag,
                ("$diacriticSensitive", Value::Boolean(flag)) => query.sensitivity.to_diacritics = flag,
                ("$caseSensitive" | "$diacriticSensitive", _) => {
                    fail!(TypeMismatch, "{name} must be a boolean, but is {value}")
                }
                _ => fail!(BadValue, "$text has the unknown field '{name}'"),
            }
        }
        if query.search.len() > MAX_SEARCH_BYTES {
            fail!(BadValue, "the $search of $text has {} bytes; the limit is {MAX_SEARCH_BYTES}", query.search.len());
        }
        Ok(query)
    }

    /// Returns the words and the phrases, each with whether it is negated.
    ///
    /// A hyphen after whitespace negates everything up to the next whitespace outside a phrase. The words of a phrase
    /// that is not negated are also searched for by themselves.
    fn split_search(&self) -> [Vec<(&'a str, bool)>; 2] {
        let (mut words, mut phrases) = (Vec::new(), Vec::new());
        let (mut is_negated, mut follows_space, mut phrase_start, mut offset) = (false, true, None, 0);
        let is_separator = |character: char| matches!(character, '-' | '"' | ' ' | '\t'..='\r');
        for part in self.search.split_inclusive(is_separator) {
            let word = part.strip_suffix(is_separator).unwrap_or(part);
            if !word.is_empty() {
                is_negated &= phrase_start.is_some() || !follows_space;
                words.extend((phrase_start.is_none() || !is_negated).then_some((word, is_negated)));
                follows_space = false;
            }
            offset += part.len();
            let separator = &part[word.len()..];
            match (separator, phrase_start) {
                ("-", None) => is_negated |= follows_space,
                ("\"", None) => (phrase_start, is_negated) = (Some(offset), is_negated && !follows_space),
                ("\"", Some(start)) => {
                    phrases.push((&self.search[start..offset - 1], is_negated));
                    phrase_start = None;
                }
                _ => {}
            }
            follows_space = !matches!(separator, "-" | "\"");
        }
        [words, phrases]
    }
}

/// A `TextQuery` for one index. It borrows nothing, so a cursor can keep it.
#[derive(Debug)]
pub struct TextSearch {
    /// A document matches only if the index has one of these terms for it. Their scores add up to the document's.
    pub terms: BTreeSet<Box<str>>,
    /// It does not match if the index has one of these.
    pub excluded_terms: BTreeSet<Box<str>>,
    /// The terms with their case or diacritics, each with whether it is negated. Empty unless the query is sensitive.
    exact_terms: BTreeSet<(Box<str>, bool)>,
    /// The languages in which one of `excluded_terms` is that of a stop word, so that the index lacks it for their documents.
    unindexed_languages: Vec<Language>,
    /// Folded, each with whether it is negated.
    phrases: Vec<(Finder<'static>, bool)>,
    sensitivity: Sensitivity,
    language: Language,
}

impl TextSearch {
    pub fn new(query: &TextQuery<'_>, index: &TextIndex, environment: &Environment<'_>) -> Result<Self> {
        environment.retain_memory(128 * query.search.len())?;
        environment.charge_work(200 + 20 * query.search.len())?;
        let (language, sensitivity) = (query.language.unwrap_or(index.default_language), query.sensitivity);
        let (mut terms, mut excluded_terms) = (BTreeSet::<Box<str>>::new(), BTreeSet::new());
        let mut exact_terms = BTreeSet::new();
        let [mut index_tokenizer, mut tokenizer] = [Sensitivity::default(), sensitivity]
            .map(|sensitivity| Tokenizer::new(index.tokenizer_version, sensitivity));
        let ([words, phrases], is_sensitive) = (query.split_search(), sensitivity != Sensitivity::default());
        for (word, is_negated) in words {
            if !(is_sensitive && is_negated) {
                let terms = if is_negated { &mut excluded_terms } else { &mut terms };
                index_tokenizer.visit_terms(word, language, environment, &mut |term| {
                    terms.insert(term.into());
                    Ok(())
                })?;
            }
            if is_sensitive {
                tokenizer.visit_terms(word, language, environment, &mut |term| {
                    exact_terms.insert((term.into(), is_negated));
                    Ok(())
                })?;
            }
        }
        let fold_phrase = |(phrase, is_negated): (&str, _)| {
            Ok((Finder::new(tokenizer.fold_text(phrase.as_bytes(), language, environment)?).into_owned(), is_negated))
        };
        let phrases = phrases.into_iter().map(fold_phrase).collect::<Result<_>>()?;
        environment.charge_work(500 * excluded_terms.len())?;
        let has_excluded_stop_word =
            |language: &Language| excluded_terms.iter().any(|term| language.is_stop_term(term));
        let unindexed_languages = Language::iter_with_stop_words().filter(has_excluded_stop_word).collect();
        Ok(Self { terms, excluded_terms, exact_terms, unindexed_languages, phrases, sensitivity, language })
    }

    /// Returns whether the index decides the result, so that `matches_document` is always true.
    pub fn is_exact(&self) -> bool {
        self.exact_terms.is_empty() && self.unindexed_languages.is_empty() && self.phrases.is_empty()
    }

    pub fn get_memory_bytes(&self) -> usize {
        let terms = self.terms.iter().chain(&self.excluded_terms);
        let term_bytes = terms.chain(self.exact_terms.iter().map(|entry| &entry.0)).map(|term| 48 + term.len());
        term_bytes.chain(self.phrases.iter().map(|phrase| size_of_val(phrase) + phrase.0.needle().len())).sum()
    }

    /// Returns the score that the rows of an index would give `document`, or `None` if they would not select it.
    pub fn compute_score(
        &self,
        document: Document<'_>,
        index: &TextIndex,
        environment: &Environment<'_>,
    ) -> Result<Option<f64>> {
        let scores = index.compute_scores(document, environment, &mut environment.create_reservation())?;
        environment.charge_work(100 * scores.len())?;
        let is_excluded = scores.keys().any(|term| self.excluded_terms.contains(term));
        let term_scores = scores.iter().filter(|(term, _)| self.terms.contains(*term)).map(|(_, score)| *score);
        Ok(term_scores.reduce(|sum, score| sum + score).filter(|_| !is_excluded))
    }

    /// Tests a document that the `terms` and the `excluded_terms` select.
    pub fn matches_document(
        &self,
        document: Document<'_>,
        index: &TextIndex,
        environment: &Environment<'_>,
    ) -> Result<bool> {
        if self.is_exact() {
            return Ok(true);
        }
        let mut tokenizer = Tokenizer::new(index.tokenizer_version, self.sensitivity).keep_stop_words();
        let mut has_phrases = SmallVec::<[bool; 8]>::from_elem(false, self.phrases.len());
        let (mut has_term, mut has_excluded_term) = (self.exact_terms.is_empty(), false);
        index.visit_strings(document, environment, &mut |text, language, _| {
            if !self.phrases.is_empty() {
                let folded = tokenizer.fold_text(text, self.language, environment)?;
                for ((phrase, _), has_phrase) in self.phrases.iter().zip(&mut has_phrases) {
                    environment.charge_work(40 + (folded.len() + phrase.needle().len()) / 4)?;
                    *has_phrase = *has_phrase || phrase.find(folded).is_some();
                }
            }
            if self.exact_terms.is_empty() && !self.unindexed_languages.contains(&language) {
                return Ok(());
            }
            tokenizer.visit_terms(to_text(text), language, environment, &mut |term| {
                has_term |= self.exact_terms.contains(&(term.into(), false));
                has_excluded_term |=
                    self.exact_terms.contains(&(term.into(), true)) || self.excluded_terms.contains(term);
                Ok(())
            })
        })?;
        let has_expected_phrases =
            self.phrases.iter().zip(has_phrases).all(|(phrase, is_present)| is_present != phrase.1);
        Ok(has_term && !has_excluded_term && has_expected_phrases)
    }
}
