//! Sessions over real loopback sockets.

mod authentication;
mod delivery;
mod harness;
mod stream_lane;
