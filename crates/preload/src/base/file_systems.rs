//! Which file systems leave it to their users to keep the caches of several machines in agreement.

use super::context::ProcessWide;
use lockclock_sys::clock;
use rustix::fs::{StatFs, major};
use rustix::io::Errno;
use std::collections::BTreeMap;

/// The kinds of file system without a block device that only one kernel has, or that keep their caches in agreement themselves.
/// Any other is taken to be like NFS.
const COHERENT: [libc::c_long; 21] = {
    use libc::*;
    const RAMFS: c_long = 0x8584_58f6;
    const ZFS: c_long = 0x2fc1_2fc1;
    const MQUEUE: c_long = 0x1980_0202;
    const LUSTRE: c_long = 0x0bd0_0bd0;
    const GPFS: c_long = 0x4750_4653;
    const ANONYMOUS: c_long = 0x0904_1934;
    const PIDFS: c_long = 0x5049_4446;
    [
        TMPFS_MAGIC,
        BTRFS_SUPER_MAGIC,
        OVERLAYFS_SUPER_MAGIC,
        HUGETLBFS_MAGIC,
        PROC_SUPER_MAGIC,
        SYSFS_MAGIC,
        CGROUP_SUPER_MAGIC,
        CGROUP2_SUPER_MAGIC,
        DEVPTS_SUPER_MAGIC,
        DEBUGFS_MAGIC,
        TRACEFS_MAGIC,
        SECURITYFS_MAGIC,
        AUTOFS_SUPER_MAGIC,
        NSFS_MAGIC,
        RAMFS,
        ZFS,
        MQUEUE,
        LUSTRE,
        GPFS,
        ANONYMOUS,
        PIDFS,
    ]
};

/// The kind of file system on each device, with the count of this process's moves at that time.
static DEVICES: ProcessWide<BTreeMap<u64, (u32, libc::c_long)>> = ProcessWide::new(BTreeMap::new());

/// False if each machine has its own view of the file system with this device. `ask` may take a round trip to its server.
pub fn is_coherent(device: u64, ask: impl FnOnce() -> Result<StatFs, Errno>) -> bool {
    let learn = || {
        let kind = ask().ok()?.f_type;
        DEVICES.with(|all| all.insert(device, (clock::moves(), kind)));
        Some(kind)
    };
    major(device) != 0 || known_kind(device).or_else(learn).is_some_and(|kind| COHERENT.contains(&kind))
}

/// The `f_type` that has been found for that question.
pub fn known_kind(device: u64) -> Option<libc::c_long> {
    DEVICES.with(|all| all.get(&device).filter(|it| it.0 == clock::moves()).map(|it| it.1))
}

/// The same question, if it has been answered before.
pub fn is_known_incoherent(device: u64) -> bool {
    known_kind(device).is_some_and(|kind| !COHERENT.contains(&kind))
}

pub fn has_met_incoherent() -> bool {
    DEVICES.with(|all| all.values().any(|(_, kind)| !COHERENT.contains(kind)))
}
