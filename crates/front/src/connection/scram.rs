//! The server side of SCRAM-SHA-256 (RFC 5802 and RFC 7677), without channel binding.

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::catalog::ScramVerifier;
use hmac::{Hmac, Mac};
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;

pub const MECHANISM: &str = "SCRAM-SHA-256";
/// Drivers reject a lower count.
pub const MIN_ITERATION_COUNT: u32 = 4096;

pub struct ClientFirstMessage {
    pub user_name: String,
    gs2_header: String,
    bare_message: String,
    nonce: String,
}

/// The state between the server's first message and the client's final one.
pub struct Challenge {
    /// The only valid client-final-message-without-proof.
    expected_response: String,
    auth_message: String,
}

impl ClientFirstMessage {
    pub fn parse(payload: &[u8]) -> Option<Self> {
        let (gs2_header, bare_message) = str::from_utf8(payload).ok()?.split_at_checked(3)?;
        let mut attributes = bare_message.split(',');
        let user_name = attributes.next()?.strip_prefix("n=")?.replace("=2C", ",").replace("=3D", "=");
        let nonce = attributes.next()?.strip_prefix("r=")?;
        (matches!(gs2_header, "n,," | "y,,") && !nonce.is_empty()).then(|| Self {
            user_name,
            gs2_header: gs2_header.into(),
            bare_message: bare_message.into(),
            nonce: nonce.into(),
        })
    }

    /// Returns the server's first message too.
    pub fn create_challenge(&self, verifier: &ScramVerifier, random_bytes: &[u8]) -> (Challenge, String) {
        let nonce = format!("{}{}", self.nonce, BASE64.encode(random_bytes));
        let server_message = format!("r={nonce},s={},i={}", BASE64.encode(&verifier.salt), verifier.iteration_count);
        let expected_response = format!("c={},r={nonce}", BASE64.encode(&self.gs2_header));
        let auth_message = format!("{},{server_message},{expected_response}", self.bare_message);
        (Challenge { expected_response, auth_message }, server_message)
    }
}

impl Challenge {
    /// Returns the server's final message if `payload` proves knowledge of the password.
    pub fn verify_response(&self, verifier: &ScramVerifier, payload: &[u8]) -> Option<String> {
        let proof = payload.strip_prefix(self.expected_response.as_bytes())?.strip_prefix(b",p=")?;
        let proof: [u8; 32] = BASE64.decode(proof).ok()?.try_into().ok()?;
        let signature = compute_hmac(&verifier.stored_key, &self.auth_message);
        let client_key: [u8; 32] = std::array::from_fn(|index| proof[index] ^ signature[index]);
        let is_valid: bool = Sha256::digest(client_key).ct_eq(&verifier.stored_key).into();
        is_valid.then(|| format!("v={}", BASE64.encode(compute_hmac(&verifier.server_key, &self.auth_message))))
    }
}

/// Derives what the catalog stores for `password`, which takes milliseconds. `salt` must be random.
pub fn derive_verifier(password: &str, salt: &[u8], iteration_count: u32) -> Result<ScramVerifier, CommandError> {
    // The library's error names the offending character, which is part of the password.
    let password = stringprep::saslprep(password).ok().filter(|password| !password.is_empty()).ok_or_else(|| {
        CommandError::new(ErrorCode::BadValue, "the password is empty or has a character that SASLprep prohibits")
    })?;
    let salted_password = pbkdf2::pbkdf2_hmac_array::<Sha256, 32>(password.as_bytes(), salt, iteration_count);
    Ok(ScramVerifier {
        salt: salt.into(),
        iteration_count,
        stored_key: Sha256::digest(compute_hmac(&salted_password, "Client Key")).into(),
        server_key: compute_hmac(&salted_password, "Server Key"),
    })
}

fn compute_hmac(key: &[u8], message: &str) -> [u8; 32] {
    let mac = Hmac::<Sha256>::new_from_slice(key).expect("HMAC accepts a key of any length");
    mac.chain_update(message).finalize().into_bytes().into()
}
