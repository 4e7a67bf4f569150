//! Runs node processes on one machine: a devnet, or the nodes of one host of a deployment.

mod create;
mod devnet;
mod host;
mod launch;
mod node_change;
mod placement;
mod ports;
mod process;
mod status;

pub use create::DevnetOptions;
pub use devnet::{Devnet, DevnetNode};
pub use hinterland_node::Fault;
pub use hinterland_provisioning::test_members::{AGENT_NAME, AUDITOR_NAME};
pub use host::Host;
pub use nix::sys::signal::Signal;
pub use placement::Placement;
pub use ports::reserve_addresses;
pub use process::{STARTUP_OBSERVATION_TIME, disable_huge_pages, raise_open_file_limit};
pub use status::Health;
