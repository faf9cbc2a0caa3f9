//! Counts the threads of a rank that have made a call or taken a fault. One that has not may still store to a page that is present.

use super::inside::privately;
use rustix::fs::{Dir, Mode, OFlags, open, openat};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU8, AtomicU32};

static THREADS: AtomicU32 = AtomicU32::new(0);
static IS_RANK: AtomicBool = AtomicBool::new(false);
/// libc's word on whether the process has only ever had one thread. Before glibc 2.32 there is none.
static IS_SINGLE: AtomicPtr<AtomicU8> = AtomicPtr::new(std::ptr::null_mut());

/// For a rank: gives [`may_be_several`], and makes it ready for use.
pub(super) fn test_for_threads() -> fn() -> bool {
    // SAFETY: the name is a C string.
    let word = unsafe { libc::dlsym(libc::RTLD_DEFAULT, c"__libc_single_threaded".as_ptr()) };
    IS_SINGLE.store(word.cast(), SeqCst);
    IS_RANK.store(true, SeqCst);
    may_be_several
}

/// Whether this is a rank that may have other threads, counted or not. A fault's handler may ask.
pub fn may_be_several() -> bool {
    // SAFETY: it is null, or a byte of libc's that lasts.
    let has_had_threads = || unsafe { IS_SINGLE.load(SeqCst).as_ref() }.is_none_or(|it| it.load(SeqCst) == 0);
    are_several() || is_rank() && has_had_threads()
}

pub(super) fn is_rank() -> bool {
    IS_RANK.load(SeqCst)
}

/// Counts one more, and gives its number, from 1.
pub(super) fn add() -> u32 {
    THREADS.fetch_add(1, SeqCst) + 1
}

pub(super) fn are_several() -> bool {
    THREADS.load(SeqCst) > 1
}

/// Whether the process has another thread that does anything but wait for a futex with no deadline.
pub(super) fn may_another_go_on() -> bool {
    let flags = OFlags::RDONLY | OFlags::CLOEXEC;
    let look = || -> rustix::io::Result<bool> {
        let threads = open(c"/proc/self/task", flags, Mode::empty())?;
        let names = Dir::read_from(&threads)?.flatten();
        let is_parked = |id: u32| -> rustix::io::Result<bool> {
            let mut line = [0; 256];
            let length = rustix::io::read(
                openat(&threads, format!("{id}/syscall"), flags, Mode::empty())?,
                &mut line,
            )?;
            let mut words = str::from_utf8(&line[..length]).unwrap_or_default().split(' ');
            Ok(words.next().map(str::parse) == Some(Ok(libc::SYS_futex)) && words.nth(3) == Some("0x0"))
        };
        let ids = names.filter_map(|it| it.file_name().to_str().ok()?.parse().ok());
        // The caller is one.
        Ok(ids.filter(|&id| is_parked(id) != Ok(true)).nth(1).is_some())
    };
    privately(|| look().unwrap_or(true))
}
