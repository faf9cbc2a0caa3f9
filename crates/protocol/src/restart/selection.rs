//! Which machines the next incarnation has, given the votes of a majority and the spares' offers.
//!
//! Of two members that cannot hear each other, the one that has trouble with more of the others is left out. So is a
//! member that has been the [suspect](Selection::suspect) of two failures in a row, even if all hear it just now. But a
//! machine with the last copy of a share is kept, or taken back, so that the copies are repaired before it is dropped.
//!
//! Why it is safe. Any machines will do that have stopped and include a majority of the members, or half and the witness. The rest is only about
//! whether the successor will last.

use super::{Holding, Incarnation, Peer};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A spare that has been left out so often since the checkpoint is taken in only for its shares. The first time may have
/// been another's fault, and without a limit two bad machines would take turns for ever.
const MAX_DROPS: usize = 2;
/// Futile restarts after which a member is no longer kept for its shares while another cannot hear it. It is awaited instead.
const MAX_REPAIRS: u8 = 2;
/// After so many failure timeouts in which no monitor has had every vote, one goes on without members that most others hear.
pub const MAX_VOTES_AGE: u32 = 6;

/// A stopped member's part in choosing the successor.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Vote {
    /// What it saw go wrong, if it was not only following others.
    pub cause: Option<String>,
    pub holding: Holding,
    /// The members that it watches, and has not heard for the whole failure timeout.
    pub silent: Vec<Peer>,
    /// Those that its nodes could not reach, in an incarnation that never formed. Wardens use TCP, and nodes need UDP too.
    pub unreached: Vec<Peer>,
    /// Whether one of its connections has broken in this incarnation.
    pub has_broken_link: bool,
    /// From a monitor: the whole failure timeouts since it voted, up to [`MAX_VOTES_AGE`]. After one, no lease of its granting is left.
    pub age: u32,
    /// Those that it has heard [worst](super::lapses::Lapses::count).
    pub lapses: Vec<(Peer, Duration)>,
}

/// A machine, with what it holds.
pub type Candidate<'a> = (Peer, &'a Holding);

/// Who has been listening for the members.
#[derive(Clone, Copy)]
pub struct Watch<'a> {
    pub monitors: &'a [Peer],
    /// The members that are silent at the one who selects, which may be a stand-in.
    pub silent: &'a [Peer],
}

/// What it takes for half of the members to go on.
pub struct Tie {
    pub witness: Peer,
    /// The members that cannot be heard, or that hear too few. Their votes show that they have stopped, and accuse nobody.
    pub cut_off: Vec<Peer>,
}

/// The links of which either end complains, by each of their ends.
struct BadLinks(BTreeMap<Peer, BTreeSet<Peer>>);

impl BadLinks {
    fn count(&self, peer: Peer) -> usize {
        self.0.get(&peer).map_or(0, BTreeSet::len)
    }

    fn separate(&self, peer: Peer, others: &[Candidate]) -> bool {
        self.0.get(&peer).is_some_and(|ends| others.iter().any(|(other, _)| ends.contains(other)))
    }
}

/// Whether a member that is no monitor has no lease from these, and is not worth waiting for.
fn is_given_up(member: Peer, monitors: &[&Vote]) -> bool {
    planted::bug!(OneMonitorExpiresLease => return true);
    let (deaf, hearing): (Vec<&Vote>, Vec<&Vote>) =
        monitors.iter().partition(|it| it.silent.contains(&member));
    planted::bug!(HeardByOneAwaited => return hearing.is_empty());
    // One that hears it has its vote, and may yet find a successor that keeps it.
    let age = if deaf.len() > hearing.len() { 1 } else { MAX_VOTES_AGE };
    hearing.iter().all(|it| it.age >= age)
}

/// What one member knows, once no member can be running any more.
pub struct Selection<'a> {
    current: &'a Incarnation,
    monitors: Vec<Peer>,
    /// If it is counted.
    witness: Option<Peer>,
    timeout: Duration,
    /// Of the members whose leases have not run out in silence.
    votes: BTreeMap<Peer, &'a Vote>,
    /// What the best informed voter holds.
    latest: &'a Holding,
    cause: Option<&'a String>,
    /// How often each machine has been left out since the latest checkpoint.
    drops: BTreeMap<Peer, usize>,
}

