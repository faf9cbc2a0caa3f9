//! Who runs which chunk of a `dynamic` or `guided` loop, and which of some `sections`.
//!
//! Long chunks, such as the shots of a survey, are dealt to whoever is free. Each is one message to the leader's process and back. That takes
//! no lock and publishes nothing, since OpenMP implies no flush there. Short chunks, such as the rows of a grid, are not worth a
//! message each, and their pages should stay where they are. So each thread gets one contiguous block of them, the same every time. A loop
//! begins by dealing, and its chunks' times decide. Once it is run in blocks, that loop of the program needs no message again.
//!
//! Why it is safe. The verdict is reached once, by the deck, and no member leaves the loop before it has drawn it. A loop's [`Name`] is made
//! only of what is the same in all members. So they have the same history, and agree on how the next loop is run. Each thread's chunks
//! ascend, which `lastprivate` relies on. A member may wait for the loop's results before it comes to the loop, as a `master` that
//! shows progress does. So blocks are set aside only once all members have come while chunks were left.

use super::decks::{Card, Deal, Decks, Draw, Name, Verdict};
use super::schedule::share;
use super::team::Team;
use crate::base::context::ProcessWide;
use crate::{remote, synchronisation};
use lockclock::runtime::{self, Deadline, Note, ordering, own_time};
use std::ops::Range;
use std::time::Duration;

/// A member that waits for the others draws again after this, and then after twice as long each time.
const FIRST_REST: Duration = Duration::from_micros(250);
const LONGEST_REST: Duration = Duration::from_millis(32);

/// Those of the teams that this thread leads.
static DECKS: ProcessWide<Decks> = ProcessWide::new(Decks::new());

/// One member's state in a loop that is being dealt.
#[derive(Clone, Copy)]
pub struct Hand {
    name: Name,
    deal: Deal,
    /// How many chunks it has last drawn, and when.
    drawn: Option<(u64, Duration)>,
}

/// A member's block of a loop that is not dealt.
pub fn block(team: Team, chunks: u64) -> Range<u64> {
    share(chunks, team.size.into(), team.number.into())
}

impl Hand {
    /// Joins the dealing of a loop, unless it is to be run in blocks.
    pub fn new(team: Team, name: Name, chunks: u64) -> Option<Self> {
        let deal = team.history(|history| history.deals.begin(name, team.instance, team.size, chunks))?;
        Some(Self { name, deal, drawn: None })
    }

    /// The chunks that this member is to run next, and whether it is then to draw again.
    pub fn draw(&mut self, team: Team, chunks: u64) -> (Range<u64>, bool) {
        let mut draw = self.drawn.map_or(Draw::default(), |(finished, began)| Draw {
            has_drawn: true,
            finished,
            took: own_time().saturating_sub(began),
            has_lost_patience: false,
        });
        let (patience, mut rest) = (Deadline::after(team.history(|it| it.deals.patience())), FIRST_REST);
        loop {
            match self.ask(team, draw) {
                Card::Chunks(chunks) => {
                    self.drawn = Some((chunks.end - chunks.start, own_time()));
                    return (chunks, true);
                }
                Card::Verdict(verdict, dealt) => return (self.leave(team, chunks, verdict, dealt), false),
                Card::Wait => ordering::aside(|| Deadline::after(rest.min(patience.left())).sleep()),
            }
            rest = LONGEST_REST.min(2 * rest);
            draw = Draw { has_drawn: true, has_lost_patience: patience.has_passed(), ..Draw::default() };
        }
    }

    fn ask(&self, team: Team, draw: Draw) -> Card {
        // The leader makes no RPC, but must not keep an atomic's lock from the others either.
        synchronisation::before_brief_rpc();
        let from_decks = |(deal, draw)| DECKS.with(|decks| decks.draw(deal, draw));
        remote::ask_briefly(team.leader, from_decks, (self.deal, draw)).expect("the job ends with any member")
    }

    /// Gives what is left of this member's block.
    fn leave(&self, team: Team, chunks: u64, verdict: Verdict, dealt: u64) -> Range<u64> {
        team.history(|history| history.deals.end(self.name, self.deal, verdict));
        if dealt == chunks {
            runtime::note(Note::Dealt);
        }
        let Range { start, end } = block(team, chunks);
        start.max(dealt)..end
    }
}
