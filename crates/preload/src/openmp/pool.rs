//! The threads that a leader keeps for its regions. Between regions they all wait at one barrier for its order.
//!
//! A thread has the same number in every region, so it keeps its `threadprivate` data, and the pages of its part
//! of each array stay on its machine.

use super::region::Region;
use super::settings::Settings;
use super::team::Team;
use crate::base::context::{MAIN, Solo};
use crate::base::stop;
use crate::heap;
use crate::threads::creation;
use libc::c_void;
use lockclock::runtime::{self, Note};
use lockclock_protocol::job::{OnFailure, Place, Welcome};
use std::collections::BTreeMap;
use std::sync::OnceLock;

#[derive(Clone, Copy)]
#[expect(clippy::large_enum_variant, reason = "it is sent as it is, and nearly always holds a region")]
enum Order {
    /// Those that are not in its team wait for the next order.
    Run(Region),
    /// The pool has grown, and is now this team.
    Regroup(Team),
    Leave,
}

/// The teams that have been made of one pool's threads, by size. The largest is the whole pool.
#[derive(Default)]
struct Pool(BTreeMap<u32, Team>);

impl Pool {
    fn whole(&self) -> Team {
        self.0.last_key_value().map_or(Team::ALONE, |(_, &team)| team)
    }
}

/// This thread's pools, by the number of teams that it is in when it uses each.
static POOLS: Solo<BTreeMap<usize, Pool>> = Solo::new();

/// Where this thread was asked to run, if it is a pool's.
static GIVEN_PLACE: OnceLock<Option<Place>> = OnceLock::new();

fn with_pool<R>(depth: usize, work: impl FnOnce(&mut Pool) -> R) -> R {
    POOLS.with(|pools| work(pools.entry(depth).or_default()))
}

/// The team of `size` threads that this one leads at that depth. If it needs more threads, they are started.
pub fn team_of(size: u32, depth: usize, settings: &Settings) -> Team {
    let (known, whole) = with_pool(depth, |pool| (pool.0.get(&size).copied(), pool.whole()));
    known.unwrap_or_else(|| {
        let team = Team::new(size);
        if size > whole.size {
            whole.broadcast(|| Order::Regroup(team));
            (whole.size..size).for_each(|number| recruit(team.seen_by(number), depth, settings));
        }
        with_pool(depth, |pool| pool.0.insert(size, team));
        team
    })
}

/// Has the other members of the region's team begin it.
pub fn fork(region: Region, depth: usize) {
    with_pool(depth, |pool| pool.whole()).broadcast(|| Order::Run(region));
}

/// Lets this thread's pools end, since it is ending itself.
pub fn dismiss_all() {
    for pool in POOLS.with(std::mem::take).values() {
        pool.whole().broadcast(|| Order::Leave);
        // By then all have read that order.
        pool.whole().barrier();
        pool.0.values().for_each(|team| team.disband());
    }
}

/// Where a new member of the team is to run.
///
/// An inner team stays on its leader's node. `main`'s fills the nodes in order, beginning with `main` itself, unless
/// its members may have teams of their own: then it leaves room for those. Other threads' teams take what comes next.
fn place_for(team: Team, depth: usize, settings: &Settings) -> Option<Place> {
    let Welcome { job, worker, .. } = runtime::welcome();
    if depth > 0 {
        return Some(GIVEN_PLACE.get().copied().flatten().unwrap_or(job.place_of(*worker)));
    }
    let places = u64::from(job.places());
    let (number, size) = (u64::from(team.number), u64::from(team.size));
    let room = if settings.max_active_levels > 1 { places.max(size) } else { size };
    if *worker == MAIN { Some(Place((number * room / size) as u32)) } else { None }
}

fn recruit(whole: Team, depth: usize, settings: &Settings) {
    if runtime::welcome().job.on_failure() == OnFailure::Continue {
        stop(format_args!(
            "began an OpenMP region, whose team cannot go on without one of its threads; run it without \
             --on-failure continue"
        ));
    }
    crate::atomics::runs::choose_one_lock();
    let place = place_for(whole, depth, settings);
    creation::spawn(serve, heap::copy_of(&[(whole, place)]).cast(), settings.stack_bytes, place);
}

/// The life of a pool's thread.
unsafe extern "C" fn serve(argument: *mut c_void) -> *mut c_void {
    // SAFETY: `recruit` put it there.
    let (mut whole, place) = unsafe { argument.cast::<(Team, Option<Place>)>().read() };
    super::free(argument);
    GIVEN_PLACE.get_or_init(|| place);
    loop {
        runtime::note(Note::Idle);
        match whole.receive() {
            Order::Run(region) if whole.number < region.team.size => {
                region.take_part(whole.number, region.team.size == whole.size)
            }
            Order::Run(_) => {}
            Order::Regroup(larger) => whole = larger.seen_by(whole.number),
            Order::Leave => {
                whole.barrier();
                return std::ptr::null_mut();
            }
        }
    }
}
