//! The undo log: what lay in the job's files before each change since the last checkpoint.
//!
//! It holds states and not operations, so going back can be interrupted and begun again, and a change that was recorded
//! need never have been made. Of the records since the files were last as at the checkpoint, the earliest is the one that counts.
//!
//! But another program may change a name between the record and the call, as when two jobs claim one task. Going back must not
//! undo that, so the records of an [`Attempt`] are withdrawn if its call has failed or was never made.

use super::{Answer, Burst, BurstEnd, CheckpointId, Look, Question, Stamp, TallyFile};
use crate::WorkerId;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

/// The text of the [`Record::Irreversible`] for a child that may not be run again.
pub const RAN_A_CHILD: &str = "ran another program";

/// Where a file is.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    /// Whose disks it is on, unless it is on a shared file system.
    pub disks: Option<u64>,
    /// Its name.
    pub path: OsString,
}

/// What a job that resumes may expect under a name that it had written.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Length {
    /// Of the file, or 0 if it is something else.
    pub bytes: u64,
    /// The job has made the file or rewritten it, so it is no log that others add to.
    pub is_own: bool,
    /// With `--data`: what it held.
    pub version: Option<Version>,
}

impl Length {
    /// Adds what another machine has found. One may have looked before the other had flushed its writes.
    pub(super) fn join(&mut self, other: Self) {
        let age = |it: &Self| it.version.map(|version| (version.length, version.modified));
        self.version = match age(self).cmp(&age(&other)) {
            Ordering::Less => other.version,
            Ordering::Equal => self.version.filter(|own| other.version.is_some_and(|it| it.is_like(own))),
            Ordering::Greater => self.version,
        };
        (self.bytes, self.is_own) = (self.bytes.max(other.bytes), self.is_own || other.is_own);
    }
}

/// Those of some names.
pub type Lengths = BTreeMap<Place, Length>;

/// What a file or directory has besides its contents.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Traits {
    /// As in `stat`.
    pub mode: u32,
    /// As in `stat`.
    pub inode: u64,
    /// Its user and its group.
    pub owner: (u32, u32),
    /// When it was last modified, in seconds and nanoseconds.
    pub modified: (i64, i64),
    /// Its extended attributes, ACLs among them, by name.
    pub attributes: BTreeMap<OsString, ByteBuf>,
}

/// What lay under a name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Was {
    /// The name was free.
    Nothing,
    /// A directory.
    Directory(Traits),
    /// A symbolic link to this.
    Link(OsString),
    /// A file of this length.
    File(u64, Traits),
}

/// Tells a file from another that is given its inode later, where the file system knows when each was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Birth {
    /// As in `stat`.
    pub inode: u64,
    /// When it was made.
    pub time: Option<SystemTime>,
}

impl Birth {
    /// Whether both may be one file's. Not every client of a file server is told when a file was made.
    pub fn may_be(self, other: Self) -> bool {
        self.inode == other.inode && self.time.zip(other.time).is_none_or(|(own, its)| own == its)
    }
}

/// Tells what a file holds from what it held before.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Version {
    /// Of the file.
    pub length: u64,
    /// When it was last modified.
    pub modified: SystemTime,
    /// Its inode, and when that last changed. No copy has these, and no program can set them.
    pub stamp: (u64, SystemTime),
    /// A hash of pieces from all over it.
    pub samples: [u8; 32],
    /// One of all of it, once that is known.
    pub whole: Option<[u8; 32]>,
}

impl Version {
    /// Whether they are the same, but for how much is known of them.
    pub fn is_like(&self, other: &Self) -> bool {
        (self.length, self.modified, self.samples) == (other.length, other.modified, other.samples)
    }
}

/// Where and when the job has found something as it was.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    /// The disks of the machine that looked.
    pub disks: u64,
    /// By that machine's clock.
    pub time: SystemTime,
}

