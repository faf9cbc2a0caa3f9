//! libc's string functions load whole vectors, also beyond their string. Where another worker holds bytes back, such a load
//! would wait for a neighbour that the program never reads. So the call is begun again, in a version that loads one byte at a time.
//!
//! Why it is safe. That is done only at an instruction to which every path from the function's entry leaves memory, the
//! arguments and the caller's registers as they were. A jump from there is as good as a call. Any other load waits for all its bytes.

use super::operands::decode;
use iced_x86::{FlowControl, Instruction, InstructionInfoFactory, OpAccess, Register};
use libc::{REG_RIP, c_int, ucontext_t};
use std::collections::BTreeSet;
use std::ptr::null;

/// A load that is further than this from a function's entry is not looked for in it.
const REACH: usize = 1024;
/// A function that has more instructions is left alone.
const MOST_INSTRUCTIONS: usize = 4096;
const ARGUMENTS: [Register; 3] = [Register::RDI, Register::RSI, Register::RDX];
const CALLERS: [Register; 7] = {
    use Register::*;
    [RSP, RBP, RBX, R12, R13, R14, R15]
};

/// Each function's entry, that of its bytewise version, and how many arguments they take.
fn functions() -> [(*const (), *const (), usize); 9] {
    [
        (libc::strlen as _, length as _, 1),
        (libc::strnlen as _, length_within as _, 2),
        (libc::strchr as _, first as _, 2),
        (libc::strchrnul as _, first_or_end as _, 2),
        (libc::strrchr as _, last as _, 2),
        (libc::memchr as _, first_within as _, 3),
        (libc::strcmp as _, compare as _, 2),
        (libc::strncmp as _, compare_within as _, 3),
        (libc::memcmp as _, compare_bytes as _, 3),
    ]
}

/// Sends the thread to the bytewise version of the function in which it has faulted, if it can. Says whether it has.
pub(super) fn begin_again(context: &mut ucontext_t) -> bool {
    let next = &mut context.uc_mcontext.gregs[REG_RIP as usize];
    let load = *next as usize;
    let found = functions().into_iter().find(|&(entry, _, arguments)| {
        load.wrapping_sub(entry.addr()) < REACH && is_as_at_entry(entry.addr(), load, arguments)
    });
    found.inspect(|(_, bytewise, _)| *next = bytewise.addr() as i64).is_some()
}

/// Whether the function reaches `load`, and never after it has changed what its caller gave it.
fn is_as_at_entry(entry: usize, load: usize, arguments: usize) -> bool {
    let mut factory = InstructionInfoFactory::new();
    let (mut seen, mut left) = (BTreeSet::new(), vec![(entry, false)]);
    while let Some((address, has_changed)) = left.pop() {
        if !seen.insert((address, has_changed)) {
            continue;
        } else if seen.len() > MOST_INSTRUCTIONS {
            return false;
        }
        let instruction = decode(address);
        let has_changed = has_changed || changes(&mut factory, &instruction, arguments);
        let [next, target] =
            [instruction.next_ip(), instruction.near_branch_target()].map(|to| (to as usize, has_changed));
        match instruction.flow_control() {
            FlowControl::Next => left.push(next),
            FlowControl::UnconditionalBranch => left.push(target),
            FlowControl::ConditionalBranch => left.extend([next, target]),
            FlowControl::Return => {}
            _ => return false,
        }
    }
    seen.contains(&(load, false)) && !seen.contains(&(load, true))
}

fn changes(factory: &mut InstructionInfoFactory, instruction: &Instruction, arguments: usize) -> bool {
    let writes = |access| !matches!(access, OpAccess::Read | OpAccess::CondRead | OpAccess::NoMemAccess);
    let is_given = |register| ARGUMENTS[..arguments].contains(&register) || CALLERS.contains(&register);
    let info = factory.info(instruction);
    info.used_memory().iter().any(|used| writes(used.access()))
        || info
            .used_registers()
            .iter()
            .any(|used| writes(used.access()) && is_given(used.register().full_register()))
}

/// An argument of one of those functions. Its caller has promised the bytes that C says the function reads.
#[derive(Clone, Copy)]
#[repr(transparent)]
struct Text(*const u8);

impl Text {
    fn at(self, index: usize) -> u8 {
        // SAFETY: the functions below read no further than C's. The read is volatile so that it is not widened.
        unsafe { self.0.add(index).read_volatile() }
    }

    fn place(self, index: Option<usize>) -> *const u8 {
        index.map_or(null(), |index| self.0.wrapping_add(index))
    }
}

extern "C" fn length(text: Text) -> usize {
    length_within(text, usize::MAX)
}

extern "C" fn length_within(text: Text, most: usize) -> usize {
    (0..most).find(|&index| text.at(index) == 0).unwrap_or(most)
}

extern "C" fn first(text: Text, wanted: c_int) -> *const u8 {
    let found = first_or_end(text, wanted);
    if Text(found).at(0) == wanted as u8 { found } else { null() }
}

extern "C" fn first_or_end(text: Text, wanted: c_int) -> *const u8 {
    text.place((0..usize::MAX).find(|&index| [0, wanted as u8].contains(&text.at(index))))
}

extern "C" fn last(text: Text, wanted: c_int) -> *const u8 {
    text.place((0..=length(text)).rfind(|&index| text.at(index) == wanted as u8))
}

extern "C" fn first_within(text: Text, wanted: c_int, most: usize) -> *const u8 {
    text.place((0..most).find(|&index| text.at(index) == wanted as u8))
}

extern "C" fn compare(one: Text, other: Text) -> c_int {
    compare_within(one, other, usize::MAX)
}

extern "C" fn compare_within(one: Text, other: Text, most: usize) -> c_int {
    difference(one, other, most, |one, other| one != other || one == 0)
}

extern "C" fn compare_bytes(one: Text, other: Text, most: usize) -> c_int {
    difference(one, other, most, |one, other| one != other)
}

fn difference(one: Text, other: Text, most: usize, decides: fn(u8, u8) -> bool) -> c_int {
    (0..most)
        .map(|index| (one.at(index), other.at(index)))
        .find(|&(one, other)| decides(one, other))
        .map_or(0, |(one, other)| c_int::from(one) - c_int::from(other))
}
