//! A node's log: numbered segments, with one frame for each sync. A checkpoint begins a segment.
//!
//! Why it is safe. A segment appears whole with its first frame, and those before a checkpoint go only once that is
//! synced. A frame is written only when all before it is synced, and an empty one marks the end until then. So a crash
//! can spoil only a frame that no header follows, which nobody was told of. Any other bad byte is damage, and nothing
//! of a damaged log is used.
//!
//! A good frame that no header follows may be only in the page cache: after a failed sync, Linux keeps such pages and
//! never writes them. It may also have been confirmed, so it must be neither dropped nor overwritten. The log then goes
//! on in a new segment, which begins with that frame's records, and names the frame's start as the end of the old one.
//! A log of an earlier format goes on in a new segment too, and nothing of it is rewritten.
//!
//! The old segment is then cut at its end, before any header follows the new one's first frame. So one that is longer
//! all the same has come from a backup.

use super::afresh::Listing;
use super::audit::Audit;
use super::frame::{FORMAT, FRAME_HEADER, FrameHeader, Position, SEGMENT_HEADER, SegmentHeader};
use super::image::Image;
use super::log_size::{LogSize, Room};
use super::reader::{Corruption, Reader, Tail};
use super::{DiskTask, Done, Failure, Progress, Record, Work};
use std::io;

/// A node's folder of numbered files. A crash may lose, in any part, what was written and not synced.
pub trait Folder {
    /// Every file's number and length, in order of number.
    fn list(&mut self) -> io::Result<Vec<(u64, u64)>>;
    /// A number that a file keeps for as long as it exists, and that no copy of it has. A copy over its whole folder changes that too.
    fn birth(&mut self, file: u64) -> io::Result<u128>;
    /// Whether a file has been given an earlier time than that of its last change, as by a copy over it. Not every folder can tell.
    fn is_backdated(&mut self, _file: u64) -> io::Result<bool> {
        Ok(false)
    }
    /// What its machine finds in all of `--data`.
    fn list_all(&mut self) -> Listing {
        Listing::Unused
    }
    /// Fills `bytes` from a file.
    fn read(&mut self, file: u64, offset: u64, bytes: &mut [u8]) -> io::Result<()>;
    /// Makes a new file, durably. After a crash it is whole or absent.
    fn create(&mut self, file: u64, bytes: &[u8]) -> io::Result<()>;
    /// Writes at the end of what matters in a file. Zeroes may be added after it.
    fn write(&mut self, file: u64, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Makes what was written to a file durable. If that fails, it can still be read, but no later sync will save it.
    fn sync(&mut self, file: u64) -> io::Result<()>;
    /// Cuts a file short, durably.
    fn truncate(&mut self, file: u64, length: u64) -> io::Result<()>;
    /// Removes a file, durably.
    fn remove(&mut self, file: u64) -> io::Result<()>;
}

/// Does a node's disk tasks in its folder.
pub struct Log<F> {
    folder: F,
    contents: Contents,
    /// Where the next frame goes.
    end: Position,
    /// What an earlier process has left at `end`, until this one has written.
    tail: Option<Tail>,
}

/// What is known from the records so far, be they read or written.
struct Contents {
    gauge: LogSize,
    /// The segment that the last checkpoint began.
    first_needed: u64,
    audit: Option<Audit>,
}

impl Contents {
    fn add(&mut self, segment: u64, record: &Record, size: usize) {
        if record.begins_checkpoint() {
            self.first_needed = segment;
        }
        self.gauge.count(record, size);
        self.audit.iter_mut().for_each(|audit| audit.follow(record));
    }
}

impl<F: Folder> Log<F> {
    /// The log in `folder`, which stays within three times its live data plus about `slack` bytes.
    pub fn new(folder: F, slack: usize) -> Self {
        let contents = Contents { gauge: LogSize::new(slack), first_needed: 0, audit: None };
        Self { folder, contents, end: Position { segment: 0, offset: 0 }, tail: None }
    }

    /// For tests: it replays each record as it is written, and panics at one that a later job could not read.
    pub fn audited(mut self) -> Self {
        self.contents.audit = Some(Audit::default());
        self
    }

    /// Whether a run has begun in a folder, if that can be read. Nothing is confirmed before.
    pub fn is_used(mut folder: F) -> Option<bool> {
        Reader(&mut folder).glance().ok().map(|image| image.standing.label.is_some())
    }

