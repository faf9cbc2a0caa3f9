//! The locks that this process and its children have on files whose mounts keep each machine's locks apart.
//!
//! Nobody sees a child give a lock up. So its claim lasts until its whole family has ended.

use super::messages::{Claim, Key};
use crate::base::context::ProcessWide;
use libc::c_int;
use lockclock_sys::watcher::{Listener, News};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

struct Family {
    listener: Listener,
    claims: BTreeSet<(Key, Claim)>,
}

/// By the process id of the first child.
static FAMILIES: ProcessWide<BTreeMap<u32, Family>> = ProcessWide::new(BTreeMap::new());

fn with_living<R>(work: impl FnOnce(&mut BTreeMap<u32, Family>) -> R) -> R {
    FAMILIES.with(|all| {
        all.retain(|_, it| it.listener.wait(Some(Duration::ZERO)) != News::End);
        work(all)
    })
}

/// False if the `child`'s family has that already.
pub fn add(child: u32, listener: Listener, key: Key, claim: Claim) -> bool {
    let new = Family { listener, claims: BTreeSet::new() };
    with_living(|all| all.entry(child).or_insert(new).claims.insert((key, claim)))
}

pub fn are_any() -> bool {
    with_living(|all| !all.is_empty())
}

pub fn of_children(key: Key) -> Vec<Claim> {
    with_living(|all| {
        all.values().flat_map(|it| &it.claims).filter(|it| it.0 == key).map(|it| it.1).collect()
    })
}

/// This process's own.
pub fn held_through(descriptor: c_int) -> BTreeSet<Claim> {
    let parse = |line: &str| {
        let [_, kind, _, access, ..] = Vec::from_iter(line.strip_prefix("lock:")?.split_whitespace())[..]
        else {
            return None;
        };
        let claim = Claim { is_flock: kind == "FLOCK", is_exclusive: access == "WRITE", is_childs: false };
        ["FLOCK", "POSIX", "OFDLCK"].contains(&kind).then_some(claim)
    };
    let facts = std::fs::read_to_string(format!("/proc/self/fdinfo/{descriptor}")).unwrap_or_default();
    facts.lines().filter_map(parse).collect()
}

/// For those of two machines. The threads' own locks are kept apart [without this](super::locks).
pub fn conflict(one: Claim, other: Claim) -> bool {
    (one.is_childs || other.is_childs)
        && one.is_flock == other.is_flock
        && (one.is_exclusive || other.is_exclusive)
}
