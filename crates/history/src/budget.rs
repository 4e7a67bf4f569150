//! Divides the disk among the log, the indexes and the backfill. As it fills, the member index stops
//! growing, is then deleted, and only then does the backfill stop. The reserve is left for new blocks,
//! checkpoints and merges. Its last part takes no trades, so that the operators can still change the chain.

/// One answer of a backfill with its last block, and the checkpoint of a small state.
const MIN_RESERVE_BYTES: u64 = 8 << 20;
/// Over 4 h of the chain at 3,000 trades/s.
const MAX_RESERVE_BYTES: u64 = 16 << 30;
/// The trades in flight on a small chain, and the blocks until the operators have added archives.
const MIN_TRANSACTION_RESERVE_BYTES: u64 = 6 << 20;
const MAX_TRANSACTION_RESERVE_BYTES: u64 = MAX_RESERVE_BYTES / 2;
/// Bounds the space that a node keeps because other nodes may share its file system.
const MAX_SHARING_NODE_COUNT: u64 = 16;
/// The member index writes up to this much at once.
const MEMBER_PART_BYTES: u64 = 12 << 20;

/// The sizes from which a node derives its limits.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DiskBudget {
    /// What the data directory holds, plus `available_bytes`. It excludes the files of other programs.
    pub total_bytes: u64,
    pub available_bytes: u64,
    /// The size of the file system, or 0 if it is unknown.
    pub capacity_bytes: u64,
    pub member_index_bytes: u64,
    /// A merge may write all of it again.
    pub trade_index_bytes: u64,
}

/// What the member index may do.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum IndexBudget {
    Grow,
    Hold,
    Shrink,
}

impl DiskBudget {
    pub const UNLIMITED: Self = Self {
        total_bytes: u64::MAX / 2,
        available_bytes: u64::MAX / 2,
        capacity_bytes: 0,
        member_index_bytes: 0,
        trade_index_bytes: 0,
    };

    fn get_reserve_bytes(&self) -> u64 {
        let reserve_bytes = (self.total_bytes / 10).clamp(MIN_RESERVE_BYTES, MAX_RESERVE_BYTES);
        reserve_bytes.max(self.get_transaction_reserve_bytes())
    }

    /// Nodes on one file system all write to the same available space. So the other files count as the
    /// data directories of further nodes of this size, and the result is the sum of their reserves.
    fn get_transaction_reserve_bytes(&self) -> u64 {
        let own_bytes = self.total_bytes.saturating_sub(self.available_bytes);
        let used_bytes = self.capacity_bytes.saturating_sub(self.available_bytes);
        let node_count = (used_bytes / own_bytes.max(1)).clamp(1, MAX_SHARING_NODE_COUNT);
        let shared_bytes = self.total_bytes.saturating_add(own_bytes * (node_count - 1));
        let min_bytes = (self.capacity_bytes / 8)
            .clamp(MIN_TRANSACTION_RESERVE_BYTES, MIN_TRANSACTION_RESERVE_BYTES * node_count);
        (shared_bytes / 40).clamp(min_bytes, MAX_TRANSACTION_RESERVE_BYTES)
    }

    /// Returns the available bytes that no merge needs.
    fn get_spare_bytes(&self) -> u64 {
        self.available_bytes.saturating_sub(self.trade_index_bytes)
    }

    /// Returns whether space remains beyond what is kept for transactions and empty blocks.
    pub fn permits_trades(&self) -> bool {
        self.available_bytes >= self.get_transaction_reserve_bytes()
    }

    /// Returns whether the node may fetch the blocks that it is configured to keep.
    pub fn permits_retained_blocks(&self) -> bool {
        self.get_spare_bytes() >= self.get_reserve_bytes()
    }

    /// Returns whether the node may fetch blocks beyond its retention. It prunes nothing while it needs
    /// those, so half of the disk stays free for the new blocks of that time.
    pub fn permits_expired_blocks(&self) -> bool {
        self.permits_retained_blocks()
            && self.get_spare_bytes() + self.member_index_bytes >= self.total_bytes / 2
    }

    pub fn get_index_budget(&self) -> IndexBudget {
        let (spare_bytes, reserve_bytes) = (self.get_spare_bytes(), self.get_reserve_bytes());
        if spare_bytes < reserve_bytes * 3 / 2 {
            IndexBudget::Shrink
        } else if spare_bytes < 2 * reserve_bytes + MEMBER_PART_BYTES {
            IndexBudget::Hold
        } else {
            IndexBudget::Grow
        }
    }
}
