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
use crate::remote::sleepers;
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
    /// The members of this team apply their slices of that meeting's reduction.
    Reduce(Team, u64),
    /// The pool has grown, and is now this team.
    Regroup(Team),
    Leave,
}

#[derive(Default)]
struct Pool {
    /// The teams that have been made of its threads, by size. The largest is the whole pool.
    teams: BTreeMap<u32, Team>,
    /// The blocks of the heap from which those have had their arguments.
    seats: Vec<usize>,
}

impl Pool {
    fn whole(&self) -> Team {
        self.teams.last_key_value().map_or(Team::ALONE, |(_, &team)| team)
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
    let (known, whole) = with_pool(depth, |pool| (pool.teams.get(&size).copied(), pool.whole()));
    known.unwrap_or_else(|| {
        let team = Team::new(size);
        if size > whole.size {
            whole.broadcast(|| Order::Regroup(team));
            let seats = recruit((whole.size..size).map(|number| team.seen_by(number)), depth, settings);
            with_pool(depth, |pool| pool.seats.push(seats));
        }
        with_pool(depth, |pool| pool.teams.insert(size, team));
        team
    })
}

/// Has the other members of the region's team begin it.
pub fn fork(region: Region, depth: usize) {
    with_pool(depth, |pool| pool.whole()).broadcast(|| Order::Run(region));
}

/// For the leader of an outermost region that has just ended: has its team apply a meeting's reduction in slices.
pub fn summon(team: Team, meeting: u64) {
    with_pool(0, |pool| pool.whole()).broadcast(|| Order::Reduce(team, meeting));
    team.apply_slice(meeting, false);
}

/// Lets this thread's pools end, since it is ending itself.
pub fn dismiss_all() {
    super::reduction::give_room_back();
    for pool in POOLS.with(std::mem::take).values() {
        pool.whole().broadcast(|| Order::Leave);
        // By then all have read that order.
        pool.whole().barrier();
        pool.teams.values().for_each(|team| team.disband());
        pool.seats.iter().for_each(|&block| super::free(block as _));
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

/// Starts a thread for each view of the whole team. Their arguments are written first, in the block that it gives. Were anything stored
/// between two starts, on a page that an earlier thread had read, each start would wait for a publication.
fn recruit(members: impl Iterator<Item = Team>, depth: usize, settings: &Settings) -> usize {
    if runtime::welcome().job.on_failure() == OnFailure::Continue {
        stop(format_args!(
            "began an OpenMP region, whose team cannot go on without one of its threads; run it without \
             --on-failure continue"
        ));
    }
    crate::atomics::runs::choose_one_lock();
    let seats = Vec::from_iter(members.map(|whole| (whole, place_for(whole, depth, settings))));
    let block = heap::copy_of(&seats);
    for (index, &(_, place)) in seats.iter().enumerate() {
        creation::spawn(serve, block.wrapping_add(index).cast(), settings.stack_bytes, place);
    }
    block.expose_provenance()
}

/// The life of a pool's thread.
unsafe extern "C" fn serve(argument: *mut c_void) -> *mut c_void {
    // SAFETY: `recruit` put it there.
    let (mut whole, place) = unsafe { argument.cast::<(Team, Option<Place>)>().read() };
    GIVEN_PLACE.get_or_init(|| place);
    sleepers::set_pools(true);
    loop {
        runtime::note(Note::Idle);
        match whole.receive() {
            Order::Run(region) if whole.number < region.team.size => {
                region.take_part(whole.number, region.team.size == whole.size, summon)
            }
            Order::Reduce(team, meeting) if whole.number < team.size => {
                team.seen_by(whole.number).apply_slice(meeting, team.size == whole.size)
            }
            Order::Run(_) | Order::Reduce(..) => {}
            Order::Regroup(larger) => whole = larger.seen_by(whole.number),
            Order::Leave => {
                sleepers::set_pools(false);
                super::reduction::give_room_back();
                whole.barrier();
                return std::ptr::null_mut();
            }
        }
    }
}
