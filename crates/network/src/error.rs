//! Why a handshake fails or a session ends.

use std::io;

use hinterland_types::ChainId;

use crate::Lane;

#[derive(Debug, thiserror::Error)]
pub(crate) enum ConnectionError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Timeout(#[from] tokio::time::error::Elapsed),
    #[error("the peer has protocol_version {actual}; expected {expected}")]
    WrongVersion { actual: u32, expected: u32 },
    #[error("the peer has chain_id {actual}; expected {expected}")]
    WrongChain { actual: ChainId, expected: ChainId },
    #[error("the peer announced a {lane:?} frame of {length} bytes; the limit is {limit}")]
    FrameTooLarge { lane: Lane, length: u32, limit: u32 },
    #[error("an outbound frame exceeded max_frame_bytes or send_queue_bytes")]
    SendLimitExceeded,
    #[error("the {0:?} lane delivers no bytes")]
    DeadLane(Lane),
    #[error("the peer opened a newer session")]
    Replaced,
    #[error("the network is shutting down")]
    Shutdown,
}

impl ConnectionError {
    /// Returns whether the cause is a wrong key, chain, version or frame, not an outage.
    pub fn is_protocol_violation(&self) -> bool {
        match self {
            Self::Io(error) => error.kind() == io::ErrorKind::InvalidData,
            Self::WrongVersion { .. } | Self::WrongChain { .. } | Self::FrameTooLarge { .. } => {
                true
            }
            _ => false,
        }
    }
}
