//! Where the old bytes of large files are kept, since every member would need the memory for them.
//!
//! Why it is safe. A stash is on its files' own file system, so whoever can put those back can read it. It is written, and
//! synced if another machine or a power cut could tell, before the records that refer to it are logged. Going back begins only
//! if all those bytes have their checksums. It is removed once a checkpoint has made its interval void.
//!
//! A *bin* is a private directory that is placed and removed in the same way. Calls by name [go through it](super::takings).

use super::FIRST_DIRECTORY;
use super::gates::{self, Gates, Owner};
use super::names::{is_local, takes_late_writes};
use lockclock_protocol::restart::{OldBytes, Record};
use lockclock_sys::warden::STASH_PREFIX;
use rustix::fs::{AtFlags, Dir, Mode, OFlags, unlinkat};
use rustix::io::Errno;
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use tracing::debug;

/// The most bytes under one record. Going back reads them at once.
pub(super) const MAX_RUN_BYTES: u64 = 8 << 20;

/// A stash gives way to the program when their disk has less than this to spare.
const SPARE_BYTES: u64 = 32 << 20;

/// One machine's, in one interval.
#[derive(Default)]
pub struct Stashes {
    /// The job's `--data`. With that they must outlast a power cut.
    pub data: Option<PathBuf>,
    /// Whether the other machines have their own. A job may then be resumed without this one, so it must hold no only copy.
    pub is_data_private: bool,
    by_device: BTreeMap<u64, Stash>,
    /// The bin of each device, if it can have one.
    bins: BTreeMap<u64, Option<Bin>>,
    /// Those that have been made since the last [`Self::take_new`].
    new: Vec<PathBuf>,
}

struct Stash {
    path: PathBuf,
    file: File,
    length: u64,
    synced: u64,
}

pub struct Bin {
    path: PathBuf,
    /// How many have been given out.
    names: u64,
    gates: Gates,
}

impl Bin {
    pub fn free_name(&mut self) -> PathBuf {
        self.names += 1;
        self.path.join(self.names.to_string())
    }

    /// A name for the root that leads through it.
    pub fn way(&self) -> std::ffi::OsString {
        self.path.join("../".repeat(self.path.iter().count() - 1)).into()
    }
}

pub(super) fn new_name() -> String {
    format!("{STASH_PREFIX}{:016x}", u64::from_le_bytes(lockclock_node::seal::random()))
}

impl Stash {
    fn create(device: u64, original: &Path, data: Option<&Path>) -> io::Result<Self> {
        let name = new_name();
        let directories = data.into_iter().chain(hiding_places(original, FIRST_DIRECTORY.as_deref()));
        let create = |directory: &Path| {
            let path = directory.join(&name);
            let file = File::options().write(true).create_new(true).mode(0o600).open(&path).ok()?;
            Some(Self { path, file, length: 0, synced: 0 })
        };
        let found =
            directories.filter(|it| it.metadata().is_ok_and(|it| it.dev() == device)).find_map(create);
        found.ok_or_else(|| ErrorKind::PermissionDenied.into())
    }
}

/// The directories above a file and above the job's `own`. Those come first that the program and its children are least likely to
/// list, rename or remove.
pub(super) fn hiding_places<'a>(original: &'a Path, own: Option<&'a Path>) -> Vec<&'a Path> {
    let mut all = Vec::from_iter(original.parent().into_iter().chain(own).flat_map(Path::ancestors));
    all.sort_by_key(|it| {
        (is_used(it, original, own), it.parent().is_none(), !original.starts_with(it), it.iter().count())
    });
    all
}

fn is_used(directory: &Path, original: &Path, own: Option<&Path>) -> bool {
    original.parent() == Some(directory) || own.is_some_and(|own| directory.starts_with(own))
}

fn free_beside(file: &File) -> io::Result<u64> {
    let disk = rustix::fs::fstatvfs(file)?;
    Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
}

impl Stashes {
    /// The best place for what going back will need.
    pub fn home(&self) -> Option<&Path> {
        self.data.as_deref().filter(|_| !self.is_data_private)
    }

