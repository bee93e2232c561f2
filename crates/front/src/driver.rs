//! The differences between drivers on which the safety of a session depends.

use bson::raw::RawDocument;

/// The clients whose API borrows a session exclusively for each request.
const SEQUENTIAL_DRIVER_NAMES: [&str; 2] = ["hearthdb-client", "mongo-rust-driver"];

#[derive(Clone, Copy, Debug, Default)]
pub struct DriverProperties {
    /// A session never has two requests in flight, so a transaction's first statement has no siblings.
    pub is_sequential: bool,
    pub resends_after_reauthentication: bool,
    /// The rerun of a transaction may omit writes, as `DocumentWrites` explains.
    pub is_mongoose: bool,
}

impl DriverProperties {
    /// Returns `None` unless `hello` is a connection's first one, which has the driver's metadata.
    pub fn from_handshake(hello: &RawDocument) -> Option<Self> {
        let name = hello.get_document("client").ok()?.get_document("driver").ok()?.get_str("name").ok()?;
        Some(Self {
            resends_after_reauthentication: crate::worker::resends_after_reauthentication(hello),
            is_sequential: SEQUENTIAL_DRIVER_NAMES.contains(&name),
            is_mongoose: name.split('|').any(|part| part == "Mongoose"),
        })
    }
}
