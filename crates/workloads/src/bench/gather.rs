//! The end of a benchmark: a roll call, the audit, and the pooling of all tallies.
//!
//! These are repeated, in fresh memory, until they have been done with no death in between.

use super::Error;
use super::roll::Roll;
use super::sections::Sections;
use super::tally::{Tally, Worker};
use lockclock::{Mutex, Shareable};

/// Room for one encoded tally: a timeline of more than a day. Only what is used costs memory.
const POOL_BYTES: usize = 8 << 20;
/// Tallies are merged in this many pools at once, so that no queue for one is long.
const POOLS: u32 = 32;
/// Address space for the pools of a few attempts, and everything else that is small.
pub const BOOKKEEPING_BYTES: u64 = 4 * POOLS as u64 * POOL_BYTES as u64;

#[derive(Shareable)]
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
    let acquire_p99_us = tally.acquire.quantile_us(0.99);
    let me = Worker { rank: lockclock::rank(), sections: tally.sections(), acquire_p99_us };
    let mut attempt = 0;
    loop {
        attempt += 1;
        let Some(roll) = Roll::call(&format!("audit {attempt}"), tally.all_sections)? else { continue };
        let mut mine = Tally { workers: vec![me], ..tally.clone() };
        mine.audited_sections = mine.note(sections.guarded.audit(&roll)).unwrap_or(0);

        let count = POOLS.min(lockclock::ranks().isqrt()) as usize;
        let pools: &[Mutex<Pool>] = lockclock::shared_slice(&format!("bench pools {attempt}"), count)?;
        pools[roll.my_group(count)].lock().add(&mine)?;
        if lockclock::barrier().is_ok() {
            let total = || pools.iter().try_fold(Tally::default(), |sum, pool| pool.lock().merged_with(&sum));
            return roll.is_led_by_me().then(total).transpose();
        }
    }
}
