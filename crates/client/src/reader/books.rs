//! Reads of headroom, obligations and settlement cycles.

use std::collections::HashMap;

use hinterland_api_types::{BookResponse, HouseBooksResponse};
use hinterland_types::{
    Amount, Book, ChainId, ClearingTerms, Cycle, CycleLine, Headroom, Height, Name, Obligation,
    ObligationReport,
};

use super::{ChainReader, Verified, check_min_height};
use crate::ReadError;
use crate::transport::NodeError;

/// One participant's book in one block.
#[derive(Debug, Clone)]
pub struct ParticipantBook {
    pub headroom: Headroom,
    pub terms: ClearingTerms,
    /// Ordered by cycle.
    pub obligations: Vec<ObligationReport>,
}

/// All books and cycles of one block.
#[derive(Debug, Clone)]
pub struct HouseBooks {
    pub terms: ClearingTerms,
    /// One per participant, in order of admission.
    pub headrooms: Vec<Headroom>,
    /// Ordered by cycle, and then by admission.
    pub unpaid_obligations: Vec<ObligationReport>,
    /// Ordered by `cycle_number`.
    pub cycles: Vec<Cycle>,
}

impl HouseBooks {
    /// Returns the payments from participants less those to them, which the house's bank account holds.
    pub fn compute_bank_balance(&self) -> Amount {
        let claims = self.headrooms.iter().map(|entry| {
            entry.cash_balance.0 + entry.unpaid_to_participant.0 - entry.unpaid_from_participant.0
        });
        Amount(claims.sum())
    }
}

/// A cycle with all its obligations.
#[derive(Debug, Clone)]
pub struct CycleReport {
    pub terms: ClearingTerms,
    pub cycle: Cycle,
    /// In order of admission.
    pub obligations: Vec<ObligationReport>,
}

impl ChainReader {
    /// Needs the credentials of the participant, or of an operator or auditor. An agent may read it
    /// without the paid obligations. The proof shows that no obligation is missing.
    pub async fn get_book(
        &self,
        participant: Name,
        with_paid_obligations: bool,
    ) -> Result<Verified<ParticipantBook>, ReadError> {
        let verify = |response, min_height| {
            let Verified { height, value: headroom } =
                self.verify_book(&response, participant, min_height)?;
            let BookResponse { book, paid_obligations, proof, .. } = response;
            let mut obligations = match with_paid_obligations {
                true => paid_obligations
                    .ok_or(NodeError::from_malformed("paid_obligations is absent"))?,
                false => Vec::new(),
            };
            obligations.extend(&book.unpaid_obligations);
            obligations.sort_unstable_by_key(|obligation| obligation.cycle_number);
            let create_report =
                |obligation| ObligationReport::new(self.chain().id(), &book, obligation);
            let obligations = obligations.into_iter().map(create_report).collect();
            let value = ParticipantBook { headroom, terms: proof.terms, obligations };
            Ok(Verified { height, value })
        };
        let query = if with_paid_obligations { "?with_paid_obligations=true" } else { "" };
        self.read_json(&format!("/v1/accounts/{participant}/book{query}"), verify).await
    }

    /// Needs the credentials of the participant, of one of its agents, or of an operator or auditor.
    pub async fn get_headroom(&self, participant: Name) -> Result<Verified<Headroom>, ReadError> {
        let Verified { height, value } = self.get_book(participant, false).await?;
        Ok(Verified { height, value: value.headroom })
    }

    /// Returns the currency and the risk prices. `participant` is one whose headroom the reader may read.
    pub async fn get_clearing_terms(
        &self,
        participant: Name,
    ) -> Result<Verified<ClearingTerms>, ReadError> {
        let Verified { height, value } = self.get_book(participant, false).await?;
        Ok(Verified { height, value: value.terms })
    }

    /// Returns all obligations of the participant, ordered by cycle. The proof shows that none is missing.
    pub async fn list_obligations(
        &self,
        participant: Name,
    ) -> Result<Verified<Vec<ObligationReport>>, ReadError> {
        let Verified { height, value } = self.get_book(participant, true).await?;
        Ok(Verified { height, value: value.obligations })
    }

    pub(super) fn verify_book(
        &self,
        response: &BookResponse,
        participant: Name,
        min_height: Height,
    ) -> Result<Verified<Headroom>, NodeError> {
        let header = self.verify_finality(&response.finality_proof)?;
        check_min_height(header.height, min_height)?;
        Ok(Verified { height: header.height, value: response.verify(header, participant)? })
    }

    /// Needs the credentials of an operator or an auditor. The proof shows that nothing is missing.
    pub async fn get_house_books(&self) -> Result<Verified<HouseBooks>, ReadError> {
        let Verified { height, value: response } = self.read_house_books(None).await?;
        let HouseBooksResponse { accounts, books, mut cycles, proof, .. } = response;
        let chain_id = self.chain().id();
        let mut unpaid_obligations = Vec::from_iter(books.iter().flat_map(|book| {
            book.unpaid_obligations.iter().map(|&due| ObligationReport::new(chain_id, book, due))
        }));
        unpaid_obligations.sort_by_key(|report| report.obligation.cycle_number);
        cycles.sort_unstable_by_key(|cycle| cycle.cycle_number);
        let pairs = accounts.iter().zip(&books);
        let headrooms = pairs.map(|(row, book)| Headroom::new(&row.account, book)).collect();
        let value = HouseBooks { terms: proof.terms, headrooms, unpaid_obligations, cycles };
        Ok(Verified { height, value })
    }

    /// Needs the credentials of an operator or an auditor. `None` proves that no cycle has the id `cycle`.
    pub async fn find_cycle(
        &self,
        cycle: Name,
    ) -> Result<Verified<Option<CycleReport>>, ReadError> {
        let Verified { height, value: response } = self.read_house_books(Some(cycle)).await?;
        let HouseBooksResponse { books, cycles, cycle_lines, proof, .. } = response;
        let books: HashMap<_, _> = books.iter().map(|book| (book.participant, book)).collect();
        let value = cycles.into_iter().find(|other| other.cycle == cycle).map(|cycle| {
            let create_report = |line: &CycleLine| {
                create_line_report(self.chain().id(), &cycle, line, books[&line.participant])
            };
            let obligations = cycle_lines.iter().map(create_report).collect();
            CycleReport { terms: proof.terms, cycle, obligations }
        });
        Ok(Verified { height, value })
    }

    async fn read_house_books(
        &self,
        cycle: Option<Name>,
    ) -> Result<Verified<HouseBooksResponse>, ReadError> {
        let verify = |response: HouseBooksResponse, min_height| {
            let header = self.verify_finality(&response.finality_proof)?;
            check_min_height(header.height, min_height)?;
            response.verify(header, cycle)?;
            Ok(Verified { height: header.height, value: response })
        };
        let query = cycle.map_or(String::new(), |cycle| format!("?cycle={cycle}"));
        self.read_json(&format!("/v1/clearing/books{query}"), verify).await
    }
}

/// An obligation that `book` does not list as unpaid is paid.
fn create_line_report(
    chain_id: ChainId,
    cycle: &Cycle,
    line: &CycleLine,
    book: &Book,
) -> ObligationReport {
    let &Cycle { cycle, cycle_number, value_date, .. } = cycle;
    let &CycleLine { direction, amount, .. } = line;
    let paid =
        Obligation { cycle, cycle_number, value_date, direction, amount, paid_amount: amount };
    let unpaid = book.unpaid_obligations.iter().find(|due| due.cycle_number == cycle_number);
    ObligationReport::new(chain_id, book, unpaid.copied().unwrap_or(paid))
}
