//! The `hot` workload: one lock for everybody.

use super::record::{Record, Version, Wrong};
use super::roll::{Count, Roll};
use super::sections::Guarded;
use super::table::replace;
use super::traffic::Choice;
use lockclock::{RawMutex, Shareable};
use std::cell::Cell;

#[derive(Shareable)]
#[repr(C)]
struct Head {
    lock: RawMutex,
    /// Where the newest record is. In a ring of one, it never changes.
    newest: Cell<u64>,
}

/// A ring of records with rising counts. The record with count `n` is at place `n % ring.len()`.
pub struct Hot {
    head: &'static Head,
    ring: &'static [Cell<Record>],
    /// The count that this worker last saved.
    saved: u64,
}

impl Hot {
    pub fn open(ring_bytes: Option<u64>) -> Result<Self, lockclock::Error> {
        let records = (ring_bytes.unwrap_or(0) as usize / size_of::<Record>()).max(1);
        let ring = lockclock::shared_slice("bench ring", records)?;
        Ok(Self { head: lockclock::shared("bench head")?, ring, saved: 0 })
    }

    fn check(&self, place: u64, least: u64) -> Result<Version, Wrong> {
        self.ring.get(place as usize).ok_or(Wrong::Torn { place })?.get().check(place, least)
    }

    fn place_of(&self, count: u64) -> u64 {
        count % self.ring.len() as u64
    }
}

impl Guarded for Hot {
    fn mutex(&self, _: Choice) -> &'static RawMutex {
        &self.head.lock
    }

    fn rewrite(&mut self, choice: Choice) -> Result<u64, Wrong> {
        let version = self.check(self.head.newest.get(), self.saved)?.next(choice.section);
        let place = self.place_of(version.count);
        self.saved = version.count;
        let moved = (self.head.newest.replace(place) ^ place).to_ne_bytes();
        let changed = moved.iter().filter(|&&byte| byte != 0).count() as u64;
        Ok(changed + replace(&self.ring[place as usize], place, version))
    }

    fn audit(&self, roll: &Roll) -> Result<Count, Wrong> {
        let newest = self.check(self.head.newest.get(), self.saved)?.count;
        for age in roll.my_share(self.ring.len().min(newest as usize)) {
            let count = newest - age as u64;
            self.check(self.place_of(count), count)?;
        }
        Ok(if roll.is_led_by_me() { newest } else { 0 })
    }
}
