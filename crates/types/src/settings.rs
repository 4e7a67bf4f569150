//! The values of the genesis file that the operators can change by transaction.
//!
//! To make a further value changeable, append a line to `define_settings!`. The state commits only
//! to the values that differ from the genesis file, so stored blocks keep their roots.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Auditor, Genesis, Hash, Name, Operator, Price, Quantity};

pub const MAX_OPERATOR_COUNT: usize = 100;
/// The number of auditors at which no transaction adds another.
pub const MAX_AUDITOR_COUNT: usize = 1_000;
pub const MAX_ZONE_COUNT: usize = 1_000;

macro_rules! define_settings {
    ($genesis:ident; $($(#[$doc:meta])* $variant:ident, $field:ident: $type:ty = $initial:expr;)*) => {
        /// The replacement of one value of the genesis file. The index of a variant is its tag in
        /// the binary encoding.
        #[derive(
            Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
        )]
        #[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
        #[serde(rename_all = "snake_case")]
        pub enum Setting {
            $($(#[$doc])* $variant($type),)*
        }

        /// The values that are in effect at one height.
        #[derive(Debug, Clone, PartialEq, Eq, Serialize)]
        pub struct Settings {
            $($(#[$doc])* pub $field: $type,)*
        }

        impl Settings {
            /// Returns the values of `genesis`, with each of `overrides` applied.
            pub fn new($genesis: &Genesis, overrides: &[Setting]) -> Self {
                let mut settings = Self { $($field: $initial,)* };
                for setting in overrides.iter().cloned() {
                    match setting {
                        $(Setting::$variant(value) => settings.$field = value,)*
                    }
                }
                settings
            }

            fn into_list(self) -> Vec<Setting> {
                vec![$(Setting::$variant(self.$field),)*]
            }
        }
    };
}

define_settings! {
    genesis;
    Auditors, auditors: Vec<Auditor> = genesis.auditors.clone();
    Operators, operators: Vec<Operator> = genesis.operators.clone();
    OperatorThreshold, operator_threshold: u32 = genesis.operator_threshold;
    /// No zone is ever removed, so an index is permanent.
    Zones, zones: Vec<Name> = genesis.zones.clone();
    SuspendedZones, suspended_zones: Vec<Name> = Vec::new();
    PriceLimit, price_limit: Price = genesis.parameters.price_limit;
    /// The greatest `price_limit` so far. Lowering a limit invalidates no signed batch.
    PeakPriceLimit, peak_price_limit: Price = genesis.parameters.price_limit;
    QuantityLimit, quantity_limit: Quantity = genesis.parameters.quantity_limit;
    /// The greatest `quantity_limit` so far.
    PeakQuantityLimit, peak_quantity_limit: Quantity = genesis.parameters.quantity_limit;
    PendingQuota, pending_quota: u32 = genesis.parameters.pending_quota;
    NetworkDelayMs, network_delay_ms: u64 = genesis.parameters.network_delay_ms;
}

impl Settings {
    /// Returns the values that differ from `genesis`, in order of tag.
    pub fn list_overrides(self, genesis: &Genesis) -> Vec<Setting> {
        let pairs = self.into_list().into_iter().zip(Self::new(genesis, &[]).into_list());
        pairs.filter(|(current, initial)| current != initial).map(|(current, _)| current).collect()
    }

    /// Iterates over the auditors and the operators, who may read every participant's data.
    pub fn iter_readers(&self) -> impl Iterator<Item = &Auditor> {
        self.auditors.iter().chain(&self.operators)
    }

    pub fn network_delay(&self) -> Duration {
        Duration::from_millis(self.network_delay_ms)
    }

    /// Returns whether the ledger accepts a new confirmation with these terms.
    #[inline]
    pub fn is_within_limits(&self, quantity: Quantity, price: Price) -> bool {
        quantity <= self.quantity_limit && price.0.abs() <= self.price_limit.0
    }
}

/// The two children of `private_digest`, from rules version 2.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct SettingsProof {
    /// The values that differ from the genesis file, in order of tag.
    pub overrides: Vec<Setting>,
    pub secret_digest: Hash,
}
