//! How wardens find that an incarnation has failed, and compose the next for the members' [`Election`].
//!
//! There is one message, the [`Beat`], which is repeated. So any may be lost.
//!
//! Why it is safe. Raft chooses one successor among those that are proposed. A member *votes* only after
//! it has killed its workers, and from then on it confirms no checkpoint and renews no lease. A successor is composed
//! from the votes of a majority, so it starts from any checkpoint that all had confirmed. And it is composed only when
//! each member has voted, or has been silent at a majority for longer than a lease lasts. With a
//! [witness](super::witness), half of the members will do for a majority.
//!
//! Silence does not tell a death from an outage. So a successor that lacks a part of the checkpoint, and would end the job,
//! is put off while a machine that may hold that part may come back, for up to [`STRANDED_PATIENCE`]. After that, one that
//! is cut off gives up too. And nobody is left out while links are coming back.

use super::election::Election;
use super::lapses::Lapses;
use super::selection::{Candidate, Selection, Tie, Vote};
use super::witness::Nomination;
use super::{Holding, Incarnation, Peer};
use crate::membership::STRANDED_PATIENCE;
use crate::types::job::Ending;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The part of the failure timeout for which a lease lasts, so that clocks may run at different rates.
const LEASE_SHARE: f64 = 0.8;
/// A warden looks at its state many times in each failure timeout, and at least four times in this time, unless it is
/// suspended.
const LEAST_SLEEP: Duration = Duration::from_secs(1);

/// What a warden tells every other, several times in each failure timeout.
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
    current: Option<Incarnation>,
    /// Whether the sender hears too few members to go on.
    is_stranded: bool,
    /// As in [`Lapses`]. A member that has heard everyone all along learns from it that the network is healing.
    healed_links: u64,
    vote: Option<Vote>,
    nomination: Option<Nomination>,
    /// What the sender holds, if it is a spare.
    offer: Option<Holding>,
    /// Bytes of the job's output that are known to have been shown.
    shown: u64,
    /// The warden whose output goes through a filter that may still have some of those.
    filtered_at: Option<Peer>,
    /// So many of those may have been shown twice.
    repeats: u64,
    ending: Option<Ending>,
    /// Raft's messages for the receiver.
    election: Vec<Vec<u8>>,
}

impl Beat {
    /// Whether it tells of a job that goes on, and of which `peer` is no member.
    pub fn runs_without(&self, peer: Peer) -> bool {
        self.ending.is_none()
            && !self.is_stranded
            && self.current.as_ref().is_some_and(|it| it.place_of(peer).is_none())
    }

    /// The number of the incarnation in which it was sent.
    pub fn incarnation(&self) -> Option<u32> {
        self.name.map(|(_, number)| number)
    }
}

