//! What the files that a job has written held at a checkpoint.
//!
//! The undo log has only what the job did before it stopped. If the checkpoint is a backup, a later job may have changed
//! them again, and going on would do its work a second time.

use super::children::Children;
use super::survey::Duty;
use super::versions::{begins_with, has_time_of, is_untouched, version_of};
use super::{TRUST_VARIABLE, look};
use lockclock_protocol::restart::{Lengths, Place, Version};
use std::path::Path;
use std::{fs, io};

/// Gives each file its version. Only those that have been touched since the `earlier` checkpoint are read.
pub fn add_versions(files: &mut Lengths, earlier: &Lengths) {
    for (place, length) in files {
        let Ok(Some(status)) = look(place.path()) else { continue };
        let known = earlier.get(place).and_then(|it| it.version).filter(|it| is_untouched(&status, it));
        length.version = known.or_else(|| version_of(place.path()).filter(|_| status.is_file()));
    }
}

/// Whether a file may lack some of the bytes of this version. Others may have added to it.
pub(super) fn may_differ(path: &Path, then: &Version) -> io::Result<bool> {
    let status = fs::metadata(path)?;
    if is_untouched(&status, then) {
        return Ok(false);
    }
    let has_only_another_time = status.len() == then.length && !has_time_of(&status, then)?;
    Ok(!status.is_file() || begins_with(path, then)?.map_or(has_only_another_time, |is_same| !is_same))
}

/// Fails if one has been changed in place, unless the log says that the job may have done so, or that a child has.
pub fn check_versions(duty: &Duty) -> Result<(), String> {
    let (logged, children) = (duty.earliest(), Children::of(&duty.records));
    let is_doubtful = |place: &Place| !logged.contains_key(place.path()) && !children.have_left(place.path());
    for (place, length) in duty.written.iter().filter(|it| is_doubtful(it.0)) {
        // `check_written` has dealt with what is missing, is shorter, or cannot be looked at.
        if length.version.is_some_and(|then| may_differ(place.path(), &then).unwrap_or(false)) {
            return Err(format!(
                "{} has been modified since the checkpoint; put it back as the job left it, with its time, or set {TRUST_VARIABLE}=1",
                place.path().display()
            ));
        }
    }
    Ok(())
}
