//! Sets up networks: key files and genesis manifests for any network, and on top of those the
//! deployment to separate hosts and the devnet, a cluster of node processes on one machine.

mod create;
pub mod credit_limits;
pub mod deployment;
mod devnet;
pub mod files;
mod host;
pub mod key_files;
mod launch;
mod layout;
pub mod manifest;
mod node_change;
mod ports;
mod process;
mod status;

pub use create::DevnetOptions;
pub use devnet::{Devnet, DevnetNode};
pub use hinterland_node::Fault;
pub use host::Host;
pub use nix::sys::signal::Signal;
pub use ports::reserve_addresses;
pub use process::raise_open_file_limit;
pub use status::Health;

/// The participant that every other participant of a devnet has authorised as its agent.
pub const AGENT_NAME: &str = "exchange";
/// The auditor of a devnet.
pub const AUDITOR_NAME: &str = "auditor";
