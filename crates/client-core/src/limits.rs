//! The longest honest response of each route. A response is decoded before it is verified, so these
//! limits bound the memory that a lying node can make a client allocate.

use hinterland_api_types::{
    AccountResponse, AccountsResponse, BlockRangesResponse, BlockResponse, BookResponse,
    ChangeResponse, Diagnosis, DirectoryResponse, EpochsResponse, HOUSE_PAGE_BYTES, HeadsResponse,
    HouseBooksResponse, LookupResponse, MAX_EPOCH_PROOFS_PER_RESPONSE, MAX_LOOKUP_IDENTITIES,
    MAX_LOOKUP_PAYMENTS, MAX_PAGE_BLOCKS, MAX_PAGE_ENTRIES, MAX_SETTLEMENT_PAGE_TRADES,
    PaymentLookupResponse, SearchResponse, StatusResponse, TimingsResponse, TradeResponse,
    TransactionResponse,
};
use hinterland_types::{
    BlockHeader, Chain, MAX_BLOCK_BYTES, MAX_CYCLE_COUNT, MAX_OPEN_ITEMS_PER_PAGE,
    MAX_PARTICIPANT_COUNT, OpenItemsResponse,
};
use serde::de::DeserializeOwned;

const KIB: usize = 1024;
const MIB: usize = 1024 * KIB;

/// The limit on a status, an acknowledgement or an error.
pub const MAX_SMALL_BODY_BYTES: usize = 64 * KIB;
pub const MAX_METRICS_BYTES: usize = 64 * MIB;
/// Exceeds a finality proof of 1,024 headers, the longest that a node accepts, together with an
/// account, a receipt or the transactions of a summary. It holds for JSON too.
pub const MAX_PROOF_BYTES: usize = MIB;
/// Exceeds a result with the longest `trade_id` and names, and one sibling.
pub const MAX_BYTES_PER_LEAF: usize = 640;
/// Adds the siblings of a leaf that shares none. A tree has at most 20 levels.
const MAX_BYTES_PER_ISOLATED_LEAF: usize = MAX_BYTES_PER_LEAF + 20 * 32;
/// Exceeds what a block of a page has besides its entries: a certificate and a summary's path.
const MAX_BYTES_PER_PAGE_BLOCK: usize = 4 * KIB;
/// Exceeds a page without the entries of its last block.
pub const BASE_PAGE_BYTES: usize = MAX_PROOF_BYTES
    + MAX_PAGE_ENTRIES * MAX_BYTES_PER_ISOLATED_LEAF
    + MAX_PAGE_BLOCKS * MAX_BYTES_PER_PAGE_BLOCK;
/// A trade with its block's height and timestamp is shorter than a leaf.
pub const MAX_SETTLEMENT_PAGE_BYTES: usize = KIB + MAX_SETTLEMENT_PAGE_TRADES * MAX_BYTES_PER_LEAF;
/// The results of a block are shorter than the limit on its batches.
pub const MAX_HOUSE_PAGE_BYTES: usize = HOUSE_PAGE_BYTES + 2 * MAX_BLOCK_BYTES;
const MAX_ACCOUNT_JSON_BYTES: usize = 512;
const VALUES_PER_ACCOUNT: usize = 6;
const MAX_DIRECTORY_VALUE_COUNT: usize = 2_000_000;
const MAX_EPOCH_PROOF_JSON_BYTES: usize = 256 * KIB;
/// Exceeds an item whose two trades have the longest `trade_id` and names.
const MAX_ITEM_JSON_BYTES: usize = 4 * 1024;
const MAX_RECORDED_RESULT_JSON_BYTES: usize = 128;
pub const MAX_POSITION_JSON_BYTES: usize = 160;
/// Positions are retained for 7 days, and a trade can end after the delivery horizon.
const POSITION_DAYS_BEYOND_HORIZON: usize = 8;
const QUARTER_HOURS_PER_DAY: usize = 96;

pub fn get_max_results_bytes(result_count: usize) -> usize {
    MAX_PROOF_BYTES + result_count * MAX_BYTES_PER_ISOLATED_LEAF
}

/// A confirmation without a leaf can add an entry of `awaiting` or of `batch_ids`.
pub fn get_max_page_bytes(last_header: &BlockHeader) -> usize {
    let entry_count = last_header.leaf_count as usize + last_header.confirmation_count as usize;
    BASE_PAGE_BYTES + entry_count * MAX_BYTES_PER_LEAF
}

pub trait JsonResponse: DeserializeOwned {
    /// A public route gets no token, because it is read before the current nodes are known.
    const IS_PUBLIC: bool = false;
    /// Bounds the decoded size of a long response, since a short name takes more memory than text.
    const MAX_VALUE_COUNT: Option<usize> = None;

    fn get_max_bytes(_chain: &Chain) -> usize {
        MAX_PROOF_BYTES
    }
}