/// A file that the job has opened to read it, or had open at the checkpoint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reading {
    /// The name that it gave.
    pub place: Place,
    /// The symbolic links on the way, each with what it said.
    pub links: Vec<(OsString, OsString)>,
    /// Where they led.
    pub target: OsString,
    /// What that held.
    pub version: Version,
    /// Who read it.
    pub reader: WorkerId,
    /// Where and when.
    pub seen: Seen,
}

/// What a child does to a name.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ChildsDeed {
    /// It is about to make, empty or remove what is there, so that none of that remains.
    Replaces,
    /// It is about to open that for writing.
    Alters,
    /// Every child that had done either has closed it or ended, and this is there. Or the program is about to remove just what they have left.
    Leaves(Trace),
    /// It has found the name free, and is about to put something there. That is no file to append to, which others may share.
    Makes(Seen),
}

impl ChildsDeed {
    /// Whether nothing remains of what was there.
    pub fn replaces(self) -> bool {
        matches!(self, Self::Replaces | Self::Makes(_))
    }
}

/// As much of what lies under a name as tells whether it is still as a child has left it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Trace {
    /// The name is free.
    Nothing,
    /// A directory.
    Directory,
    /// Anything else, with its length and when it was last modified.
    File(u64, SystemTime),
}

/// A call that takes a name or frees one, and that fails if another program does so first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Attempt {
    /// Tells the connection of its worker from all others.
    pub connection: u64,
    /// Its number on that.
    pub number: u64,
}

/// How it is to be told who has taken a name away, if the log never hears.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Taking {
    /// The name.
    pub place: Place,
    /// The [boot](super::Peer::boot) of its machine's warden.
    pub warden: u64,
    /// Whether that makes the call itself, and so knows its outcome for as long as it lives.
    pub is_wardens: bool,
    /// The name in a [bin](Record::Bin) that says how far the call has come.
    pub receipt: Option<OsString>,
}

/// Where a warden runs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Process {
    /// Which warden.
    pub peer: super::Peer,
    /// Stands for the running kernel.
    pub kernel: u32,
    /// The inode of its namespace of process ids, and its id there.
    pub id: (u64, u32),
}

/// A lock on a file, which a worker has tried to take without waiting, or has had at a checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lock {
    /// The disks of that worker's machine, and its process id.
    pub holder: (u64, u32),
    /// The file's name then.
    pub path: OsString,
    /// As in `stat`.
    pub inode: u64,
    /// The first byte and the last, or none for `flock`.
    pub bytes: Option<[u64; 2]>,
    /// Whether it is a writer's.
    pub is_exclusive: bool,
}

/// How far an inherited pipe or socket has been read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Draw {
    /// Whose command it was, where each machine has its own.
    pub machine: u16,
    /// The number of its descriptor.
    pub number: i32,
    /// Tells that command from the one that resumes the job.
    pub founder: u64,
    /// Whether it has come to its end.
    pub has_ended: bool,
}

/// Bytes that lay in a file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OldBytes {
    /// The log has them.
    Kept(Arc<ByteBuf>),
    /// So many zeroes, as in a hole.
    Zeroes(u64),
    /// They lie in a file of their warden's, on the same file system.
    Stashed {
        /// Its name.
        stash: OsString,
        /// Where.
        range: Range<u64>,
        /// Their CRC-32.
        checksum: u32,
    },
}

impl OldBytes {
    /// How many they are.
    pub fn length(&self) -> u64 {
        match self {
            Self::Kept(bytes) => bytes.len() as u64,
            Self::Zeroes(count) => *count,
            Self::Stashed { range, .. } => range.end - range.start,
        }
    }
}

/// The files that one going back has made anew, each with its old inode and its new.
pub type Copies = Vec<(Place, [u64; 2])>;

/// A private directory, in which going back completes what belongs under some free names of one folder.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wing {
    /// That folder.
    pub folder: Place,
    /// Its own name.
    pub path: OsString,
    /// Its user.
    pub owner: u32,
    /// Those names, which are the same in both.
    pub names: Vec<OsString>,
}

