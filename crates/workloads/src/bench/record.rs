//! A record of 320 bytes that can be checked by itself: all of it follows from where it lies, how often
//! that place has been written, and who wrote there first.

use zerocopy::{FromBytes, Immutable, IntoBytes};

/// Records in the 3.2 MB that a lock guards when the data is spread out.
pub const WIDE: usize = 10_000;
const WORDS: usize = 40;

/// An odd number and its inverse modulo 2^64. They spread a count over all eight bytes of its word.
const SPREAD: u64 = 0x9e37_79b9_7f4a_7c15;
const UNSPREAD: u64 = 0xf1de_83e1_9937_733d;

/// An answer that no correct shared memory could have given.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Wrong {
    #[error("record {place} is not what any section wrote")]
    Torn { place: u64 },
    #[error("record {place} has count {count}, where at least {least} was saved")]
    Stale { place: u64, count: u64, least: u64 },
    #[error("plane {plane} of the wave differs from a private run's after {steps} steps")]
    Wave { plane: usize, steps: u64 },
}

/// The finaliser of SplitMix64.
pub fn mix(mut word: u64) -> u64 {
    word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ (word >> 31)
}

/// What a record says. A place that was never written says zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Version {
    pub count: u64,
    /// Names the section that first wrote here.
    pub founder: u64,
}

impl Version {
    /// The version that a section leaves, having found this one.
    pub fn next(self, section: u64) -> Self {
        Self { count: self.count + 1, founder: if self.count == 0 { section } else { self.founder } }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable, lockclock::Shareable)]
#[repr(transparent)]
pub struct Record([u64; WORDS]);

impl Record {
    pub fn new(place: u64, version: Version) -> Self {
        if version.count == 0 {
            return Self([0; WORDS]);
        }
        let key = mix(mix(mix(place) ^ version.count) ^ version.founder);
        let mut words = std::array::from_fn(|index| mix(key.wrapping_add(index as u64)));
        words[0] = version.count.wrapping_mul(SPREAD);
        words[1] = version.founder ^ mix(version.count);
        Self(words)
    }

    /// What the record says, if it is whole and its count is at least `least`.
    pub fn check(&self, place: u64, least: u64) -> Result<Version, Wrong> {
        let count = self.0[0].wrapping_mul(UNSPREAD);
        let version = Version { count, founder: self.0[1] ^ mix(count) };
        if *self != Self::new(place, version) {
            Err(Wrong::Torn { place })
        } else if count < least {
            Err(Wrong::Stale { place, count, least })
        } else {
            Ok(version)
        }
    }

    /// Bytes that differ: nearly all, between any two versions.
    pub fn distance(&self, other: &Self) -> u64 {
        self.as_bytes().iter().zip(other.as_bytes()).filter(|(ours, theirs)| ours != theirs).count() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_version_is_read_back_and_differs_from_the_last() {
        let mut version = Version::default();
        for section in 1..1000 {
            let old = Record::new(7, version);
            assert_eq!(old.check(7, version.count), Ok(version));
            version = version.next(section);
            assert!(Record::new(7, version).distance(&old) > 300);
        }
        assert_eq!(version, Version { count: 999, founder: 1 });
    }

    #[test]
    fn any_wrong_byte_is_caught() {
        for version in [Version::default(), Version { count: 3, founder: 5 }] {
            for index in 0..size_of::<Record>() {
                let mut record = Record::new(7, version);
                record.as_mut_bytes()[index] ^= 1;
                assert_eq!(record.check(7, 0), Err(Wrong::Torn { place: 7 }));
            }
        }
    }

    #[test]
    fn an_old_or_misplaced_record_is_caught() {
        let record = Record::new(7, Version { count: 3, founder: 5 });
        assert_eq!(record.check(7, 4), Err(Wrong::Stale { place: 7, count: 3, least: 4 }));
        assert_eq!(record.check(8, 0), Err(Wrong::Torn { place: 8 }));
    }
}
