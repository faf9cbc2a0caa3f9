//! Following each file through the undo log, under all its names, and checking the times at which the job has seen it.
//!
//! Every write sets its file's time of change, which no program can set back. The job looks at that before each burst and after each
//! write. So a time that is later than any which the job has left, and which no burst under way can have set, is another program's.
//! That is no write if the length and the time of modification are ones that the job knows, as after a rename. Times prove nothing: they
//! only tell of changes that the tally cannot, to bytes that the job has not touched or has since removed.

use super::names::is_posix;
use super::pages::data_in;
use super::survey::Duty;
use super::{stash, versions};
use lockclock_protocol::restart::{Birth, Burst, ChildsDeed, OldBytes, Record, Stamp, Trace, Traits, Was};
use rangemap::{RangeMap, RangeSet};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

/// What the job has done to one file.
pub struct Life<'a> {
    pub birth: Birth,
    /// The last under which it has been seen.
    name: &'a Path,
    /// At the checkpoint, and what the log has of the bytes that it had then: each piece with its offset.
    pub first_length: u64,
    pieces: Vec<(u64, &'a OldBytes)>,
    earliest: RangeMap<u64, usize>,
    pub bursts: Vec<&'a Burst>,
    /// Whether the log lacks the end of one.
    pub is_being_written: bool,
    /// The latest time of change that a call of the job's has left, and the most bytes that it has been seen to have.
    latest: SystemTime,
    longest: u64,
    /// Whether it has ever been about to lose a name, and whether that may have been its end. Another may then have its inode.
    pub was_vacated: bool,
    may_be_gone: bool,
    is_linked: bool,
}

/// All of one duty's. Each is known by its index.
#[derive(Default)]
pub struct Lives<'a> {
    pub all: Vec<Life<'a>>,
    /// The last to have each device and inode, and all that have had each name.
    by_inode: BTreeMap<(u64, u64), usize>,
    by_name: BTreeMap<&'a Path, Vec<usize>>,
    /// The renames that going back undoes, each with its old name and its new, the earliest first.
    moves: Vec<(&'a Path, &'a Path)>,
    /// The device of each folder, if machines agree on its inodes and times.
    devices: BTreeMap<&'a Path, Option<u64>>,
    /// The lengths and times that files had at the checkpoint, or that the job has given them. A backup has no more than these.
    stamps: BTreeSet<(u64, SystemTime)>,
    /// The names under which the job has found another program's change.
    pub disturbed: BTreeSet<&'a Path>,
    /// The names that children have replaced, and those to which the job has renamed any of them.
    childrens: BTreeSet<PathBuf>,
}

fn modified(&Traits { modified: (seconds, nanoseconds), .. }: &Traits) -> SystemTime {
    let whole = Duration::from_secs(seconds.unsigned_abs());
    let time = if seconds < 0 { SystemTime::UNIX_EPOCH - whole } else { SystemTime::UNIX_EPOCH + whole };
    time + Duration::from_nanos(nanoseconds as u64)
}

impl Life<'_> {
    /// Those of some bytes of which the log has the old ones, or only those that were not zeroes.
    pub fn logged(&self, bytes: &Range<u64>, with_zeroes: bool) -> RangeSet<u64> {
        let is_wanted = |index: usize| with_zeroes || !matches!(self.pieces[index].1, OldBytes::Zeroes(_));
        let all = self.earliest.overlapping(bytes).filter(|it| is_wanted(*it.1));
        all.map(|(it, _)| it.start.max(bytes.start)..it.end.min(bytes.end))
            .filter(|it| !it.is_empty())
            .collect()
    }

    /// Those that going back may change, and in which a file has more than holes.
    pub fn data_at_stake(&self, file: &File, bytes: &Range<u64>) -> io::Result<RangeSet<u64>> {
        let added = self.first_length.max(bytes.start)..bytes.end;
        let all = self.logged(bytes, true).into_iter().chain([added]).map(|it| data_in(file, it));
        Ok(all.collect::<io::Result<Vec<_>>>()?.into_iter().flatten().collect())
    }

    /// What some bytes were at the checkpoint, given what they are `now`. The job has not changed those that the log lacks.
    pub fn then(&self, bytes: &Range<u64>, now: &[u8]) -> io::Result<Vec<u8>> {
        let mut then = now.to_vec();
        then[(self.first_length.clamp(bytes.start, bytes.end) - bytes.start) as usize..].fill(0);
        for (range, &index) in self.earliest.overlapping(bytes) {
            let (start, end, (offset, old)) =
                (range.start.max(bytes.start), range.end.min(bytes.end), self.pieces[index]);
            let part = &mut then[(start - bytes.start) as usize..(end - bytes.start) as usize];
            match old {
                OldBytes::Zeroes(_) => part.fill(0),
                _ => part
                    .copy_from_slice(&stash::load(old)?[(start - offset) as usize..(end - offset) as usize]),
            }
        }
        Ok(then)
    }
}

