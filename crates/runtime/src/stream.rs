//! An established non-blocking TCP connection, with or without TLS, and its unsent output.

use hearthdb_base::cpu_cache::{prefetch_memory, prefetch_start};
use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{RecvFlags, SendAncillaryBuffer, SendFlags, recv, send, sendmsg};
use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::mem::MaybeUninit;
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use tokio_rustls::TlsStream;

/// The most ciphertext that one read takes.
const MAX_TLS_READ_BYTES: usize = 64 << 10;
const TYPICAL_REQUEST_BYTES: usize = 512;

/// Identifies the source of an epoll event.
#[derive(Clone, Copy)]
pub enum Token {
    Inbox,
    Client(usize),
    Peer(usize),
}

impl From<Token> for EventData {
    fn from(token: Token) -> Self {
        Self::new_u64(match token {
            Token::Inbox => 0,
            Token::Client(index) => (index as u64) << 2 | 1,
            Token::Peer(index) => (index as u64) << 2 | 2,
        })
    }
}

impl From<EventData> for Token {
    fn from(data: EventData) -> Self {
        let index = (data.u64() >> 2) as usize;
        match data.u64() & 3 {
            0 => Self::Inbox,
            1 => Self::Client(index),
            _ => Self::Peer(index),
        }
    }
}

pub struct Stream {
    socket: TcpStream,
    tls: Option<Box<rustls::Connection>>,
    /// Plaintext. The bytes before `output_offset` have been sent.
    output: Vec<u8>,
    output_offset: usize,
    /// `None` until the socket is registered with epoll. Closing the socket removes the registration.
    interest: Option<EventFlags>,
}

impl Stream {
    pub fn from_tcp(socket: tokio::net::TcpStream) -> io::Result<Self> {
        Ok(Self { socket: socket.into_std()?, tls: None, output: Vec::new(), output_offset: 0, interest: None })
    }

    pub fn from_tls(stream: TlsStream<tokio::net::TcpStream>) -> io::Result<Self> {
        let (socket, connection) = match stream {
            TlsStream::Client(stream) => {
                let (socket, connection) = stream.into_inner();
                (socket, connection.into())
            }
            TlsStream::Server(stream) => {
                let (socket, connection) = stream.into_inner();
                (socket, connection.into())
            }
        };
        Ok(Self { tls: Some(Box::new(connection)), ..Self::from_tcp(socket)? })
    }

    /// Starts to load the TLS state, which the other connections have evicted from the CPU cache.
    pub fn prefetch_tls_state(&self) {
        self.tls.as_deref().inspect(|tls| prefetch_memory(*tls));
    }

    /// Returns the buffer to which the caller appends output.
    pub fn get_output_buffer(&mut self) -> &mut Vec<u8> {
        &mut self.output
    }

    /// Includes the sent bytes that have not been compacted away.
    pub fn get_buffered_length(&self) -> usize {
        self.output.len()
    }

    pub fn get_unsent_length(&self) -> usize {
        self.output.len() - self.output_offset
    }

    pub fn has_unsent_output(&self) -> bool {
        self.get_unsent_length() > 0 || self.has_unsent_ciphertext()
    }

    pub fn has_unsent_ciphertext(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.wants_write())
    }

    /// Requests level-triggered events: for input if `should_read`, and for buffer space while output is unsent or
    /// the caller `has_more_output`. Makes a system call only if that changes the registration.
    pub fn update_interest(
        &mut self,
        poller: &OwnedFd,
        token: Token,
        should_read: bool,
        has_more_output: bool,
    ) -> io::Result<()> {
        let mut interest = EventFlags::empty();
        interest.set(EventFlags::IN, should_read);
        interest.set(EventFlags::OUT, has_more_output || self.has_unsent_output());
        match self.interest.replace(interest) {
            None => epoll::add(poller, &self.socket, token.into(), interest)?,
            Some(previous) if previous != interest => epoll::modify(poller, &self.socket, token.into(), interest)?,
            Some(_) => {}
        }
        Ok(())
    }

    /// Appends the plaintext that one `recv` yields, which may be none, to `input`. The spare capacity of `input` must
    /// not be zero, and bounds the read. The end of the stream is an error.
    pub fn read_input(&mut self, input: &mut Vec<u8>) -> io::Result<()> {
        match &mut self.tls {
            None => get_received_data(recv(&self.socket, spare_capacity(input), RecvFlags::empty())).map(drop),
            Some(tls) => read_tls_input(&self.socket, tls, input),
        }
    }

    /// Queries the kernel, which knows of the end of the stream while unread input still precedes it.
    pub fn has_peer_closed(&self) -> bool {
        let mut descriptors = [PollFd::new(&self.socket, PollFlags::RDHUP)];
        retry_on_intr(|| poll(&mut descriptors, Some(&Timespec::default()))) != Ok(0)
    }

    /// Sends as much output as the socket accepts. An emptied buffer keeps at most `retained_capacity` bytes.
    pub fn write_output(&mut self, retained_capacity: usize) -> io::Result<()> {
        self.output_offset += send_data(&self.socket, self.tls.as_deref_mut(), &self.output[self.output_offset..])?;
        // Compacting only after half of the buffer has been sent keeps the total cost linear.
        if self.output_offset >= self.get_unsent_length() {
            self.output.drain(..self.output_offset);
            self.output_offset = 0;
            if self.output.is_empty() && self.output.capacity() > retained_capacity {
                self.output = Vec::new();
            }
        }
        Ok(())
    }

    /// Sends a prefix of `data` without buffering it, and returns its length. Sends nothing while output is unsent.
    pub fn write_unbuffered(&mut self, data: &[u8]) -> io::Result<usize> {
        if self.has_unsent_output() { Ok(0) } else { send_data(&self.socket, self.tls.as_deref_mut(), data) }
    }
}

