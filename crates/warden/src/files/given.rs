//! The files that the job's command was given open for reading, as by `3<parameters`. A job that goes back to its start inherits them
//! again, whatever has become of their names. So they are compared through their descriptors. A checkpoint compares them itself.

use super::own::Own;
use super::versions::{begins_with, has_time_of, is_untouched, version_of};
use lockclock_protocol::restart::{Peer, Record, UndoLog, Version};
use lockclock_sys::descriptor::passed_on;
use rustix::fs::{OFlags, fcntl_getfl};
use std::collections::BTreeMap;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

fn link(number: RawFd) -> PathBuf {
    format!("/proc/self/fd/{number}").into()
}

/// Their records, for this machine.
pub fn describe(machine: u16) -> Vec<Record> {
    let inputs =
        passed_on().filter(|file| fcntl_getfl(file).is_ok_and(|it| it & OFlags::RWMODE == OFlags::RDONLY));
    let describe = |number| {
        let name = fs::read_link(link(number)).ok().filter(|it| !lockclock_sys::warden::is_systems(it))?;
        Some(Record::Given { machine, number, name: name.into(), version: version_of(&link(number))? })
    };
    inputs.filter_map(|file| describe(file.as_raw_fd())).collect()
}

/// What such records say, by machine and descriptor.
pub fn versions<'a>(records: impl IntoIterator<Item = &'a Record>) -> BTreeMap<(u16, i32), Version> {
    let version = |record: &Record| match *record {
        Record::Given { machine, number, version, .. } => Some(((machine, number), version)),
        _ => None,
    };
    records.into_iter().filter_map(version).collect()
}

fn has_changed(own: &Own, path: &Path, then: &Version) -> io::Result<bool> {
    let status = fs::metadata(path)?;
    if !status.is_file() || is_untouched(&status, then) || own.has_linked(&status) {
        return Ok(false);
    }
    // It is the very file, whatever has been done to its name.
    Ok(status.len() != then.length || !begins_with(path, then)?.unwrap_or(has_time_of(&status, then)?))
}

/// Fails if one that this machine has too is not as it was at the start, unless the job has changed it.
pub fn check(log: &UndoLog, me: Peer) -> Result<(), String> {
    let own = Own::of(log);
    for record in log.records() {
        // After an error it is not open any more, and the program will itself fail to read it.
        if let Record::Given { machine, number, name, version } = record
            && (*machine == me.machine
                || fs::metadata(link(*number)).is_ok_and(|it| it.ino() == version.stamp.0))
            && !own.has_logged(name.as_ref())
            && has_changed(&own, &link(*number), version).unwrap_or(false)
        {
            return Err(format!(
                "{}, which is open as descriptor {number}, has changed since the job began; the files are left as they are",
                name.display()
            ));
        }
    }
    Ok(())
}
