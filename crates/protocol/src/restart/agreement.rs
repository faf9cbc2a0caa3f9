//! How wardens find that an incarnation has failed, and compose the next for the monitors' [`Election`].
//!
//! There is one message, the [`Beat`], which is repeated. So any may be lost. [`Roles`] says who sends it to whom.
//!
//! Why it is safe. Raft chooses one successor among those that are proposed. A member *votes* only after
//! it has killed its workers, and from then on it confirms no checkpoint and renews no lease. A successor is composed
//! from the votes of a majority, so it starts from any checkpoint that all had confirmed. And it is composed only when
//! each member has voted, or has been silent for longer than a lease lasts at most of the monitors, which have voted. A lease
//! too is granted by most of the monitors, so one of those has outwaited it.
//!
//! Silence does not tell a death from an outage. So a successor that lacks a part of the checkpoint, and would end the job,
//! is put off while a machine that may hold that part may come back, for up to [`STRANDED_PATIENCE`]. After that, one that
//! is cut off gives up too. And nobody is left out while links are coming back.

use super::election::Election;
use super::lapses::Lapses;
use super::selection::{Candidate, MAX_DROPS, Selection, Vote};
use super::{Holding, Incarnation, Peer, Roles};
use crate::membership::STRANDED_PATIENCE;
use crate::types::job::Ending;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// The part of the failure timeout for which a lease lasts, so that clocks may run at different rates.
const LEASE_SHARE: f64 = 0.8;
/// A warden looks at its state many times in each failure timeout, and at least four times in this time, unless it is
/// suspended.
const LEAST_SLEEP: Duration = Duration::from_secs(1);

/// A warden that was left out is worth a restart once it has been heard without a lapse for so many failure timeouts.
const PROBATION_TIMEOUTS: u32 = 6;

/// What a warden tells each that it is linked to, several times in each failure timeout.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Beat {
    /// Its sender.
    pub from: Peer,
    /// By the sender's clock.
    sent: Duration,
    /// When the last beat that it has from the receiver was sent. This renews the receiver's lease.
    echo: Option<Duration>,
    /// The one warden that may count it into a first incarnation.
    promise: Option<Peer>,
    /// The founder and the number of the sender's incarnation. All of it comes only to a machine that may not know it.
    name: Option<(Peer, u32)>,
    current: Option<Arc<Incarnation>>,
    /// Whether the sender hears too few members to go on.
    is_stranded: bool,
    /// As in [`Lapses`]. A member that has heard everyone all along learns from it that the network is healing.
    healed_links: u64,
    /// Only a monitor is told what it says.
    vote: Option<Arc<Vote>>,
    /// What the sender holds, if it is a spare.
    offer: Option<Holding>,
    /// The workers of that incarnation are known to have been let run.
    is_running: bool,
    /// Bytes of the job's output that are known to have been shown.
    shown: u64,
    /// The warden whose output goes through a filter that may still have some of those.
    filtered_at: Option<Peer>,
    ending: Option<Ending>,
    /// Raft's messages for the receiver.
    election: Vec<Vec<u8>>,
}

impl Beat {
    /// The number of the incarnation in which it was sent.
    pub fn incarnation(&self) -> Option<u32> {
        self.name.map(|(_, number)| number)
    }
}

/// What a warden's links are told at once: its promise, its incarnation, whether it has voted, what has been shown, and whether
/// the job has ended, and whether its workers run.
type News = (Option<Peer>, Option<(Peer, u32)>, bool, u64, bool, bool);

