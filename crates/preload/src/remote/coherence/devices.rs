//! Each machine numbers its mounts for itself. Libraries such as HDF5 know an open file by its device and inode, in memory that all
//! threads share, and would take one file for several. So the program is shown a device that stands for the place of the mount.

use crate::base::context::ProcessWide;
use crate::base::file_systems::is_known_incoherent;
use crate::base::signature::Argument;
use crate::base::system_call::SystemCall;
use libc::{major, makedev, minor, stat, statx};
use lockclock::interpose::Use;
use lockclock_sys::clock;
use rustc_hash::FxBuildHasher;
use std::collections::BTreeMap;
use std::hash::BuildHasher;

/// No driver has this.
const MAJOR: u32 = 4094;

/// By the count of this process's moves, and the real device.
static SHOWN: ProcessWide<BTreeMap<(u32, u64), u64>> = ProcessWide::new(BTreeMap::new());

fn shown(real: u64) -> u64 {
    if !is_known_incoherent(real) {
        return real;
    }
    let key = (clock::moves(), real);
    let find = || {
        let mounts = std::fs::read("/proc/self/mountinfo").ok()?;
        let shown = place_in(&mounts, real)
            .map_or(real, |place| makedev(MAJOR, FxBuildHasher.hash_one(place) as u32));
        Some(SHOWN.with(|all| *all.entry(key).or_insert(shown)))
    };
    SHOWN.with(|all| all.get(&key).copied()).or_else(find).unwrap_or(real)
}

/// The place where a device is mounted. Of several, the least, since machines may have mounted them in any order.
fn place_in(mounts: &[u8], device: u64) -> Option<&[u8]> {
    let wanted = format!("{}:{}", major(device), minor(device));
    let lines = mounts.split(|&byte| byte == b'\n').map(|line| line.split(|&byte| byte == b' '));
    lines.filter_map(|mut fields| (fields.nth(2)? == wanted.as_bytes()).then(|| fields.nth(1))?).min()
}

/// Changes the status that a call has just filled, if it is such a call.
pub fn renumber(call: SystemCall) {
    use libc::{SYS_fstat, SYS_lstat, SYS_newfstatat, SYS_stat, SYS_statx};
    let Some((_, place)) =
        call.described().find(|(kind, _)| matches!(kind, Argument::Pointer(Use::Updates(_))))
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
    let mounts = b"1 0 0:51 / /scratch rw - nfs a:/s rw\n2 0 0:5 /x /work rw - nfs a:/h rw\n3 0 0:5 / /home rw - nfs a:/h rw\n";
    assert_eq!(
        [5, 51, 6].map(|minor| place_in(mounts, makedev(0, minor))),
        [Some(&b"/home"[..]), Some(b"/scratch"), None]
    );
}
