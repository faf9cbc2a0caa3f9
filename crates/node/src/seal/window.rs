//! Remembers which packet numbers have been seen, so that none is accepted twice.

/// How far behind the newest packet another may arrive. Later than that it is refused, and sent again.
const SPAN: u64 = u128::BITS as u64;

/// The numbers seen from one peer.
#[derive(Clone, Copy, Debug)]
pub struct Window {
    /// One more than the greatest number seen.
    next: u64,
    /// Bit `i` stands for number `next - 1 - i`.
    seen: u128,
}

impl Window {
    /// A window that refuses every number below `first`.
    pub fn starting_at(first: u64) -> Self {
        Self { next: first, seen: u128::MAX }
    }

    /// The number that ends in these 32 bits and is nearest to those seen, if it is new.
    pub fn fresh(&self, low: u32) -> Option<u64> {
        let ahead = low.wrapping_sub(self.next as u32) as i32;
        let number = self.next.checked_add_signed(ahead.into())?;
        match self.next.checked_sub(number + 1) {
            None => Some(number),
            Some(age) => (age < SPAN && self.seen >> age & 1 == 0).then_some(number),
        }
    }

    /// Records a number that [`Self::fresh`] gave, once its packet has proved genuine.
    pub fn record(&mut self, number: u64) {
        if number >= self.next {
            self.seen = self.seen.unbounded_shl((number + 1 - self.next).min(SPAN) as u32);
            self.next = number + 1;
        }
        self.seen |= 1 << (self.next - 1 - number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::HashSet;

    #[test]
    fn takes_each_recent_number_once_across_the_wrap() {
        let first = (1 << 32) - 5_000;
        let (mut window, mut taken, mut newest) = (Window::starting_at(first), HashSet::new(), first);
        let mut random = fastrand::Rng::with_seed(1);
        for step in 0..20_000 {
            let number = first + step - 100 + random.u64(..300);
            let expected = number >= first && number + SPAN > newest && !taken.contains(&number);
            assert_eq!(window.fresh(number as u32), expected.then_some(number));
            if expected {
                window.record(number);
                taken.insert(number);
                newest = newest.max(number);
            }
        }
    }
}
