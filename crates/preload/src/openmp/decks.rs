//! What a team keeps of the loops that it [deals](super::dealer): the leader has a deck for each that is under way, and every member has
//! each one's verdict.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

/// A chunk is long if it takes this much. The time doubles whenever the same loop is dealt again, up to the second.
/// Waits for pages do not count, since dealing moves pages: it would keep a time step slow enough to go on being dealt.
const LONG_AT_FIRST: Duration = Duration::from_millis(20);
const LONG_AT_MOST: Duration = Duration::from_secs(1);
/// A loop is judged by its first chunks only if those are so many times shorter than that. Its cost may rise as it goes on.
const TINY_SHARE: u32 = 16;
/// How long a member waits for the others to come to a loop that should be run in blocks. That halves each time that they do not.
const PATIENCE_AT_FIRST: Duration = Duration::from_secs(1);

/// How a loop is to be run from now on.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Verdict {
    /// Its chunks are worth dealing.
    Long,
    /// They are not, and every member has come to it while some were left.
    Blocks,
    /// They are not, but some member has not. It may have been waiting for them to be done.
    Unproven,
}

/// What a member learns by drawing from a deck.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Card {
    Chunks(Range<u64>),
    /// It is to draw again soon, when more members may have come.
    Wait,
    /// The dealing is over, after so many chunks.
    Verdict(Verdict, u64),
}

/// What makes a loop worth dealing.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Shape {
    /// Nothing, since there is at most a chunk for each member.
    Few,
    /// That its chunks are long.
    Many,
    /// It always is: it has more `sections` than members, and one may wait for a later one.
    Sections,
}

/// One loop, as all its members describe it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Deal {
    /// The instance of the team, and how many loops that has dealt.
    id: (u64, u64),
    members: u32,
    chunks: u64,
    shape: Shape,
    long: Duration,
}

/// What a member says as it draws.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Draw {
    pub has_drawn: bool,
    /// The chunks that it has run since, and their time.
    pub finished: u64,
    pub took: Duration,
    pub has_lost_patience: bool,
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
    pub shape: Shape,
}

/// What a team remembers of its loops.
#[derive(Default)]
pub struct History {
    /// How many it has dealt.
    serial: u64,
    /// For each loop, how long its chunks must take to be dealt. `None` once it is run in blocks.
    long: FxHashMap<Name, Option<Duration>>,
    /// The verdicts in a row that were [`Verdict::Unproven`].
    disappointments: u32,
}

impl History {
    /// The next dealt loop of the team with this instance, unless this one is run in blocks.
    pub fn begin(&mut self, name: Name, instance: u64, members: u32, chunks: u64) -> Option<Deal> {
        let long = (*self.long.entry(name).or_insert(Some(LONG_AT_FIRST)))?;
        self.serial += 1;
        Some(Deal { id: (instance, self.serial), members, chunks, shape: name.shape, long })
    }

    pub fn end(&mut self, name: Name, deal: Deal, verdict: Verdict) {
        match verdict {
            Verdict::Long => _ = self.long.insert(name, Some(LONG_AT_MOST.min(2 * deal.long))),
            Verdict::Blocks => (self.disappointments, _) = (0, self.long.insert(name, None)),
            Verdict::Unproven => self.disappointments = self.disappointments.saturating_add(1),
        }
    }

    pub fn patience(&self) -> Duration {
        PATIENCE_AT_FIRST / 2u32.saturating_pow(self.disappointments)
    }
}

/// The state of one loop that is being dealt.
#[derive(Default)]
struct Deck {
    /// Members that have drawn, and that have had the verdict.
    come: u32,
    left: u32,
    /// Whether all had come when the latest chunk was dealt.
    have_all_come: bool,
    has_lost_patience: bool,
    verdict: Option<Verdict>,
    dealt: u64,
    finished: u64,
    took: Duration,
}

/// The decks that some member has yet to leave. There are as many as `nowait` loops lie between the first member and the last.
pub struct Decks(BTreeMap<(u64, u64), Deck>);

impl Decks {
    pub const fn new() -> Self {
        Self(BTreeMap::new())
    }

    pub fn draw(&mut self, deal: Deal, draw: Draw) -> Card {
        let deck = self.0.entry(deal.id).or_default();
        let card = deck.draw(deal, draw);
        if deck.left == deal.members {
            self.0.remove(&deal.id);
        }
        card
    }
}

impl Deck {
    fn draw(&mut self, deal: Deal, draw: Draw) -> Card {
        self.come += u32::from(!draw.has_drawn);
        self.finished += draw.finished;
        self.took += draw.took;
        self.has_lost_patience |= draw.has_lost_patience;
        self.verdict = self.verdict.or_else(|| self.judge(deal));
        if let Some(verdict) = self.verdict {
            self.left += 1;
            return Card::Verdict(verdict, self.dealt);
        }
        self.have_all_come = self.come == deal.members;
        let is_last_chance = self.dealt + 1 == deal.chunks && self.is_shorter_than(deal.long, deal);
        if (self.wants_blocks(deal) || is_last_chance) && !self.have_all_come && !self.has_lost_patience {
            return Card::Wait;
        }
        let first = self.dealt;
        self.dealt += self.batch(deal, draw);
        Card::Chunks(first..self.dealt)
    }

