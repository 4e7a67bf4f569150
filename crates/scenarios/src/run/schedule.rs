//! Executes the steps of a scenario, and logs what was in effect when.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use std::{mem, thread};

use anyhow::{Context, Result};
use hinterland_devnet::{AGENT_NAME, Fault, Signal};
use hinterland_types::{NodeId, SigningKey, Slot, Timestamp};

use super::Options;
use super::cluster::Cluster;
use super::rotation::rotate_agent_key;
use crate::history::{Conditions, KeyUse, Window};
use crate::process::wait_until;
use crate::scenario::{Blocked, Liveness, Nodes, Scenario, Step};
use crate::workload::LoadPhase;

const TRANSACTION_DURATION_S: u32 = 1;
const ROTATION_DURATION_S: u32 = 4;

/// What the steps did.
pub struct StepLog {
    pub load: Window,
    pub conditions: Conditions,
    /// When a step injected a fault.
    pub fault_times: Vec<Timestamp>,
    /// The resident bytes of the nodes at each `SampleMemory`.
    pub memory_samples: Vec<BTreeMap<NodeId, u64>>,
    pub key_uses: Vec<KeyUse>,
}

/// Returns the seconds of load that are allotted to `step`.
fn get_duration_s(step: &Step, scenario: &Scenario, options: &Options) -> u32 {
    match *step {
        Step::Run(duration_s) => (f64::from(duration_s) * options.duration_scale).ceil() as u32,
        Step::Hold(duration_s) | Step::WaitUntilActive(_, duration_s) => duration_s,
        Step::WaitForSlot { .. } => {
            let rotation =
                scenario.parameters.block_interval() * options.devnet.producer_count.into();
            rotation.as_secs_f64().ceil() as u32
        }
        Step::Apply(_) | Step::ChangeNodes { .. } => TRANSACTION_DURATION_S,
        Step::RotateAgentKey => ROTATION_DURATION_S,
        _ => 0,
    }
}

pub fn list_load_phases(scenario: &Scenario, options: &Options) -> Vec<LoadPhase> {
    let mut phases = Vec::new();
    let mut phase = LoadPhase { rate: options.rate, duration_s: 0 };
    for step in &scenario.steps {
        phase.duration_s += get_duration_s(step, scenario, options);
        if let Step::MultiplyRate(factor) = step {
            phases.push(phase);
            phase = LoadPhase { rate: options.rate * factor, duration_s: 0 };
        }
    }
    phases.push(phase);
    phases
}

fn list_byzantine_nodes(faults: &[(NodeId, Fault)]) -> BTreeSet<NodeId> {
    let is_slow = |fault: &Fault| matches!(fault, Fault::Slow(_) | Fault::SlowReplay(_));
    faults.iter().filter(|(_, fault)| !is_slow(fault)).map(|(node, _)| *node).collect()
}

pub struct Schedule<'a, 'c> {
    cluster: &'a mut Cluster<'c>,
    options: &'a Options,
    log: StepLog,
    previous_step_start: Timestamp,
    stall_start: Option<Timestamp>,
    agent_key: SigningKey,
}

impl<'a, 'c> Schedule<'a, 'c> {
    /// Executes the steps for a load that began at `start`, and returns when that load ends.
    pub fn execute_steps(
        cluster: &'a mut Cluster<'c>,
        scenario: &Scenario,
        options: &'a Options,
        start: Timestamp,
    ) -> Result<StepLog> {
        let byzantine_nodes = list_byzantine_nodes(&scenario.faults);
        let retention_blocks = scenario.history.as_ref().map(|history| history.retention_blocks);
        let agent_key = cluster.devnet.read_member_key(AGENT_NAME.parse()?)?;
        let log = StepLog {
            load: Window::new(start, start),
            conditions: Conditions { byzantine_nodes, retention_blocks, ..Conditions::default() },
            fault_times: Vec::new(),
            memory_samples: Vec::new(),
            key_uses: Vec::new(),
        };
        let mut schedule = Self {
            cluster,
            options,
            log,
            previous_step_start: start,
            stall_start: None,
            agent_key,
        };
        for step in &scenario.steps {
            let step_start = Timestamp::now();
            let duration_s = get_duration_s(step, scenario, options);
            schedule.log.load.end_unix_ms =
                schedule.log.load.end_unix_ms + Duration::from_secs(duration_s.into());
            schedule.execute_step(step)?;
            schedule.previous_step_start = step_start;
        }
        schedule.sleep_until(schedule.log.load.end_unix_ms)?;
        let mut log = schedule.log;
        log.conditions.filled_slots =
            (scenario.liveness >= Liveness::FilledSlots).then_some(log.load);
        log.conditions.primary_slots =
            (scenario.liveness >= Liveness::PrimarySlots).then_some(log.load);
        Ok(log)
    }

