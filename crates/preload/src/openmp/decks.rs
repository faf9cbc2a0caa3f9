//! What a team keeps of the loops that it [deals](super::dealer): a deck for each that is under way, and each one's verdict.

use rustc_hash::FxHashMap;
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
struct Deck {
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

pub struct Decks([Deck; DECKS]);

/// What a member learns by drawing from a deck.
#[derive(Debug, PartialEq)]
pub enum Card {
    Chunk(u64),
    /// The dealing is over, after so many chunks. Others must be woken if this member has left a deck that they await.
    Verdict {
        is_long: bool,
        dealt: u64,
        must_wake: bool,
    },
}

/// One member's part in one loop.
#[derive(Clone, Copy)]
pub struct Deal {
    name: Name,
    serial: u64,
    long: Duration,
}

/// What a team knows a loop by when it comes again.
///
/// The address of the call that begins it will not do. A compiler may copy that call, and members may then come to one
/// loop from different places. Two loops with one name only share a verdict.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Name {
    /// The address of the region's body.
    pub region: usize,
    /// `None` for the region's first loop, which so keeps its name while its bounds move.
    pub chunks: Option<u64>,
}

/// What a team remembers of its loops.
#[derive(Default)]
pub struct History {
    /// How many it has dealt.
    serial: u64,
    /// For each loop, how long its chunks must take to be dealt. `None` once they did not.
    long: FxHashMap<Name, Option<Duration>>,
}

impl History {
    /// The team's next dealt loop, unless this one has been found short.
    pub fn begin(&mut self, name: Name) -> Option<Deal> {
        let long = (*self.long.entry(name).or_insert(Some(LONG_AT_FIRST)))?;
        self.serial += 1;
        Some(Deal { name, serial: self.serial, long })
    }

    pub fn end(&mut self, deal: Deal, is_long: bool) {
        self.long.insert(deal.name, if is_long { Some(LONG_AT_MOST.min(2 * deal.long)) } else { None });
    }
}

impl Decks {
    /// For a member whose last chunk `took` so long. `None` if it must wait for others to leave an earlier loop.
    pub fn draw(&mut self, deal: Deal, took: Option<Duration>, members: u32, chunks: u64) -> Option<Card> {
        let deck = self.0[deal.serial as usize % DECKS].claim(deal.serial, members)?;
        deck.judge(took, deal.long, members, chunks);
        if deck.verdict == Verdict::Open {
            deck.dealt += 1;
            return Some(Card::Chunk(deck.dealt - 1));
        }
        deck.remaining -= 1;
        let must_wake = deck.remaining == 0 && deck.is_awaited;
        Some(Card::Verdict { is_long: deck.verdict == Verdict::Long, dealt: deck.dealt, must_wake })
    }
}

impl Deck {
    /// The deck, for the loop of that number, unless members are still in an earlier one.
    fn claim(&mut self, serial: u64, members: u32) -> Option<&mut Self> {
        if self.remaining == 0 {
            let (remaining, verdict) = (members, Verdict::Open);
            *self =
                Self { serial, remaining, is_awaited: false, verdict, dealt: 0, finished: 0, nanoseconds: 0 };
        }
        self.is_awaited |= self.serial != serial;
        if self.serial == serial { Some(self) } else { None }
    }

    /// Notes the time that a chunk `took`. A loop is long only if it still seems so when its chunks run out.
    fn judge(&mut self, took: Option<Duration>, long: Duration, members: u32, chunks: u64) {
        if self.verdict != Verdict::Open {
            return;
        }
        if let Some(took) = took {
            self.finished += 1;
            self.nanoseconds += took.as_nanos() as u64;
        }
        let seems_short = u128::from(self.nanoseconds) < long.as_nanos() * u128::from(self.finished);
        if self.dealt == chunks || seems_short && self.finished >= members.into() {
            self.verdict = if seems_short { Verdict::Short } else { Verdict::Long };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHORT: Option<Duration> = Some(Duration::from_micros(1));
    const LONG: Option<Duration> = Some(LONG_AT_MOST);

    fn first_deal() -> (History, Decks, Deal) {
        let mut history = History::default();
        let deal = history.begin(Name { region: 1, chunks: None }).unwrap();
        // SAFETY: zeroes are decks that nobody is in.
        (history, unsafe { std::mem::zeroed() }, deal)
    }

    #[test]
    fn long_chunks_are_dealt_to_the_end() {
        let (_, mut decks, deal) = first_deal();
        for (chunk, took) in [None, None, LONG, LONG].into_iter().enumerate() {
            assert_eq!(decks.draw(deal, took, 2, 4), Some(Card::Chunk(chunk as u64)));
        }
        assert_eq!(
            decks.draw(deal, LONG, 2, 4),
            Some(Card::Verdict { is_long: true, dealt: 4, must_wake: false })
        );
    }

    #[test]
    fn a_loop_of_short_chunks_is_never_dealt_again() {
        let (mut history, mut decks, deal) = first_deal();
        let last = [None, None, SHORT, SHORT].map(|took| decks.draw(deal, took, 2, 100)).into_iter().last();
        assert_eq!(last.flatten(), Some(Card::Verdict { is_long: false, dealt: 3, must_wake: false }));
        history.end(deal, false);
        assert!(history.begin(deal.name).is_none());
    }

    #[test]
    fn a_member_that_is_far_ahead_waits_for_its_deck_and_is_woken() {
        let (_, mut decks, deal) = first_deal();
        assert_eq!(decks.draw(deal, None, 1, 1), Some(Card::Chunk(0)));
        assert_eq!(decks.draw(Deal { serial: deal.serial + DECKS as u64, ..deal }, None, 1, 1), None);
        assert_eq!(
            decks.draw(deal, LONG, 1, 1),
            Some(Card::Verdict { is_long: true, dealt: 1, must_wake: true })
        );
    }
}
