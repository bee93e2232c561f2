//! The bytes that have arrived on one connection and belong to no request yet.
//!
//! # Invariants
//! - Memory is allocated and charged only for bytes that have arrived, never for a declared length.
//! - A large message is kept in blocks, so that no step copies more than one block.

use super::wire::read_u32;
use crate::fair_pool::{Account, Charge, FairPool};
use bytes::BytesMut;
use hearthdb_base::Instant;
use hearthdb_protocol::catalog::UserId;
use std::sync::Arc;

const MIN_BLOCK_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct InputBuffer {
    /// A prefix of the first message. Each block has at least `MIN_BLOCK_BYTES`.
    blocks: Vec<BytesMut>,
    block_bytes: usize,
    tail: BytesMut,
    charge: Option<Charge>,
}

/// A complete message.
pub struct BufferedMessage {
    /// The first one holds the header and the flags.
    pub blocks: Vec<BytesMut>,
    pub charge: Option<Charge>,
}

impl InputBuffer {
    pub fn is_empty(&self) -> bool {
        self.get_length() == 0
    }

    pub fn get_length(&self) -> usize {
        self.block_bytes + self.tail.len()
    }

    pub fn get_first_block(&self) -> &[u8] {
        self.blocks.first().unwrap_or(&self.tail)
    }

    pub fn iter_blocks(&self) -> impl Iterator<Item = &[u8]> {
        self.blocks.iter().chain([&self.tail]).map(|block| &block[..])
    }

    /// Returns the length that the first message declares.
    pub fn get_message_length(&self) -> Option<usize> {
        read_u32(self.get_first_block()).map(|length| length as usize)
    }

    pub fn get_account(&self) -> Option<Account> {
        self.charge.as_ref().map(Charge::get_account)
    }

    pub fn append_data(&mut self, data: &[u8]) {
        if self.tail.len() >= MIN_BLOCK_BYTES && self.get_message_length() > Some(self.get_length()) {
            self.block_bytes += self.tail.len();
            self.blocks.push(std::mem::take(&mut self.tail));
        }
        self.tail.extend_from_slice(data);
    }

    /// Charges the buffered bytes to `user`. Returns false if the connection must be closed instead.
    pub fn update_charge(&mut self, pool: &Arc<FairPool>, user: Option<UserId>) -> bool {
        if self.is_empty() {
            return true;
        }
        // The classes end at 128 KiB, 1 MiB and 8 MiB.
        let size_class = (self.get_message_length().unwrap_or(0) >> 14).max(1).ilog2() / 3;
        let account = user.map_or(Account::Unauthenticated, |user| Account::Requests { user, size_class });
        let length = self.get_length();
        self.charge.take_if(|charge| charge.get_account() != account);
        self.charge.get_or_insert_with(|| pool.create_empty_charge(account)).set_amount(length)
    }

    /// Returns whether more of the incomplete first message, of `length` bytes, may be read.
    pub fn can_grow_to(&mut self, now: Instant, length: usize) -> bool {
        self.charge.as_mut().is_none_or(|charge| charge.can_grow_to(now, length))
    }

    /// Removes the complete first message, of `length` bytes. The rest has no charge until `update_charge`.
    pub fn take_message(&mut self, length: usize) -> BufferedMessage {
        let mut blocks = std::mem::take(&mut self.blocks);
        blocks.push(self.tail.split_to(length - std::mem::take(&mut self.block_bytes)));
        if self.tail.len() < length {
            // A copy lets the buffer of a large message be freed.
            self.tail = BytesMut::from(&self.tail[..]);
        }
        let mut charge = self.charge.take();
        charge.as_mut().map(|charge| charge.set_amount(length));
        BufferedMessage { blocks, charge }
    }
}
