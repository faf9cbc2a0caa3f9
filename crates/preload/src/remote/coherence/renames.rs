//! In a job that restarts, a rename on a file server takes two steps, between which the file has neither name. No thread may see that.
//!
//! Why it is safe. Each name has a token, which either all who rename it share, or all who have missed it. A thread keeps the first
//! kind until its rename has been announced. One that has found the name missing takes the second before its call returns. So by the time
//! that the program learns of the old name's absence, every machine finds the new one.

use super::caches::Subject;
use super::holder::{self, Use};
use super::messages::{Cache, FIRST_FOR_RENAMES, Key, Want};
use super::names;
use crate::base::signature::Name;
use rustc_hash::FxBuildHasher;
use std::hash::BuildHasher;

/// Workers share a token if they use it through one cache.
const RENAMERS: Cache = Cache { machine: 0, device: 0 };
const SEEKERS: Cache = Cache { machine: 1, device: 0 };

fn acquire(name: Name, cache: Cache) -> Option<Use> {
    let last = name.path.to_bytes().rsplit(|&it| it == b'/').find(|it| !it.is_empty())?;
    names::look_up(Subject(name, false))?;
    let inode = FIRST_FOR_RENAMES | FxBuildHasher.hash_one(last);
    holder::acquire(Key { inode, cache }, Want::Write, None, drop)
}

/// To be kept during a rename from this name. Its thread may wait for other tokens meanwhile, since nobody who has one waits for this.
pub fn begin(name: Name) -> Option<Use> {
    acquire(name, RENAMERS)
}

/// Waits for the renames from this name that are under way.
pub fn await_all(name: Name) {
    acquire(name, SEEKERS);
}
