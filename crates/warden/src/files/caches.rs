//! A file server's client trusts what it knows of a name or a file for up to a minute, though another machine has changed that.
//! The undo log must have, and going back must act on, what the server has.

use super::names::is_local;
use rustix::fs::{Advice, AtFlags, CWD, FileType, Mode, OFlags, StatxFlags, fadvise, open, statx};
use std::collections::BTreeSet;
use std::path::Path;

/// Has this machine ask the server again about these names. An error is left for whatever uses them next.
pub fn renew<'a>(paths: impl IntoIterator<Item = &'a Path>) {
    let paths =
        paths.into_iter().filter(|it| !is_local(it) && !it.starts_with("/proc") && !it.starts_with("/dev"));
    // A directory comes first. If it has changed, the names in it are looked up again.
    for path in BTreeSet::from_iter(paths.flat_map(|it| it.ancestors().take(2))) {
        let ask = || {
            statx(CWD, path, AtFlags::SYMLINK_NOFOLLOW | AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS)
        };
        // Some clients heed only an `open`. Linux keeps a file's pages for as long as it is open for writing.
        if ask().is_ok_and(|it| FileType::from_raw_mode(it.stx_mode.into()).is_file())
            && let Ok(file) = open(path, OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())
        {
            _ = (fadvise(file, 0, None, Advice::DontNeed), ask());
        }
    }
}
