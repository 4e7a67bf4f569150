//! The fault modes and the roles that they apply to.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use hinterland_types::{Chain, NodeId, ParseError, Role, impl_serde_as_text};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    /// A producer takes this long per block, and a leader per certificate once it has seen a trade.
    Slow(Duration),
    /// A validator takes this long per 1,500 replayed trades.
    SlowReplay(Duration),
    Mute,
    Equivocate,
    Invalid,
    Withhold,
    Censor,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum FaultError {
    #[error("fault {fault} requires a genesis file with development set to true")]
    NotDevelopment { fault: Fault },
    #[error("fault {fault} does not apply to the role of {node}")]
    WrongRole { fault: Fault, node: NodeId },
}

impl Fault {
    const SLOW_REPLAY_TRADE_COUNT: u32 = 1_500;

    pub fn applies_to(self, role: Role) -> bool {
        match self {
            Self::Slow(_) | Self::Withhold => matches!(role, Role::Producer | Role::Leader),
            Self::SlowReplay(_) => role == Role::Validator,
            Self::Mute | Self::Equivocate | Self::Invalid => true,
            Self::Censor => role == Role::Producer,
        }
    }

    pub fn check_node(self, chain: &Chain, node: NodeId) -> Result<(), FaultError> {
        if !chain.genesis().development {
            return Err(FaultError::NotDevelopment { fault: self });
        }
        if !self.applies_to(node.role) {
            return Err(FaultError::WrongRole { fault: self, node });
        }
        Ok(())
    }

    /// Returns how long the driver must keep the executor busy for the task of `report`, at least.
    pub fn get_execution_delay(self, report: &crate::ExecutionReport) -> Duration {
        match (self, report.find_replayed_header()) {
            (Self::SlowReplay(delay), Some(header)) => {
                delay.saturating_mul(header.trade_count) / Self::SLOW_REPLAY_TRADE_COUNT
            }
            _ => Duration::ZERO,
        }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Slow(delay) => write!(formatter, "slow:{}", delay.as_millis()),
            Self::SlowReplay(delay) => write!(formatter, "slow-replay:{}", delay.as_millis()),
            Self::Mute => formatter.write_str("mute"),
            Self::Equivocate => formatter.write_str("equivocate"),
            Self::Invalid => formatter.write_str("invalid"),
            Self::Withhold => formatter.write_str("withhold"),
            Self::Censor => formatter.write_str("censor"),
        }
    }
}

impl FromStr for Fault {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let parse_delay =
            |ms: &str| ms.parse::<u32>().ok().map(u64::from).map(Duration::from_millis);
        let fault = match text.split_once(':') {
            Some(("slow", delay_ms)) => parse_delay(delay_ms).map(Self::Slow),
            Some(("slow-replay", delay_ms)) => parse_delay(delay_ms).map(Self::SlowReplay),
            _ => [Self::Mute, Self::Equivocate, Self::Invalid, Self::Withhold, Self::Censor]
                .into_iter()
                .find(|fault| fault.to_string() == text),
        };
        let expected =
            "one of slow:MS, slow-replay:MS, mute, equivocate, invalid, withhold, censor";
        fault.ok_or_else(|| ParseError::new(text, expected))
    }
}
impl_serde_as_text!(Fault);