/// One warden's side.
#[derive(Default)]
pub struct Agreement {
    own: Beat,
    current: Option<Arc<Incarnation>>,
    roles: Roles,
    machines: u16,
    copies: usize,
    timeout: Duration,
    /// The last beat of each, and when it came.
    heard: BTreeMap<Peer, (Beat, Duration)>,
    /// The members whose beats have been missed for the whole timeout, in order, and until when no other can join them. A monitor
    /// of a thousand cannot look at them all for each beat.
    silent: Vec<Peer>,
    next_silence: Duration,
    /// Whether any other member is known to have voted.
    has_heard_vote: bool,
    /// What all its links have been told, and the machines that are owed a beat.
    told: News,
    owed: BTreeSet<u16>,
    /// When the current incarnation was learned of.
    entered: Duration,
    /// When this warden was last known to run.
    awake: Duration,
    /// From this monitor's vote, or its first message of Raft's, until there is a successor.
    election: Option<Election>,
    /// For this member's [`Vote`].
    unreached: Vec<Peer>,
    lapses: Lapses,
    joiners: Vec<Peer>,
    /// How often each warden has been left out of an incarnation, or has failed to join one, and when it was last missed.
    drops: BTreeMap<Peer, (usize, Duration)>,
    /// The machines that are known never to come back.
    gone: BTreeSet<u16>,
    /// When this member first found a part of the checkpoint missing, and the machines that may have it.
    lacking_since: Option<Duration>,
    awaited: BTreeSet<Peer>,
    /// How this warden ends, if the job may go on without it.
    given_up: Option<Ending>,
}

impl Agreement {
    /// A warden that has just started, at time zero. It cannot know whether the job has begun.
    pub fn new(me: Peer, machines: u16, copies: usize, timeout: Duration) -> Self {
        let promise = (me.machine == 0).then_some(me);
        let own = Beat { from: me, promise, ..Beat::default() };
        Self { own, machines, copies, timeout, lapses: Lapses::new(timeout), ..Self::default() }
    }

    /// The latest incarnation that is known to have been chosen.
    pub fn current(&self) -> Option<&Incarnation> {
        self.current.as_deref()
    }

    /// Whether a warden is one of its monitors.
    pub fn is_monitor(&self, peer: Peer) -> bool {
        self.roles.is_monitor(peer)
    }

    /// How the job ended, if it has.
    pub fn ending(&self) -> Option<&Ending> {
        self.own.ending.as_ref().or(self.given_up.as_ref())
    }

    /// Ends this warden's part, and tells nobody.
    pub fn give_up(&mut self, ending: Ending) {
        self.given_up.get_or_insert(ending);
    }

    /// Whether the ending is only this warden's.
    pub fn has_given_up(&self) -> bool {
        self.own.ending.is_none() && self.given_up.is_some()
    }

    /// Ends the job everywhere.
    pub fn end(&mut self, ending: Ending) {
        self.own.ending.get_or_insert(ending);
    }

    /// Bytes of the job's output that are known to have been shown.
    pub fn shown(&self) -> u64 {
        self.own.shown
    }

    /// Notes that so many have.
    pub fn note_shown(&mut self, bytes: u64) {
        self.own.shown = self.own.shown.max(bytes);
    }

    /// The warden whose output goes through a filter that may still have some of what counts as shown.
    pub fn filtered_at(&self) -> Option<Peer> {
        self.own.filtered_at
    }

    /// Notes that there is one. It must be noted before those bytes are, so that nobody hears only of them.
    pub fn note_filter(&mut self, warden: Option<Peer>) {
        self.own.filtered_at = self.own.filtered_at.or(warden);
    }

    /// Changes whenever the others should be told something at once.
    pub fn news(&self) -> News {
        let Beat { promise, name, vote, shown, ending, .. } = &self.own;
        (*promise, *name, vote.is_some(), *shown, ending.is_some(), self.own.is_running)
    }

    /// To be called once in each [`beat_gap`](super::beat_gap).
    pub fn handle_tick(&mut self, now: Duration) {
        self.advance(now);
        self.find_joiners(now);
        self.owed.extend(self.roles.linked_machines(self.own.from, self.machines));
    }

    /// The next beat to send, and the machine that it is for. To follow every change.
    pub fn poll_beat(&mut self, now: Duration) -> Option<(u16, Beat)> {
        if self.told != self.news() {
            self.told = self.news();
            self.owed.extend(self.roles.linked_machines(self.own.from, self.machines));
        }
        let for_raft = || Some(self.roles.monitors()[self.election.as_ref()?.outbox.first()?.0].machine);
        let machine = for_raft().or(self.owed.first().copied())?;
        self.owed.remove(&machine);
        let mut beat = self.beat_for(machine, now);
        // The hubs tell each other. Each would otherwise be sent the whole incarnation by every member.
        if !self.roles.is_hub(self.own.from) && now < self.entered + self.timeout / 4 {
            beat.current = None;
        }
        Some((machine, beat))
    }

