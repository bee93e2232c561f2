//! Builds BSON documents with one allocation. `rawdoc!` starts at 5 bytes and reallocates as the document grows.

use bson::RawDocumentBuf;

/// Returns an empty document that can grow to `capacity_bytes` in place.
pub fn create_document(capacity_bytes: usize) -> RawDocumentBuf {
    let mut bytes = Vec::with_capacity(capacity_bytes);
    bytes.extend_from_slice(&[5, 0, 0, 0, 0]);
    RawDocumentBuf::from_bytes(bytes).expect("the bytes are an empty document")
}

/// Builds a document of about `capacity_bytes` from literal keys and values that `RawDocumentBuf::append` accepts.
#[macro_export]
macro_rules! build_document {
    ($capacity_bytes:expr; $($key:literal: $value:expr),* $(,)?) => {{
        let mut document = $crate::create_document($capacity_bytes);
        $(document.append(bson::raw::cstr!($key), $value);)*
        document
    }};
}
