//! Posted updates that ride on their team's barrier, through its [`Exchange`].
//!
//! Only `main`'s team has a ride, and only while the program has no other thread. A member that is about to let another run first
//! [ends](end) all riding.

use super::{HAS_RIDE, apply_all, take, word_of};
use crate::base::context::{Flag, ProcessWide, Solo, me};
use crate::base::{single_thread, stack, stop};
use crate::moments::MAY_BE_POLLING;
use crate::{atomics, heap, remote, synchronisation};
use lockclock::runtime::{self, Deadline};
use lockclock_memory::{Address, Operation, PAGE_SIZE, Page};
use lockclock_protocol::posted::{Exchange, Meeting, Member, Parcel, Receipt, Round, Update};
use lockclock_protocol::{LockId, Slot, WorkerId};
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

/// How long a member runs before it looks whether its atomics are of words that others have deposited updates for, and between two looks.
const PATIENCE: Duration = Duration::from_millis(50);

/// This thread's place in a team that has an exchange.
#[derive(Clone, Copy)]
struct Ride {
    exchange: Exchange,
    number: u32,
    /// Its frames below this are gone by the end of the region.
    floor: usize,
}

#[derive(Default)]
struct Riding {
    ride: Option<Ride>,
    /// How many meetings each exchange has had.
    meetings: BTreeMap<Address, u64>,
    /// Its block for large parcels, and how many words that holds.
    room: Option<(usize, usize)>,
    /// The updates of a [merge](__lockclock_merge), until the barrier that follows it.
    merged: Vec<Update>,
    next_look: Option<Deadline>,
    is_look_due: bool,
    /// The deposits for the next meeting that it has seen.
    seen: Vec<(Receipt, WorkerId, Range<Address>)>,
    /// The pages of those that it has asked about.
    pages: BTreeMap<Receipt, BTreeSet<Page>>,
}

/// What another member may ask of this one's deputy.
struct Held {
    /// The copy of its deposit.
    deposit: Option<(Receipt, Parcel)>,
    has_ended: bool,
}

static RIDING: Solo<Riding> = Solo::new();
static HELD: ProcessWide<Held> = ProcessWide::new(Held { deposit: None, has_ended: false });
/// Whether the body that is running is that of the region itself.
static IS_AT_TOP: Flag = Flag::new();
static MERGES_ATOMICALLY: Flag = Flag::new();
static HAS_ENDED_ALL: Flag = Flag::new();

/// How many consecutive members of a team of this size share the pages of its exchange, so that no two nodes do. None if the team fits
/// on a node, and has no exchange.
///
/// Only the leader may ask. A thread that starts after the job has gone back knows of other machines than the older ones do.
pub fn members_per_page(members: u32) -> Option<NonZeroU32> {
    let job = &runtime::welcome().job;
    let divides_all =
        |count: &u32| (0..job.slots()).all(|slot| job.workers_on(Slot(slot)).is_multiple_of(*count));
    let first = job.workers_on(Slot(0));
    NonZeroU32::new((1..=first).rfind(divides_all)?).filter(|_| job.slots() > 1 && members > first)
}

/// For a thread that is about to lead a region of several: whether that may have a ride.
pub fn is_possible() -> bool {
    end();
    single_thread::is_single() && !runtime::ordering::has_begun() && !HELD.with(|held| held.has_ended)
}

/// Runs the body of a region that has a ride, for the member with this number.
pub fn run_body(exchange: Exchange, number: u32, body: impl FnOnce()) {
    let ride = Ride { exchange, number, floor: lockclock_sys::stack::pointer() };
    RIDING.with(|riding| riding.ride = Some(ride));
    HAS_RIDE.during(|| IS_AT_TOP.during(body));
}

/// Runs any other body, such as a task's. Its end and its barriers are not the team's.
pub fn beneath<R>(body: impl FnOnce() -> R) -> R {
    let was = set_at_top(false);
    let result = body();
    set_at_top(was);
    result
}

/// Says whether the body that runs from now on is that of the region itself, and tells whether the last was.
pub fn set_at_top(is_at_top: bool) -> bool {
    let was = IS_AT_TOP.get();
    IS_AT_TOP.set(is_at_top);
    was
}

