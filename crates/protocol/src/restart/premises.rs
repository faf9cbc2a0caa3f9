//! What a program has taken in by a checkpoint, and will not look at again.
//!
//! Its user may change that and resume the job, and would get the answer to the old question. Going back within one job
//! never compares these: a program that runs on is not affected by such a change natively either.

use super::{Place, Version};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;

/// Those of one checkpoint, or one member's part of them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Premises {
    /// The scripts and the files named by arguments that it has read, and never written.
    pub sources: BTreeMap<Place, Version>,
    /// Where each name among its arguments has led on its first machine.
    pub targets: BTreeMap<OsString, OsString>,
    /// A hash of the value of each variable that its first machine's command had.
    pub variables: BTreeMap<OsString, [u8; 32]>,
    /// Hashes of the names for which it has asked `getenv`.
    pub asked: BTreeSet<u16>,
}

impl Premises {
    /// Adds another member's part. Of two versions of a file, the later counts.
    pub fn add(&mut self, other: Self) {
        other.sources.into_iter().for_each(|(place, version)| self.add_source(place, version));
        self.targets.extend(other.targets);
        self.variables.extend(other.variables);
        self.asked.extend(other.asked);
    }

    /// Likewise.
    pub fn add_source(&mut self, place: Place, version: Version) {
        let known = self.sources.entry(place).or_insert(version);
        if version.stamp.1 >= known.stamp.1 {
            *known = version;
        }
    }
}
