//! Makes one picture of a job out of its nodes' snapshots.

use super::survey::{Known, Survey};
use crate::names::Names;
use crate::races::RaceNames;
use crate::setting::Setting;
use crate::status::picture::{self, Failure, LockPicture, NodePicture, Picture, State, WorkerPicture};
use lockclock_node::snapshot::{LockUse, Snapshot, Wait};
use lockclock_protocol::node::Status;
use lockclock_protocol::{LockId, Slot, WorkerId};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Instant;

/// Locks that a picture names as the busiest.
const BUSIEST_LOCKS: usize = 10;

/// What a picture needs besides the snapshots.
pub struct Summarizer<'a> {
    setting: &'a Setting,
    addresses: Vec<SocketAddr>,
    pub names: Names,
    pub races: RaceNames,
    started: Instant,
    pub failures: Vec<Failure>,
}

impl<'a> Summarizer<'a> {
    pub fn new(setting: &'a Setting, addresses: Vec<SocketAddr>) -> Self {
        Self {
            setting,
            addresses,
            names: Names::new(setting),
            races: RaceNames::new(setting),
            started: Instant::now(),
            failures: Vec::new(),
        }
    }

    pub fn addresses(&self) -> &[SocketAddr] {
        &self.addresses
    }

    pub fn paint(&self, survey: &Survey) -> Picture {
        let best = survey.best();
        let status = best.map(|best| &best.status).filter(|status| status.epoch.is_some());
        let nodes: Vec<_> =
            (0..).zip(&survey.slots).map(|(slot, known)| self.node(Slot(slot), known, status)).collect();
        let snapshots = || survey.slots.iter().filter_map(|known| known.snapshot.as_ref());
        let running = snapshots().filter(|snapshot| nodes[usize::from(snapshot.slot.0)].state != State::Down);
        let mut figures = survey.earlier.clone();
        snapshots().for_each(|snapshot| figures.add(&snapshot.figures));
        figures.counters.extend([
            ("datagrams".into(), figures.wire.datagrams),
            ("send_thread_batches".into(), figures.wire.by_send_thread),
            ("dropped_packets".into(), figures.wire.dropped),
            ("refused_packets".into(), figures.wire.refused),
        ]);
        Picture {
            name: self.setting.name.clone(),
            job: self.addresses[0].port().to_string() + "@" + self.setting.host(Slot(0)),
            launcher: std::process::id(),
            elapsed_s: self.started.elapsed().as_secs_f64(),
            epoch: status.and_then(|status| status.epoch).map(|epoch| epoch.0),
            leader: status.and_then(|status| status.leader).map(|id| id.0),
            under_replicated: best.map_or(0, |best| under_replicated(best, &nodes)),
            nodes_reporting: survey.answers().count(),
            activity: self.activity(&running.collect::<Vec<_>>()),
            nodes,
            busiest_locks: self.busiest(snapshots()),
            failures: self.failures.clone(),
            sections: figures.sections,
            changed_bytes: figures.changed_bytes,
            wire_bytes: figures.wire.bytes,
            bytes_by_purpose: picture::bytes_by_purpose(&figures),
            worker_s: figures.worker_time.as_secs_f64(),
            waits: figures.waits.iter().map(|(kind, waits)| (kind.clone(), waits.into())).collect(),
            counters: figures.counters,
            restart: None,
        }
    }

    fn node(&self, slot: Slot, known: &Known, status: Option<&Status>) -> NodePicture {
        let member = status.and_then(|status| status.nodes.iter().find(|node| node.slot == slot));
        let snapshot = known.snapshot.as_ref();
        let own_id = snapshot.and_then(|snapshot| snapshot.status.id);
        let state = match status.zip(member) {
            _ if known.gone.is_some() && !known.ended => State::Down,
            _ if status.is_none() || (known.answered && own_id.is_none()) => State::Joining,
            Some((status, member)) if status.joining.contains(&member.id) => State::Joining,
            Some(_) => State::Up,
            None => State::Down,
        };
        let workers = match snapshot {
            Some(node) if state != State::Down => &node.workers[..],
            _ => &[],
        }
        .iter();
        // A launcher may reach a node that the job's own network does not.
        let answers = known.answered
            && snapshot.is_some_and(|it| it.status.is_in_touch || own_id.is_none())
            && own_id == member.map(|member| member.id);
        NodePicture {
            id: member.map(|member| member.id).or(own_id).map_or(slot.0.into(), |id| id.0),
            slot: slot.0,
            machine: self.setting.job.machine_of(slot).0,
            host: self.setting.host(slot).into(),
            address: self.addresses[usize::from(slot.0)].to_string(),
            pid: snapshot.map(|snapshot| snapshot.pid),
            state,
            responding: state != State::Down && (answers || snapshot.is_some_and(|it| it.status.is_over)),
            voter: status.zip(member).is_some_and(|(status, member)| status.voters.contains(&member.id)),
            workers: workers.map(|worker| worker.pid).collect(),
            sections: snapshot.map_or(0, |snapshot| snapshot.figures.sections),
            wire_bytes: snapshot.map_or(0, |snapshot| snapshot.figures.wire.bytes),
            resident_bytes: snapshot.map_or(0, |snapshot| snapshot.resident_bytes),
            processor_s: snapshot.map_or(0.0, |snapshot| snapshot.processor_time.as_secs_f64()),
        }
    }