impl Wing {
    /// Each name in it, and that in its folder.
    pub fn moves(&self) -> impl Iterator<Item = [PathBuf; 2]> {
        self.names.iter().map(|name| [&self.path, &self.folder.path].map(|it| Path::new(it).join(name)))
    }
}

/// One entry of the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Record {
    /// What lay under a name.
    Name(Place, Was),
    /// What lay in a file, from this offset on, and that file's inode.
    Bytes(Place, u64, OldBytes, u64),
    /// The job may have changed this file's length otherwise than by appending.
    Grown(Place),
    /// A thread begins to change a file.
    Writing(Box<Burst>),
    /// It has paused.
    Wrote(Box<BurstEnd>),
    /// The file that is about to lose this name.
    Found(Place, Stamp),
    /// It is to have that name instead.
    Renaming(Place, OsString),
    /// A machine enters its calls in this [tally](super::tally).
    Tally(Box<TallyFile>),
    /// An entry that no such file could take, with the disks of its machine.
    Tallied(u64, Box<super::tally::Entry>),
    /// With `--data`: this file is there only until the job has gone on from this log. It may have the id of a burst that the log has.
    Token(OsString),
    /// The job may make a file under this name by a call that would as well open one that is there.
    Shareable(Place),
    /// This file or directory is about to get that other name.
    Moved(Place, Birth, OsString),
    /// This name is about to be given to that file, which has another.
    Linked(Place, Birth),
    /// This file is about to be renamed, and is too large to be copied for that. Its bytes are recorded as they are
    /// changed, under whatever name it has by then, up to this length.
    Uncopied(Place, Birth, u64),
    /// The job is about to take this name away.
    Vacated {
        /// The name.
        place: Place,
        /// What has it now.
        birth: Birth,
        /// Whether that is a file, and not empty.
        has_bytes: bool,
    },
    /// It may put something under this name, whenever that is free.
    Filled(OsString),
    /// It would read this again.
    Read(Reading),
    /// It would ask this again.
    Looked(Box<Look>),
    /// A worker keeps asking this, and so waits for the answer to change.
    Polled(Place, Question),
    /// A worker contends with other programs for a file's lock, or for a name.
    Contending(super::Stake),
    /// The program has failed by itself. Its user may mend what it has looked at, and resume it.
    Failed,
    /// One machine has recorded so many readings and links that a checkpoint is due.
    ManyReadings,
    /// It has reached its limit, which is this, and has left some out.
    TooManyReadings(usize),
    /// It would follow this symbolic link again, which said that.
    Link(Place, OsString, Seen),
    /// The program has started a child that may be run again.
    Spawned,
    /// What such a child does to this name. That is not undone.
    Childs(OsString, ChildsDeed),
    /// It may change what the job has read or written, or an input has been touched that has no hash. That would stop going back, so a checkpoint is due.
    Exposed,
    /// A worker may have this lock, and keeps it if its machine is frozen or cut off.
    Locked(Lock),
    /// It does not have it any more.
    Unlocked(Lock),
    /// A worker has asked for this lock by a call that waits, and so may have it.
    Awaited(Lock),
    /// The file with this name was locked as the job went back, perhaps by a lost machine. This outlasts every checkpoint.
    MayBeKept(OsString),
    /// A worker had this lock as the interval began, and takes it again if the job goes back to there.
    Held(Lock),
    /// It had asked for a lock that guards other files at this time, which was so long before.
    Guarding(Seen, Duration),
    /// Some worker had found this since then, and it was still so as the interval began.
    Guarded(Place, Question, Box<Answer>),
    /// One machine had found too much for that.
    TooManyGuarded,
    /// A threads program has asked for its process id, which is this. It outlasts every checkpoint.
    KnowsId(i32),
    /// Its `main` has been brought back with this one.
    NewId(i32),
    /// The offset of a descriptor that the job's command was given, by its number.
    Offset(i32, u64),
    /// A worker has read from a pipe or socket that its command was given. This outlasts every checkpoint.
    Drawn(Draw),
    /// This rank has gone on by itself in the file that this command had given it under that number. So does this.
    Parted(WorkerId, (String, i32)),
    /// Before the first checkpoint: a hash of the program, or of a library that it began with.
    Code(Place, [u8; 32]),
    /// Before the first checkpoint: a file that one machine's command was given open for reading.
    Given {
        /// Which machine.
        machine: u16,
        /// Of its descriptor.
        number: i32,
        /// The file's name then.
        name: OsString,
        /// What it held.
        version: Version,
    },
    /// Something that cannot be put back. The text follows "the program".
    Irreversible(String),
    /// Every member has found that its files can be put back. From now on their times and bytes may be those of that undoing.
    Undoing,
    /// Every file is as it was at the checkpoint again, so what came before is not to be undone a second time.
    PutBack,
    /// But for this directory, which the job had made and in which another program has files. The program is to be
    /// told that it has made it, once, when it next tries to.
    Spared(Place),
    /// A worker of this machine is about to be told so, if this is the first such record.
    Remade(Place, u16),
    /// Going back, or a backup, has made this file anew. Its inode was the first of these, and is the second.
    Copied(Place, [u64; 2]),
    /// The program is to see the old inodes of these from now on. This outlasts every checkpoint.
    Renumbered(Copies),
    /// A record on which only this call relies. The log gives it out without this wrapping.
    Tentative(Attempt, Box<Record>),
    /// That call has changed nothing. This also takes the place of each of its records, so that no log ever gets shorter.
    Withdrawn(Attempt),
    /// That call is to make this with a mark, by which it can be told from another program's.
    Claim(Attempt, Place),
    /// It has, and is about to take the mark off.
    Won(Attempt),
    /// A worker's working directory had this name and this inode.
    Workplace(OsString, u64, Seen),
    /// What the command with this [boot](super::Peer::boot) gives a worker, encoded. This outlasts every checkpoint.
    Surroundings(u64, Arc<ByteBuf>),
    /// This rank, or `main`, has first been started by that warden's command. So does this.
    Began(WorkerId, super::Peer),
    /// This rank, or `main`, has set this signal's action so many times, and has it blocked or not.
    Readied(WorkerId, i32, [u8; 2]),
    /// A call is to take away a name that the job has not touched before. If it does, it has [`Self::Won`].
    Taking(Attempt, Box<Taking>),
    /// This name has come or gone while the job still had the locks of [`Self::Guarding`], so they do not guard it.
    Unguarded(OsString),
    /// With `--data`: the program has had this signal from outside.
    Signalled(i32),
    /// The checkpoint from before such a signal. This outlasts the later ones.
    Earlier(Box<super::earlier::Earlier>),
    /// This rank, or `main`, has had this signal and has not died of it. It says whether that was ignored.
    Outlived(WorkerId, i32, bool),
    /// The undoing is about to use this. It is emptied after [`Self::PutBack`].
    Wing(Box<Wing>),
    /// All have been.
    HandedBack,
    /// Calls by name may go through this directory, of the warden with this [boot](super::Peer::boot).
    Bin(OsString, u64),
    /// A call by name is about to be made that nothing fences, on the machine of the warden with this boot.
    Unfenced(Attempt, u64),
    /// It is over.
    Returned(Attempt),
    /// A warden is about to log something in this interval.
    Warden(Process),
    /// This is the log of an [earlier](Self::Earlier) checkpoint, from before this signal.
    Forgetting(i32),
    /// With `--data`: these are to be among the next checkpoint's [marks](super::Premises::asked).
    Asked(Vec<u16>),
    /// With `--data`: no member waits for its disk for this record, since it is logged again soon. The log takes the wrapping off.
    Advance(Box<Record>),
    /// This input is mapped beyond its end, so the program may load what it gains, unseen. That lasts for as long as it is an input.
    Overhung(OsString),
    /// A child is about to write to this file, which is as described at this time.
    Drafting(OsString, Trace, SystemTime),
    /// That child has ended.
    Drafted(OsString),
    /// A child is about to rename this directory, which a second run of it would need.
    ChildMoves(Place),
    /// A worker has read this from its machine's own disk before the checkpoint, and may do so again. It was still there then.
    Staged(Box<Reading>),
    /// These workers had been given the signal with this id by the checkpoint.
    HasHad(u64, BTreeSet<WorkerId>),
    /// Another program may be waiting for a lock that is [held](Self::Held) on this file.
    Contended(OsString),
    /// A lock of [`Self::Guarding`] is one with which programs take turns, so it also guards what the job has written under it.
    TakenInTurn,
    /// The job may make a symbolic link that says this.
    Pointing(OsString),
}

