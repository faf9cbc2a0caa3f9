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

use super::decks::{Card, Deal, Name};
use super::schedule::share;
use super::team::Team;
use lockclock::runtime::own_time;
use std::ops::Range;
use std::time::Duration;

/// One member's state in a loop that is being dealt.
#[derive(Clone, Copy)]
pub struct Hand {
    deal: Deal,
    /// When it began its last chunk.
    began: Option<Duration>,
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
        Some(Self { deal: team.history(|history| history.deals.begin(name))?, began: None })
    }

    /// The chunks that this member is to run next, and whether it is then to draw again.
    pub fn draw(&mut self, team: Team, chunks: u64) -> (Range<u64>, bool) {
        let took = self.began.map(|began| own_time().saturating_sub(began));
        match team.when(|guarded| guarded.decks.draw(self.deal, took, team.size, chunks)) {
            Card::Chunk(chunk) => {
                self.began = Some(own_time());
                (chunk..chunk + 1, true)
            }
            Card::Verdict { is_long, dealt, must_wake } => {
                if must_wake {
                    (0..team.size).for_each(|number| team.wake(number));
                }
                team.history(|history| history.deals.end(self.deal, is_long));
                let Range { start, end } = block(team, chunks);
                (start.max(dealt)..end, false)
            }
        }
    }
}
