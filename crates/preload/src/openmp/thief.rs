//! Drives [work stealing](lockclock_protocol::stealing), for a `dynamic` or `guided` loop whose chunks may run in any order.
//!
//! A thread's deques are in private memory, where its process answers thieves while it computes. No checkpoint is taken during
//! an RPC, so none finds chunks on their way.

use super::exports::call_site;
use super::members::Members;
use super::team::Team;
use super::with_task;
use crate::base::context::{ProcessWide, Solo};
use crate::remote;
use lockclock::runtime::{self, Deadline, own_time};
use lockclock_protocol::stealing::{Backoff, Deque, Earnings, Request, Response, Shape, Step};
use lockclock_sys::clock;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

/// A thread gives nothing from a `nowait` loop that is further ahead of it than this.
const MAX_LOOPS_AHEAD: u64 = 1024;

/// One run of a loop. Every member comes to a team's loops in the same order, so each counts them by itself.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Run {
    team: u64,
    serial: u64,
    shape: Shape,
}

/// This thread's part in one team's loops.
#[derive(Default)]
struct Deques {
    /// The loop that it has come to last.
    serial: u64,
    /// That loop's, and those of the later ones that thieves have come to.
    by_serial: BTreeMap<u64, Deque>,
}

static TEAMS: ProcessWide<BTreeMap<u64, Deques>> = ProcessWide::new(BTreeMap::new());
/// By the addresses of a loop's region and of the call that asks for its chunks.
static BACKOFFS: Solo<FxHashMap<(usize, usize), Backoff>> = Solo::new();

impl Run {
    /// Runs `work` on this thread's deque, unless it keeps none for that loop.
    fn with_deque<R>(self, thread: u32, work: impl FnOnce(&mut Deque) -> R) -> Option<R> {
        TEAMS.with(move |teams| {
            let Deques { serial, by_serial } = teams.entry(self.team).or_default();
            let is_kept = (*serial..=*serial + MAX_LOOPS_AHEAD).contains(&self.serial);
            is_kept
                .then(|| work(by_serial.entry(self.serial).or_insert_with(|| Deque::new(self.shape, thread))))
        })
    }
}

/// In the victim's process.
fn answer((run, request): (Run, Request)) -> Option<Response> {
    run.with_deque(request.victim, |deque| deque.handle_request(&request, own_time()))
}

/// One member's way through one loop.
#[derive(Clone, Copy)]
pub struct Thief {
    run: Run,
    attempt: Option<Attempt>,
}

/// What has happened since it first ran out of chunks.
#[derive(Clone, Copy)]
struct Attempt {
    site: (usize, usize),
    /// By the machine's clock, and by its own.
    began: Duration,
    own_began: Duration,
    /// How much of its own time has gone on looking for chunks.
    searched: Duration,
}

impl Thief {
    pub fn new(team: Team, chunks: u64) -> Self {
        let serial = TEAMS.with(move |teams| {
            let deques = teams.entry(team.instance()).or_default();
            deques.by_serial.remove(&deques.serial);
            deques.serial += 1;
            deques.serial
        });
        Self {
            run: Run { team: team.instance(), serial, shape: Shape { chunks, threads: team.size } },
            attempt: None,
        }
    }

    fn with_deque<R>(self, team: Team, work: impl FnOnce(&mut Deque) -> R) -> R {
        self.run.with_deque(team.number, work).expect("it is the team's latest loop")
    }

    /// The chunks that this member is to run next.
    pub fn next(&mut self, team: Team) -> Option<Range<u64>> {
        if let Some(chunks) = self.with_deque(team, |deque| deque.pop(own_time)) {
            return Some(chunks);
        }
        let Some(mut attempt) = self.attempt.or_else(Attempt::begin) else {
            return self.with_deque(team, Deque::finish);
        };
        let (began, earnings) = (own_time(), attempt.earnings());
        self.with_deque(team, |deque| deque.note_earnings(earnings));
        let chunks = self.steal(team);
        attempt.searched += own_time().saturating_sub(began);
        self.attempt = Some(attempt);
        if chunks.is_none() {
            let backoff = self.with_deque(team, |deque| deque.backoff(attempt.searched, clock::now()));
            BACKOFFS.with(|backoffs| backoffs.insert(attempt.site, backoff));
        }
        chunks
    }

    fn steal(self, team: Team) -> Option<Range<u64>> {
        let Some(members) = Members::of(team, with_task(|task| task.lineage.active_level) - 1) else {
            return self.with_deque(team, Deque::finish);
        };
        loop {
            match self.with_deque(team, |deque| deque.poll(own_time(), |number| members.is_near(number))) {
                Step::Run(chunks) => return Some(chunks),
                Step::Leave => return None,
                Step::Sleep(span) => Deadline::after(span).sleep(),
                Step::Ask(request) => {
                    let ask = |victim| remote::ask_briefly(victim, answer, (self.run, request.clone()))?;
                    let response = members.worker(request.victim).and_then(ask);
                    self.with_deque(team, |deque| deque.handle_response(&request, response));
                    runtime::pause::catch_up();
                }
            }
        }
    }
}

impl Attempt {
    /// `None` if stealing in this loop has lately lost time.
    fn begin() -> Option<Self> {
        let (site, began) = ((with_task(|task| task.region), call_site()), clock::now());
        BACKOFFS.with(|backoffs| backoffs.get(&site).is_none_or(|it| it.is_over(began))).then(|| Self {
            site,
            began,
            own_began: own_time(),
            searched: Duration::ZERO,
        })
    }

    fn earnings(self) -> Earnings {
        let (all, own) = (clock::now().saturating_sub(self.began), own_time().saturating_sub(self.own_began));
        Earnings { computed: own.saturating_sub(self.searched), waited: all.saturating_sub(own) }
    }
}
