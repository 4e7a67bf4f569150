//! The syntax of the `--event` and `--fault` options.

use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Error, Result, bail, ensure};
use hinterland_devnet::Fault;
use hinterland_types::NodeId;

use crate::network::REGION_COUNT;
use crate::scenario::Nodes;

#[derive(Debug, Clone, PartialEq)]
pub struct Event {
    /// The time from the start of the load.
    pub offset: Duration,
    pub action: Action,
}

#[derive(Debug, Clone, PartialEq)]
pub enum Action {
    Nodes(Nodes, NodeAction),
    SetLoss {
        percent: f64,
    },
    Isolate {
        region_index: usize,
    },
    Heal,
    /// Counts the nodes that have not caught up.
    CountLagging,
    /// Schedules the release of a binary that is staged at the launch.
    Release {
        executable: PathBuf,
    },
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum NodeAction {
    Kill,
    Wipe,
    Start,
    Pause,
    Resume,
    SetRate { mbit_s: u32 },
}

impl Event {
    pub fn nodes(&self) -> &[NodeId] {
        match &self.action {
            Action::Nodes(nodes, _) => nodes,
            Action::SetLoss { .. }
            | Action::Isolate { .. }
            | Action::Heal
            | Action::Release { .. }
            | Action::CountLagging => &[],
        }
    }
}

impl FromStr for Event {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (offset_s, action) = text.split_once(':').context("expected OFFSET_S:ACTION")?;
        let create_action = |nodes, action| parse_nodes(nodes).map(|n| Action::Nodes(n, action));
        let action = match action.split(':').collect::<Vec<_>>()[..] {
            ["kill", nodes] => create_action(nodes, NodeAction::Kill)?,
            ["wipe", nodes] => create_action(nodes, NodeAction::Wipe)?,
            ["start", nodes] => create_action(nodes, NodeAction::Start)?,
            ["pause", nodes] => create_action(nodes, NodeAction::Pause)?,
            ["resume", nodes] => create_action(nodes, NodeAction::Resume)?,
            ["rate", nodes, mbit_s] => {
                let mbit_s = mbit_s.parse()?;
                ensure!(mbit_s > 0, "MBIT_S is 0; expected at least 1");
                create_action(nodes, NodeAction::SetRate { mbit_s })?
            }
            ["loss", percent] => {
                let percent = percent.parse()?;
                ensure!((0.0..=100.0).contains(&percent), "PERCENT is not between 0 and 100");
                Action::SetLoss { percent }
            }
            ["isolate", region_index] => {
                let region_index = region_index.parse()?;
                ensure!(region_index < REGION_COUNT, "REGION is not below {REGION_COUNT}");
                Action::Isolate { region_index }
            }
            ["release", executable] => {
                Action::Release { executable: std::path::absolute(executable)? }
            }
            ["heal"] => Action::Heal,
            ["count-lagging"] => Action::CountLagging,
            _ => bail!("{action:?} is not an action; `--help` lists them"),
        };
        Ok(Self { offset: Duration::try_from_secs_f64(offset_s.parse()?)?, action })
    }
}

/// Parses `NODES=MODE`.
pub fn parse_fault(text: &str) -> Result<(Nodes, Fault)> {
    let (nodes, mode) = text.split_once('=').context("expected NODES=MODE")?;
    Ok((parse_nodes(nodes)?, mode.parse()?))
}

/// Parses a list such as `leader-0,validator-3..5`. A range includes both ends.
fn parse_nodes(text: &str) -> Result<Nodes> {
    let mut nodes = Vec::new();
    for item in text.split(',') {
        let Some((first, last_index)) = item.split_once("..") else {
            nodes.push(item.parse()?);
            continue;
        };
        let (first, last_index): (NodeId, u16) = (first.parse()?, last_index.parse()?);
        ensure!(first.index <= last_index, "the range {item} is empty");
        nodes.extend((first.index..=last_index).map(|index| NodeId::new(first.role, index)));
    }
    Ok(nodes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn event_names_nodes_and_inclusive_ranges() {
        let nodes = ["leader-0", "validator-3", "validator-4"].map(|name| name.parse().unwrap());
        let action = Action::Nodes(nodes.into(), NodeAction::SetRate { mbit_s: 50 });
        let event: Event = "1.5:rate:leader-0,validator-3..4:50".parse().unwrap();
        assert_eq!(event, Event { offset: Duration::from_millis(1_500), action });
    }

    #[test]
    fn malformed_event_is_refused() {
        let actions = ["kill", "kill:leader", "kill:leader-2..1", "rate:leader-0:0", "isolate:4"];
        let events = actions.map(|action| format!("1:{action}"));
        for text in events.iter().map(String::as_str).chain(["heal", "-1:heal", "1:loss:101"]) {
            assert!(text.parse::<Event>().is_err(), "{text}");
        }
    }
}
