//! Checks the ids of the trades that a transaction books.

use hinterland_types::Transaction;

use crate::reader::LookupMode;
use crate::{ChainReader, Credentials, TransactionFailure};

impl ChainReader {
    /// Fails if the ledger would book a trade of `transaction` under an identity that has had a result.
    pub(crate) async fn check_booked_ids(
        &self,
        transaction: &Transaction,
    ) -> Result<(), TransactionFailure> {
        let trades = Vec::from_iter(transaction.action.get_booked_trades());
        if trades.is_empty() || self.allows_id_reuse() {
            return Ok(());
        }
        if matches!(self.credentials(), Credentials::Anonymous) {
            return Err(TransactionFailure::NeedsCredentials);
        }
        let lookup = self.find_recorded_results(&trades, LookupMode::AllResults).await;
        let (directory, time) = (self.get_directory(), self.get_token_expiry());
        // The ledger itself refuses the identity of a retained result and of an operator's booking.
        let results = lookup.map_err(TransactionFailure::Unchecked)?.into_iter().flatten();
        let results = Vec::from_iter(results.filter(|result| {
            !self.is_retained_at(result.trade(), time)
                && directory.find_reader_key(result.submitter()).is_none()
        }));
        if results.is_empty() { Ok(()) } else { Err(TransactionFailure::ReusedIds(results)) }
    }
}
