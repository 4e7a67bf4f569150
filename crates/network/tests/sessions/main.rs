//! Sessions over real loopback sockets.

mod authentication;
mod delivery;
mod epochs;
mod harness;
mod stream_lane;
