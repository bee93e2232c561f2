//! Finds characters that make two texts differ although they look equal.

use icu_normalizer::ComposingNormalizerBorrowed;
use icu_properties::CodePointSetData;
use icu_properties::props::DefaultIgnorableCodePoint;

/// The Cyrillic and Greek letters that common fonts draw like an ASCII letter.
const HOMOGLYPHS: &str = "аеорсухіјѕАВЕКМНОРСТХІЈЅοΑΒΕΖΗΙΚΜΝΟΡΤΥΧ";

/// Joiners and variation selectors, which are part of the spelling of emoji and of some scripts.
fn is_shaping_control(character: char) -> bool {
    matches!(character, '\u{200c}' | '\u{200d}' | '\u{fe00}'..='\u{fe0f}')
}

fn is_invisible(character: char) -> bool {
    character.is_control()
        || (character.is_whitespace() && character != ' ')
        || CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(character)
}

/// Rejects invisible characters, and text that is not in Unicode normalization form C. The error is a predicate for a
/// sentence whose subject is the text.
pub fn check_characters(text: &str) -> Result<(), String> {
    if text.bytes().all(|byte| matches!(byte, b' '..=b'~')) {
        return Ok(());
    }
    let mut previous = ' ';
    for character in text.chars() {
        if character == char::REPLACEMENT_CHARACTER {
            return Err("contains bytes that are not valid UTF-8 or UTF-16 (U+FFFD)".into());
        }
        if is_invisible(character) && (previous.is_ascii() || !is_shaping_control(character)) {
            return Err(format!("contains the invisible character U+{:04X}", u32::from(character)));
        }
        previous = character;
    }
    if !ComposingNormalizerBorrowed::new_nfc().is_normalized(text) {
        return Err("is not in Unicode normalization form C, so it differs from the same text as typed".into());
    }
    Ok(())
}

/// As `check_characters`, and also rejects a word that looks like ASCII but has letters of another script. That check
/// is only for names, because a pattern may put the ends of two character ranges side by side.
pub fn check_name_characters(name: &str) -> Result<(), String> {
    check_characters(name)?;
    for word in name.split(|character: char| !character.is_alphabetic()) {
        if word.contains(|character: char| character.is_ascii())
            && word.chars().all(|character| character.is_ascii() || HOMOGLYPHS.contains(character))
            && let Some(homoglyph) = word.chars().find(|character| !character.is_ascii())
        {
            return Err(format!("contains U+{:04X}, which only looks like an ASCII letter", u32::from(homoglyph)));
        }
    }
    Ok(())
}
