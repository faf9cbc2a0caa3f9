//! How wardens find that an incarnation has failed, and compose the next for the members' [`Election`].
//!
//! There is one message, the [`Beat`], which is repeated. So any may be lost.
//!
//! Why it is safe. Raft chooses one successor among those that are proposed. A member *votes* only after
//! it has killed its workers, and from then on it confirms no checkpoint and renews no lease. A successor is composed
//! from the votes of a majority, so it starts from any checkpoint that all had confirmed. And it is composed only when
//! each member has voted, or has been silent at a majority for longer than a lease lasts.

use super::election::Election;
use super::{Holding, Incarnation, Peer};
use crate::types::job::Ending;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// The part of the failure timeout for which a lease lasts, so that clocks may run at different rates.
const LEASE_SHARE: f64 = 0.8;
/// A warden looks at its state many times in each failure timeout, and at least four times in this time, unless it is
/// suspended.
const LEAST_SLEEP: Duration = Duration::from_secs(1);

/// A stopped member's part in choosing the successor.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Vote {
    /// What it saw go wrong, if it was not only following others.
    cause: Option<String>,
    holding: Holding,
    /// The members that it has not heard for the whole failure timeout.
    silent: Vec<Peer>,
    /// Those that its nodes could not reach, in an incarnation that never formed. Wardens use TCP, and nodes need UDP too.
    unreached: Vec<Peer>,
}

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
    vote: Option<Vote>,
    /// Bytes of the job's output that are known to have been shown.
    shown: u64,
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
    /// How this warden ends, if the job may go on without it.
    given_up: Option<Ending>,
}

impl Agreement {
    /// A warden that has just started, at time zero. It cannot know whether the job has begun.
    pub fn new(me: Peer, machines: u16, copies: usize, timeout: Duration) -> Self {
        let promise = (me.machine == 0).then_some(me);
        let own = Beat { from: me, promise, ..Beat::default() };
        Self { own, machines, copies, timeout, ..Self::default() }
    }

    /// The latest incarnation that is known to have been chosen.
    pub fn current(&self) -> Option<&Incarnation> {
        self.current.as_ref()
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

    /// Changes whenever the others should be told something at once.
    pub fn news(&self) -> impl PartialEq + use<> {
        let Beat { promise, name, vote, shown, ending, .. } = &self.own;
        // The first beats to a warden fail if it does not listen yet, and the founder hears when it does.
        let listeners = if name.is_none() && self.own.from.machine == 0 { self.heard.len() } else { 0 };
        (*promise, *name, vote.clone(), *shown, ending.is_some(), listeners)
    }

    /// The machines that should have a beat at once, news or not, for the sake of Raft's messages.
    pub fn receivers(&self) -> impl Iterator<Item = u16> {
        self.election.iter().flat_map(|it| &it.outbox).map(|&(place, _)| self.members()[place].machine)
    }

    /// What to send to a machine.
    pub fn beat_for(&mut self, machine: u16, now: Duration) -> Beat {
        let place = self.members().iter().position(|member| member.machine == machine);
        let last = match place {
            Some(place) if self.own.vote.is_none() => self.heard.get(&self.members()[place]),
            _ => None,
        };
        let echo = last.map(|(beat, _)| beat.sent);
        let election = self.election.as_mut().zip(place).map(|(it, place)| it.take_messages_for(place));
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
            election: election.unwrap_or_default(),
            ..self.own.clone()
        }
    }

