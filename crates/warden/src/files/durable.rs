//! Getting the job's files onto their disks before a checkpoint stands for them.
//!
//! A sync that has failed is never tried again: the kernel reports that once, and the second would succeed.

use super::look;
use super::traces::has_traces;
use lockclock_launch::terminal::say;
use lockclock_launch::threads;
use lockclock_node::claim;
use lockclock_protocol::restart::{Length, Lengths, Place};
use lockclock_sys::file_systems::Kind;
use rustix::fs::{Access, Mode, OFlags};
use rustix::io::Errno;
use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{LazyLock, Mutex};
use std::time::SystemTime;

/// The mount points whose faults have been told of.
static WARNED_OF: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());

/// Those that could be listed when this warden began. No child of its can have written to one that had failed by then.
static SOUND: LazyLock<BTreeSet<PathBuf>> = LazyLock::new(|| {
    let can_be_listed = |top: &PathBuf| top.read_dir().is_ok_and(|mut it| it.next().transpose().is_ok());
    // If they cannot be listed, neither can they be synced.
    let mounts = std::fs::read(MOUNTS).unwrap_or_default();
    mounts
        .split(|&byte| byte == b'\n')
        .filter_map(writable_mount)
        .map(|it| it.1)
        .filter(can_be_listed)
        .collect()
});
const MOUNTS: &str = "/proc/self/mountinfo";

/// To be called as a job with `--data` begins. It does not wait for a disk that hangs.
pub fn note_sound_disks() {
    threads::spawn(|| LazyLock::force(&SOUND).len());
}

/// Flushes what is under these names. If it must be `durable`, their directories are synced too.
pub fn sync<'a>(paths: impl Iterator<Item = &'a Path>, durable: bool) -> Result<(), String> {
    let with_parent = |path: &'a Path| path.ancestors().take(if durable { 2 } else { 1 });
    BTreeSet::from_iter(paths.flat_map(with_parent)).into_iter().try_for_each(|path| {
        sync_one(path).map_err(|error| format!("{} cannot be synced to its disk: {error}", path.display()))
    })
}

fn sync_one(path: &Path) -> io::Result<()> {
    match look(path) {
        Ok(Some(it)) if it.is_file() || it.is_dir() => {}
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => return sync_file_system(path),
        other => return other.map(drop),
    }
    match rustix::fs::open(path, OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty()) {
        Ok(file) => claim::sync(&file.into()),
        Err(Errno::NOENT) => Ok(()),
        // The program has taken its own right to read it, or someone has a lease on it.
        Err(Errno::ACCESS | Errno::WOULDBLOCK) => sync_file_system(path.parent().unwrap_or(path)),
        Err(error) => Err(error.into()),
    }
}

fn sync_file_system(directory: &Path) -> io::Result<()> {
    let open = directory.ancestors().find_map(|it| File::open(it).ok());
    Ok(rustix::fs::syncfs(open.ok_or(io::ErrorKind::PermissionDenied)?)?)
}

/// For what has been written unseen, as by a child: syncs every file system that may have it.
///
/// The fault of one is an error if it has any of the paths that the job is `known` to use, or may have been written `since`
/// the first such write. Any other is none of the job's, and gets a warning.
pub fn sync_all_disks(known: &[PathBuf], since: SystemTime) -> Result<(), String> {
    std::env::current_dir()
        .and_then(|directory| sync_file_system(&directory))
        .map_err(|error| format!("the disk of the working directory cannot be synced: {error}"))?;
    let mounts = std::fs::read(MOUNTS).map_err(|error| format!("the disks cannot be listed: {error}"))?;
    let (mut synced, mut has_missed) = (BTreeSet::new(), false);
    for (device, path) in mounts.split(|&byte| byte == b'\n').filter_map(writable_mount) {
        if synced.contains(device) {
            continue;
        }
        match rustix::fs::open(&path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty()) {
            Ok(top) => {
                if let Err(error) = rustix::fs::syncfs(top) {
                    let fault = format!("the disk of {} cannot be synced: {error}", path.display());
                    if known.iter().any(|it| may_lie_on(it, &path))
                        || has_traces(&path, since, &mount_points(&mounts))
                            .unwrap_or_else(|_| SOUND.contains(&path))
                    {
                        return Err(fault);
                    }
                    if WARNED_OF.lock().expect("a panic aborts").insert(path) {
                        say(format_args!("{fault}; the job has written nothing there, and goes on"));
                    }
                }
                synced.insert(device);
            }
            // What cannot even be entered has nothing of the job's.
            Err(_) => has_missed |= path.is_dir() && rustix::fs::access(&path, Access::EXEC_OK).is_ok(),
        }
    }
    if has_missed {
        rustix::fs::sync();
    }
    Ok(())
}

