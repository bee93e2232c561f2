//! A minimal connection to a `mongod` without authentication.

use std::io::{Read, Write};
use std::net::TcpStream;

use bson::{Bson, Document, doc};

use crate::support::Server;

const OP_MSG: u32 = 2013;
/// The message header, the flags and the section kind.
const PREAMBLE_BYTES: usize = 21;

pub struct Connection {
    stream: TcpStream,
    database_name: String,
}

impl Connection {
    /// Connects to an emptied database for `scenario`.
    pub fn open(address: &str, scenario: &str) -> Self {
        let mut connection =
            Self { stream: TcpStream::connect(address).unwrap(), database_name: format!("differential_{scenario}") };
        connection.send_command(&doc! { "dropDatabase": 1 });
        connection
    }

    fn exchange_message(&mut self, command: &Document) -> Document {
        let mut command = command.clone();
        command.insert("$db", &self.database_name);
        let body = command.to_vec().unwrap();
        let header = [(PREAMBLE_BYTES + body.len()) as u32, 1, 0, OP_MSG, 0].map(u32::to_le_bytes);
        self.stream.write_all(&[header.as_flattened(), &[0], &body].concat()).unwrap();
        self.stream.read_exact(&mut [0; PREAMBLE_BYTES]).unwrap();
        Document::from_reader(&self.stream).unwrap()
    }
}

impl Server for Connection {
    /// Reverts a failed `updateMany`, which is atomic in HearthDB, whereas MongoDB keeps its first changes.
    fn send_command(&mut self, command: &Document) -> Document {
        let is_multi = |entry: &Bson| entry.as_document().is_some_and(|entry| entry.get_bool("multi").unwrap_or(false));
        let collection_name = match (command.get_str("update"), command.get_array("updates").map(Vec::as_slice)) {
            (Ok(name), Ok([entry])) if is_multi(entry) => name,
            _ => return self.exchange_message(command),
        };
        let previous = self.run_to_completion(&doc! { "find": collection_name });
        let reply = self.exchange_message(command);
        let documents = previous.get_array("results").unwrap();
        if reply.contains_key("writeErrors") && !documents.is_empty() {
            self.exchange_message(&doc! { "delete": collection_name, "deletes": [{ "q": {}, "limit": 0 }] });
            let insert = doc! { "insert": collection_name, "documents": documents, "bypassDocumentValidation": true };
            assert_eq!(self.exchange_message(&insert).get_i32("n").unwrap() as usize, documents.len());
        }
        reply
    }
}
