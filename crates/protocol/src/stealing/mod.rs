//! Work stealing, for the chunks of OpenMP's `dynamic` and `guided` loops.
//!
//! Each thread begins with one contiguous block of chunks, the same every time, so that its pages stay where they are. It takes
//! them from the front of its [`Deque`] with no message. One that runs out becomes a *thief*: it asks a *victim*, on its own
//! node if it can, which gives it the back half of what it has not begun. Each request and response carries a *census*, so
//! thieves learn where work is left, and that none is, from a few threads and not from all.
//!
//! The loop's *final* chunk is kept apart until all others have begun, and whoever runs it leaves the loop. The code that
//! compilers make for `lastprivate` relies on that.
//!
//! Why it is safe. A chunk is in one deque, or in one response, whose thief waits for it and then has it in its own. A thread
//! leaves only with an empty deque, and the last thread only once the final chunk has been taken. So each chunk runs once. Clocks
//! and censuses only choose who runs it. Stealing orders no access to memory, and need not: chunks are unordered natively too.

mod backoff;
mod census;

pub use backoff::{Backoff, Earnings};

use census::Census;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::time::Duration;

/// A victim keeps chunks that it will soon have run itself. This is how soon, for a thief on its node and for any other, which
/// would have to fetch their pages.
const NEAR_PATIENCE: Duration = Duration::from_micros(200);
const FAR_PATIENCE: Duration = Duration::from_millis(5);
/// A thread that has left the loop without stealing has nothing to tell of others. A thief gives up when it has met so many of
/// those in a row on other nodes, or else it would visit the whole team while that waits for it.
const MAX_DESERTED: u32 = 3;
/// A thread takes one part in so many of its deque at once, or one chunk. So a loop of a million tiny chunks costs little.
const PARTS: u64 = 256;

/// One of so many nearly equal parts of `0..count`. The compiler cuts static loops in the same way by itself.
pub fn share(count: u64, parts: u64, part: u64) -> Range<u64> {
    let start_of = |part: u64| (count / parts).saturating_mul(part).saturating_add(part.min(count % parts));
    start_of(part)..start_of(part + 1)
}

/// What all threads know of a loop. It has at least as many chunks as threads.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Shape {
    /// Its chunks.
    pub chunks: u64,
    /// The size of its team.
    pub threads: u32,
}

impl Shape {
    /// What a thread has at first, apart from the final chunk.
    fn block(self, thread: u32) -> Range<u64> {
        let Range { start, end } = share(self.chunks, self.threads.into(), thread.into());
        start..end.min(self.chunks - 1)
    }

    /// The thread that has the final chunk at first.
    fn last_thread(self) -> u32 {
        self.threads - 1
    }
}

/// From a thief.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// The thread that it is for.
    pub victim: u32,
    thief: u32,
    is_near: bool,
    wants_final: bool,
    census: Census,
}

/// To a thief.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Response {
    verdict: Verdict,
    census: Census,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Verdict {
    Empty,
    /// It is empty, and will stay so.
    Deserted,
    /// It may be worth asking again after so long.
    Later(Duration),
    Chunks(Range<u64>),
    Final,
}

/// What a thread is to do next.
#[derive(Debug)]
pub enum Step {
    /// Run these chunks.
    Run(Range<u64>),
    /// Send this, and give the response to [`Deque::handle_response`].
    Ask(Request),
    /// Wait so long.
    Sleep(Duration),
    /// Leave the loop.
    Leave,
}

/// One thread's part in one loop. Times are of a clock that stands still while the thread waits for pages.
#[derive(Debug)]
pub struct Deque {
    shape: Shape,
    thread: u32,
    chunks: Range<u64>,
    has_final: bool,
    is_leaving: bool,
    /// How often it has stolen, and whether its chunks have come from another node, and so have no pages here to stay with.
    steals: u32,
    is_from_afar: bool,
    /// When it began its present range, and how many chunks it has taken from that.
    began: Duration,
    taken: u64,
    /// When a thief first asked for some of it.
    asked: Option<Duration>,
    /// A loop in which nobody steals needs none.
    census: Option<Census>,
    /// The victims that have told it to come back later, and how much later.
    deferred: Vec<(u32, Duration)>,
    /// How many victims in a row had left the loop.
    deserted: u32,
}

impl Deque {
    /// A thief may make it, before its thread has come to the loop.
    pub fn new(shape: Shape, thread: u32) -> Self {
        Self {
            shape,
            thread,
            chunks: shape.block(thread),
            has_final: thread == shape.last_thread(),
            is_leaving: false,
            steals: 0,
            is_from_afar: false,
            began: Duration::ZERO,
            taken: 0,
            asked: None,
            census: None,
            deferred: Vec::new(),
            deserted: 0,
        }
    }

    /// The next of the chunks that it has.
    pub fn pop(&mut self, now: impl FnOnce() -> Duration) -> Option<Range<u64>> {
        let Range { start, end } = self.chunks;
        let count = (end - start).div_ceil(PARTS);
        if count > 0 && self.taken == 0 {
            self.began = now();
        }
        self.chunks.start += count;
        self.taken += count;
        (count > 0).then_some(start..start + count)
    }

    /// For a thread that has nothing to [`pop`](Self::pop), and is not to steal: the final chunk, if it has that.
    pub fn finish(&mut self) -> Option<Range<u64>> {
        assert!(self.chunks.is_empty(), "a thread would leave chunks behind");
        self.is_leaving = true;
        std::mem::take(&mut self.has_final).then_some(self.shape.chunks - 1..self.shape.chunks)
    }

