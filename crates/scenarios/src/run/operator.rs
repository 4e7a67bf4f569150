//! Submits transactions with the keys of a devnet, and saves their receipts in the history.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hinterland_client::{ChainReader, ClientOptions, Credentials};
use hinterland_devnet::Devnet;
use hinterland_provisioning::files::{PUBLIC_MODE, create_directory, create_json};
use hinterland_types::{
    AdminAction, DateTime, Epoch, Height, NodeChange, NodeId, Nonce, SignedTransaction, Timestamp,
    Transaction, TransactionOutcome, TransactionReceipt,
};

const TRANSACTION_LIFETIME: Duration = Duration::from_mins(10);
/// The default of `hinterland transaction submit`. The checks of the history judge the chain's speed.
const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Operator {
    output_directory: PathBuf,
    /// The epoch that the next change ends.
    epoch: Epoch,
}

impl Operator {
    pub fn new(output_directory: PathBuf) -> Self {
        Self { output_directory, epoch: Epoch(0) }
    }

    /// Returns the height at which the transaction was applied.
    pub fn apply_action(&self, devnet: &Devnet, action: AdminAction) -> Result<Height> {
        let chain_id = devnet.chain().id();
        let now = Timestamp::now();
        // A `DateTime` has whole seconds.
        let expires_at = DateTime(Timestamp(now.0 - now.0 % 1_000) + TRANSACTION_LIFETIME);
        let transaction =
            Transaction { chain_id, nonce: Nonce(rand::random()), expires_at, action };
        let transaction_id = transaction.compute_id();
        let mut signed = SignedTransaction::new(transaction);
        devnet.sign_transaction(&mut signed)?;
        let receipt = submit_transaction(devnet, &signed)?;
        create_directory(&self.output_directory)?;
        let path = self.output_directory.join(format!("{transaction_id}.json"));
        create_json(&path, &receipt, PUBLIC_MODE)?;
        let outcome = receipt.result.outcome;
        ensure!(
            outcome == TransactionOutcome::Applied,
            "transaction {transaction_id} has outcome {outcome}; expected applied"
        );
        Ok(receipt.verify(devnet.chain())?.height)
    }

    pub fn change_nodes(
        &mut self,
        devnet: &mut Devnet,
        executable: &Path,
        additions: &[NodeId],
        removals: &[NodeId],
        rekeyings: &[NodeId],
    ) -> Result<()> {
        let updates = additions.iter().map(|&node| devnet.prepare_addition(executable, node));
        let mut updates = updates.collect::<Result<Vec<_>>>()?;
        for &node in rekeyings {
            updates.push(devnet.prepare_rekeying(node)?);
        }
        let change = NodeChange {
            absent_nodes: devnet.list_stopped_nodes(rekeyings)?,
            ..NodeChange::new(self.epoch, removals.to_vec(), updates)
        };
        self.apply_action(devnet, AdminAction::ChangeNodes(change))?;
        wait_for_activation(devnet, self.epoch)?;
        self.epoch = self.epoch.next();
        Ok(())
    }
}

#[tokio::main(flavor = "current_thread")]
async fn wait_for_activation(devnet: &Devnet, epoch: Epoch) -> Result<()> {
    let options = ClientOptions::default();
    let reader = ChainReader::new(devnet.chain().clone(), Credentials::Anonymous, &options)?;
    let result = tokio::time::timeout(SUBMISSION_TIMEOUT, reader.wait_for_epoch_end(epoch)).await;
    result.with_context(|| format!("the pending change has not ended epoch {epoch}"))
}

#[tokio::main(flavor = "current_thread")]
async fn submit_transaction(
    devnet: &Devnet,
    signed: &SignedTransaction,
) -> Result<TransactionReceipt> {
    let options = ClientOptions { read_timeout: SUBMISSION_TIMEOUT, ..ClientOptions::default() };
    let reader = ChainReader::new(devnet.chain().clone(), Credentials::Anonymous, &options)?;
    Ok(reader.submit_transaction(signed).await?)
}