/// Whether an update of this word, which a barrier or the end of a body follows at once, would ride on a barrier.
pub(super) fn would_carry(address: usize) -> bool {
    IS_AT_TOP.get() && !(stack::is_own(address) && address < ride().floor)
}

/// What `lockclock cc` calls in place of the merge of a reduction of several variables, if a barrier follows. Each row is an address, an
/// operand and a code. False if they would not ride, and the merge must take its lock.
#[unsafe(no_mangle)]
unsafe extern "C" fn __lockclock_merge(table: *const [u64; 3], rows: usize) -> bool {
    // SAFETY: the wrapper's code has filled it.
    let updates =
        unsafe { std::slice::from_raw_parts(table, rows) }.iter().map(|&[address, operand, code]| {
            let operation =
                Operation::from_code(code as u8).expect("the wrapper is no later than the runtime");
            Update { address: Address(address), operation, operand }
        });
    let may_ride = |Update { address: Address(address), operation, .. }| {
        let address = address as usize;
        atomics::is_contested(address) && address.is_multiple_of(operation.bytes()) && would_carry(address)
    };
    let rides = !runtime::ordering::has_begun() && updates.clone().all(may_ride);
    if rides {
        let updates = Vec::from_iter(updates);
        RIDING.with(|riding| riding.merged = updates);
    }
    rides
}

/// Whether that has just taken a merge, which the program therefore must not make.
pub fn has_merge() -> bool {
    IS_AT_TOP.get() && RIDING.with(|riding| !riding.merged.is_empty())
}

/// The lock under which the program's other merges are made, by plain loads and stores. This library lies at the same address in every worker.
pub static MERGE_LOCK: u64 = 0;

/// Runs `work`, which makes updates that may be of a merge, in turn with those.
fn as_a_merge(work: impl FnOnce()) {
    let lock = LockId(Address((&raw const MERGE_LOCK).addr() as u64));
    if single_thread::holds(lock) { work() } else { synchronisation::locked(lock, work) }
}

fn ride() -> Ride {
    RIDING.with(|riding| riding.ride).expect("the region has a ride")
}

/// Passes a barrier within a region. `first` is the program's own, and `meet` a plain one of the team's.
pub fn pass_barrier(first: impl FnOnce(), meet: impl Fn()) {
    if !IS_AT_TOP.get() {
        return first();
    }
    let (Ride { exchange, number, .. }, meeting) = (ride(), arrive(false, first));
    if let Some(round) = now(exchange.collect(meeting, &mut Shared)) {
        if round.is_large() {
            return merge_together(&round, number, meet);
        } else if number == 0 {
            return merge_alone(&round, meet);
        }
        meet();
    }
}

/// A signal's handler may update the same words, so none runs on any member while any merges.
fn merge_together(round: &Round, number: u32, meet: impl Fn()) {
    runtime::holding_handlers(|| {
        meet();
        now(round.merge(number, &mut Shared));
        meet();
    });
}

/// For the leader. If another member may be in a handler, it makes ordinary atomic updates. Otherwise none may begin one before `meet`
/// has published the plain stores.
fn merge_alone(round: &Round, meet: impl FnOnce()) {
    single_thread::excluding_handlers(|has_excluded| {
        runtime::holding_handlers(|| {
            MERGES_ATOMICALLY.set(!has_excluded);
            now(round.merge(0, &mut Shared));
            MERGES_ATOMICALLY.set(false);
        });
        meet();
    });
}

/// Passes the last barrier of a region that has had a ride. The leader is told whether all must now [merge](merge_share).
pub fn end_region(meet: impl FnOnce()) -> bool {
    let (Ride { exchange, number, .. }, meeting) = (ride(), arrive(true, meet));
    match (number == 0).then(|| now(exchange.collect(meeting, &mut Shared))).flatten() {
        Some(round) if round.is_large() => return true,
        Some(round) => merge_alone(&round, || {}),
        None => {}
    }
    false
}

/// The body of the region that then follows.
pub fn merge_share(meet: impl Fn()) {
    let Ride { exchange, number, .. } = ride();
    let meeting =
        Meeting { number: RIDING.with(|riding| riding.meetings[&exchange.start]), ends_region: true };
    let round = now(exchange.collect(meeting, &mut Shared)).expect("the leader has collected the same");
    merge_together(&round, number, meet);
}

