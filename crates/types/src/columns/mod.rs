//! The encoding of batches by column, for the streams and the log. See `docs/internals/data-path.md`.
//!
//! Decoding restores the bytes that each signer has signed, and parses them like any other batch. It
//! uses only integer arithmetic, so every node gets the same result from any input.

mod decoder;
mod encoder;
mod integers;
mod repetitions;
mod text;

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::decoder::decode_columns;
use self::decoder::decode_limited_columns;
pub use self::encoder::append_columns;
use crate::{Block, MAX_BLOCK_BYTES, SignedHeader};

/// What the columns hold of a trade.
#[derive(Clone, Copy)]
enum TradeForm {
    /// Only its distance from an equal, earlier trade, as the other party's confirmation is.
    Repetition,
    /// All but the buyer, which is the signer.
    Purchase,
    /// All but the seller, which is the signer.
    Sale,
    /// All fields.
    Complete,
}

/// A block whose batches are encoded by column.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PackedBlock {
    pub signed_header: SignedHeader,
    pub columns: Vec<u8>,
}

impl PackedBlock {
    pub fn new(block: &Block) -> Self {
        let mut columns = Vec::new();
        append_columns(&mut columns, block.batches());
        Self { signed_header: block.signed_header().clone(), columns }
    }

    /// Fails as soon as [`Block::count_payload_bytes`] would exceed `max_bytes`.
    pub fn unpack_block(self, max_bytes: usize) -> io::Result<Block> {
        let batches = decode_columns(&self.columns, max_bytes)?;
        Block::new(self.signed_header, batches).map_err(io::Error::other)
    }

    /// Decodes a peer's copy of a block whose header is proven final, and so states its true size. Fails as
    /// soon as the trades would exceed `confirmation_count`.
    pub fn unpack_final_block(&self) -> io::Result<Block> {
        let max_trade_count = self.signed_header.header.confirmation_count as usize;
        let batches = decode_limited_columns(&self.columns, MAX_BLOCK_BYTES, max_trade_count)?;
        Block::new(self.signed_header.clone(), batches).map_err(io::Error::other)
    }
}
