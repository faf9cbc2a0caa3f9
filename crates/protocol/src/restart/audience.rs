//! With whom one warden exchanges beats.
//!
//! A few members are the incarnation's *monitors*. They beat to every machine, and every other warden beats only to them. In a
//! small job all members are monitors. Each incarnation has its own, so one that dies is replaced by the restart that follows.
//!
//! If no monitor can go on, the other wardens take turns to *stand in*. A stand-in beats to every machine, and whoever gets such a
//! beat answers it. So the votes of a majority are found whichever minority has died, and an outage brings no beats from all to all.
//!
//! Monitors cannot see a cut between two other members. So a member whose connection to another has broken *doubts* that one, and
//! exchanges beats with it for a while. If the cut lasts, its next vote names that member as silent.
//!
//! Why it is safe. Only the choice of the monitors bears on leases, and that follows from the incarnation alone.

use super::ranking::Ranking;
use super::{Incarnation, Peer};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// The most members that one doubts at a time. Another takes the place of the first.
const MAX_DOUBTED: usize = 8;
/// The failure timeouts for which a doubt lasts, unless that member is still silent then.
const DOUBT_TIMEOUTS: u32 = 10;

/// What a warden that beats to every machine is. A stand-in gives way to any that is less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Post {
    Monitor,
    /// With its place in the line of those who may stand in.
    StandIn(usize),
}

#[derive(Default)]
pub struct Audience {
    me: Peer,
    ranking: Ranking,
    timeout: Duration,
    /// By their places. There are none until the job has formed.
    monitors: Vec<Peer>,
    /// Their machines, or until then the first that may come.
    hubs: BTreeSet<u16>,
    /// This warden's place in the line, and the length of that. A monitor has none.
    line: Option<(usize, usize)>,
    /// When it last heard one who has a post, and can go on.
    covered: Duration,
    /// Since when it has stood in.
    standing_in: Option<Duration>,
    /// Each with the time since when.
    doubted: VecDeque<(Peer, Duration)>,
    /// The machines that want answers, and when each last said so.
    askers: BTreeMap<u16, Duration>,
}

impl Audience {
    pub fn new(me: Peer, ranking: Ranking, timeout: Duration) -> Self {
        let mut audience = Self { me, ranking, timeout, ..Self::default() };
        audience.await_job(&BTreeSet::new());
        audience
    }

    pub fn machines(&self) -> u16 {
        self.ranking.machines
    }

    /// For as long as the job has not formed, without the machines that are `gone`.
    pub fn await_job(&mut self, gone: &BTreeSet<u16>) {
        self.hubs =
            (0..self.machines()).filter(|it| !gone.contains(it)).take(self.ranking.monitors).collect();
    }

    pub fn enter(&mut self, incarnation: &Incarnation, now: Duration) {
        let mut places = Ranking::places(incarnation);
        let others = places.split_off(self.ranking.monitors.min(places.len()));
        places.sort_unstable();
        self.monitors = places.into_iter().map(|place| incarnation.members[place]).collect();
        self.hubs = self.monitors.iter().map(|it| it.machine).collect();
        // A spare can only tell the members of an incarnation that they have not heard of, so it comes last.
        let place = others.iter().position(|&place| incarnation.members[place] == self.me);
        let spare = others.len() + usize::from(self.me.machine);
        let length = others.len() + if place.is_some() { 0 } else { self.machines().into() };
        self.line = (!self.monitors.contains(&self.me)).then_some((place.unwrap_or(spare), length));
        (self.covered, self.standing_in) = (now, None);
        self.doubted.retain(|(peer, _)| incarnation.members.contains(peer));
    }

    pub fn monitors(&self) -> &[Peer] {
        &self.monitors
    }

    pub fn is_hub(&self, machine: u16) -> bool {
        self.hubs.contains(&machine)
    }

    /// This warden's, if it has one.
    pub fn post(&self) -> Option<Post> {
        match self.line {
            None => self.is_hub(self.me.machine).then_some(Post::Monitor),
            Some((place, _)) => self.standing_in.map(|_| Post::StandIn(place)),
        }
    }