fn next_meeting(exchange: Exchange) -> u64 {
    RIDING.with(|riding| riding.meetings.get(&exchange.start).map_or(1, |passed| passed + 1))
}

fn arrive(ends_region: bool, meet: impl FnOnce()) -> Meeting {
    let Ride { exchange, number, .. } = ride();
    let meeting = Meeting { number: next_meeting(exchange), ends_region };
    runtime::holding_handlers(|| {
        for update in RIDING.with(|riding| std::mem::take(&mut riding.merged)) {
            while !super::add(update) {
                take().inspect(|parcel| as_a_merge(|| apply_all(parcel)));
            }
        }
        if let Some(parcel) = take().filter(|parcel| !parcel.is_empty()) {
            let receipt = now(exchange.deposit((number, me()), meeting, &parcel, &mut Shared));
            let mut deposit = Some((receipt, parcel));
            HELD.with(|held| held.deposit = deposit.take_if(|_| !held.has_ended));
            if deposit.is_some() {
                take_over(|| deposit);
            }
        }
    });
    meet();
    HELD.with(|held| held.deposit = None);
    MAY_BE_POLLING.set(false);
    RIDING.with(|riding| {
        riding.meetings.insert(exchange.start, meeting.number);
        (riding.next_look, riding.is_look_due) = (None, false);
        riding.seen.clear();
        riding.pages.clear();
    });
    meeting
}

/// Applies the parcel that `take` gives, in place of the barrier. Whoever finds it gone has the lock only once that is done.
fn take_over(take: impl FnOnce() -> Option<(Receipt, Parcel)>) {
    runtime::holding_handlers(|| {
        as_a_merge(|| {
            if let Some((receipt, parcel)) = take() {
                now(receipt.cancel(&mut Shared));
                apply_all(&parcel);
            }
        })
    });
}

/// To be called before a member that has come to a barrier runs more of the program, which must see its updates.
pub fn recall_own() {
    if HELD.with(|held| held.deposit.is_some()) {
        take_over(|| HELD.with(|held| held.deposit.take()));
    }
}

/// Recalls every deposit that has been made for the next meeting.
fn recall_all() {
    // A member may have yet to wake from the last meeting, and drop its copy.
    fn give_up(meeting: u64) -> Option<(Receipt, Parcel)> {
        HELD.with(|held| held.deposit.take_if(|(receipt, _)| receipt.meeting() == meeting))
    }
    let next = next_meeting(ride().exchange);
    remote::others().into_iter().for_each(|worker| take_over(|| remote::try_ask(worker, give_up, next)?));
}

/// To be called before the thread lets any run that is not in its team. No deposit is left, and no member makes another.
pub fn end() {
    fn end_here((): ()) {
        HELD.with(|held| held.has_ended = true);
    }
    if HAS_RIDE.get() && !HAS_ENDED_ALL.replace(true) {
        remote::others()
            .into_iter()
            .chain([me()])
            .for_each(|worker| _ = remote::try_ask(worker, end_here, ()));
        recall_all();
    }
}

/// To be called now and then while a member runs.
pub(super) fn note_time() {
    if HAS_RIDE.get() && atomics::is_worker() {
        RIDING.with(|riding| {
            riding.is_look_due =
                riding.next_look.get_or_insert_with(|| Deadline::after(PATIENCE)).has_passed();
            MAY_BE_POLLING.set(riding.is_look_due || !riding.seen.is_empty());
        });
    }
}

