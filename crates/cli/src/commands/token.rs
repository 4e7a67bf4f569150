use std::time::Duration;

use anyhow::{Context, Result};
use clap::value_parser;
use hinterland_client::{ChainReader, ClientOptions, Credentials};
use hinterland_types::{MAX_TOKEN_LIFETIME, Timestamp, Token};

use crate::identity::{DIRECTORY_TIMEOUT, Identity, IdentityArgs, TlsArgs};
use crate::terminal::print_line;

/// Prints a bearer token for the HTTP API.
///
/// A participant's token reads that participant's data, and an auditor's or an operator's reads all
/// data. Send it as `Authorization: Bearer TOKEN`. It works until it expires, its key is rotated or
/// its subject is removed.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    identity: IdentityArgs,
    /// How long the token is valid, at most 86400
    #[arg(long, value_name = "SECONDS", default_value_t = 3_600)]
    #[arg(value_parser = value_parser!(u64).range(..=MAX_TOKEN_LIFETIME.as_secs()))]
    lifetime_s: u64,
    #[command(flatten)]
    tls: TlsArgs,
}

pub fn run(args: Args) -> Result<()> {
    let Identity { chain, name, key } = args.identity.load()?;
    let public_key = key.public_key();
    if chain.genesis_directory().find_member_key(name) != Some(public_key) {
        let options =
            ClientOptions { read_timeout: DIRECTORY_TIMEOUT, ..args.tls.create_options()? };
        let connection = ChainReader::connect(
            chain.clone(),
            Credentials::Key { name, key: key.clone() },
            &options,
        );
        tokio::runtime::Runtime::new()?.block_on(connection).with_context(|| {
            format!("the genesis file does not list public key {public_key} for {name}")
        })?;
    }
    let expiry = Timestamp::now() + Duration::from_secs(args.lifetime_s);
    print_line(Token::sign(&chain, &key, name, expiry))
}
