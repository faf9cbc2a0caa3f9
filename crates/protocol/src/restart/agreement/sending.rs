//! When a warden beats, and what each beat needs to carry.

use super::Agreement;
use crate::restart::audience::Post;
use crate::restart::lapses::beat_gap;
use crate::restart::packed::Packed;
use crate::restart::witness::Nomination;
use crate::restart::{Beat, CheckpointId, Incarnation, Peer};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// In a job of more machines than this, a warden that has a post rests after it has looked at them all, or beaten to them all.
const FEW: u16 = 16;
const REST_PER_MACHINE: Duration = Duration::from_micros(50);
/// Until the job has formed, the time between beats is so many rests, and at least so long.
const FORMING_RESTS: u32 = 40;
const MIN_FORMING_GAP: Duration = Duration::from_millis(20);
/// For so many beats, only those who knew of an incarnation first send all of it.
const HERALDS_BEATS: u32 = 2;

#[derive(Default)]
pub struct Sending {
    /// When it last beat to its whole audience, and what it then knew.
    round: Option<(Duration, News)>,
    /// The machines that are to have a beat at once.
    due: BTreeSet<u16>,
    /// When the agreement last did what was due, and whether beats have come since.
    advanced: Duration,
    is_behind: bool,
    current: Option<Packed<Incarnation>>,
    /// Whether this warden is among the first to know of that, and when it last sent it to each machine.
    is_herald: bool,
    told: BTreeMap<u16, Duration>,
}

/// What the audience is to be told at once, whenever it changes.
#[derive(PartialEq)]
struct News {
    promise: Option<Peer>,
    name: Option<(Peer, u32)>,
    post: Option<Post>,
    has_failed: bool,
    barred_in: Option<CheckpointId>,
    silent: Option<Vec<Peer>>,
    nomination: Option<Nomination>,
    shown: u64,
    running: Option<u32>,
    has_ended: bool,
    can_grant: bool,
}

impl Sending {
    pub fn enter(&mut self, incarnation: &Incarnation, is_herald: bool) {
        (self.current, self.is_herald, self.told) =
            (Some(Packed::new(incarnation)), is_herald, BTreeMap::new());
    }

    pub fn herald(&mut self) {
        self.is_herald = true;
    }

    pub fn answer(&mut self, machine: u16) {
        self.due.insert(machine);
    }

    pub fn note_advance(&mut self, now: Duration) {
        (self.advanced, self.is_behind) = (now, false);
    }
}

impl Agreement {
    /// When [`Self::poll_beats`] is next to be called. That may be in the past.
    pub fn poll_timeout(&self) -> Duration {
        if !self.sending.due.is_empty() || self.election.iter().any(|it| !it.outbox.is_empty()) {
            return Duration::ZERO;
        }
        let advance =
            if self.sending.is_behind { self.sending.advanced + self.rest() } else { Duration::MAX };
        advance.min(self.next_round())
    }

    /// Does what is due, and gives the beats to send, each with its receiver.
    pub fn poll_beats(&mut self, now: Duration) -> Vec<(u16, Beat)> {
        self.advance(now);
        let mut receivers = std::mem::take(&mut self.sending.due);
        let seats = self.election.iter().flat_map(|it| it.outbox.keys());
        receivers.extend(
            seats.filter_map(|&seat| Some(self.members().get(seat).copied().or(self.witness)?.machine)),
        );
        if now >= self.next_round() {
            receivers.extend(self.audience.all());
            self.sending.round = Some((now, self.news()));
        }
        let beat = |machine| {
            let has_current = self.is_current_due(machine, now);
            (machine, self.opening_for(machine, has_current, now))
        };
        receivers.into_iter().map(beat).collect()
    }

    /// The beat with which a connection for notes begins. It has all of the incarnation if the receiver `may_lack` that.
    pub fn opening_for(&mut self, machine: u16, may_lack: bool, now: Duration) -> Beat {
        let member = self.member_on(machine);
        let seat = member.or(self.witness.filter(|it| it.machine == machine)).and_then(|it| self.seat_of(it));
        let election = self.election.as_mut().zip(seat).and_then(|(it, seat)| it.outbox.remove(&seat));
        let last = member.and_then(|it| self.last_beat(it));
        let wants_vote = self.audience.is_hub(machine) || last.is_some_and(|it| it.post.is_some());
        let vote = self
            .own
            .vote
            .clone()
            .filter(|it| wants_vote && last.and_then(|last| last.known_vote) < Some(it.0));
        let heard = member.and_then(|it| self.heard.get(&it));
        Beat {
            sent: now,
            echo: heard.filter(|_| self.own.vote.is_none()).map(|(beat, _)| beat.sent),
            grant: self.lease_left(now).filter(|_| self.is_monitor()),
            current: self.sending.current.clone().filter(|_| may_lack && !self.knows_current(machine)),
            wants_answer: self.audience.wants_answer(machine),
            healed_links: self.lapses.healed_links,
            vote,
            known_vote: member.and_then(|it| Some(self.votes.get(&it)?.0)),
            election: election.unwrap_or_default(),
            ..self.own.clone()
        }
    }

    /// To follow a beat that has come.
    pub(super) fn advance_soon(&mut self, now: Duration) {
        if self.rest().is_zero() { self.advance(now) } else { self.sending.is_behind = true }
    }

    fn rest(&self) -> Duration {
        let machines = self.audience.machines();
        if machines > FEW && self.audience.post().is_some() {
            REST_PER_MACHINE * machines.into()
        } else {
            Duration::ZERO
        }
    }

    fn next_round(&self) -> Duration {
        let Some((last, told)) = &self.sending.round else { return Duration::ZERO };
        let forming = MIN_FORMING_GAP.max(REST_PER_MACHINE * FORMING_RESTS * self.audience.machines().into());
        *last
            + match self.current {
                _ if *told != self.news() => self.rest(),
                None => forming.min(beat_gap(self.timeout)),
                Some(_) => beat_gap(self.timeout),
            }
    }

    fn news(&self) -> News {
        let Beat { promise, name, post, has_failed, nomination, shown, running, ref ending, .. } = self.own;
        let silent = self.votes.get(&self.own.from).map(|(_, vote)| vote.silent.clone());
        let can_grant = self.is_monitor() && !self.are_all_monitors() && self.sending.advanced < self.lease;
        News {
            promise,
            name,
            post,
            has_failed,
            barred_in: self.own.barred_in,
            silent,
            nomination,
            shown,
            running,
            has_ended: ending.is_some(),
            can_grant,
        }
    }

    fn member_on(&self, machine: u16) -> Option<Peer> {
        let (&first, _) = self.places.range(Peer { machine, ..Peer::default() }..).next()?;
        (first.machine == machine).then_some(first)
    }

    fn knows_current(&self, machine: u16) -> bool {
        self.heard_from(machine).max_by_key(|it| it.1).is_some_and(|(beat, _)| beat.name == self.own.name)
    }

    /// Whether to send all of the incarnation to a machine. It grows with the job, so that is done sparingly.
    fn is_current_due(&mut self, machine: u16, now: Duration) -> bool {
        let gap = beat_gap(self.timeout);
        // A warden that has just started may ask every machine, and those who have posts answer.
        let is_ours = self.audience.post().is_some()
            || self.heard_from(machine).all(|it| it.0.name.is_some())
            || self.member_on(machine).is_some();
        let is_due = is_ours
            && (self.sending.is_herald || now >= self.entered + gap * HERALDS_BEATS)
            && self.sending.told.get(&machine).is_none_or(|&told| now >= told + gap);
        if is_due {
            self.sending.told.insert(machine, now);
        }
        is_due
    }
}
