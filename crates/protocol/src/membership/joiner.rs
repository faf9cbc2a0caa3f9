//! A process that is not a member yet. It cannot know whether the job is forming or running, so it sends join
//! requests until some node tells it.
//!
//! Why a job is formed only once. The process in slot 0 forms the job when the process in every slot has made a *promise*
//! to join that very process. A process promises once in its life, and never after it has seen the
//! job run. So while any process of the job lives, no second formation can gather all its promises. A promise answers a
//! call that names the process that makes it, so an old promise cannot be replayed: whoever held that slot earlier had
//! gone before the job began.

use super::configuration::Formation;
use super::control_message::{ControlMessage, JoinRequest, ViewChanges};
use super::step::Step;
use super::timing::FORMATION_PATIENCE;
use crate::types::crews::Crews;
use crate::types::job::{Ending, Job};
use crate::{NodeId, Slot, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU16;
use std::time::Duration;
use tracing::debug;

const FIRST_SLOT: Slot = Slot(0);
const LONGEST_JOIN_REQUEST_INTERVAL: Duration = Duration::from_millis(100);
/// In a large job that is forming, the time between requests to other nodes than the first.
const OTHERS_GAP: Duration = Duration::from_secs(1);
/// But it makes so many in a failure timeout. If slot 0 dies as it forms the job, it must learn of that before it is dropped as silent.
const ASKS_PER_TIMEOUT: u32 = 5;
/// A promise counts only while it is repeated, so that the job is not formed with a process that died long ago.
const PROMISE_LIFE: Duration = Duration::from_secs(5);
/// How long slot 0 stays to tell the others that the job cannot be formed.
const REFUSAL_LINGER: Duration = Duration::from_secs(1);

/// The failure timeouts that a running job may need to give up this slot's last process.
const VACANCY_TIMEOUTS: u32 = 2;

/// How an attempt to join ends.
#[derive(Debug)]
pub enum Entry {
    Member(NodeId, Formation),
    Refused(String),
}

#[derive(Debug, Default)]
pub struct Joiner {
    boot: u64,
    /// It is to be a founder, or no member at all.
    pub only_founds: bool,
    promise: Option<Formation>,
    /// The formation that made the job, once it has been seen to run.
    running: Option<Formation>,
    /// When it was last seen to.
    seen_running: Time,
    attempts: u16,
    /// When it last asked another node than the first.
    asked_other: Time,
    join_request_at: Time,
    give_up_at: Time,
    /// In slot 0: when each slot last promised, and how many workers it takes. Once all have, those numbers are settled.
    promised: BTreeMap<Slot, (Time, NonZeroU16)>,
    crews: Option<Crews>,
    /// In slot 0: why the job cannot be formed.
    refusal: Option<String>,
}

impl Joiner {
    pub fn new(boot: u64, step: &Step) -> Self {
        let (workers_per_node, now) = (step.configuration.job().workers_per_node, step.now);
        let promise = (step.slot == FIRST_SLOT).then_some(Formation { boot, workers_per_node });
        Self { boot, promise, join_request_at: now, give_up_at: now + FORMATION_PATIENCE, ..Self::default() }
    }

    pub fn has_seen_job(&self) -> bool {
        self.running.is_some()
    }

    pub fn poll_timeout(&self) -> Time {
        self.join_request_at
    }

    pub fn handle_timeout(&mut self, step: &mut Step) -> Option<Entry> {
        let (job, now) = (step.configuration.job(), step.now);
        if now < self.join_request_at {
            return None;
        }
        if now >= self.give_up_at {
            return Some(Entry::Refused(self.refusal.take().unwrap_or_else(|| self.why_not(step))));
        }
        self.join_request_at = now + step.timing.tick.min(LONGEST_JOIN_REQUEST_INTERVAL);
        // Each other node that it asks costs a handshake, and a large job takes a while to form.
        let is_large = usize::from(job.slots()) > job.limits.acquainted_nodes;
        let gap = OTHERS_GAP.min(step.timing.promise / ASKS_PER_TIMEOUT);
        if is_large && self.promise.is_some() && self.running.is_none() && now < self.asked_other + gap {
            self.request_to_join(FIRST_SLOT, step);
            return None;
        }
        (self.attempts, self.asked_other) = (self.attempts.wrapping_add(1), now);
        // The node that it asks may be dead, so each request also goes to another machine. And a node may not have
        // heard that the job has formed, so each pass over the machines asks a different one of their nodes.
        let each = usize::from(job.nodes_per_host);
        let (attempts, passes) = (usize::from(self.attempts), usize::from(self.attempts / job.machines));
        let other = (step.slot.index() + attempts * each + passes % each) % usize::from(job.slots());
        let mut targets = BTreeSet::from([FIRST_SLOT, Slot(other as u16)]);
        if self.running.is_some() {
            targets.extend(step.configuration.voters().iter().map(|&voter| job.slot_of(voter)));
        }
        targets.into_iter().for_each(|target| self.request_to_join(target, step));
        None
    }

    fn request_to_join(&self, target: Slot, step: &mut Step) {
        let (job, known) = (step.configuration.job().clone(), step.configuration.view_changes().len());
        let join_request = JoinRequest { boot: self.boot, job, promise: self.promise, known };
        step.outbox.push_back((target, ControlMessage::JoinRequest(Box::new(join_request))));
    }

    pub fn handle_message(&mut self, from: Slot, message: ControlMessage, step: &mut Step) -> Option<Entry> {
        match message {
            ControlMessage::JoinRequest(join_request)
                if step.slot == FIRST_SLOT && self.running.is_none() =>
            {
                self.coordinate(from, &join_request, step);
            }
            ControlMessage::Call { boot, formation }
                if boot == self.boot && self.promise.is_none() && self.running.is_none() =>
            {
                debug!("promised to join the job that slot 0 is forming");
                self.promise = Some(formation);
                self.request_to_join(from, step);
            }
            // It has told of no view change yet, so no slot has been open to it.
            ControlMessage::Running(formation, ..) if self.only_founds && self.promise != Some(formation) => {
                return Some(Entry::Refused(Ending::RUNS_ALREADY.into()));
            }
            ControlMessage::Running(formation, crews, news) => {
                if self.running.replace(formation).is_none() {
                    self.give_up_at = self.give_up_at + VACANCY_TIMEOUTS * step.timing.promise;
                }
                self.seen_running = step.now;
                step.configuration.adopt(formation, crews);
                return self.catch_up(from, news, step);
            }
            ControlMessage::Refused { boot, reason } if boot == self.boot => {
                return Some(Entry::Refused(reason));
            }
            ControlMessage::ViewChanges(news) => return self.catch_up(from, news, step),
            _ => {}
        }
        None
    }

    /// A process that promised to join the formation is a founder, however late it hears of that. If its machine has
    /// been dropped meanwhile, so has it.
    fn catch_up(&self, from: Slot, news: ViewChanges, step: &mut Step) -> Option<Entry> {
        let formation = self.running?;
        if news.tell(&mut step.configuration) {
            self.request_to_join(from, step);
        }
        let is_founder = self.promise == self.running;
        let founder = step.configuration.job().node_in(step.slot, 0);
        let id = if is_founder { founder } else { step.configuration.admitted(step.slot, self.boot)? };
        Some(Entry::Member(id, formation))
    }

    fn coordinate(&mut self, from: Slot, join_request: &JoinRequest, step: &mut Step) {
        let (job, now, outbox) = (step.configuration.job(), step.now, &mut step.outbox);
        let formation = Formation { boot: self.boot, workers_per_node: job.workers_per_node };
        if self.refusal.is_none() && !join_request.job.agrees_with(job) {
            self.refusal = Some(mismatch(from, &join_request.job, job));
            self.give_up_at = now + REFUSAL_LINGER;
        }
        if let Some(reason) = self.refusal.clone() {
            if from != step.slot {
                outbox.push_back((from, ControlMessage::Refused { boot: join_request.boot, reason }));
            }
        } else if join_request.promise.is_none() {
            outbox.push_back((from, ControlMessage::Call { boot: join_request.boot, formation }));
        } else if join_request.promise == Some(formation) {
            if self.promised.insert(from, (now, join_request.job.workers_per_node)).is_none() {
                debug!(slot = from.0, missing = self.missing(job, now).count(), "a slot has checked in");
            }
            if self.missing(job, now).next().is_none() {
                let workers = Vec::from_iter(self.promised.values().map(|&(_, workers)| workers));
                let crews = self.crews.get_or_insert_with(|| Crews::new(&workers));
                let running = |slot| {
                    (Slot(slot), ControlMessage::Running(formation, crews.clone(), ViewChanges::default()))
                };
                outbox.extend((0..job.slots()).map(running));
            }
        }
    }

    fn missing(&self, job: &Job, now: Time) -> impl Iterator<Item = Slot> {
        (0..job.slots())
            .map(Slot)
            .filter(move |slot| self.promised.get(slot).is_none_or(|&(at, _)| now - at > PROMISE_LIFE))
    }

    fn why_not(&self, step: &Step) -> String {
        let (job, now, waited) = (step.configuration.job(), step.now, FORMATION_PATIENCE.as_secs());
        if self.running.is_some() && now - self.seen_running > PROMISE_LIFE {
            return "the job has ended, or is out of reach, and this machine had not yet rejoined it".into();
        } else if self.running.is_some() {
            let waited = (FORMATION_PATIENCE + VACANCY_TIMEOUTS * step.timing.promise).as_secs();
            return format!(
                "the job is running, but did not let this machine back in within {waited} s: \
                 it has not given up the machine's last run yet, or has lost its majority"
            );
        }
        let cause = match (step.slot, self.promise) {
            (FIRST_SLOT, _) => format!("{} did not check in", job.name_machines(self.missing(job, now))),
            (_, None) => "machine 0 did not answer".to_owned(),
            (_, Some(_)) => "machine 0 has stopped, or still waits for another machine".to_owned(),
        };
        format!("the job did not form within {waited} s: {cause}; start the same command on every machine")
    }
}

/// Tells the user which settings of the node in `slot` are not the job's.
pub fn mismatch(slot: Slot, theirs: &Job, ours: &Job) -> String {
    let settings = |job: &Job| {
        let Job {
            machines,
            nodes_per_host,
            workers_per_node: _,
            count_main,
            copies,
            mode,
            consistency,
            regime: _,
            failure_timeout,
            memory,
            cache,
            limits,
            racks: _,
            crews: _,
        } = job;
        [
            format!("{machines} machines"),
            format!("--nodes-per-host {nodes_per_host}"),
            if *count_main { "--count-main" } else { "no --count-main" }.to_owned(),
            format!("--copies {copies}"),
            format!("{mode:?}"),
            format!("--consistency {consistency:?}"),
            format!("--on-failure {:?}", job.on_failure()),
            if job.runs_ahead() { "--run-ahead" } else { "no --run-ahead" }.to_owned(),
            if job.outlives_workers() { "two copies of all data" } else { "one copy of unlocked data" }
                .to_owned(),
            format!("--failure-timeout {failure_timeout:?}"),
            format!("--memory {memory}"),
            cache.map_or("no --cache".to_owned(), |cache| format!("--cache {cache}")),
            format!("{limits:?}"),
        ]
    };
    let differing = settings(theirs).into_iter().zip(settings(ours)).filter(|(theirs, ours)| theirs != ours);
    let differences: Vec<_> =
        differing.map(|(theirs, ours)| format!("{theirs} instead of {ours}").to_lowercase()).collect();
    format!(
        "machine {} was started with other settings than the job ({}); start the same command on every machine",
        theirs.machine_of(slot).0,
        differences.join(", ")
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::job;

    #[test]
    fn in_a_large_job_it_asks_several_others_within_a_failure_timeout() {
        let job = job(64, 1, 2);
        let mut step = Step::new(Slot(2), &job, Time(0));
        let mut joiner = Joiner::new(7, &step);
        let formation = Formation { boot: 1, workers_per_node: job.workers_per_node };
        joiner.handle_message(FIRST_SLOT, ControlMessage::Call { boot: 7, formation }, &mut step);
        while joiner.poll_timeout() < Time(0) + job.failure_timeout {
            step.now = joiner.poll_timeout();
            joiner.handle_timeout(&mut step);
        }
        let others = step.outbox.iter().filter(|(target, _)| *target != FIRST_SLOT).count();
        assert!((3..=ASKS_PER_TIMEOUT as usize).contains(&others), "it has asked {others}");
    }

    /// Slot 0 may die when it has told only some nodes that the job has formed, so a joiner must ask them all.
    #[test]
    fn it_asks_every_node_in_time() {
        let job = job(3, 2, 2);
        let mut step = Step::new(Slot(2), &job, Time(0));
        let mut joiner = Joiner::new(7, &step);
        for _ in 0..2 * job.slots() {
            step.now = joiner.poll_timeout();
            joiner.handle_timeout(&mut step);
        }
        let targets: BTreeSet<Slot> = step.outbox.into_iter().map(|(target, _)| target).collect();
        assert_eq!(targets.len(), job.slots().into());
    }
}
