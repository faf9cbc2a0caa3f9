//! A member's part in keeping the view: heartbeats and news for all, a watch and Raft for voters, and the
//! chair for whichever of them leads.

use super::chair::Chair;
use super::council::Council;
use super::lease::Lease;
use super::newcomer::mismatch;
use super::note::{Beat, Formation, Grant, Knock, NOTE_ENTRIES, News, Note, Outbox};
use super::roster::{Decree, Roster, first_voters};
use super::timing::{LATE_TICKS, Timing};
use super::watch::Watch;
use crate::{Epoch, Machine, NodeId, ShardId, Slot, Time};
use std::collections::BTreeSet;
use std::time::Duration;

/// How soon a node without a lease first asks again. It backs off to once a tick.
const FIRST_RETRY: Duration = Duration::from_millis(5);

/// What a member works with in one step.
pub struct Step<'a> {
    pub roster: &'a mut Roster,
    pub outbox: &'a mut Outbox,
    pub now: Time,
}

impl Step<'_> {
    fn send(&mut self, to: NodeId, note: Note) {
        self.outbox.push_back((self.roster.job().slot_of(to), note));
    }
}

pub struct Insider {
    me: NodeId,
    formation: Formation,
    timing: Timing,
    tick_at: Time,
    beat_at: Time,
    retry: Duration,
    lease: Lease,
    ticks_unleased: u32,
    leader: Option<NodeId>,
    /// The decrees that it has acted on.
    followed: usize,
    filled: BTreeSet<(Epoch, ShardId)>,
    bulk_from: BTreeSet<Machine>,
    out_of_reach: Vec<NodeId>,
    watch: Option<Watch>,
    /// Kept for life once made, even by a former voter: Raft must never forget a vote.
    council: Option<Box<Council>>,
    chair: Option<Chair>,
}

impl Insider {
    pub fn new(me: NodeId, formation: Formation, timing: Timing, roster: &Roster, now: Time) -> Self {
        let job = roster.job();
        Self {
            me,
            formation,
            timing,
            tick_at: now + timing.tick,
            beat_at: now,
            retry: FIRST_RETRY,
            lease: Lease::new(timing, roster),
            ticks_unleased: 0,
            leader: None,
            followed: roster.decrees().len(),
            filled: BTreeSet::new(),
            bulk_from: BTreeSet::new(),
            out_of_reach: Vec::new(),
            watch: roster.voters().contains(&me).then(|| Watch::new(timing, roster, now)),
            council: first_voters(job).contains(&me).then(|| Box::new(Council::new(me, job))),
            chair: None,
        }
    }

    pub fn id(&self) -> NodeId {
        self.me
    }

    pub fn leader(&self) -> Option<NodeId> {
        self.leader
    }

    pub fn is_leased(&self, now: Time) -> bool {
        self.lease.holds(now)
    }

    /// Why it is time to give up, if it has been without a lease for too long.
    pub fn why_stranded(&self, roster: &Roster) -> Option<String> {
        let patience = self.timing.patience();
        (self.ticks_unleased > self.timing.ticks_in(patience - self.timing.lease())).then(|| {
            let job = roster.job();
            let unheard = self
                .lease
                .voters()
                .filter(|&(_, deaf)| deaf > LATE_TICKS)
                .map(|(voter, _)| job.slot_of(voter));
            format!(
                "lost {} for {} s, and so the majority that keeps the job together; unless only this machine \
                 was cut off, the saved writes whose copies were all on lost machines are lost with them",
                job.name_machines(unheard),
                patience.as_secs()
            )
        })
    }

    pub fn handle_filled(&mut self, shard: ShardId, epoch: Epoch) {
        self.filled.insert((epoch, shard));
    }

    pub fn handle_bulk(&mut self, from: Machine) {
        self.bulk_from.insert(from);
    }

    pub fn poll_timeout(&self) -> Time {
        self.tick_at.min(self.beat_at)
    }