    fn execute_step(&mut self, step: &Step) -> Result<()> {
        let now = Timestamp::now();
        let is_fault = match step {
            Step::Partition(blocked) => *blocked != Blocked::default(),
            step => matches!(
                step,
                Step::Kill(_) | Step::Pause(_) | Step::InjectFaults(_) | Step::FillDisks(_)
            ),
        };
        self.log.fault_times.extend(is_fault.then_some(now));
        let cluster = &mut *self.cluster;
        match step {
            Step::Run(_) => self.sleep_until(self.log.load.end_unix_ms)?,
            Step::Hold(duration_s) => {
                self.sleep_until(now + Duration::from_secs((*duration_s).into()))?
            }
            Step::WaitForSlot { producer, offset_ms } => self.wait_for_slot(*producer, *offset_ms),
            Step::MultiplyRate(_) => {}
            Step::Kill(nodes) => cluster.kill_nodes(nodes)?,
            Step::Pause(nodes) => cluster.signal_nodes(nodes, Signal::SIGSTOP)?,
            Step::Resume(nodes) => cluster.signal_nodes(nodes, Signal::SIGCONT)?,
            Step::Start(nodes) => cluster.start_nodes(nodes, &[])?,
            Step::InjectFaults(faults) => {
                self.log.conditions.byzantine_nodes.extend(list_byzantine_nodes(faults));
                let nodes: Nodes = faults.iter().map(|(node, _)| *node).collect();
                cluster.kill_nodes(&nodes)?;
                cluster.start_nodes(&nodes, faults)?;
            }
            Step::WaitUntilActive(nodes, _) => cluster.wait_until_active(nodes)?,
            Step::SaveDisks(nodes) => nodes.iter().try_for_each(|&node| cluster.save_disk(node))?,
            Step::RestoreDisks(nodes) => {
                nodes.iter().try_for_each(|&node| cluster.restore_disk(node))?
            }
            Step::EraseDisks(nodes) => {
                nodes.iter().try_for_each(|&node| cluster.erase_disk(node))?
            }
            Step::RestoreNetwork => cluster.restore_network()?,
            Step::DamageDisks(nodes, damage) => cluster.damage_disks(nodes, *damage)?,
            Step::FillDisks(nodes) => cluster.fill_disks(nodes)?,
            Step::Partition(blocked) => cluster.set_partition(*blocked),
            Step::Apply(action) => {
                cluster.operator.apply_action(&cluster.devnet, action.clone())?;
            }
            Step::ChangeNodes { additions, removals, rekeyings } => {
                let executable = &self.options.executable;
                cluster.operator.change_nodes(
                    &mut cluster.devnet,
                    executable,
                    additions,
                    removals,
                    rekeyings,
                )?
            }
            Step::RotateAgentKey => {
                let old_key = mem::replace(&mut self.agent_key, SigningKey::generate());
                let Cluster { devnet, operator, .. } = cluster;
                let uses = rotate_agent_key(devnet, operator, &old_key, &self.agent_key)?;
                self.log.key_uses.extend(uses);
            }
            Step::ReplayChain => cluster.replay_chain()?,
            Step::ExpectLog(nodes, text) => cluster.expect_log(nodes, text)?,
            Step::BeginStall => self.stall_start = Some(now),
            Step::EndStall => {
                let start = self.stall_start.take().context("EndStall has no BeginStall")?;
                self.log.conditions.stalls.push(Window::new(start, self.previous_step_start));
                self.log.conditions.outages.push(Window::new(start, now));
            }
            Step::SampleMemory => self.log.memory_samples.push(cluster.sample_memory()?),
        }
        Ok(())
    }

    fn sleep_until(&self, deadline: Timestamp) -> Result<()> {
        let has_passed = || Ok(Timestamp::now() >= deadline);
        wait_until(Duration::MAX, &self.options.is_interrupted, has_passed)?;
        self.cluster.check_processes()
    }

    fn wait_for_slot(&self, producer: NodeId, offset_ms: i64) {
        let chain = self.cluster.devnet.chain();
        let now = Timestamp::now();
        let slots = (chain.get_slot_at(now).0..).map(Slot);
        let deadline = slots
            .filter(|&slot| NodeId::from(chain.get_producer(slot, 0)) == producer)
            .map(|slot| Timestamp(chain.get_slot_start(slot).0.saturating_add_signed(offset_ms)))
            .find(|&deadline| deadline > now);
        thread::sleep(deadline.expect("every producer has slots").duration_since(now));
    }
}