    /// If a write of so many bytes to this file might fail for the room that a stash takes, empties that and says so.
    pub fn give_way(&mut self, file: &Path, bytes: u64) -> io::Result<bool> {
        if self.by_device.is_empty() {
            return Ok(false);
        }
        let device = file.metadata()?.dev();
        match self.by_device.get(&device) {
            Some(stash) if free_beside(&stash.file)? < bytes.saturating_add(SPARE_BYTES) => {
                stash.file.set_len(0)?;
                Ok(self.by_device.remove(&device).is_some())
            }
            _ => Ok(false),
        }
    }

    /// Keeps some bytes of a file. If they can be added to the `earlier` bytes that they follow, it gives nothing.
    pub fn keep(
        &mut self,
        original: &Path,
        bytes: &[u8],
        earlier: Option<&mut OldBytes>,
    ) -> io::Result<Option<OldBytes>> {
        let device = original.parent().unwrap_or(original).metadata()?.dev();
        let home = self.home().map(PathBuf::from);
        let Stash { path, file, length, .. } = match self.by_device.entry(device) {
            Entry::Occupied(stash) => stash.into_mut(),
            Entry::Vacant(place) => {
                let stash = Stash::create(device, original, home.as_deref())?;
                self.new.push(stash.path.clone());
                place.insert(stash)
            }
        };
        let new = *length..*length + bytes.len() as u64;
        if new.start.div_ceil(MAX_RUN_BYTES) < new.end.div_ceil(MAX_RUN_BYTES) {
            // The program must still have room for what replaces these bytes.
            if free_beside(file)? < new.end + 2 * SPARE_BYTES {
                return Err(ErrorKind::StorageFull.into());
            }
        }
        file.write_all_at(bytes, new.start)?;
        *length = new.end;
        Ok(match earlier {
            Some(OldBytes::Stashed { stash, range, checksum })
                if stash == path && range.end == new.start && new.end - range.start <= MAX_RUN_BYTES =>
            {
                let mut hasher = crc32fast::Hasher::new_with_initial(*checksum);
                hasher.update(bytes);
                (range.end, *checksum) = (new.end, hasher.finalize());
                None
            }
            _ => Some(OldBytes::Stashed {
                stash: path.clone().into(),
                range: new,
                checksum: crc32fast::hash(bytes),
            }),
        })
    }

    /// This warden's bin on the device of this name's folder. If it is new, that is added to the `records`. None lies where programs may be looking for
    /// tasks, but as the last resort on a file server, where the job could otherwise not outlive a machine.
    pub fn bin(&mut self, original: &Path, warden: u64, records: &mut Vec<Record>) -> Option<&mut Bin> {
        let (own, device) = (FIRST_DIRECTORY.as_deref(), original.parent()?.metadata().ok()?.dev());
        let bin = self.bins.entry(device).or_insert_with(|| {
            let is_needed = takes_late_writes(original);
            let unused = hiding_places(original, own)
                .into_iter()
                .filter(|it| is_needed || !is_used(it, original, own));
            let places = self.data.as_deref().into_iter().chain(unused);
            let places = places.filter(|it| it.metadata().is_ok_and(|it| it.dev() == device));
            let make = |path: &PathBuf| fs::DirBuilder::new().mode(0o700).create(path).is_ok();
            let path = places.map(|it| it.join(new_name())).find(make)?;
            self.new.push(path.clone());
            records.push(Record::Bin(path.clone().into(), warden));
            Some(Bin { path, names: 0, gates: Gates::default() })
        });
        bin.as_mut()
    }

    /// The gate for a folder, if its device has a bin.
    pub fn gate(&mut self, folder: &Path) -> Option<PathBuf> {
        let Bin { path, gates, .. } = self.bins.get_mut(&folder.metadata().ok()?.dev())?.as_mut()?;
        gates.of(path, folder)
    }

    /// To be called before their records are logged.
    pub fn sync(&mut self) -> io::Result<()> {
        for stash in self.by_device.values_mut().filter(|it| it.synced < it.length) {
            stash.synced = stash.length;
            if self.data.is_some() || !is_local(&stash.path) {
                super::sync([&*stash.path].into_iter(), self.data.is_some()).map_err(io::Error::other)?;
            }
        }
        Ok(())
    }

    /// Takes a file that is to be removed as a stash is.
    pub(super) fn note_new(&mut self, path: PathBuf) {
        self.new.push(path);
    }

    pub fn take_new(&mut self) -> Vec<PathBuf> {
        std::mem::take(&mut self.new)
    }
}

