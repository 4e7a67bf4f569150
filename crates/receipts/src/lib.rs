//! Receipt files: their names, their storage, and verification of many at a time.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use hinterland_provisioning::files::SECRET_MODE;
use hinterland_storage::sync_parent;
use hinterland_trust::{Contradiction, TrustState, read_trust_state};
use hinterland_types::{
    BlockHeader, Chain, Epoch, EpochProof, EpochRegistry, FinalityProof, Hash, ProofError, Receipt,
    Trade, TransactionReceipt, parse_json_file,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

mod corrections;
#[cfg(test)]
mod tests;

pub use self::corrections::SavedReceipts;

const MAX_RECEIPT_BYTES: u64 = 16 << 20;
const MAX_NAME_PREFIX_LENGTH: usize = 52;
const NAME_HASH_LENGTH: usize = 24;
const NAME_BLOCK_ID_LENGTH: usize = 8;

/// Returns a readable, portable prefix of the `trade_id` and a hash of the chain and the trade's
/// identity. The hash keeps names distinct, also on a case-insensitive file system.
fn format_file_stem(chain: &Chain, trade: &Trade) -> String {
    let characters = trade.trade_id.as_str().chars().take(MAX_NAME_PREFIX_LENGTH).enumerate();
    let is_safe = |index, c: char| c.is_ascii_alphanumeric() || (c == '-' && index > 0);
    let prefix: String =
        characters.map(|(index, c)| if is_safe(index, c) { c } else { '_' }).collect();
    let identity = (chain.id(), trade.buyer, trade.seller, &trade.trade_id);
    let hash = Hash::of_value("hinterland/receipt-file-name", &identity).to_string();
    format!("{prefix}_{}", &hash[..NAME_HASH_LENGTH])
}

pub enum VerifiedReceipt {
    Trade(Box<Receipt>),
    Transaction(Box<TransactionReceipt>),
}

/// The parsers accept several spellings of one value, such as "1.5" and "+1.500". This accepts one.
fn parse_canonical<T: Serialize + DeserializeOwned>(
    bytes: &[u8],
    json: &serde_json::Value,
) -> Result<T> {
    let receipt: T = parse_json_file(bytes).context("it is not a receipt")?;
    ensure!(*json == serde_json::to_value(&receipt)?, "a value is not in its canonical form");
    Ok(receipt)
}

/// Verifies receipt files with [`Receipt::verify`], checking each distinct certificate once, and
/// compares them with the trust file, which it never writes.
pub struct ReceiptVerifier {
    epochs: EpochRegistry,
    trust: TrustState,
    /// An epoch that two receipts end differently, so that neither's later epochs count.
    forked_epoch: Option<Epoch>,
    /// The epochs of a receipt whose restore contradicts the trust file. Only an import decides between
    /// the two, so neither branch counts.
    unimported_restore: Option<TrustState>,
}

impl ReceiptVerifier {
    pub fn new(chain: Arc<Chain>) -> Result<Self> {
        let cached = chain.to_genesis().with_certificate_cache(usize::MAX);
        let trust = read_trust_state(&Arc::new(cached))?;
        Ok(Self {
            epochs: EpochRegistry::new(trust.chain.clone()),
            trust,
            forked_epoch: None,
            unimported_restore: None,
        })
    }

    /// Returns the chain in the latest epoch of the trust file and of the verified receipts.
    pub fn get_chain(&self) -> Arc<Chain> {
        self.epochs.get_chain()
    }

    /// Adopts the epochs of the latest restore among `branches`, which are the epoch proofs of all
    /// receipts, so that no verdict depends on their order. The trust file's epochs always remain.
    pub fn select_epochs(&mut self, branches: &[Vec<Arc<EpochProof>>]) {
        let verify_branch = |proofs: &Vec<Arc<EpochProof>>| {
            let mut chain = self.trust.chain.to_genesis();
            for proof in proofs {
                let Ok(next) = chain.with_epoch(proof) else { break };
                chain = next;
            }
            Arc::new(chain)
        };
        let (chains, contradicting): (Vec<_>, Vec<_>) = branches
            .iter()
            .map(verify_branch)
            .partition(|chain| self.trust.check_chain(chain).is_ok());
        let get_rank = |chain: &&Arc<Chain>| (chain.get_restore_epoch(), chain.epoch());
        let latest = chains
            .iter()
            .chain([&self.trust.chain])
            .max_by_key(get_rank)
            .expect("one chain exists");
        self.unimported_restore = (contradicting.iter().max_by_key(get_rank))
            .filter(|chain| chain.get_restore_epoch() > latest.get_restore_epoch())
            .map(|chain| TrustState::new(chain.clone()));
        let find_forked_epoch = |other: &Arc<Chain>| match latest
            .with_epochs(&other.list_epoch_proofs(other.epoch()))
        {
            Err(ProofError::ConflictingEpochEnd { epoch }) => Some(epoch),
            _ => None,
        };
        self.forked_epoch = chains.iter().filter_map(find_forked_epoch).min();
        self.epochs.advance_to(latest.clone());
    }

    pub fn add_epoch(&self, proof: &Arc<EpochProof>) -> Result<()> {
        if let Some(epoch) = self.forked_epoch.filter(|&epoch| epoch <= proof.get_epoch()) {
            Err(ProofError::ConflictingEpochEnd { epoch })?;
        }
        let chain = self.get_chain();
        let next = chain.with_epoch(proof)?;
        if next.epoch() > chain.epoch() {
            self.trust.check_chain(&next)?;
            self.epochs.add_epoch(proof)?;
        }
        Ok(())
    }

    /// Requires a verified `header`.
    pub fn check_header(&self, header: &BlockHeader) -> Result<()> {
        if let Some(epoch) = self.forked_epoch.filter(|&epoch| epoch < header.epoch) {
            Err(ProofError::ConflictingEpochEnd { epoch })?;
        }
        self.trust.check_block(header.into())?;
        let restored = self.unimported_restore.as_ref();
        match restored.map(|state| state.check_block(header.into())) {
            Some(Err(Contradiction::AbandonedBranch { start_height })) => {
                Err(Contradiction::UnimportedRestore { start_height }.into())
            }
            result => Ok(result.unwrap_or(Ok(()))?),
        }
    }

    fn check_proofs(&self, epoch_proofs: &[Arc<EpochProof>], proof: &FinalityProof) -> Result<()> {
        epoch_proofs.iter().try_for_each(|proof| self.add_epoch(proof))?;
        self.check_header(proof.header())
    }

    pub fn verify_file(&self, path: &Path) -> Result<VerifiedReceipt> {
        self.verify_json(&read_receipt_file(path)?)
    }

    /// Verifies the content of a receipt file.
    pub fn verify_json(&self, bytes: &[u8]) -> Result<VerifiedReceipt> {
        let json: serde_json::Value = parse_json_file(bytes).context("it is not a receipt")?;
        if json.get("transaction").is_some() {
            let receipt: Box<TransactionReceipt> = parse_canonical(bytes, &json)?;
            receipt.verify(&self.epochs.get_chain())?;
            self.check_proofs(&receipt.epoch_proofs, &receipt.result.finality_proof)?;
            return Ok(VerifiedReceipt::Transaction(receipt));
        }
        let receipt: Box<Receipt> = parse_canonical(bytes, &json)?;
        receipt.verify(&self.epochs.get_chain())?;
        self.check_proofs(&receipt.epoch_proofs, &receipt.finality_proof)?;
        Ok(VerifiedReceipt::Trade(receipt))
    }

    /// Saves `receipt` in `output_directory`, and returns its path. An identity can be used again
    /// once its result has left the state, so a name that is taken gets the block as a suffix.
    pub fn save_in_directory(&self, output_directory: &Path, receipt: &Receipt) -> Result<PathBuf> {
        let stem = format_file_stem(&self.epochs.get_chain(), &receipt.trade);
        let path = output_directory.join(format!("{stem}.json"));
        if self.try_save_receipt(&path, receipt)? {
            return Ok(path);
        }
        let block_id = &receipt.block_id.to_string()[..NAME_BLOCK_ID_LENGTH];
        let path = output_directory.join(format!("{stem}_{}_{block_id}.json", receipt.height));
        self.save_receipt(&path, receipt).map(|()| path)
    }

    /// Writes `receipt` to `path`, unless that file already proves a result of the same identity.
    pub fn save_receipt(&self, path: &Path, receipt: &Receipt) -> Result<()> {
        ensure!(
            self.try_save_receipt(path, receipt)?,
            "{} holds the receipt of another trade with the identity {}; name another file",
            path.display(),
            receipt.trade.to_identity()
        );
        Ok(())
    }

    /// Returns false, and writes nothing, if `path` proves another result of the same identity.
    fn try_save_receipt(&self, path: &Path, receipt: &Receipt) -> Result<bool> {
        let text = serde_json::to_string(receipt)? + "\n";
        let has_text = || {
            let has_length = fs::metadata(path).is_ok_and(|file| file.len() == text.len() as u64);
            has_length && fs::read(path).is_ok_and(|bytes| bytes == text.as_bytes())
        };
        let save = || {
            let mut options = File::options();
            options.write(true).mode(SECRET_MODE);
            // Creating first spares a new file a lookup under the directory's lock.
            let (locked_file, is_new) = match options.clone().create_new(true).open(path) {
                Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error)?,
                Err(_) if !path.is_file() => {
                    options.create(true).open(path)?.write_all(text.as_bytes())?;
                    return Ok(true);
                }
                Err(_) if has_text() => return Ok(true),
                Err(_) => (open_for_locking(path)?, false),
                Ok(file) => (file, true),
            };
            // Another process may be writing another result of this identity.
            locked_file.lock()?;
            let mut file = match is_new && locked_file.metadata()?.len() == 0 {
                true => locked_file,
                false => match self.verify_saved_file(path, receipt) {
                    Ok(VerifiedReceipt::Trade(saved))
                        if saved.trade.to_identity() == receipt.trade.to_identity() =>
                    {
                        let get_position = |r: &Receipt| (r.block_id, r.leaf_index);
                        return Ok(get_position(&saved) == get_position(receipt));
                    }
                    // A file that cannot be read may be a valid receipt.
                    Err(error) if error.is::<io::Error>() => return Err(error),
                    result => {
                        if result.is_err_and(|error| is_of_other_branch(&error)) {
                            keep_abandoned_receipt(path)?;
                        }
                        fs::set_permissions(path, Permissions::from_mode(SECRET_MODE))?;
                        options.truncate(true).open(path)?
                    }
                },
            };
            file.write_all(text.as_bytes())?;
            Ok(true)
        };
        save().with_context(|| format!("cannot write {}", path.display()))
    }

    /// The restores that precede `new_receipt` may have abandoned the receipt at `path`.
    fn verify_saved_file(&self, path: &Path, new_receipt: &Receipt) -> Result<VerifiedReceipt> {
        new_receipt.epoch_proofs.iter().try_for_each(|proof| self.add_epoch(proof))?;
        self.verify_file(path)
    }
}

