//! Marks a program that uses this crate. Its regions allow only the crate's own synchronisation, all of which the runtime sees.

use lockclock_marking::note::{OWNER, VERDICT};

/// The owner's name and its end, padded as a note must be.
const NAME_BYTES: usize = (OWNER.len() + 1).next_multiple_of(4);

/// An ELF note with an empty descriptor.
#[repr(C)]
struct Note {
    name_bytes: u32,
    descriptor_bytes: u32,
    kind: u32,
    name: [u8; NAME_BYTES],
}

#[used]
#[unsafe(link_section = ".note.lockclock.crate")]
static MARK: Note = {
    let mut name = [0; NAME_BYTES];
    name.split_at_mut(OWNER.len()).0.copy_from_slice(OWNER.as_bytes());
    Note { name_bytes: OWNER.len() as u32 + 1, descriptor_bytes: 0, kind: VERDICT, name }
};