/// Whether a path, which need not exist, leads to the file system at `top`. A failed one may not be able to tell.
fn may_lie_on(path: &Path, top: &Path) -> bool {
    let Ok(device) = top.metadata().map(|it| it.dev()) else { return true };
    let judge = |path: &Path| match path.canonicalize().and_then(|real| Ok((real.metadata()?, real))) {
        // A subvolume has a device number of its own.
        Ok((found, real)) => Some(found.dev() == device || real.starts_with(top)),
        Err(error) => {
            let is_no_such_path =
                [Errno::NOENT, Errno::NOTDIR, Errno::NAMETOOLONG, Errno::ACCESS, Errno::LOOP]
                    .map(Some)
                    .contains(&Errno::from_io_error(&error));
            (!is_no_such_path).then_some(true)
        }
    };
    path.ancestors().find_map(judge).unwrap_or(false)
}

/// The paths that arguments and variables may hold: each whole, and its parts, as in `of=PATH` or `gzip >PATH`.
pub fn paths_in(words: impl Iterator<Item = OsString>) -> Vec<PathBuf> {
    let mut paths = Vec::new();
    for word in words {
        let parts = word.as_bytes().split(|byte| b"=:, <>'\"".contains(byte));
        paths.extend(parts.map(|part| PathBuf::from(OsStr::from_bytes(part))));
        paths.push(word.into());
    }
    paths
}

fn mount_points(mounts: &[u8]) -> BTreeSet<PathBuf> {
    let point = |line: &[u8]| line.split(|&byte| byte == b' ').nth(4).map(unescape);
    mounts.split(|&byte| byte == b'\n').filter_map(point).collect()
}

/// The device and the mount point in a line of `mountinfo`, unless nothing there can need a sync.
fn writable_mount(line: &[u8]) -> Option<(&[u8], PathBuf)> {
    let fields = Vec::from_iter(line.split(|&byte| byte == b' '));
    let [_, _, device, _, point, options, rest @ ..] = &fields[..] else { return None };
    let kind = rest.iter().skip_while(|&&field| field != b"-").nth(1)?;
    // Looking at one that the job never uses could take for ever. The last only mounts others.
    let needs_sync =
        options.starts_with(b"rw") && !Kind::named(kind).takes_late_writes() && kind != b"autofs";
    needs_sync.then(|| (*device, unescape(point)))
}

/// In `mountinfo`, each backslash begins a byte's three octal digits.
fn unescape(text: &[u8]) -> PathBuf {
    let mut parts = text.split(|&byte| byte == b'\\');
    let mut bytes = parts.next().unwrap_or_default().to_vec();
    for (digits, rest) in parts.filter_map(|part| part.split_at_checked(3)) {
        bytes.push(digits.iter().fold(0, |byte, digit| byte << 3 | digit & 7));
        bytes.extend(rest);
    }
    OsString::from_vec(bytes).into()
}

/// Those of these names that exist, with their lengths. Each comes with whether it is the job's own.
pub fn lengths(places: impl Iterator<Item = (Place, bool)>) -> Lengths {
    let places = Vec::from_iter(places);
    super::caches::renew(places.iter().map(|it| it.0.path()));
    let measure = |(place, is_own): (Place, bool)| match look(place.path()) {
        Ok(Some(it)) if it.is_file() => Some((place, Length { bytes: it.len(), is_own, version: None })),
        Ok(None) => None,
        // What is no file, or cannot be looked at, need only be there.
        _ => Some((place, Length { bytes: 0, is_own: false, version: None })),
    };
    places.into_iter().filter_map(measure).collect()
}
