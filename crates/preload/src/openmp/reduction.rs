//! The barrier at which a team applies its members' [posted updates](crate::atomics::posted), and so its reductions.
//!
//! It knows no compiler's interface: whatever has been posted is reduced.

use super::team::Team;
use super::{allocate, free, with_task};
use crate::atomics::posted::{self, OwnThread};
use crate::base::context::{MAIN, Solo, me};
use crate::remote::sleepers;
use crate::services::settings;
use lockclock::runtime::{self, Deadline};
use lockclock_memory::{Address, PAGE_SIZE, Page};
use lockclock_protocol::call::Call;
use lockclock_protocol::posted::{Log, Meeting, Member, Teammate, Thread};
use std::cell::Cell;
use std::ops::Range;
use std::pin::pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

/// How long a member waits with its log before it looks whether another is polling for that. The team loses its mesh by it.
const PATIENCE: Duration = Duration::from_millis(500);

/// Where the thread's large parcels lie.
static ROOM: Solo<Range<usize>> = Solo::new();

/// For a thread that will be in no more teams.
pub fn give_room_back() {
    let room = ROOM.with(std::mem::take);
    if !room.is_empty() {
        free(room.start as _);
    }
}

impl Team {
    /// Passes a barrier of the program's. Whoever goes on from it finds all that the members have posted.
    ///
    /// At a region's end, the leader may `summon` the members, which must then [`Self::apply_slice`] of that meeting.
    pub fn reduce(self, kind: Meeting, summon: fn(Self, u64)) {
        if self.is_alone() {
            return;
        }
        runtime::on_private_stack(move || {
            let long_wait = Cell::new(None);
            let mut mate = Mate { team: self, summon, long_wait: &long_wait };
            let mut member = self.member();
            // Handlers wait while the thread has updates in hand, its own or others', and not while it waits without any.
            let work = async {
                posted::before_barrier();
                let mut log = posted::take_log();
                member.reduce(&mut log, kind, posted::commons(), &mut mate).await;
                posted::return_log(log);
                sleepers::admit_others();
            };
            let mut work = pin!(work);
            while runtime::holding_handlers(|| work.as_mut().poll(&mut Context::from_waker(Waker::noop())))
                .is_pending()
            {
                self.meet(long_wait.take().expect("nothing else is left to the caller"), None);
            }
        });
        self.history(|history| history.meetings += 1);
    }

    fn member(self) -> Member {
        Member::new(self.table(), self.number, self.history(|history| history.meetings))
    }

    /// Applies this member's share of a meeting's updates, and waits for the others.
    pub fn apply_slice(self, meeting: u64, stays: bool) {
        let member = self.member();
        runtime::holding_handlers(move || {
            runtime::on_private_stack(move || posted::run(member.apply_slice(meeting, &mut OwnThread)))
        });
        self.meet(stays, None);
    }

    /// False if the deadline has passed.
    fn meet(self, stays: bool, deadline: Option<Deadline>) -> bool {
        if !stays {
            return self.wait_until(deadline);
        }
        runtime::call(Call::Stay).expect("a promise is never refused");
        settings::putting_off(|| self.wait_until(deadline))
    }
}

struct Mate<'a> {
    team: Team,
    summon: fn(Team, u64),
    /// For a wait that is left to the poller: whether the thread stays.
    long_wait: &'a Cell<Option<bool>>,
}

impl Thread for Mate<'_> {
    async fn call(&mut self, call: Call) {
        OwnThread.call(call).await
    }

    async fn call_unseen(&mut self, calls: Vec<Call>) {
        OwnThread.call_unseen(calls).await
    }

    async fn load(&mut self, at: Address, words: &mut [u32]) {
        OwnThread.load(at, words).await
    }

    async fn store(&mut self, at: Address, words: &[u32]) {
        OwnThread.store(at, words).await
    }

    async fn apply(&mut self, page: Page, runs: &[u32]) {
        OwnThread.apply(page, runs).await
    }

    async fn withhold_nothing(&mut self) {
        OwnThread.withhold_nothing().await
    }
}

impl Teammate for Mate<'_> {
    async fn meet(&mut self, stays: bool) {
        self.long_wait.set(Some(stays));
        std::future::poll_fn(|_| if self.long_wait.get().is_some() { Poll::Pending } else { Poll::Ready(()) })
            .await
    }

    async fn meet_again(&mut self) {
        self.team.barrier();
    }

    async fn try_to_meet(&mut self, stays: bool) -> bool {
        self.team.meet(stays, Some(Deadline::after(PATIENCE)))
    }

    fn is_due(&mut self, log: &Log) -> bool {
        runtime::deferred().next().is_some() || posted::is_due(log)
    }

    async fn room(&mut self, bytes: usize) -> Address {
        if ROOM.with(|room| room.len() < bytes) {
            give_room_back();
            let bytes = (bytes + bytes / 4).next_multiple_of(PAGE_SIZE);
            let start = allocate(bytes, PAGE_SIZE).addr();
            ROOM.with(|room| *room = start..start + bytes);
        }
        Address(ROOM.with(|room| room.start) as u64)
    }

    fn is_team_alone(&mut self) -> bool {
        me() == MAIN && with_task(|task| task.lineage.active_level) == 1 && sleepers::exclude_others()
    }

    async fn summon(&mut self, meeting: u64) {
        (self.summon)(self.team, meeting);
    }
}