    /// What to send to a machine, so that it knows the incarnation of the notes that follow.
    pub fn beat_for(&mut self, machine: u16, now: Duration) -> Beat {
        self.find_silent(now);
        let place = self.roles.monitors().iter().position(|monitor| monitor.machine == machine);
        let election = self.election.as_mut().zip(place).map(|(it, place)| it.take_messages_for(place));
        let members = self.heard_on(machine).find(|(beat, _)| self.roles.is_member(beat.from));
        let latest = self.heard_on(machine).max_by_key(|(_, came)| came);
        let is_informed = latest.is_some_and(|(beat, _)| beat.name == self.own.name);
        Beat {
            sent: now,
            echo: members.filter(|_| self.own.vote.is_none()).map(|(beat, _)| beat.sent),
            current: self.current.clone().filter(|_| !is_informed),
            is_stranded: self.current.is_some() && !self.hears_majority(),
            healed_links: self.lapses.healed_links,
            vote: self.own.vote.clone().map(|vote| if place.is_some() { vote } else { Arc::default() }),
            election: election.unwrap_or_default(),
            ..self.own.clone()
        }
    }

    /// Takes another warden's beat.
    pub fn handle_beat(&mut self, beat: Beat, now: Duration) {
        if self.gone.contains(&beat.from.machine) {
            return;
        }
        let is_other_job = match (self.own.name, beat.name) {
            (Some((ours, _)), Some((theirs, _))) => ours != theirs,
            // A machine that was cut off may not know that its job has ended, and that this warden is of the next.
            (None, _) => {
                let is_member = beat.current.as_ref().is_some_and(|it| it.place_of(self.own.from).is_some());
                beat.ending.is_some() || beat.is_stranded && !is_member
            }
            _ => false,
        };
        // Raft's messages are not repeated, so they count even in a beat that has been overtaken.
        if !is_other_job
            && !beat.election.is_empty()
            && beat.incarnation() == self.own.incarnation()
            && let Some(election) = self.election()
        {
            beat.election.iter().for_each(|message| election.handle_message(message));
        }
        if is_other_job || self.heard.get(&beat.from).is_some_and(|(last, _)| last.sent > beat.sent) {
            return;
        }
        if beat.from.machine == 0 {
            self.own.promise.get_or_insert(beat.from);
        }
        if let Some(theirs) = &beat.current {
            self.enter(theirs, now);
        }
        if beat.name.is_some() && self.current.is_some() {
            self.note_filter(beat.filtered_at);
            self.note_shown(beat.shown);
            self.own.is_running |= beat.is_running && beat.name == self.own.name;
            beat.ending.iter().for_each(|ending| self.end(ending.clone()));
        }
        self.note_lapses(&beat, now);
        if self.keep(beat, now) {
            self.advance(now);
        }
    }

    /// Makes a beat its sender's last, and tells whether that may bring a successor closer than the next tick would.
    fn keep(&mut self, beat: Beat, now: Duration) -> bool {
        let (from, last) = (beat.from, self.heard.get(&beat.from).map(|(last, _)| last));
        // Beats to a warden fail until it listens. And one that has missed an incarnation may beat to none of its hubs.
        let is_lost =
            !self.roles.are_linked(self.own.from, from) && beat.incarnation() < self.own.incarnation();
        if is_lost || last.is_none() && beat.name.is_none() {
            self.owed.insert(from.machine);
        }
        let is_back = self.silent.binary_search(&from).is_ok();
        if is_back {
            self.next_silence = Duration::ZERO;
        }
        self.has_heard_vote |=
            beat.vote.is_some() && beat.name == self.own.name && self.roles.is_member(from);
        let gist = |beat: &Beat| (beat.promise, beat.vote.is_some());
        let is_news = last.map(gist) != Some(gist(&beat));
        self.heard.insert(from, (beat, now));
        is_news || is_back || self.roles.is_hub(from)
    }

