//! Whose files going back may use.
//!
//! In a folder that users share, another may take a name that the job has freed, at any moment. Old bytes must not be
//! written into that user's file, nor old files be made in that user's directory.

use lockclock_protocol::restart::{Record, Was};
use std::collections::BTreeSet;
use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// The users that the log knows.
#[derive(Default)]
pub struct Owners<'a> {
    /// The job's.
    user: u32,
    /// Who had each name, and who had each inode, which a rename may have brought under another name.
    names: BTreeSet<(&'a Path, u32)>,
    inodes: BTreeSet<(u64, u32)>,
}

impl<'a> Owners<'a> {
    pub fn of(records: &'a [Record]) -> Self {
        let mut owners = Self { user: rustix::process::geteuid().as_raw(), ..Self::default() };
        for record in records {
            if let Record::Name(place, Was::File(_, traits) | Was::Directory(traits)) = record {
                owners.names.insert((place.path(), traits.owner.0));
                owners.inodes.insert((traits.inode, traits.owner.0));
            }
        }
        owners
    }

    /// Whether what is `now` under a name belongs to a user who never had it.
    pub fn is_strangers(&self, path: &Path, now: &Metadata) -> bool {
        now.uid() != self.user
            && !self.names.contains(&(path, now.uid()))
            && !self.inodes.contains(&(now.ino(), now.uid()))
    }

    /// Fails if it does.
    pub fn check(&self, path: &Path, now: &Metadata) -> io::Result<()> {
        match self.is_strangers(path, now) {
            true => Err(io::Error::other(format!("another user has taken the name {}", path.display()))),
            false => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockclock_protocol::restart::{Place, Traits};

    #[test]
    fn only_a_user_who_had_the_name_or_the_file_is_no_stranger() {
        let now = tempfile::tempfile().unwrap().metadata().unwrap();
        let (its, other) = (now.uid(), now.uid() + 1);
        let is_strangers = |user, name: &str, inode, owner| {
            let traits = Traits { inode, owner: (owner, 0), ..Traits::default() };
            let records = [Record::Name(Place { disks: None, path: name.into() }, Was::File(0, traits))];
            Owners { user, ..Owners::of(&records) }.is_strangers(Path::new("/notes"), &now)
        };
        // The inode of a file that has been removed is often given to the next.
        assert!(is_strangers(other, "/notes", now.ino(), other));
        assert!(is_strangers(other, "/letter", now.ino() + 1, its));
        assert!(!is_strangers(its, "/notes", now.ino() + 1, other));
        assert!(!is_strangers(other, "/notes", now.ino() + 1, its));
        assert!(!is_strangers(other, "/letter", now.ino(), its));
    }
}
