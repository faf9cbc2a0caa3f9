//! A node's log: numbered segments, each begun by a checkpoint, with one frame for each sync.
//!
//! Why it is safe. A segment appears whole with its first frame, and those before it go only once its
//! checkpoint is synced. A frame is written only when all before it is synced, and an empty one marks the end
//! until then. So a crash can spoil only a frame that no header follows, which nobody was told of. Any other
//! bad byte is damage, and nothing of a damaged log is used.

use super::frame::{FORMAT, FRAME_HEADER, FrameHeader, Position, SEGMENT_HEADER, SegmentHeader};
use super::image::Image;
use super::log_size::{LogSize, Room};
use super::record::Metadata;
use super::{DiskTask, Done, Failure, Progress, Record, Work};
use std::io;

/// Bytes read at a time in search of a header.
const SEARCH_BYTES: u64 = 1 << 20;

/// A node's folder of numbered files. A crash may lose, in any part, what was written and not synced.
pub trait Folder {
    /// Every file's number and length, in order of number.
    fn list(&mut self) -> io::Result<Vec<(u64, u64)>>;
    /// Fills `bytes` from a file.
    fn read(&mut self, file: u64, offset: u64, bytes: &mut [u8]) -> io::Result<()>;
    /// Makes a new file, durably. After a crash it is whole or absent.
    fn create(&mut self, file: u64, bytes: &[u8]) -> io::Result<()>;
    /// Writes at the end of what matters in a file. Zeroes may be added after it.
    fn write(&mut self, file: u64, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Makes what was written to a file durable.
    fn sync(&mut self, file: u64) -> io::Result<()>;
    /// Cuts a file short, and makes the rest of it durable, whoever wrote it.
    fn truncate(&mut self, file: u64, length: u64) -> io::Result<()>;
    /// Removes a file, durably.
    fn remove(&mut self, file: u64) -> io::Result<()>;
}

/// Why a log cannot be read.
#[derive(Debug, thiserror::Error)]
enum Corruption {
    #[error("it is of another version")]
    Version,
    #[error("segment {} is bad at byte {}", .0.segment, .0.offset)]
    At(Position),
    #[error("a segment is missing")]
    Incomplete,
    #[error("segments {0} and {1} are from different times; empty a folder before you put a backup into it")]
    Mixed(u64, u64),
    #[error(transparent)]
    Unreadable(#[from] io::Error),
}

/// Does a node's disk tasks in its folder.
pub struct Log<F> {
    folder: F,
    gauge: LogSize,
    /// Where the next frame goes.
    end: Position,
    /// What follows `end` was left by an earlier process.
    ragged: bool,
}

impl<F: Folder> Log<F> {
    /// The log in `folder`, which stays within three times its live data plus about `slack` bytes.
    pub fn new(folder: F, slack: usize) -> Self {
        let end = Position { segment: 0, offset: 0 };
        Self { folder, gauge: LogSize::new(slack), end, ragged: false }
    }

    /// Does a disk task. Only one that writes changes anything in the folder.
    pub fn perform(&mut self, DiskTask(work): DiskTask) -> Done {
        let read = match work {
            Work::Glance => self.glance(),
            Work::Load => self.load(),
            Work::Write(records) => {
                return Done(self.write(&records).map(Progress::Synced).map_err(Into::into));
            }
        };
        Done(match read {
            Ok(image) => Ok(Progress::Read(Box::new(image))),
            Err(Corruption::Version) => Err(Failure::Version),
            Err(flaw) => Ok(Progress::Read(Box::new(Image::damaged(flaw.to_string())))),
        })
    }

    fn write(&mut self, records: &[Record]) -> io::Result<Room> {
        let mut frame = vec![0; FRAME_HEADER];
        for record in records {
            if matches!(record, Record::Blank(_) | Record::Head(..)) {
                self.commit(&mut frame)?;
                self.begin_segment(record)?;
            } else {
                let before = frame.len();
                frame = postcard::to_extend(record, frame).expect("a record can be encoded");
                self.gauge.count(record, frame.len() - before);
            }
            if matches!(record, Record::Blank(_) | Record::Complete) {
                self.commit(&mut frame)?;
                self.remove_earlier()?;
            }
        }
        self.commit(&mut frame)?;
        Ok(self.gauge.read())
    }

