//! The arguments that select a chain and a member's key.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use hinterland_client::ClientOptions;
use hinterland_devnet::Devnet;
use hinterland_provisioning::files::{read_file, read_json};
use hinterland_provisioning::key_files::read_member_secret_key;
use hinterland_types::{Chain, Name, SigningKey};

use crate::commands::UsageError;

const DEFAULT_TIMEOUT_S: u32 = 60;
/// A replacement waits for one block before it is signed, and a batch can miss a slot.
const DEFAULT_TIMEOUT_BLOCKS: u32 = 4;
/// How long a command that usually needs no network waits for the current directory.
pub const DIRECTORY_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct ChainArgs {
    /// A devnet directory, which provides the genesis file and the keys
    #[arg(long, value_name = "DIR")]
    pub dir: Option<PathBuf>,
    /// The genesis file, which also lists the endpoints
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
}

impl ChainArgs {
    pub fn load(&self) -> Result<Arc<Chain>> {
        match (&self.dir, &self.genesis) {
            (Some(directory), _) => Ok(Arc::clone(Devnet::open(directory)?.chain())),
            (None, Some(genesis_file)) => Ok(Arc::new(load_chain(genesis_file)?)),
            (None, None) => bail!(UsageError("either --dir or --genesis is required".into())),
        }
    }
}

#[derive(clap::Args)]
pub struct IdentityArgs {
    #[command(flatten)]
    chain: ChainArgs,
    /// The member's secret key file, from `hinterland keygen` [default: DIR/keys/NAME.secret.json]
    #[arg(long, value_name = "FILE", required_unless_present = "dir")]
    key: Option<PathBuf>,
    /// The member's name, such as utility-000
    #[arg(long = "as", value_name = "NAME")]
    name: Name,
}

/// A member with its key. Only the ledger knows whether the key is current.
pub struct Identity {
    pub chain: Arc<Chain>,
    pub name: Name,
    pub key: SigningKey,
}

impl IdentityArgs {
    pub fn load(&self) -> Result<Identity> {
        let name = self.name;
        let (chain, key) = match (&self.key, &self.chain.dir) {
            (Some(key_file), _) => (self.chain.load()?, read_member_secret_key(key_file)?),
            (None, Some(directory)) => {
                let devnet = Devnet::open(directory)?;
                let create_error = || UsageError(format!("--as {name} has no key in the devnet"));
                (
                    Arc::clone(devnet.chain()),
                    devnet.read_member_key(name).with_context(create_error)?,
                )
            }
            (None, None) => bail!(UsageError("--genesis requires --key".into())),
        };
        let directory = chain.genesis_directory();
        let actual = key.public_key();
        if directory.find_reader_key(name).is_some() {
            let readers = chain.genesis().iter_readers().map(|r| (r.name, r.public_key));
            let mut members =
                directory.participants().iter().map(|p| (p.name, p.public_key)).chain(readers);
            if let Some((owner, _)) = members.find(|&(owner, key)| owner != name && key == actual) {
                bail!(
                    "the key file has public key {actual}, which is that of {owner}, not of {name}"
                );
            }
        }
        Ok(Identity { chain, name, key })
    }
}

#[derive(Default, clap::Args)]
pub struct TlsArgs {
    /// The PEM certificates that https endpoints must chain to [default: the Mozilla roots]
    #[arg(long, value_name = "FILE")]
    tls_roots: Option<PathBuf>,
}

impl TlsArgs {
    pub fn create_options(&self) -> Result<ClientOptions> {
        let tls_roots_pem = self.tls_roots.as_deref().map(read_file).transpose()?;
        Ok(ClientOptions { tls_roots_pem, ..ClientOptions::default() })
    }
}

#[derive(Default, clap::Args)]
pub struct ConnectionArgs {
    /// Stops waiting after this long without a new result [default: 60, and at least 4 block intervals]
    #[arg(long, value_name = "SECONDS")]
    timeout_s: Option<u32>,
    #[command(flatten)]
    tls: TlsArgs,
}

impl ConnectionArgs {
    pub fn timeout(&self, chain: &Chain) -> Duration {
        let timeout = Duration::from_secs(self.timeout_s.unwrap_or(DEFAULT_TIMEOUT_S).into());
        match self.timeout_s {
            Some(_) => timeout,
            None => timeout.max(chain.parameters().block_interval() * DEFAULT_TIMEOUT_BLOCKS),
        }
    }

    pub fn create_options(&self, chain: &Chain) -> Result<ClientOptions> {
        Ok(ClientOptions { read_timeout: self.timeout(chain), ..self.tls.create_options()? })
    }
}

/// Reads a genesis file and validates it in full. The chain is in epoch 0, and has its trust file.
pub fn load_chain(genesis_file: &Path) -> Result<Chain> {
    let chain = Chain::new(read_json(genesis_file)?)
        .with_context(|| format!("{} is not a valid genesis file", genesis_file.display()))?;
    Ok(hinterland_trust::attach_trust_file(chain, genesis_file))
}

#[cfg(test)]
mod tests {
    use hinterland_types::Parameters;
    use hinterland_types::testing::{Fixture, FixtureConfig};

    use super::*;

    #[test]
    fn default_timeout_covers_four_long_blocks() {
        for (block_interval_ms, timeout_s, expected_s) in
            [(500, None, 60), (60_000, None, 240), (60_000, Some(5), 5)]
        {
            let parameters = Parameters { block_interval_ms, ..Default::default() };
            let chain = Fixture::new(&FixtureConfig { parameters, ..Default::default() }).chain;
            let args = ConnectionArgs { timeout_s, ..Default::default() };
            assert_eq!(args.timeout(&chain).as_secs(), expected_s);
        }
    }
}
