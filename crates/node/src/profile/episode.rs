//! One episode of a barrier, and the rule by which its time is charged.
//!
//! The member that was busy for longest held up the others, so the episode's time goes to whatever that one did. What it
//! computed beyond the members' mean is imbalance. The time that is left over is the barrier's own.
//!
//! Members that were cut short on their way, each when its node was last heard from, have waited for nobody.

use super::Measure::{Barrier, Bytes, Computing, Faults, Imbalance, Passes, Span};
use super::{Cost, Fault, Kind, Location, Profile};
use lockclock_protocol::Slot;
use serde::{Deserialize, Serialize};

/// What one worker did from one barrier to the next.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Phase {
    /// From leaving the last barrier to leaving the next.
    pub duration: u64,
    /// The part of that before it came to the next.
    pub busy: u64,
    /// What its node sent and received in the whole duration.
    pub bytes: u64,
    /// The bytes that its barrier brought `main` unasked, because `main` keeps reading them alone at that location.
    pub pushed: Option<(Location, u64)>,
    /// Whether it has been dealt chunks of a loop.
    pub is_dealt: bool,
    /// What belongs to the location where the phase ends.
    own: Charge,
    /// What belongs to the sections and other calls on the way.
    others: Vec<(Location, Charge)>,
}

/// A phase's part of a row.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Charge {
    pub cost: Cost,
    /// One of its faults, drawn in proportion to their times.
    pub fault: Fault,
}

impl Phase {
    /// What the phase has charged to a location, or else to its own.
    pub fn charge(&mut self, location: Option<Location>) -> &mut Charge {
        let Some(location) = location else { return &mut self.own };
        let index = self.others.iter().position(|(other, _)| *other == location).unwrap_or_else(|| {
            self.others.push((location, Charge::default()));
            self.others.len() - 1
        });
        &mut self.others[index].1
    }

    /// Where `main` has waited longest for pages, in a phase in which it ran alone.
    pub fn worst_reader(&self) -> Option<Location> {
        let readers = self.others.iter().filter(|(location, _)| location.kind == Kind::SerialFault);
        readers.max_by_key(|(_, charge)| charge.cost[Faults]).map(|&(location, _)| location)
    }

    fn computing(&self) -> u64 {
        self.own.cost[Computing] + self.others.iter().map(|(_, charge)| charge.cost[Computing]).sum::<u64>()
    }
}

/// The phases of some of an episode's members.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Episode {
    members: u32,
    arrived: u32,
    /// The busiest member's phase, the location where that ended, and its node.
    last: (Phase, Location, Slot),
    total_duration: u64,
    total_computing: u64,
    most_computing: u64,
    /// How many members have come to the barrier, and what those have computed.
    waiters: u64,
    waiters_computing: u64,
    /// `main`'s phase, if nothing but this episode's members runs meanwhile.
    mains: Option<Phase>,
}

