//! How wardens find that an incarnation has failed, and compose the next for the members' [`Election`].
//!
//! There is one message, the [`Beat`]. It passes between a few [monitors](super::audience) and everyone else.
//!
//! Why it is safe. Raft chooses one successor among those that are proposed. A member *votes* only after
//! it has killed its workers, and from then on it confirms no checkpoint and renews no lease. A successor is composed
//! from the votes of a majority, so it starts from any checkpoint that all had confirmed. And it is composed only when
//! each member has voted, or its lease has run out. A monitor has its lease from a majority of the members, so that has run out once
//! it has been silent at a majority for longer than a lease lasts. Any other member has its lease from one monitor, for no longer
//! than the monitor's own. With a [witness](super::witness), half of the members will do for a majority.
//!
//! Silence does not tell a death from an outage. So a successor that lacks a part of the checkpoint, and would end the job,
//! is put off while a machine that may hold that part may come back, for up to [`STRANDED_PATIENCE`]. After that, one that
//! is cut off gives up too. And nobody is left out while links are coming back.

mod sending;

use super::audience::{Audience, Post};
use super::election::Election;
use super::lapses::Lapses;
use super::packed::Packed;
use super::selection::{Candidate, MAX_VOTES_AGE, Selection, Tie, Vote, Watch};
use super::witness::Nomination;
use super::{Beat, CheckpointId, Holding, Incarnation, Peer, Ranking};
use crate::membership::STRANDED_PATIENCE;
use crate::types::job::Ending;
use sending::Sending;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// The part of the failure timeout for which a lease lasts, so that clocks may run at different rates.
const LEASE_SHARE: f64 = 0.8;
/// A warden looks at its state many times in each failure timeout, and at least four times in this time, unless it is
/// suspended.
const LEAST_SLEEP: Duration = Duration::from_secs(1);
/// So many restarts in a row that lose no machine follow a broken connection at once.
const HASTY_RESTARTS: u8 = 3;
/// The most machines that a beat names as missing.
const MAX_MISSING: usize = 16;

/// One warden's side.
#[derive(Default)]
pub struct Agreement {
    own: Beat,
    current: Option<Arc<Incarnation>>,
    /// Its members' places.
    places: BTreeMap<Peer, usize>,
    audience: Audience,
    sending: Sending,
    copies: usize,
    timeout: Duration,
    /// For how long it lets its workers run beside a silent member, if the job could not go on without that one anyway.
    pub patience: Duration,
    /// The last beat of each, and when it came.
    heard: BTreeMap<Peer, (Beat, Duration)>,
    /// This member's, and those that have been sent to it. Each has the number of its changes.
    votes: BTreeMap<Peer, (u32, Vote)>,
    /// When this member voted.
    voted: Duration,
    /// The end of its lease.
    lease: Duration,
    /// No member can be silent before this time.
    calm_until: Duration,
    witness: Option<Peer>,
    /// The machines that have no warden, as far as the network tells.
    refusals: BTreeSet<u16>,
    /// When the current incarnation was learned of.
    entered: Duration,
    /// When this warden was last known to run.
    awake: Duration,
    /// From this member's vote, or its first message of Raft's, until there is a successor.
    election: Option<Election>,
    /// For this member's [`Vote`].
    unreached: Vec<Peer>,
    has_broken_link: bool,
    lapses: Lapses,
    /// The machines that are known never to come back.
    gone: BTreeSet<u16>,
    /// Those among them that have come after all, and are heard once the job has formed.
    late: BTreeSet<u16>,
    /// Whether the job is to go on from its machines' disks.
    pub(super) is_resuming: bool,
    /// Whether the job is known to have begun before this warden was started.
    is_newcomer: bool,
    /// When this member first found a part of the checkpoint missing, and the machines that may have it.
    lacking_since: Option<Duration>,
    awaited: BTreeSet<Peer>,
    /// How this warden ends, if the job may go on without it.
    given_up: Option<Ending>,
}

