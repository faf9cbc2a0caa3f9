//! What the daemon does for launchers, beside the protocol: snapshots, samples, surveys, and stopping the job.

use super::{Daemon, Phase};
use crate::clock::{self, now};
use crate::control::Notice;
use crate::disk::Disk;
use crate::net::{Contact, MAX_PACKET};
use crate::out_of_band::OutOfBand;
use crate::profile::Profiler;
use crate::seal::Lane;
use crate::snapshot::Snapshot;
use crate::trace::Recorder;
use lockclock_protocol::job::Ending;
use lockclock_protocol::node::Event;
use lockclock_protocol::{NodeId, Slot};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

impl Daemon<'_> {
    /// Ends the job here, and tells every other node, each of which does the same.
    pub(super) fn stop(&mut self, ending: Ending) {
        self.stop_as(self.node.status().id, ending);
    }

    /// Members obey only another member.
    pub(super) fn stop_as(&mut self, sender: Option<NodeId>, ending: Ending) {
        if self.phase == Phase::Running {
            let (me, out_of_band) = (self.slot, OutOfBand::Stop(sender, ending.clone()));
            for other in (0..self.plan.job.slots()).map(Slot).filter(|&other| other != me) {
                self.send_out_of_band(other, &out_of_band);
            }
            self.handle_event(Event::Ended(ending), now());
            self.handle_event(Event::Finished, now());
        }
    }

    pub(super) fn survey(&mut self, round: u64, others: &[Slot]) {
        let snapshot = self.snapshot(Some(round));
        // A node that is still outside the job tries every machine, so that the next survey can say why.
        for (slot, &contact) in (0..).map(Slot).zip(&snapshot.contacts) {
            if contact != Contact::Made && slot != self.slot && slot.0 % self.plan.job.nodes_per_host == 0 {
                self.network.greet(slot, now());
            }
        }
        if let Some(address) = self.network.tcp_blocked() {
            self.complain(format!("large transfers are stuck: UDP reaches {address} and TCP does not; open that port for TCP too"));
        }
        self.launcher.tell(Notice::Snapshot(snapshot));
        others.iter().for_each(|&other| self.send_out_of_band(other, &OutOfBand::Ask(round)));
    }

    /// A job forms once the first node has met every other. In a large one, no other node misses any but that.
    fn contacts(&self) -> Vec<Contact> {
        let mut contacts = self.network.contacts();
        if self.slot != Slot(0) && contacts.len() > self.plan.job.limits.acquainted_nodes {
            contacts[1..].fill(Contact::Made);
        }
        contacts
    }

    pub(super) fn handle_out_of_band(&mut self, from: Slot, out_of_band: OutOfBand) {
        match out_of_band {
            OutOfBand::Ask(round) => {
                self.send_out_of_band(from, &OutOfBand::Tell(self.snapshot(Some(round)), None))
            }
            OutOfBand::Tell(snapshot, update) if snapshot.slot == from => {
                update.into_iter().for_each(|update| self.launcher.tell(Notice::Profile(update)));
                if snapshot.round.is_none() {
                    self.farewell.handle_answer(from);
                    self.send_out_of_band(from, &OutOfBand::Thanks);
                }
                self.launcher.tell(Notice::Snapshot(snapshot));
            }
            OutOfBand::Tell(..) => {}
            OutOfBand::Profile(update) => self.launcher.tell(Notice::Profile(update)),
            // It tells nobody, since the others may have begun the next job by now.
            OutOfBand::Standing(theirs)
                if self.plan.standing.is_behind(theirs) && self.node.view().is_none() =>
            {
                if self.phase == Phase::Running {
                    let why = crate::standing::overtaken_by(self.plan.job.machine_of(from).0);
                    self.leave(format!("gave up: {why}"));
                }
            }
            OutOfBand::Standing(_) => self.send_out_of_band(from, &OutOfBand::InStep),
            OutOfBand::InStep => _ = self.doubted.remove(&from),
            // A node that has been dropped, or cannot get back in, has no say over a running job.
            OutOfBand::Stop(sender, ending) => {
                if self.node.view().is_none_or(|view| sender.is_some_and(|sender| view.has(sender))) {
                    self.stop(ending);
                }
            }
            OutOfBand::Thanks => self.farewell.handle_answer(from),
            OutOfBand::ScriptRuns(worker) => self.scripts.handle_running(from, worker, now()),
            OutOfBand::ScriptsEnded(failure) => {
                if self.scripts.handle_ended(from)
                    && let Some((worker, exit)) = failure
                {
                    self.launcher.tell(Notice::ScriptFailedElsewhere(worker, exit));
                }
                self.send_out_of_band(from, &OutOfBand::ScriptsNoted);
            }
            OutOfBand::ScriptsNoted => self.scripts.handle_answer(from),
            OutOfBand::Signalled(claim, name) => self.sendings.handle_others(from, claim, name, now()),
        }
    }

    /// This takes the place of each request to join, and so is repeated as those are.
    pub(super) fn ask_doubted(&mut self) {
        let question = OutOfBand::Standing(self.plan.standing);
        self.doubted.clone().into_iter().for_each(|other| self.send_out_of_band(other, &question));
    }

    /// Tells the other machines of the launcher's signals, and the launcher of those that are for the whole job.
    pub(super) fn share_signals(&mut self) {
        if self.sendings.is_idle() {
            return;
        }
        let is_first = |slot: &Slot| slot.0.is_multiple_of(self.plan.job.nodes_per_host);
        let machines = Vec::from_iter(self.node.status().nodes.iter().map(|it| it.slot).filter(is_first));
        for (claim, name) in self.sendings.poll_claims(now()) {
            let (me, claim) = (self.slot, OutOfBand::Signalled(claim, name));
            machines.iter().filter(|&&it| it != me).for_each(|&other| self.send_out_of_band(other, &claim));
        }
        let due = self.sendings.poll_due(self.slot, machines.len(), now());
        due.into_iter().for_each(|signal| self.launcher.tell(Notice::Signalled(signal)));
    }

    pub(super) fn send_out_of_band(&mut self, to: Slot, out_of_band: &OutOfBand) {
        let bytes = postcard::to_stdvec(out_of_band).expect("an aside can be encoded");
        if bytes.len() <= MAX_PACKET {
            self.network.send(to, Lane::OutOfBand, bytes, now());
        }
    }

    pub(super) fn sample_if_due(&mut self) {
        if self.workers.recorder.as_mut().is_some_and(Recorder::poll_due) && !self.launcher.is_behind() {
            self.sample();
            if self.profiler.as_ref().is_some_and(Profiler::wants_pace) {
                self.look_at_pace();
            }
            if let Some(update) = self.profiler.as_mut().filter(|it| it.is_due()).map(Profiler::take_update) {
                match self.gatherer() {
                    Some(gatherer) => self.send_out_of_band(gatherer, &OutOfBand::Profile(update)),
                    None => self.launcher.tell(Notice::Profile(update)),
                }
            }
        }
    }

    /// Makes the profile's last update, before the workers are stopped.
    pub(super) fn end_profile(&mut self) {
        self.sample();
        self.look_at_pace();
        let Some(update) = self.profiler.take().map(|mut it| it.take_update()) else { return };
        match self.gatherer() {
            Some(_) => self.last_update = Some(update),
            None => self.launcher.tell(Notice::Profile(update)),
        }
    }

    fn look_at_pace(&mut self) {
        if let Some(profiler) = &mut self.profiler {
            profiler.look_at_pace(&Vec::from_iter(self.workers.states().iter().map(|worker| worker.pid)));
        }
    }

    /// The job's first living node, if this one's launcher is another.
    fn gatherer(&self) -> Option<Slot> {
        let first = self.node.status().nodes.iter().map(|node| node.slot).min()?;
        let machines = [first, self.slot].map(|slot| self.plan.job.machine_of(slot));
        (self.plan.apart && machines[0] != machines[1]).then_some(first)
    }

    /// Takes the workers' marks for the profile, and sends the launcher the next piece of the trace.
    pub(super) fn sample(&mut self) {
        let Some(sample) = self.workers.sample(self.node.traffic().clone()) else { return };
        if let Some(profiler) = &mut self.profiler {
            profiler.add(&sample);
        }
        if self.plan.trace {
            self.launcher.tell(Notice::Sample(Box::new(sample)));
        }
    }

    pub(super) fn snapshot(&self, round: Option<u64>) -> Box<Snapshot> {
        let (status, traffic) = (self.node.status(), self.node.traffic());
        let mut figures = self.workers.figures();
        figures.wire = self.network.wire();
        figures.bytes_by_purpose = traffic.by_purpose().map(|(name, bytes)| (name.into(), bytes)).collect();
        figures.counters = self.node.engine().map(|engine| by_name(engine.counters())).unwrap_or_default();
        figures.counters.insert("resent_packets".into(), traffic.overhead.resent_packets);
        figures.counters.insert("bare_acks".into(), traffic.overhead.bare_acks);
        figures.counters.insert("detours".into(), traffic.overhead.detours);
        let mut shards = FxHashMap::<NodeId, usize>::default();
        for copy in self.node.view().iter().flat_map(|view| &view.chains).flat_map(|chain| &chain.copies) {
            *shards.entry(copy.node).or_default() += 1;
        }
        let workers = self.workers.states();
        Box::new(Snapshot {
            slot: self.slot,
            round,
            pid: std::process::id(),
            contacts: if status.id.is_none() { self.contacts() } else { Vec::new() },
            shards: status.nodes.iter().map(|node| shards.get(&node.id).copied().unwrap_or(0)).collect(),
            status,
            writing: self.disk.as_ref().is_some_and(Disk::is_writing),
            starting: self.workers.count() - workers.len(),
            workers,
            busiest: self.workers.busiest(),
            figures,
            resident_bytes: resident_bytes().unwrap_or(0),
            processor_time: clock::processor_time(),
        })
    }
}

/// The numeric fields of a struct, so that a new counter reaches the report without being listed here.
/// Those of an inner struct follow its name.
fn by_name(counters: &impl serde::Serialize) -> BTreeMap<String, u64> {
    let Ok(serde_json::Value::Object(fields)) = serde_json::to_value(counters) else {
        return BTreeMap::new();
    };
    let mut counts = BTreeMap::new();
    for (name, value) in fields {
        match value.as_u64() {
            Some(count) => _ = counts.insert(name, count),
            None => {
                counts.extend(by_name(&value).into_iter().map(|(part, it)| (format!("{name}_{part}"), it)))
            }
        }
    }
    counts
}

fn resident_bytes() -> Option<u64> {
    let pages: u64 = std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(pages * lockclock_memory::PAGE_SIZE as u64)
}
