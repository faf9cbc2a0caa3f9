//! Who runs which chunk of a `dynamic` or `guided` loop.
//!
//! Long chunks, such as the shots of a survey, are dealt one by one to whoever is free. Short ones, such as the rows
//! of a grid, are not worth a message each, and their pages should stay where they are. So each thread gets one
//! contiguous block of them, the same every time. A loop begins by dealing, and the first chunks' times decide. Once it
//! has been found short, that loop of the program never takes the lock again.
//!
//! Why it is safe. The verdict is reached once, under the team's lock, and no member leaves the loop before it has read
//! it there. A loop's [`Name`] is made only of what is the same in all members. So they have the same history, and agree
//! on how the next loop is run. Each thread's chunks ascend, which `lastprivate` relies on.

use super::schedule::share;
use super::team::Team;
use lockclock::runtime::time_without_faults;
use rustc_hash::FxHashMap;
use std::ops::Range;
use std::time::Duration;

/// A chunk is long if it takes this much. The time doubles whenever the same loop is dealt again, up to the second.
/// Waits for pages do not count, since dealing moves pages: it would keep a time step slow enough to go on being dealt.
const LONG_AT_FIRST: Duration = Duration::from_millis(20);
const LONG_AT_MOST: Duration = Duration::from_secs(1);
/// How many dealt `nowait` loops a member can be ahead of another. Then it waits.
const DECKS: usize = 32;

#[derive(Clone, Copy, PartialEq)]
#[repr(u8)]
enum Verdict {
    Open = 0,
    Long,
    Short,
}

/// The state of one loop that is being dealt. Zeroes are one that nobody is in.
#[derive(Clone, Copy)]
pub struct Deck {
    serial: u64,
    /// Members that have yet to leave the loop.
    remaining: u32,
    /// Whether a member is waiting to use this deck for a later loop.
    is_awaited: bool,
    verdict: Verdict,
    dealt: u64,
    finished: u64,
    nanoseconds: u64,
}

pub type Decks = [Deck; DECKS];

/// What a team knows a loop by when it comes again.
///
/// The address of the call that begins it will not do. A compiler may copy that call, and members may then come to one
/// loop from different places. Two loops with one name only share a verdict.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Name {
    /// The address of the region's body.
    region: usize,
    /// `None` for the region's first loop, which so keeps its name while its bounds move.
    chunks: Option<u64>,
}

/// Names the loops that a thread meets in one region.
#[derive(Clone, Copy, Default)]
pub struct Names {
    region: usize,
    has_given_one: bool,
}

impl Names {
    pub fn new(region: usize) -> Self {
        Self { region, has_given_one: false }
    }

    pub fn next(&mut self, chunks: u64) -> Name {
        let is_first = !std::mem::replace(&mut self.has_given_one, true);
        Name { region: self.region, chunks: if is_first { None } else { Some(chunks) } }
    }
}

/// What a team remembers of its loops.
#[derive(Default)]
pub struct History {
    /// How many it has dealt.
    serial: u64,
    /// For each loop, how long its chunks must take to be dealt. `None` once they did not.
    long: FxHashMap<Name, Option<Duration>>,
}

/// One member's state in a loop that is being dealt.
#[derive(Clone, Copy)]
pub struct Hand {
    name: Name,
    serial: u64,
    long: Duration,
    /// When it began its last chunk.
    began: Option<Duration>,
}

/// What a member is to run.
pub enum Draw {
    /// This chunk, and then draw again.
    One(u64),
    /// These, and no more.
    Last(Range<u64>),
}

/// A member's block of a loop that is not dealt.
pub fn block(team: Team, chunks: u64) -> Range<u64> {
    share(chunks, team.size.into(), team.number.into())
}

impl Hand {
    /// Joins the dealing of a loop, unless it is to be run in blocks.
    pub fn new(team: Team, name: Name, chunks: u64) -> Option<Self> {
        if team.is_alone() || chunks <= team.size.into() {
            return None;
        }
        team.history(|history| {
            let History { serial, long } = &mut history.deals;
            let long = (*long.entry(name).or_insert(Some(LONG_AT_FIRST)))?;
            *serial += 1;
            Some(Self { name, serial: *serial, long, began: None })
        })
    }

    pub fn draw(&mut self, team: Team, chunks: u64) -> Draw {
        let took = self.began.map(|began| time_without_faults().saturating_sub(began));
        let deck = team.when(|guarded| {
            let deck = guarded.decks[self.serial as usize % DECKS].claim(self.serial, team)?;
            deck.judge(took, self.long, team, chunks);
            match deck.verdict {
                Verdict::Open => deck.dealt += 1,
                Verdict::Long | Verdict::Short => deck.remaining -= 1,
            }
            Some(*deck)
        });
        if deck.verdict == Verdict::Open {
            self.began = Some(time_without_faults());
            return Draw::One(deck.dealt - 1);
        }
        if deck.remaining == 0 && deck.is_awaited {
            (0..team.size).for_each(|number| team.wake(number));
        }
        let long = (deck.verdict == Verdict::Long).then(|| LONG_AT_MOST.min(2 * self.long));
        team.history(|history| history.deals.long.insert(self.name, long));
        let Range { start, end } = block(team, chunks);
        Draw::Last(start.max(deck.dealt)..end)
    }
}

impl Deck {
    /// The deck, for the loop of that number, unless members are still in an earlier one.
    fn claim(&mut self, serial: u64, team: Team) -> Option<&mut Self> {
        if self.remaining == 0 {
            let (remaining, verdict) = (team.size, Verdict::Open);
            *self =
                Self { serial, remaining, is_awaited: false, verdict, dealt: 0, finished: 0, nanoseconds: 0 };
        }
        self.is_awaited |= self.serial != serial;
        (self.serial == serial).then_some(self)
    }

    /// Notes the time that a chunk `took`. A loop is long only if it still seems so when its chunks run out.
    fn judge(&mut self, took: Option<Duration>, long: Duration, team: Team, chunks: u64) {
        if self.verdict != Verdict::Open {
            return;
        }
        if let Some(took) = took {
            self.finished += 1;
            self.nanoseconds += took.as_nanos() as u64;
        }
        let seems_short = u128::from(self.nanoseconds) < long.as_nanos() * u128::from(self.finished);
        if self.dealt == chunks || seems_short && self.finished >= team.size.into() {
            self.verdict = if seems_short { Verdict::Short } else { Verdict::Long };
        }
    }
}
