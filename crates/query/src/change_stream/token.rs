//! Resume tokens: `{_data: HEX}`, whose digits sort in the order of a stream's events.

use hearthdb_base::{CommitTime, DatabaseId};
use hearthdb_document::{OwnedValue, Result, Value};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

const FORMAT_VERSION: u8 = 1;
const TOKEN_BYTES: usize = 32;
const HASH_BYTES: usize = 8;
const HEX_DIGITS: &[u8; 16] = b"0123456789ABCDEF";

/// How far a stream has come toward its end. The order of the variants is part of the format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Phase {
    #[default]
    Active,
    /// The event has dropped or renamed the stream's collection, and `invalidate` follows.
    CollectionRemoved,
    CollectionInvalidated,
    /// The database no longer exists, and `ResumeToken::ordinal` counts the `drop` events so far.
    DroppingDatabase,
    DatabaseDropped,
    DatabaseInvalidated,
    /// Like `Active`, before fragments that depend on `updateLookup`, with their hash. Since cluster version 5.
    AwaitingFragments(u64),
}

impl Phase {
    /// Returns the index in `PHASES`, and the hash that follows the other fields of a token.
    fn get_token_fields(self) -> (u8, Option<u64>) {
        match self {
            Self::AwaitingFragments(hash) => (0, Some(hash)),
            _ => (PHASES.iter().position(|phase| *phase == self).expect("PHASES has the other variants") as u8, None),
        }
    }
}

impl PartialOrd for Phase {
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        self.get_token_fields().partial_cmp(&other.get_token_fields())
    }
}

const PHASES: [Phase; 6] = [
    Phase::Active,
    Phase::CollectionRemoved,
    Phase::CollectionInvalidated,
    Phase::DroppingDatabase,
    Phase::DatabaseDropped,
    Phase::DatabaseInvalidated,
];

/// A position in the history of one database. It names no node, shard or term, so it is valid on any front.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResumeToken {
    pub(super) time: CommitTime,
    /// The end of the last consumed event of the commit at `time`.
    pub(super) offset: u32,
    pub(super) phase: Phase,
    /// While `Phase::Active`, the number of consumed fragments of the next event.
    pub(super) ordinal: u16,
    /// That of the commit. It is 0 for the position before `time`, at which there need not be a commit.
    pub(super) nonce: u32,
    pub(super) database: u64,
    /// Distinguishes another database from a dropped one of the same name.
    pub(super) name_hash: u32,
}

pub(super) fn hash_database_name(name: &str) -> u32 {
    u32::from_be_bytes(*Sha256::digest(name).first_chunk().expect("a digest has 32 bytes"))
}

/// `option_name` names the token in errors.
pub(super) fn get_token_digits<'a>(token: Value<'a>, option_name: &str) -> Result<&'a [u8]> {
    let Value::String(digits) = token.require_document(option_name)?.get("_data") else {
        fail!(40647, "'{option_name}' must be a resume token, with a string in '_data', but is {token}");
    };
    Ok(digits)
}

impl ResumeToken {
    /// Returns the position before all commits at or after `time`.
    pub(super) fn from_time(time: CommitTime, database: DatabaseId, database_name: &str) -> Self {
        Self { time, database: database.0, name_hash: hash_database_name(database_name), ..Self::default() }
    }

    pub fn get_database(&self) -> DatabaseId {
        DatabaseId(self.database)
    }

    pub(super) fn encode_token(&self) -> OwnedValue {
        let (phase_index, hash) = self.phase.get_token_fields();
        let fields: [&[u8]; 9] = [
            &[FORMAT_VERSION],
            &self.time.0.to_be_bytes(),
            &self.offset.to_be_bytes(),
            &[phase_index],
            &self.ordinal.to_be_bytes(),
            &self.nonce.to_be_bytes(),
            &self.database.to_be_bytes(),
            &self.name_hash.to_be_bytes(),
            &hash.unwrap_or_default().to_be_bytes(),
        ];
        let mut digits = [0; 2 * (TOKEN_BYTES + HASH_BYTES)];
        for (pair, byte) in digits.as_chunks_mut().0.iter_mut().zip(fields.into_iter().flatten()) {
            *pair = [byte >> 4, byte & 15].map(|digit| HEX_DIGITS[usize::from(digit)]);
        }
        let digit_count = if hash.is_some() { digits.len() } else { 2 * TOKEN_BYTES };
        build_document! { "_data" => Value::String(&digits[..digit_count]) }
    }

    /// `option_name` names the token in errors.
    pub(super) fn decode_token(token: Value<'_>, option_name: &str) -> Result<Self> {
        Self::decode_digits(get_token_digits(token, option_name)?)
            .ok_or_else(|| build_error!(FailedToParse, "'{option_name}' is not a resume token of this server: {token}"))
    }

    fn decode_digits(digits: &[u8]) -> Option<Self> {
        let has_hash = digits.len() == 2 * (TOKEN_BYTES + HASH_BYTES);
        if !has_hash && digits.len() != 2 * TOKEN_BYTES {
            return None;
        }
        let mut digits = digits.iter().map(|digit| HEX_DIGITS.iter().position(|other| other == digit));
        let mut read_number = |size_bytes: usize| {
            digits.by_ref().take(2 * size_bytes).try_fold(0, |number, digit| Some(number << 4 | digit? as u64))
        };
        if read_number(1)? != u64::from(FORMAT_VERSION) {
            return None;
        }
        let token = Self {
            time: CommitTime(read_number(8)?),
            offset: read_number(4)? as u32,
            phase: *PHASES.get(read_number(1)? as usize)?,
            ordinal: read_number(2)? as u16,
            nonce: read_number(4)? as u32,
            database: read_number(8)?,
            name_hash: read_number(4)? as u32,
        };
        match (has_hash, token.phase, token.ordinal) {
            (false, ..) => Some(token),
            (true, Phase::Active, 1..) => {
                Some(Self { phase: Phase::AwaitingFragments(read_number(HASH_BYTES)?), ..token })
            }
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_resume_tokens() {
        let get_digits =
            |token: ResumeToken| token.encode_token().as_document().get("_data").as_str().unwrap().to_owned();
        let first = ResumeToken::from_time(CommitTime::from_unix_ms(1_800_000_000_000), DatabaseId(7), "user_42");
        let second = ResumeToken { offset: 300, phase: Phase::DroppingDatabase, ordinal: 2, nonce: 9, ..first };
        let third = ResumeToken { phase: Phase::AwaitingFragments(u64::MAX), ..second };
        assert!(get_digits(first) < get_digits(third) && get_digits(third) < get_digits(second));
        assert!(third.phase < Phase::CollectionRemoved);
        hearthdb_fuzz::run_target([first, second, third].map(|token| get_digits(token).into_bytes()), |digits| {
            let token = ResumeToken::decode_digits(digits);
            token.inspect(|token| assert_eq!(get_digits(*token).as_bytes(), digits)).is_some()
        });
    }
}
