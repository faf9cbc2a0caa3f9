//! Reading a node's [log](super::log), and telling a torn end from damage.

use super::formats::{Decoder, decoder};
use super::frame::{FORMAT, FRAME_HEADER, FrameHeader, Position, SEGMENT_HEADER, SegmentHeader};
use super::image::{Image, OutOfOrder};
use super::record::Metadata;
use super::{Folder, Record};
use std::io;
use std::ops::ControlFlow;

/// Bytes read at a time in search of a header.
const SEARCH_BYTES: u64 = 1 << 20;

/// Why a log cannot be read.
#[derive(Debug, thiserror::Error)]
pub enum Corruption {
    #[error("it is of format {0}")]
    Version(u32),
    #[error("segment {} has {what} at byte {}", at.segment, at.offset)]
    At { at: Position, what: Flaw },
    #[error("a segment is missing")]
    Incomplete,
    #[error("segments {0} and {1} are from different times; empty a folder before you put a backup into it")]
    Mixed(u64, u64),
    #[error(transparent)]
    Unreadable(#[from] io::Error),
}

/// What is wrong at some place. The last two have good checksums, so they are lockclock's fault and not the disk's.
#[derive(Debug, thiserror::Error)]
pub enum Flaw {
    #[error("a bad header")]
    SegmentHeader,
    #[error("a frame with a bad header")]
    FrameHeader,
    #[error("a frame with a bad checksum")]
    Checksum,
    #[error("an early end")]
    CutShort,
    #[error("an intact frame that cannot be decoded ({0})")]
    Undecodable(postcard::Error),
    #[error("an intact frame with {0}")]
    OutOfOrder(OutOfOrder),
}

impl Flaw {
    fn at(self, at: Position) -> Corruption {
        Corruption::At { at, what: self }
    }
}

/// How a log that has been read can go on.
pub struct Tail {
    /// The end of the segment before the last, if that may not yet have been cut there.
    pub uncut: Option<Position>,
    /// If it must go on in a new segment: the records that follow its end, but may not be on the disk.
    pub carried: Option<Vec<Record>>,
}

struct Segment {
    number: u64,
    /// The file's length, or where the next segment says that it ends.
    end: u64,
    /// Whether the file has nothing after that.
    is_cut: bool,
    /// The end of its first frame, if that begins no checkpoint.
    after_carried: Option<Position>,
    format: u32,
    decode: Decoder,
}

impl Segment {
    fn first_frame(&self) -> Position {
        Position { segment: self.number, offset: SEGMENT_HEADER as u64 }
    }
}

struct Frame {
    at: Position,
    bytes: usize,
    /// Each with its size.
    records: Vec<(Record, usize)>,
}

impl Frame {
    fn end(&self) -> Position {
        self.at.after(FRAME_HEADER + self.bytes)
    }
}

/// It changes nothing in the folder.
pub struct Reader<'a, F>(pub &'a mut F);

