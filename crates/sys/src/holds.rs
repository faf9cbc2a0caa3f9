//! Which files a process has mapped, and which its descendants have at all.

use crate::descendants::{children, children_of, numbered};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ffi::CString;
use std::ops::Range;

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

/// Whether any process that this one may look into has a mapping by which it can store to this file, which has a name.
pub fn is_mapped_for_storing(file: &rustix::fs::Stat) -> bool {
    // On an overlay or a subvolume, the device that is listed is not the one that `stat` gives.
    let maps_it = |process: i32, line: &[u8]| {
        let mut fields = line.splitn(6, |&byte| byte == b' ');
        let (rights, inode, name) = (fields.nth(1)?, fields.nth(2)?, fields.next()?.trim_ascii_start());
        let is_alike = matches!(rights, [_, b'w', _, b's']) && inode == file.st_ino.to_string().as_bytes();
        let path = is_alike.then(|| [format!("/proc/{process}/root").as_bytes(), name].concat())?;
        Some(rustix::fs::stat(path).ok()?.st_dev == file.st_dev)
    };
    numbered(c"/proc").into_iter().any(|process| {
        let maps = std::fs::read(format!("/proc/{process}/maps")).unwrap_or_default();
        maps.split(|&byte| byte == b'\n').any(|line| maps_it(process, line) == Some(true))
    })
}

/// The firmest hold on each inode.
pub fn firmest(mut holds: Vec<(u64, Hold)>) -> BTreeMap<u64, Hold> {
    holds.sort_unstable();
    holds.into_iter().collect()
}