/// The records since the last whole checkpoint, each with the attempt at a checkpoint that it follows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct UndoLog(pub(super) Vec<(CheckpointId, Record)>);

impl Place {
    /// Its name.
    pub fn path(&self) -> &Path {
        self.path.as_ref()
    }
}

impl Record {
    /// The name that it says is changed.
    pub fn place(&self) -> Option<&Place> {
        match self {
            Self::Name(place, _)
            | Self::Bytes(place, ..)
            | Self::Grown(place)
            | Self::Vacated { place, .. }
            | Self::Uncopied(place, ..)
            | Self::Linked(place, _)
            | Self::Found(place, _)
            | Self::Renaming(place, _)
            | Self::Shareable(place)
            | Self::Moved(place, ..) => Some(place),
            Self::Guarding(..) | Self::Guarded(..) | Self::Unguarded(_) | Self::Taking(..) => None,
            Self::Tally(_) | Self::Tallied(..) | Self::Token(_) => None,
            Self::Writing(burst) => Some(&burst.place),
            Self::Wrote(end) => Some(&end.place),
            Self::Spawned | Self::Childs(..) | Self::Filled(_) | Self::Read(..) | Self::Copied(..) => None,
            Self::Link(..) | Self::Offset(..) | Self::Code(..) | Self::Irreversible(_) => None,
            Self::Renumbered(_)
            | Self::Undoing
            | Self::PutBack
            | Self::Wing(_)
            | Self::HandedBack
            | Self::Bin(..)
            | Self::Warden(_)
            | Self::Unfenced(..)
            | Self::Returned(_)
            | Self::Spared(_)
            | Self::Remade(..)
            | Self::Drawn(_) => None,
            Self::ManyReadings | Self::TooManyGuarded | Self::TooManyReadings(_) | Self::Given { .. } => None,
            Self::Forgetting(_) | Self::Asked(_) | Self::Awaited(_) | Self::MayBeKept(_) => None,
            Self::Advance(_) | Self::Overhung(_) | Self::Drafting(..) | Self::Drafted(_) => None,
            Self::ChildMoves(_) | Self::Staged(_) => None,
            Self::Tentative(_, record) => record.place(),
            Self::HasHad(..) | Self::Contended(_) | Self::TakenInTurn | Self::Pointing(_) => None,
            Self::Surroundings(..) | Self::Began(..) | Self::Parted(..) | Self::Readied(..) => None,
            Self::Signalled(_) | Self::Earlier(_) | Self::Outlived(..) => None,
            Self::KnowsId(_) | Self::NewId(_) | Self::Claim(..) | Self::Won(_) | Self::Contending(_) => None,
            Self::Held(_) | Self::Looked(_) | Self::Polled(..) | Self::Failed | Self::Exposed => None,
            Self::Withdrawn(_) | Self::Workplace(..) | Self::Locked(_) | Self::Unlocked(_) => None,
        }
    }

