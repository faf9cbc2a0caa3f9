//! What one machine's cache has of a file, and how Linux is made to drop that.

use super::messages::{Cache, Key};
use crate::base::context::{ProcessWide, me};
use crate::base::file_systems::is_coherent;
use crate::base::signature::Name;
use crate::base::system_call::SystemCall;
use crate::remote::identity::Identity;
use crate::remote::parked;
use lockclock::runtime::Deadline;
use lockclock_sys::clock;
use lockclock_sys::descendants::numbered;
use rustc_hash::FxBuildHasher;
use rustix::fs::{Advice, AtFlags, FileType, Mode, OFlags, Stat, StatFs, StatxFlags};
use rustix::fs::{fadvise, fstatfs, linkat, makedev, open, openat, statat, statx};
use rustix::io::{Errno, read};
use std::ffi::CString;
use std::hash::BuildHasher;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::time::Duration;

/// The pauses between attempts to drop pages double within these bounds.
const PAUSES: Range<Duration> = Duration::from_micros(100)..Duration::from_millis(10);

/// What [`machine`] has given, with the count of this process's moves at that time.
static MACHINE: ProcessWide<Option<(u32, u64)>> = ProcessWide::new(None);

/// Stands for the running kernel. A worker that may not ask which that is counts as a machine of its own.
pub fn machine() -> u64 {
    let boot = || {
        let file = open(c"/proc/sys/kernel/random/boot_id", OFlags::CLOEXEC, Mode::empty()).ok()?;
        let mut id = [0; 64];
        read(file, &mut id).ok().map(|_| FxBuildHasher.hash_one(id))
    };
    MACHINE.with(|known| {
        known.take_if(|(moves, _)| *moves != clock::moves());
        known.get_or_insert_with(|| (clock::moves(), boot().unwrap_or(me().0.into()))).1
    })
}

/// This process's descriptors of regular files that have tokens.
pub fn open_files() -> Vec<(Key, Subject<'static>)> {
    let subjects = numbered(c"/proc/self/fd").into_iter().map(Subject::of_descriptor);
    subjects.filter_map(|subject| Some((subject.regular()?, subject))).collect()
}

/// A file, as far as this machine knows.
#[derive(Clone, Copy)]
pub struct Found {
    pub kind: FileType,
    /// `None` unless it is a regular file or a folder of which each machine has a cache.
    pub key: Option<Key>,
}

/// A name, and whether a symbolic link at its end is followed.
#[derive(Clone, Copy)]
pub struct Subject<'a>(pub Name<'a>, pub bool);