impl Episode {
    /// One member's part.
    pub fn new(phase: Phase, location: Location, slot: Slot, members: u32, is_whole_job: bool) -> Self {
        let waiters = phase.own.cost[Passes];
        Self {
            members,
            arrived: 1,
            total_duration: phase.duration,
            total_computing: phase.computing(),
            most_computing: phase.computing(),
            waiters,
            waiters_computing: waiters * phase.computing(),
            mains: is_whole_job.then(|| Phase { own: Charge::default(), others: Vec::new(), ..phase }),
            last: (phase, location, slot),
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.arrived += other.arrived;
        self.total_duration += other.total_duration;
        self.total_computing += other.total_computing;
        self.most_computing = self.most_computing.max(other.most_computing);
        self.waiters += other.waiters;
        self.waiters_computing += other.waiters_computing;
        self.mains = self.mains.take().or(other.mains);
        if other.last.0.busy > self.last.0.busy {
            self.last = other.last;
        }
    }

    pub fn is_whole(&self) -> bool {
        self.arrived >= self.members
    }

    /// Adds the episode to the rows.
    pub fn settle(self, profile: &mut Profile) {
        let ((phase, location, slot), arrived) = (self.last, u64::from(self.arrived));
        // The others may have been kept at an OpenMP region's end until the next began, so `main` keeps the time.
        let (duration, bytes, pushed) = match &self.mains {
            Some(mains) => (mains.duration, mains.bytes, mains.pushed),
            None => (self.total_duration / arrived, phase.bytes, None),
        };
        let excess = (phase.computing() * self.waiters).saturating_sub(self.waiters_computing) / arrived;
        let Phase { mut own, others, busy, is_dealt, .. } = phase;
        let imbalance = excess.min(own.cost[Computing]);
        own.cost[Computing] -= imbalance;
        own.cost[Imbalance] += imbalance;
        own.cost[Barrier] = duration.saturating_sub(busy);
        own.cost[Span] = self.most_computing;
        own.cost[Bytes] =
            own.cost[Bytes].max(bytes.saturating_sub(others.iter().map(|it| it.1.cost[Bytes]).sum()));
        if let Some((reader, pushed)) = pushed {
            let pushed = pushed.min(own.cost[Bytes]);
            let time = (own.cost[Barrier] as f64 * pushed as f64 / own.cost[Bytes].max(1) as f64) as u64;
            for (measure, amount) in [(Barrier, time.min(own.cost[Barrier])), (Bytes, pushed)] {
                own.cost[measure] -= amount;
                profile.row(reader).of_job[measure] += amount;
            }
            profile.row(reader).of_job[Passes] += 1;
        }
        profile.row(location).is_dealt |= is_dealt;
        profile.work += self.total_computing;
        *profile.row(location).laggards.entry(slot).or_default() += imbalance;
        for (location, Charge { cost, fault }) in others.into_iter().chain([(location, own)]) {
            let row = profile.row(location);
            match self.mains {
                Some(_) => row.of_job.add(&cost, 1),
                None => row.of_workers.add(&cost, arrived),
            }
            if cost[Faults] > 0 {
                row.add_faults(fault, cost[Faults]);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOCATION: Location = Location { kind: Kind::Barrier, site: None };

    /// A phase that lasts 100 ns, and ends at its barrier.
    fn phase(computing: u64, faults: u64) -> Phase {
        let mut phase = Phase { duration: 100, busy: computing + faults, ..Phase::default() };
        (phase.own.cost[Computing], phase.own.cost[Faults], phase.own.cost[Passes]) = (computing, faults, 1);
        phase
    }

    /// One that is cut short while it computes.
    fn on_its_way(computing: u64) -> Phase {
        let mut phase = Phase { duration: computing, ..phase(computing, 0) };
        phase.own.cost[Passes] = 0;
        phase
    }

    /// A member of a team of two. The one on the first node is `main`.
    fn member(slot: u16, phase: Phase) -> Profile {
        let mut profile = Profile::default();
        profile.add_arrivals(7, Episode::new(phase, LOCATION, Slot(slot), 2, slot == 0));
        profile
    }

    fn team(mains: Phase, others: Phase) -> Profile {
        let mut profile = member(0, mains);
        assert!(profile.rows.is_empty());
        profile.merge(member(1, others));
        profile
    }

    fn times(profile: &Profile, location: Location) -> [u64; 4] {
        [Computing, Imbalance, Faults, Barrier].map(|it| profile.rows[&location].of_job[it])
    }

    #[test]
    fn time_at_a_barrier_belongs_to_what_held_up_the_last_member() {
        let profile = team(phase(10, 5), phase(30, 60));
        assert_eq!(times(&profile, LOCATION), [20, 10, 60, 10]);
        assert_eq!((profile.work, profile.rows[&LOCATION].laggards[&Slot(1)]), (40, 10));
    }

    #[test]
    fn equal_members_have_no_imbalance() {
        assert_eq!(times(&team(phase(90, 0), phase(90, 0)), LOCATION), [90, 0, 0, 10]);
    }

    #[test]
    fn a_member_that_was_heard_from_for_longer_is_not_slower() {
        assert_eq!(times(&team(on_its_way(90), on_its_way(10)), LOCATION), [90, 0, 0, 0]);
        assert_eq!(times(&team(phase(90, 0), on_its_way(10)), LOCATION), [90, 0, 0, 10]);
    }

    #[test]
    fn a_member_that_never_comes_is_waited_for() {
        let profile = team(phase(20, 0), on_its_way(100));
        assert_eq!(times(&profile, LOCATION), [60, 40, 0, 0]);
        assert_eq!(profile.rows[&LOCATION].laggards[&Slot(1)], 40);
    }

    #[test]
    fn a_barriers_time_for_pushed_pages_belongs_to_their_reader() {
        let reader = Location { kind: Kind::SerialFault, site: None };
        let profile = team(Phase { bytes: 400, pushed: Some((reader, 300)), ..phase(20, 0) }, phase(20, 0));
        assert_eq!([times(&profile, LOCATION), times(&profile, reader)], [[20, 0, 0, 20], [0, 0, 0, 60]]);
        assert_eq!([LOCATION, reader].map(|it| profile.rows[&it].of_job[Bytes]), [100, 300]);
    }
}
