//! What a file or directory has besides its contents, and which a copy of it would otherwise lack.

use lockclock_protocol::restart::Traits;
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_OMIT, XattrFlags};
use rustix::io::Errno;
use serde_bytes::ByteBuf;
use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::fs::{self, Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, lchown};
use std::path::Path;

/// How the names of the extended attributes begin that a user may set. The others are the system's to keep.
const USERS_ATTRIBUTES: [&[u8]; 3] = [b"user.", b"system.posix_acl_", b"system.nfs4_acl"];
/// Linux allows no longer value, or list of names.
const MAX_ATTRIBUTE_BYTES: usize = 64 << 10;

pub fn read(path: &Path, status: &Metadata) -> io::Result<Traits> {
    Ok(Traits {
        mode: status.mode(),
        inode: status.ino(),
        owner: (status.uid(), status.gid()),
        modified: (status.mtime(), status.mtime_nsec()),
        attributes: attributes(path)?,
    })
}

/// Opens the file under a name for reading, if one is there. If the program has closed it or a directory on the way to its owner, that
/// is open for a moment.
pub fn open_anyhow(path: &Path) -> io::Result<Option<fs::File>> {
    let open = || {
        let open =
            |_| fs::File::options().read(true).custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK).open(path);
        super::look(path)?.filter(Metadata::is_file).map(open).transpose()
    };
    let mut opened = Vec::new();
    let outcome = open().or_else(|error| {
        if error.kind() != ErrorKind::PermissionDenied {
            return Err(error);
        }
        for part in Vec::from_iter(path.ancestors()).into_iter().rev() {
            let Ok(status) = fs::symlink_metadata(part) else { break };
            let right = if status.is_dir() { libc::S_IXUSR } else { libc::S_IRUSR };
            if status.mode() & right == 0
                && fs::set_permissions(part, Permissions::from_mode(status.mode() | right)).is_ok()
            {
                opened.push((part, status.permissions()));
            }
        }
        open()
    });
    opened.into_iter().rev().try_for_each(|(part, mode)| fs::set_permissions(part, mode)).and(outcome)
}

fn attributes(path: &Path) -> io::Result<BTreeMap<OsString, ByteBuf>> {
    let fetch = |get: &dyn Fn(&mut [u8]) -> Result<usize, Errno>| {
        let mut bytes = vec![0; MAX_ATTRIBUTE_BYTES];
        match get(&mut bytes) {
            Ok(length) => Ok(Some(bytes[..length].to_vec())),
            // There is none, another machine has just removed the file, or this user may not know.
            Err(Errno::NOTSUP | Errno::NOSYS | Errno::NODATA | Errno::NOENT | Errno::ACCESS) => Ok(None),
            Err(error) => Err(error),
        }
    };
    let (names, mut found) = (fetch(&|list| rustix::fs::llistxattr(path, list))?, BTreeMap::new());
    let names = names.iter().flat_map(|names| names.split(|&byte| byte == 0));
    for name in names.filter(|name| USERS_ATTRIBUTES.iter().any(|it| name.starts_with(it))) {
        let value = fetch(&|value| rustix::fs::lgetxattr(path, name, value))?;
        found.extend(value.map(|value| (OsStr::from_bytes(name).into(), value.into())));
    }
    Ok(found)
}

/// Gives what is under a name these again. Its time is left alone if it `is_left` as another program has changed it.
pub fn restore(path: &Path, traits: &Traits, is_left: bool) -> io::Result<()> {
    // Only a file's owner may set its time, and only root may give a file away.
    let if_permitted = |outcome: io::Result<()>| match outcome {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(()),
        outcome => outcome,
    };
    let now = read(path, &fs::symlink_metadata(path)?)?;
    if now.owner != traits.owner {
        if_permitted(lchown(path, None, Some(traits.owner.1)))?;
        if_permitted(lchown(path, Some(traits.owner.0), None))?;
    }
    for name in now.attributes.keys().filter(|name| !traits.attributes.contains_key(*name)) {
        rustix::fs::lremovexattr(path, name)?;
    }
    for (name, value) in traits.attributes.iter().filter(|it| now.attributes.get(it.0) != Some(it.1)) {
        rustix::fs::lsetxattr(path, name, value, XattrFlags::empty())?;
    }
    if now.modified != traits.modified && !is_left {
        let (tv_sec, tv_nsec) = traits.modified;
        let times = Timestamps {
            last_access: Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT },
            last_modification: Timespec { tv_sec, tv_nsec },
        };
        if_permitted(rustix::fs::utimensat(CWD, path, &times, AtFlags::empty()).map_err(Into::into))?;
    }
    if fs::symlink_metadata(path)?.mode() != traits.mode {
        fs::set_permissions(path, Permissions::from_mode(traits.mode))?;
    }
    Ok(())
}
