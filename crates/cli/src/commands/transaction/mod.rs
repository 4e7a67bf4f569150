mod action;
mod bookings;
mod cancellation;
mod clearing;
mod node_change;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use hinterland_client::{ClientOptions, Credentials};
use hinterland_devnet::Devnet;
use hinterland_provisioning::files::{
    SECRET_MODE, create_json, create_private_directory, lock_parent, read_json, replace_json,
};
use hinterland_types::{
    AdminAction, Authority, Chain, DateTime, Name, Nonce, ProofError, SignedTransaction, Timestamp,
    Transaction, TransactionError, TransactionOutcome, TransactionReceipt, TransactionResult,
};

use self::action::ActionArgs;
use self::bookings::{BookingOptions, ReaderArgs, explain_failure};
pub use self::clearing::describe_payments;
use super::UsageError;
use super::status::fetch_latest_epoch;
use crate::identity::{ChainArgs, ConnectionArgs, Identity, IdentityArgs};
use crate::terminal::print_line;
use hinterland_receipts::keep_abandoned_receipt;

const DEFAULT_OPERATOR_LIFETIME: Duration = Duration::from_hours(72);
/// Below the ledger's limit of one hour, which leaves room for a clock that is ahead.
const DEFAULT_PARTICIPANT_LIFETIME: Duration = Duration::from_mins(50);

/// Changes members, credit limits, keys, gates, agents, zones, limits and nodes, records payments and closes cycles.
///
/// A transaction is proposed as a file, signed on any machines, and then submitted. It executes at
/// most once, so submitting it again is safe.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Writes an unsigned transaction to a new file, without a network
    Propose {
        #[command(flatten)]
        chain: ChainArgs,
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// The time from which it cannot execute [default: in 72 h, or in 50 min for a participant]
        #[arg(long, value_name = "TIME")]
        expires_at: Option<DateTime>,
        #[command(flatten)]
        payments: PaymentOptions,
        #[command(subcommand)]
        action: ActionArgs,
    },
    /// Adds a signature to each file and prints what it has signed, without a network
    Sign {
        #[command(flatten)]
        identity: IdentityArgs,
        /// The receipt of a trade that one of the transactions cancels
        #[arg(long = "receipt", value_name = "FILE")]
        receipts: Vec<PathBuf>,
        #[arg(value_name = "FILE", required = true)]
        files: Vec<PathBuf>,
    },
    /// Submits transactions in order, waits for their results and saves the receipts
    ///
    /// Files with the same transaction are merged, so each signer may sign its own copy. Stops
    /// with exit status 1 at the first transaction that is not applied.
    Submit {
        #[command(flatten)]
        chain: ChainArgs,
        #[command(flatten)]
        connection: ConnectionArgs,
        #[command(flatten)]
        reader: ReaderArgs,
        #[command(flatten)]
        bookings: BookingOptions,
        /// The directory that gets one JSON receipt per transaction
        #[arg(long, value_name = "OUTPUT_DIRECTORY")]
        receipts: PathBuf,
        #[arg(value_name = "FILE", required = true)]
        files: Vec<PathBuf>,
    },
    /// Proposes, signs and submits a transaction with the keys of a devnet
    Apply {
        /// The devnet directory
        #[arg(long, value_name = "DIR")]
        dir: PathBuf,
        #[command(flatten)]
        payments: PaymentOptions,
        #[command(flatten)]
        bookings: BookingOptions,
        #[command(subcommand)]
        action: ActionArgs,
    },
}

#[derive(Clone, Copy, clap::Args)]
pub struct PaymentOptions {
    /// Records a payment even if its reference looks like that of an earlier, equal payment
    #[arg(long, global = true)]
    allow_similar_reference: bool,
}

impl PaymentOptions {
    pub fn apply_to(self, action: AdminAction) -> AdminAction {
        if self.allow_similar_reference { action.allow_similar_references() } else { action }
    }
}

pub fn run(args: Args) -> Result<()> {
    match args.command {
        Command::Propose { chain, output, expires_at, payments, action } => {
            let chain = chain.load()?;
            write_proposal(
                &chain,
                payments.apply_to(action.into_action(&chain)?),
                expires_at,
                &output,
            )
        }
        Command::Sign { identity, receipts, files } => {
            let identity = identity.load()?;
            let sign = |path| sign_file(&identity, path, &receipts);
            files.iter().try_for_each(|path| {
                sign(path).with_context(|| format!("cannot sign {}", path.display()))
            })
        }
        Command::Submit { chain, connection, reader, bookings, receipts, files } => {
            let (devnet_directory, chain) = (chain.dir.clone(), chain.load()?);
            let transactions = merge_files(&files)?;
            let credentials = match bookings.needs_lookup(&transactions) {
                true => reader.list_credentials(devnet_directory.as_deref())?,
                false => Vec::new(),
            };
            create_private_directory(&receipts)?;
            let options = bookings.apply_to(connection.create_options(&chain)?);
            submit_transactions(chain, credentials, &options, &transactions, Some(&receipts))
        }
        Command::Apply { dir, payments, bookings, action } => {
            let devnet = Devnet::open(&dir)?;
            let action = payments.apply_to(action.into_action(devnet.chain())?);
            apply_with_options(&devnet, action, bookings)
        }
    }
}

