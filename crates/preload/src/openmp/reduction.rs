//! The barrier at which a team applies its members' [posted updates](crate::atomics::posted), and so its reductions.
//!
//! It knows no compiler's interface: whatever has been posted is reduced.

use super::team::Team;
use super::{allocate, free, with_task};
use crate::atomics::posted::sections::Merge;
use crate::atomics::posted::{self, OwnThread};
use crate::base::context::{MAIN, Solo, me};
use crate::remote::sleepers;
use crate::services::settings;
use lockclock::runtime::{self, Deadline};
use lockclock_memory::{Address, PAGE_SIZE, Page};
use lockclock_protocol::LockId;
use lockclock_protocol::call::Call;
use lockclock_protocol::posted::{Log, Meeting, Member, Round, Table, Teammate, Thread};
use lockclock_sys::clock;
use std::cell::Cell;
use std::ops::Range;
use std::pin::pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

/// How long a member waits with its log before it looks whether another is polling for that. The team loses its mesh by it.
const PATIENCE: Duration = Duration::from_millis(500);

/// How long a member that has merged waits for another round. Only one whose array is smaller, which OpenMP forbids, would never come.
const LONGEST_ATTENDANCE: Duration = Duration::from_secs(600);

/// Where the thread's large parcels lie.
static ROOM: Solo<Range<usize>> = Solo::new();

/// For a thread that will be in no more teams, or whose large merge is over.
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
        self.finish_rounds();
        runtime::on_private_stack(move || {
            let long_wait = Cell::new(None);
            let mut mate = Mate { team: self, venue: Venue::Meeting { summon, long_wait: &long_wait } };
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

    /// Brings the log to a [round](Round), or else settles it.
    fn attend(self, has_more: bool) -> Round {
        let (passed, met_at) = self.history(|history| (history.rounds.passed, history.met_at));
        let computed = met_at.map_or(Duration::ZERO, |it| clock::now().abs_diff(it));
        let round = runtime::holding_handlers(move || {
            runtime::on_private_stack(move || {
                let mut mate = Mate { team: self, venue: Venue::Round { computed } };
                posted::before_barrier();
                let (member, mut log) =
                    (Member::at_rounds(self.table(), self.number, passed), posted::take_log());
                let round = posted::run(member.attend(&mut log, has_more, posted::commons(), &mut mate));
                posted::return_log(log);
                sleepers::admit_others();
                round
            })
        });
        self.history(|history| history.rounds.passed += u64::from(round != Round::Missed));
        round
    }

    /// Attends for as long as others may have more. A member that has taken the merge's lock will never come.
    fn finish_rounds(self) {
        let Some(name) = self.history(|history| history.rounds.attended.take()) else { return };
        let mut deadline = Deadline::after(LONGEST_ATTENDANCE);
        loop {
            match self.attend(false) {
                Round::Continued => deadline = Deadline::after(LONGEST_ATTENDANCE),
                Round::Missed if !posted::is_taken(name) && !deadline.has_passed() => {}
                Round::Missed | Round::Last => break,
            }
        }
        runtime::holding_handlers(|| {
            runtime::on_private_stack(|| {
                posted::shrink();
                give_room_back();
            })
        });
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
        staying_if(stays, || self.wait_until(deadline))
    }
}

/// How the calling thread is to cut a merge of this name.
pub fn merge(name: LockId) -> Merge {
    fn attend(name: LockId) -> bool {
        let team = with_task(|task| task.team);
        team.history(|history| history.rounds.attended = Some(name));
        // A handler that is waiting costs the thread only this round.
        team.attend(true) != Round::Missed || runtime::deferred().next().is_some()
    }
    let team = with_task(|task| task.team);
    let pages = Table::round_pages(team.size, &runtime::welcome().job.limits);
    Merge { name, pages, attend: (!team.is_alone()).then_some(attend) }
}

fn staying_if(stays: bool, wait: impl FnOnce() -> bool) -> bool {
    if !stays {
        return wait();
    }
    runtime::call(Call::Stay).expect("a promise is never refused");
    settings::putting_off(wait)
}

struct Mate<'a> {
    team: Team,
    venue: Venue<'a>,
}

/// Which of its team's barriers a member is at.
#[derive(Clone, Copy)]
enum Venue<'a> {
    Meeting {
        summon: fn(Team, u64),
        /// For a wait that is left to the poller: whether the thread stays.
        long_wait: &'a Cell<Option<bool>>,
    },
    Round {
        /// Since it passed the other.
        computed: Duration,
    },
}

impl Mate<'_> {
    fn wait_until(&self, deadline: Option<Deadline>) -> bool {
        match self.venue {
            Venue::Meeting { .. } => self.team.wait_until(deadline),
            Venue::Round { .. } => self.team.wait_for_round(deadline),
        }
    }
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
        let Venue::Meeting { long_wait, .. } = self.venue else { unreachable!("a round may be missed") };
        long_wait.set(Some(stays));
        std::future::poll_fn(|_| if long_wait.get().is_some() { Poll::Pending } else { Poll::Ready(()) })
            .await
    }

    async fn meet_again(&mut self) {
        self.wait_until(None);
    }

    async fn try_to_meet(&mut self, stays: bool) -> bool {
        staying_if(stays, || self.wait_until(Some(Deadline::after(PATIENCE))))
    }

    fn is_due(&mut self, log: &Log) -> bool {
        runtime::deferred().next().is_some()
            || match self.venue {
                Venue::Meeting { .. } => posted::is_due(log),
                Venue::Round { computed } => posted::is_due_at_round(log, computed),
            }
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
        let Venue::Meeting { summon, .. } = self.venue else { unreachable!("all go on from a round") };
        summon(self.team, meeting);
    }
}