    pub fn handle_timeout(&mut self, out_of_reach: impl Iterator<Item = NodeId>, step: &mut Step) {
        if self.tick_at <= step.now {
            self.out_of_reach = out_of_reach.take(NOTE_ENTRIES).collect();
            self.tick(step);
        }
        if self.beat_at <= step.now {
            self.beat(step);
        }
        self.advance(step);
    }

    fn tick(&mut self, step: &mut Step) {
        // A tick that is a little late keeps the rhythm; one that is much later is simply lost.
        self.tick_at = (self.tick_at + self.timing.tick).max(step.now + self.timing.tick / 2);
        let leased = self.lease.holds(step.now);
        self.ticks_unleased = if leased { 0 } else { self.ticks_unleased + 1 };
        self.lease.handle_tick();
        self.council.iter_mut().for_each(|council| council.handle_tick());
        self.chair.iter_mut().for_each(Chair::handle_tick);
        if let Some(watch) = &mut self.watch {
            watch.handle_tick(leased);
            watch.excuse_the_flooded(step.roster);
        }
        self.report(step);
    }

    fn beat(&mut self, step: &mut Step) {
        for (voter, deaf) in self.lease.voters() {
            self.beat_to(voter, deaf, step);
        }
        self.bulk_from.clear();
        if self.lease.holds(step.now) {
            self.beat_at = step.now + self.timing.beat();
            self.retry = FIRST_RETRY;
            return;
        }
        self.beat_at = step.now + self.retry;
        self.retry = (self.retry * 2).min(self.timing.tick);
        // The voters that it knows may all have been replaced, and any member can say so.
        let members = &step.roster.view().members;
        let other = members[(self.me.0 + self.ticks_unleased) as usize % members.len()].id;
        if self.ticks_unleased > 0 && !step.roster.voters().contains(&other) {
            self.beat_to(other, self.ticks_unleased, step);
        }
    }

    fn beat_to(&self, to: NodeId, deaf: u32, step: &mut Step) {
        let epoch = step.roster.view().epoch;
        let filled = self.filled.iter().filter(|filled| filled.0 == epoch).map(|filled| filled.1);
        let beat = Beat {
            from: self.me,
            sent: step.now,
            known: step.roster.decrees().len(),
            deaf,
            leased: self.lease.holds(step.now),
            bulk_from: self.bulk_from.iter().copied().take(NOTE_ENTRIES).collect(),
            out_of_reach: self.out_of_reach.clone(),
            filled: filled.take(NOTE_ENTRIES).collect(),
            epoch,
        };
        step.send(to, Note::Beat(beat));
    }

    fn report(&self, step: &mut Step) {
        let leader = self.council.as_ref().and_then(|council| council.leader());
        let Some((watch, leader)) = self.watch.as_ref().zip(leader) else { return };
        let report = watch.report(self.me, step.roster, step.now);
        if !report.is_empty() {
            step.send(leader, Note::Report(report));
        }
    }

    pub fn handle_note(&mut self, from: Slot, note: Note, step: &mut Step) {
        match note {
            // The two common notes change nothing that cannot wait for the next tick.
            Note::Beat(beat) => return self.handle_beat(&beat, step),
            Note::Grant(grant) if grant.to == self.me => return self.handle_grant(&grant, step),
            Note::Busy(node) => self.watch.iter_mut().for_each(|watch| watch.handle_busy(node)),
            Note::Resigned(node) => self.watch.iter_mut().for_each(|watch| watch.handle_resignation(node)),
            Note::Knock(knock) => self.handle_knock(from, &knock, step),
            Note::News(news) => {
                if news.tell(step.roster) {
                    self.beat_at = step.now;
                }
            }
            Note::Report(report) => {
                if let Some(chair) = &mut self.chair {
                    chair.handle_report(report);
                }
            }
            Note::Raft { from, to, message } if to == self.me && !step.roster.is_out(from) => {
                let council =
                    self.council.get_or_insert_with(|| Box::new(Council::new(to, step.roster.job())));
                council.handle_message(&message);
            }
            _ => return,
        }
        self.advance(step);
    }

