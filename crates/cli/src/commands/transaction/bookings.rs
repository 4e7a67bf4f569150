//! The options and messages of the check of the ids that a replacement or a close-out books.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, anyhow, bail};
use hinterland_client::{ChainReader, ClientOptions, ConfigError, Credentials, TransactionFailure};
use hinterland_devnet::Devnet;
use hinterland_provisioning::key_files::read_member_secret_key;
use hinterland_types::{Chain, Name, SignedTransaction};

use crate::commands::UsageError;
use crate::reused_ids::{MAX_EXPLAINED_ROWS, print_earlier_result};

#[derive(Clone, Copy, Default, clap::Args)]
pub struct BookingOptions {
    /// Books a replacement or a close-out even if its trade_id has had a final result
    #[arg(long, global = true)]
    allow_id_reuse: bool,
}

impl BookingOptions {
    pub fn apply_to(self, options: ClientOptions) -> ClientOptions {
        ClientOptions { allow_id_reuse: self.allow_id_reuse, ..options }
    }

    pub fn needs_lookup(self, transactions: &[SignedTransaction]) -> bool {
        let mut actions = transactions.iter().map(|signed| &signed.transaction.action);
        !self.allow_id_reuse && actions.any(|action| !action.get_booked_trades().is_empty())
    }
}

#[derive(clap::Args)]
pub struct ReaderArgs {
    /// The operator or auditor that looks up the ids of a replacement or a close-out [default: an operator of DIR]
    #[arg(long = "as", value_name = "NAME")]
    name: Option<Name>,
    /// Its secret key file [default: DIR/keys/NAME.secret.json]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
}

impl ReaderArgs {
    pub fn list_credentials(&self, devnet_directory: Option<&Path>) -> Result<Vec<Credentials>> {
        let (name, key) = match (self.name, &self.key, devnet_directory) {
            (Some(name), Some(key_file), _) => (name, read_member_secret_key(key_file)?),
            (Some(name), None, Some(directory)) => {
                (name, Devnet::open(directory)?.read_member_key(name)?)
            }
            (None, _, Some(directory)) => return list_operator_credentials(&Devnet::open(directory)?),
            _ => bail!(UsageError(
                "a replacement or a close-out needs --as and --key of an operator or an auditor, to \
                 look up whether its trade_id has been used before"
                    .into()
            )),
        };
        Ok(vec![Credentials::Key { name, key }])
    }
}

pub fn list_operator_credentials(devnet: &Devnet) -> Result<Vec<Credentials>> {
    let read_credentials = |name| Ok(Credentials::Key { name, key: devnet.read_member_key(name)? });
    devnet.list_possible_operators()?.into_iter().map(read_credentials).collect()
}

/// Uses the first of `credentials` that is current. Without any, the reader is anonymous.
pub async fn connect_reader(
    chain: Arc<Chain>,
    credentials: Vec<Credentials>,
    options: &ClientOptions,
) -> Result<ChainReader, ConfigError> {
    let mut result = ChainReader::new(chain.clone(), Credentials::Anonymous, options);
    for credentials in credentials {
        result = ChainReader::connect(chain.clone(), credentials, options).await;
        if !matches!(result, Err(ConfigError::WrongKey { .. } | ConfigError::UnknownMember { .. }))
        {
            break;
        }
    }
    result
}

pub fn explain_failure(failure: TransactionFailure) -> anyhow::Error {
    match &failure {
        TransactionFailure::ReusedIds(results) => {
            results.iter().take(MAX_EXPLAINED_ROWS).for_each(print_earlier_result);
            anyhow!(
                "{failure}. Propose it again with an unused trade_id, or pass --allow-id-reuse to \
                 book a second trade under that id"
            )
        }
        TransactionFailure::Unchecked(_) => {
            anyhow!("{failure}. Try again, or pass --allow-id-reuse to send it without this check")
        }
        _ => failure.into(),
    }
}
