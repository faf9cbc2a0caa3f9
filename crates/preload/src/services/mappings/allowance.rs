//! The time that a job may spend on keeping large mappings in step with children that may not share them at all.
//!
//! Nothing cheaper than a pass tells whether a child does. So passes are made for a while, and after that for a small part of the
//! time. The allowance is whole again whenever both the program and another have stored to one file, since those two would
//! otherwise lose each other's updates.

use super::header::Header;
use crate::base::commons::{Place, Record};
use lockclock_sys::clock;
use std::time::Duration;

const ALLOWANCE: Duration = Duration::from_secs(2);
/// Once that is spent, passes take one part in so many of the time.
const PARTS: u32 = 20;
/// One pass over a larger mapping could take many times the allowance.
const MAX_BYTES: usize = 256 << 20;

/// The moment on the wall clock, in nanoseconds, by which the passes so far will have been earned.
// SAFETY: zeroes are a moment long past.
static EARNED_AT: Record<u64> = unsafe { Record::at(Place::MappingsAllowance) };

/// Makes a `pass` over a mapping, if the job can afford that. The list of mappings must be locked.
pub fn spend_on(header: &mut Header, pass: impl FnOnce(&mut Header)) {
    let (now, earned_at) = (clock::wall(), Duration::from_nanos(EARNED_AT.glance_at(|&moment| moment)));
    let begin = |header: &mut Header| {
        header.file.has_taken = false;
        header.mapped_bytes() <= MAX_BYTES
    };
    if earned_at > now + ALLOWANCE * PARTS || !header.locked(begin) {
        return;
    }
    let start = clock::now();
    pass(header);
    let is_shared_both_ways =
        header.locked(|header| header.file.has_taken && std::mem::take(&mut header.file.has_given));
    let earned_at = earned_at.max(now) + clock::now().saturating_sub(start) * PARTS;
    EARNED_AT.set_under_another_lock(if is_shared_both_ways { 0 } else { earned_at.as_nanos() as u64 });
}