    fn judge(&self, deal: Deal) -> Option<Verdict> {
        if self.dealt < deal.chunks {
            (self.wants_blocks(deal) && self.come == deal.members).then_some(Verdict::Blocks)
        } else if !self.is_shorter_than(deal.long, deal) {
            Some(Verdict::Long)
        } else {
            Some(if self.have_all_come { Verdict::Blocks } else { Verdict::Unproven })
        }
    }

    /// Whether even the rest of this loop is not worth dealing.
    fn wants_blocks(&self, deal: Deal) -> bool {
        let has_sample = deal.shape == Shape::Few || self.finished >= deal.members.into();
        has_sample && self.is_shorter_than(deal.long / TINY_SHARE, deal)
    }

    /// Whether its chunks count as that, on average.
    fn is_shorter_than(&self, time: Duration, deal: Deal) -> bool {
        match deal.shape {
            Shape::Few => true,
            Shape::Many => self.took.as_nanos() < time.as_nanos() * u128::from(self.finished),
            Shape::Sections => false,
        }
    }

    /// How many chunks to deal at once: enough to be worth a message, but at most half of a member's share of the rest.
    fn batch(&self, deal: Deal, draw: Draw) -> u64 {
        if deal.shape != Shape::Many || self.finished < deal.members.into() {
            return 1;
        }
        let worth = |finished: u64, took: Duration| {
            LONG_AT_FIRST.as_nanos() * u128::from(finished) / took.as_nanos().max(1)
        };
        let lately = if draw.finished > 0 { worth(draw.finished, draw.took) } else { u128::MAX };
        let most = (deal.chunks - self.dealt) / (2 * u64::from(deal.members));
        worth(self.finished, self.took).min(lately).min(most.into()).max(1) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: Draw =
        Draw { has_drawn: false, finished: 0, took: Duration::ZERO, has_lost_patience: false };
    const AGAIN: Draw = Draw { has_drawn: true, ..FIRST };
    const TINY: Draw = Draw { finished: 1, took: Duration::from_micros(1), ..AGAIN };
    const SHORT: Draw = Draw { took: Duration::from_millis(5), ..TINY };
    const LONG: Draw = Draw { took: LONG_AT_MOST, ..TINY };
    const IMPATIENT: Draw = Draw { has_lost_patience: true, ..AGAIN };

    /// What these draws of two members give, from a first deck.
    fn cards(shape: Shape, chunks: u64, draws: &[Draw]) -> Vec<Card> {
        let name = Name { region: 1, chunks: None, shape };
        let (deal, mut decks) = (History::default().begin(name, 1, 2, chunks).unwrap(), Decks::new());
        let cards: Vec<_> = draws.iter().map(|&draw| decks.draw(deal, draw)).collect();
        let verdicts = cards.iter().filter(|card| matches!(card, Card::Verdict(..))).count();
        assert_eq!(decks.0.is_empty(), verdicts == 2);
        cards
    }

    fn one(chunk: u64) -> Card {
        Card::Chunks(chunk..chunk + 1)
    }

    #[test]
    fn long_chunks_are_dealt_to_the_end() {
        let end = Card::Verdict(Verdict::Long, 4);
        let expected = [one(0), one(1), one(2), one(3), end.clone(), end];
        assert_eq!(cards(Shape::Many, 4, &[FIRST, FIRST, LONG, LONG, LONG, LONG]), expected);
    }

    #[test]
    fn tiny_chunks_go_in_blocks_once_all_members_have_come() {
        let end = Card::Verdict(Verdict::Blocks, 2);
        let expected = [one(0), one(1), Card::Wait, end.clone(), end];
        assert_eq!(cards(Shape::Many, 100, &[FIRST, TINY, TINY, FIRST, AGAIN]), expected);
    }

    #[test]
    fn short_chunks_go_in_batches_and_are_judged_at_the_end() {
        let cards = cards(Shape::Many, 100, &[FIRST, FIRST, SHORT, SHORT, LONG]);
        assert_eq!(cards, [one(0), one(1), one(2), Card::Chunks(3..7), one(7)]);
    }

    #[test]
    fn nothing_is_kept_for_a_member_that_does_not_come() {
        let end = Card::Verdict(Verdict::Unproven, 2);
        let expected = [Card::Wait, one(0), one(1), end.clone(), end];
        assert_eq!(cards(Shape::Few, 2, &[FIRST, IMPATIENT, LONG, LONG, FIRST]), expected);
    }

    #[test]
    fn a_member_that_comes_after_the_last_chunk_proves_nothing() {
        let cards = cards(Shape::Many, 3, &[FIRST, SHORT, SHORT, IMPATIENT, FIRST]);
        assert_eq!(cards, [one(0), one(1), Card::Wait, one(2), Card::Verdict(Verdict::Unproven, 3)]);
    }

    #[test]
    fn sections_are_dealt_one_by_one_however_short() {
        let cards = cards(Shape::Sections, 40, &[FIRST, FIRST, TINY, TINY, TINY]);
        assert_eq!(cards, [0, 1, 2, 3, 4].map(one));
    }

    #[test]
    fn only_a_verdict_for_blocks_ends_the_dealing_of_a_loop() {
        let (mut history, name) = (History::default(), Name { region: 1, chunks: None, shape: Shape::Many });
        for verdict in [Verdict::Long, Verdict::Unproven, Verdict::Blocks] {
            let deal = history.begin(name, 1, 2, 100).unwrap();
            history.end(name, deal, verdict);
            assert_eq!(history.patience() < PATIENCE_AT_FIRST, verdict == Verdict::Unproven);
        }
        assert!(history.begin(name, 1, 2, 100).is_none());
    }
}
