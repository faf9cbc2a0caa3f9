//! Files that have been renamed without a copy in the undo log, since they were too large for one.
//!
//! Why it is safe. Every machine has the [`Record::Uncopied`] before the file is renamed, and from then on records what
//! is overwritten in that inode, under any name. Here those pieces are given to the old name, which loses the records of
//! the files that have had it since. Going back begins only if the file itself is found, never removes it, and goes no
//! further unless it has its old name again.

use super::{birth_of, look};
use lockclock_protocol::restart::{Birth, Place, Record, UndoLog, Was};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::Metadata;
use std::io;
use std::ops::{Bound, Range};
use std::path::{Path, PathBuf};

/// Those that any machine has renamed in one interval, by inode, each with the length up to which its bytes are needed.
#[derive(Default)]
pub struct Roll(BTreeMap<u64, BTreeSet<(Birth, u64)>>);

impl Roll {
    pub fn add(&mut self, (birth, length): (Birth, u64)) {
        self.0.entry(birth.inode).or_default().insert((birth, length));
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn has_inode(&self, inode: u64) -> bool {
        self.0.contains_key(&inode)
    }

    /// That length, if this is one of them. A new file may have been given the inode of one that is gone.
    pub(super) fn length_of(&self, file: &Metadata) -> Option<u64> {
        let birth = birth_of(file);
        let same = self.0.get(&birth.inode)?.iter().filter(|it| file.is_file() && it.0.may_be(birth));
        same.map(|it| it.1).max()
    }
}

/// One of them.
pub struct Uncopied {
    /// Where it was at the checkpoint, and its length then.
    place: Place,
    then: u64,
    birth: Birth,
    /// All that it may have had since.
    names: BTreeSet<PathBuf>,
}

impl Uncopied {
    fn look(&self, path: &Path) -> io::Result<Option<Metadata>> {
        Ok(look(path)?.filter(|it| it.is_file() && self.birth.may_be(birth_of(it))))
    }

    pub(super) fn is_at(&self, path: &Path) -> bool {
        matches!(self.look(path), Ok(Some(_)))
    }

    /// The same, to be looked for under other names.
    pub(super) fn renamed(self, other: impl Fn(&Path) -> PathBuf) -> Self {
        Self { names: self.names.iter().map(|it| other(it)).collect(), ..self }
    }

    /// Where it is now.
    pub(super) fn find(&self) -> Option<(&Path, Metadata)> {
        self.names.iter().find_map(|name| Some((&**name, self.look(name).ok()??)))
    }
}

/// How far these pieces go on from `start` without a gap.
pub(super) fn reach(start: u64, mut pieces: Vec<Range<u64>>) -> u64 {
    pieces.sort_by_key(|piece| piece.start);
    pieces.into_iter().fold(start, |end, piece| if piece.start <= end { end.max(piece.end) } else { end })
}

/// Gives a test of whether a name may lead to any of these files now.
pub fn may_have_any(files: &BTreeMap<PathBuf, Uncopied>) -> impl Fn(&Path) -> bool {
    let mut bearers = BTreeMap::<&Path, Vec<_>>::new();
    for file in files.values() {
        file.names.iter().for_each(|name| bearers.entry(name).or_default().push(file));
    }
    move |path| bearers.get(path).into_iter().flatten().any(|file| !matches!(file.look(path), Ok(None)))
}

/// The files of the checkpoint that have lost their names without a copy, by those names.
fn find(records: &[Record], log: &UndoLog) -> BTreeMap<PathBuf, Uncopied> {
    let (mut files, mut earliest, mut vacated) = (BTreeMap::new(), BTreeMap::new(), BTreeSet::new());
    for record in records {
        match record {
            Record::Name(place, was) => _ = earliest.entry(place.path()).or_insert(was),
            Record::Vacated { place, .. } => _ = vacated.insert(place.path()),
            Record::Uncopied(place, birth, _) if vacated.insert(place.path()) => {
                if let Some(&&Was::File(then, _)) = earliest.get(place.path()) {
                    let (place, birth, names) = (place.clone(), *birth, BTreeSet::new());
                    files.insert(place.path().into(), Uncopied { place, then, birth, names });
                }
            }
            _ => {}
        }
    }
    // Each name, with the old names of those that may have had it.
    let mut bearers =
        BTreeMap::from_iter(files.keys().map(|it: &PathBuf| (it.clone(), BTreeSet::from([it.clone()]))));
    for record in log.outstanding() {
        let Record::Moved(from, _, to) = record else { continue };
        let below = bearers.range::<Path, _>((Bound::Included(from.path()), Bound::Unbounded));
        let moved = below.map_while(|(name, olds)| {
            let rest = name.strip_prefix(from.path()).ok()?;
            Some((Path::new(to).iter().chain(rest).collect::<PathBuf>(), olds.clone()))
        });
        for (name, olds) in Vec::from_iter(moved) {
            bearers.entry(name).or_default().extend(olds);
        }
    }
    for (name, olds) in bearers {
        olds.iter()
            .for_each(|old| _ = files.get_mut(old).expect("it is one of them").names.insert(name.clone()));
    }
    files
}

/// Has a duty's records say what lay in each such file under its old name, and gives those of which they lack some bytes.
pub fn sort_out(records: &mut Vec<Record>, log: &UndoLog) -> BTreeMap<PathBuf, Uncopied> {
    let (mut files, mut named) = (find(records, log), BTreeSet::new());
    if files.is_empty() {
        return files;
    }
    // The earliest record of a name says what it had. A later one would cut the file to another's length.
    records.retain(|record| match record {
        Record::Name(place, _) => !files.contains_key(place.path()) || named.insert(place.path.clone()),
        Record::Bytes(place, ..) => !files.contains_key(place.path()),
        _ => true,
    });
    let mut by_inode = BTreeMap::<_, Vec<_>>::new();
    files.values().for_each(|file| by_inode.entry(file.birth.inode).or_default().push(file));
    let mut pieces = BTreeMap::<PathBuf, Vec<_>>::new();
    for record in log.outstanding() {
        let Record::Bytes(place, offset, bytes, inode) = record else { continue };
        for file in by_inode.get(inode).into_iter().flatten().filter(|it| it.names.contains(place.path())) {
            records.push(Record::Bytes(file.place.clone(), *offset, bytes.clone(), *inode));
            pieces.entry(file.place.path().into()).or_default().push(*offset..offset + bytes.length());
        }
    }
    files.retain(|path, file| reach(0, pieces.remove(path).unwrap_or_default()) < file.then);
    files
}
