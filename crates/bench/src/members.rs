//! The clients and the readers of a run's participants.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, TryFutureExt, stream};
use hinterland_client::{
    ChainReader, Client, ClientOptions, ConfigError, Credentials, ReadError, Verified,
};
use hinterland_types::{Amount, Chain, Directory, Height, Name, SigningKey};
use tokio::time::timeout;

use crate::balances::ExpectedBalances;
use crate::{BenchError, Options, Report, Signing};

/// How long the start waits for a recent block. The run then starts if a quorum reports its height.
const READY_TIMEOUT: Duration = Duration::from_secs(10);
/// Thousands of reads at once would outlast their timeouts, and each would then ask further nodes.
const MAX_CONCURRENT_READS: usize = 128;

/// Reads the current directory with `credentials`. If no node serves it, the run starts from that
/// of the genesis file.
pub async fn fetch_directory(
    chain: &Arc<Chain>,
    credentials: Credentials,
    options: &ClientOptions,
) -> Result<Arc<Directory>, ConfigError> {
    match ChainReader::connect(chain.clone(), credentials, options).await {
        Ok(reader) => Ok(reader.get_directory()),
        Err(ConfigError::Unreachable(_)) => Ok(chain.genesis_directory().clone()),
        Err(error) => Err(error),
    }
}

pub(crate) struct Members {
    /// One client per signer.
    pub clients: BTreeMap<Name, Client>,
    /// One reader per party, since an account is private.
    readers: BTreeMap<Name, ChainReader>,
    pub agent: Option<Name>,
}

impl Members {
    pub async fn connect(
        chain: &Arc<Chain>,
        directory: &Directory,
        keys: &BTreeMap<Name, SigningKey>,
        parties: &[Name],
        options: &Options,
    ) -> Result<Self, BenchError> {
        let get_key = |name| keys.get(&name).cloned().ok_or(BenchError::MissingKey { name });
        let is_agent =
            |name: &Name| parties.iter().all(|&party| directory.may_confirm(*name, party, party));
        let agent = match options.signing {
            Signing::Agent => Some(keys.keys().copied().find(is_agent).ok_or(BenchError::NoAgent)?),
            Signing::TwoSided | Signing::PerTrade | Signing::Buyer => None,
        };
        let sign_each_confirmation = options.signing == Signing::PerTrade;
        // A refusal is a measurement, and a retry would add to the offered load.
        let quota_timeout = Duration::ZERO;
        let options =
            ClientOptions { sign_each_confirmation, quota_timeout, ..options.client.clone() };
        let mut members = Self { clients: BTreeMap::new(), readers: BTreeMap::new(), agent };
        let initial = chain.genesis_directory();
        let has_changed =
            directory.digest() != initial.digest() || directory.settings() != initial.settings();
        for &name in if agent.is_some() { agent.as_slice() } else { parties } {
            let key = get_key(name)?;
            let client = match has_changed {
                true => Client::connect(chain.clone(), name, key, options.clone()).await,
                false => Client::new(chain.clone(), name, key, options.clone()),
            };
            members.clients.insert(name, client?);
        }
        for &name in parties {
            let credentials = Credentials::Key { name, key: get_key(name)? };
            let reader = match has_changed {
                true => ChainReader::connect(chain.clone(), credentials, &options).await,
                false => ChainReader::new(chain.clone(), credentials, &options),
            };
            members.readers.insert(name, reader?);
        }
        let clients = members.clients.values();
        timeout(READY_TIMEOUT, join_all(clients.map(Client::wait_until_ready))).await.ok();
        members.clients.values().for_each(|client| members.adopt_epochs(client));
        Ok(members)
    }

    /// The readers are idle during a run, in which every node that they know may be replaced.
    fn adopt_epochs(&self, client: &Client) {
        if let Some(first_reader) = self.readers.values().next() {
            first_reader.epochs().advance_to(client.reader().chain());
        }
    }

    /// Reads every party's proven cash balance at or above `min_height`. Fails if no quorum of validators
    /// reports the current height.
    pub async fn read_balances(
        &self,
        min_height: Height,
    ) -> Result<Vec<(Name, Result<Verified<Amount>, ReadError>)>, ReadError> {
        let Some(first_reader) = self.readers.values().next() else { return Ok(Vec::new()) };
        first_reader.raise_verified_height(min_height);
        // Each of the reads would repeat a failed synchronization, one after another.
        first_reader.inherit_height(first_reader).await?;
        let reads = self.readers.iter().map(|(&party, reader)| async move {
            let account =
                reader.inherit_height(first_reader).and_then(|()| reader.get_account(party)).await;
            (party, account.map(|a| Verified { height: a.height, value: a.value.cash_balance }))
        });
        Ok(stream::iter(Vec::from_iter(reads)).buffered(MAX_CONCURRENT_READS).collect().await)
    }

    /// Ends the clients first, because their connections may have taken every descriptor.
    pub async fn check_balances(
        mut self,
        balances: &ExpectedBalances,
        end: Height,
        report: &mut Report,
    ) {
        for client in std::mem::take(&mut self.clients).into_values() {
            self.adopt_epochs(&client);
        }
        let final_balances = self.read_balances(end).await.unwrap_or_else(|error| {
            report.failures.push(format!("no final balances: {error}"));
            Vec::new()
        });
        for (party, balance) in final_balances {
            let Some(expected) = balances.get_balance(party) else { continue };
            match balance {
                Ok(balance) if balance.value == expected => report.checked_account_count += 1,
                Ok(Verified { height, value }) => report.failures.push(format!(
                    "cash_balance of {party} is {value} at height {height}; expected {expected}"
                )),
                Err(error) => report.failures.push(format!("no final balance of {party}: {error}")),
            }
        }
    }
}
