//! Which file systems leave it to their users to keep the caches of several machines in agreement.

use super::context::ProcessWide;
use lockclock_sys::clock;
use lockclock_sys::file_systems::Kind;
use rustix::fs::{StatFs, major};
use rustix::io::Errno;
use std::collections::BTreeMap;

/// The kind of file system on each device, with the count of this process's moves at that time.
static DEVICES: ProcessWide<BTreeMap<u64, (u32, libc::c_long)>> = ProcessWide::new(BTreeMap::new());

/// False if each machine has its own view of the file system with this device. `ask` may take a round trip to its server.
pub fn is_coherent(device: u64, ask: impl FnOnce() -> Result<StatFs, Errno>) -> bool {
    let learn = || {
        let kind = ask().ok()?.f_type;
        DEVICES.with(|all| all.insert(device, (clock::moves(), kind)));
        Some(kind)
    };
    major(device) != 0 || known_kind(device).or_else(learn).is_some_and(|kind| Kind::of(kind).is_coherent())
}

/// The `f_type` that has been found for that question.
pub fn known_kind(device: u64) -> Option<libc::c_long> {
    DEVICES.with(|all| all.get(&device).filter(|it| it.0 == clock::moves()).map(|it| it.1))
}

/// The same question, if it has been answered before.
pub fn is_known_incoherent(device: u64) -> bool {
    known_kind(device).is_some_and(|kind| !Kind::of(kind).is_coherent())
}

pub fn has_met_incoherent() -> bool {
    DEVICES.with(|all| all.values().any(|(_, kind)| !Kind::of(*kind).is_coherent()))
}