impl<'a> Lives<'a> {
    pub fn of(duty: &'a Duty) -> Self {
        let (mut lives, mut named, mut ends) = (Self::default(), BTreeSet::new(), BTreeMap::new());
        for record in &duty.records {
            if let Record::Wrote(end) = record {
                ends.insert(end.id, (end.left, end.longest));
            } else if let Some(folder) = record.place().and_then(|it| it.path().parent()) {
                let device =
                    || folder.ancestors().find_map(|it| it.metadata().ok()).filter(|_| is_posix(folder));
                lives.devices.entry(folder).or_insert_with(|| device().map(|it| it.dev()));
            }
        }
        let mut childrens = BTreeMap::new();
        for record in &duty.records {
            if let Record::Childs(path, deed) = record {
                childrens.insert(Path::new(path), *deed);
                let path = duty.wings.private(path.as_ref());
                if let ChildsDeed::Leaves(Trace::File(length, modified)) = *deed {
                    lives.stamps.extend(lives.childrens.contains(&path).then_some((length, modified)));
                }
                lives.childrens.extend(deed.replaces().then_some(path));
            }
            let Some(path) = record.place().map(|it| it.path()) else { continue };
            match record {
                Record::Name(_, was) => {
                    if let (is_first, Was::File(length, traits)) = (named.insert(path), was) {
                        let birth = Birth { inode: traits.inode, time: None };
                        lives.meet(path, birth, *length, if is_first { *length } else { 0 });
                        lives.stamps.extend(is_first.then(|| (*length, modified(traits))));
                    }
                }
                &Record::Bytes(_, offset, ref old, inode) => {
                    let Some(life) = lives.named(path, Birth { inode, time: None }).next() else { continue };
                    let life = &mut lives.all[life];
                    let bytes = offset.min(life.first_length)..life.first_length.min(offset + old.length());
                    for gap in Vec::from_iter(life.earliest.gaps(&bytes)) {
                        life.earliest.insert(gap, life.pieces.len());
                        life.pieces.push((offset, old));
                    }
                }
                Record::Found(_, found) => {
                    let as_found = ChildsDeed::Leaves(Trace::File(found.length, found.modified));
                    if childrens.remove(&*duty.wings.public(path)) == Some(as_found) {
                        lives.meet_childs(path, found);
                    }
                    let life = lives.sight(path, found);
                    (life.was_vacated, life.may_be_gone) = (true, true);
                }
                Record::Renaming(_, to) => {
                    lives.childrens.extend(lives.childrens.contains(path).then(|| to.into()));
                    let Some(&index) = lives.by_name.get(path).and_then(|it| it.last()) else { continue };
                    (lives.all[index].name, lives.all[index].may_be_gone) = (to.as_ref(), false);
                    lives.by_name.entry(to.as_ref()).or_default().push(index);
                }
                Record::Moved(_, _, to) => lives.moves.push((path, to.as_ref())),
                Record::Linked(_, birth) => {
                    lives.with_inode(path, *birth).into_iter().for_each(|it| lives.all[it].is_linked = true)
                }
                Record::Writing(burst) => {
                    let (life, left) = (lives.sight(path, &burst.found), ends.get(&burst.id));
                    life.bursts.push(burst);
                    life.is_being_written |= left.is_none();
                    if let Some((left, longest)) = left {
                        (life.latest, life.longest) =
                            (life.latest.max(left.changed), life.longest.max(*longest));
                        lives.stamps.insert((left.length, left.modified));
                    }
                }
                _ => {}
            }
        }
        lives
    }

    fn device(&self, path: &Path) -> Option<u64> {
        *self.devices.get(path.parent()?)?
    }

    fn with_inode(&self, path: &Path, birth: Birth) -> Option<usize> {
        let index = *self.by_inode.get(&(self.device(path)?, birth.inode))?;
        self.all[index].birth.may_be(birth).then_some(index)
    }

    /// Those that a file may be, the likeliest first. It may be a copy, and the last call on its name may not have been made.
    pub fn named(&self, path: &Path, birth: Birth) -> impl Iterator<Item = usize> + use<> {
        self.with_inode(path, birth)
            .map_or_else(|| self.bearers(path).rev().take(2).collect(), |it| vec![it])
            .into_iter()
    }

    /// All that have had this name, the earliest first.
    pub fn bearers(&self, path: &Path) -> impl DoubleEndedIterator<Item = usize> {
        self.by_name.get(path).into_iter().flatten().copied()
    }

