//! Keeping a lost machine's last write or change of mode out of the job's files. It may only be [silent](super::silence).
//!
//! Why it is safe. Such a call belongs to a [`Burst`] whose end the log lacks, and goes to an inode. So that file is replaced by a copy
//! before its old bytes are put back, and the call can only reach a file without a name. A new file is removed anyway. If a file
//! cannot be replaced, and the machine is not known to be dead, the job stops. It need not if the tally has the end of each call: one is
//! entered before its lease is looked at, so no other can begin.

use super::guards::Wanted;
use super::survey::Duty;
use super::tallies::Tally;
use super::users::Users;
use super::{TRUST_VARIABLE, birth_of, look, names, room, traits};
use lockclock_protocol::restart::{Burst, UndoLog, Was};
use lockclock_sys::warden::STASH_PREFIX;
use rustix::fs::{Access, SeekFrom, access, seek};
use rustix::io::Errno;
use std::collections::BTreeSet;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

/// Who may yet change a file.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Threat {
    /// A dead worker, whose kernel may still be sending its last write.
    Dead,
    /// A silent machine, at any time.
    Silent,
}

/// The worst, if a lost machine's call may yet reach this file.
pub fn threat_to(duty: &Duty, users: &Users, path: &Path, now: &Metadata) -> Option<Threat> {
    // Machines need not agree on the inodes of other kinds.
    let is_its = |it: &&Burst| {
        it.found.birth.may_be(birth_of(now)) || it.place.path() == path && !names::is_posix(path)
    };
    let is_over =
        |it: &Burst| it.writes && it.place.disks == Some(duty.disks) && !users.may_have_writer(path);
    let threat = |it: &Burst| if duty.silent.contains(&it.id) { Threat::Silent } else { Threat::Dead };
    duty.in_flight.iter().filter(is_its).filter(|it| now.is_file() && !is_over(it)).map(threat).max()
}

pub fn refusal(path: &Path, why: impl std::fmt::Display) -> String {
    format!(
        "a machine has fallen silent as it changed {}, and may yet finish that call; the file cannot be replaced by a copy, since {why}. \
         If that machine is down, set {TRUST_VARIABLE}=1",
        path.display()
    )
}

/// Fails if a silent machine may yet change an older file that cannot be replaced. It cannot if its lock on that has been waited for.
pub fn check(duty: &mut Duty, log: &UndoLog, is_own: &dyn Fn(u32) -> bool) -> Result<(), String> {
    if duty.silent.is_empty() {
        return Ok(());
    }
    let is_whole = |it: &Tally| it.missing.is_none() && it.cut_short.is_none();
    if let Some(tally) = Tally::read(&duty.records, duty.is_resumed).ok().filter(is_whole) {
        duty.silent
            .retain(|burst| tally.deeds.get(burst).is_none_or(|all| all.iter().any(|it| it.end.is_none())));
    }
    let (earliest, awaited, users) = (duty.earliest(), Wanted::of(log), Users::new(log, is_own));
    let inode = |was: &&Was| if let Was::File(_, traits) = was { Some(traits.inode) } else { None };
    let older = BTreeSet::from_iter(earliest.values().filter_map(inode));
    for (&path, was) in earliest.iter().filter(|it| !awaited.has(&duty.wings.public(it.0))) {
        if let Ok(Some(now)) = look(path)
            && (older.contains(&now.ino()) || matches!(was, Was::File(..)) && !names::is_posix(path))
            && threat_to(duty, &users, path, &now) == Some(Threat::Silent)
            && let Some(why) = obstacle(duty, &users, path, &now).or_else(|| lack(path, &now))
        {
            return Err(refusal(path, why));
        }
    }
    Ok(())
}

/// Why another program would go on with the old file, or the log lose track of it.
fn obstacle(duty: &Duty, users: &Users, path: &Path, now: &Metadata) -> Option<&'static str> {
    if now.nlink() > 1 {
        Some("it has hard links")
    } else if duty.uncopied.values().any(|it| it.is_at(path)) {
        Some("it is large and has been renamed")
    } else {
        (users.has_other(path, now, false) || users.is_kept_open(now))
            .then_some("another program has it open")
    }
}

/// Why making the copy would fail. Going back opens a folder of the user's own that has been closed.
fn lack(path: &Path, now: &Metadata) -> Option<&'static str> {
    let (folder, user) = (path.parent()?, rustix::process::geteuid());
    let is_own = |it: &Metadata| user.is_root() || it.uid() == user.as_raw();
    if !is_own(now)
        || access(folder, Access::WRITE_OK).is_err() && !folder.metadata().is_ok_and(|it| is_own(&it))
    {
        Some("it or its folder is another user's")
    } else {
        (!room::has_room(folder, now.blocks() * room::BLOCK_BYTES).unwrap_or(false))
            .then_some("its disk has no room")
    }
}

/// A copy that is to take a file's place. Dropping this removes it, unless it has.
pub struct Replacement(PathBuf);

impl Replacement {
    /// Fails if anything but the inode would differ, or if another would go on with the old file.
    pub fn of(duty: &Duty, users: &Users, path: &Path, now: &Metadata) -> io::Result<Self> {
        if let Some(why) = obstacle(duty, users, path, now) {
            return Err(io::Error::other(why));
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