    /// Compares a member's beat with its last.
    fn note_lapses(&mut self, beat: &Beat, now: Duration) {
        if !self.roles.is_member(beat.from) || !self.roles.are_linked(self.own.from, beat.from) {
            return;
        }
        if self.heard.get(&beat.from).is_some_and(|(last, _)| last.healed_links < beat.healed_links) {
            self.lapses.note_healed_link(now);
        }
        self.lapses.note_beat(beat.from, self.gap(beat.from, now), now);
    }

    /// Notes that a machine is out of the job for good. Its beats no longer count, and it is not waited for.
    pub fn note_gone(&mut self, machine: u16) {
        self.gone.insert(machine);
    }

    /// Notes that a machine is being started, which may be beyond the host list, or have been gone.
    pub fn note_coming(&mut self, machine: u16) {
        self.gone.remove(&machine);
        self.machines = self.machines.max(machine + 1);
    }

    /// Whether the workers of the current incarnation are known to have been let run.
    pub fn is_running(&self) -> bool {
        self.own.is_running
    }

    pub(super) fn note_running(&mut self) {
        self.own.is_running = true;
    }

    /// The spares that a successor would have taken in, at the last tick.
    pub(super) fn joiners(&self) -> impl Iterator<Item = Peer> {
        self.joiners.iter().copied().filter(|&peer| self.has_offer_of(peer))
    }

    pub(super) fn has_offer_of(&self, peer: Peer) -> bool {
        self.last_of(peer).is_some_and(|beat| beat.offer.is_some())
    }

    /// A machine that was left out for its links, or more than once, is not worth a restart.
    fn find_joiners(&mut self, now: Duration) {
        for (peer, (_, missed)) in &mut self.drops {
            if self.heard.get(peer).is_none_or(|(_, came)| now >= *came + self.timeout / 4) {
                *missed = now;
            }
        }
        let Some(current) = self.current().filter(|it| it.members[0] == self.own.from) else {
            return self.joiners.clear();
        };
        let is_fit = |(peer, has): &Candidate| {
            has.intent.departure.is_none()
                && current.suspect != Some(*peer)
                && self.drops.get(peer).is_none_or(|&(count, missed)| {
                    count < MAX_DROPS && now >= missed + self.timeout * PROBATION_TIMEOUTS
                })
                && !self.gone.contains(&peer.machine)
                && current.members.iter().all(|it| it.machine != peer.machine)
        };
        self.joiners = self.spares(now).into_iter().filter(is_fit).map(|(peer, _)| peer).collect();
    }

    /// Notes that this warden runs. Time for which it was suspended is nobody's silence: the whole job may have been.
    /// That only delays a successor. Its own lease runs out by the clock, asleep or not.
    pub fn note_awake(&mut self, now: Duration) {
        let slept = now.saturating_sub(std::mem::replace(&mut self.awake, now));
        if slept > LEAST_SLEEP.min(self.timeout / 2) {
            self.heard.values_mut().for_each(|(_, came)| *came = now.min(*came + slept));
            (self.entered, self.next_silence) = (now.min(self.entered + slept), Duration::ZERO);
            self.lacking_since = self.lacking_since.map(|since| now.min(since + slept));
        }
    }

    /// Whether this member must stop, and vote.
    pub fn must_stop(&mut self, now: Duration) -> bool {
        self.find_silent(now);
        self.own.vote.is_some() || self.has_heard_vote || !self.silent.is_empty()
    }

    /// Notes the members that this one's nodes have long tried to reach, and without which they cannot form the job.
    pub fn note_unreached(&mut self, members: Vec<Peer>) {
        self.unreached = members;
    }