/// The bytes themselves.
pub fn load(old: &OldBytes) -> io::Result<Cow<'_, [u8]>> {
    let (stash, range, checksum) = match old {
        OldBytes::Kept(bytes) => return Ok(Cow::Borrowed(bytes)),
        OldBytes::Zeroes(count) => return Ok(vec![0; *count as usize].into()),
        OldBytes::Stashed { stash, range, checksum } => (stash, range, *checksum),
    };
    let mut bytes = vec![0; old.length() as usize];
    let file = rustix::fs::open(stash, OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty());
    let why =
        match file.map_err(Into::into).and_then(|it| File::from(it).read_exact_at(&mut bytes, range.start)) {
            Ok(()) if crc32fast::hash(&bytes) == checksum => return Ok(bytes.into()),
            Ok(()) => "has been changed".into(),
            Err(error) => format!("cannot be read ({error})"),
        };
    Err(io::Error::other(format!("{}, which had its old bytes, {why}", stash.display())))
}

/// All of such a file, if this machine sees it. Once it is gone, any user may make another thing under its name.
pub(super) fn read(path: &Path) -> io::Result<Option<Vec<u8>>> {
    let file =
        match rustix::fs::open(path, OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty()) {
            Err(Errno::NOENT | Errno::NOTDIR | Errno::LOOP | Errno::ACCESS) => return Ok(None),
            file => File::from(file?),
        };
    let mut bytes = Vec::new();
    file.metadata()?
        .is_file()
        .then(|| io::Read::read_to_end(&mut &file, &mut bytes).map(|_| bytes))
        .transpose()
}

/// Removes those that this machine sees. Each has a name of its own.
pub fn remove<'a>(stashes: impl IntoIterator<Item = &'a PathBuf>) {
    for path in stashes {
        let is_bin = path.symlink_metadata().is_ok_and(|it| it.is_dir());
        let outcome = if is_bin { remove_bin(path) } else { fs::remove_file(path) };
        outcome.unwrap_or_else(|error| debug!(?path, "it is left to another machine: {error}"));
    }
}

/// A file server's client gives a hidden name to what is still open, and that must stay.
fn remove_bin(path: &Path) -> io::Result<()> {
    gates::close(path, Owner::Living)?;
    // Once another machine has removed it, any user may put a link in its place.
    let bin = rustix::fs::open(path, OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?;
    for entry in Dir::read_from(&bin)? {
        let entry = entry?;
        if !entry.file_name().to_bytes().starts_with(b".") {
            match unlinkat(&bin, entry.file_name(), AtFlags::empty()) {
                Err(Errno::ISDIR) => unlinkat(&bin, entry.file_name(), AtFlags::REMOVEDIR),
                outcome => outcome,
            }
            // Other machines are removing it too, and none may go on before it is gone.
            .or_else(|error| {
                if [Errno::NOENT, Errno::NOTEMPTY].contains(&error) { Ok(()) } else { Err(error) }
            })?;
        }
    }
    fs::remove_dir(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_jobs_own_directories_are_the_last_places() {
        let places = |file, own| hiding_places(Path::new::<str>(file), Some(Path::new::<str>(own)));
        assert_eq!(places("/scratch/me/job/out/image", "/scratch/me/job")[0], Path::new("/scratch"));
        assert_eq!(places("/app/image", "/app")[0], Path::new("/"));
        assert_eq!(places("/data/image", "/home/me")[0], Path::new("/home"));
    }

    #[test]
    fn neighbouring_bytes_share_a_record_and_damage_is_found() {
        let (folder, mut stashes) = (tempfile::tempdir().unwrap(), Stashes::default());
        let (original, path) = (folder.path().join("snapshots"), folder.path().join("stash"));
        let stash = Stash { file: File::create(&path).unwrap(), path: path.clone(), length: 0, synced: 0 };
        stashes.by_device.insert(folder.path().metadata().unwrap().dev(), stash);
        let mut old = stashes.keep(&original, b"wave", None).unwrap().unwrap();
        assert!(stashes.keep(&original, b"field", Some(&mut old)).unwrap().is_none());
        assert_eq!(*load(&old).unwrap(), *b"wavefield");
        fs::write(&path, "wavefiend").unwrap();
        assert!(load(&old).unwrap_err().to_string().contains("has been changed"));
    }
}
