//! Keeping a lost machine's last write out of the job's files. It may only be frozen or cut off, and no lease stops a call that has begun.
//!
//! Why it is safe. Such a call belongs to a [`Burst`] whose end the log lacks, and goes to an inode. So that file is replaced by a copy
//! before its old bytes are put back, and the call can only reach a file without a name. A new file is removed anyway.

use super::survey::Duty;
use super::users::Users;
use super::{birth_of, names, traits};
use lockclock_protocol::restart::Burst;
use lockclock_sys::warden::STASH_PREFIX;
use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

/// Whether a lost machine's write may yet reach this file.
pub fn is_exposed(duty: &Duty, users: &Users, path: &Path, now: &Metadata) -> bool {
    // Machines need not agree on the inodes of other kinds.
    let is_its = |it: &&Burst| {
        it.found.birth.may_be(birth_of(now)) || it.place.path() == path && !names::is_posix(path)
    };
    let is_over = |it: &Burst| it.place.disks == Some(duty.disks) && !users.may_have_writer(path);
    now.is_file() && !duty.in_flight.iter().filter(is_its).all(is_over)
}

/// A copy that is to take a file's place. Dropping this removes it, unless it has.
pub struct Replacement(PathBuf);

impl Replacement {
    /// Fails if anything but the inode would differ, or if another would go on with the old file.
    pub fn of(duty: &Duty, users: &Users, path: &Path, now: &Metadata) -> io::Result<Self> {
        let refuse = |why| Err(io::Error::other(why));
        if now.nlink() > 1 {
            return refuse("it has hard links");
        } else if duty.uncopied.contains_key(path) {
            return refuse("it is large and has been renamed");
        } else if users.has_other(path, now, false) || users.is_kept_open(now) {
            return refuse("another program has it open");
        }
        // An earlier attempt has used the same name, so its warden has nothing to rename if it wakes.
        let copy = Self(path.with_file_name(format!("{STASH_PREFIX}of-{:x}", now.ino())));
        match fs::remove_file(&copy.0) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => {}
        }
        let file = File::options().write(true).create_new(true).mode(0o600).open(&copy.0)?;
        let old = traits::read(path, now)?;
        std::os::unix::fs::fchown(&file, Some(now.uid()), Some(now.gid()))?;
        copy_with_holes(&File::options().read(true).custom_flags(libc::O_NOFOLLOW).open(path)?, &file)?;
        traits::restore(&copy.0, &old, false)?;
        file.sync_all().map(|()| copy)
    }

    pub fn take_place_of(&self, path: &Path) -> io::Result<()> {
        fs::rename(&self.0, path)
    }
}

impl Drop for Replacement {
    fn drop(&mut self) {
        super::stash::remove(self.0.exists().then_some(&self.0));
    }
}

fn copy_with_holes(from: &File, mut to: &File) -> io::Result<()> {
    let mut end = 0;
    loop {
        let start = match seek(from, SeekFrom::Data(end)) {
            Err(Errno::NXIO) => return to.set_len(from.metadata()?.len()),
            start => start?,
        };
        end = seek(from, SeekFrom::Hole(start))?;
        [from, to].into_iter().try_for_each(|it| seek(it, SeekFrom::Start(start)).map(drop))?;
        io::copy(&mut from.take(end - start), &mut to)?;
    }
}
