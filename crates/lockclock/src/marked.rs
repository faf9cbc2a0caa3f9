//! Gives a program that uses this crate the verdict by which its ranks are marked.

use lockclock_marking::class::CRATES_DESCRIPTOR;
use lockclock_marking::note::{OWNER, VERDICT};

/// The owner's name and its end, padded as a note must be.
const NAME_BYTES: usize = (OWNER.len() + 1).next_multiple_of(4);

/// An ELF note.
#[repr(C)]
struct Note {
    name_bytes: u32,
    descriptor_bytes: u32,
    kind: u32,
    name: [u8; NAME_BYTES],
    descriptor: [u8; CRATES_DESCRIPTOR.len().next_multiple_of(4)],
}

#[used]
#[unsafe(link_section = ".note.lockclock.crate")]
static MARK: Note = Note {
    name_bytes: OWNER.len() as u32 + 1,
    descriptor_bytes: CRATES_DESCRIPTOR.len() as u32,
    kind: VERDICT,
    name: padded(OWNER.as_bytes()),
    descriptor: padded(CRATES_DESCRIPTOR),
};

const fn padded<const LENGTH: usize>(bytes: &[u8]) -> [u8; LENGTH] {
    let mut padded = [0; LENGTH];
    padded.split_at_mut(bytes.len()).0.copy_from_slice(bytes);
    padded
}