/// One warden's side.
#[derive(Default)]
pub struct Agreement {
    own: Beat,
    current: Option<Incarnation>,
    machines: u16,
    copies: usize,
    timeout: Duration,
    /// The last beat of each, and when it came.
    heard: BTreeMap<Peer, (Beat, Duration)>,
    /// When the current incarnation was learned of.
    entered: Duration,
    /// When this warden was last known to run.
    awake: Duration,
    /// From this member's vote, or its first message of Raft's, until there is a successor.
    election: Option<Election>,
    /// For this member's [`Vote`].
    unreached: Vec<Peer>,
    lapses: Lapses,
    /// The machines that are known never to come back.
    gone: BTreeSet<u16>,
    /// Those among them that have come after all, and are heard once the job has formed.
    late: BTreeSet<u16>,
    /// Whether the job is to go on from its machines' disks.
    pub(super) is_resuming: bool,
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
        self.current.as_ref()
    }

    /// The one warden that may count this one into a first incarnation.
    #[cfg(test)]
    pub(super) fn promise(&self) -> Option<Peer> {
        self.own.promise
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

    /// Notes that so many bytes have been shown, and whose filter may have kept some of them.
    pub fn note_filtered(&mut self, bytes: u64, filtered_at: Option<Peer>) {
        if bytes > self.own.shown {
            (self.own.shown, self.own.filtered_at) = (bytes, filtered_at);
        }
    }

    /// The count of the bytes of output that may have been shown twice.
    pub(super) fn repeats(&mut self) -> &mut u64 {
        &mut self.own.repeats
    }

    /// Changes whenever the others should be told something at once.
    pub fn news(&self) -> impl PartialEq + use<> {
        let Beat { promise, name, vote, nomination, shown, ending, .. } = &self.own;
        // The first beats to a warden fail if it does not listen yet, and the founder hears when it does.
        let listeners =
            if name.is_none() && self.is_first(self.own.from.machine) { self.heard.len() } else { 0 };
        let silent = vote.as_ref().map(|it| it.silent.clone());
        (*promise, *name, silent, *nomination, *shown, ending.is_some(), listeners)
    }

    /// The machines that should have a beat at once, news or not, for the sake of Raft's messages.
    pub fn receivers(&self) -> impl Iterator<Item = u16> {
        let outbox = self.election.iter().flat_map(|it| &it.outbox);
        outbox.filter_map(|&(place, _)| Some(self.voters().nth(place)?.machine))
    }

    /// What to send to a machine.
    pub fn beat_for(&mut self, machine: u16, now: Duration) -> Beat {
        let place = self.members().iter().position(|member| member.machine == machine);
        let last = match place {
            Some(place) if self.own.vote.is_none() => self.heard.get(&self.members()[place]),
            _ => None,
        };
        let echo = last.map(|(beat, _)| beat.sent);
        let seat = self.election.as_ref().and_then(|_| self.voters().position(|it| it.machine == machine));
        let election = self.election.as_mut().zip(seat).map(|(it, seat)| it.take_messages_for(seat));
        let latest =
            self.heard.values().filter(|(beat, _)| beat.from.machine == machine).max_by_key(|it| it.1);
        let current = if latest.is_some_and(|(beat, _)| beat.name == self.own.name) {
            None
        } else {
            self.current.clone()
        };
        let is_stranded = self.current.is_some() && !self.hears_majority(now);
        Beat {
            sent: now,
            echo,
            current,
            is_stranded,
            healed_links: self.lapses.healed_links,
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
            && self.voters().any(|it| it == beat.from)
            && let Some(election) = self.join_election(&beat)
        {
            beat.election.iter().for_each(|message| election.handle_message(message));
        }
        if is_other_job || self.heard.get(&beat.from).is_some_and(|(last, _)| last.sent > beat.sent) {
            return;
        }
        if self.is_first(beat.from.machine) {
            self.own.promise.get_or_insert(beat.from);
        }
        if let Some(theirs) = &beat.current {
            self.enter(theirs, now);
        }
        if beat.name.is_some() && self.current.is_some() {
            self.note_filtered(beat.shown, beat.filtered_at);
            self.own.repeats = self.own.repeats.max(beat.repeats);
            beat.ending.iter().for_each(|ending| self.end(ending.clone()));
        }
        self.note_lapses(&beat, now);
        self.heard.insert(beat.from, (beat, now));
        self.advance(now);
    }

    /// Compares a voter's beat with its last.
    fn note_lapses(&mut self, beat: &Beat, now: Duration) {
        if !self.voters().any(|it| it == beat.from) {
            return;
        }
        // A warden that has only now learned of the incarnation has no last, and has seen no gap either.
        if self.heard.get(&beat.from).map_or(0, |(last, _)| last.healed_links) < beat.healed_links {
            self.lapses.note_healed_link(now);
        }
        self.lapses.note_beat(beat.from, self.gap(beat.from, now), now);
    }

    /// Notes that a machine is out of the job for good. Its beats no longer count, and it is not waited for.
    pub fn note_gone(&mut self, machine: u16) {
        self.gone.insert(machine);
        self.late.remove(&machine);
        if self.is_first(self.own.from.machine) {
            self.own.promise.get_or_insert(self.own.from);
        }
    }

    /// Notes that a machine which the job was to start without has come. The promises have been given, so it can only be a spare.
    pub fn note_late(&mut self, machine: u16) {
        match self.current {
            Some(_) => self.gone.remove(&machine),
            None => self.late.insert(machine),
        };
    }

    /// Whether a job may form without so many of its machines. One that resumes may lack only one, since two may be all that
    /// were left of the job, and the disks of the rest be out of date.
    pub fn may_form_without(absent: usize, machines: u16, is_resuming: bool) -> bool {
        2 * absent < machines.into() && (absent <= 1 || !is_resuming)
    }

    /// Notes that this warden runs. Time for which it was suspended is nobody's silence: the whole job may have been.
    /// That only delays a successor. Its own lease runs out by the clock, asleep or not.
    pub fn note_awake(&mut self, now: Duration) {
        let slept = now.saturating_sub(std::mem::replace(&mut self.awake, now));
        if slept > LEAST_SLEEP.min(self.timeout / 2) {
            self.heard.values_mut().for_each(|(_, came)| *came = now.min(*came + slept));
            self.entered = now.min(self.entered + slept);
            self.lacking_since = self.lacking_since.map(|since| now.min(since + slept));
        }
    }

    /// Whether this member must stop, and vote.
    pub fn must_stop(&self, now: Duration) -> bool {
        self.votes().next().is_some() || !self.silent(now).is_empty()
    }

    /// Notes the members that this one's nodes have long tried to reach, and without which they cannot form the job.
    pub fn note_unreached(&mut self, members: Vec<Peer>) {
        self.unreached = members;
    }

    /// Says that this member's workers are dead, and that it will hold just this until there is a successor.
    pub fn vote(&mut self, cause: Option<String>, holding: Holding, now: Duration) {
        let unreached = std::mem::take(&mut self.unreached);
        self.own.vote.get_or_insert(Vote { cause, holding, unreached, ..Vote::default() });
        self.testify(now);
        self.advance(now);
    }

    /// Says that this warden is no member, and that it will hold just this until there is a successor.
    pub fn offer(&mut self, holding: Holding) {
        self.own.offer = Some(holding);
    }

    /// Renews what a spare's offer says of the memory that its machine has to spare. A member's `room` is not asked.
    pub fn renew_offer(&mut self, room: impl FnOnce() -> u64) {
        planted::bug!(SparesRoomIgnored => return);
        if let Some(offer) = &mut self.own.offer {
            offer.room = Some(room());
        }
    }

    /// The machines that are being waited for, since they may have a part of the checkpoint that no other has. Only the first
    /// member that can be heard names them, and not while they are coming back.
    pub fn awaited(&self, now: Duration) -> Vec<u16> {
        let is_due =
            !self.awaited.is_empty() && !self.lapses.is_healing(now) && self.turn(&self.silent(now)) == 0;
        self.awaited.iter().filter(|_| is_due).map(|peer| peer.machine).collect()
    }

    /// The rest of its lease, if it has one. No successor can be chosen within that time, unless this warden votes.
    pub fn lease_left(&self, now: Duration) -> Option<Duration> {
        let others = self.colleagues().filter(|beat| beat.from != self.own.from);
        let mut ends: Vec<_> =
            others.filter_map(|beat| Some(beat.echo? + self.timeout.mul_f64(LEASE_SHARE))).collect();
        ends.push(now + self.timeout);
        ends.sort_unstable();
        let (_, end) = (1..).zip(ends.into_iter().rev()).find(|&(count, _)| self.is_majority(count))?;
        (self.own.vote.is_none() && now < end).then(|| end - now)
    }

    /// The machines that have not been heard lately.
    pub fn missing(&self, now: Duration) -> Vec<u16> {
        let is_heard = |machine| {
            machine == self.own.from.machine || self.recent(now).any(|it| it.from.machine == machine)
        };
        (0..self.machines).filter(|&machine| !is_heard(machine)).collect()
    }

    /// Whether a majority of the members can be heard, or half of them and the witness.
    pub fn hears_majority(&self, now: Duration) -> bool {
        let witness = self.witness().filter(|&it| it == self.own.from || self.gap(it, now) < self.timeout);
        let heard = self.members().len() - self.silent(now).len() + usize::from(witness.is_some());
        self.current().is_some() && self.is_majority(heard)
    }

    /// Whether a majority may be heard again, given which machines are known to have no warden.
    pub fn may_regain_majority(&self, has_no_warden: impl Fn(u16) -> bool, now: Duration) -> bool {
        let may_live = |peer: &Peer| {
            *peer == self.own.from || self.may_come_back(*peer, now) && !has_no_warden(peer.machine)
        };
        self.is_majority(self.voters().filter(may_live).count())
    }

    /// The spare that breaks a tie, once every member is known to have nominated it.
    pub fn witness(&self) -> Option<Peer> {
        let nomination = self.colleagues().next()?.nomination?;
        let count = self.colleagues().filter(|beat| beat.nomination == Some(nomination)).count();
        (count == self.members().len()).then_some(nomination.spare)
    }

    /// Whether all who can be heard know of the job's end.
    pub fn is_end_known(&self, now: Duration) -> bool {
        self.recent(now).all(|beat| beat.ending.is_some())
    }

    /// Does what is due.
    pub fn advance(&mut self, now: Duration) {
        if self.current.is_none() {
            return self.found(now);
        }
        self.nominate(now);
        let silent = self.silent(now);
        let turn = self.turn(&silent);
        match &self.own.vote {
            Some(vote) if vote.silent != silent || !self.lapses.is_empty() => self.testify(now),
            None if self.election.is_none() => return,
            _ => {}
        }
        let has_turn = self.is_member() && self.election().is_some_and(|election| election.take_turn(turn));
        let proposal = if has_turn { self.compose(now) } else { None };
        if let Some(next) = self.election().and_then(|election| election.advance(turn, proposal, now)) {
            self.enter(&next, now);
        }
        let seated = self.voters().count();
        self.election.iter_mut().for_each(|it| it.outbox.retain(|&(place, _)| place < seated));
    }

    /// Names the spare that this member would have as the witness, for as long as it may still change its mind.
    fn nominate(&mut self, now: Duration) {
        let members = self.members();
        let is_bound = self.own.vote.is_some() || self.election.is_some();
        if is_bound || !self.is_member() || !members.len().is_multiple_of(2) {
            return;
        }
        if members[0] != self.own.from {
            let first = self.colleagues().find(|beat| beat.from == members[0]);
            self.own.nomination = first.and_then(|beat| beat.nomination);
        } else if self.gaps(now).all(|(_, gap)| gap < self.timeout / 2) {
            // A new nomination unseats the witness until all have repeated it, which a member that has died never does.
            let mut spares = Vec::from_iter(self.spares(now).into_iter().map(|(spare, _)| spare));
            spares.retain(|spare| members.iter().all(|it| it.machine != spare.machine));
            self.own.nomination = Nomination::renew(self.own.nomination, &spares);
        }
    }

    /// Renews what its vote says of the others. Its lapses are no [news](Self::news), and wait for the next regular beat.
    fn testify(&mut self, now: Duration) {
        let (silent, gaps) = (self.silent(now), Vec::from_iter(self.gaps(now)));
        let vote = self.own.vote.as_mut().expect("it has voted");
        vote.silent = silent;
        self.lapses.count(&mut vote.lapses, &gaps, now);
    }

    /// How many members come before this one, and are not `silent`.
    fn turn(&self, silent: &[Peer]) -> usize {
        self.members().iter().take_while(|&&it| it != self.own.from).filter(|it| !silent.contains(it)).count()
    }

    /// A member may begin it, and the witness may only join it.
    fn election(&mut self) -> Option<&mut Election> {
        if let Some(place) = self.current()?.place_of(self.own.from) {
            let members = self.members().len();
            self.election.get_or_insert_with(|| Election::new(place, members));
        }
        self.election.as_mut()
    }

    /// The election for which a beat has messages, unless they are for an earlier warden of this machine.
    fn join_election(&mut self, beat: &Beat) -> Option<&mut Election> {
        if beat.nomination.is_some_and(|it| it.spare == self.own.from) {
            let members = self.members().len();
            self.election.get_or_insert_with(|| Election::new(members, members));
        }
        self.election()
    }

    fn found(&mut self, now: Duration) {
        let promised = |machine| {
            let mut beats = self.recent(now).chain([&self.own]);
            beats
                .find(|beat| beat.from.machine == machine && beat.promise == Some(self.own.from))
                .map(|beat| beat.from)
        };
        if Self::may_form_without(self.gone.len(), self.machines, self.is_resuming)
            && let Some(members) =
                (0..self.machines).filter(|it| !self.gone.contains(it)).map(promised).collect()
        {
            self.enter(&Incarnation::first(members), now);
        }
    }

    /// Whether a machine is the one to found the job. Each warden promises only once, so two cannot both have a majority.
    fn is_first(&self, machine: u16) -> bool {
        (0..machine).all(|it| self.gone.contains(&it))
    }

    fn enter(&mut self, incarnation: &Incarnation, now: Duration) {
        if self.current().is_none_or(|current| current.number < incarnation.number) {
            (self.current, self.own.vote, self.own.offer) = (Some(incarnation.clone()), None, None);
            self.own.name = Some((incarnation.founder, incarnation.number));
            (self.entered, self.election, self.unreached) = (now, None, Vec::new());
            (self.lacking_since, self.awaited, self.own.nomination) = (None, BTreeSet::new(), None);
            self.lapses.end_healing();
            self.gone = &self.gone - &std::mem::take(&mut self.late);
            self.own.promise = Some(incarnation.founder);
            self.heard.retain(|_, (_, came)| now < *came + self.timeout);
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
        let (selection, machines) = self.select(now)?;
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

    /// The witness counts only if the members cannot do without it.
    fn select(&self, now: Duration) -> Option<(Selection<'_>, Vec<Candidate<'_>>)> {
        let spares = self.spares(now);
        let select = |tie| {
            let selection = Selection::new(self.current()?, self.votes().collect(), tie, self.timeout)?;
            selection.machines(&spares).map(|machines| (selection, machines))
        };
        select(None).or_else(|| {
            let witness = self.witness().filter(|&it| spares.iter().any(|(spare, _)| *spare == it))?;
            let stranded = self.colleagues().filter(|beat| beat.is_stranded).map(|beat| beat.from);
            select(Some(Tie { witness, cut_off: stranded.chain(self.silent(now)).collect() }))
        })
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
        let speakers =
            Vec::from_iter(self.recent(now).map(|it| it.from).filter(|it| it.machine == peer.machine));
        !self.gone.contains(&peer.machine) && (speakers.is_empty() || speakers.contains(&peer))
    }

    fn members(&self) -> &[Peer] {
        self.current().map_or(&[], |current| &current.members)
    }

    fn is_member(&self) -> bool {
        self.members().contains(&self.own.from)
    }

    /// Those that take part in the election, by their places in it.
    fn voters(&self) -> impl Iterator<Item = Peer> {
        self.members().iter().copied().chain(std::iter::once_with(|| self.witness()).flatten())
    }

    fn is_majority(&self, count: usize) -> bool {
        self.current().is_none_or(|current| current.is_majority(count))
    }

    fn recent(&self, now: Duration) -> impl Iterator<Item = &Beat> {
        self.heard.values().filter(move |(_, came)| now < *came + self.timeout).map(|(beat, _)| beat)
    }

    /// The last beats of the members, this one included, that were sent in the current incarnation.
    fn colleagues(&self) -> impl Iterator<Item = &Beat> {
        let last = |peer: &Peer| {
            if *peer == self.own.from { Some(&self.own) } else { Some(&self.heard.get(peer)?.0) }
        };
        self.members().iter().filter_map(last).filter(|beat| beat.incarnation() == self.own.incarnation())
    }

    fn votes(&self) -> impl Iterator<Item = (Peer, &Vote)> {
        self.colleagues().filter_map(|beat| Some((beat.from, beat.vote.as_ref()?)))
    }

    /// The time since a member's last beat.
    fn gap(&self, peer: Peer, now: Duration) -> Duration {
        now.saturating_sub(self.heard.get(&peer).map_or(self.entered, |(_, came)| *came))
    }

    /// That of each other member.
    fn gaps(&self, now: Duration) -> impl Iterator<Item = (Peer, Duration)> {
        let others = self.members().iter().filter(|&&peer| peer != self.own.from);
        others.map(move |&peer| (peer, self.gap(peer, now)))
    }

    fn silent(&self, now: Duration) -> Vec<Peer> {
        let age = now.saturating_sub(self.entered);
        self.gaps(now).filter(|&(_, gap)| gap.min(age) >= self.timeout).map(|(peer, _)| peer).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Only the founder has entered the first incarnation when the whole network fails.
    #[test]
    fn a_member_that_learns_of_the_job_after_an_outage_knows_that_links_are_coming_back() {
        let (timeout, later) = (Duration::from_secs(1), Duration::from_secs(7));
        let mut wardens =
            [0, 1, 2].map(|machine| Agreement::new(Peer { machine, ..Peer::default() }, 3, 2, timeout));
        let mut pass = |from: usize, to: usize, now| {
            let beat = wardens[from].beat_for(to as u16, now);
            wardens[to].handle_beat(beat, now);
        };
        [(0, 1), (0, 2), (1, 0), (2, 0)].into_iter().for_each(|(from, to)| pass(from, to, Duration::ZERO));
        pass(1, 0, later);
        pass(0, 1, later);
        assert!(wardens[1].current().is_some() && wardens[1].lapses.is_healing(later));
    }
}
