//! Receipt files: their names, and verification of many at a time.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::sync::{Arc, Mutex, OnceLock};

use anyhow::{Context, Result, ensure};
use hinterland_types::{
    Chain, CompressedSignature, Hash, Receipt, Signature, SignatureClaim, SignatureScheme,
    SignatureShare, SigningKey, Trade, TransactionReceipt, ValidatorIndex, VotingKey,
    VotingPublicKey,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

const MAX_RECEIPT_BYTES: u64 = 16 << 20;
const MAX_NAME_PREFIX_LENGTH: usize = 52;
const NAME_HASH_LENGTH: usize = 24;

/// Returns a readable, portable prefix of the `trade_id` and a hash of the chain and the trade's
/// identity. The hash keeps names distinct, also on a case-insensitive file system.
pub fn format_file_name(chain: &Chain, trade: &Trade) -> String {
    let characters = trade.trade_id.as_str().chars().take(MAX_NAME_PREFIX_LENGTH).enumerate();
    let is_safe = |index, c: char| c.is_ascii_alphanumeric() || (c == '-' && index > 0);
    let prefix: String =
        characters.map(|(index, c)| if is_safe(index, c) { c } else { '_' }).collect();
    let identity = (chain.id(), trade.buyer, trade.seller, &trade.trade_id);
    let hash = Hash::of_value("hinterland/receipt-file-name", &identity).to_string();
    format!("{prefix}_{}.json", &hash[..NAME_HASH_LENGTH])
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
    let receipt: T = serde_json::from_slice(bytes).context("it is not a receipt")?;
    ensure!(*json == serde_json::to_value(&receipt)?, "a value is not in its canonical form");
    Ok(receipt)
}

/// Verifies receipt files with [`Receipt::verify`], checking each distinct certificate once.
pub struct ReceiptVerifier {
    chain: Chain,
}

impl ReceiptVerifier {
    pub fn new(chain: Arc<Chain>) -> Result<Self> {
        let genesis = chain.genesis().clone();
        let keys: Vec<_> = genesis.validators.iter().map(|node| node.keys.voting_key).collect();
        let scheme = chain.scheme().with_voting_keys(&keys).context("a voting_key is malformed")?;
        let scheme = CachingScheme { scheme, verdicts: Mutex::default() };
        Ok(Self { chain: Chain::with_scheme(genesis, Box::new(scheme))? })
    }

    pub fn verify_file(&self, path: &Path) -> Result<VerifiedReceipt> {
        let size = fs::metadata(path)?.len();
        ensure!(size <= MAX_RECEIPT_BYTES, "it has {size} bytes; the limit is {MAX_RECEIPT_BYTES}");
        let bytes = fs::read(path)?;
        let json: serde_json::Value =
            serde_json::from_slice(&bytes).context("it is not a receipt")?;
        if json.get("transaction").is_some() {
            let receipt: Box<TransactionReceipt> = parse_canonical(&bytes, &json)?;
            receipt.verify(&self.chain)?;
            return Ok(VerifiedReceipt::Transaction(receipt));
        }
        let receipt: Box<Receipt> = parse_canonical(&bytes, &json)?;
        receipt.verify(&self.chain)?;
        Ok(VerifiedReceipt::Trade(receipt))
    }

    /// Writes `receipt` to `path`, unless that file already proves the same result.
    pub fn save_receipt(&self, path: &Path, receipt: &Receipt) -> Result<()> {
        let get_position = |receipt: &Receipt| (receipt.block_id, receipt.leaf_index);
        let is_saved = || {
            matches!(self.verify_file(path), Ok(VerifiedReceipt::Trade(saved))
                if get_position(&saved) == get_position(receipt))
        };
        let text = serde_json::to_string(receipt)? + "\n";
        // Creating first spares a new file a lookup under the directory's lock.
        let result = match File::create_new(path) {
            Ok(mut file) => file.write_all(text.as_bytes()),
            Err(_) if is_saved() => Ok(()),
            Err(_) => fs::write(path, text),
        };
        result.with_context(|| format!("cannot write {}", path.display()))
    }
}

/// Every input of [`SignatureScheme::verify_aggregate`].
type AggregateClaim = (Vec<ValidatorIndex>, Hash, CompressedSignature);

/// A scheme with a cache of its verdicts on aggregate signatures.
struct CachingScheme {
    scheme: Box<dyn SignatureScheme>,
    verdicts: Mutex<HashMap<AggregateClaim, Arc<OnceLock<bool>>>>,
}

impl SignatureScheme for CachingScheme {
    fn with_voting_keys(
        &self,
        keys: &[Option<VotingPublicKey>],
    ) -> Option<Box<dyn SignatureScheme>> {
        Some(Box::new(Self {
            scheme: self.scheme.with_voting_keys(keys)?,
            verdicts: Mutex::default(),
        }))
    }

    fn sign(&self, key: &SigningKey, digest: &Hash) -> Signature {
        self.scheme.sign(key, digest)
    }

    fn verify_all(&self, claims: &[SignatureClaim]) -> bool {
        self.scheme.verify_all(claims)
    }

    fn sign_share(&self, key: &VotingKey, digest: &Hash) -> SignatureShare {
        self.scheme.sign_share(key, digest)
    }

    fn aggregate_shares(&self, shares: &[SignatureShare]) -> Option<CompressedSignature> {
        self.scheme.aggregate_shares(shares)
    }

    fn verify_aggregate(
        &self,
        signers: &[ValidatorIndex],
        digest: &Hash,
        signature: &CompressedSignature,
    ) -> bool {
        let claim = (signers.to_vec(), *digest, *signature);
        let mut verdicts = self.verdicts.lock().expect("no thread panics with the lock");
        let verdict = Arc::clone(verdicts.entry(claim).or_default());
        drop(verdicts);
        *verdict.get_or_init(|| self.scheme.verify_aggregate(signers, digest, signature))
    }
}