    /// That name, and any under which it says that something may be put.
    pub fn names_mut(&mut self) -> Vec<&mut OsString> {
        match self {
            Self::Name(place, _)
            | Self::Bytes(place, ..)
            | Self::Grown(place)
            | Self::Vacated { place, .. }
            | Self::Uncopied(place, ..)
            | Self::Linked(place, _)
            | Self::Found(place, _)
            | Self::Shareable(place) => vec![&mut place.path],
            Self::Moved(from, _, to) | Self::Renaming(from, to) => vec![&mut from.path, to],
            Self::Writing(burst) => vec![&mut burst.place.path],
            Self::Wrote(end) => vec![&mut end.place.path],
            Self::Filled(path) => vec![path],
            Self::Tentative(_, record) => record.names_mut(),
            other => {
                assert!(other.place().is_none(), "each record of a change is listed here");
                Vec::new()
            }
        }
    }

    fn wing(&self) -> Option<&Wing> {
        if let Self::Wing(wing) = self { Some(wing) } else { None }
    }

    /// Whether it is kept as it is when a later checkpoint is whole.
    pub(super) fn lasts(&self) -> bool {
        matches!(
            self,
            Self::KnowsId(_)
                | Self::Earlier(_)
                | Self::Renumbered(_)
                | Self::Surroundings(..)
                | Self::Began(..)
                | Self::Parted(..)
                | Self::MayBeKept(_)
        )
    }

