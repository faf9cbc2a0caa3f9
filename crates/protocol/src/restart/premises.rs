//! What a program has taken in by a checkpoint, or by its end.
//!
//! Its user may change that and resume the job, and would get the answer to the old question. Going back within one job
//! never compares these: a program that runs on is not affected by such a change natively either.

use super::{Answer, Lengths, Place, Question, Version};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::time::SystemTime;

/// Those of one checkpoint, or one member's part of them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Premises {
    /// The files that it has read, and never written.
    pub sources: BTreeMap<Place, Version>,
    /// The files that it has both read and written. Any other to which it has only added is a log, and may grow.
    pub reread: BTreeSet<Place>,
    /// The folders in which it has read more than those: each one's inode, and the time of the checkpoint there.
    pub folders: BTreeMap<Place, (u64, SystemTime)>,
    /// Whether it has read in more folders than those.
    pub has_more_sources: bool,
    /// Whether it has run a child that was not watched.
    pub has_run_child: bool,
    /// The sources among its arguments that it has first read after that. A later child may update them.
    pub after_child: BTreeSet<Place>,
    /// A hash of each library of the user's that it began with. These count only once it has ended.
    pub libraries: BTreeMap<Place, [u8; 32]>,
    /// The files that it has read, and that others have been seen to change while it ran.
    pub unsteady: BTreeSet<Place>,
    /// The last answer to what it has asked about other names. These count only once it has ended.
    pub looks: BTreeMap<(Place, Question), Answer>,
    /// What the symbolic links have said that it has followed or read. So do these.
    pub links: BTreeMap<Place, OsString>,
    /// The files that its first command was given open for reading, by machine and descriptor. And these.
    pub given: BTreeMap<(u16, i32), Version>,
    /// Whether it may have taken in or written what is not listed here, as by a child. And this.
    pub has_unknown_inputs: bool,
    /// Where each name among its arguments has led on its first machine.
    pub targets: BTreeMap<OsString, OsString>,
    /// A hash of the value of each variable that its first machine's command had.
    pub variables: BTreeMap<OsString, [u8; 32]>,
    /// One of the folders in which that told the loader to search. It counts only once the program has ended.
    pub search_path: Option<[u8; 32]>,
    /// Hashes of the names for which it has asked `getenv`.
    pub asked: BTreeSet<u16>,
}

impl Premises {
    /// Adds another member's part. Of two versions of a file, the later counts.
    pub fn add(&mut self, other: Self) {
        other.sources.into_iter().for_each(|(place, version)| self.add_source(place, version));
        self.reread.extend(other.reread);
        self.folders.extend(other.folders);
        self.has_run_child |= other.has_run_child;
        self.after_child.extend(other.after_child);
        self.libraries.extend(other.libraries);
        self.has_more_sources |= other.has_more_sources;
        self.has_unknown_inputs |= other.has_unknown_inputs;
        self.unsteady.extend(other.unsteady);
        self.looks.extend(other.looks);
        self.links.extend(other.links);
        self.given.extend(other.given);
        self.targets.extend(other.targets);
        self.variables.extend(other.variables);
        self.search_path = self.search_path.or(other.search_path);
        self.asked.extend(other.asked);
    }

    /// Likewise. A hash is not forgotten.
    pub fn add_source(&mut self, place: Place, version: Version) {
        let known = self.sources.entry(place).or_insert(version);
        if version.stamp.1 >= known.stamp.1 {
            let whole = known.whole.filter(|_| known.stamp == version.stamp && known.is_like(&version));
            *known = Version { whole: version.whole.or(whole), ..version };
        }
    }

    /// Leaves out the files that the job has `written`, and the looks at its sources.
    pub(super) fn leave_out(&mut self, written: &Lengths) {
        let read = self.sources.extract_if(.., |place, _| written.contains_key(place)).map(|it| it.0);
        self.reread.extend(read);
        self.reread.retain(|place| written.get(place).is_some_and(|it| !it.is_own));
        self.unsteady.retain(|place| !written.contains_key(place));
        self.looks.retain(|(place, question), _| {
            *question == Question::Entries
                || !written.contains_key(place) && !self.sources.contains_key(place)
        });
    }
}
