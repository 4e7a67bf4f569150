//! Creates the files of a network: keys, the genesis manifest, and the directory of each host.

pub mod credit_limits;
pub mod deployment;
pub mod files;
pub mod key_files;
pub mod layout;
pub mod manifest;
pub mod output_file;
pub mod test_members;