    /// Writes and syncs the records in `frame`, which has room for a header before them, and empties it.
    fn commit(&mut self, frame: &mut Vec<u8>) -> io::Result<()> {
        let (header, records) = frame.split_at_mut(FRAME_HEADER);
        if records.is_empty() {
            return Ok(());
        }
        let Position { segment, offset } = self.end;
        if std::mem::take(&mut self.ragged) {
            self.folder.truncate(segment, offset)?;
        }
        header.copy_from_slice(&FrameHeader::of(records).encode(self.end));
        self.folder.write(segment, offset, frame)?;
        self.folder.sync(segment)?;
        self.end = self.end.after(frame.len());
        self.gauge.add(FRAME_HEADER);
        frame.truncate(FRAME_HEADER);
        self.folder.write(segment, self.end.offset, &FrameHeader::of(&[]).encode(self.end))
    }

    fn begin_segment(&mut self, first: &Record) -> io::Result<()> {
        let start =
            Position { segment: self.folder.list()?.last().map_or(1, |&(last, _)| last + 1), offset: 0 };
        let follows = if let Record::Head(..) = first { self.end.offset } else { 0 };
        let record = postcard::to_stdvec(first).expect("a record can be encoded");
        let header = SegmentHeader { format: FORMAT, follows }.encode(start);
        let bytes = [header, FrameHeader::of(&record).encode(start.after(SEGMENT_HEADER)), record].concat();
        self.folder.create(start.segment, &bytes)?;
        (self.end, self.ragged) = (start.after(bytes.len()), false);
        self.gauge.count(first, bytes.len());
        Ok(())
    }

    fn remove_earlier(&mut self) -> io::Result<()> {
        let mut earlier = self.folder.list()?.into_iter().filter(|&(segment, _)| segment < self.end.segment);
        earlier.try_for_each(|(segment, _)| self.folder.remove(segment))
    }

    fn glance(&mut self) -> Result<Image, Corruption> {
        let Some(&(segment, length)) = self.folder.list()?.last() else { return Ok(Image::default()) };
        self.header(segment)?;
        let at = Position { segment, offset: SEGMENT_HEADER as u64 };
        let first = self.frame(at, length)?.ok_or(Corruption::At(at))?;
        let (lineage, mut standing) = match postcard::from_bytes(&first) {
            Ok(Record::Blank(lineage)) => (lineage, Metadata::default()),
            Ok(Record::Head(lineage, standing, _)) => (lineage, *standing),
            _ => return Err(Corruption::At(at)),
        };
        // A log that began blank has its label within its first few frames, if its run began.
        let mut next = at.after(FRAME_HEADER + first.len());
        while standing.label.is_none()
            && let Some(frame) = self.frame(next, length)?
        {
            let mut unread = &frame[..];
            while !unread.is_empty() {
                let (record, rest) = postcard::take_from_bytes(unread).map_err(|_| Corruption::At(next))?;
                standing.follow(&record);
                unread = rest;
            }
            next = next.after(FRAME_HEADER + frame.len());
        }
        if standing.label.is_none() && self.has_header_after(next, length)? {
            return Err(Corruption::At(next));
        }
        let mut image = Image::blank(lineage);
        image.standing = standing;
        Ok(image)
    }

    fn load(&mut self) -> Result<Image, Corruption> {
        let (files, mut image) = (self.folder.list()?, Image::default());
        let Some(&(last, length)) = files.last() else { return Ok(image) };
        // They are made and removed in their order, so no crash leaves a gap.
        if let Some(pair) = files.windows(2).find(|pair| pair[0].0 + 1 != pair[1].0) {
            return Err(Corruption::Mixed(pair[0].0, pair[1].0));
        }
        let mut segments = vec![(last, length)];
        for &(before, _) in files.iter().rev().skip(1) {
            let next = last + 1 - segments.len() as u64;
            match self.header(next)?.follows {
                end @ 1.. => segments.push((before, end)),
                _ => break,
            }
        }
        for (segment, end) in segments.into_iter().rev() {
            self.replay(segment, end, &mut image)?;
            if self.end.offset == SEGMENT_HEADER as u64 || (segment < last && self.end.offset < end) {
                return Err(Corruption::At(self.end));
            }
        }
        if self.has_header_after(self.end, length)? {
            return Err(Corruption::At(self.end));
        }
        self.ragged = true;
        if image.is_complete() { Ok(image) } else { Err(Corruption::Incomplete) }
    }