impl<F: Folder> Reader<'_, F> {
    /// Finds out whose the folder is, from as few frames as it can.
    pub fn glance(&mut self) -> Result<Image, Corruption> {
        let (files, mut lineage, mut standing) = (self.0.list()?, None, Metadata::default());
        let segments = self.segments(&files, true)?;
        // A log that began blank has its label within its first few frames, if its run began.
        self.scan(&segments, |frame| {
            for (record, _) in &frame.records {
                match record {
                    Record::Blank(its) => lineage = Some(*its),
                    Record::Head(its, metadata, _) => {
                        (lineage, standing) = (Some(*its), (**metadata).clone())
                    }
                    _ => standing.follow(record),
                }
            }
            Ok(if standing.label.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        let mut image = lineage.map_or_else(Image::default, Image::blank);
        image.standing = standing;
        Ok(image)
    }

    /// Replays all of the log, if there is one, and gives its end. `note` gets each record, with its segment and size.
    pub fn load(
        &mut self,
        mut note: impl FnMut(u64, &Record, usize),
    ) -> Result<Option<(Image, Position, Tail)>, Corruption> {
        let (files, mut image) = (self.0.list()?, Image::default());
        // They are made and removed in their order, so no crash leaves a gap.
        if let Some(pair) = files.windows(2).find(|pair| pair[0].0 + 1 != pair[1].0) {
            return Err(Corruption::Mixed(pair[0].0, pair[1].0));
        }
        let segments = self.segments(&files, false)?;
        let uncut = self.uncut(&segments)?;
        let last_frame = self.scan(&segments, |frame| {
            for (index, (record, size)) in frame.records.iter().enumerate() {
                image.replay(record).map_err(|how| Flaw::OutOfOrder(how).at(frame.at))?;
                note(frame.at.segment, record, size + if index == 0 { FRAME_HEADER } else { 0 });
            }
            Ok(ControlFlow::Continue(()))
        })?;
        let (Some(segment), Some(frame)) = (segments.last(), last_frame) else { return Ok(None) };
        if !image.is_complete() {
            return Err(Corruption::Incomplete);
        }
        // A first frame was synced before its segment appeared, and any other before the next header was written.
        let is_synced =
            frame.at.offset == SEGMENT_HEADER as u64 || self.frame_header(frame.end(), segment.end)?.is_ok();
        planted::bug!(PageCacheTrusted => let is_synced = true);
        let (end, carried) = match (is_synced, segment.format) {
            (true, FORMAT) => (frame.end(), None),
            (true, _) => (frame.end(), Some(Vec::new())),
            (false, _) => (frame.at, Some(frame.records.into_iter().map(|it| it.0).collect())),
        };
        Ok(Some((image, end, Tail { uncut, carried })))
    }

    /// The cut that a crash may have kept from being made. Any other that is missing has been undone by a backup.
    fn uncut(&mut self, segments: &[Segment]) -> Result<Option<Position>, Corruption> {
        for (index, (old, new)) in segments.iter().zip(segments.iter().skip(1)).enumerate() {
            let Some(after_carried) = new.after_carried else { continue };
            if index + 2 == segments.len() && self.frame_header(after_carried, new.end)?.is_err() {
                return Ok(Some(Position { segment: old.number, offset: old.end }));
            }
            if !old.is_cut {
                return Err(Corruption::Mixed(old.number, new.number));
            }
        }
        Ok(None)
    }

    /// The segments from the earliest checkpoint that the last of `files` goes back to, or from the `latest`.
    fn segments(&mut self, files: &[(u64, u64)], latest: bool) -> Result<Vec<Segment>, Corruption> {
        let (mut segments, mut needed, mut end) = (Vec::new(), 0, None);
        for &(number, length) in files.iter().rev() {
            let SegmentHeader { format, follows } = self.segment_header(number, length)?;
            let decode = decoder(format).ok_or(Corruption::Version(format))?;
            let is_cut = end.is_none_or(|end| end == length);
            let mut segment =
                Segment { number, end: end.unwrap_or(length), is_cut, after_carried: None, format, decode };
            if length < segment.end {
                return Err(Flaw::CutShort.at(Position { segment: number, offset: length }));
            }
            let start = segment.first_frame();
            let first = self.frame(&segment, start)?.map_err(|flaw| flaw.at(start))?;
            match first.records[0].0.begins_checkpoint() {
                true => needed = segments.len() + 1,
                false => segment.after_carried = Some(first.end()),
            }
            segments.push(segment);
            if follows == 0 || latest && needed > 0 {
                break;
            }
            end = Some(follows);
        }
        if needed == 0 && !files.is_empty() {
            return Err(Corruption::Incomplete);
        }
        // A crash during their removal may leave segments that go on from one which is gone.
        segments.truncate(needed);
        segments.reverse();
        Ok(segments)
    }

    /// Visits each frame until told to stop, and gives the last that it has visited.
    fn scan(
        &mut self,
        segments: &[Segment],
        mut visit: impl FnMut(&Frame) -> Result<ControlFlow<()>, Corruption>,
    ) -> Result<Option<Frame>, Corruption> {
        let mut last = None;
        for (index, segment) in segments.iter().enumerate() {
            let mut at = segment.first_frame();
            while at.offset < segment.end {
                let frame = match self.frame(segment, at)? {
                    Ok(frame) => last.insert(frame),
                    Err(flaw) if index + 1 < segments.len() || self.has_header_after(at, segment.end)? => {
                        return Err(flaw.at(at));
                    }
                    Err(_) => break,
                };
                if visit(frame)?.is_break() {
                    return Ok(last);
                }
                at = frame.end();
            }
        }
        Ok(last)
    }

    fn read(&mut self, at: Position, length: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length as usize];
        self.0.read(at.segment, at.offset, &mut bytes)?;
        Ok(bytes)
    }

    fn segment_header(&mut self, segment: u64, length: u64) -> Result<SegmentHeader, Corruption> {
        let at = Position { segment, offset: 0 };
        let bytes = self.read(at, length.min(SEGMENT_HEADER as u64))?;
        SegmentHeader::decode(&bytes, at).ok_or(Flaw::SegmentHeader.at(at))
    }

    fn frame_header(&mut self, at: Position, end: u64) -> io::Result<Result<FrameHeader, Flaw>> {
        if at.after(FRAME_HEADER).offset > end {
            return Ok(Err(Flaw::CutShort));
        }
        Ok(FrameHeader::decode(&self.read(at, FRAME_HEADER as u64)?, at).ok_or(Flaw::FrameHeader))
    }

    /// The frame at `at`, which has some records, or else a flaw that a crash may have left.
    fn frame(&mut self, segment: &Segment, at: Position) -> Result<Result<Frame, Flaw>, Corruption> {
        let start = at.after(FRAME_HEADER);
        let header = match self.frame_header(at, segment.end)? {
            Ok(header) if (1..=segment.end - start.offset).contains(&header.length) => header,
            other => return Ok(Err(other.err().unwrap_or(Flaw::CutShort))),
        };
        let bytes = self.read(start, header.length)?;
        if FrameHeader::of(&bytes) != header {
            return Ok(Err(Flaw::Checksum));
        }
        let (mut unread, mut records) = (&bytes[..], Vec::new());
        while !unread.is_empty() {
            let (record, rest) = (segment.decode)(unread).map_err(|how| Flaw::Undecodable(how).at(at))?;
            records.push((record, unread.len() - rest.len()));
            unread = rest;
        }
        Ok(Ok(Frame { at, bytes: bytes.len(), records }))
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
