//! Authenticated encryption with AES-256-GCM.
//!
//! ```text
//! sealed data:  format version, nonce (12 bytes), ciphertext, tag (16 bytes)
//! ```
//!
//! The associated data is a label, which starts with the object's path. The plaintext of compressed data is its length
//! as a little-endian `u32`, and an LZ4 block.

use crate::error::{ArchiveError, Result};
use hearthdb_protocol::archive::SecretKey;
use hearthdb_protocol::worker::Environment;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey};
use ring::hmac;
use serde::Serialize;
use serde::de::DeserializeOwned;

const FORMAT_VERSION: u8 = 1;
const PREFIX_BYTES: usize = 1 + NONCE_LEN;
pub(crate) const SEAL_OVERHEAD_BYTES: usize = PREFIX_BYTES + MAX_TAG_LEN;
const MAX_COMPRESSION_RATIO: usize = 256;

pub(crate) fn compute_mac(key: &[u8], message: &[u8]) -> [u8; 32] {
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), message);
    tag.as_ref().try_into().expect("SHA-256 has 32 bytes")
}

/// `secret` is the text of a key file.
pub fn derive_master_key(secret: &str) -> SecretKey {
    SecretKey(compute_mac(secret.as_bytes(), b"hearthdb archive master key"))
}

pub(crate) fn generate_key(environment: &mut dyn Environment) -> SecretKey {
    let words: [_; 4] = std::array::from_fn(|_| environment.generate_random().to_le_bytes());
    SecretKey(words.as_flattened().try_into().expect("four words have 32 bytes"))
}

/// Counts up from a random value. Each job has its own.
pub(crate) struct Nonces(pub u128);

impl Nonces {
    pub fn generate(environment: &mut dyn Environment) -> Self {
        Self(u128::from(environment.generate_random()) << 64 | u128::from(environment.generate_random()))
    }

    fn take_nonce(&mut self) -> [u8; NONCE_LEN] {
        self.0 = self.0.wrapping_add(1);
        *self.0.to_le_bytes().first_chunk().expect("a nonce is shorter than the counter")
    }
}

#[derive(Clone)]
pub(crate) struct Cipher(LessSafeKey);

impl Cipher {
    pub fn new(key: &SecretKey) -> Self {
        Self(LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &key.0).expect("the key has the algorithm's length")))
    }

    /// Appends the sealed `plaintext` to `output`.
    pub fn seal_bytes(&self, nonces: &mut Nonces, label: &str, plaintext: &[u8], output: &mut Vec<u8>) {
        let (nonce, start) = (nonces.take_nonce(), output.len() + PREFIX_BYTES);
        output.reserve(plaintext.len() + SEAL_OVERHEAD_BYTES);
        output.push(FORMAT_VERSION);
        output.extend_from_slice(&nonce);
        output.extend_from_slice(plaintext);
        let tag = self.0.seal_in_place_separate_tag(
            Nonce::assume_unique_for_key(nonce),
            Aad::from(label),
            &mut output[start..],
        );
        output.extend_from_slice(tag.expect("the plaintext is below the algorithm's limit").as_ref());
    }

    pub fn seal_compressed(&self, nonces: &mut Nonces, label: &str, plaintext: &[u8], output: &mut Vec<u8>) {
        self.seal_bytes(nonces, label, &lz4_flex::block::compress_prepend_size(plaintext), output);
    }

    pub fn seal_value(&self, nonces: &mut Nonces, label: &str, value: &impl Serialize) -> Vec<u8> {
        let (plaintext, mut output) =
            (postcard::to_stdvec(value).expect("postcard encodes every stored type"), Vec::new());
        self.seal_bytes(nonces, label, &plaintext, &mut output);
        output
    }

    pub fn open_bytes(&self, label: &str, sealed: &[u8]) -> Result<Vec<u8>> {
        let Some((&[version, ref nonce @ ..], ciphertext)) = sealed.split_first_chunk::<PREFIX_BYTES>() else {
            return Err(ArchiveError::from_corruption(label, "it is truncated"));
        };
        if version != FORMAT_VERSION {
            let reason = format!("its format version is {version}, and this release reads {FORMAT_VERSION}");
            return Err(ArchiveError::from_corruption(label, &reason));
        }
        let mut buffer = ciphertext.to_vec();
        let plaintext = self.0.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::from(label), &mut buffer);
        let length =
            plaintext.map_err(|_| ArchiveError::from_corruption(label, "its authentication has failed"))?.len();
        buffer.truncate(length);
        Ok(buffer)
    }

    pub fn open_compressed(&self, label: &str, sealed: &[u8]) -> Result<Vec<u8>> {
        decompress_block(&self.open_bytes(label, sealed)?).ok_or_else(|| build_decoding_error(label))
    }

    pub fn open_value<T: DeserializeOwned>(&self, label: &str, sealed: &[u8]) -> Result<T> {
        postcard::from_bytes(&self.open_bytes(label, sealed)?).map_err(|_| build_decoding_error(label))
    }
}

pub(crate) fn decompress_block(compressed: &[u8]) -> Option<Vec<u8>> {
    let (length, block) = lz4_flex::block::uncompressed_size(compressed).ok()?;
    (length / MAX_COMPRESSION_RATIO <= block.len()).then(|| lz4_flex::block::decompress(block, length).ok())?
}

pub(crate) fn build_decoding_error(label: &str) -> ArchiveError {
    ArchiveError::from_corruption(label, "its contents cannot be decoded")
}