pub fn write_proposal(
    chain: &Chain,
    action: AdminAction,
    expires_at: Option<DateTime>,
    output: &Path,
) -> Result<()> {
    let signed = create_transaction(chain, action, expires_at)?;
    create_json(output, &signed, SECRET_MODE)?;
    print_progress(chain, output, &signed)
}

pub fn create_transaction(
    chain: &Chain,
    action: AdminAction,
    expires_at: Option<DateTime>,
) -> Result<SignedTransaction> {
    let lifetime = match action.get_authority() {
        Authority::Operators => DEFAULT_OPERATOR_LIFETIME,
        Authority::Participant(_) => DEFAULT_PARTICIPANT_LIFETIME,
    };
    let now = Timestamp::now();
    let expires_at = expires_at.unwrap_or(DateTime(Timestamp(now.0 - now.0 % 1_000) + lifetime));
    let transaction =
        Transaction { chain_id: chain.id(), nonce: Nonce(rand::random()), expires_at, action };
    if now >= expires_at.0 {
        bail!(UsageError(format!("--expires-at {expires_at} is in the past")));
    }
    Ok(SignedTransaction::new(transaction))
}

fn sign_file(
    Identity { chain, name, key }: &Identity,
    path: &Path,
    receipts: &[PathBuf],
) -> Result<()> {
    let lock = lock_parent(path)?;
    let mut signed: SignedTransaction = read_json(path)?;
    let actual = signed.transaction.chain_id;
    let expected = chain.id();
    ensure!(actual == expected, TransactionError::WrongChain { actual, expected });
    signed.transaction.action.check_values()?;
    cancellation::check_receipts(chain, &signed.transaction.action, receipts)?;
    let signer = *name;
    let authority = signed.transaction.action.get_authority();
    // The current members are not known offline, but a name of the genesis file keeps its role.
    let directory = chain.genesis_directory();
    let may_sign = match authority {
        Authority::Participant(participant) => participant == signer,
        Authority::Operators => {
            directory.find_signing_key(authority, signer).is_some()
                || directory.find_member_key(signer).is_none()
        }
    };
    let may_sign = may_sign || signed.transaction.action.get_cosigner() == Some(signer);
    ensure!(may_sign, TransactionError::ForeignSigner { signer, authority });
    signed.add_signature(chain, signer, key);
    replace_json(path, &signed)?;
    drop(lock);
    print_progress(chain, path, &signed)
}

fn print_progress(chain: &Chain, path: &Path, signed: &SignedTransaction) -> Result<()> {
    let transaction = &signed.transaction;
    let cosigner = transaction.action.get_cosigner();
    let count = signed.signatures.iter().filter(|entry| Some(entry.signer) != cosigner).count();
    if let AdminAction::ChangeNodes(change) = &transaction.action {
        node_change::warn_about_archives(chain, change);
    }
    clearing::print_action(&transaction.action)?;
    print_line(format_args!(
        "Transaction {} expires at {}.",
        transaction.compute_id(),
        transaction.expires_at
    ))?;
    let authority = transaction.action.get_authority();
    let threshold = chain.genesis_directory().get_threshold(authority);
    let condition = match authority {
        Authority::Operators => ", unless operator_threshold has changed since genesis",
        Authority::Participant(_) => "",
    };
    print_line(format_args!(
        "{} has {count} of {threshold} required signatures of {authority}{condition}.",
        path.display()
    ))?;
    if let Some(cosigner) = cosigner.filter(|_| count == signed.signatures.len()) {
        print_line(format_args!("It also needs the signature of {cosigner}."))?;
    }
    Ok(())
}

/// Returns the distinct transactions of `paths` in order, each with the signatures of its copies.
fn merge_files(paths: &[PathBuf]) -> Result<Vec<SignedTransaction>> {
    let mut merged: Vec<SignedTransaction> = Vec::new();
    for path in paths {
        let mut copy: SignedTransaction = read_json(path)?;
        match merged.iter_mut().find(|earlier| earlier.transaction == copy.transaction) {
            Some(SignedTransaction { signatures, .. }) => {
                copy.signatures.retain(|new| !signatures.contains(new));
                signatures.append(&mut copy.signatures);
            }
            None => merged.push(copy),
        }
    }
    Ok(merged)
}