impl JsonResponse for AccountResponse {}
impl JsonResponse for BlockResponse {
    const IS_PUBLIC: bool = true;
}
impl JsonResponse for BlockRangesResponse {}
impl JsonResponse for ChangeResponse {}
impl JsonResponse for Diagnosis {}
impl JsonResponse for TransactionResponse {
    const IS_PUBLIC: bool = true;
}

impl JsonResponse for StatusResponse {
    fn get_max_bytes(_: &Chain) -> usize {
        MAX_SMALL_BODY_BYTES
    }
}

pub fn get_max_positions_bytes(chain: &Chain, zone_count: usize) -> usize {
    let horizon_days = chain.parameters().delivery_horizon_days as usize;
    let period_count = (horizon_days + POSITION_DAYS_BEYOND_HORIZON) * QUARTER_HOURS_PER_DAY;
    MAX_PROOF_BYTES + zone_count * period_count * MAX_POSITION_JSON_BYTES
}

/// A receipt has the proof of every earlier epoch. A reader that refuses one for its length fetches
/// the node's epochs, and asks again.
impl JsonResponse for TradeResponse {
    fn get_max_bytes(chain: &Chain) -> usize {
        MAX_PROOF_BYTES + (chain.iter_epochs().len() - 1) * MAX_EPOCH_PROOF_JSON_BYTES
    }
}

/// 256 blocks, the headers of one more proof, and 500 results that share no sibling.
impl JsonResponse for SearchResponse {
    fn get_max_bytes(_: &Chain) -> usize {
        8 * MIB
    }
}

/// A payment with its references takes at most 2 kB.
impl JsonResponse for PaymentLookupResponse {
    fn get_max_bytes(_: &Chain) -> usize {
        MAX_LOOKUP_PAYMENTS * 2048
    }
}

impl JsonResponse for LookupResponse {
    fn get_max_bytes(_: &Chain) -> usize {
        MAX_LOOKUP_IDENTITIES * MAX_RECORDED_RESULT_JSON_BYTES
    }
}

impl JsonResponse for OpenItemsResponse {
    fn get_max_bytes(_: &Chain) -> usize {
        MAX_OPEN_ITEMS_PER_PAGE * MAX_ITEM_JSON_BYTES
    }
}

impl JsonResponse for EpochsResponse {
    fn get_max_bytes(_: &Chain) -> usize {
        MAX_EPOCH_PROOFS_PER_RESPONSE * MAX_EPOCH_PROOF_JSON_BYTES
    }
}

/// 10,000 participants with 100 agents each take 33 MB, and 500,000 more revoked agents 17 MB.
/// The rest is for gate extensions.
impl JsonResponse for DirectoryResponse {
    const MAX_VALUE_COUNT: Option<usize> = Some(MAX_DIRECTORY_VALUE_COUNT);

    fn get_max_bytes(_: &Chain) -> usize {
        64 * MIB
    }
}

/// An account with the directory of its block.
#[derive(serde::Deserialize)]
pub struct AccountWithDirectory(pub AccountResponse);

impl JsonResponse for AccountWithDirectory {
    const MAX_VALUE_COUNT: Option<usize> = AccountsResponse::MAX_VALUE_COUNT;

    fn get_max_bytes(chain: &Chain) -> usize {
        MAX_PROOF_BYTES + DirectoryResponse::get_max_bytes(chain)
    }
}

impl JsonResponse for AccountsResponse {
    const MAX_VALUE_COUNT: Option<usize> =
        Some(MAX_DIRECTORY_VALUE_COUNT + MAX_PARTICIPANT_COUNT * VALUES_PER_ACCOUNT);

    fn get_max_bytes(chain: &Chain) -> usize {
        MAX_PARTICIPANT_COUNT * MAX_ACCOUNT_JSON_BYTES + DirectoryResponse::get_max_bytes(chain)
    }
}

/// An obligation takes at most 256 bytes, and a participant has one per cycle. The rest holds
/// 100,000 cancellations of ordinary length.
impl JsonResponse for BookResponse {
    fn get_max_bytes(_: &Chain) -> usize {
        64 * MIB + MAX_CYCLE_COUNT as usize * 256
    }
}

/// An account with its book and its line takes at most 1.2 kB, an unpaid obligation 256 bytes and a
/// cycle 512 bytes. With the most of each, they take 115 MB.
impl JsonResponse for HouseBooksResponse {
    fn get_max_bytes(_: &Chain) -> usize {
        128 * MIB
    }
}

/// A head takes at most 200 bytes, so this holds those of 100 years.
impl JsonResponse for HeadsResponse {
    fn get_max_bytes(_: &Chain) -> usize {
        MAX_PROOF_BYTES + 7 * MIB
    }
}

/// A node keeps 4,096 records, each of less than 512 bytes.
impl JsonResponse for TimingsResponse {
    fn get_max_bytes(_: &Chain) -> usize {
        2 * MIB
    }
}