impl<'a> Selection<'a> {
    /// Nothing, until a majority has voted, and the lease of each other member has run out.
    pub fn new(
        current: &'a Incarnation,
        mut votes: BTreeMap<Peer, &'a Vote>,
        watch: Watch,
        tie: Option<Tie>,
        timeout: Duration,
    ) -> Option<Self> {
        let (witness, cut_off) = tie.map_or((None, Vec::new()), |it| (Some(it.witness), it.cut_off));
        let is_majority = |count| current.is_majority(count + usize::from(witness.is_some()));
        let mut accusers = BTreeMap::<Peer, usize>::new();
        let accused = votes.iter().filter(|(voter, _)| !cut_off.contains(voter)).flat_map(|it| &it.1.silent);
        accused.for_each(|&peer| *accusers.entry(peer).or_default() += 1);
        let has_lost_majority = |peer: &Peer| accusers.get(peer).is_some_and(|&count| is_majority(count));
        let grantors = watch.monitors.iter().filter(|it| !has_lost_majority(it));
        let grantors = grantors.map(|it| votes.get(it).copied()).collect::<Option<Vec<_>>>()?;
        let mut expired = BTreeSet::from_iter(watch.silent.iter().copied());
        planted::bug!(StandInIsHasty => expired.extend(current.members.iter().filter(|it| !votes.contains_key(it))));
        expired.retain(|&member| is_given_up(member, &grantors));
        let is_expired = |peer: &Peer| {
            if watch.monitors.contains(peer) { has_lost_majority(peer) } else { expired.contains(peer) }
        };
        if !is_majority(votes.len())
            || !current.members.iter().all(|it| votes.contains_key(it) || is_expired(it))
        {
            return None;
        }
        let latest = votes.values().map(|vote| &vote.holding).max_by_key(|it| (it.era, it.checkpoint))?;
        let cause = votes.values().filter_map(|vote| vote.cause.as_ref()).max();
        votes.retain(|peer, _| !is_expired(peer) && !cut_off.contains(peer));
        let (monitors, drops) = (watch.monitors.to_vec(), current.drops_since(latest));
        Some(Self { current, monitors, witness, timeout, votes, latest, cause, drops })
    }

