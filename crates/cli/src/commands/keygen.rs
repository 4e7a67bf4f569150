use std::path::PathBuf;

use anyhow::Result;
use hinterland_provisioning::key_files::KeyFiles;
use hinterland_types::Role;

use crate::terminal::print_line;

/// Generates the keys of a node, a participant, an auditor or an operator.
///
/// Writes PREFIX.secret.json, which only its owner can read, and PREFIX.public.json, which goes to
/// whoever runs `hinterland genesis`. An existing file is never overwritten.
#[derive(clap::Args)]
pub struct Args {
    /// What the keys are for
    #[arg(long)]
    role: KeyRole,
    /// The path of both files without their extensions, such as keys/validator-0
    #[arg(long, value_name = "PREFIX")]
    output: PathBuf,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum KeyRole {
    Validator,
    Producer,
    Leader,
    Archive,
    Participant,
    Auditor,
    Operator,
}

pub fn run(args: Args) -> Result<()> {
    let key_files = KeyFiles::from_prefix(&args.output);
    match args.role {
        KeyRole::Validator => key_files.generate_node_keys(Role::Validator),
        KeyRole::Producer => key_files.generate_node_keys(Role::Producer),
        KeyRole::Leader => key_files.generate_node_keys(Role::Leader),
        KeyRole::Archive => key_files.generate_node_keys(Role::Archive),
        KeyRole::Participant | KeyRole::Auditor | KeyRole::Operator => {
            key_files.generate_member_key()
        }
    }?;
    print_line(format_args!("Secret: {}", key_files.secret_file.display()))?;
    print_line(format_args!("Public: {}", key_files.public_file.display()))
}
