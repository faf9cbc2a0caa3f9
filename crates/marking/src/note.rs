//! The ELF notes that `lockclock cc` leaves in what it builds.
//!
//! The descriptor of an object's note, or of a verdict, lists the code whose atomics the runtime cannot see. Code is marked if that list is empty.

use object::elf::FileHeader64;
use object::read::elf::{FileHeader, NoteIterator, ProgramHeader, SectionHeader};
use object::{LittleEndian, ReadRef};

type Elf = FileHeader64<LittleEndian>;

/// The name of all these notes' owner.
pub const OWNER: &str = "lockclock";

/// The type of the note in each object file. It survives a link with unmarked objects, so it proves nothing of a linked file.
pub const OBJECT: u32 = 1;

/// The type of the one note that is written for a whole link, once all its inputs have been checked. It lies in a `PT_NOTE` segment.
pub const VERDICT: u32 = 2;

/// The type of a note that says how much code an object was made with.
pub const TALLY: u32 = 3;

/// The type of an empty note in an object whose code GCC will make during the link. It has `volatile` accesses that are to become calls.
pub const ATOMIC_VOLATILE: u32 = 4;

/// The type of an empty note in an object that may look at the exception flags of MXCSR.
pub const TESTS_EXCEPTIONS: u32 = 5;

/// A part of a file that may synchronise by plain loads and stores.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unmarked {
    /// The source file, object file or archive.
    pub input: String,
    /// Why it is not marked, as a clause that follows its name.
    pub reason: String,
}

/// A note's descriptor: each input and its reason, with a zero byte after both.
pub fn encode(parts: &[Unmarked]) -> Vec<u8> {
    parts.iter().flat_map(|part| format!("{}\0{}\0", part.input, part.reason).into_bytes()).collect()
}

/// Reads what [`encode`] wrote. Only an empty descriptor gives an empty list, so a damaged one is never taken for marked.
pub fn decode(descriptor: &[u8]) -> Vec<Unmarked> {
    let text = String::from_utf8_lossy(descriptor);
    let mut fields = text.split_terminator('\0').map(str::to_owned);
    std::iter::from_fn(|| Some(Unmarked { input: fields.next()?, reason: fields.next().unwrap_or_default() }))
        .collect()
}

/// The verdict of an executable or a shared library, given as its bytes or as an [`object::ReadCache`].
///
/// `None` if it was linked by other means, or is damaged. Its code is then unknown.
pub fn verdict<'a>(file: impl ReadRef<'a>) -> Option<Vec<Unmarked>> {
    let segments = Elf::parse(file).ok()?.program_headers(LittleEndian, file).ok()?;
    joined(listed(
        segments.iter().filter_map(|segment| segment.notes(LittleEndian, file).transpose()),
        VERDICT,
    )?)
}

/// The same for a loaded file, given the bytes and the `p_align` of each of its `PT_NOTE` segments.
pub fn verdict_in_segments<'a>(segments: impl IntoIterator<Item = (&'a [u8], u64)>) -> Option<Vec<Unmarked>> {
    joined(in_segments(segments, VERDICT)?)
}

/// The descriptors of the notes of one type in such segments.
pub fn in_segments<'a>(
    segments: impl IntoIterator<Item = (&'a [u8], u64)>,
    kind: u32,
) -> Option<Vec<&'a [u8]>> {
    listed(segments.into_iter().map(|(bytes, align)| NoteIterator::new(LittleEndian, align, bytes)), kind)
}

/// What each of the [`OBJECT`] notes of a file lists. `None` if it is damaged.
pub fn of_objects<'a>(file: impl ReadRef<'a>) -> Option<Vec<Vec<Unmarked>>> {
    Some(descriptors(file, OBJECT)?.into_iter().map(decode).collect())
}

/// The descriptors of the notes of one type in a file's sections.
pub fn descriptors<'a>(file: impl ReadRef<'a>, kind: u32) -> Option<Vec<&'a [u8]>> {
    let sections = Elf::parse(file).ok()?.section_headers(LittleEndian, file).ok()?;
    listed(sections.iter().filter_map(|section| section.notes(LittleEndian, file).transpose()), kind)
}

fn listed<'a>(
    places: impl Iterator<Item = object::Result<NoteIterator<'a, Elf>>>,
    kind: u32,
) -> Option<Vec<&'a [u8]>> {
    let mut lists = Vec::new();
    for notes in places {
        for note in notes.ok()? {
            let note = note.ok()?;
            if note.name() == OWNER.as_bytes() && note.n_type(LittleEndian) == kind {
                lists.push(note.desc());
            }
        }
    }
    Some(lists)
}

fn joined(lists: Vec<&[u8]>) -> Option<Vec<Unmarked>> {
    (!lists.is_empty()).then(|| lists.into_iter().flat_map(decode).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_descriptor_reads_as_it_was_written() {
        let part = |input: &str| Unmarked { input: input.into(), reason: "was not built by it".into() };
        for parts in [vec![], vec![part("a.o"), part("libb.a")]] {
            assert_eq!(decode(&encode(&parts)), parts);
        }
    }

    #[test]
    fn a_descriptor_that_is_cut_short_is_not_marked() {
        assert_eq!(decode(b"a").len(), 1);
        assert_eq!(decode(b"\0").len(), 1);
    }
}
