//! Fencing a silent machine's calls by name on a file server. Its client may send one at any later time, and looks at no lease.
//!
//! Why it is safe. A request of NFS names its directories by their handles, and the server refuses one that has been removed. So each
//! request that makes or frees one of the job's names has one end in a *gate*, a directory in the warden's [bin](super::stash). Going back
//! [closes](close) the gates before it looks at any file. From then on no such request can succeed.
//!
//! A worker makes a new file in a gate, and links it to its name. A warden renames a file into a gate, and from there to its new name, or
//! removes it there. The first step alone decides a race with another program. Whoever closes a gate takes the second step of any call
//! that it finds there, so that call has been made whole or not at all.

use super::caches;
use rustix::io::Errno;
use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::fs::{self, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

/// A gate is named by a number and the first of these. A file beside it, with the second, has the name of the folder that it serves.
const GATE: &str = "gate";
const LABEL: &str = "folder";
/// How the name of a [receipt](super::takings) ends once its call is sure to be made.
pub(super) const MADE: &str = "made";

/// What a gate is for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    /// New files, which must inherit there the group and the ACL that they would in their folder.
    Making,
    Taking,
}

/// A name, an inode, a mode and a group.
type Folder = (PathBuf, u64, u32, u32);

/// Those of one bin.
#[derive(Default)]
pub(super) struct Gates {
    all: BTreeMap<(Folder, Purpose), Option<PathBuf>>,
    /// Whether the file system has hard links, and shows them as one file. An object store does not, and would copy a file at each step.
    has_links: Option<bool>,
}

impl Gates {
    /// The log must have the bin, so that all of this is removed whoever dies.
    pub(super) fn of(&mut self, bin: &Path, folder: &Path, purpose: Purpose) -> Option<PathBuf> {
        let status = folder.metadata().ok().filter(|_| self.has_links != Some(false))?;
        let gate = bin.join(format!("{}.{GATE}", self.all.len()));
        let make = || {
            let label = gate.with_extension(LABEL);
            fs::write(&label, folder.as_os_str().as_bytes()).ok()?;
            self.has_links.get_or_insert_with(|| can_link(&label)).then_some(())?;
            let first = if purpose == Purpose::Making { birthplace(&gate, folder) } else { gate.clone() };
            fs::DirBuilder::new().mode(0o700).create(&first).ok()?;
            if first != gate && fs::rename(&first, &gate).is_err() {
                fs::remove_dir(&first)
                    .unwrap_or_else(|error| tracing::debug!(?first, "it goes with the bin: {error}"));
                return None;
            }
            Some(gate)
        };
        self.all
            .entry(((folder.into(), status.ino(), status.mode(), status.gid()), purpose))
            .or_insert_with(make)
            .clone()
    }
}

fn can_link(file: &Path) -> bool {
    let (other, inode) = (file.with_extension("link"), |it: &Path| it.metadata().ok().map(|it| it.ino()));
    fs::hard_link(file, &other).is_ok() && (inode(&other) == inode(file), fs::remove_file(&other)).0
}

/// The name that a gate has for a moment in its folder, so that it inherits from that.
fn birthplace(gate: &Path, folder: &Path) -> PathBuf {
    let bin = gate.parent().and_then(Path::file_name).expect("it is in a bin");
    folder.join(OsString::from_iter([bin, "-".as_ref(), gate.file_stem().expect("it has a number")]))
}

/// A rename or a removal, as its file's name in a gate tells it.
pub struct Passage {
    /// The number of its receipt, if going back must know whether it was made.
    pub receipt: Option<u64>,
    /// For a rename, the inode that it is to replace, or zero.
    pub replaces: Option<u64>,
    /// In the gate's folder: the new name, or else the one that is removed.
    pub name: OsString,
}

impl Passage {
    fn encode(&self) -> OsString {
        let [receipt, replaces] =
            [self.receipt, self.replaces].map(|it| it.map(|it| it.to_string()).unwrap_or_default());
        OsString::from_iter([format!("{receipt},{replaces},").as_ref(), &*self.name])
    }

    fn decode(entry: &OsStr) -> Option<Self> {
        let mut parts = entry.as_bytes().splitn(3, |&it| it == b',');
        let mut number = || Some(str::from_utf8(parts.next()?).ok()?.parse().ok());
        Some(Self { receipt: number()?, replaces: number()?, name: OsStr::from_bytes(parts.next()?).into() })
    }

