//! The bytes of a segment.
//!
//! ```text
//! segment = "lockclok", format: u32, length of the segment before: u64, checksum: u32, frames
//! frame   = mark: u32, length: u64, checksum of the records: u32, checksum: u32, records
//! ```
//! Numbers are little-endian. A header's checksum also covers where it lies, so that neither a misplaced
//! write nor a program's own data passes for one. A segment's header is the same in every format.

/// The version of everything after a segment's header, and of the choice of shard for each lock and block.
pub const FORMAT: u32 = 17;
pub const SEGMENT_HEADER: usize = 24;
pub const FRAME_HEADER: usize = 20;

const MAGIC: &[u8; 8] = b"lockclok";
const MARK: &[u8; 4] = b"\xf3\x9dlc";

/// A byte's place in a log.
#[derive(Clone, Copy, Debug)]
pub struct Position {
    pub segment: u64,
    pub offset: u64,
}

impl Position {
    pub fn after(self, bytes: usize) -> Self {
        Self { offset: self.offset + bytes as u64, ..self }
    }

    fn checksum(self, fields: &[u8]) -> [u8; 4] {
        let covered = [&self.segment.to_le_bytes(), &self.offset.to_le_bytes(), fields].concat();
        crc32fast::hash(&covered).to_le_bytes()
    }

    fn sign(self, fields: &[&[u8]]) -> Vec<u8> {
        let mut header = fields.concat();
        header.extend(self.checksum(&header));
        header
    }

    /// The fields after `start`, if the header begins with that and is intact.
    fn verify<'a>(self, header: &'a [u8], start: &[u8]) -> Option<&'a [u8]> {
        let (fields, checksum) = header.split_last_chunk()?;
        let rest = fields.strip_prefix(start)?;
        (self.checksum(fields) == *checksum).then_some(rest)
    }
}

pub struct SegmentHeader {
    pub format: u32,
    /// Where the segment before ends, or zero if this one needs none.
    pub follows: u64,
}

impl SegmentHeader {
    pub fn encode(&self, at: Position) -> Vec<u8> {
        at.sign(&[MAGIC, &self.format.to_le_bytes(), &self.follows.to_le_bytes()])
    }

    pub fn decode(bytes: &[u8], at: Position) -> Option<Self> {
        let (format, follows) = at.verify(bytes, MAGIC)?.split_first_chunk()?;
        let follows = u64::from_le_bytes(follows.try_into().ok()?);
        Some(Self { format: u32::from_le_bytes(*format), follows })
    }
}

#[derive(PartialEq)]
pub struct FrameHeader {
    pub length: u64,
    checksum: [u8; 4],
}

impl FrameHeader {
    pub fn of(records: &[u8]) -> Self {
        Self { length: records.len() as u64, checksum: crc32fast::hash(records).to_le_bytes() }
    }

    pub fn encode(&self, at: Position) -> Vec<u8> {
        at.sign(&[MARK, &self.length.to_le_bytes(), &self.checksum])
    }

    pub fn decode(bytes: &[u8], at: Position) -> Option<Self> {
        let (length, checksum) = at.verify(bytes, MARK)?.split_first_chunk()?;
        Some(Self { length: u64::from_le_bytes(*length), checksum: checksum.try_into().ok()? })
    }
}