    /// The inode of the file whose change it tells of.
    pub(super) fn inode_mut(&mut self) -> Option<&mut u64> {
        Some(match self {
            Self::Name(_, Was::File(_, Traits { inode, .. })) | Self::Bytes(.., inode) => inode,
            Self::Moved(_, birth, _)
            | Self::Linked(_, birth)
            | Self::Uncopied(_, birth, _)
            | Self::Vacated { birth, .. }
            | Self::Found(_, Stamp { birth, .. }) => &mut birth.inode,
            Self::Writing(burst) => &mut burst.found.birth.inode,
            Self::Wrote(end) => &mut end.left.birth.inode,
            Self::Tentative(_, record) => record.inode_mut()?,
            _ => return None,
        })
    }

    pub(super) fn unwrapped(&self) -> &Self {
        if let Self::Tentative(_, record) = self { record } else { self }
    }
}

impl UndoLog {
    /// Adds the records of changes that follow an attempt at a checkpoint.
    pub fn add(&mut self, interval: CheckpointId, records: Vec<Record>) {
        for record in records {
            if let Record::Withdrawn(attempt) = record {
                self.withdraw(attempt);
            }
            self.0.push((interval, if let Record::Advance(record) = record { *record } else { record }));
        }
    }

    pub(super) fn withdraw(&mut self, attempt: Attempt) {
        for (_, record) in &mut self.0 {
            if matches!(record, Record::Tentative(its, _) if *its == attempt) {
                *record = Record::Withdrawn(attempt);
            }
        }
    }

    pub(super) fn forget_before(&mut self, checkpoint: CheckpointId) {
        planted::bug!(CommitForgetsLaterChanges => return self.0.clear());
        let (mut spared, mut copies, mut draws) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        let mut overhung = BTreeMap::new();
        for (interval, record) in
            self.0.extract_if(.., |(interval, it)| *interval < checkpoint && !it.lasts())
        {
            match record {
                Record::Spared(place) => _ = spared.insert(place, interval),
                Record::Remade(place, _) => _ = spared.remove(&place),
                Record::Copied(place, inode) => _ = copies.insert((place, inode), interval),
                Record::Drawn(draw) => _ = draws.insert(draw, interval),
                Record::Overhung(path) => _ = overhung.insert(path, interval),
                _ => {}
            }
        }
        let inputs = self.records().filter_map(|it| if let Record::Read(it) = it { Some(it) } else { None });
        let overhung = Vec::from_iter(inputs.filter_map(|it| overhung.remove_entry(&it.target)));
        self.0.splice(..0, overhung.into_iter().map(|(path, interval)| (interval, Record::Overhung(path))));
        self.0.splice(..0, draws.into_iter().map(|(draw, interval)| (interval, Record::Drawn(draw))));
        self.0.splice(..0, spared.into_iter().map(|(place, interval)| (interval, Record::Spared(place))));
        // A worker looks for these only when it next uses a mapped file.
        let copies =
            copies.into_iter().map(|((place, inode), interval)| (interval, Record::Copied(place, inode)));
        self.0.splice(..0, copies);
    }

