//! What a call that makes, removes or renames a name must do for that name's folder.

use super::caches::Subject;
use super::messages::{Cache, Key, Message};
use super::names;
use super::post::{IS_OVER, send_to_manager};
use crate::base::file_systems::known_kind;
use crate::base::signature::Name;
use lockclock::runtime::Deadline;
use rustc_hash::FxBuildHasher;
use rustix::fs::{AtFlags, CWD, Stat, Timespec, Timestamps, UTIME_NOW, stat, utimensat};
use rustix::io::Errno;
use std::ffi::{CStr, CString};
use std::hash::BuildHasher;
use std::time::Duration;

const PAUSE_BETWEEN_TOUCHES: Duration = Duration::from_millis(2);

/// A name that a call is about to change.
pub struct Change {
    folder: CString,
    /// Its whole path, if it may lose its file.
    loser: Option<CString>,
    before: Stat,
    cache: Cache,
}

impl Change {
    /// `None` unless each machine has a cache of its folder.
    pub fn begin(name: Name, may_lose_file: bool) -> Option<Self> {
        let path = name.path.to_bytes();
        let path = &path[..=path.iter().rposition(|&byte| byte != b'/')?];
        let (parent, last) =
            path.split_at(path.iter().rposition(|&byte| byte == b'/').map_or(0, |at| at + 1));
        let parent = CString::new([parent, b"."].concat()).ok()?;
        let subject = Subject(Name { path: &parent, ..name }, true);
        let (cache, folder) = (subject.find()?.key?.cache, subject.path()?);
        let loser =
            may_lose_file.then(|| CString::new([folder.to_bytes(), b"/", last].concat()).ok()).flatten();
        let change = Self { folder, loser, before: subject.status().ok()?, cache };
        change.report_loser();
        Some(change)
    }

    fn report(&self, message: Message) {
        if !IS_OVER.get() {
            send_to_manager(Key { inode: names::INODE, cache: self.cache }, message);
        }
    }

    fn report_loser(&self) {
        self.loser.iter().for_each(|path| self.report(Message::Unnamed(path.clone())));
    }

    /// To follow the call, and to come before the change is [announced](names::announce).
    pub fn report_made(&self) {
        self.report_loser();
        self.report(Message::Changed(self.folder.clone()));
    }

    /// To follow that. NFS's client trusts what it knows of a folder while the server gives that the same time, and a server may do
    /// so for two changes. Only the first since another machine may have looked can be mistaken for none.
    pub fn set_apart(&self) {
        if known_kind(self.cache.device) == Some(libc::NFS_SUPER_MAGIC) {
            let key =
                Key { inode: FxBuildHasher.hash_one((self.before.st_ino, "set apart")), cache: self.cache };
            // If it cannot be touched, it has been removed.
            names::once_per_change(key, || {
                touch_until_changed(&self.folder, &self.before).unwrap_or_default()
            });
        }
    }
}

fn touch_until_changed(folder: &CStr, before: &Stat) -> Result<(), Errno> {
    let changed = |status: &Stat| (status.st_ctime, status.st_ctime_nsec);
    let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
    while changed(&stat(folder)?) == changed(before) {
        Deadline::after(PAUSE_BETWEEN_TOUCHES).sleep();
        utimensat(CWD, folder, &Timestamps { last_access: now, last_modification: now }, AtFlags::empty())?;
    }
    Ok(())
}