pub fn apply_on_devnet(devnet: &Devnet, action: AdminAction) -> Result<()> {
    apply_with_options(devnet, action, BookingOptions::default())
}

fn apply_with_options(
    devnet: &Devnet,
    action: AdminAction,
    bookings: BookingOptions,
) -> Result<()> {
    let chain = devnet.chain();
    let mut signed = create_transaction(chain, action, None)?;
    devnet.sign_transaction(&mut signed)?;
    let options = bookings.apply_to(ConnectionArgs::default().create_options(devnet.chain())?);
    let transactions = [signed];
    let credentials = match bookings.needs_lookup(&transactions) {
        true => bookings::list_operator_credentials(devnet)?,
        false => Vec::new(),
    };
    submit_transactions(Arc::clone(chain), credentials, &options, &transactions, None)
}

#[tokio::main(flavor = "current_thread")]
async fn submit_transactions(
    chain: Arc<Chain>,
    credentials: Vec<Credentials>,
    options: &ClientOptions,
    transactions: &[SignedTransaction],
    output_directory: Option<&Path>,
) -> Result<()> {
    let reader = bookings::connect_reader(chain, credentials, options).await?;
    let mut refused_row_count = 0;
    for signed in transactions {
        let transaction_id = signed.transaction.compute_id();
        if let AdminAction::ChangeNodes(change) = &signed.transaction.action {
            let result = node_change::wait_for_api_urls(&reader, options, change).await;
            result
                .with_context(|| format!("this run did not send transaction {transaction_id}"))?;
            if reader.chain().epoch() < change.epoch {
                fetch_latest_epoch(&reader).await;
            }
            node_change::warn_about_archives(&reader.chain(), change);
            node_change::warn_about_replacement(&reader, change).await;
        }
        let receipt = reader.submit_transaction(signed).await.map_err(explain_failure);
        let receipt = receipt.with_context(|| format!("transaction {transaction_id}"))?;
        if let Some(directory) = output_directory {
            let path = directory.join(format!("{transaction_id}.json"));
            let _lock = lock_parent(&path)?;
            if let Ok(saved) = read_json::<TransactionReceipt>(&path)
                && let Err(ProofError::Abandoned { .. }) = saved.verify(&reader.chain())
            {
                keep_abandoned_receipt(&path)
                    .with_context(|| format!("cannot copy {}", path.display()))?;
            }
            replace_json(&path, &receipt)?;
        }
        print_line(format_args!("{transaction_id}\t{}", describe_receipt(&receipt)))?;
        refused_row_count += clearing::print_row_outcomes(&receipt)?;
        let outcome = receipt.result.outcome;
        if let (TransactionOutcome::InvalidNodeChange, AdminAction::ChangeNodes(change)) =
            (outcome, &signed.transaction.action)
            && let Some(chain) =
                reader.chain().find_epoch(receipt.result.finality_proof.get_epoch())
            && let Err(error) = chain.check_node_change(change)
        {
            bail!("transaction {transaction_id} changed nothing: {error}");
        }
        if outcome == TransactionOutcome::DuplicateReference {
            let cause = match reader.find_earlier_payment(signed).await {
                Ok(Some(payment)) => {
                    format!("its reference equals or looks like that of {payment}")
                }
                Ok(None) => "only a current operator's signature shows the earlier payment".into(),
                Err(error) => format!("the earlier payment is unknown: {error}"),
            };
            bail!("transaction {transaction_id} changed nothing: {outcome}; {cause}");
        }
        ensure!(
            outcome == TransactionOutcome::Applied,
            "transaction {transaction_id} changed nothing: {outcome}"
        );
        if let AdminAction::ChangeNodes(change) = &signed.transaction.action {
            let result = node_change::wait_for_activation(&reader, options, change).await;
            result.with_context(|| format!("transaction {transaction_id}"))?;
        }
    }
    ensure!(
        refused_row_count == 0,
        "the ledger refused {refused_row_count} rows, and applied the others"
    );
    Ok(())
}

pub fn describe_receipt(receipt: &TransactionReceipt) -> String {
    let TransactionResult { outcome, details, finality_proof, .. } = &receipt.result;
    let signers = details.as_ref().map_or(String::new(), |details| {
        format!(
            ", signed by {}",
            Vec::from_iter(details.signers.iter().map(Name::as_str)).join(" and ")
        )
    });
    let action = clearing::describe_action(receipt);
    format!("{outcome} at height {}{signers}: {action}", finality_proof.header().height)
}