impl Agreement {
    /// A warden that has just started, at time zero. It cannot know whether the job has begun.
    pub fn new(me: Peer, ranking: Ranking, copies: usize, timeout: Duration) -> Self {
        let promise = (me.machine == 0).then_some(me);
        let (own, audience) =
            (Beat { from: me, promise, ..Beat::default() }, Audience::new(me, ranking, timeout));
        Self { own, audience, copies, timeout, lapses: Lapses::new(timeout), ..Self::default() }
    }

    /// The latest incarnation that is known to have been chosen.
    pub fn current(&self) -> Option<&Incarnation> {
        self.current.as_deref()
    }

    /// The same, to keep.
    pub(super) fn shared_current(&self) -> Option<Arc<Incarnation>> {
        self.current.clone()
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

    /// Notes that the job has begun already. Newcomers that outlive its members must not begin it again, on top of its files.
    pub fn note_begun(&mut self) {
        self.is_newcomer = true;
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

    /// The last incarnation whose workers are known to have run.
    pub fn running(&self) -> Option<u32> {
        self.own.running
    }

    /// Notes that those of the current one do.
    pub(super) fn note_running(&mut self) {
        self.own.running = self.own.incarnation();
    }

    /// The count of the bytes of output that may have been shown twice.
    pub(super) fn repeats(&mut self) -> &mut u64 {
        &mut self.own.repeats
    }

    /// Takes another warden's beat.
    pub fn handle_beat(&mut self, mut beat: Beat, now: Duration) {
        if self.gone.contains(&beat.from.machine) || self.is_of_other_job(&beat) {
            return;
        }
        // Raft's messages and the incarnation may not be repeated, so they count even in a beat that has been overtaken.
        let messages = std::mem::take(&mut beat.election);
        if !messages.is_empty()
            && beat.incarnation() == self.own.incarnation()
            && self.seat_of(beat.from).is_some()
            && let Some(election) = self.join_election(&beat)
        {
            messages.iter().for_each(|message| election.handle_message(message));
        }
        if self.is_first(beat.from.machine) {
            self.own.promise.get_or_insert(beat.from);
        }
        if beat.incarnation() > self.own.incarnation()
            && let Some(theirs) = beat.current.as_ref().and_then(Packed::unpack)
        {
            self.enter(theirs, now);
        }
        if self.heard.get(&beat.from).is_some_and(|(last, _)| last.sent > beat.sent) {
            return;
        }
        if beat.name.is_some() && self.current.is_some() {
            self.note_filtered(beat.shown, beat.filtered_at);
            self.own.repeats = self.own.repeats.max(beat.repeats);
            self.own.running = self.own.running.max(beat.running);
            beat.ending.iter().for_each(|ending| self.end(ending.clone()));
        }
        if beat.name.is_some() && beat.name == self.own.name {
            self.handle_colleagues(&beat, now);
        }
        // The first beats to a warden fail if it does not listen yet, and the founder hears when it does.
        let is_new = self.current.is_none()
            && self.is_first(self.own.from.machine)
            && !self.heard.contains_key(&beat.from);
        if beat.wants_answer && self.audience.note_asker(beat.from.machine, now) || is_new {
            self.sending.answer(beat.from.machine);
        }
        self.note_lapses(&beat, now);
        self.heard.insert(beat.from, (Beat { current: None, vote: None, ..beat }, now));
        self.advance_soon(now);
    }

    fn is_of_other_job(&self, beat: &Beat) -> bool {
        match (self.own.name, beat.name) {
            (Some((ours, _)), Some((theirs, _))) => ours != theirs,
            // A machine that was cut off may not know that its job has ended, and that this warden is of the next.
            (None, _) => {
                beat.ending.is_some() || beat.is_stranded && beat.has_member(self.own.from) != Some(true)
            }
            _ => false,
        }
    }

    /// Takes a beat that was sent in the current incarnation.
    fn handle_colleagues(&mut self, beat: &Beat, now: Duration) {
        self.own.has_failed |= beat.has_failed;
        self.note_barred(beat.barred_in);
        if let Some((changes, vote)) = beat.vote.as_ref().filter(|_| self.places.contains_key(&beat.from))
            && self.votes.get(&beat.from).is_none_or(|known| known.0 < *changes)
            && let Some(mut vote) = vote.unpack()
        {
            // This list is as long as the job is large, and nearly all votes have the same.
            let (own, savers) =
                (self.votes.first_key_value().map(|it| &it.1.1.holding), &mut vote.holding.savers);
            own.filter(|it| it.savers == *savers).inspect(|it| savers.clone_from(&it.savers));
            self.votes.insert(beat.from, (*changes, vote));
        }
        if let Some((echo, grant)) = beat.echo.zip(beat.grant).filter(|_| !self.is_monitor()) {
            planted::bug!(GrantOutlastsMonitorsLease => let grant = self.timeout.mul_f64(LEASE_SHARE));
            self.lease = self.lease.max(echo + grant);
        }
        if let Some(post) = beat.post {
            self.own.is_hopeless = beat.is_hopeless;
            if !beat.is_stranded {
                self.audience.note_cover(post, now);
            }
        }
    }

    /// Compares the beat of a voter that it watches with its last.
    fn note_lapses(&mut self, beat: &Beat, now: Duration) {
        if self.seat_of(beat.from).and(self.audience.watches(beat.from)).is_none() {
            return;
        }
        // A warden that has only now learned of the incarnation has no last, and has seen no gap either.
        if self.heard.get(&beat.from).map_or(0, |(last, _)| last.healed_links) < beat.healed_links {
            self.lapses.note_healed_link(now);
        }
        self.lapses.note_beat(beat.from, self.gap(beat.from, now), now);
    }

    /// Notes that a connection to a member has broken, or that this machine's nodes cannot reach its own.
    pub fn note_broken(&mut self, member: Peer, now: Duration) {
        if self.places.contains_key(&member) {
            self.audience.doubt(member, now);
            self.has_broken_link = true;
        }
    }

    /// Notes whether this warden has just heard the job's head.
    pub fn note_head(&mut self, is_heard: bool) {
        self.own.hears_head = is_heard;
    }

    /// Whether most of the wardens that it hears have.
    pub fn is_head_heard_elsewhere(&self, now: Duration) -> bool {
        2 * self.recent(now).filter(|it| it.hears_head).count() > self.recent(now).count()
    }

    /// Notes which machines have answered the last try, and said that no warden listens there.
    pub fn note_refusals(&mut self, machines: BTreeSet<u16>) {
        self.refusals = machines;
    }

    /// Notes that a machine is out of the job for good. Its beats no longer count, and it is not waited for.
    pub fn note_gone(&mut self, machine: u16) {
        self.gone.insert(machine);
        self.late.remove(&machine);
        if self.current.is_none() {
            self.audience.await_job(&self.gone);
        }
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
            self.audience.note_sleep(slept, now);
            self.lacking_since = self.lacking_since.map(|since| now.min(since + slept));
        }
    }

    /// Notes the last interval in which this member knows the job to have been barred, and gives the last of which any has told.
    pub(super) fn note_barred(&mut self, interval: Option<CheckpointId>) -> Option<CheckpointId> {
        planted::bug!(BarPassesOnlyAlongTheTree => return interval);
        self.own.barred_in = self.own.barred_in.max(interval);
        self.own.barred_in
    }

    /// Whether this member must stop, and vote. To do so later only delays a successor, since no lease depends on it. So it has
    /// [`patience`](Self::patience) if the job `is_barred` from going back, and in an outage, during which it may become so.
    pub fn must_stop(&self, is_barred: bool, now: Duration) -> bool {
        if self.own.has_failed || now < self.calm_until {
            return self.own.has_failed;
        }
        planted::bug!(BarredJobIsImpatient => let is_barred = false);
        let is_patient = self.patience > self.timeout
            && (is_barred || !self.is_with_majority(now) || self.lapses.is_healing(now));
        let is_lost = |peer: Peer| {
            self.gap(peer, now) >= self.patience
                || !self.may_come_back(peer, now)
                || self.refusals.contains(&peer.machine)
        };
        self.silent(now).into_iter().any(|peer| !is_patient || is_lost(peer))
    }

    /// Whether it has just heard a majority, or a monitor if it has no post. In an outage that ends before anyone is silent.
    pub(super) fn is_with_majority(&self, now: Duration) -> bool {
        let is_fresh =
            |peer: &Peer| self.heard.get(peer).is_some_and(|(_, came)| now < *came + self.timeout / 2);
        let fresh = self.audience.watched(self.members()).into_iter().filter(is_fresh).count();
        let witness = self.witness.filter(is_fresh);
        match self.audience.post() {
            Some(_) => self.is_majority(1 + fresh + witness.iter().count()),
            None => fresh > 0 && self.audience.is_covered(now),
        }
    }

    /// Notes the members that this one's nodes have long tried to reach, and without which they cannot form the job.
    pub fn note_unreached(&mut self, members: Vec<Peer>) {
        self.unreached = members;
    }

    /// Says that this member's workers are dead, and that it will hold just this until there is a successor.
    pub fn vote(&mut self, cause: Option<String>, holding: Holding, now: Duration) {
        let unreached = std::mem::take(&mut self.unreached);
        self.votes.entry(self.own.from).or_insert((
            0,
            Vote { cause, holding, unreached, has_broken_link: self.has_broken_link, ..Vote::default() },
        ));
        (self.own.has_failed, self.voted) = (true, now);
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
    /// monitor that can be heard names them, or a stand-in, and not while they are coming back.
    pub fn awaited(&self, now: Duration) -> Vec<u16> {
        let is_first = || self.turn(&self.silent(now)).is_some_and(|turn| turn == 0 || !self.is_monitor());
        let is_due = !self.awaited.is_empty() && !self.lapses.is_healing(now) && is_first();
        self.awaited.iter().filter(|_| is_due).map(|peer| peer.machine).collect()
    }

    /// The rest of its lease, if it has one. No successor can be chosen within that time, unless this warden votes.
    pub fn lease_left(&self, now: Duration) -> Option<Duration> {
        (self.own.vote.is_none() && now < self.lease).then(|| self.lease - now)
    }

    /// For a monitor, by the members' echoes.
    fn renew_lease(&mut self, now: Duration) {
        let length = self.timeout.mul_f64(LEASE_SHARE);
        let others = self.colleagues().filter(|beat| beat.from != self.own.from);
        let mut ends: Vec<_> = others.filter_map(|beat| Some(beat.echo? + length)).collect();
        ends.push(now + length);
        ends.sort_unstable();
        let end = (1..).zip(ends.into_iter().rev()).find(|&(count, _)| self.is_majority(count));
        self.lease = end.map_or(self.lease, |(_, end)| self.lease.max(end));
    }

    /// The machines that have not been heard lately. A warden with no post knows of only a few.
    pub fn missing(&self, now: Duration) -> Vec<u16> {
        let has_post = self.audience.post().is_some();
        let told =
            self.recent(now).filter(|it| !has_post && it.post.is_some()).min_by_key(|it| it.missing.len());
        if let Some(beat) = told {
            return beat.missing.iter().copied().filter(|&it| it != self.own.from.machine).collect();
        }
        let is_expected =
            |&machine: &u16| machine != self.own.from.machine && self.audience.wants_answer(machine);
        let expected = (0..self.audience.machines()).filter(is_expected);
        expected.filter(|&machine| self.speakers(machine, now).next().is_none()).collect()
    }

    /// Whether a majority of the members can be heard, or half of them and the witness. Most wardens have a monitor's word for that.
    pub fn hears_majority(&self, now: Duration) -> bool {
        let witness = self.witness.filter(|&it| it == self.own.from || self.gap(it, now) < self.timeout);
        let members = match self.audience.post() {
            _ if self.current.is_none() => return false,
            _ if self.is_monitor() || self.are_all_monitors() => {
                self.members().len() - self.silent(now).len()
            }
            Some(_) if self.is_member() => {
                1 + self.recent(now).filter(|it| self.places.contains_key(&it.from)).count()
            }
            _ => return self.audience.is_covered(now),
        };
        self.is_majority(members + usize::from(witness.is_some()))
    }

    /// Whether a majority may be heard again, given which machines are known to have no warden.
    pub fn may_regain_majority(&self, now: Duration) -> bool {
        let may_live = |peer: &Peer| {
            *peer == self.own.from || self.may_come_back(*peer, now) && !self.refusals.contains(&peer.machine)
        };
        let is_told_otherwise = self.own.is_hopeless && self.audience.post().is_none();
        !is_told_otherwise
            && self.is_majority(self.members().iter().copied().chain(self.witness).filter(may_live).count())
    }

    /// The spare that breaks a tie, once every member is known to have nominated it. Only a monitor can know that.
    pub fn witness(&self) -> Option<Peer> {
        self.witness
    }

    fn find_witness(&self) -> Option<Peer> {
        let mut nominations = self.members().iter().map(|&it| self.last_beat(it)?.nomination);
        let first = nominations.next()??;
        nominations.all(|it| it == Some(first)).then_some(first.spare)
    }

    /// Whether all who can be heard, and will beat to this warden again, know of the job's end. Others have only opened a connection
    /// with a beat, or sent it while the job was forming.
    pub fn is_end_known(&self, now: Duration) -> bool {
        let goes_on = |beat: &&Beat| {
            self.audience.wants_answer(beat.from.machine) || beat.wants_answer && beat.name == self.own.name
        };
        self.recent(now).filter(goes_on).all(|beat| beat.ending.is_some())
    }

    /// Does what is due.
    pub fn advance(&mut self, now: Duration) {
        self.sending.note_advance(now);
        if self.current.is_none() {
            self.audience.advance(false, &[], now);
            self.found(now);
        } else {
            self.nominate(now);
            self.witness = self.find_witness();
            self.audience.advance(self.hears_majority(now), &self.silent(now), now);
            self.elect(now);
        }
        self.take_stock(now);
    }

    /// Works out what takes a look at every member, and is asked for often.
    fn take_stock(&mut self, now: Duration) {
        if self.is_monitor() {
            self.renew_lease(now);
        }
        let longest = self.gaps(now).into_iter().map(|(_, gap)| gap).max().unwrap_or_default();
        self.calm_until = now + self.timeout.saturating_sub(longest);
        self.own.post = self.audience.post();
        self.own.is_stranded = self.current.is_some() && !self.hears_majority(now);
        self.own.missing = self.own.post.map(|_| self.missing(now)).unwrap_or_default();
        self.own.missing.truncate(MAX_MISSING);
        if self.own.post.is_some() {
            self.own.is_hopeless = self.own.is_stranded && !self.may_regain_majority(now);
        }
    }

    fn elect(&mut self, now: Duration) {
        let silent = self.silent(now);
        let turn = self.turn(&silent);
        match self.votes.get(&self.own.from) {
            Some((_, vote))
                if vote.silent != silent || vote.age != self.votes_age(now) || !self.lapses.is_empty() =>
            {
                self.testify(now)
            }
            _ => {}
        }
        if self.election.is_none() && (self.own.vote.is_none() || turn.is_none()) {
            return;
        }
        let is_member = self.is_member();
        let has_turn =
            self.election().zip(turn).is_some_and(|(election, turn)| is_member && election.take_turn(turn));
        let proposal = if has_turn { self.compose(now) } else { None };
        // Raft elects none of those who have turns, if a leader that has died has left the others with longer logs.
        let turn = turn.or(self.audience.late_turn(now));
        if let Some(next) = self.election().and_then(|election| election.advance(turn, proposal, now)) {
            self.enter(next, now);
            self.sending.herald();
        }
        let seated = self.members().len() + usize::from(self.witness.is_some());
        self.election.iter_mut().for_each(|it| it.outbox.retain(|&seat, _| seat < seated));
    }

    /// Names the spare that this member would have as the witness, for as long as it may still change its mind.
    fn nominate(&mut self, now: Duration) {
        let members = self.members();
        let is_bound = self.own.vote.is_some() || self.election.is_some();
        if is_bound || !self.is_member() || !members.len().is_multiple_of(2) {
            return;
        }
        if members[0] != self.own.from {
            self.own.nomination = self.last_beat(members[0]).and_then(|beat| beat.nomination);
        } else if self.gaps(now).into_iter().all(|(_, gap)| gap < self.timeout / 2) {
            // A new nomination unseats the witness until all have repeated it, which a member that has died never does.
            let mut spares = Vec::from_iter(self.spares(now).into_iter().map(|(spare, _)| spare));
            spares.retain(|spare| members.iter().all(|it| it.machine != spare.machine));
            self.own.nomination = Nomination::renew(self.own.nomination, &spares);
        }
    }

    /// Renews what its vote says of the others. Its lapses are no news, and wait for the next regular beat.
    fn testify(&mut self, now: Duration) {
        let (silent, gaps, age) = (self.silent(now), self.gaps(now), self.votes_age(now));
        let (changes, vote) = self.votes.get_mut(&self.own.from).expect("it has voted");
        (*changes, vote.silent, vote.age) = (*changes + 1, silent, age);
        self.lapses.count(&mut vote.lapses, &gaps, now);
        self.own.vote = Some((*changes, Packed::new(vote)));
    }

    fn votes_age(&self, now: Duration) -> u32 {
        let timeouts = now.saturating_sub(self.voted).div_duration_f64(self.timeout) as u32;
        if self.is_monitor() { timeouts.min(MAX_VOTES_AGE) } else { 0 }
    }

    /// How many come before this warden in the election, and are not `silent`. Most members never have a turn.
    fn turn(&self, silent: &[Peer]) -> Option<usize> {
        let before = self.audience.monitors().iter().take_while(|&&it| it != self.own.from);
        let before = before.filter(|it| !silent.contains(it)).count();
        if self.is_monitor() || !self.is_member() {
            return Some(before);
        }
        self.audience.turn_in_group()
    }

    /// A member may begin it, and the witness may only join it.
    fn election(&mut self) -> Option<&mut Election> {
        if let Some(&place) = self.places.get(&self.own.from) {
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
            let mut beats = self
                .speakers(machine, now)
                .chain([&self.own].into_iter().filter(|it| it.from.machine == machine));
            beats.find(|beat| beat.promise == Some(self.own.from)).map(|beat| beat.from)
        };
        let machines = self.audience.machines();
        if !self.is_newcomer
            && Self::may_form_without(self.gone.len(), machines, self.is_resuming)
            && let Some(members) = (0..machines).filter(|it| !self.gone.contains(it)).map(promised).collect()
        {
            self.enter(Incarnation::first(members), now);
        }
    }

    /// Whether a machine is the one to found the job. Each warden promises only once, so two cannot both have a majority.
    fn is_first(&self, machine: u16) -> bool {
        (0..machine).all(|it| self.gone.contains(&it))
    }

    fn enter(&mut self, incarnation: Incarnation, now: Duration) {
        (self.own.name, self.own.promise) =
            (Some((incarnation.founder, incarnation.number)), Some(incarnation.founder));
        (self.own.vote, self.own.offer, self.own.nomination, self.own.has_failed, self.own.is_hopeless) =
            Default::default();
        (self.election, self.unreached, self.votes, self.witness) = Default::default();
        (self.lacking_since, self.awaited, self.lease, self.calm_until) = Default::default();
        (self.entered, self.has_broken_link, self.own.barred_in) = (now, false, None);
        self.lapses.end_healing();
        self.gone = &self.gone - &std::mem::take(&mut self.late);
        // The time since a beat that was not expected says nothing of its sender.
        self.heard
            .retain(|&peer, (_, came)| now < *came + self.timeout && self.audience.watches(peer).is_some());
        self.audience.enter(&incarnation, now);
        self.sending.enter(&incarnation, incarnation.members[0] == self.own.from);
        self.places = incarnation.members.iter().copied().zip(0..).collect();
        self.current = Some(Arc::new(incarnation));
        self.take_stock(now);
    }

    /// The successor, once no member can be running any more, and there is no better one to wait for.
    fn compose(&mut self, now: Duration) -> Option<Incarnation> {
        self.awaited.clear();
        // A cut that breaks connections at once would use up every restart before either end found the other silent.
        let is_broken_again =
            self.current()?.futile >= HASTY_RESTARTS && self.votes.values().any(|it| it.1.has_broken_link);
        planted::bug!(BrokenLinkUsesUpRestarts => let is_broken_again = false);
        if is_broken_again && now < self.entered + self.timeout * 3 / 2 {
            return None;
        }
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
        let (spares, silent) = (self.spares(now), self.silent(now));
        let select = |tie| {
            let votes = self.votes.iter().map(|(&peer, (_, vote))| (peer, vote)).collect();
            let watch = Watch { monitors: self.audience.monitors(), silent: &silent };
            let selection = Selection::new(self.current()?, votes, watch, tie, self.timeout)?;
            selection.machines(&spares).map(|machines| (selection, machines))
        };
        select(None).or_else(|| {
            let witness = self.witness.filter(|&it| spares.iter().any(|(spare, _)| *spare == it))?;
            let stranded = self.colleagues().filter(|beat| beat.is_stranded).map(|beat| beat.from);
            select(Some(Tie { witness, cut_off: stranded.chain(self.silent(now)).collect() }))
        })
    }

    /// Those that have just been heard, the latest first.
    pub(super) fn spares(&self, now: Duration) -> Vec<Candidate<'_>> {
        let is_fresh =
            |(beat, came): &&(Beat, Duration)| beat.name == self.own.name && now < *came + self.timeout / 2;
        let mut fresh = Vec::from_iter(self.heard.values().filter(is_fresh));
        fresh.sort_by_key(|(_, came)| std::cmp::Reverse(*came));
        fresh.into_iter().filter_map(|(beat, _)| Some((beat.from, beat.offer.as_ref()?))).collect()
    }

    /// A warden has died if another speaks in its place.
    fn may_come_back(&self, peer: Peer, now: Duration) -> bool {
        let speakers = Vec::from_iter(self.speakers(peer.machine, now).map(|it| it.from));
        !self.gone.contains(&peer.machine) && (speakers.is_empty() || speakers.contains(&peer))
    }

    fn members(&self) -> &[Peer] {
        self.current().map_or(&[], |current| &current.members)
    }

    fn is_member(&self) -> bool {
        self.places.contains_key(&self.own.from)
    }

    fn is_monitor(&self) -> bool {
        self.current.is_some() && self.audience.post() == Some(Post::Monitor)
    }

    fn are_all_monitors(&self) -> bool {
        self.audience.monitors().len() == self.members().len()
    }

    /// The place of a warden that takes part in the election.
    fn seat_of(&self, peer: Peer) -> Option<usize> {
        self.places.get(&peer).copied().or((self.witness == Some(peer)).then_some(self.members().len()))
    }

    fn is_majority(&self, count: usize) -> bool {
        self.current().is_none_or(|current| current.is_majority(count))
    }

    fn recent(&self, now: Duration) -> impl Iterator<Item = &Beat> {
        self.heard.values().filter(move |(_, came)| now < *came + self.timeout).map(|(beat, _)| beat)
    }

    /// The last beat of each of one machine's wardens, and when it came.
    fn heard_from(&self, machine: u16) -> impl Iterator<Item = &(Beat, Duration)> {
        let all = self.heard.range(Peer { machine, ..Peer::default() }..);
        all.take_while(move |(peer, _)| peer.machine == machine).map(|(_, heard)| heard)
    }

    /// The recent ones.
    fn speakers(&self, machine: u16, now: Duration) -> impl Iterator<Item = &Beat> {
        self.heard_from(machine).filter(move |(_, came)| now < *came + self.timeout).map(|(beat, _)| beat)
    }

    /// That of a member, which may be this one, if it was sent in the current incarnation.
    fn last_beat(&self, peer: Peer) -> Option<&Beat> {
        let beat = if peer == self.own.from { &self.own } else { &self.heard.get(&peer)?.0 };
        (beat.incarnation() == self.own.incarnation()).then_some(beat)
    }

    fn colleagues(&self) -> impl Iterator<Item = &Beat> {
        self.members().iter().filter_map(|&it| self.last_beat(it))
    }

    /// The time for which a member's next beat has been expected.
    fn gap(&self, peer: Peer, now: Duration) -> Duration {
        let last = self.heard.get(&peer).map_or(self.entered, |(_, came)| *came);
        now.saturating_sub(last.max(self.audience.watches(peer).unwrap_or_default()))
    }

    /// That of each member that it watches.
    fn gaps(&self, now: Duration) -> Vec<(Peer, Duration)> {
        self.audience.watched(self.members()).into_iter().map(|peer| (peer, self.gap(peer, now))).collect()
    }

    fn silent(&self, now: Duration) -> Vec<Peer> {
        let age = now.saturating_sub(self.entered);
        self.gaps(now)
            .into_iter()
            .filter(|&(_, gap)| gap.min(age) >= self.timeout)
            .map(|(peer, _)| peer)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Only the founder has entered the first incarnation when the whole network fails.
    #[test]
    fn a_member_that_learns_of_the_job_after_an_outage_knows_that_links_are_coming_back() {
        let (timeout, later) = (Duration::from_secs(1), Duration::from_secs(7));
        let mut wardens = [0, 1, 2].map(|machine| {
            Agreement::new(Peer { machine, ..Peer::default() }, Ranking::new(3, 5), 2, timeout)
        });
        let mut pass = |from: usize, to: usize, now| {
            let beat = wardens[from].opening_for(to as u16, true, now);
            wardens[to].handle_beat(beat, now);
        };
        [(0, 1), (0, 2), (1, 0), (2, 0)].into_iter().for_each(|(from, to)| pass(from, to, Duration::ZERO));
        pass(1, 0, later);
        pass(0, 1, later);
        assert!(wardens[1].current().is_some() && wardens[1].lapses.is_healing(later));
    }

    #[test]
    fn at_the_end_a_warden_waits_only_for_those_with_whom_it_exchanges_beats() {
        let (timeout, now) = (Duration::from_secs(1), Duration::ZERO);
        let mut wardens = [0, 1, 2].map(|machine| {
            Agreement::new(Peer { machine, ..Peer::default() }, Ranking::new(3, 1), 2, timeout)
        });
        let pass = |wardens: &mut [Agreement; 3], pairs: &[(usize, usize)]| {
            for &(from, to) in pairs {
                let beat = wardens[from].opening_for(to as u16, true, now);
                wardens[to].handle_beat(beat, now);
            }
            wardens.each_ref().map(|it| it.is_end_known(now))
        };
        // Only the first is a monitor. The last two beats open a connection for a share.
        let forming = [(0, 1), (0, 2), (1, 0), (2, 0), (0, 1), (0, 2), (1, 2), (2, 1)];
        assert_eq!(pass(&mut wardens, &forming), [false; 3]);
        // The same from one that took its receiver for a monitor, before it had heard of the job.
        let early = Beat { name: None, wants_answer: true, ..wardens[2].opening_for(1, false, now) };
        wardens[1].handle_beat(early, now);
        wardens[0].end(Ending { status: 0, reason: None });
        assert_eq!(pass(&mut wardens, &[(0, 1), (1, 0)]), [false, true, false]);
        assert_eq!(pass(&mut wardens, &[(0, 2), (2, 0)]), [true; 3]);
    }
}
