//! Sessions over real loopback sockets.

mod authentication;
mod dead_lanes;
mod delivery;
mod epochs;
mod harness;
mod stream_lane;
