//! Each machine numbers its mounts for itself. Libraries such as HDF5 know an open file by its device and inode, in memory that all
//! threads share, and would take one file for several. So the program is shown a device that stands for the place of the mount.
//!
//! Machines that were cloned from one image would have it take several files for one. So all but the first show their own disks as
//! devices that no other has.

use super::caches::machine;
use crate::base::context::ProcessWide;
use crate::base::file_systems::is_known_incoherent;
use crate::base::signature::Argument;
use crate::base::system_call::SystemCall;
use libc::{major, makedev, minor, stat, statx};
use lockclock::interpose::Use;
use lockclock_sys::clock;
use lockclock_sys::file_systems::Kind;
use rustc_hash::FxBuildHasher;
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::OnceLock;

/// No driver has this.
const MAJOR: u32 = 4094;

/// The file systems that hold no files, and so may show one device on all machines, as a cluster's do.
const WITHOUT_FILES: [&[u8]; 4] = [b"proc", b"sysfs", b"devpts", b"devtmpfs"];

/// What this machine's list of mounts says of a device.
#[derive(Clone, Copy, Default)]
struct Mount {
    /// A hash of its place. Of several, the least, since machines may have mounted them in any order.
    place: Option<u64>,
    is_common: bool,
    is_cached_on_disk: bool,
    keeps_own_locks: bool,
}

/// The kinds of FUSE whose servers decide locks, or that hold nobody's data.
const FUSES_WITHOUT_OWN_LOCKS: [&[u8]; 6] =
    [b"ceph-fuse", b"glusterfs", b"juicefs", b"lxcfs", b"gvfsd-fuse", b"portal"];
const OPTIONS_FOR_OWN_LOCKS: [&[u8]; 5] =
    [b"nolock", b"local_lock=all", b"local_lock=flock", b"local_lock=posix", b"nobrl"];

fn is_fuse_with_own_locks(kind: &[u8]) -> bool {
    kind == b"fuse" || kind.strip_prefix(b"fuse.").is_some_and(|it| !FUSES_WITHOUT_OWN_LOCKS.contains(&it))
}

fn ask_for_own_locks(options: &[u8]) -> bool {
    options.split(|&byte| byte == b',').any(|it| OPTIONS_FOR_OWN_LOCKS.contains(&it))
}

fn lines_of(mounts: &[u8]) -> impl Iterator<Item = Vec<&[u8]>> {
    mounts.split(|&byte| byte == b'\n').map(|line| line.split(|&byte| byte == b' ').collect())
}

/// Whether this machine has a mount whose locks keep out no other. FUSE counts only if the job `uses_caches`, since much of it is local.
pub fn has_any_with_own_locks(uses_caches: bool) -> bool {
    lines_of(&std::fs::read("/proc/self/mountinfo").unwrap_or_default()).any(|fields| {
        matches!(fields[..], [.., kind, _, options] if ask_for_own_locks(options) || uses_caches && is_fuse_with_own_locks(kind))
    })
}

/// Whether this device's is such a one.
pub fn keeps_own_locks(device: u64) -> bool {
    Mount::of(device).keeps_own_locks
}

impl Mount {
    fn listed_in(mounts: &[u8], device: u64) -> Self {
        let wanted = format!("{}:{}", major(device), minor(device));
        let its = lines_of(mounts).filter_map(|fields| match fields[..] {
            [_, _, number, _, place, .., kind, _, options] if number == wanted.as_bytes() => {
                Some((place, kind, options))
            }
            _ => None,
        });
        its.min().map_or(Self::default(), |(place, kind, options)| Self {
            place: Some(FxBuildHasher.hash_one(place)),
            is_common: Kind::named(kind) == Kind::Cluster || WITHOUT_FILES.contains(&kind),
            is_cached_on_disk: options.split(|&byte| byte == b',' || byte == b'=').any(|it| it == b"fsc"),
            keeps_own_locks: ask_for_own_locks(options) || is_fuse_with_own_locks(kind),
        })
    }

    fn of(device: u64) -> Self {
        let key = (clock::moves(), device);
        let find = || {
            let mount = Self::listed_in(&std::fs::read("/proc/self/mountinfo").ok()?, device);
            Some(MOUNTS.with(|all| *all.entry(key).or_insert(mount)))
        };
        MOUNTS.with(|all| all.get(&key).copied()).or_else(find).unwrap_or_default()
    }
}

/// By the count of this process's moves, and the real device.
static MOUNTS: ProcessWide<BTreeMap<(u32, u64), Mount>> = ProcessWide::new(BTreeMap::new());
/// Where `main` was when it created its first thread.
static FIRST_MACHINE: OnceLock<u64> = OnceLock::new();

pub fn note_first_machine(machine: u64) {
    FIRST_MACHINE.get_or_init(|| machine);
}

pub fn is_beyond_first_machine() -> bool {
    FIRST_MACHINE.get().is_some_and(|&first| first != machine())
}

/// Whether it is mounted with FS-Cache.
pub fn is_cached_on_disk(device: u64) -> bool {
    Mount::of(device).is_cached_on_disk
}

/// The device that the program is shown for a real one.
pub fn shown(real: u64) -> u64 {
    let hash = if is_known_incoherent(real) {
        Mount::of(real).place
    } else {
        (is_beyond_first_machine() && !Mount::of(real).is_common)
            .then(|| FxBuildHasher.hash_one((machine(), real)))
    };
    hash.map_or(real, |hash| makedev(MAJOR, hash as u32))
}

/// Changes the status that a call has just filled, if it is such a call.
pub fn renumber(call: SystemCall) {
    use libc::{SYS_fstat, SYS_lstat, SYS_newfstatat, SYS_stat, SYS_statx};
    let Some((_, place)) =
        call.described().find(|(kind, _)| matches!(kind, Argument::Pointer(Use::Updates(..))))
    else {
        return;
    };
    // SAFETY: the kernel has just filled it.
    unsafe {
        match call.number {
            SYS_stat | SYS_lstat | SYS_fstat | SYS_newfstatat => {
                let device = &raw mut (*(place as *mut stat)).st_dev;
                device.write_unaligned(shown(device.read_unaligned()));
            }
            SYS_statx => {
                let mut status = (place as *const statx).read_unaligned();
                let device = shown(makedev(status.stx_dev_major, status.stx_dev_minor));
                (status.stx_dev_major, status.stx_dev_minor) = (major(device), minor(device));
                (place as *mut statx).write_unaligned(status);
            }
            _ => {}
        }
    }
}

#[test]
fn a_device_is_found_by_all_of_its_number() {
    let mounts = b"1 0 0:51 / /scratch rw - nfs a:/s rw,fsc=x,nolock\n2 0 0:5 /x /work rw - nfs a:/h rw\n3 0 0:5 / /home rw shared:1 - nfs a:/h rw,local_lock=none\n";
    let found = [5, 51, 6].map(|minor| Mount::listed_in(mounts, makedev(0, minor)));
    let hash = |place: &[u8]| Some(FxBuildHasher.hash_one(place));
    assert_eq!(found.map(|it| it.place), [hash(b"/home"), hash(b"/scratch"), None]);
    assert_eq!(found.map(|it| it.is_cached_on_disk), [false, true, false]);
    assert_eq!(found.map(|it| it.keeps_own_locks), [false, true, false]);
}
