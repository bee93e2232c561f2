//! Language-aware string comparison, as MongoDB's `collation` option specifies it.

use std::cmp::Ordering;
use std::sync::Arc;

use icu_collator::options::{AlternateHandling, CaseLevel, CollatorOptions, MaxVariable, Strength};
use icu_collator::preferences::{CollationCaseFirst, CollationNumericOrdering};
use icu_collator::{Collator, CollatorBorrowed, CollatorPreferences};
use icu_locale_core::Locale;
use icu_normalizer::properties::CanonicalCombiningClassMapBorrowed;

use crate::locales::is_supported_locale;
use crate::{Document, OwnedValue, Result, Value, build_document};

pub struct Collation {
    collator: CollatorBorrowed<'static>,
    /// The specification with every default filled in.
    specification: OwnedValue,
}

impl PartialEq for Collation {
    fn eq(&self, other: &Self) -> bool {
        self.get_specification() == other.get_specification()
    }
}

/// The `version` that MongoDB's own builds require, so that they can restore a dump.
const COMPATIBLE_VERSION: &str = "57.1";

/// The collator backs up over a common prefix of digits or of parts of contractions in quadratic time. Strings with a
/// longer common prefix are compared by their sort keys.
const MAX_COMMON_PREFIX_BYTES: usize = 256;

/// Returns the sum of the squared lengths of the runs of combining marks in `text`. Collating it can take time in
/// proportion to that, because the collator searches the rest of a run at each mark.
pub(crate) fn count_combining_mark_pairs(text: &[u8]) -> usize {
    let classes = CanonicalCombiningClassMapBorrowed::new();
    // The listed characters have class 0, but the collator decomposes them into marks.
    let is_mark = |character| {
        classes.get_u8(character) != 0
            || matches!(character, '\u{F73}' | '\u{F75}' | '\u{F81}' | '\u{FF9E}' | '\u{FF9F}')
    };
    String::from_utf8_lossy(text).split(|character| !is_mark(character)).map(|run| run.chars().count().pow(2)).sum()
}

impl Collation {
    /// Parses a client's collation. Returns `None` for the locale `simple`, which compares bytes.
    pub fn parse(specification: Document<'_>) -> Result<Option<Arc<Self>>> {
        let locale_name = specification.get("locale").require_str("collation.locale")?;
        // Only a listing has a version, and whatever is stored must be restorable from its listing.
        let is_listed = specification.get("version").as_str().is_some_and(|version| version.parse::<f32>().is_ok());
        if !is_listed && !specification.get("version").is_nullish() {
            fail!(BadValue, "collation version {} is not supported", specification.get("version"));
        }
        if locale_name == "simple" {
            // Other options have no effect, but must be valid.
            let has_options = specification.get_only_field().is_none();
            return has_options.then(|| Self::create_collator("en", specification)).transpose().map(|_| None);
        }
        if !is_listed && !is_supported_locale(locale_name) {
            fail!(BadValue, "collation locale {} is invalid or not supported", Value::from(locale_name));
        }
        Self::parse_stored(specification)
    }

    /// Like `parse`, but accepts any well-formed locale, as format version 1 of the definitions does.
    pub fn parse_stored(specification: Document<'_>) -> Result<Option<Arc<Self>>> {
        let locale_name = specification.get("locale").require_str("collation.locale")?;
        (locale_name != "simple").then(|| Self::create_collator(locale_name, specification)).transpose()
    }

    fn create_collator(locale_name: &str, specification: Document<'_>) -> Result<Arc<Self>> {
        let language_tag = locale_name
            .replace('_', "-")
            .replace("@collation=", "-u-co-")
            .replace("phonebook", "phonebk")
            .replace("traditional", "trad");
        let Ok(locale) = language_tag.parse::<Locale>() else {
            fail!(BadValue, "collation locale {locale_name:?} is invalid");
        };
        let mut preferences = CollatorPreferences::from(&locale);
        let mut options = CollatorOptions::default();
        let is_backwards = locale_name == "fr_CA";
        for (name, value) in specification.iter_named() {
            match (name, value.as_str()) {
                ("locale" | "version", Some(_)) => {}
                _ if value == Value::Null => {}
                ("normalization", _) => _ = value.require_flag(name)?,
                ("backwards", _) if value.require_flag(name)? == is_backwards => {}
                ("strength", _) if (1..=5).contains(&value.require_count(name)?) => {
                    use Strength::*;
                    let strengths = [Primary, Secondary, Tertiary, Quaternary, Identical];
                    options.strength = Some(strengths[value.require_count(name)? - 1]);
                }
                ("caseLevel", _) => options.case_level = value.require_flag(name)?.then_some(CaseLevel::On),
                ("numericOrdering", _) => {
                    preferences.numeric_ordering = value.require_flag(name)?.then_some(CollationNumericOrdering::True)
                }
                ("caseFirst", Some("upper")) => preferences.case_first = Some(CollationCaseFirst::Upper),
                ("caseFirst", Some("lower")) => preferences.case_first = Some(CollationCaseFirst::Lower),
                ("caseFirst", Some("off")) => preferences.case_first = Some(CollationCaseFirst::False),
                ("alternate", Some("shifted")) => options.alternate_handling = Some(AlternateHandling::Shifted),
                ("alternate", Some("non-ignorable")) => {
                    options.alternate_handling = Some(AlternateHandling::NonIgnorable)
                }
                ("maxVariable", Some("punct")) => options.max_variable = Some(MaxVariable::Punctuation),
                ("maxVariable", Some("space")) => options.max_variable = Some(MaxVariable::Space),
                _ => fail!(BadValue, "collation option {name}: {value} is not supported"),
            }
        }
        let collator = Collator::try_new(preferences, options)
            .map_err(|error| build_error!(BadValue, "collation locale {locale_name:?} is not supported: {error}"))?;
        let resolved = collator.resolved_options();
        let specification = build_document! {
            "locale" => locale_name,
            "caseLevel" => resolved.case_level == CaseLevel::On,
            "caseFirst" => match resolved.case_first {
                CollationCaseFirst::Upper => "upper",
                CollationCaseFirst::Lower => "lower",
                _ => "off",
            },
            "strength" => specification.get("strength").to_truncated_integer().unwrap_or(3) as i32,
            "numericOrdering" => resolved.numeric == CollationNumericOrdering::True,
            "alternate" => if resolved.alternate_handling == AlternateHandling::Shifted { "shifted" } else { "non-ignorable" },
            "maxVariable" => if resolved.max_variable == MaxVariable::Space { "space" } else { "punct" },
            "normalization" => specification.get("normalization").is_truthy(),
            "backwards" => is_backwards,
            "version" => COMPATIBLE_VERSION,
        };
        Ok(Arc::new(Self { collator, specification }))
    }

    pub fn get_specification(&self) -> Value<'_> {
        self.specification.as_value()
    }

    pub(crate) fn compare_strings(&self, left: &[u8], right: &[u8]) -> Ordering {
        if left.get(..MAX_COMMON_PREFIX_BYTES).is_some_and(|prefix| right.starts_with(prefix)) && left != right {
            return self.build_sort_key(left).cmp(&self.build_sort_key(right));
        }
        self.collator.compare_utf8(left, right)
    }

    pub(crate) fn build_sort_key(&self, text: &[u8]) -> Vec<u8> {
        let mut key = Vec::with_capacity(text.len() + 8);
        let Ok(()) = self.collator.write_sort_key_utf8_to(text, &mut key);
        key
    }
}
