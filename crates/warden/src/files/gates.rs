//! Fencing a silent machine's late creations on a file server. Its client may send one at any later time, and looks at no lease.
//!
//! Why it is safe. A request of NFS names its files and directories by their handles, and the server refuses one that has been removed.
//! A worker makes a new file in a *gate*, a directory in the warden's [bin](super::stash), and links it to its name. Going back
//! [closes](close) the gates before it looks at any file. From then on neither request can succeed.
//!
//! Only the link changes one of the job's names, so the call is as atomic as a native one. A rename or a removal has no gate, since
//! it would free its old name before its outcome is sure (journal 3263).

use super::caches;
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

/// A gate is named by a number and the first of these. A file beside it, with the second, has the name of the folder that it serves.
const GATE: &str = "gate";
const LABEL: &str = "folder";

/// A name, an inode, a mode and a group.
type Folder = (PathBuf, u64, u32, u32);

/// Those of one bin.
#[derive(Default)]
pub(super) struct Gates {
    all: BTreeMap<Folder, Option<PathBuf>>,
    /// Whether the file system has hard links, and shows them as one file. An object store does not.
    has_links: Option<bool>,
}

impl Gates {
    /// The log must have the bin, so that all of this is removed whoever dies.
    pub(super) fn of(&mut self, bin: &Path, folder: &Path) -> Option<PathBuf> {
        let status = folder.metadata().ok().filter(|_| self.has_links != Some(false))?;
        let gate = bin.join(format!("{}.{GATE}", self.all.len()));
        let make = || {
            let label = gate.with_extension(LABEL);
            fs::write(&label, folder.as_os_str().as_bytes()).ok()?;
            self.has_links.get_or_insert_with(|| can_link(&label)).then_some(())?;
            let first = birthplace(&gate, folder);
            fs::DirBuilder::new().mode(0o700).create(&first).ok()?;
            if fs::rename(&first, &gate).is_err() {
                fs::remove_dir(&first)
                    .unwrap_or_else(|error| tracing::debug!(?first, "it goes with the bin: {error}"));
                return None;
            }
            Some(gate)
        };
        self.all
            .entry((folder.into(), status.ino(), status.mode(), status.gid()))
            .or_insert_with(make)
            .clone()
    }
}

fn can_link(file: &Path) -> bool {
    let (other, inode) = (file.with_extension("link"), |it: &Path| it.metadata().ok().map(|it| it.ino()));
    fs::hard_link(file, &other).is_ok() && (inode(&other) == inode(file), fs::remove_file(&other)).0
}

/// The name that a gate has for a moment in its folder, so that new files inherit that one's group and ACL.
fn birthplace(gate: &Path, folder: &Path) -> PathBuf {
    let bin = gate.parent().and_then(Path::file_name).expect("it is in a bin");
    folder.join(OsString::from_iter([bin, "-".as_ref(), gate.file_stem().expect("it has a number")]))
}

fn unless(kind: ErrorKind, outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == kind { Ok(()) } else { Err(error) })
}

fn is_gone(error: &io::Error) -> bool {
    [ErrorKind::NotFound, ErrorKind::StaleNetworkFileHandle].contains(&error.kind())
}

fn unless_gone(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if is_gone(&error) { Ok(()) } else { Err(error) })
}

/// Whose gates are closed.
#[derive(Clone, Copy, PartialEq)]
pub enum Owner {
    /// A client gives a hidden name to a removed file that is still open. That stays, and its gate with it.
    Living,
    Lost,
}

/// Empties a bin's gates, and removes them. Other machines may be doing the same.
pub fn close(bin: &Path, owner: Owner) -> io::Result<()> {
    caches::renew([bin]);
    // Once another machine has removed it, any user may put a link in its place.
    if !bin.symlink_metadata().is_ok_and(|it| it.is_dir() && !bin.is_symlink()) {
        return Ok(());
    }
    let close_all = || {
        let names = fs::read_dir(bin)?.map(|it| Ok(it?.path())).collect::<io::Result<Vec<_>>>()?;
        let mut labels = names.iter().filter(|it| it.extension() == Some(LABEL.as_ref()));
        labels.try_for_each(|label| unless_gone(close_one(label, owner)))
    };
    unless_gone(close_all())
}

fn close_one(label: &Path, owner: Owner) -> io::Result<()> {
    let (gate, folder) = (label.with_extension(GATE), PathBuf::from(OsString::from_vec(fs::read(label)?)));
    let first = birthplace(&gate, &folder);
    caches::renew([&*first]);
    // Nobody uses it under that name, so it is empty.
    fs::remove_dir(&first).unwrap_or_else(|error| tracing::trace!(?first, "it has left: {error}"));
    caches::renew([&*gate]);
    for entry in fs::read_dir(&gate)? {
        let (name, path) = entry.map(|it| (it.file_name(), it.path()))?;
        if owner == Owner::Lost || !name.as_bytes().starts_with(b".") {
            unless_gone(fs::remove_file(path))?;
        }
    }
    let outcome = fs::remove_dir(&gate);
    if owner == Owner::Living { unless(ErrorKind::DirectoryNotEmpty, outcome) } else { outcome }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn closing_removes_a_gate_with_its_drafts_and_leaves_what_was_linked() {
        let top = tempfile::tempdir().unwrap();
        let [bin, folder] = ["bin", "shots"].map(|it| top.path().join(it));
        [&bin, &folder].into_iter().try_for_each(fs::create_dir).unwrap();
        let gate = Gates::default().of(&bin, &folder).unwrap();
        fs::write(gate.join("draft"), "shot").unwrap();
        fs::hard_link(gate.join("draft"), folder.join("shot")).unwrap();
        close(&bin, Owner::Lost).unwrap();
        assert!(!gate.exists());
        assert_eq!(folder.read_dir().unwrap().count(), 1);
        assert_eq!(folder.join("shot").metadata().unwrap().nlink(), 1);
    }
}
