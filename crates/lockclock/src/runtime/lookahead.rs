//! Lets a function go on whose load takes in bytes that another worker holds back, if they make no difference to it.
//!
//! String functions load whole vectors, also before and beyond their string. To wait for a neighbour that the program never
//! reads could be a deadlock. So the rest of the function is [emulated](emulator) twice: with the bytes from before the
//! holder's section, and with those that it has handed over. If both runs end alike, the thread goes on from the first.
//!
//! Why it is safe. The second run is what the program does natively, so the answer is not stale. The first is what it does if
//! the holder dies, so nothing of that section gets out. Neither run stores anything until both have ended. In any doubt the
//! load waits as every other does.

use super::emulator::{self, Bus, Registers};
use super::inside::holding_handlers;
use super::space::is_shared;
use super::state::with_driver;
use super::waiting::without_waiting;
use super::{calls, operands, probe};
use iced_x86::{Code, Instruction, Mnemonic, OpKind, Register};
use libc::{c_int, c_void, dl_phdr_info, ucontext_t};
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::call::{Answer, Call, Handed};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::OnceLock;

/// A function that goes on for longer is left to wait. That is some tens of milliseconds, and a string of about 100 kB.
const MOST_INSTRUCTIONS: usize = 50_000;
/// The bytes below the stack pointer that a function may use.
const RED_ZONE: usize = 128;
/// What a caller may rely on, besides the result.
const PRESERVED: [Register; 7] = {
    use Register::*;
    [RSP, RBP, RBX, R12, R13, R14, R15]
};
/// The instructions that turn a comparison of vectors into a number or a flag.
const SEARCHES: [Mnemonic; 9] = {
    use Mnemonic::*;
    [Pmovmskb, Vpmovmskb, Pcmpistri, Kmovd, Kmovq, Kortestd, Kortestq, Ktestd, Ktestq]
};
/// What code that searches a word at a time adds to it, or masks it with.
const WORD_SEARCHES: [u64; 2] = [0xFEFE_FEFE_FEFE_FEFF, 0x8080_8080_8080_8080];

static LIBCS_CODE: OnceLock<Range<usize>> = OnceLock::new();

/// Must come first, since a fault's handler cannot ask the loader.
pub(super) fn find_libc() {
    unsafe extern "C" fn look(info: *mut dl_phdr_info, _: usize, _: *mut c_void) -> c_int {
        // SAFETY: the loader describes one file, with that many headers.
        let (base, headers) = unsafe {
            ((*info).dlpi_addr, std::slice::from_raw_parts((*info).dlpi_phdr, (*info).dlpi_phnum.into()))
        };
        let known = (libc::gnu_get_libc_version as *const ()).addr();
        let segments = headers.iter().filter(|header| header.p_type == libc::PT_LOAD);
        let mut ranges =
            segments.map(|it| (base + it.p_vaddr) as usize..(base + it.p_vaddr + it.p_memsz) as usize);
        ranges
            .find(|range| range.contains(&known))
            .map_or(0, |range| c_int::from(LIBCS_CODE.set(range).is_ok()))
    }
    // SAFETY: the function is of the right kind, and needs no argument.
    unsafe { libc::dl_iterate_phdr(Some(look), std::ptr::null_mut()) };
}

/// Whether the instruction that has faulted loads a vector, or a word within libc. Any other uses all that it loads.
pub(super) fn may_load_too_much(context: &ucontext_t) -> bool {
    let instruction = operands::decode(context.uc_mcontext.gregs[libc::REG_RIP as usize] as usize);
    let is_vector = |index| instruction.op_register(index).is_vector_register();
    let is_libcs_word = instruction.code() == Code::Mov_r64_rm64 && is_in_libc(&instruction);
    is_libcs_word || instruction.op0_kind() != OpKind::Memory && (0..instruction.op_count()).any(is_vector)
}

fn is_in_libc(instruction: &Instruction) -> bool {
    LIBCS_CODE.get().is_some_and(|code| code.contains(&(instruction.ip() as usize)))
}

/// Whether an instruction that has just run is part of a search through many bytes at once.
fn searches(instruction: &Instruction, registers: &Registers) -> bool {
    let operand = instruction.op1_register();
    SEARCHES.contains(&instruction.mnemonic())
        || operand.is_gpr64() && WORD_SEARCHES.contains(&registers.get(operand))
}

/// Takes the thread to the end of its function, if that does not depend on what is held back. Says whether it has.
pub(super) fn finish_function(context: &mut ucontext_t) -> bool {
    holding_handlers(|| {
        let start = Registers::of(context)?;
        let mut known = Known::default();
        let without = Run::new(&mut known, false).until_return(start.clone())?;
        let with = Run::new(&mut known, true).until_return(start)?;
        without.is_like(&with).then(|| without.commit(context))
    })
    .is_some()
}

/// What both runs have found out.
#[derive(Default)]
struct Known {
    /// The numbers of the private pages that can be read.
    readable: BTreeSet<usize>,
    handed: BTreeMap<Address, Handed>,
}

impl Known {
    fn is_readable(&mut self, address: usize) -> bool {
        let page = address / PAGE_SIZE;
        self.readable.contains(&page) || probe::is_readable(address) && self.readable.insert(page)
    }