    /// Takes another warden's beat.
    pub fn handle_beat(&mut self, beat: Beat, now: Duration) {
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
            self.note_shown(beat.shown);
            beat.ending.iter().for_each(|ending| self.end(ending.clone()));
        }
        self.heard.insert(beat.from, (beat, now));
        self.advance(now);
    }

    /// Notes that this warden runs. Time for which it was suspended is nobody's silence: the whole job may have been.
    /// That only delays a successor. Its own lease runs out by the clock, asleep or not.
    pub fn note_awake(&mut self, now: Duration) {
        let slept = now.saturating_sub(std::mem::replace(&mut self.awake, now));
        if slept > LEAST_SLEEP.min(self.timeout / 2) {
            self.heard.values_mut().for_each(|(_, came)| *came = now.min(*came + slept));
            self.entered = now.min(self.entered + slept);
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
        self.own.vote.get_or_insert(Vote { cause, holding, silent: Vec::new(), unreached });
        self.advance(now);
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

    /// Whether a majority of the members can be heard.
    pub fn hears_majority(&self, now: Duration) -> bool {
        self.current().is_some() && self.is_majority(self.members().len() - self.silent(now).len())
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
        let (me, silent) = (self.own.from, self.silent(now));
        let turn =
            self.members().iter().take_while(|&&it| it != me).filter(|it| !silent.contains(it)).count();
        match &mut self.own.vote {
            Some(vote) => vote.silent = silent,
            None if self.election.is_none() => return,
            None => {}
        }
        let has_turn = self.election().is_some_and(|election| election.take_turn(turn));
        let proposal = if has_turn { self.compose(now) } else { None };
        if let Some(next) = self.election().and_then(|election| election.advance(turn, proposal, now)) {
            self.enter(&next, now);
        }
    }

    /// Only a member takes part.
    fn election(&mut self) -> Option<&mut Election> {
        let (place, members) = (self.current()?.place_of(self.own.from)?, self.members().len());
        Some(self.election.get_or_insert_with(|| Election::new(place, members)))
    }

    fn found(&mut self, now: Duration) {
        let promised = |machine| {
            let mut beats = self.recent(now).chain([&self.own]);
            beats
                .find(|beat| beat.from.machine == machine && beat.promise == Some(self.own.from))
                .map(|beat| beat.from)
        };
        if let Some(members) = (0..self.machines).map(promised).collect() {
            self.enter(&Incarnation::first(members), now);
        }
    }

    fn enter(&mut self, incarnation: &Incarnation, now: Duration) {
        if self.current().is_none_or(|current| current.number < incarnation.number) {
            (self.current, self.own.vote) = (Some(incarnation.clone()), None);
            self.own.name = Some((incarnation.founder, incarnation.number));
            (self.entered, self.election, self.unreached) = (now, None, Vec::new());
            self.own.promise = Some(incarnation.founder);
            self.heard.retain(|_, (_, came)| now < *came + self.timeout);
        }
    }

    /// The successor, once no member can be running any more. It does without members whose nodes cannot reach the others,
    /// unless it needs them. Then it may as well try again, since the network may have healed.
    fn compose(&self, now: Duration) -> Option<Incarnation> {
        let is_split = self.votes().any(|(_, vote)| !vote.unreached.is_empty());
        let reduced = is_split.then(|| self.compose_among(true, now)).flatten();
        reduced.filter(|it| it.obstacle.is_none()).or_else(|| self.compose_among(false, now))
    }

    /// If it `heeds_nodes`, it takes no spares. One may have been left out for the same reason, and two could take turns for ever.
    fn compose_among(&self, heeds_nodes: bool, now: Duration) -> Option<Incarnation> {
        let (current, votes) = (self.current()?, self.votes().collect::<BTreeMap<_, _>>());
        let misses = |peer: &Peer, other: &Peer| {
            votes[peer].silent.contains(other) || heeds_nodes && votes[peer].unreached.contains(other)
        };
        let is_expired =
            |peer: &Peer| self.is_majority(votes.values().filter(|it| it.silent.contains(peer)).count());
        if !self.is_majority(votes.len())
            || !current.members.iter().all(|it| votes.contains_key(it) || is_expired(it))
        {
            return None;
        }
        let mut voters: Vec<Peer> = votes.keys().copied().filter(|peer| !is_expired(peer)).collect();
        let cuts = |peer: &Peer| match heeds_nodes {
            true => votes.keys().filter(|other| misses(peer, other) || misses(other, peer)).count(),
            false => votes[peer].silent.len(),
        };
        voters.sort_by_cached_key(|peer| (cuts(peer), current.place_of(*peer)));
        let mut machines: Vec<(Peer, Holding)> = Vec::new();
        for peer in voters {
            let is_cut = |other: &Peer| misses(other, &peer) || misses(&peer, other);
            if !machines.iter().any(|(other, _)| is_cut(other)) {
                machines.push((peer, votes[&peer].holding.clone()));
            }
        }
        // Too few hear each other. The network may heal.
        if !self.is_majority(machines.len()) {
            return None;
        }
        machines.sort_by_key(|(peer, _)| current.place_of(*peer));
        let is_spare = |beat: &&Beat| current.place_of(beat.from).is_none() && beat.name == self.own.name;
        let fresh = self.heard.values().filter(|(_, came)| now < *came + self.timeout / 2);
        let mut spares = Vec::from_iter(fresh.filter(|(beat, _)| is_spare(&beat) && !heeds_nodes));
        spares.sort_by_key(|(_, came)| std::cmp::Reverse(*came));
        for (Beat { from, .. }, _) in spares {
            if machines.iter().all(|(peer, _)| peer.machine != from.machine) {
                machines.push((*from, Holding::default()));
            }
        }
        let latest = votes.values().map(|vote| &vote.holding).max_by_key(|it| (it.era, it.checkpoint))?;
        let mut next = current.successor(&machines, latest, self.copies);
        next.silent = current.members.iter().copied().filter(|&it| next.place_of(it).is_none()).collect();
        next.has_lost = !next.silent.is_empty() || current.has_lost && next.checkpoint == current.checkpoint;
        next.cause = votes.values().filter_map(|vote| vote.cause.clone()).max().unwrap_or_default();
        Some(next)
    }

    fn members(&self) -> &[Peer] {
        self.current().map_or(&[], |current| &current.members)
    }

    fn is_majority(&self, count: usize) -> bool {
        2 * count > self.members().len()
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

    fn silent(&self, now: Duration) -> Vec<Peer> {
        let came = |peer| self.heard.get(peer).map_or(self.entered, |(_, came)| self.entered.max(*came));
        let others = self.members().iter().filter(|&&peer| peer != self.own.from);
        others.filter(|&peer| now >= came(peer) + self.timeout).copied().collect()
    }
}
