//! The end of a benchmark: a roll call, the audit, and the pooling of all tallies.
//!
//! These are repeated, in fresh memory, until they have been done with no death in between.

use super::Error;
use super::sections::{Count, Sections};
use super::tally::Tally;
use lockclock::Mutex;
use std::cell::Cell;
use std::ops::Range;
use zerocopy::FromBytes;

/// Room for one encoded tally: a timeline of more than a day. Only what is used costs memory.
const POOL_BYTES: usize = 8 << 20;
/// Tallies are merged in this many pools at once, so that no queue for one is long.
const POOLS: u32 = 32;
/// Address space for the pools of a few attempts, and everything else that is small.
pub const BOOKKEEPING_BYTES: u64 = 4 * POOLS as u64 * POOL_BYTES as u64;

/// The workers that are alive at the end, in the order of their ranks, and the sections that each ran.
pub struct Roll {
    living: Vec<(u32, Count)>,
    mine: usize,
}

impl Roll {
    /// Includes a barrier. Gives nothing if a worker died since the last one.
    fn call(attempt: u32, sections: Count) -> Result<Option<Self>, Error> {
        let (rank, ranks) = (lockclock::rank(), lockclock::ranks());
        let answers: &[Cell<u64>] =
            lockclock::shared_slice(&format!("bench roll {attempt}"), ranks as usize)?;
        answers[rank as usize].set(sections + 1);
        if lockclock::barrier().is_err() {
            return Ok(None);
        }
        let living: Vec<_> = (0..)
            .zip(answers)
            .filter_map(|(rank, answer)| Some((rank, answer.get().checked_sub(1)?)))
            .collect();
        let mine = living.partition_point(|&(other, _)| other < rank);
        Ok(Some(Self { living, mine }))
    }

    pub fn answered(&self, rank: u32) -> bool {
        self.living.binary_search_by_key(&rank, |&(rank, _)| rank).is_ok()
    }

    pub fn is_led_by_me(&self) -> bool {
        self.mine == 0
    }

    /// The next living worker's rank and sections.
    pub fn neighbour(&self) -> (u32, Count) {
        self.living[(self.mine + 1) % self.living.len()]
    }

    /// This worker's part of `0..items`.
    pub fn my_share(&self, items: usize) -> Range<usize> {
        self.mine * items / self.living.len()..(self.mine + 1) * items / self.living.len()
    }
}

#[derive(FromBytes)]
#[repr(C)]
struct Pool {
    used: usize,
    encoded: [u8; POOL_BYTES],
}

impl Pool {
    fn merged_with(&self, tally: &Tally) -> Result<Tally, Error> {
        let mut sum = if self.used == 0 { Tally::default() } else { postcard::from_bytes(&self.encoded)? };
        sum.merge(tally);
        Ok(sum)
    }

    fn add(&mut self, tally: &Tally) -> Result<(), Error> {
        self.used = postcard::to_slice(&self.merged_with(tally)?, &mut self.encoded)?.len();
        Ok(())
    }
}

/// Gives the lowest living rank the sum of the living workers' tallies.
pub fn audit_and_pool(sections: &Sections, tally: &Tally) -> Result<Option<Tally>, Error> {
    let mut attempt = 0;
    loop {
        attempt += 1;
        let Some(roll) = Roll::call(attempt, tally.all_sections)? else { continue };
        let mut mine = Tally { workers: 1, ..tally.clone() };
        mine.audited_sections = mine.note(sections.guarded.audit(&roll)).unwrap_or(0);

        let count = POOLS.min(lockclock::ranks().isqrt()) as usize;
        let pools: &[Mutex<Pool>] = lockclock::shared_slice(&format!("bench pools {attempt}"), count)?;
        pools[roll.mine * count / roll.living.len()].lock().add(&mine)?;
        if lockclock::barrier().is_ok() {
            let total = || pools.iter().try_fold(Tally::default(), |sum, pool| pool.lock().merged_with(&sum));
            return roll.is_led_by_me().then(total).transpose();
        }
    }
}