    /// What has been handed over in a byte: `Some(None)` if nothing, and `None` if its value is not known.
    fn handed(&mut self, address: usize) -> Option<Option<u8>> {
        let (word, index) =
            (Address((address / Handed::BYTES * Handed::BYTES) as u64), address % Handed::BYTES);
        let ask = || match calls::make_from(None, Call::Handed(word), None) {
            Ok(Answer::Handed(handed)) => handed,
            other => unreachable!("{other:?} does not answer that"),
        };
        match *self.handed.entry(word).or_insert_with(ask) {
            Handed::Known { which, values } => Some((which >> index & 1 == 1).then_some(values[index])),
            Handed::Untold => None,
        }
    }
}

struct Run<'a> {
    known: &'a mut Known,
    sees_handed: bool,
    stored: BTreeMap<usize, u8>,
    stores: Vec<(usize, Vec<u8>)>,
}

/// How a run has ended. What it stored in frames that are gone is left out.
struct Ending {
    registers: Registers,
    /// It was a function of libc's that [`searches`]. Those are the string functions, whose only result is in `rax`.
    is_string_function: bool,
    stored: BTreeMap<usize, u8>,
    stores: Vec<(usize, Vec<u8>)>,
}

impl Bus for Run<'_> {
    fn load(&mut self, address: usize, bytes: &mut [u8]) -> Option<()> {
        for (start, part) in probe::by_page(address, bytes.len()) {
            let (page, part) = (Address(start as u64).page(), &mut bytes[part]);
            if !(if is_shared(start) { calls::is_dealt(page.start()) } else { self.known.is_readable(start) })
            {
                return None;
            }
            // This comes before the load. Were the section saved in between, neither would show its bytes.
            let mut handed = Vec::new();
            if self.sees_handed && with_driver(|driver| driver.worker().has_held_back_bytes(page)) {
                handed = (0..part.len()).map(|at| self.known.handed(start + at)).collect::<Option<_>>()?;
            }
            // SAFETY: the page can be read, if only after a fault.
            without_waiting(|| unsafe { probe::copy(start as _, part.as_mut_ptr(), part.len()) });
            part.iter_mut().zip(handed).for_each(|(byte, handed)| *byte = handed.unwrap_or(*byte));
            self.stored.range(start..start + part.len()).for_each(|(at, &value)| part[at - start] = value);
        }
        Some(())
    }

    fn store(&mut self, address: usize, bytes: &[u8]) {
        self.stored.extend(bytes.iter().enumerate().map(|(at, &byte)| (address.wrapping_add(at), byte)));
        self.stores.push((address, bytes.into()));
    }
}

impl<'a> Run<'a> {
    fn new(known: &'a mut Known, sees_handed: bool) -> Self {
        Self { known, sees_handed, stored: BTreeMap::new(), stores: Vec::new() }
    }

    fn until_return(mut self, mut registers: Registers) -> Option<Ending> {
        let (mut depth, mut lowest) = (0_u32, registers.get(Register::RSP));
        let (mut has_searched, mut stays_in_libc) = (false, true);
        for _ in 0..MOST_INSTRUCTIONS {
            let instruction = self.fetch(registers.next as usize)?;
            emulator::run(&instruction, &mut registers, &mut self)?;
            lowest = lowest.min(registers.get(Register::RSP));
            if depth == 0 {
                has_searched |= searches(&instruction, &registers);
                stays_in_libc &= is_in_libc(&instruction);
            }
            match instruction.code() {
                Code::Call_rel32_64 | Code::Call_rm64 => depth += 1,
                Code::Retnq if depth > 0 => depth -= 1,
                Code::Retnq => {
                    let gone =
                        (lowest as usize).saturating_sub(RED_ZONE)..registers.get(Register::RSP) as usize;
                    let Self { mut stored, mut stores, .. } = self;
                    stored.retain(|address, _| !gone.contains(address));
                    stores.retain(|(address, _)| !gone.contains(address));
                    return Some(Ending {
                        registers,
                        is_string_function: has_searched && stays_in_libc,
                        stored,
                        stores,
                    });
                }
                _ => {}
            }
        }
        None
    }

    /// The instruction at an address, unless it is atomic: the stores of a run are made later than its loads.
    fn fetch(&mut self, address: usize) -> Option<Instruction> {
        let last = address.checked_add(operands::LONGEST_INSTRUCTION - 1)?;
        let instruction = [address, last]
            .iter()
            .all(|&it| self.known.is_readable(it))
            .then(|| operands::decode(address))?;
        (!operands::is_locked(&instruction)).then_some(instruction)
    }
}

impl Ending {
    /// Whether the function's caller could not tell the two apart.
    fn is_like(&self, other: &Self) -> bool {
        let (ours, theirs) = (&self.registers, &other.registers);
        let agree = |registers: &[Register]| registers.iter().all(|&it| ours.get(it) == theirs.get(it));
        let is_string_function = self.is_string_function && other.is_string_function;
        // Any other function may have its result in any register.
        self.stored == other.stored
            && (ours == theirs
                || is_string_function
                    && ours.next == theirs.next
                    && agree(&PRESERVED)
                    && agree(&[Register::RAX]))
    }

    fn commit(self, context: &mut ucontext_t) {
        for (address, bytes) in &self.stores {
            // SAFETY: the program was about to make these stores, in this order.
            unsafe { probe::copy(bytes.as_ptr(), *address as _, bytes.len()) };
        }
        self.registers.put_back(context);
    }
}