    /// Replays a segment up to `end`, or to the first frame that is not good.
    fn replay(&mut self, segment: u64, end: u64, image: &mut Image) -> Result<(), Corruption> {
        self.header(segment)?;
        self.end = Position { segment, offset: SEGMENT_HEADER as u64 };
        while let Some(frame) = self.frame(self.end, end)? {
            let mut unread = &frame[..];
            while !unread.is_empty() {
                let (record, rest) =
                    postcard::take_from_bytes(unread).map_err(|_| Corruption::At(self.end))?;
                self.gauge.count(&record, unread.len() - rest.len());
                image.replay(&record).map_err(|_| Corruption::At(self.end))?;
                unread = rest;
            }
            self.end = self.end.after(FRAME_HEADER + frame.len());
            self.gauge.add(FRAME_HEADER);
        }
        Ok(())
    }

    fn read(&mut self, at: Position, length: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length as usize];
        self.folder.read(at.segment, at.offset, &mut bytes)?;
        Ok(bytes)
    }

    fn header(&mut self, segment: u64) -> Result<SegmentHeader, Corruption> {
        let at = Position { segment, offset: 0 };
        let header =
            SegmentHeader::decode(&self.read(at, SEGMENT_HEADER as u64)?, at).ok_or(Corruption::At(at))?;
        if header.format == FORMAT { Ok(header) } else { Err(Corruption::Version) }
    }

    /// The records of the frame at `at`, if it has any, is intact, and lies before `end`.
    fn frame(&mut self, at: Position, end: u64) -> io::Result<Option<Vec<u8>>> {
        let Some(room) = end.checked_sub(at.after(FRAME_HEADER).offset) else { return Ok(None) };
        let header = FrameHeader::decode(&self.read(at, FRAME_HEADER as u64)?, at);
        let Some(header) = header.filter(|header| (1..=room).contains(&header.length)) else {
            return Ok(None);
        };
        let records = self.read(at.after(FRAME_HEADER), header.length)?;
        Ok((FrameHeader::of(&records) == header).then_some(records))
    }

    fn has_header_after(&mut self, at: Position, end: u64) -> io::Result<bool> {
        for offset in (at.offset + 1..end).step_by(SEARCH_BYTES as usize) {
            let from = Position { offset, ..at };
            let bytes = self.read(from, (SEARCH_BYTES + FRAME_HEADER as u64).min(end - offset))?;
            let mut candidates = bytes.windows(FRAME_HEADER).enumerate();
            if candidates.any(|(skipped, bytes)| FrameHeader::decode(bytes, from.after(skipped)).is_some()) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

#[cfg(test)]
mod tests {
    use super::super::record::Lineage;
    use super::*;
    use std::collections::BTreeMap;

    /// Enough of a folder for segments that have only their first frame.
    impl Folder for BTreeMap<u64, Vec<u8>> {
        fn list(&mut self) -> io::Result<Vec<(u64, u64)>> {
            Ok(self.iter().map(|(&file, bytes)| (file, bytes.len() as u64)).collect())
        }

        fn read(&mut self, file: u64, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
            io::Read::read_exact(&mut &self[&file][offset as usize..], bytes)
        }

        fn create(&mut self, file: u64, bytes: &[u8]) -> io::Result<()> {
            self.insert(file, bytes.into());
            Ok(())
        }

        fn write(&mut self, _: u64, _: u64, _: &[u8]) -> io::Result<()> {
            unimplemented!()
        }

        fn sync(&mut self, _: u64) -> io::Result<()> {
            unimplemented!()
        }

        fn truncate(&mut self, _: u64, _: u64) -> io::Result<()> {
            unimplemented!()
        }

        fn remove(&mut self, file: u64) -> io::Result<()> {
            BTreeMap::remove(self, &file);
            Ok(())
        }
    }

    #[test]
    fn a_backup_that_is_unpacked_over_later_files_is_not_passed_over() {
        let mut log = Log::new(BTreeMap::new(), 0);
        let begin_anew = |log: &mut Log<_>| _ = log.write(&[Record::Blank(Lineage(1))]).unwrap();
        begin_anew(&mut log);
        let backup = log.folder.clone();
        begin_anew(&mut log);
        begin_anew(&mut log);
        assert!(log.load().is_ok());
        log.folder.extend(backup);
        assert!(matches!(log.load(), Err(Corruption::Mixed(1, 3))));
    }
}
