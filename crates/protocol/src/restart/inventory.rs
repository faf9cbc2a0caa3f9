//! What must still be there, by the undo log, if nobody but the job has taken anything away.
//!
//! Going back makes no directory that the job has not removed, and a file that another program has taken would be made and offered a
//! second time. Either must stop the job before it changes anything.
//!
//! Why it is safe. A record comes before its call, which may not have been made, or may have been overtaken by another thread's. So a
//! file is expected only if a call has found it, under any name that it may still have, and not if two calls have raced for one of those.

use super::{Birth, ChildsDeed, Place, Record, Trace, UndoLog, Was};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

/// A file that the job has changed or renamed, and has not removed.
#[derive(Clone)]
pub struct KeptFile<'a> {
    /// Which file.
    pub birth: Birth,
    /// The names that it had before its last. It still has one if a rename was never made.
    pub former_names: Vec<&'a Path>,
}

/// Those among some of the log's names.
#[derive(Default)]
pub struct Inventory<'a> {
    /// By their last names.
    pub files: BTreeMap<&'a Path, KeptFile<'a>>,
    /// Those with bytes that a child has put under a name once, and has finished. The job has not touched them.
    pub products: BTreeSet<&'a Path>,
    /// The directories that a second run needs, and that neither it nor going back would make.
    pub directories: BTreeSet<&'a Path>,
    /// Those of them that were already gone when the job used their own names. What is there now is the job's, and would be removed.
    pub lost_directories: BTreeSet<&'a Path>,
}

impl<'a> Inventory<'a> {
    /// For the places that are `chosen`.
    pub fn of(log: &'a UndoLog, chosen: impl Fn(&Place) -> bool) -> Self {
        let mut inventory =
            Self { files: kept_files(log, &chosen), products: products(log), ..Self::default() };
        let (mut logged, mut childrens) = (BTreeSet::new(), BTreeSet::new());
        let first = log.records().count() - log.outstanding().count();
        for (index, record) in log.records().enumerate() {
            let needed = match record {
                Record::Childs(path, deed) if deed.replaces() => {
                    childrens.insert(Path::new(path));
                    None
                }
                _ if index < first => None,
                Record::Name(place, was) if chosen(place) && logged.insert(place.path()) => {
                    planted::bug!(RemadeDirectoryIsOld => let was = &Was::Directory(Default::default()));
                    if inventory.directories.remove(place.path()) && !matches!(was, Was::Directory(_)) {
                        inventory.lost_directories.insert(place.path());
                    }
                    place.path().parent()
                }
                Record::ChildMoves(place) if chosen(place) => Some(place.path()),
                _ => None,
            };
            inventory.directories.extend(needed.filter(|it| !logged.contains(it) && !childrens.contains(it)));
        }
        inventory
    }
}

fn products(log: &UndoLog) -> BTreeSet<&Path> {
    let (mut all, mut logged) = (BTreeMap::<&Path, (u32, bool)>::new(), BTreeSet::new());
    for record in log.outstanding() {
        match record {
            Record::Childs(path, deed) => {
                let (replacements, is_left) = all.entry(path.as_ref()).or_default();
                *replacements += u32::from(deed.replaces());
                *is_left = matches!(deed, ChildsDeed::Leaves(Trace::File(1.., _)));
            }
            Record::Name(place, _) => _ = logged.insert(place.path()),
            _ => {}
        }
    }
    // How one machine's child has left a file may be logged after another's has removed it.
    all.into_iter().filter(|(path, it)| *it == (1, true) && !logged.contains(path)).map(|it| it.0).collect()
}

fn kept_files<'a>(log: &'a UndoLog, chosen: impl Fn(&Place) -> bool) -> BTreeMap<&'a Path, KeptFile<'a>> {
    let (mut files, mut leaving, mut moved) = (BTreeMap::new(), BTreeMap::new(), BTreeSet::new());
    let (mut logged, mut taken, mut doubtful) =
        (BTreeSet::new(), BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
    let new = |birth| KeptFile { birth, former_names: Vec::new() };
    for record in log.outstanding().filter(|it| it.place().is_none_or(&chosen)) {
        match record {
            Record::Name(place, was) => {
                if let (true, Was::File(_, traits)) = (logged.insert(place.path()), was) {
                    files.insert(place.path(), new(Birth { inode: traits.inode, time: None }));
                }
            }
            // The program may go on writing to a file that has lost its name.
            Record::Writing(burst) if !burst.place.path.as_encoded_bytes().ends_with(b" (deleted)") => {
                let birth = burst.found.birth;
                let mut earlier = taken.get(&birth.inode).into_iter().flatten();
                if !earlier.any(|it: &(Birth, &Path)| it.0.may_be(birth)) {
                    files.entry(burst.place.path()).or_insert(new(birth));
                }
            }
            Record::Vacated { place, birth, .. } => {
                let (path, earlier) = (place.path(), taken.entry(birth.inode).or_default());
                let is_raced = earlier.iter().any(|it| it.0.may_be(*birth) && it.1 == path);
                planted::bug!(TakingsNeverRace => let is_raced = false);
                if is_raced {
                    doubtful.insert(path);
                } else {
                    earlier.push((*birth, path));
                }
                let former_names = files.remove(path).map(|it| it.former_names).unwrap_or_default();
                leaving.insert(path, KeptFile { birth: *birth, former_names });
            }
            Record::Renaming(from, to) => {
                if let Some(mut file) = leaving.remove(from.path()) {
                    file.former_names.push(from.path());
                    files.insert(to.as_ref(), file);
                }
            }
            Record::Moved(from, ..) => _ = moved.insert(from.path()),
            // A second run of that child takes it away again.
            Record::Childs(path, deed) if deed.replaces() => _ = doubtful.insert(path.as_ref()),
            _ => {}
        }
    }
    // A file may be made in a directory between the record of its renaming and that call.
    files.retain(|path, file| {
        !file.former_names.iter().chain([path]).any(|it| doubtful.contains(it))
            && !path.ancestors().skip(1).any(|it| moved.contains(it))
    });
    files
}
