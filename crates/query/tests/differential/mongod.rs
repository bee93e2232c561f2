//! A minimal connection to a `mongod` without authentication.

use std::io::{Read, Write};
use std::net::TcpStream;

use bson::{Document, doc};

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
}

impl Server for Connection {
    fn send_command(&mut self, command: &Document) -> Document {
        let mut command = command.clone();
        command.insert("$db", &self.database_name);
        let body = command.to_vec().unwrap();
        let header = [(PREAMBLE_BYTES + body.len()) as u32, 1, 0, OP_MSG, 0].map(u32::to_le_bytes);
        self.stream.write_all(&[header.as_flattened(), &[0], &body].concat()).unwrap();
        self.stream.read_exact(&mut [0; PREAMBLE_BYTES]).unwrap();
        Document::from_reader(&self.stream).unwrap()
    }
}