    /// The successor's machines, unless too few members hear each other. Of two spares on one machine, the first counts.
    pub fn machines(&self, spares: &[Candidate<'a>]) -> Option<Vec<Candidate<'a>>> {
        let (voters, cuts) = (self.voters_by_blame(), self.bad_links(|vote| vote.silent.clone()));
        let mut machines = self.sound_majority(&voters).or_else(|| {
            // Those that the wardens can hear may as well try again, since the nodes' network may have healed.
            let mut voters = voters.clone();
            voters.sort_by_key(|&(peer, _)| cuts.count(peer));
            self.connected_majority(voters, &cuts)
        })?;
        let is_vacant = |peer: Peer, taken: &[Candidate]| taken.iter().all(|it| it.0.machine != peer.machine);
        for &(peer, has) in spares {
            let is_wanted = self.drops.get(&peer) < Some(&MAX_DROPS) || Some(peer) == self.witness;
            if is_wanted && is_vacant(peer, &machines) {
                machines.push((peer, has));
            }
        }
        let mut lack = self.lack(&machines);
        for &(peer, has) in voters.iter().chain(spares) {
            let may_repair =
                self.current.futile < MAX_REPAIRS && self.is_majority(voters.len() - cuts.count(peer));
            if is_vacant(peer, &machines) && (may_repair || !cuts.separate(peer, &machines)) && lack.fill(has)
            {
                machines.push((peer, has));
            }
        }
        machines.sort_by_cached_key(|&(peer, _)| self.current.place_of(peer).unwrap_or(usize::MAX));
        Some(machines)
    }

    /// Whether these machines have all of the checkpoint.
    pub fn is_whole(&self, machines: &[Candidate]) -> bool {
        self.lack(machines).count() == 0
    }

    /// The wardens that have been members since the checkpoint was taken, and are not among these.
    pub fn absent(&self, machines: &[Candidate]) -> BTreeSet<Peer> {
        let mut absent = BTreeSet::from_iter(self.current.members.iter().chain(self.drops.keys()).copied());
        machines.iter().for_each(|(peer, _)| _ = absent.remove(peer));
        absent
    }

    /// The next incarnation, on these machines.
    pub fn successor(&self, machines: &[Candidate], copies: usize) -> Incarnation {
        let machines = Vec::from_iter(machines.iter().map(|&(peer, has)| (peer, has.clone())));
        let next = self.current.successor(&machines, self.latest, copies);
        // A failure that points to nobody clears no suspect. Only a checkpoint or a new loss does.
        let suspect = self.suspect().or(self.current.suspect.filter(|_| next.futile > 0));
        Incarnation { cause: self.cause.cloned().unwrap_or_default(), suspect, ..next }
    }

    /// Members whose wardens and nodes all reach each other, if possible without one that is suspected again.
    fn sound_majority(&self, voters: &[Candidate<'a>]) -> Option<Vec<Candidate<'a>>> {
        let cuts = self.bad_links(|vote| [&vote.silent[..], &vote.unreached].concat());
        let culprit = self.suspect().filter(|&it| Some(it) == self.current.suspect);
        planted::bug!(ListenerBlamed => let culprit = None);
        self.connected_majority(voters.iter().copied().filter(|it| Some(it.0) != culprit), &cuts)
    }

    /// Takes each voter in turn, unless it is cut off from one that has been taken.
    fn connected_majority(
        &self,
        voters: impl IntoIterator<Item = Candidate<'a>>,
        cuts: &BadLinks,
    ) -> Option<Vec<Candidate<'a>>> {
        let mut taken = Vec::new();
        for voter in voters {
            if !cuts.separate(voter.0, &taken) {
                taken.push(voter);
            }
        }
        self.is_majority(taken.len()).then_some(taken)
    }

    fn is_majority(&self, members: usize) -> bool {
        self.current.is_majority(members + usize::from(self.witness.is_some()))
    }

    /// The soundest come first.
    fn voters_by_blame(&self) -> Vec<Candidate<'a>> {
        let cut = |vote: &Vote| [&vote.silent[..], &vote.unreached].concat();
        let troubles = self.bad_links(|vote| vote.lapses.iter().map(|it| it.0).chain(cut(vote)).collect());
        let (cuts, lapses) = (self.bad_links(cut), self.lapses_by_end());
        let mut voters = Vec::from_iter(self.votes.iter().map(|(&peer, vote)| (peer, &vote.holding)));
        let monitors = self.monitors.iter().filter(|it| self.votes.contains_key(it)).count();
        voters.sort_by_cached_key(|&(peer, _)| {
            let place = self.current.place_of(peer);
            planted::bug!(ListenerBlamed => return (false, self.votes[&peer].silent.len(), 0, false, None, place));
            let was_suspect = Some(peer) == self.current.suspect;
            // A monitor has many more links that can be in trouble. So what counts first is whether most of them are.
            let links = if self.monitors.contains(&peer) { self.votes.len() - 1 } else { monitors };
            let is_troubled = 2 * troubles.count(peer) > links;
            planted::bug!(MonitorsBlamed => let is_troubled = false);
            (is_troubled, troubles.count(peer), cuts.count(peer), was_suspect, lapses.get(&peer), place)
        });
        voters
    }

    /// The voter that was at one end of over three quarters of all lapses, if its own add up to a failure timeout.
    fn suspect(&self) -> Option<Peer> {
        let lapses = self.lapses_by_end();
        let total = lapses.values().sum::<Duration>() / 2;
        let (peer, sum) =
            lapses.into_iter().max_by_key(|&(peer, sum)| (sum, Some(peer) == self.current.suspect))?;
        (sum >= self.timeout && sum > total * 3 / 4).then_some(peer)
    }

    /// Each lapse counts against both ends of its link.
    fn lapses_by_end(&self) -> BTreeMap<Peer, Duration> {
        let mut sums = BTreeMap::new();
        for (&voter, vote) in &self.votes {
            for &(other, sum) in vote.lapses.iter().filter(|(other, _)| self.votes.contains_key(other)) {
                [voter, other].into_iter().for_each(|end| *sums.entry(end).or_default() += sum);
            }
        }
        sums
    }

    fn bad_links(&self, named: impl Fn(&Vote) -> Vec<Peer>) -> BadLinks {
        let mut links = BTreeMap::<_, BTreeSet<_>>::new();
        for (&voter, vote) in &self.votes {
            for other in named(vote).into_iter().filter(|other| self.votes.contains_key(other)) {
                links.entry(voter).or_default().insert(other);
                links.entry(other).or_default().insert(voter);
            }
        }
        BadLinks(links)
    }

    fn lack(&self, machines: &[Candidate]) -> Lack<'a> {
        let shares = (0..self.latest.savers.len()).collect();
        let mut lack = Lack { latest: self.latest, shares, has_heir: false };
        machines.iter().for_each(|(_, has)| _ = lack.fill(has));
        lack
    }
}

/// What some machines do not have of the latest checkpoint.
struct Lack<'a> {
    latest: &'a Holding,
    shares: BTreeSet<usize>,
    /// Whether any has its manifest and undo log.
    has_heir: bool,
}