    /// Does a disk task. Only one that writes changes anything in the folder.
    pub fn perform(&mut self, DiskTask(work): DiskTask) -> Done {
        let read = match work {
            Work::Glance => Reader(&mut self.folder).glance(),
            Work::Load => self.load(),
            Work::Write(records) => {
                return Done(self.write(&records).map(Progress::Synced).map_err(Into::into));
            }
        };
        Done(match read {
            Ok(image) if image.standing.label.is_some() => Ok(Progress::Read(Box::new(image))),
            Ok(image) => {
                let mut image = Box::new(image);
                image.beside = self.folder.list_all();
                Ok(Progress::Read(image))
            }
            Err(Corruption::Version(format)) => Err(Failure::Version(format)),
            Err(flaw) => Ok(Progress::Read(Box::new(Image::damaged(flaw.to_string())))),
        })
    }

    fn load(&mut self) -> Result<Image, Corruption> {
        let note = |segment, record: &Record, size| self.contents.add(segment, record, size);
        let Some((mut image, end, tail)) = Reader(&mut self.folder).load(note)? else {
            return Ok(Image::default());
        };
        (self.end, self.tail) = (end, Some(tail));
        if let Some((segment, birth)) = image.born {
            image.is_copied = self.folder.birth(segment)? != birth || self.folder.is_backdated(segment)?;
        }
        Ok(image)
    }

    fn write(&mut self, records: &[Record]) -> io::Result<Room> {
        let mut frame = vec![0; FRAME_HEADER];
        for record in records {
            if record.begins_checkpoint() {
                self.commit(&mut frame)?;
                self.begin_checkpoint(record)?;
            } else {
                frame = self.add(record, frame);
            }
            // A copy counts as the folder itself once a run has begun with it.
            if matches!(record, Record::Entered(_) | Record::Head(..)) {
                let born = Record::Born(self.end.segment, self.folder.birth(self.end.segment)?);
                frame = self.add(&born, frame);
            }
            if matches!(record, Record::Blank(_) | Record::Complete) {
                self.commit(&mut frame)?;
                self.remove_earlier()?;
            }
        }
        self.commit(&mut frame)?;
        Ok(self.contents.gauge.read())
    }

    fn add(&mut self, record: &Record, frame: Vec<u8>) -> Vec<u8> {
        let (before, frame) = (frame.len(), record.encode(frame));
        self.contents.add(self.end.segment, record, frame.len() - before);
        frame
    }

    /// Writes and syncs the records in `frame`, which has room for a header before them, and empties it.
    fn commit(&mut self, frame: &mut Vec<u8>) -> io::Result<()> {
        let (header, records) = frame.split_at_mut(FRAME_HEADER);
        if records.is_empty() {
            return Ok(());
        }
        let (Position { segment, offset }, tail) = (self.end, self.tail.take());
        if let Some(Tail { uncut: Some(end), .. }) = tail {
            self.folder.truncate(end.segment, end.offset)?;
        }
        if let Some(Tail { carried: Some(doubtful), .. }) = tail {
            let again = doubtful.iter().fold(Vec::new(), |bytes, record| record.encode(bytes));
            self.begin_segment(offset, &[&again[..], records].concat())?;
            self.folder.truncate(segment, offset)?;
        } else {
            if tail.is_some() {
                self.folder.truncate(segment, offset)?;
            }
            header.copy_from_slice(&FrameHeader::of(records).encode(self.end));
            self.folder.write(segment, offset, frame)?;
            self.folder.sync(segment)?;
            self.end = self.end.after(frame.len());
        }
        self.contents.gauge.add(FRAME_HEADER);
        frame.truncate(FRAME_HEADER);
        self.folder.write(self.end.segment, self.end.offset, &FrameHeader::of(&[]).encode(self.end))
    }

    fn begin_checkpoint(&mut self, first: &Record) -> io::Result<()> {
        let is_blank = matches!(first, Record::Blank(_));
        assert!(self.tail.take().is_none() || is_blank, "a log that has been read goes on with an attempt");
        self.begin_segment(if is_blank { 0 } else { self.end.offset }, &first.encode(Vec::new()))?;
        self.contents.add(self.end.segment, first, self.end.offset as usize);
        Ok(())
    }

    /// Makes a segment with one frame, of these records. The one before ends at `follows`.
    fn begin_segment(&mut self, follows: u64, records: &[u8]) -> io::Result<()> {
        let start =
            Position { segment: self.folder.list()?.last().map_or(1, |&(last, _)| last + 1), offset: 0 };
        let header = SegmentHeader { format: FORMAT, follows }.encode(start);
        let bytes =
            [&header, &FrameHeader::of(records).encode(start.after(SEGMENT_HEADER)), records].concat();
        self.folder.create(start.segment, &bytes)?;
        self.end = start.after(bytes.len());
        Ok(())
    }

    fn remove_earlier(&mut self) -> io::Result<()> {
        let mut earlier = self.folder.list()?.into_iter().filter(|it| it.0 < self.contents.first_needed);
        earlier.try_for_each(|(segment, _)| self.folder.remove(segment))
    }
}

#[cfg(test)]
mod tests;
