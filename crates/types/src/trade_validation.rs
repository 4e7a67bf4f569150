//! The checks on a trade that need only a [`Directory`].

use std::cell::OnceCell;

use crate::{Directory, Name, Price, Quantity, Trade, TradeRef};

/// What a [`Directory`] says about a name in the trades of one signer.
pub(crate) struct ResolvedName {
    participant_index: Option<usize>,
    zone_index: Option<usize>,
    is_signer: bool,
    /// The signer is or was an agent of this participant. A party's own trades do not need it.
    has_authorised_signer: OnceCell<bool>,
}

/// The indexes in a [`Directory`] of the names in a trade.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TradeIndexes {
    pub buyer: usize,
    pub seller: usize,
    pub zone: usize,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum TradeError {
    #[error("{field} {name} is not a participant")]
    UnknownParticipant { field: &'static str, name: Name },
    #[error("zone {zone} does not exist")]
    UnknownZone { zone: Name },
    #[error("buyer and seller are both {name}")]
    SameParty { name: Name },
    #[error("duration_min {duration_min} must be 15, 30 or 60")]
    InvalidDuration { duration_min: u8 },
    #[error("quantity_mwh {quantity} must be positive and at most {limit}")]
    InvalidQuantity { quantity: Quantity, limit: Quantity },
    #[error("price_per_mwh {price} must be within ±{limit}")]
    InvalidPrice { price: Price, limit: Price },
    #[error("signer {signer} is neither a party nor an agent of both {buyer} and {seller}")]
    Unauthorised { signer: Name, buyer: Name, seller: Name },
}

impl Directory {
    /// Checks that `trade` is well formed and that `signer` may, or once might, confirm it.
    pub fn check_trade(&self, signer: Name, trade: &Trade) -> Result<TradeIndexes, TradeError> {
        let names = [trade.buyer, trade.seller, trade.zone].map(|n| self.resolve_name(signer, n));
        self.check_resolved_trade(&signer, &trade.to_ref(), names.each_ref())
    }

    pub(crate) fn resolve_name(&self, signer: Name, name: Name) -> ResolvedName {
        ResolvedName {
            participant_index: self.find_participant_index(name),
            zone_index: self.find_zone_index(name),
            is_signer: name == signer,
            has_authorised_signer: OnceCell::new(),
        }
    }

    #[inline(always)]
    pub(crate) fn check_resolved_trade(
        &self,
        signer: &Name,
        trade: &TradeRef,
        [buyer, seller, zone]: [&ResolvedName; 3],
    ) -> Result<TradeIndexes, TradeError> {
        let &TradeRef { duration_min, quantity_mwh, price_per_mwh, .. } = trade;
        let Some(buyer_index) = buyer.participant_index else {
            return Err(TradeError::UnknownParticipant { field: "buyer", name: *trade.buyer });
        };
        let Some(seller_index) = seller.participant_index else {
            return Err(TradeError::UnknownParticipant { field: "seller", name: *trade.seller });
        };
        let Some(zone_index) = zone.zone_index else {
            return Err(TradeError::UnknownZone { zone: *trade.zone });
        };
        if buyer_index == seller_index {
            return Err(TradeError::SameParty { name: *trade.buyer });
        }
        if ![15, 30, 60].contains(&duration_min) {
            return Err(TradeError::InvalidDuration { duration_min });
        }
        let limit = self.settings().peak_quantity_limit;
        if !(1..=limit.0).contains(&quantity_mwh.0) {
            return Err(TradeError::InvalidQuantity { quantity: quantity_mwh, limit });
        }
        let limit = self.settings().peak_price_limit;
        if !(-limit.0..=limit.0).contains(&price_per_mwh.0) {
            return Err(TradeError::InvalidPrice { price: price_per_mwh, limit });
        }
        let has_authorised = |party: &ResolvedName, index: usize| {
            let check_agents = || self.participants()[index].has_ever_authorised(*signer);
            *party.has_authorised_signer.get_or_init(check_agents)
        };
        let is_agent =
            || has_authorised(buyer, buyer_index) && has_authorised(seller, seller_index);
        if !((buyer.is_signer | seller.is_signer) || is_agent()) {
            let signer = *signer;
            let buyer = *trade.buyer;
            let seller = *trade.seller;
            return Err(TradeError::Unauthorised { signer, buyer, seller });
        }
        Ok(TradeIndexes { buyer: buyer_index, seller: seller_index, zone: zone_index })
    }
}
