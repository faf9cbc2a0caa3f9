//! One machine's account of what it appends to a file. Bytes beyond all machines' accounts are another program's.
//!
//! Each append is claimed in the undo log before it is made, which takes a round of all machines, and with `--data` a
//! sync. So a flood of appends is claimed ahead, about [`FLOOD_GAP`] at a time, and what is left is given back when it ebbs.

use std::time::{Duration, Instant};

/// So many appends in a row, none further from the last than this, are a flood.
pub const FLOOD_APPENDS: u32 = 32;
pub const FLOOD_GAP: Duration = Duration::from_millis(20);
const MAX_AHEAD: u64 = 64 << 20;

#[derive(Default)]
pub struct Account {
    /// Bytes that have been claimed and not yet used.
    left: u64,
    /// What the last claim had to spare, and when it was granted.
    ahead: u64,
    claimed_at: Option<Instant>,
    /// Claims that have followed each other closely.
    streak: u32,
}

impl Account {
    /// Takes an append of so many bytes. If that needs a new claim, gives what the last left unused, and the new one.
    pub fn spend(&mut self, bytes: u64, now: Instant) -> Option<(u64, u64)> {
        if let Some(left) = self.left.checked_sub(bytes) {
            self.left = left;
            return None;
        }
        let is_close = self.claimed_at.replace(now).is_some_and(|last| now - last < FLOOD_GAP);
        self.streak = if is_close || self.ahead > 0 { self.streak.saturating_add(1) } else { 0 };
        self.ahead = if is_close && self.streak >= FLOOD_APPENDS {
            self.ahead.saturating_mul(2).max(bytes).min(MAX_AHEAD)
        } else {
            self.ahead / 2
        };
        Some((std::mem::replace(&mut self.left, self.ahead), bytes.saturating_add(self.ahead)))
    }

    /// The time that a claim takes is no gap in the flood.
    pub fn note_granted(&mut self, now: Instant) {
        self.claimed_at = Some(now);
    }

    /// Gives back what it has claimed ahead.
    pub fn settle(&mut self) -> u64 {
        std::mem::take(&mut self.left)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The claims that so many appends of ten bytes need, and what they have left over.
    fn claims(count: u32, gap: Duration) -> (usize, u64) {
        let (mut account, start) = (Account::default(), Instant::now());
        let claims = Vec::from_iter((0..count).filter_map(|index| account.spend(10, start + gap * index)));
        let (net, left) = (claims.iter().fold(0, |net, it| net - it.0 + it.1), account.settle());
        assert_eq!(net - left, u64::from(count) * 10);
        (claims.len(), left)
    }

    #[test]
    fn a_flood_is_claimed_ahead_though_each_claim_takes_long() {
        let (mut account, mut now, mut claims) = (Account::default(), Instant::now(), 0);
        for _ in 0..1000 {
            if account.spend(10, now).is_some() {
                (now, claims) = (now + FLOOD_GAP * 2, claims + 1);
                account.note_granted(now);
            }
        }
        assert!(claims < 50, "{claims}");
    }

    #[test]
    fn slow_appends_are_claimed_exactly_and_a_flood_ahead() {
        assert_eq!(claims(1000, FLOOD_GAP * 2), (1000, 0));
        assert!(claims(100_000, Duration::from_micros(10)).0 < 200);
    }
}