    /// Those that going back may have brought to this name along with their folder. None if the file's inode tells which it is.
    pub fn brought_to(&self, path: &Path, birth: Birth) -> Vec<usize> {
        let mut names = BTreeSet::from([path]);
        for (from, to) in self.moves.iter().filter(|_| self.with_inode(path, birth).is_none()) {
            let below = names.iter().filter(|it| *it != from).filter_map(|it| it.strip_prefix(from).ok());
            let later = below.filter_map(|rest| Some(*self.by_name.get_key_value(&*to.join(rest))?.0));
            names.extend(Vec::from_iter(later));
        }
        names.remove(path);
        names.into_iter().flat_map(|it| self.bearers(it).rev()).collect()
    }

    /// Whether an empty file may be one that the job has made and never written to.
    pub fn may_be_unwritten(&self, path: &Path, birth: Birth) -> bool {
        let lives_on = |it: &Life| it.is_linked && birth.time.is_some() && it.birth == birth;
        let is_elsewhere = |it: &Life| it.name != path && self.with_inode(path, birth).is_none();
        self.named(path, birth)
            .next()
            .map(|it| &self.all[it])
            .is_none_or(|it| it.may_be_gone && !lives_on(it) || is_elsewhere(it))
    }

    /// Finds the life of a file that has been seen, or begins one with this `first_length`.
    fn meet(&mut self, path: &'a Path, birth: Birth, length: u64, first_length: u64) -> usize {
        let known = self.with_inode(path, birth);
        let by_name = || self.by_name.get(path)?.last().copied().filter(|&it| self.all[it].name == path);
        let lives_on = |it: &Life| !it.may_be_gone || length > 0 && (it.is_linked || it.name == path);
        let index = known.or_else(by_name).filter(|&it| lives_on(&self.all[it])).unwrap_or_else(|| {
            self.all.push(Life {
                birth,
                name: path,
                first_length,
                pieces: Vec::new(),
                earliest: RangeMap::new(),
                bursts: Vec::new(),
                is_being_written: false,
                latest: SystemTime::UNIX_EPOCH,
                longest: first_length,
                was_vacated: false,
                may_be_gone: false,
                is_linked: false,
            });
            self.all.len() - 1
        });
        let life = &mut self.all[index];
        let time = birth.time.or(life.birth.time.filter(|_| life.birth.inode == birth.inode));
        (life.birth, life.name, life.may_be_gone) = (Birth { time, ..birth }, path, false);
        self.by_inode.extend(self.device(path).map(|device| ((device, birth.inode), index)));
        let named = self.by_name.entry(path).or_default();
        named.extend((named.last() != Some(&index)).then_some(index));
        index
    }

    /// For a file that is just as a child has left it. If the job had taken that name away before, a life begins with the child's bytes.
    fn meet_childs(&mut self, path: &'a Path, found: &Stamp) {
        let count = self.all.len();
        if self.meet(path, found.birth, found.length, found.length) == count {
            self.stamps.insert((found.length, found.modified));
        }
    }

    /// [Meets](Self::meet) a file that the job has looked at just before a call.
    fn sight(&mut self, path: &'a Path, found: &Stamp) -> &mut Life<'a> {
        let index = self.meet(path, found.birth, found.length, 0);
        if !(self.all[index].is_being_written || self.is_as_left(index, path, found)) {
            self.disturbed.insert(path);
        }
        self.stamps.insert((found.length, found.modified));
        let life = &mut self.all[index];
        life.longest = life.longest.max(found.length);
        life
    }

    /// Whether a child may have filled what has this name.
    pub fn may_be_childs(&self, path: &Path) -> bool {
        self.childrens.contains(path)
    }

    /// Whether a file is as the job or a child has left it, or the job was writing to it, and has never found it otherwise.
    pub fn is_familiar(&self, path: &Path, now: &Stamp) -> bool {
        !self.disturbed.contains(path)
            && (self.stamps.contains(&(now.length, now.modified))
                || self.named(path, now.birth).next().is_some_and(|it| self.all[it].is_being_written))
    }

    /// Whether a file's length and times give no sign of another program since the job's last burst ended.
    pub fn is_as_left(&self, life: usize, path: &Path, now: &Stamp) -> bool {
        let life = &self.all[life];
        let is_copied = |&(length, time): &(u64, SystemTime)| {
            length == now.length && versions::times_of_copies(time).contains(&now.modified)
        };
        // Other kinds may set the time when the file is closed or its cache is flushed. Making a file sets it too.
        let has_time = self.device(path).is_some() && (life.longest > 0 || !life.bursts.is_empty());
        self.stamps.range((now.length, now.modified)..).next().is_some_and(is_copied)
            || now.length <= life.longest && (!has_time || now.changed <= life.latest)
    }
}