    /// The thread's next step. `is_near` says whether another runs on its node.
    pub fn poll(&mut self, now: Duration, is_near: impl Fn(u32) -> bool) -> Step {
        if let Some(chunks) = self.pop(|| now) {
            return Step::Run(chunks);
        } else if self.is_leaving || self.deserted >= MAX_DESERTED {
            return self.finish().map_or(Step::Leave, Step::Run);
        }
        let (census, thief, threads) = (self.census().clone(), self.thread, self.shape.threads);
        let wants_final = census.holders().next().is_none();
        let victims: Vec<_> = match wants_final {
            false => census.holders().collect(),
            true if census.has_final() && !self.has_final => vec![(self.shape.last_thread(), 1)],
            true => return self.finish().map_or(Step::Leave, Step::Run),
        };
        let is_ready = |victim| self.deferred.iter().all(|&(deferred, _)| deferred != victim);
        // Among equals each thief takes the next after itself, so that they spread out.
        let rank =
            |&(victim, left): &(u32, u64)| (is_near(victim), left, (thief + threads - victim) % threads);
        match victims.into_iter().filter(|&(victim, _)| is_ready(victim)).max_by_key(rank) {
            Some((victim, _)) => {
                Step::Ask(Request { victim, thief, is_near: is_near(victim), wants_final, census })
            }
            None => Step::Sleep(self.deferred.drain(..).map(|(_, wait)| wait).min().unwrap_or_default()),
        }
    }

    /// Answers a thief, whatever this thread is doing.
    pub fn handle_request(&mut self, request: &Request, now: Duration) -> Response {
        self.census().merge(&request.census);
        let left =
            if request.wants_final { self.has_final.into() } else { self.chunks.end - self.chunks.start };
        let patience = if request.is_near { NEAR_PATIENCE } else { FAR_PATIENCE };
        let thread = self.thread;
        let verdict = if left == 0 && self.is_leaving {
            Verdict::Deserted
        } else if left == 0 {
            // The thief may know of chunks that are still on their way here.
            if self.census().left_at(thread) > 0 { Verdict::Later(NEAR_PATIENCE) } else { Verdict::Empty }
        } else if let Some(wait) = self.wait_before_giving(left, patience, now) {
            Verdict::Later(wait)
        } else if request.wants_final {
            self.has_final = false;
            Verdict::Final
        } else {
            let given = self.chunks.end - left.div_ceil(2)..self.chunks.end;
            self.chunks.end = given.start;
            self.census().note_steal(request.thief, left.div_ceil(2));
            Verdict::Chunks(given)
        };
        Response { verdict, census: self.census().clone() }
    }

    /// An estimate never turns a thief away, since the next chunk may be far longer than the last. It can only shorten its wait.
    fn wait_before_giving(&mut self, left: u64, patience: Duration, now: Duration) -> Option<Duration> {
        let waited = now.abs_diff(*self.asked.get_or_insert(now));
        let estimate = match self.taken {
            0 => patience / 4,
            taken => {
                let nanoseconds =
                    now.saturating_sub(self.began).as_nanos() * u128::from(left) / u128::from(taken);
                Duration::from_nanos(nanoseconds.try_into().unwrap_or(u64::MAX))
            }
        };
        (!self.is_from_afar && estimate < patience && waited < patience)
            .then(|| estimate.max(patience / 16).min(patience - waited))
    }

    /// `None` stands for a victim that has left the loop and forgotten it, or has ended.
    pub fn handle_response(&mut self, request: &Request, response: Option<Response>) {
        let is_deserted = response.as_ref().is_none_or(|it| matches!(it.verdict, Verdict::Deserted));
        self.deserted = if is_deserted { self.deserted + u32::from(!request.is_near) } else { 0 };
        let Some(Response { verdict, census }) = response else {
            return self.census().note_gone(request.victim);
        };
        self.census().merge(&census);
        match verdict {
            Verdict::Empty | Verdict::Deserted => {}
            Verdict::Later(wait) => self.deferred.push((request.victim, wait)),
            Verdict::Final => (self.has_final, self.is_leaving) = (true, true),
            Verdict::Chunks(chunks) => {
                (self.chunks, self.taken, self.asked) = (chunks, 0, None);
                (self.steals, self.is_from_afar) = (self.steals + 1, !request.is_near);
                self.deferred.clear();
            }
        }
    }

    /// To be told whenever the thread has run out of chunks.
    pub fn note_earnings(&mut self, earnings: Earnings) {
        self.census().note_earnings(earnings);
    }

    /// For a thread that leaves at `now` by its machine's clock, having `searched` for chunks for so long.
    pub fn backoff(&mut self, searched: Duration, now: Duration) -> Backoff {
        Backoff::after(self.census(), searched, now)
    }

    /// With this thread's own line up to date.
    fn census(&mut self) -> &mut Census {
        let census = self.census.get_or_insert_with(|| Census::new(self.shape));
        census.note(self.thread, self.steals, self.chunks.end - self.chunks.start);
        if self.thread == self.shape.last_thread() && !self.has_final {
            census.note_final_taken();
        }
        census
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_shares_are_the_larger() {
        assert_eq!([0, 1, 2].map(|part| share(8, 3, part)), [0..3, 3..6, 6..8]);
    }
}