    fn handle_beat(&mut self, beat: &Beat, step: &mut Step) {
        if step.roster.is_out(beat.from) {
            return step.send(beat.from, Note::Out(beat.from));
        }
        if beat.known < step.roster.decrees().len() {
            step.send(beat.from, Note::News(News::after(beat.known, step.roster)));
        }
        if let Some(watch) = self.watch.as_mut().filter(|_| step.roster.is_in(beat.from)) {
            watch.handle_beat(beat, step.roster, step.now);
            self.chair.iter_mut().for_each(|chair| chair.handle_beat(beat));
            let (session, leads) = (step.roster.session(), self.chair.is_some());
            step.send(
                beat.from,
                Note::Grant(Grant { from: self.me, to: beat.from, sent: beat.sent, session, leads }),
            );
        }
    }

    fn handle_grant(&mut self, grant: &Grant, step: &mut Step) {
        if self.lease.handle_grant(grant) > LATE_TICKS {
            // That voter takes this node for deaf, and may be about to accuse it.
            self.beat_to(grant.from, 0, step);
        }
        if grant.leads {
            self.leader = Some(grant.from);
        }
    }

    fn handle_knock(&mut self, from: Slot, knock: &Knock, step: &mut Step) {
        let (roster, job) = (&*step.roster, step.roster.job());
        let answer = if knock.job == *job {
            if let Some(chair) = self.chair.as_mut().filter(|_| knock.pledge != Some(self.formation)) {
                chair.handle_knock(from, knock, roster);
            }
            Note::Running(self.formation, News::after(knock.known, roster))
        } else {
            Note::Refused { boot: knock.boot, reason: mismatch(from, &knock.job, job) }
        };
        step.outbox.push_back((from, answer));
    }

    /// Lets Raft and the chair do all that they can, and acts on each decree before anything else happens.
    fn advance(&mut self, step: &mut Step) {
        loop {
            self.council.iter_mut().for_each(|council| council.drive(step.roster, step.outbox));
            self.follow(step);
            let Some((council, watch)) =
                self.council.as_mut().filter(|it| it.leads()).zip(self.watch.as_ref())
            else {
                self.chair = None;
                return;
            };
            let chair = self.chair.get_or_insert_with(|| Chair::new(self.me, self.timing));
            if !council.may_propose(step.roster) {
                return;
            }
            let Some(motion) = chair.decide(step.roster, watch, council.learner()) else { return };
            council.propose(&motion);
        }
    }

    fn follow(&mut self, step: &mut Step) {
        let roster = &*step.roster;
        let new = &roster.decrees()[self.followed..];
        if new.is_empty() {
            return;
        }
        let is_urgent = new.iter().any(|decree| !matches!(decree, Decree::Filled(_)));
        if is_urgent && self.chair.is_some() {
            // Fills travel with heartbeats, so a member may lack those just before.
            let earlier = roster.decrees()[..self.followed].iter().rev();
            let fills =
                earlier.take_while(|decree| matches!(decree, Decree::Filled(_))).take(LATE_TICKS as usize);
            let news = News::after(self.followed - fills.count(), roster);
            let others = roster.view().members.iter().filter(|member| member.id != self.me);
            step.outbox.extend(others.map(|member| (member.slot, Note::News(news.clone()))));
        }
        self.followed = roster.decrees().len();
        self.filled.retain(|&(epoch, shard)| {
            epoch == roster.view().epoch && roster.placement().awaits(shard, self.me)
        });
        self.lease.follow(roster);
        if roster.voters().contains(&self.me) {
            self.watch
                .get_or_insert_with(|| Watch::new(self.timing, roster, step.now))
                .follow(roster, step.now);
        } else {
            self.watch = None;
        }
        self.report(step);
    }
}
