//! Writes the notes that mark code, as assembly.

use lockclock_marking::note::{self, Unmarked};

/// Stands for the note in an object of LLVM's bitcode, where only the names of symbols can be read without LLVM.
pub const BITCODE_SYMBOL: &str = "lockclock.marked";

/// An ELF note of ours.
pub fn bytes(kind: u32, descriptor: &[u8]) -> Vec<u8> {
    let (name, descriptor) = (format!("{}\0", note::OWNER).into_bytes(), descriptor.to_vec());
    let mut bytes = [name.len() as u32, descriptor.len() as u32, kind].map(u32::to_le_bytes).concat();
    for field in [name, descriptor] {
        bytes.extend(field);
        bytes.resize(bytes.len().next_multiple_of(4), 0);
    }
    bytes
}

/// The same, in a section that is loaded, which `strip` and `--gc-sections` therefore keep.
pub fn assembly(kind: u32, descriptor: &[u8]) -> String {
    let numbers: Vec<String> = bytes(kind, descriptor).iter().map(u8::to_string).collect();
    format!("{SECTION}\n\t.balign 4\n\t.byte {}\n\t.popsection\n", numbers.join(","))
}

const SECTION: &str = "\t.pushsection .note.lockclock,\"a\",@note";

/// Whether this assembly has its note already, as the output of `lockclock cc -S` has.
pub fn is_in(assembly: &str) -> bool {
    assembly.contains(".note.lockclock,")
}

/// The note of an object that is made from `source`. An `obstacle` leaves it unknown, and the user is told.
pub fn for_object(source: &str, obstacle: Option<String>, tests_exceptions: bool) -> String {
    let part = obstacle.map(|reason| Unmarked { input: source.into(), reason });
    if let Some(Unmarked { input, reason }) = &part {
        eprintln!(
            "lockclock: {input} is not marked, since it {reason}. Use atomics there, \
             or run with `--trust {input}` if it hands nothing between threads that way"
        );
    }
    let tests = if tests_exceptions { assembly(note::TESTS_EXCEPTIONS, &[]) } else { String::new() };
    assembly(note::OBJECT, &note::encode(part.as_slice())) + &tests + &blank_tally()
}

/// What goes with each of those, to be [filled in](crate::tally::fill_in).
pub fn blank_tally() -> String {
    assembly(note::TALLY, &crate::tally::BLANK)
}