    fn activity(&self, nodes: &[&Snapshot]) -> Vec<WorkerPicture> {
        let workers = || nodes.iter().flat_map(|node| node.workers.iter().map(|worker| (node.slot, worker)));
        let held = workers().flat_map(|(_, worker)| worker.holds.iter().map(|&lock| (lock, worker.id)));
        let holders = held.collect();
        let mut activity: Vec<_> = workers()
            .map(|(slot, worker)| WorkerPicture {
                worker: worker.id.0,
                name: self.setting.worker(worker.id),
                host: self.setting.host(slot).into(),
                pid: worker.pid,
                holds: worker.holds.iter().map(|lock| self.names.of(lock.0)).collect(),
                waits: worker.waits.map(|(wait, _)| self.describe(wait, &holders)),
                waited_s: worker.waits.map_or(0.0, |(_, waited)| waited.as_secs_f64()),
            })
            .collect();
        activity.sort_by_key(|worker| worker.worker);
        activity
    }

    /// What follows the word "waits".
    fn describe(&self, wait: Wait, holders: &BTreeMap<LockId, WorkerId>) -> String {
        match wait {
            Wait::Lock(lock) => match holders.get(&lock) {
                Some(&holder) => {
                    format!("for lock {}, held by {}", self.names.of(lock.0), self.setting.worker(holder))
                }
                None => format!("for lock {}", self.names.of(lock.0)),
            },
            Wait::Save(lock) => format!("for its unlock of {} to be saved", self.names.of(lock.0)),
            Wait::Signal(cond) => format!("on condition variable {}", self.names.of(cond.0)),
            Wait::Barrier => "at a barrier".into(),
            Wait::Join(thread) => format!("for {} to end", self.setting.worker(thread)),
            Wait::HeldBack(address) => format!(
                "for the write to {}, which is held back until its writer unlocks the outer lock, since a job that \
                 outlives its workers never shows part of a section",
                self.names.of(address)
            ),
            Wait::Page => "for a page".into(),
            Wait::Publication => "for its writes to be published".into(),
            Wait::Leave => "for the job to end".into(),
            Wait::Answer => "for an answer from its node".into(),
        }
    }

    fn busiest<'s>(&self, nodes: impl Iterator<Item = &'s Snapshot>) -> Vec<LockPicture> {
        let mut sums = BTreeMap::<LockId, LockUse>::new();
        for usage in nodes.flat_map(|node| &node.busiest) {
            let sum = sums.entry(usage.lock).or_insert(LockUse::new(usage.lock));
            sum.vote(usage.site, usage.lead);
            sum.grants += usage.grants;
            sum.waited += usage.waited;
        }
        let mut sums: Vec<_> = sums.into_values().collect();
        sums.sort_by_key(|sum| Reverse(sum.waited));
        let picture = |LockUse { lock: LockId(address), site, grants, waited, .. }| LockPicture {
            name: self.names.of(address),
            address: address.0,
            taken_at: self.names.source_line(site),
            grants,
            waited_s: waited.as_secs_f64(),
        };
        sums.into_iter().take(BUSIEST_LOCKS).map(picture).collect()
    }
}

/// A dead node stays in the view until the failure timeout, and its copies must not count meanwhile.
fn under_replicated(best: &Snapshot, nodes: &[NodePicture]) -> usize {
    let members = best.status.nodes.iter().zip(&best.shards);
    let doubtful = members.filter(|(member, _)| !nodes[usize::from(member.slot.0)].responding);
    best.status.under_replicated + doubtful.map(|(_, shards)| shards).sum::<usize>()
}