    /// Says that this member's workers are dead, and that it will hold just this until there is a successor.
    pub fn vote(&mut self, cause: Option<String>, holding: Holding, now: Duration) {
        let unreached = std::mem::take(&mut self.unreached);
        self.own.vote.get_or_insert(Arc::new(Vote { cause, holding, unreached, ..Vote::default() }));
        self.find_silent(now);
        self.testify(now);
        self.advance(now);
    }

    /// Says that this warden is no member, and that it will hold just this until there is a successor.
    pub fn offer(&mut self, holding: Holding) {
        self.own.offer = Some(holding);
    }

    /// The machines that are being waited for, since they may have a part of the checkpoint that no other has. Only the first
    /// monitor that can be heard names them, and not while they are coming back.
    pub fn awaited(&self, now: Duration) -> Vec<u16> {
        let is_due = !self.awaited.is_empty() && !self.lapses.is_healing(now) && self.turn() == 0;
        self.awaited.iter().filter(|_| is_due).map(|peer| peer.machine).collect()
    }

    /// The rest of its lease, if it has one. No successor can be chosen within that time, unless this warden votes.
    pub fn lease_left(&self, now: Duration) -> Option<Duration> {
        let end = |&monitor: &Peer| match monitor == self.own.from {
            true => Some(now + self.timeout),
            false => Some(self.last_of(monitor)?.echo? + self.timeout.mul_f64(LEASE_SHARE)),
        };
        let mut ends = Vec::from_iter(self.roles.monitors().iter().filter_map(end));
        ends.sort_unstable();
        let end = ends.into_iter().nth_back(self.roles.monitors().len() / 2)?;
        (self.own.vote.is_none() && now < end).then(|| end - now)
    }

    /// The machines that it is linked to, and has not heard lately.
    pub fn missing(&self, now: Duration) -> Vec<u16> {
        let is_heard = |machine| self.heard_on(machine).any(|(_, came)| now < *came + self.timeout);
        self.roles.linked_machines(self.own.from, self.machines).filter(|&it| !is_heard(it)).collect()
    }

    /// Whether most monitors could be heard at the last look, and a majority of the members. One that is no hub takes a
    /// monitor's word for the second.
    pub fn hears_majority(&self) -> bool {
        let Some(current) = self.current() else { return false };
        let is_heard = |peer| self.silent.binary_search(&peer).is_err();
        let vouches = |&it: &Peer| is_heard(it) && self.last_of(it).is_none_or(|beat| !beat.is_stranded);
        self.roles.is_quorum(is_heard)
            && match self.roles.is_hub(self.own.from) {
                true => current.is_majority(current.members.len() - self.silent.len()),
                false => self.roles.monitors().iter().any(vouches),
            }
    }

    /// Whether all that it is linked to, and can hear, know of the job's end.
    pub fn is_end_known(&self, now: Duration) -> bool {
        self.recent(now).all(|beat| beat.ending.is_some() || !self.roles.are_linked(self.own.from, beat.from))
    }

    /// Does what is due.
    fn advance(&mut self, now: Duration) {
        if self.current.is_none() {
            return self.found(now);
        }
        self.find_silent(now);
        let turn = self.turn();
        match &self.own.vote {
            Some(vote) if vote.silent != self.silent || !self.lapses.is_empty() => self.testify(now),
            None if self.election.is_none() => return,
            _ => {}
        }
        let has_turn = self.election().is_some_and(|election| election.take_turn(turn));
        let proposal = if has_turn { self.compose(now) } else { None };
        if let Some(next) = self.election().and_then(|election| election.advance(turn, proposal, now)) {
            self.enter(&Arc::new(next), now);
        }
    }

    /// Renews what its vote says of the others. Its lapses are not urgent, and wait for the next regular beat.
    fn testify(&mut self, now: Duration) {
        let gaps = Vec::from_iter(self.gaps(now));
        let vote = Arc::make_mut(self.own.vote.as_mut().expect("it has voted"));
        if vote.silent != self.silent {
            vote.silent.clone_from(&self.silent);
            self.owed
                .extend(self.roles.monitors().iter().filter(|&&it| it != self.own.from).map(|it| it.machine));
        }
        self.lapses.count(&mut vote.lapses, &gaps, now);
    }