pub fn read_receipt_file(path: &Path) -> Result<Vec<u8>> {
    let size = fs::metadata(path)?.len();
    ensure!(size <= MAX_RECEIPT_BYTES, "it has {size} bytes; the limit is {MAX_RECEIPT_BYTES}");
    Ok(fs::read(path)?)
}

/// Returns the unverified epoch proofs in the content of a receipt file, or none if it is malformed.
pub fn parse_epoch_proofs(bytes: &[u8]) -> Vec<Arc<EpochProof>> {
    #[derive(serde::Deserialize)]
    struct Proofs {
        epoch_proofs: Vec<Arc<EpochProof>>,
    }
    parse_json_file(bytes).map_or(Vec::new(), |proofs: Proofs| proofs.epoch_proofs)
}

fn is_of_other_branch(error: &anyhow::Error) -> bool {
    use ProofError::{Abandoned, UnimportedRestore};
    error.is::<Contradiction>()
        || matches!(error.downcast_ref(), Some(Abandoned { .. } | UnimportedRestore { .. }))
}

/// Copies the receipt at `path` to a name that `verify` skips in a directory. It is the member's
/// only proof of the result that a restore has removed.
pub fn keep_abandoned_receipt(path: &Path) -> io::Result<()> {
    let digest = Hash::of_value("hinterland/receipt-file-name", &fs::read(path)?).to_string();
    let copy = path.with_added_extension(format!("{}.abandoned", &digest[..NAME_BLOCK_ID_LENGTH]));
    fs::copy(path, &copy)?;
    File::open(&copy)?.sync_all()?;
    sync_parent(&copy)
}

/// NFS grants an exclusive lock only on a descriptor for writing. A receipt may be read-only.
fn open_for_locking(path: &Path) -> io::Result<File> {
    File::options().write(true).open(path).or_else(|_| File::open(path))
}