    fn proof(&self, gate: &Path) -> Option<PathBuf> {
        self.receipt.map(|it| gate.with_file_name(format!("{it}.{MADE}")))
    }

    /// The second step. The proof comes first, since the file leaves no other trace.
    fn complete(&self, gate: &Path, folder: &Path) -> io::Result<()> {
        let (entry, proof) = (gate.join(self.encode()), self.proof(gate));
        proof.map_or(Ok(()), |it| unless(ErrorKind::AlreadyExists, fs::create_dir(it)))?;
        match self.replaces {
            Some(_) => fs::rename(entry, folder.join(&self.name)),
            None if entry.symlink_metadata()?.is_dir() => fs::remove_dir(entry),
            None => fs::remove_file(entry),
        }
    }

    /// Undoes the first step, unless something else has that name by now.
    fn take_back(&self, gate: &Path, from: &Path) -> io::Result<()> {
        let entry = gate.join(self.encode());
        let is_directory = entry.symlink_metadata()?.is_dir();
        self.proof(gate).map_or(Ok(()), |it| unless(ErrorKind::NotFound, fs::remove_dir(it)))?;
        if is_directory {
            fs::rename(entry, from)
        } else {
            fs::hard_link(&entry, from).and_then(|()| fs::remove_file(entry))
        }
    }

    /// Makes the call on a `file` that is now at `from`. Nothing, if that has changed nothing: a plain call is then to give the error.
    pub fn make(
        &self,
        from: &Path,
        file: &Metadata,
        gate: &Path,
        folder: &Path,
    ) -> Option<Result<(), Errno>> {
        let (entry, is_at) = (gate.join(self.encode()), |it: &Path| {
            it.symlink_metadata().is_ok_and(|it| it.ino() == file.ino())
        });
        // A request that has been sent twice may fail, though it was carried out.
        if fs::rename(from, &entry).is_err() && !is_at(&entry) {
            return None;
        }
        let Err(error) = self.complete(gate, folder) else { return Some(Ok(())) };
        caches::renew([&*entry, from]);
        if entry.symlink_metadata().is_err_and(|it| it.kind() == ErrorKind::NotFound) {
            // The gate has been closed meanwhile, as it is when the job can no longer go back.
            return (!is_at(from)).then_some(Ok(()));
        }
        tracing::debug!(?entry, "it is put back: {error}");
        self.take_back(gate, from).err().map(|_| Err(Errno::IO))
    }

