//! The bytes of a cell: a header that names its version, and a body, under one checksum.
//!
//! A section rewrites the header and only a part of the body, so the checksum also fails if an *earlier*
//! section's bytes are missing. Zeroes are a whole cell.

use super::record::{Found, Version};
use std::ops::Range;

const SUM: Range<usize> = 0..8;
const NUMBER: Range<usize> = 8..16;
const WORKER: Range<usize> = 16..20;
const STEP: Range<usize> = 20..24;
const BALANCE: Range<usize> = 24..32;

/// Where the body starts.
pub const HEADER_BYTES: usize = BALANCE.end;

/// Says what `cell` holds.
pub fn inspect(cell: &[u8]) -> Found {
    let header: [u8; HEADER_BYTES] = field(cell, 0..HEADER_BYTES);
    let version = version_in(&header);
    if u64::from_le_bytes(field(cell, SUM)) == checksum(cell) {
        Found::Whole(version)
    } else if version.number > u64::MAX / 2 {
        Found::Draft(version_in(&header.map(|byte| !byte)))
    } else {
        Found::Torn(version)
    }
}

/// Makes `cell` a whole `version`, whatever its body holds.
pub fn seal(cell: &mut [u8], version: Version) {
    cell[NUMBER].copy_from_slice(&version.number.to_le_bytes());
    cell[WORKER].copy_from_slice(&version.worker.to_le_bytes());
    cell[STEP].copy_from_slice(&version.step.to_le_bytes());
    cell[BALANCE].copy_from_slice(&version.balance.to_le_bytes());
    let sum = checksum(cell);
    cell[SUM].copy_from_slice(&sum.to_le_bytes());
}

/// Turns a whole cell into its draft, and back: inverts the header and the `changed` part of the body.
pub fn invert(cell: &mut [u8], changed: Range<usize>) {
    for index in (0..HEADER_BYTES).chain(changed) {
        cell[index] = !cell[index];
    }
}

fn version_in(header: &[u8]) -> Version {
    Version {
        number: u64::from_le_bytes(field(header, NUMBER)),
        worker: u32::from_le_bytes(field(header, WORKER)),
        step: u32::from_le_bytes(field(header, STEP)),
        balance: i64::from_le_bytes(field(header, BALANCE)),
    }
}

fn field<const N: usize>(bytes: &[u8], range: Range<usize>) -> [u8; N] {
    bytes[range].try_into().expect("a field's range has its size")
}

/// FNV-1a, started from zero so that zeroes sum to zero.
fn checksum(cell: &[u8]) -> u64 {
    cell[SUM.end..].iter().fold(0, |sum, &byte| (sum ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3))
}

#[cfg(test)]
mod tests {
    use super::*;

    const VERSION: Version = Version { number: 7, worker: 3, step: 99, balance: -5 };

    #[test]
    fn zeroes_are_the_first_version() {
        assert_eq!(inspect(&[0; 53]), Found::Whole(Version::default()));
    }

    #[test]
    fn a_draft_names_its_writer_and_turns_back() {
        let mut cell = [9; 53];
        seal(&mut cell, VERSION);
        invert(&mut cell, 40..45);
        assert_eq!(inspect(&cell), Found::Draft(VERSION));
        invert(&mut cell, 40..45);
        assert_eq!(inspect(&cell), Found::Whole(VERSION));
    }

    #[test]
    fn any_wrong_byte_shows() {
        for index in 0..53 {
            let mut cell = [9; 53];
            seal(&mut cell, VERSION);
            cell[index] ^= 1;
            assert!(matches!(inspect(&cell), Found::Torn(_)), "byte {index}");
        }
    }
}
