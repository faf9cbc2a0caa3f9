//! Keeps the results of [scans](super::scan) of large files on this machine's disk. OpenBLAS takes half a second, in every job.
//!
//! Why it is safe. An entry's name is a hash of the code as it is in memory, of the file's build, and of this library's. So a file
//! that has been patched has another, whatever its build ID says. The folder must be the user's own, and closed to all others.
//! An entry that is not whole counts as none, and so does any error.

use super::scan::{self, Atomics, Kind};
use crate::base::image::{self, Object};
use lockclock::runtime;
use rustix::fs::{self, AtFlags, Mode, OFlags};
use rustix::process::{Resource, geteuid, getpid, getrlimit};
use std::fs::File;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::io::{self, Read};
use std::os::fd::OwnedFd;

/// Less code is scanned in about 50 ms.
const LEAST_BYTES: usize = 4 << 20;

/// The sites, by their offsets in the file, and whether it may hide more.
type Entry = (Vec<(usize, Kind)>, bool);

fn hash_of(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

pub fn atomics_in(object: &Object) -> Atomics {
    let is_large = object.code().map(|code| code.len()).sum::<usize>() >= LEAST_BYTES;
    let Some(name) = is_large.then(|| runtime::privately(|| name_for(object))).flatten() else {
        return scan::atomics_in(object);
    };
    let path = format!("/var/tmp/lockclock-{}", geteuid().as_raw());
    if let Some((offsets, may_hide_more)) = runtime::privately(|| read(&open_folder(&path).ok()?, &name)) {
        let sites = offsets.into_iter().map(|(offset, kind)| (object.base + offset, kind)).collect();
        return Atomics { sites, may_hide_more };
    }
    let found = scan::atomics_in(object);
    let entry =
        (found.sites.iter().map(|&(site, kind)| (site - object.base, kind)).collect(), found.may_hide_more);
    // Without an entry the next job only scans again.
    _ = runtime::privately(|| write(&open_folder(&path)?, &name, &entry));
    found
}

fn name_for(object: &Object) -> Option<String> {
    let own = image::objects().into_iter().find(Object::is_this_library)?;
    // SAFETY: it is loaded.
    let code = Vec::from_iter(object.code().map(|code| unsafe { super::code::bytes(code) }));
    Some(format!("atomics-{:016x}", hash_of((own.identity()?.build, object.identity()?.build, code))))
}

fn open_folder(path: &str) -> io::Result<OwnedFd> {
    fs::mkdir(path, Mode::RWXU)
        .or_else(|error| if error == rustix::io::Errno::EXIST { Ok(()) } else { Err(error) })?;
    let folder = fs::open(path, OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?;
    let status = fs::fstat(&folder)?;
    let is_own = status.st_uid == geteuid().as_raw()
        && !Mode::from(status.st_mode).intersects(Mode::RWXG | Mode::RWXO);
    if is_own { Ok(folder) } else { Err(io::ErrorKind::PermissionDenied.into()) }
}

fn read(folder: &OwnedFd, name: &str) -> Option<Entry> {
    let mut bytes = Vec::new();
    File::from(fs::openat(folder, name, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty()).ok()?)
        .read_to_end(&mut bytes)
        .ok()?;
    let (body, sum) = bytes.split_last_chunk()?;
    (u64::from_le_bytes(*sum) == hash_of((name, body))).then(|| postcard::from_bytes(body).ok())?
}

fn write(folder: &OwnedFd, name: &str, entry: &Entry) -> io::Result<()> {
    // A write beyond that limit would kill the program.
    if getrlimit(Resource::Fsize).current.is_some() {
        return Err(io::ErrorKind::FileTooLarge.into());
    }
    let mut bytes = postcard::to_stdvec(entry).map_err(io::Error::other)?;
    bytes.extend(hash_of((name, &bytes[..])).to_le_bytes());
    let (draft, flags) =
        (format!("{name}.{}", getpid().as_raw_pid()), OFlags::WRONLY | OFlags::CREATE | OFlags::CLOEXEC);
    let file = fs::openat(folder, &draft, flags | OFlags::TRUNC, Mode::RUSR | Mode::WUSR)?;
    // A call through libc would be trapped, and going back would take this for one of the program's files. A short entry counts as none.
    let written = rustix::io::write(file, &bytes);
    match written {
        Ok(_) => Ok(fs::renameat(folder, &draft, folder, name)?),
        Err(error) => Err(fs::unlinkat(folder, &draft, AtFlags::empty()).err().unwrap_or(error).into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_counts_only_whole_under_its_own_name_and_in_a_closed_folder() {
        let scratch = tempfile::tempdir().unwrap();
        let path = scratch.path().join("cache");
        let (folder, entry) = (open_folder(path.to_str().unwrap()).unwrap(), (vec![(7, Kind::Fence)], true));
        write(&folder, "a", &entry).unwrap();
        assert_eq!(read(&folder, "a"), Some(entry));

        let bytes = std::fs::read(path.join("a")).unwrap();
        std::fs::write(path.join("b"), &bytes).unwrap();
        std::fs::write(path.join("a"), &bytes[1..]).unwrap();
        assert_eq!([read(&folder, "a"), read(&folder, "b")], [None, None]);

        fs::fchmod(&folder, Mode::RWXU | Mode::WOTH).unwrap();
        assert!(open_folder(path.to_str().unwrap()).is_err());
    }
}