    /// For whoever finds it in a gate. A rename replaces only what it had found, or a file that `is_jobs`.
    fn settle(&self, gate: &Path, folder: &Path, is_jobs: &dyn Fn(u64) -> bool) -> io::Result<()> {
        let (entry, path) = (gate.join(self.encode()), folder.join(&self.name));
        caches::renew([&*path]);
        let is_in_the_way =
            |it: Metadata| self.replaces.is_some_and(|old| old != it.ino()) && !is_jobs(it.ino());
        let outcome = match path.symlink_metadata().is_ok_and(is_in_the_way) {
            true => Err(ErrorKind::AlreadyExists.into()),
            false => self.complete(gate, folder),
        };
        let Err(error) = outcome else { return Ok(()) };
        caches::renew([&*entry]);
        match self.replaces {
            // Another machine has been quicker.
            _ if entry.symlink_metadata().is_err_and(|it| is_gone(&it)) => Ok(()),
            None if error.kind() == ErrorKind::DirectoryNotEmpty => self.take_back(gate, &path),
            _ => Err(io::Error::new(
                error.kind(),
                format!("{} was on its way to {}: {error}", entry.display(), path.display()),
            )),
        }
    }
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

/// Completes the calls that are under way in a bin's gates, and removes those. Other machines may be doing the same.
pub fn close(bin: &Path, owner: Owner, is_jobs: &dyn Fn(u64) -> bool) -> io::Result<()> {
    caches::renew([bin]);
    // Once another machine has removed it, any user may put a link in its place.
    if !bin.symlink_metadata().is_ok_and(|it| it.is_dir() && !bin.is_symlink()) {
        return Ok(());
    }
    let close_all = || {
        let names = fs::read_dir(bin)?.map(|it| Ok(it?.path())).collect::<io::Result<Vec<_>>>()?;
        let mut labels = names.iter().filter(|it| it.extension() == Some(LABEL.as_ref()));
        labels.try_for_each(|label| unless_gone(close_one(label, owner, is_jobs)))
    };
    unless_gone(close_all())
}

fn close_one(label: &Path, owner: Owner, is_jobs: &dyn Fn(u64) -> bool) -> io::Result<()> {
    let (gate, folder) = (label.with_extension(GATE), PathBuf::from(OsString::from_vec(fs::read(label)?)));
    let first = birthplace(&gate, &folder);
    caches::renew([&*first]);
    // Nobody uses it under that name, so it is empty.
    fs::remove_dir(&first).unwrap_or_else(|error| tracing::trace!(?first, "it has left: {error}"));
    caches::renew([&*gate]);
    for entry in fs::read_dir(&gate)? {
        let (name, path) = entry.map(|it| (it.file_name(), it.path()))?;
        match Passage::decode(&name) {
            // Only its own absence may be taken for another machine's work, and not that of its folder.
            Some(passage) => passage.settle(&gate, &folder, is_jobs).map_err(io::Error::other)?,
            None if owner == Owner::Living && name.as_bytes().starts_with(b".") => {}
            None => unless_gone(fs::remove_file(path))?,
        }
    }
    let outcome = fs::remove_dir(&gate);
    if owner == Owner::Living { unless(ErrorKind::DirectoryNotEmpty, outcome) } else { outcome }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A bin, its gate, and a folder with a file called "draft".
    fn stage() -> (tempfile::TempDir, [PathBuf; 3]) {
        let top = tempfile::tempdir().unwrap();
        let [bin, folder] = ["bin", "shots"].map(|it| top.path().join(it));
        [&bin, &folder].into_iter().try_for_each(fs::create_dir).unwrap();
        fs::write(folder.join("draft"), "shot").unwrap();
        let gate = Gates::default().of(&bin, &folder, Purpose::Making).unwrap();
        (top, [bin, gate, folder])
    }

    fn names(folder: &Path) -> Vec<OsString> {
        let mut all = Vec::from_iter(folder.read_dir().unwrap().map(|it| it.unwrap().file_name()));
        all.sort();
        all
    }

    fn rename() -> Passage {
        Passage { receipt: Some(7), replaces: Some(0), name: "a,b".into() }
    }

    #[test]
    fn a_call_that_is_found_in_a_gate_is_completed_and_proved() {
        for (passage, left) in [(rename(), &["a,b"][..]), (Passage { replaces: None, ..rename() }, &[])] {
            let (_top, [bin, gate, folder]) = stage();
            fs::rename(folder.join("draft"), gate.join(passage.encode())).unwrap();
            close(&bin, Owner::Lost, &|_| false).unwrap();
            assert_eq!(names(&folder), left);
            assert_eq!(names(&bin), ["0.folder", "7.made"]);
        }
    }

    #[test]
    fn none_passes_a_closed_gate() {
        let (_top, [bin, gate, folder]) = stage();
        let draft = folder.join("draft");
        close(&bin, Owner::Lost, &|_| false).unwrap();
        assert_eq!(rename().make(&draft, &draft.metadata().unwrap(), &gate, &folder), None);
        assert_eq!((names(&folder), names(&bin)), (vec!["draft".into()], vec!["0.folder".into()]));
    }

    #[test]
    fn one_whose_second_step_fails_leaves_no_trace() {
        let (_top, [bin, gate, folder]) = stage();
        let draft = folder.join("draft");
        fs::create_dir(folder.join("a,b")).unwrap();
        assert_eq!(rename().make(&draft, &draft.metadata().unwrap(), &gate, &folder), None);
        assert_eq!(names(&folder), ["a,b", "draft"]);
        assert!(names(&gate).is_empty() && names(&bin) == ["0.folder", "0.gate"]);
    }

    #[test]
    fn neither_another_programs_file_nor_the_one_on_its_way_is_lost() {
        let (_top, [bin, gate, folder]) = stage();
        fs::rename(folder.join("draft"), gate.join(rename().encode())).unwrap();
        fs::write(folder.join("a,b"), "rival's").unwrap();
        assert!(close(&bin, Owner::Lost, &|_| false).is_err());
        super::super::stash::remove([&bin]);
        assert_eq!(fs::read_to_string(folder.join("a,b")).unwrap(), "rival's");
        close(&bin, Owner::Lost, &|_| true).unwrap();
        assert_eq!(fs::read_to_string(folder.join("a,b")).unwrap(), "shot");
    }
}