    /// How many of those who stand in at the same time come before this one.
    pub fn turn_in_group(&self) -> Option<usize> {
        self.standing_in.and(self.line).map(|(place, _)| place % self.ranking.monitors)
    }

    /// How many come before it among all members. In an outage it has no turn, or everybody would call on everybody.
    pub fn late_turn(&self, now: Duration) -> Option<usize> {
        self.line.filter(|_| self.is_covered(now)).map(|(place, _)| self.ranking.monitors + place)
    }

    /// Since when this warden has expected beats from a member, if it does.
    pub fn watches(&self, member: Peer) -> Option<Duration> {
        if self.post() == Some(Post::Monitor) || self.is_hub(member.machine) {
            return Some(Duration::ZERO);
        }
        let doubted = self.doubted.iter().find(|it| it.0 == member).map(|it| it.1);
        doubted.into_iter().chain(self.standing_in).min()
    }

    /// All of those among the `members`.
    pub fn watched(&self, members: &[Peer]) -> Vec<Peer> {
        let few = || self.monitors.iter().copied().chain(self.doubts().filter(|it| !self.is_hub(it.machine)));
        let mut watched = if self.post().is_some() { members.to_vec() } else { few().collect() };
        watched.retain(|&it| it != self.me);
        watched
    }

    /// Whether a beat to this machine is to be answered.
    pub fn wants_answer(&self, machine: u16) -> bool {
        self.post().is_some() || self.is_hub(machine) || self.doubts().any(|it| it.machine == machine)
    }

    /// The machines to which it beats.
    pub fn all(&self) -> BTreeSet<u16> {
        let mut all = BTreeSet::from_iter(self.askers.keys().copied());
        match self.post() {
            Some(_) => all.extend(0..self.machines()),
            None => all.extend(self.hubs.iter().copied().chain(self.doubts().map(|it| it.machine))),
        }
        all.remove(&self.me.machine);
        all
    }

    fn doubts(&self) -> impl Iterator<Item = Peer> {
        self.doubted.iter().map(|it| it.0)
    }

    pub fn doubt(&mut self, member: Peer, now: Duration) {
        planted::bug!(BrokenLinkNotWatched => return);
        if !self.doubts().any(|it| it == member) {
            self.doubted.push_front((member, now));
            self.doubted.truncate(MAX_DOUBTED);
        }
    }

    /// A machine wants answers. Tells whether it gets none so far.
    pub fn note_asker(&mut self, machine: u16, now: Duration) -> bool {
        !self.wants_answer(machine) && self.askers.insert(machine, now).is_none()
    }

    /// A warden that has this post hears a majority.
    pub fn note_cover(&mut self, post: Post, now: Duration) {
        if self.post().is_none_or(|own| post < own) {
            (self.covered, self.standing_in) = (now, None);
        }
    }

    /// Whether any has lately.
    pub fn is_covered(&self, now: Duration) -> bool {
        now < self.covered + self.timeout
    }

    /// This warden has been suspended for so long.
    pub fn note_sleep(&mut self, slept: Duration, now: Duration) {
        let times = self.doubted.iter_mut().map(|it| &mut it.1).chain(&mut self.standing_in);
        times.chain([&mut self.covered]).for_each(|time| *time = now.min(*time + slept));
    }

    /// Begins or ends its turn, which lasts a failure timeout, or for as long as it `hears_majority`. Forgets what is old.
    pub fn advance(&mut self, hears_majority: bool, silent: &[Peer], now: Duration) {
        self.askers.retain(|_, asked| now < *asked + self.timeout);
        self.doubted
            .retain(|(peer, since)| now < *since + self.timeout * DOUBT_TIMEOUTS || silent.contains(peer));
        let Some((place, length)) = self.line.filter(|_| !self.is_covered(now)) else { return };
        planted::bug!(NobodyStandsIn => return);
        let turns = (now - self.covered).div_duration_f64(self.timeout) as usize - 1;
        let is_due = turns % length.div_ceil(self.ranking.monitors) == place / self.ranking.monitors;
        planted::bug!(EverybodyStandsIn => let is_due = true);
        self.standing_in =
            if is_due { self.standing_in.or(Some(now)) } else { self.standing_in.filter(|_| hears_majority) };
    }
}
