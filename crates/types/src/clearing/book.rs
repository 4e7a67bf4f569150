//! A participant's book, which holds what its headroom depends on besides its account.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::merkle::{LeafHasher, LeafKind};
use crate::{Account, Amount, Hash, Name, Obligation, PaymentDirection, Salt};

/// A cycle leaves the balance of a participant with this many unpaid obligations open.
pub const MAX_UNPAID_OBLIGATION_COUNT: usize = 30;

/// The content of a leaf of the tree of books.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Book {
    /// Renewed whenever another field changes.
    pub salt: Salt,
    pub participant_index: u32,
    pub participant: Name,
    /// The account belongs to the clearing house, so no cycle moves its balance.
    pub is_house_account: bool,
    pub collateral: Amount,
    /// The risk price times the net short energy of each zone and undelivered quarter-hour.
    pub short_exposure: Amount,
    /// Those with the status `due` or `part_paid`, ordered by `cycle_number`.
    pub unpaid_obligations: Vec<Obligation>,
    /// The root of the trie of the paid obligations.
    pub paid_root: Hash,
    /// The head of the hash chain of the participant's cancelled trades.
    pub cancellations_head: Hash,
}

impl Book {
    pub fn hash_leaf(&self, hasher: &mut LeafHasher) -> Hash {
        hasher.hash_leaf(LeafKind::Book, self)
    }

    pub fn sum_unpaid_amounts(&self, direction: PaymentDirection) -> Amount {
        let selected = self.unpaid_obligations.iter().filter(|due| due.direction == direction);
        Amount(selected.map(|obligation| obligation.get_unpaid_amount().0).sum())
    }

    /// Returns the exposure at a cash balance of zero. An unpaid payout does not lower it, because
    /// the house pays that without a further check.
    pub fn get_base_exposure(&self) -> Amount {
        Amount(self.sum_unpaid_amounts(PaymentDirection::FromParticipant).0 + self.short_exposure.0)
    }
}

/// How far a participant's exposure may still rise, with the values that give it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Headroom {
    pub participant: Name,
    /// `credit_limit + collateral - exposure`. It is negative beyond the limit.
    pub headroom: Amount,
    pub credit_limit: Amount,
    pub collateral: Amount,
    /// `unpaid_from_participant + short_exposure - cash_balance`.
    pub exposure: Amount,
    pub cash_balance: Amount,
    pub short_exposure: Amount,
    pub unpaid_from_participant: Amount,
    pub unpaid_to_participant: Amount,
    pub is_house_account: bool,
}

impl Headroom {
    /// `account` and `book` are of the same participant and block.
    pub fn new(account: &Account, book: &Book) -> Self {
        let &Account { participant, cash_balance, credit_limit } = account;
        let exposure = Amount(book.get_base_exposure().0 - cash_balance.0);
        Self {
            participant,
            headroom: Amount(credit_limit.0 + book.collateral.0 - exposure.0),
            credit_limit,
            collateral: book.collateral,
            exposure,
            cash_balance,
            short_exposure: book.short_exposure,
            unpaid_from_participant: book.sum_unpaid_amounts(PaymentDirection::FromParticipant),
            unpaid_to_participant: book.sum_unpaid_amounts(PaymentDirection::ToParticipant),
            is_house_account: book.is_house_account,
        }
    }
}
