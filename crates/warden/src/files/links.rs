//! The symbolic links that the job has followed or read. Going back would follow them again, so they must lead where they did.

use super::own::Own;
use super::versions::stamp_of;
use lockclock_protocol::restart::{Peer, Record, Seen, UndoLog};
use lockclock_sys::warden::{is_installed, is_systems};
use std::ffi::OsString;
use std::fs;
use std::io::ErrorKind;
use std::path::{Component, Path, PathBuf};

/// Linux follows no more.
pub(super) const MAX_LINKS: usize = 40;

/// How an absolute name is resolved. What is missing on the way counts as a directory.
#[derive(Default)]
pub struct Way {
    /// Each name that it passes or ends at, without links.
    pub names: Vec<PathBuf>,
    /// The symbolic links among those, each with what it says.
    pub links: Vec<(OsString, OsString)>,
    pub end: PathBuf,
}

impl Way {
    pub fn of(path: &Path) -> Self {
        let mut way = Self::default();
        way.walk(path);
        way
    }

    /// The same for a call that does not follow a link at the end.
    pub fn to_name(path: &Path) -> Self {
        let Some((folder, name)) = path.parent().zip(path.file_name()) else { return Self::of(path) };
        let mut way = Self::of(folder);
        way.end.push(name);
        way.names.push(way.end.clone());
        way
    }

    fn walk(&mut self, path: &Path) {
        for part in path.components() {
            match part {
                Component::CurDir => continue,
                Component::ParentDir => _ = self.end.pop(),
                part => self.end.push(part),
            }
            self.names.push(self.end.clone());
            if self.links.len() < MAX_LINKS
                && let Ok(text) = fs::read_link(&self.end)
            {
                self.links.push((self.end.clone().into(), text.clone().into()));
                self.end.pop();
                self.walk(&text);
            }
        }
    }
}

/// The symbolic links that an absolute name leads through, each with what it says.
pub fn links_of(path: &Path) -> Vec<(OsString, OsString)> {
    Way::of(path).links
}

/// Whether a link that had this text no longer leads to the same.
fn is_turned(link: &Path, text: &Path) -> bool {
    match fs::read_link(link) {
        Ok(now) if now == text => false,
        // The program has closed a directory on the way.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => false,
        // The folder itself may have been moved into the link's place.
        Err(error)
            if error.kind() == ErrorKind::InvalidInput
                && link.is_dir()
                && !link.with_file_name(text).exists() =>
        {
            false
        }
        _ => !link
            .canonicalize()
            .is_ok_and(|now| link.with_file_name(text).canonicalize().is_ok_and(|then| now == then)),
    }
}

/// Fails if another program has turned such a link. One on the way to a mere input is judged with that input.
pub fn check_links(log: &UndoLog, me: Peer, members: &[Peer]) -> Result<(), String> {
    let own = Own::of(log);
    let check = |disks: Option<u64>, link: &Path, text: &OsString, seen: Seen| {
        let is_lost = members.iter().all(|it| disks.is_some_and(|disks| disks != it.disks));
        // Machines may have links of their own under one name, but a new one shows that the lost machine had shared it.
        let is_new =
            || fs::symlink_metadata(link).is_ok_and(|it| it.is_symlink() && stamp_of(&it).1 > seen.time);
        let is_here =
            disks.is_none_or(|disks| disks == me.disks) || is_lost && !is_installed(link) && is_new();
        if is_here && !is_systems(link) && is_turned(link, text.as_ref()) && !own.has_name(link) {
            return Err(format!(
                "the link {} has changed since the program followed it to {}, and would be followed again; the files are left as they are",
                link.display(),
                text.display()
            ));
        }
        Ok(())
    };
    log.records().try_for_each(|record| match record {
        Record::Link(place, text, seen) => check(place.disks, place.path(), text, *seen),
        Record::Read(it) if own.has_logged(it.target.as_ref()) => {
            it.links.iter().try_for_each(|(link, text)| check(it.place.disks, link.as_ref(), text, it.seen))
        }
        _ => Ok(()),
    })
}
