//! Lets environment variables supply the flags that most commands repeat.

use std::ffi::OsString;

use clap::{Arg, Command};

/// Each flag with its variable, and the other flags that make a command ignore that variable.
const VARIABLES: [(&str, &str, &[&str]); 6] = [
    ("dir", "HINTERLAND_DIR", &["genesis"]),
    ("genesis", "HINTERLAND_GENESIS", &["dir"]),
    ("key", "HINTERLAND_KEY", &["dir"]),
    ("as", "HINTERLAND_AS", &[]),
    ("tls-roots", "HINTERLAND_TLS_ROOTS", &[]),
    ("timeout-s", "HINTERLAND_TIMEOUT_S", &[]),
];

/// Adds the variables to `command` and its subcommands. A flag in `arguments` takes precedence.
pub fn add_variables(command: Command, arguments: &[OsString]) -> Command {
    // Their `--dir` is a host directory.
    if ["host", "restore"].contains(&command.get_name()) {
        return command;
    }
    let is_given = |flag: &&str| {
        let mut texts = arguments.iter().filter_map(|argument| argument.to_str());
        texts.any(|text| text.split('=').next().and_then(|t| t.strip_prefix("--")) == Some(flag))
    };
    let add_variable =
        |argument: Arg| match VARIABLES.iter().find(|(flag, ..)| argument.get_long() == Some(flag))
        {
            Some((_, variable, overriding_flags))
                if !overriding_flags.iter().any(is_given)
                    && std::env::var_os(variable).is_none_or(|value| !value.is_empty()) =>
            {
                argument.env(variable)
            }
            _ => argument,
        };
    command.mut_args(add_variable).mut_subcommands(|child| add_variables(child, arguments))
}