impl Lack<'_> {
    fn count(&self) -> usize {
        self.shares.len() + usize::from(!self.has_heir)
    }

    /// Adds what one more machine has, and tells whether that helps.
    fn fill(&mut self, has: &Holding) -> bool {
        let before = self.count();
        for (_, index) in has.shares.keys().filter(|id| Some(id.0) == self.latest.checkpoint) {
            self.shares.remove(index);
        }
        self.has_heir |= has.knows(self.latest);
        self.count() < before
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::restart::{CheckpointId, Size};

    const TIMEOUT: Duration = Duration::from_secs(1);

    fn peer(machine: u16) -> Peer {
        Peer { machine, ..Peer::default() }
    }

    fn first() -> Incarnation {
        Incarnation::first((0..5).map(peer).collect())
    }

    /// The successor after each member has cast a vote that `complain` has filled in. Any two have a share that no third has.
    fn successor(current: &Incarnation, spares: &[u16], complain: impl Fn(u16, &mut Vote)) -> Incarnation {
        let (layout, id, nothing) = (current.layout(2), CheckpointId::default(), Holding::default());
        let vote = |voter: &Peer| {
            let held = (0..).zip(&layout).filter(|(_, holders)| holders.contains(voter));
            let shares = held.map(|(index, _)| ((id, index), Size::default())).collect();
            let savers = layout.iter().map(|holders| holders[0]).collect();
            let holding = Holding { checkpoint: Some(id), shares, savers, ..Holding::default() };
            let mut vote = Vote { holding, ..Vote::default() };
            complain(voter.machine, &mut vote);
            vote
        };
        let votes = Vec::from_iter(current.members.iter().map(vote));
        let (votes, watch) =
            (current.members.iter().copied().zip(&votes), Watch { monitors: &current.members, silent: &[] });
        let selection = Selection::new(current, votes.collect(), watch, None, TIMEOUT).unwrap();
        let spares = spares.iter().map(|&machine| (peer(machine), &nothing));
        let spares = Vec::from_iter(spares.filter(|it| current.place_of(it.0).is_none()));
        selection.successor(&selection.machines(&spares).unwrap(), 2)
    }

    #[test]
    fn a_machine_that_all_hear_again_is_dropped_at_the_second_failure_that_points_to_it() {
        let complain =
            |voter, vote: &mut Vote| vote.lapses.extend((voter != 1).then_some((peer(1), TIMEOUT / 2)));
        let second = successor(&first(), &[], complain);
        assert_eq!(second.silent, []);
        let third = successor(&second, &[], |_, _| {});
        assert_eq!(third.silent, []);
        assert_eq!([second, third].map(|it| successor(&it, &[], complain).silent), [[peer(1)]; 2]);
    }

    #[test]
    fn lapses_between_all_machines_point_to_none() {
        let complain = |voter, vote: &mut Vote| {
            vote.lapses.extend((0..5).filter(|&it| it != voter).map(|it| (peer(it), TIMEOUT)));
        };
        assert_eq!(successor(&first(), &[], complain).suspect, None);
    }

    #[test]
    fn of_two_machines_that_must_go_the_second_waits_for_the_repair() {
        let complain = |voter, vote: &mut Vote| vote.silent.extend((voter >= 3).then(|| peer(voter - 2)));
        let second = successor(&first(), &[], complain);
        let third = successor(&second, &[], complain);
        assert_eq!((second.silent, second.obstacle), (vec![peer(4)], None));
        assert_eq!((third.silent, third.obstacle), (vec![peer(3)], None));
    }

    #[test]
    fn two_bad_machines_do_not_take_turns_for_ever() {
        let complain =
            |voter, vote: &mut Vote| vote.unreached.extend((0..3).filter(|_| voter >= 3).map(peer));
        let last = (0..4).fold(first(), |current, _| successor(&current, &[3, 4], complain));
        assert_eq!((last.members, last.obstacle), ([0, 1, 2].map(peer).into(), None));
    }
}
