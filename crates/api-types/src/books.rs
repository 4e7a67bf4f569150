//! A participant's book, and the books of the whole clearing house.

use hinterland_types::{
    Account, AccountProof, Amount, BlockHeader, Book, Cancellation, ClearingProof, Cycle,
    CycleLine, FinalityProof, Hash, Headroom, Height, Name, Obligation, ProofError,
};
use serde::{Deserialize, Serialize};

use crate::AccountRow;
use crate::accounts::compute_accounts_root;

/// A page of `GET /v1/clearing/feed` ends with the block that reaches this length.
pub const HOUSE_PAGE_BYTES: usize = 4 << 20;

/// The response of `GET /v1/accounts/{participant}/book`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct BookResponse {
    /// The height of the block that `finality_proof` proves.
    pub height: Height,
    /// How far the exposure may still rise. It follows from `account` and `book`.
    pub headroom: Amount,
    pub account: Account,
    pub account_proof: AccountProof,
    pub book: Book,
    /// The path from `book` to `books_root`, in a tree with the `leaf_count` of `account_proof`.
    pub merkle_path: Vec<Hash>,
    /// Present with the parameter `with_paid_obligations`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub paid_obligations: Option<Vec<Obligation>>,
    /// Present with the parameter `with_cancellations`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cancellations: Option<Vec<Cancellation>>,
    pub proof: ClearingProof,
    pub finality_proof: FinalityProof,
}

impl BookResponse {
    /// Checks that the response describes `participant` in the block of `header`, which the caller
    /// has proven final.
    pub fn verify(&self, header: &BlockHeader, participant: Name) -> Result<Headroom, ProofError> {
        let Self { account, account_proof, book, proof, .. } = self;
        ProofError::check_field("participant", account.participant, participant)?;
        ProofError::check_field("participant", book.participant, participant)?;
        account_proof.verify_account(header, account)?;
        proof.verify(header)?;
        proof.verify_book(book, account_proof.leaf_count, &self.merkle_path)?;
        self.paid_obligations.iter().try_for_each(|paid| book.verify_paid_obligations(paid))?;
        self.cancellations.iter().try_for_each(|list| book.verify_cancellations(list))?;
        let headroom = Headroom::new(account, book);
        ProofError::check_field("headroom", self.headroom, headroom.headroom)?;
        Ok(headroom)
    }
}

/// The response of `GET /v1/clearing/books`, for an operator or an auditor.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct HouseBooksResponse {
    /// The height of the block that `finality_proof` proves.
    pub height: Height,
    /// In order of admission.
    pub accounts: Vec<AccountRow>,
    /// In order of admission.
    pub books: Vec<Book>,
    pub cycles: Vec<Cycle>,
    /// The lines of the cycle in the parameter `cycle`. It is empty if there is no such cycle.
    pub cycle_lines: Vec<CycleLine>,
    pub proof: ClearingProof,
    pub finality_proof: FinalityProof,
}

impl HouseBooksResponse {
    /// Checks that no account, book, cycle or line of `cycle` is false or missing in the block of
    /// `header`, which the caller has proven final.
    pub fn verify(&self, header: &BlockHeader, cycle: Option<Name>) -> Result<(), ProofError> {
        let proof = &self.proof;
        proof.verify(header)?;
        let accounts_root = compute_accounts_root(&self.accounts);
        ProofError::check_root("accounts_root", accounts_root, proof.accounts_root)?;
        proof.verify_all_books(&self.books)?;
        proof.verify_all_cycles(&self.cycles)?;
        let selected = self.cycles.iter().find(|other| Some(other.cycle) == cycle);
        let expected =
            selected.map_or(Cycle::compute_lines_digest(&[]), |cycle| cycle.lines_digest);
        ProofError::check_root(
            "lines_digest",
            Cycle::compute_lines_digest(&self.cycle_lines),
            expected,
        )
    }
}