/// Writes with the socket calls, which skip the file layer's checks that `writev` passes through.
struct SocketWriter<'a>(&'a TcpStream);

impl Write for SocketWriter<'_> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        Ok(send(self.0, data, SendFlags::NOSIGNAL)?)
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        match slices {
            [data] => self.write(data),
            _ => Ok(sendmsg(self.0, slices, &mut SendAncillaryBuffer::default(), SendFlags::NOSIGNAL)?),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns the number of bytes of `data` that the socket or the TLS buffer has accepted.
fn send_data(socket: &TcpStream, tls: Option<&mut rustls::Connection>, data: &[u8]) -> io::Result<usize> {
    let mut length = 0;
    let send_all = || -> io::Result<()> {
        let Some(tls) = tls else {
            if !data.is_empty() {
                length = SocketWriter(socket).write(data)?;
            }
            return Ok(());
        };
        loop {
            length += tls.writer().write(&data[length..])?;
            if !tls.wants_write() {
                return Ok(());
            }
            tls.write_tls(&mut SocketWriter(socket))?;
        }
    };
    match send_all() {
        Err(error) if error.kind() != ErrorKind::WouldBlock => Err(error),
        _ => Ok(length),
    }
}

/// Interprets the result of `recv`: `None` if the socket has no input.
fn get_received_data<T>(result: Result<(T, usize), Errno>) -> io::Result<Option<T>> {
    match result {
        Ok((_, 0)) => Err(ErrorKind::UnexpectedEof.into()),
        Ok((data, _)) => Ok(Some(data)),
        Err(Errno::AGAIN) => Ok(None),
        Err(error) => Err(error.into()),
    }
}

/// Has no input, but starts to load the buffer to which rustls will copy the next record.
struct BufferPrefetcher;

impl Read for BufferPrefetcher {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        prefetch_start(buffer, TYPICAL_REQUEST_BYTES);
        Err(ErrorKind::WouldBlock.into())
    }
}

// Not inlined, so that plaintext reads do not probe the large stack frame.
#[inline(never)]
fn read_tls_input(socket: &TcpStream, tls: &mut rustls::Connection, input: &mut Vec<u8>) -> io::Result<()> {
    // The system call hides the cache misses. Any other error than `WouldBlock` recurs in `decrypt_input`.
    let _ = tls.read_tls(&mut BufferPrefetcher);
    // rustls reads 4 KiB at a time, so it is given a buffer instead of the socket.
    let mut buffer = [MaybeUninit::<u8>::uninit(); MAX_TLS_READ_BYTES];
    let length = input.spare_capacity_mut().len().min(MAX_TLS_READ_BYTES);
    let received = get_received_data(recv(socket, &mut buffer[..length], RecvFlags::empty()))?;
    decrypt_input(tls, received.map_or(&[], |(initialized, _)| initialized), input)
}

fn decrypt_input(tls: &mut rustls::Connection, mut ciphertext: &[u8], input: &mut Vec<u8>) -> io::Result<()> {
    loop {
        tls.process_new_packets().map_err(io::Error::other)?;
        let mut reader = tls.reader();
        while let Ok(plaintext @ [_, ..]) = reader.fill_buf() {
            let length = plaintext.len();
            input.extend_from_slice(plaintext);
            reader.consume(length);
        }
        if ciphertext.is_empty() {
            return Ok(());
        }
        if tls.read_tls(&mut ciphertext)? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::TcpListener;
    use std::time::Duration;

    #[test]
    fn detect_a_closed_peer_behind_unread_input() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut peer = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let socket = listener.accept().unwrap().0;
        peer.write_all(b"request").unwrap();
        socket.peek(&mut [0]).unwrap();
        let stream = Stream { socket, tls: None, output: Vec::new(), output_offset: 0, interest: None };
        assert!(!stream.has_peer_closed());
        drop(peer);
        let is_detected = (0..1000).any(|_| {
            std::thread::sleep(Duration::from_millis(10));
            stream.has_peer_closed()
        });
        assert!(is_detected);
    }
}