    /// The files that have been [made anew](Record::Copied), each with its old inode and its new.
    pub fn copies(&self) -> impl Iterator<Item = (&Place, [u64; 2])> {
        self.records()
            .filter_map(|it| if let Record::Copied(place, inode) = it { Some((place, *inode)) } else { None })
    }

    /// Those of each [`Record::Renumbered`], the earliest first.
    pub fn renumberings(&self) -> impl Iterator<Item = &Copies> {
        self.records().filter_map(|it| if let Record::Renumbered(copies) = it { Some(copies) } else { None })
    }

    /// If the same descriptor of an earlier command has been read, whether that came to its end.
    pub fn drawn_before(&self, now: Draw) -> Option<bool> {
        let is_earlier =
            |it: &Draw| (it.machine, it.number) == (now.machine, now.number) && it.founder != now.founder;
        let draws =
            self.records().filter_map(|it| if let Record::Drawn(draw) = it { Some(*draw) } else { None });
        draws.filter(is_earlier).map(|it| it.has_ended).max()
    }

    /// The directories that have been spared, and that the program has yet to make again.
    pub fn hidden(&self) -> BTreeSet<&Place> {
        let mut hidden = BTreeSet::new();
        for record in self.records() {
            match record {
                Record::Spared(place) => _ = hidden.insert(place),
                Record::Remade(place, _) => hidden.retain(|it| it.path != place.path),
                _ => {}
            }
        }
        hidden
    }

    /// One of those.
    pub fn any_spared(&self) -> Option<&Place> {
        self.hidden().pop_first()
    }

    /// If this directory has been [spared](Record::Spared): its place, and the machine that has made it again, if any.
    pub fn spared(&self, path: &Path) -> Option<(&Place, Option<u16>)> {
        self.records().fold(None, |found, record| match (record, found) {
            (Record::Spared(place), _) if place.path() == path => Some((place, None)),
            (Record::Remade(its, machine), Some((place, None))) if its == place => {
                Some((place, Some(*machine)))
            }
            _ => found,
        })
    }

    /// All of them, the earliest first.
    pub fn records(&self) -> impl DoubleEndedIterator<Item = &Record> {
        self.0.iter().map(|(_, record)| record.unwrapped())
    }

    /// The stashes that have its [`OldBytes`], its tallies and tokens, and its [bins](Self::bins).
    pub fn stashes(&self) -> BTreeSet<PathBuf> {
        let stash_of = |record: &Record| match record {
            Record::Bytes(_, _, OldBytes::Stashed { stash, .. }, _) => Some(stash.into()),
            Record::Tally(tally) => Some(tally.path.clone().into()),
            Record::Token(path) => Some(path.into()),
            _ => None,
        };
        let earlier =
            self.records().filter_map(|it| if let Record::Earlier(it) = it { Some(it) } else { None });
        self.records()
            .filter_map(stash_of)
            .chain(self.bins())
            .chain(earlier.flat_map(|it| it.undo.stashes()))
            .collect()
    }

    /// The directories of each [`Record::Bin`].
    pub fn bins(&self) -> BTreeSet<PathBuf> {
        self.records()
            .filter_map(|it| if let Record::Bin(path, _) = it { Some(path.into()) } else { None })
            .collect()
    }

    /// The attempts at an undoing that has yet to be completed, the earliest first.
    pub fn undoings(&self) -> Vec<CheckpointId> {
        self.outstanding_entries()
            .iter()
            .filter(|it| matches!(it.1, Record::Undoing))
            .map(|it| it.0)
            .collect()
    }

