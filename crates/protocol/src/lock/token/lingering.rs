//! A token *lingers* for the workers that have just had their turns, if they usually come straight back.
//!
//! Short turns are all over before the first of those workers has been woken from its unlock. The token would then make a hop for
//! every few sections. So it waits for part of a round trip, once in a visit. Where that brings too few turns, it is tried ever less often.
//!
//! Why it is safe. The token is free meanwhile, as it is at the gate, and a visit has no more turns than it could have had anyway.

/// The most visits that pass between two tries.
const LONGEST_REST: u16 = 256;
/// Each try in vain makes the rest so many times as long.
const BACKOFF: u16 = 4;

/// How far the present visit has come.
#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    Undecided,
    Declined,
    /// It had served so many turns when it began.
    Lingering(u32),
    Over(u32),
}

#[derive(Default)]
pub(super) struct Lingering {
    stage: Stage,
    /// The visits that are still to pass without a try, and how many had to after the last.
    skips: u16,
    rest: u16,
}

impl Lingering {
    pub fn is_on(&self) -> bool {
        matches!(self.stage, Stage::Lingering(_))
    }

    /// No worker waits after so many turns, though the visit may have more. Tells whether the token is to wait for one.
    pub fn lingers(&mut self, turns: u32) -> bool {
        planted::bug!(TokenNeverLingers => return false);
        if self.stage == Stage::Undecided {
            self.stage = if self.skips == 0 { Stage::Lingering(turns) } else { Stage::Declined };
            self.skips = self.skips.saturating_sub(1);
        }
        self.is_on()
    }

    /// Its time is up.
    pub fn end(&mut self) {
        if let Stage::Lingering(turns) = self.stage {
            self.stage = Stage::Over(turns);
        }
    }

    /// The token leaves after so many turns. To linger costs up to half a hop, and so must bring half as many turns as the hop did.
    pub fn depart(&mut self, turns: u32) {
        let has_time_left = self.is_on();
        if let Stage::Lingering(before) | Stage::Over(before) = std::mem::take(&mut self.stage) {
            let has_paid = has_time_left || 2 * (turns - before) >= before;
            planted::bug!(TokenLingersInVain => let has_paid = true);
            self.rest = if has_paid { 0 } else { (self.rest * BACKOFF).clamp(1, LONGEST_REST) };
            self.skips = self.rest;
        }
    }
}