/// Recalls the deposits that a thread may be waiting for, which uses the word at this address, or else any word.
pub fn recall_if_awaited(address: Option<usize>) {
    fn give_up(wanted: Receipt) -> Option<(Receipt, Parcel)> {
        HELD.with(|held| held.deposit.take_if(|(receipt, _)| *receipt == wanted))
    }
    if !HAS_RIDE.get() || runtime::in_handler() || !MAY_BE_POLLING.replace(false) {
        return;
    }
    runtime::holding_handlers(|| {
        if RIDING.with(|riding| std::mem::take(&mut riding.is_look_due)) {
            synchronisation::refresh();
            let exchange = ride().exchange;
            let seen = now(exchange.peek(next_meeting(exchange), &mut Shared));
            RIDING.with(|riding| (riding.seen, riding.next_look) = (seen, None));
        }
        let address = address.map(|address| Address(address as u64));
        for (receipt, worker) in RIDING.with(|riding| riding.may_await(address)) {
            if address.is_none_or(|address| has_updates_for(address.page(), receipt, worker)) {
                RIDING.with(|riding| riding.forget(receipt));
                take_over(|| remote::try_ask(worker, give_up, receipt)?);
            }
        }
        MAY_BE_POLLING.set(RIDING.with(|riding| !riding.seen.is_empty()));
    });
}

/// Whether a worker holds this deposit, and that has any for the page. An extent from the heap to a stack covers most globals too.
fn has_updates_for(page: Page, receipt: Receipt, worker: WorkerId) -> bool {
    fn list(wanted: Receipt) -> Option<BTreeSet<Page>> {
        HELD.with(|held| {
            held.deposit.as_ref().filter(|(it, _)| *it == wanted).map(|(_, parcel)| parcel.pages())
        })
    }
    let pages = remote::try_ask(worker, list, receipt).flatten();
    let has_any = pages.as_ref().is_some_and(|pages| pages.contains(&page));
    RIDING.with(|riding| match pages {
        Some(pages) => _ = riding.pages.insert(receipt, pages),
        None => riding.forget(receipt),
    });
    has_any
}

impl Riding {
    /// The deposits that may have an update for the page of this address, or else all, each with its worker.
    fn may_await(&self, address: Option<Address>) -> Vec<(Receipt, WorkerId)> {
        let may_have = |(receipt, _, extent): &&(_, _, Range<Address>)| {
            address.is_none_or(|at| {
                extent.contains(&at) && self.pages.get(receipt).is_none_or(|it| it.contains(&at.page()))
            })
        };
        self.seen.iter().filter(may_have).map(|&(receipt, worker, _)| (receipt, worker)).collect()
    }

    /// Forgets a deposit until the next look.
    fn forget(&mut self, receipt: Receipt) {
        self.seen.retain(|(seen, ..)| *seen != receipt);
    }
}

/// The result of something that never waits.
fn now<T>(work: impl Future<Output = T>) -> T {
    let Poll::Ready(result) = pin!(work).poll(&mut Context::from_waker(Waker::noop())) else {
        unreachable!("a load or store of real memory is over when it returns")
    };
    result
}

/// Real memory. The exchange gives it only its slots, the members' rooms, and words that the program has updated.
struct Shared;

impl Member for Shared {
    async fn get(&mut self, at: Address) -> u64 {
        // SAFETY: as above.
        unsafe { (at.0 as *const u64).read_volatile() }
    }

    async fn load(&mut self, at: Address, words: u64) -> Vec<u64> {
        // SAFETY: as above.
        unsafe { std::slice::from_raw_parts(at.0 as *const u64, words as usize) }.to_vec()
    }

    async fn store(&mut self, at: Address, words: &[u64]) {
        // SAFETY: as above.
        unsafe { (at.0 as *mut u64).copy_from_nonoverlapping(words.as_ptr(), words.len()) }
    }

    #[inline(always)]
    async fn merge(&mut self, update: Update) {
        if MERGES_ATOMICALLY.get() {
            return super::apply(update, super::LATEST_SITE.load(Relaxed));
        }
        let word = word_of(update);
        word.store(update.operation.apply(word.load() as u64, update.operand).into());
    }

    fn room(&mut self, words: usize) -> Address {
        let room = RIDING.with(|riding| riding.room);
        let (start, size) = room.filter(|&(_, size)| size >= words).unwrap_or_else(|| {
            room.inspect(|&(start, _)| heap::free(start));
            let bytes = (words * size_of::<u64>()).next_power_of_two().max(PAGE_SIZE);
            let start = heap::allocate(bytes, PAGE_SIZE, false)
                .unwrap_or_else(|| stop(format_args!("has run out of shared memory; raise --memory")));
            (start, bytes / size_of::<u64>())
        });
        RIDING.with(|riding| riding.room = Some((start, size)));
        Address(start as u64)
    }
}
