//! Which files a process has mapped, and which its descendants have at all.

use crate::descendants::{children, children_of, numbered};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ffi::CString;
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};

/// Where each worker of a threads program has the files that it maps for reading. No checkpoint has their bytes.
pub const VIEWS: Range<usize> = 44 << 40..50 << 40;

/// How a process has a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Hold {
    /// By a descriptor alone.
    Open,
    /// So that it can use the file without a system call.
    Mapped,
}

/// Those of all descendants of this process, by inode. `None` if it has no child.
pub fn of_descendants() -> Option<BTreeMap<u64, Hold>> {
    let (mut left, mut holds) = (Some(children()).filter(|it| !it.is_empty())?, Vec::new());
    while let Some(process) = left.pop() {
        left.extend(children_of(process));
        // One that has just ended has nothing.
        let folder = format!("/proc/{process}/fd");
        let open = numbered(&CString::new(&*folder).expect("it has no zero byte")).into_iter();
        holds.extend(
            open.filter_map(|it| Some((rustix::fs::stat(format!("{folder}/{it}")).ok()?.st_ino, Hold::Open))),
        );
        let maps = std::fs::read(format!("/proc/{process}/maps")).unwrap_or_default();
        let inode_in = |line: &str| Some((line.split(' ').nth(4)?.parse().ok()?, Hold::Mapped));
        holds.extend(String::from_utf8_lossy(&maps).lines().filter_map(inode_in));
    }
    Some(firmest(holds))
}

/// Has the servers of the files that this process's descendants have open be sent their writes, as asking for the times does.
pub fn flush_descendants() {
    let mut left = children();
    while let Some(process) = left.pop() {
        left.extend(children_of(process));
        let folder = format!("/proc/{process}/fd");
        for number in numbered(&CString::new(&*folder).expect("it has no zero byte")) {
            // One that has just been closed has been flushed by that.
            let _is_open =
                statx(CWD, format!("{folder}/{number}"), AtFlags::STATX_FORCE_SYNC, StatxFlags::MTIME)
                    .is_ok();
        }
    }
}

/// The firmest hold by which a process could write to a file, of all that this one may look into but the `excepted`.
pub fn for_writing(file: BorrowedFd, excepted: &[i32]) -> rustix::io::Result<Option<Hold>> {
    let name_at = |link: String| rustix::fs::readlink(link, Vec::new());
    let (inode, name) = (
        rustix::fs::fstat(file)?.st_ino.to_string(),
        name_at(format!("/proc/self/fd/{}", file.as_raw_fd()))?,
    );
    // No file is asked about, since its server may be down. A container may have this one in another folder.
    let last_part = |path: &[u8]| path.rsplit(|&byte| byte == b'/').next().map(<[u8]>::to_vec);
    let is_alike = |path: &[u8]| last_part(path) == last_part(name.to_bytes());
    let is_mapped = |line: &[u8]| {
        let mut fields = line.split(|&byte| byte == b' ');
        matches!(fields.nth(1), Some([_, b'w', _, b's'])) && fields.nth(2) == Some(inode.as_bytes())
    };
    let is_open = |process: i32, number: i32| {
        let for_writing = |facts: String| {
            let field = |key| facts.lines().find_map(|line| line.strip_prefix(key)).map(str::trim);
            let flags = field("flags:").and_then(|it| i32::from_str_radix(it, 8).ok());
            flags.is_none_or(|it| it & libc::O_ACCMODE != libc::O_RDONLY)
                && field("ino:").is_none_or(|it| it == inode)
        };
        name_at(format!("/proc/{process}/fd/{number}")).is_ok_and(|it| is_alike(it.to_bytes()))
            && std::fs::read_to_string(format!("/proc/{process}/fdinfo/{number}")).is_ok_and(for_writing)
    };
    // Descriptors come first, since a process maps a file before it closes that.
    let hold_of = |process: i32| {
        let open = numbered(&CString::new(format!("/proc/{process}/fd")).expect("it has no zero byte"));
        let open = open.into_iter().any(|number| is_open(process, number)).then_some(Hold::Open);
        let maps = std::fs::read(format!("/proc/{process}/maps")).unwrap_or_default();
        maps.split(|&byte| byte == b'\n').any(is_mapped).then_some(Hold::Mapped).or(open)
    };
    Ok(numbered(c"/proc").into_iter().filter(|it| !excepted.contains(it)).filter_map(hold_of).max())
}

/// The firmest hold on each inode.
pub fn firmest(mut holds: Vec<(u64, Hold)>) -> BTreeMap<u64, Hold> {
    holds.sort_unstable();
    holds.into_iter().collect()
}
