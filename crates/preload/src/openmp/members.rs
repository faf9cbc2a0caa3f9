//! Which worker each member of a team is. Only the leader knows, until a member asks it.

use super::team::Team;
use crate::base::context::{ProcessWide, Solo, me};
use crate::remote;
use crate::threads::handles;
use libc::pthread_t;
use lockclock::runtime;
use lockclock_protocol::job::Place;
use lockclock_protocol::{Slot, WorkerId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Member {
    handle: pthread_t,
    /// Where it was asked to run.
    slot: Option<Slot>,
    worker: Option<WorkerId>,
}

/// In a leader's process: the members of its pool at each depth, by number. Each of its teams is the first so many.
static POOLS: ProcessWide<BTreeMap<usize, Vec<Member>>> = ProcessWide::new(BTreeMap::new());
/// Those of the teams that this thread has asked about.
static KNOWN: Solo<BTreeMap<u64, Vec<Member>>> = Solo::new();

/// For a leader, which runs at `own`: the thread that it creates next is to be this member of its pool.
pub fn note_recruit(depth: usize, number: u32, place: Option<Place>, own: Place) {
    let slot = |place| runtime::welcome().job.slot_of_place(place);
    POOLS.with(|pools| {
        let leader = Member { handle: handles::own(), slot: Some(slot(own)), worker: Some(me()) };
        let pool = pools.entry(depth).or_insert_with(|| vec![leader]);
        pool.truncate(number as usize);
        pool.push(Member { handle: handles::next(), slot: place.map(slot), worker: None });
    });
}

/// The members of one team.
#[derive(Clone, Copy)]
pub struct Members(Team);

impl Members {
    /// Those of a team from the pool at this depth. `None` if its leader has ended.
    pub fn of(team: Team, depth: usize) -> Option<Self> {
        if !KNOWN.with(|known| known.contains_key(&team.instance())) {
            let leader = if team.is_leader() { me() } else { handles::creator() };
            let pool = remote::ask_briefly(leader, |depth| POOLS.with(|pools| pools[&depth].clone()), depth)?;
            KNOWN.with(|known| known.insert(team.instance(), pool));
        }
        Some(Self(team))
    }

    fn with<R>(self, number: u32, work: impl FnOnce(&mut Member) -> R) -> R {
        KNOWN.with(|known| {
            work(&mut known.get_mut(&self.0.instance()).expect("it was fetched")[number as usize])
        })
    }

    /// Whether that member was asked to run on this one's node.
    pub fn is_near(self, number: u32) -> bool {
        let slot = |number| self.with(number, |member| member.slot);
        slot(number).is_some_and(|it| Some(it) == slot(self.0.number))
    }

    pub fn worker(self, number: u32) -> Option<WorkerId> {
        let Member { handle, worker, .. } = self.with(number, |member| *member);
        worker.or_else(|| {
            handles::worker(handle).inspect(|&it| self.with(number, |member| member.worker = Some(it)))
        })
    }
}