    /// How many monitors come before this one, and are not silent.
    fn turn(&self) -> usize {
        let before = self.roles.monitors().iter().take_while(|&&it| it != self.own.from);
        before.filter(|it| !self.silent.contains(it)).count()
    }

    /// Only a monitor takes part.
    fn election(&mut self) -> Option<&mut Election> {
        let monitors = self.roles.monitors();
        let place = monitors.iter().position(|&monitor| monitor == self.own.from)?;
        Some(self.election.get_or_insert_with(|| Election::new(place, monitors.len())))
    }

    fn found(&mut self, now: Duration) {
        let promised = |machine| {
            let recent = self.heard_on(machine).filter(|(_, came)| now < *came + self.timeout);
            let mut beats = recent.map(|(beat, _)| beat).chain([&self.own]);
            beats
                .find(|beat| beat.from.machine == machine && beat.promise == Some(self.own.from))
                .map(|beat| beat.from)
        };
        if let Some(members) = (0..self.machines).map(promised).collect() {
            self.enter(&Arc::new(Incarnation::first(members)), now);
        }
    }

    fn enter(&mut self, incarnation: &Arc<Incarnation>, now: Duration) {
        if self.current().is_none_or(|current| current.number < incarnation.number) {
            (self.current, self.own.vote, self.own.offer) = (Some(incarnation.clone()), None, None);
            self.own.name = Some((incarnation.founder, incarnation.number));
            (self.entered, self.election, self.unreached) = (now, None, Vec::new());
            (self.lacking_since, self.awaited) = (None, BTreeSet::new());
            self.lapses.end_healing();
            self.own.is_running = false;
            self.own.promise = Some(incarnation.founder);
            let joiners = incarnation.regrouping.iter().flat_map(|it| &it.joiners);
            let lost = incarnation.silent.iter().filter(|_| incarnation.regrouping.is_none());
            for &peer in lost.chain(joiners.filter(|&&it| incarnation.place_of(it).is_none())) {
                let earlier = self.drops.get(&peer).map_or(0, |it| it.0);
                self.drops.insert(peer, (earlier + 1, now));
            }
            // The time since a beat on a link that was not in use is no lapse.
            let earlier = std::mem::replace(&mut self.roles, Roles::of(incarnation));
            let was_linked = |peer| earlier.are_linked(self.own.from, peer);
            self.heard.retain(|&peer, (_, came)| now < *came + self.timeout && was_linked(peer));
            (self.silent, self.next_silence, self.has_heard_vote) = Default::default();
        }
    }

    /// The successor, once no member can be running any more, and there is no better one to wait for.
    fn compose(&mut self, now: Duration) -> Option<Incarnation> {
        self.awaited.clear();
        // The last copy of a share may be behind a link that fails every restart, and yet be mended in time.
        if self.current()?.is_among_last_tries()
            && self.lapses.is_flapping(now)
            && now < self.entered + STRANDED_PATIENCE
        {
            return None;
        }
        let selection = Selection::new(self.current()?, &self.roles, self.votes().collect(), self.timeout)?;
        let machines = selection.machines(&self.spares(now))?;
        if machines.iter().any(|&(peer, _)| self.is_falling_silent(peer, now)) {
            return None;
        }
        let (is_whole, mut absent) = (selection.is_whole(&machines), selection.absent(&machines));
        absent.retain(|&peer| self.may_come_back(peer, now));
        planted::bug!(AbsentHolderGivenUp if !is_whole => return Some(selection.successor(&machines, self.copies)));
        let is_healing = self.lapses.is_healing(now);
        planted::bug!(FirstMajorityGoesOn => let is_healing = false);
        if is_whole || absent.is_empty() {
            let is_hasty = is_healing && self.members().iter().any(|it| absent.contains(it));
            return (!is_hasty).then(|| selection.successor(&machines, self.copies));
        }
        let since = self.lacking_since.unwrap_or(now);
        if now < since + STRANDED_PATIENCE || is_healing {
            (self.lacking_since, self.awaited) = (Some(since), absent);
            return None;
        }
        let next = selection.successor(&machines, self.copies);
        let patience = STRANDED_PATIENCE.as_secs();
        let obstacle =
            next.obstacle.map(|it| format!("{it}, and no machine came back with one in {patience} s"));
        Some(Incarnation { obstacle, ..next })
    }