    /// The wings of such an undoing.
    pub fn wings_in_use(&self) -> impl Iterator<Item = &Wing> {
        self.outstanding().filter_map(Record::wing)
    }

    /// Those of one that has been, unless they are known to have been emptied.
    pub fn due_wings(&self) -> impl Iterator<Item = &Wing> {
        let recent = self.records().rev().take_while(|it| !matches!(it, Record::HandedBack));
        recent.skip_while(|it| !matches!(it, Record::PutBack)).filter_map(Record::wing)
    }

    /// Whether any member has something to do once all is put back: to empty a wing, or to set aside what children have made.
    pub fn needs_handing_back(&self) -> bool {
        self.due_wings().next().is_some()
            || self.records().any(|it| matches!(it, Record::Childs(_, ChildsDeed::Makes(_))))
    }

    /// The process id that the program [knows](Record::KnowsId).
    pub fn known_id(&self) -> Option<i32> {
        self.records().rev().find_map(|it| if let Record::KnowsId(id) = it { Some(*id) } else { None })
    }

    /// The process id that the program is to take, now that it has gone back.
    pub fn new_id(&self) -> Option<i32> {
        self.outstanding().find_map(|it| if let Record::NewId(id) = it { Some(*id) } else { None })
    }

    /// Those that were made between this checkpoint and the next attempt at one.
    pub fn records_after(&self, checkpoint: CheckpointId) -> impl Iterator<Item = &Record> {
        self.0.iter().filter(move |(interval, _)| *interval == checkpoint).map(|(_, record)| record)
    }

    /// Whether a worker had a lock that [guards other files](Record::Guarding) at this checkpoint.
    pub fn has_section_at(&self, checkpoint: CheckpointId) -> bool {
        self.records_after(checkpoint).any(|it| matches!(it, Record::Guarding(..)))
    }

    /// The locks that workers had at this checkpoint.
    pub fn held_at(&self, checkpoint: CheckpointId) -> impl Iterator<Item = &Lock> {
        self.0.iter().filter_map(move |(interval, record)| match record {
            Record::Held(lock) if *interval == checkpoint => Some(lock),
            _ => None,
        })
    }

    /// Those that were made since this [founder](CheckpointId::founder) began or resumed the job.
    pub fn records_under(&self, founder: u64) -> impl Iterator<Item = &Record> {
        self.0.iter().filter(move |(id, _)| id.founder == founder).map(|(_, record)| record.unwrapped())
    }

    /// Those of the changes that have not been undone, the earliest first.
    pub fn outstanding(&self) -> impl DoubleEndedIterator<Item = &Record> {
        self.outstanding_entries().iter().map(|(_, record)| record.unwrapped())
    }

    pub(super) fn outstanding_entries(&self) -> &[(CheckpointId, Record)] {
        let mark = self.0.iter().rposition(|(_, record)| matches!(record, Record::PutBack));
        &self.0[mark.map_or(0, |it| it + 1)..]
    }

    /// The signal that going back is to [forget](Record::Forgetting), unless that has begun.
    pub fn signal_to_forget(&self) -> Option<i32> {
        let mut unbegun = self.outstanding().rev().take_while(|it| !matches!(it, Record::Undoing));
        unbegun.find_map(|it| if let Record::Forgetting(signal) = it { Some(*signal) } else { None })
    }

    /// What the program has done that cannot be undone.
    pub fn irreversible(&self) -> Option<&str> {
        self.records()
            .find_map(|record| if let Record::Irreversible(what) = record { Some(&**what) } else { None })
    }

    /// What lay at the checkpoint under each name that has yet to be put back.
    pub fn earliest(&self) -> BTreeMap<&Place, &Was> {
        let names = self.outstanding().rev().filter_map(|record| match record {
            Record::Name(place, was) => Some((place, was)),
            _ => None,
        });
        names.collect()
    }

    /// Those names.
    pub fn places(&self) -> BTreeSet<Place> {
        self.earliest().into_keys().cloned().collect()
    }
}
