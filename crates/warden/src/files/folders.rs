//! The inputs of a job that has read too many to list them. Only their folders are premises.
//!
//! Why it is safe. Whatever changes a file, or puts one under its name, gives it a new time of change. What was done before the checkpoint was
//! done while the job ran, as it may be natively. A later change to a neighbour that was never read can only have a resume refused.

use super::own::Own;
use super::versions::stamp_of;
use lockclock_launch::setting::Setting;
use lockclock_protocol::restart::{Heritage, Place};
use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

/// A folder's inode, and the time.
type Mark = (u64, SystemTime);

pub fn mark(folder: &Path) -> Option<Mark> {
    Some((fs::metadata(folder).ok()?.ino(), SystemTime::now()))
}

/// One that another has changed since the checkpoint, among those whose folder `is_seen` by this member.
pub fn changed_file(
    setting: &Setting,
    heritage: &Heritage,
    is_seen: impl Fn(&Place) -> bool,
) -> Option<PathBuf> {
    let Heritage { manifest, undo } = heritage;
    if manifest.premises.folders.is_empty() {
        return None;
    }
    let (own, outputs) = (Own::of(undo), setting.ends.outputs());
    let listed = manifest.files.keys().chain(manifest.premises.sources.keys()).map(Place::path);
    let listed = BTreeSet::from_iter(listed.chain(outputs.iter().map(|it| &**it)));
    let is_known = |it: &Path| listed.contains(it) || own.has_logged(it) || own.children.have_left(it);
    let mut folders = manifest.premises.folders.iter().filter(|it| is_seen(it.0));
    folders.find_map(|(place, mark)| changed_in(place.path(), *mark, is_known))
}

/// A folder that is gone asks no other question, like a file.
fn changed_in(folder: &Path, (inode, time): Mark, is_known: impl Fn(&Path) -> bool) -> Option<PathBuf> {
    if fs::metadata(folder).ok()?.ino() != inode {
        return Some(folder.into());
    }
    let is_newer =
        |path: &Path| path.symlink_metadata().is_ok_and(|it| !it.is_dir() && stamp_of(&it).1 > time);
    fs::read_dir(folder).ok()?.flatten().map(|it| it.path()).find(|it| !is_known(it) && is_newer(it))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_anothers_change_after_the_mark_counts() {
        let folder = std::env::temp_dir().join(format!("lockclock-folders-{}", std::process::id()));
        let trace = folder.join("trace");
        fs::create_dir_all(&folder).unwrap();
        fs::write(&trace, "1").unwrap();
        let then = mark(&folder).unwrap();
        assert_eq!(changed_in(&folder, then, |_| false), None);
        assert_eq!(changed_in(&folder, (then.0 + 1, then.1), |_| false), Some(folder.clone()));
        // A file's clock is coarser.
        while stamp_of(&trace.metadata().unwrap()).1 <= then.1 {
            fs::write(&trace, "2").unwrap();
        }
        assert_eq!(changed_in(&folder, then, |it| it == trace), None);
        assert_eq!(changed_in(&folder, then, |_| false), Some(trace));
        fs::remove_dir_all(folder).unwrap();
    }
}
