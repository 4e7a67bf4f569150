//! Finds the trades that could settle a second trade under an earlier trade's `trade_id`.

use hinterland_types::{Directory, Name, Outcome, Trade};
use tokio::time::sleep;

use super::{ChainReader, ResultFinder};
use crate::failover::HEDGE_DELAY;
use crate::{ReadError, ResultHandle};

/// Why a trade must not be sent.
#[derive(Debug, Clone)]
pub enum Objection {
    /// A revoked agent may not look the trade up, and may be authorised again before a batch executes.
    Unauthorised,
    /// The identity has this result, with an earlier delivery.
    ReusedId(ResultHandle),
}

impl Objection {
    pub fn outcome(&self) -> Outcome {
        match self {
            Self::Unauthorised => Outcome::Unauthorised,
            Self::ReusedId(_) => Outcome::Conflict,
        }
    }
}

impl ChainReader {
    /// Returns the objection to each of `trades`, if `signer` must not send it.
    pub async fn screen_trades(
        &self,
        signer: Name,
        trades: &[&Trade],
    ) -> Result<Vec<Option<Objection>>, ReadError> {
        self.create_result_finder().screen_trades(signer, trades).await
    }
}

impl ResultFinder<'_> {
    /// See [`ChainReader::screen_trades`].
    pub async fn screen_trades(
        &mut self,
        signer: Name,
        trades: &[&Trade],
    ) -> Result<Vec<Option<Objection>>, ReadError> {
        let check_authority = |directory: &Directory| {
            let flags = trades.iter().map(|t| directory.may_confirm(signer, t.buyer, t.seller));
            let flags = Vec::from_iter(flags);
            if flags.contains(&false) { Err(flags) } else { Ok(flags) }
        };
        // A trade is unauthorised only if it is so after every change that is final now.
        let mut is_authorised = match check_authority(&self.reader.get_directory()) {
            Ok(flags) => flags,
            Err(_) => {
                self.reader.check_directory(check_authority).await?.unwrap_or_else(|flags| flags)
            }
        };
        let (reader, refusal) = (self.reader, self.get_refusal_signal());
        let mut results = loop {
            let pairs = trades.iter().zip(&is_authorised);
            let authorised = Vec::from_iter(pairs.filter_map(|(&t, flag)| flag.then_some(t)));
            // One revoked trade makes a node refuse the lookup of all. It may lie, so the lookup continues.
            let wait_for_revocation = async {
                loop {
                    refusal.notified().await;
                    if reader.synchronize_height().await.is_ok()
                        && let Ok(directory) = reader.refresh_directory().await
                        && let Err(flags) = check_authority(&directory)
                        && flags != is_authorised
                    {
                        return flags;
                    }
                    sleep(HEDGE_DELAY).await;
                }
            };
            is_authorised = tokio::select! {
                results = self.find_earlier_results(&authorised) => break results?.into_iter(),
                flags = Box::pin(wait_for_revocation) => flags,
            };
        };
        let select_objection = |is_authorised| match is_authorised {
            true => results.next().flatten().map(Objection::ReusedId),
            false => Some(Objection::Unauthorised),
        };
        Ok(is_authorised.into_iter().map(select_objection).collect())
    }
}
