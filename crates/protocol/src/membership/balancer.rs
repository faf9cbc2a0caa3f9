//! The balancer, by which the leader moves lock homes away from a machine that falls behind.
//!
//! A machine that is offered more than it can do keeps every packet waiting, and so all who need its locks. When it has
//! [lagged](super::load) far behind the others for some windows in a row, each of its nodes hands a few busy shards to their
//! backups. No data moves. That goes on until it keeps up, so each machine is left with what its speed can bear.
//!
//! Nothing flaps: a shard goes only to a machine that is prompt, and that has not itself been relieved for a long time. Nothing
//! moves while all machines lag alike, nor from one whose locks are idle. No promise rests on any of this.

use super::configuration::{Configuration, ViewChange};
use super::control_message::CONTROL_MESSAGE_ENTRIES;
use super::failure_detector::FailureDetector;
use super::load::Load;
use super::timing::Timing;
use crate::{Machine, NodeId, ShardId};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tracing::{debug, info};

/// A machine is behind if it lags so many times as much as the median machine, and by so much more.
const BEHIND_FACTOR: u32 = 3;
const BEHIND_MARGIN: Duration = Duration::from_millis(2);
/// For so many windows in a row. After a move, the first may still show the time before it.
const WINDOWS_BEHIND: u32 = 2;
/// A move stops every machine for an epoch, to help a few. So one of those must have been behind for a window for every so many machines.
const MACHINES_PER_WINDOW: u16 = 4;
/// What one node gives up in one move: a quarter of what it starts with in a large job.
const SHARDS_PER_MOVE: usize = 2;
/// How long a machine that has been relieved is given no shard.
const RESPITE: Duration = Duration::from_secs(600);

#[derive(Debug, Default)]
pub struct Balancer {
    ticks: u32,
    /// What each node has last said in this window.
    loads: BTreeMap<NodeId, Load>,
    /// For how many windows in a row each machine has been behind.
    behind: BTreeMap<Machine, u32>,
    /// The tick at which each machine's respite began.
    relieved: BTreeMap<Machine, u32>,
    window_began: u32,
}

fn median(mut lags: Vec<Duration>) -> Option<Duration> {
    lags.sort_unstable();
    lags.get(lags.len() / 2).copied()
}

impl Balancer {
    pub fn handle_load(&mut self, from: NodeId, load: &Load) {
        self.loads.entry(from).or_default().clone_from(load);
    }

    pub fn handle_tick(&mut self) {
        self.ticks += 1;
    }

    /// Ends the window, if it is time to, and gives the move that it calls for.
    pub fn decide(
        &mut self,
        timing: &Timing,
        configuration: &Configuration,
        detector: &FailureDetector,
    ) -> Option<ViewChange> {
        if self.ticks - self.window_began < timing.ticks_in(timing.load_window) {
            return None;
        }
        self.window_began = self.ticks;
        self.relieved.retain(|_, since| self.ticks - *since < timing.ticks_in(RESPITE));
        let loads = std::mem::take(&mut self.loads);
        let mut takers = self.judge(&loads, configuration)?;
        let patience = u32::from(configuration.job().machines / MACHINES_PER_WINDOW);
        if self.behind.values().all(|&windows| windows < patience) {
            return None;
        }
        let due = Vec::from_iter(self.behind.extract_if(.., |_, windows| *windows >= WINDOWS_BEHIND));
        let all_will_report = || configuration.view().nodes().all(|node| detector.is_prompt(node));
        if due.is_empty() || !all_will_report() || !configuration.placement().is_reversible() {
            return None;
        }
        let (view, mut shards) = (configuration.view(), Vec::new());
        for (machine, _) in due {
            for (node, load) in
                configuration.nodes_on(machine).filter_map(|node| Some((node, loads.get(&node)?)))
            {
                let is_movable = |&shard: &ShardId| {
                    shard != ShardId::REGISTRY
                        && view.chains.get(usize::from(shard.0)).is_some_and(|chain| {
                            chain.copies[0].node == node && takers.remove(&chain.copies[1].node)
                        })
                };
                let room = SHARDS_PER_MOVE.min(CONTROL_MESSAGE_ENTRIES - shards.len());
                for shard in load.busy.iter().copied().filter(is_movable).take(room) {
                    info!(machine = machine.0, lag = ?load.lag, shard = shard.0, "relieving a machine that is behind");
                    self.relieved.insert(machine, self.ticks);
                    shards.push(shard);
                }
            }
        }
        (!shards.is_empty()).then_some(ViewChange::Reverse(shards))
    }

    /// Notes which machines are behind, and gives the nodes that may each take one shard.
    fn judge(
        &mut self,
        loads: &BTreeMap<NodeId, Load>,
        configuration: &Configuration,
    ) -> Option<BTreeSet<NodeId>> {
        let machine_of = |node| configuration.job().machine_of_node(node);
        let mut by_machine = BTreeMap::<_, Vec<_>>::new();
        loads
            .iter()
            .for_each(|(&node, load)| by_machine.entry(machine_of(node)).or_default().extend(load.lag));
        let lags = BTreeMap::from_iter(
            by_machine.into_iter().filter_map(|(machine, it)| Some((machine, median(it)?))),
        );
        let usual = median(lags.values().copied().collect())?;
        let bound = (usual * BEHIND_FACTOR).max(usual + BEHIND_MARGIN);
        debug!(?usual, worst = ?lags.iter().max_by_key(|&(_, lag)| lag), "the machines' lags");
        let behind = lags.iter().filter(|&(_, &lag)| lag > bound);
        self.behind =
            behind.map(|(&machine, _)| (machine, self.behind.get(&machine).unwrap_or(&0) + 1)).collect();
        planted::bug!(RelievedMachineTakesShards => self.relieved.clear());
        let may_take = |machine| {
            !self.relieved.contains_key(&machine)
                && lags.get(&machine).is_some_and(|&lag| lag <= (usual + bound) / 2)
        };
        Some(loads.keys().copied().filter(|&node| may_take(machine_of(node))).collect())
    }
}