impl Subject<'_> {
    pub fn of_descriptor(descriptor: libc::c_int) -> Self {
        Self(Name::of_descriptor(descriptor), true)
    }

    pub fn descriptor(self) -> Option<libc::c_int> {
        (self.0.path.is_empty() && self.0.folder >= 0).then_some(self.0.folder)
    }

    fn flags(self) -> AtFlags {
        if self.1 { AtFlags::EMPTY_PATH } else { AtFlags::EMPTY_PATH | AtFlags::SYMLINK_NOFOLLOW }
    }

    pub fn status(self) -> Result<Stat, Errno> {
        match self.descriptor() {
            Some(_) => rustix::fs::fstat(self.0.start()),
            None => statat(self.0.start(), self.0.path, self.flags()),
        }
    }

    pub fn find(self) -> Option<Found> {
        let status = self.status().ok()?;
        let (kind, device) = (FileType::from_raw_mode(status.st_mode), status.st_dev);
        let is_cached = (kind.is_file() || kind.is_dir()) && !is_coherent(device, || self.file_system());
        let key = || Key { inode: status.st_ino, cache: Cache { machine: machine(), device } };
        Some(Found { kind, key: is_cached.then(key) })
    }

    /// The token of a regular file, if it has one.
    pub fn regular(self) -> Option<Key> {
        self.find().filter(|found| found.kind.is_file())?.key
    }

    /// It asks no server, and so flushes no other file.
    pub fn is_known_as(self, key: Key) -> bool {
        let found =
            statx(self.0.start(), self.0.path, self.flags() | AtFlags::STATX_DONT_SYNC, StatxFlags::INO);
        let numbers = found.map(|it| (makedev(it.stx_dev_major, it.stx_dev_minor), it.stx_ino));
        numbers.or_else(|_| self.status().map(|it| (it.st_dev, it.st_ino)))
            == Ok((key.cache.device, key.inode))
    }

    fn file_system(self) -> Result<StatFs, Errno> {
        match self.descriptor() {
            Some(_) => fstatfs(self.0.start()),
            None => self.reach().and_then(fstatfs),
        }
    }

    /// A descriptor that only keeps the file. Closing it drops no lock.
    pub fn reach(self) -> Result<OwnedFd, Errno> {
        let flags = OFlags::PATH | OFlags::CLOEXEC;
        match self.descriptor() {
            Some(number) => open(format!("/proc/self/fd/{number}"), flags, Mode::empty()),
            None if self.0.path.is_empty() => open(c".", flags, Mode::empty()),
            None if self.1 => openat(self.0.start(), self.0.path, flags, Mode::empty()),
            None => openat(self.0.start(), self.0.path, flags | OFlags::NOFOLLOW, Mode::empty()),
        }
    }

    /// Its path from the root, without links.
    pub fn path(self) -> Option<CString> {
        let reached = self.reach().ok()?;
        rustix::fs::readlink(format!("/proc/self/fd/{}", reached.as_raw_fd()), Vec::new()).ok()
    }

    /// Has the kernel ask the server for the attributes. If a folder's have changed, it looks that folder's names up again.
    /// An error is left for the program's own call to meet.
    pub fn renew_attributes(self) {
        _ = statx(
            self.0.start(),
            self.0.path,
            self.flags() | AtFlags::STATX_FORCE_SYNC,
            StatxFlags::BASIC_STATS,
        );
    }

    /// Has the kernel look the name up again, as it must before it gives that to a new file. This call makes none, since a folder
    /// cannot be linked. Clients other than NFS's trust a name for a fixed time, whatever becomes of its folder.
    pub fn renew_name(self) {
        _ = linkat(rustix::fs::CWD, c"/", self.0.start(), self.0.path, AtFlags::empty());
    }

    /// Renews the attributes, and drops the pages of a regular file.
    ///
    /// Opening it is what nfs(5) names for that, and is all that some other clients heed. But it does not do: a server's times may
    /// be too coarse to show a change, and Linux keeps its pages for as long as the file is open for writing.
    pub fn renew(self) {
        let again = self.open_again();
        self.renew_attributes();
        drop_pages(again.as_ref().map_or(self.0.start(), AsFd::as_fd));
        again.into_iter().for_each(parked::close);
    }

    /// The same for a descriptor that has just been opened.
    pub fn renew_open(self) {
        self.renew_attributes();
        drop_pages(self.0.start());
    }

    /// For reading. It is to be closed by [`parked::close`].
    pub fn open_again(self) -> Result<OwnedFd, Errno> {
        let reached = self.reach()?;
        let link = format!("/proc/self/fd/{}", reached.as_raw_fd());
        let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
        parked::take_readable(Identity::of(reached.as_fd())?)
            .map_or_else(|| open(link, flags, Mode::empty()), Ok)
    }
}

/// The kernel passes over a page that is still being read ahead, and which may have left the server before the change. So this tries
/// again while any is left. One that is mapped stays for good, and is left to whoever [renews](super::drop_unmapped_pages) that mapping.
fn drop_pages(file: BorrowedFd) {
    let mut pause = PAUSES.start;
    while fadvise(file, 0, None, Advice::DontNeed).is_ok() && pause < PAUSES.end && has_clean_pages(file) {
        Deadline::after(pause).sleep();
        pause *= 2;
    }
}

/// False too if the kernel will not say, as before Linux 6.5.
fn has_clean_pages(file: BorrowedFd) -> bool {
    let (all, mut counts) = ([0_u64; 2], [0_u64; 5]);
    let arguments = [
        file.as_raw_fd() as usize,
        all.as_ptr().expose_provenance(),
        counts.as_mut_ptr().expose_provenance(),
    ];
    // SAFETY: they are a `cachestat_range` and a `cachestat`.
    let asked =
        unsafe { SystemCall::new(linux_raw_sys::general::__NR_cachestat.into(), arguments) }.make_raw();
    let [cached, dirty, in_writeback, ..] = counts;
    asked.is_ok() && cached > dirty + in_writeback
}
