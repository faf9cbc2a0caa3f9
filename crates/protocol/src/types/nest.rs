//! Something for each lock that a worker holds, outermost first. It may hold thousands, and let them go from either end.

use crate::LockId;
use rustc_hash::FxHashMap;
use std::ops::{Deref, DerefMut};

/// So many are searched in turn.
const FEW: usize = 8;

pub(crate) struct Nest<T> {
    /// Those before `first` have gone.
    items: Vec<T>,
    first: usize,
    /// Each item's lock and number. The numbers ascend.
    keys: Vec<(LockId, u64)>,
    /// The number of each lock, from when there are more than a few until there are none.
    numbers: FxHashMap<LockId, u64>,
    entered: u64,
}

impl<T> Default for Nest<T> {
    fn default() -> Self {
        Self { items: Vec::new(), first: 0, keys: Vec::new(), numbers: FxHashMap::default(), entered: 0 }
    }
}

impl<T> Nest<T> {
    pub fn push(&mut self, lock: LockId, item: T) {
        self.entered += 1;
        self.items.push(item);
        self.keys.push((lock, self.entered));
        if !self.numbers.is_empty() {
            self.numbers.insert(lock, self.entered);
        } else if self.len() > FEW {
            self.numbers.extend(self.keys[self.first..].iter().copied());
        }
    }

    /// How many have ever been pushed.
    pub fn entered(&self) -> u64 {
        self.entered
    }

    /// Where those begin that were pushed after so many.
    pub fn after(&self, entered: u64) -> usize {
        self.keys[self.first..].partition_point(|key| key.1 <= entered)
    }

    pub fn position(&self, lock: LockId) -> Option<usize> {
        if self.numbers.is_empty() {
            return self.keys[self.first..].iter().position(|key| key.0 == lock);
        }
        Some(self.after(self.numbers.get(&lock)? - 1))
    }

    pub fn of(&self, lock: LockId) -> Option<&T> {
        Some(&self[self.position(lock)?])
    }

    /// The item may be dropped only much later, so it should have been emptied.
    pub fn remove(&mut self, lock: LockId) {
        let Some(index) = self.position(lock).map(|it| self.first + it) else { return };
        self.numbers.remove(&lock);
        if index - self.first >= self.len() / 2 {
            self.items.remove(index);
            self.keys.remove(index);
        } else {
            self.items[self.first..=index].rotate_right(1);
            self.keys[self.first..=index].rotate_right(1);
            self.first += 1;
        }
        if self.first > self.len() {
            self.items.drain(..self.first);
            self.keys.drain(..std::mem::take(&mut self.first));
        }
    }
}

impl<T> Deref for Nest<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.items[self.first..]
    }
}

impl<T> DerefMut for Nest<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        &mut self.items[self.first..]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockclock_memory::Address;

    #[test]
    fn it_keeps_the_order_whichever_goes() {
        let (mut nest, mut model, lock) = (Nest::default(), Vec::new(), |number| LockId(Address(number)));
        for turn in 0..4000_u64 {
            // It grows and shrinks in waves.
            if model.is_empty() || turn % 3 < 1 + turn / 150 % 2 {
                nest.push(lock(turn), turn);
                model.push(turn);
            } else {
                let gone = model.remove((turn * 7919) as usize % model.len());
                nest.remove(lock(gone));
                assert_eq!(nest.position(lock(gone)), None);
            }
            assert_eq!(*nest, *model);
            assert!(model.iter().all(|it| nest.of(lock(*it)) == Some(it)));
        }
    }
}
