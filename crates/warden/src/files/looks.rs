//! What the job has looked for, measured or listed, compared with what is there now.

use super::links::Way;
use super::own::Own;
use super::versions::stamp_of;
use lockclock_protocol::restart::{Answer, Difference, Look, Past, Question, UndoLog};
use lockclock_sys::warden::{Inquiry, Manner, Measure};
use rustix::fs::{Dir, Mode, OFlags};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::fs::{self, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// A `d_type` is the kind of a mode, shifted by this.
const KIND_SHIFT: u32 = 12;

pub fn question_of(inquiry: &Inquiry) -> Question {
    match inquiry.manner {
        Manner::Follow | Manner::Open => Question::Target,
        Manner::NoFollow => Question::Name,
        Manner::List => Question::Entries,
    }
}

pub fn answer_of(found: Option<Measure>) -> Answer {
    found.map_or(Answer::Missing, |Measure { mode, length, modified }| Answer::Found {
        mode,
        length,
        modified,
    })
}

/// A directory's length and time do not count: the job's own files change those, and going back does again.
pub fn is_alike(one: &Answer, other: &Answer) -> bool {
    match (one, other) {
        (Answer::Found { mode, .. }, Answer::Found { mode: its, .. })
            if mode & libc::S_IFMT != libc::S_IFREG =>
        {
            mode == its
        }
        _ => one == other,
    }
}

fn way_of(path: &Path, question: Question) -> Way {
    if question == Question::Name { Way::to_name(path) } else { Way::of(path) }
}

/// The name that the log would have for a change to this, which need not exist.
pub fn without_links(path: &Path, question: Question) -> PathBuf {
    way_of(path, question).end
}

/// What is in a directory, as in [`Answer::Entries`].
pub fn list(path: &Path) -> io::Result<BTreeMap<OsString, u8>> {
    let mut entries = BTreeMap::new();
    for entry in Dir::new(rustix::fs::open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?)? {
        let entry = entry?;
        let (name, kind) = (OsStr::from_bytes(entry.file_name().to_bytes()), entry.file_type().as_raw_mode());
        if name != "."
            && name != ".."
            && !name.as_bytes().starts_with(lockclock_sys::warden::STASH_PREFIX.as_bytes())
        {
            entries.insert(
                name.into(),
                if kind == libc::S_IFMT { libc::DT_UNKNOWN } else { (kind >> KIND_SHIFT) as u8 },
            );
        }
    }
    Ok(entries)
}

/// The same as a worker finds it that is [shown](lockclock_sys::warden::Showing::Entries) these changes.
pub fn list_with(
    path: &Path,
    changes: &BTreeMap<OsString, Option<u8>>,
) -> io::Result<Arc<BTreeMap<OsString, u8>>> {
    let mut entries = list(path)?;
    entries.retain(|name, _| !changes.contains_key(name));
    entries.extend(changes.iter().filter_map(|(name, kind)| Some((name.clone(), (*kind)?))));
    Ok(entries.into())
}

/// What a machine with these disks has to show. The job's own changes must have been undone.
pub fn past(log: &UndoLog, disks: u64) -> Past {
    let own = Own::of(log);
    Past::of(log, disks, |look, changed| compare(&own, look, changed, disks))
        .with_children(|it| own.children.have_left(it))
}

/// What other programs have changed of an answer. What cannot be looked at here, the program cannot look at either.
fn compare(own: &Own, look: &Look, changed: &BTreeSet<&Path>, disks: u64) -> Option<Difference> {
    let (path, target) = (look.place.path(), Path::new(&look.target));
    // Machines may have files of their own under one name, but a new one shows that the other machine shares it.
    let is_here = look.place.disks.is_none_or(|its| its == disks);
    // The job had taken away a name on the way, or turned a link there, and going back has undone that.
    let is_rerouted = || {
        let way = way_of(path, look.question);
        let is_own = |it: &PathBuf| changed.contains(&**it) && own.has_vacated(it);
        // A listing of a directory that the job has renamed or made again may still have another program's entries.
        !(matches!(look.answer, Answer::Entries(_)) && way.end == target) && way.names.iter().any(is_own)
    };
    let is_others = |target: &Path, now: Option<&Metadata>| {
        (is_here || now.is_some_and(|it| stamp_of(it).1 > look.seen.time))
            && !changed.contains(target)
            && !own.has_taken_folder_of(target)
            && !now.is_some_and(|it| it.is_file() && own.has_linked(it))
            && !path.ancestors().any(|it| own.has_logged(it) && it.is_symlink())
            && !is_rerouted()
    };
    if let Answer::Entries(then) = &look.answer {
        let now = list(path).ok()?;
        let names = then.keys().chain(now.keys()).filter(|&it| then.contains_key(it) != now.contains_key(it));
        let names =
            names.filter(|it| is_others(&target.join(it), path.join(it).symlink_metadata().ok().as_ref()));
        return Some(BTreeSet::from_iter(names.cloned()))
            .filter(|it| !it.is_empty())
            .map(Difference::Entries);
    }
    let now =
        match if look.question == Question::Name { fs::symlink_metadata(path) } else { fs::metadata(path) } {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            now => Some(now.ok()?),
        };
    let measure = |it: &Metadata| Measure {
        mode: it.mode(),
        length: it.len(),
        modified: (it.mtime(), it.mtime_nsec()),
    };
    let differs = !is_alike(&look.answer, &answer_of(now.as_ref().map(measure)));
    (differs && is_others(target, now.as_ref())).then_some(Difference::Whole)
}