    /// Whether a member may have been lost since it voted, as when a rack's machines die one after another. The other monitors
    /// will soon say. Until then it would be kept, perhaps in place of the first to have missed it.
    fn is_falling_silent(&self, peer: Peer, now: Duration) -> bool {
        let is_doubtful = (self.timeout / 2..self.timeout * 3 / 2).contains(&self.gap(peer, now));
        is_doubtful && peer != self.own.from && self.roles.is_member(peer)
    }

    /// Those that have just been heard, the latest first.
    fn spares(&self, now: Duration) -> Vec<Candidate<'_>> {
        let is_fresh =
            |(beat, came): &&(Beat, Duration)| beat.name == self.own.name && now < *came + self.timeout / 2;
        let mut fresh = Vec::from_iter(self.heard.values().filter(is_fresh));
        fresh.sort_by_key(|(_, came)| std::cmp::Reverse(*came));
        fresh.into_iter().filter_map(|(beat, _)| Some((beat.from, beat.offer.as_ref()?))).collect()
    }

    /// A warden has died if another speaks in its place.
    fn may_come_back(&self, peer: Peer, now: Duration) -> bool {
        let recent = self.heard_on(peer.machine).filter(|(_, came)| now < *came + self.timeout);
        let speakers = Vec::from_iter(recent.map(|(beat, _)| beat.from));
        !self.gone.contains(&peer.machine) && (speakers.is_empty() || speakers.contains(&peer))
    }

    fn members(&self) -> &[Peer] {
        self.current().map_or(&[], |current| &current.members)
    }

    /// The last beat of each of a machine's wardens, and when it came.
    fn heard_on(&self, machine: u16) -> impl Iterator<Item = &(Beat, Duration)> {
        let onwards = self.heard.range(Peer { machine, ..Peer::default() }..);
        onwards.take_while(move |(peer, _)| peer.machine == machine).map(|(_, heard)| heard)
    }

    fn recent(&self, now: Duration) -> impl Iterator<Item = &Beat> {
        self.heard.values().filter(move |(_, came)| now < *came + self.timeout).map(|(beat, _)| beat)
    }

    /// The last beat of a warden, which may be this one, if that was sent in the current incarnation.
    fn last_of(&self, peer: Peer) -> Option<&Beat> {
        let last = if peer == self.own.from { &self.own } else { &self.heard.get(&peer)?.0 };
        (last.incarnation() == self.own.incarnation()).then_some(last)
    }

    fn votes(&self) -> impl Iterator<Item = (Peer, &Vote)> {
        self.members().iter().filter_map(|&member| Some((member, self.last_of(member)?.vote.as_deref()?)))
    }

    /// The time since a member's last beat.
    fn gap(&self, peer: Peer, now: Duration) -> Duration {
        now.saturating_sub(self.heard.get(&peer).map_or(self.entered, |(_, came)| *came))
    }

    /// That of each member that it is linked to.
    fn gaps(&self, now: Duration) -> impl Iterator<Item = (Peer, Duration)> {
        self.roles.linked_members(self.own.from).map(move |peer| (peer, self.gap(peer, now)))
    }

    fn find_silent(&mut self, now: Duration) {
        if now < self.next_silence {
            return;
        }
        let age = now.saturating_sub(self.entered);
        let (mut silent, heard): (Vec<_>, Vec<_>) =
            self.gaps(now).map(|(peer, gap)| (peer, gap.min(age))).partition(|&(_, gap)| gap >= self.timeout);
        silent.sort_unstable();
        self.silent = silent.into_iter().map(|(peer, _)| peer).collect();
        self.next_silence = now + self.timeout - heard.iter().map(|&(_, gap)| gap).max().unwrap_or_default();
    }
}
