//! Sends the calls of another file's function elsewhere if their first argument lies in shared memory, however they have found it.
//!
//! The function's first five bytes become a jump to a stub. That tests the argument, and runs a copy of the instructions that were there.
//!
//! Why it is safe. The jump is written by one store. Another thread may be between two of those instructions just then, so the stub is
//! put where each byte of the jump's distance is an instruction that traps, and [`resume`] has that thread go on in the copy.

use super::context::ProcessWide;
use iced_x86::{Code, Decoder, DecoderOptions, Encoder, FlowControl, Instruction};
use libc::{REG_RIP, ucontext_t};
use lockclock_memory::PAGE_SIZE;
use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous};
use std::collections::BTreeMap;
use std::ops::Range;

const JMP: u8 = 0xE9;
const NOP: u8 = 0x90;
const JUMP_BYTES: usize = 5;
/// A store within one is indivisible.
const CACHE_LINE: usize = 64;
/// Room for one stub.
const STUB_BYTES: usize = 96;
/// Instructions that a program may not execute: `hlt`, `cli`, `sti`, and those for ports.
const TRAPS: [u8; 15] =
    [0x6C, 0x6D, 0x6E, 0x6F, 0xE4, 0xE5, 0xE6, 0xE7, 0xEC, 0xED, 0xEE, 0xEF, 0xF4, 0xFA, 0xFB];
/// How a stub begins, after its three words: `cmp rdi, [low]; jb 1f; cmp rdi, [high]; jae 1f; jmp [target]; 1:`.
const TEST: &[u8] =
    b"\x48\x3B\x3D\xE1\xFF\xFF\xFF\x72\x0F\x48\x3B\x3D\xE0\xFF\xFF\xFF\x73\x06\xFF\x25\xE0\xFF\xFF\xFF";

struct Laid {
    pages: Vec<Range<usize>>,
    /// Where each instruction has been copied to.
    copies: BTreeMap<usize, usize>,
}

static LAID: ProcessWide<Laid> = ProcessWide::new(Laid { pages: Vec::new(), copies: BTreeMap::new() });

/// A function, and where its calls for shared memory are to go.
pub struct Detour {
    /// The instructions that the jump replaces.
    first: Vec<Instruction>,
    target: usize,
}

impl Detour {
    /// `None` if the function has one already, or has no room for the jump.
    ///
    /// # Safety
    /// `function` must be all the code of one that is loaded, and `target` must take the same arguments.
    pub unsafe fn new(function: Range<usize>, target: usize) -> Option<Self> {
        // SAFETY: the caller's promise.
        let bytes = unsafe { std::slice::from_raw_parts(function.start as *const u8, function.len()) };
        let code = Vec::from_iter(Decoder::with_ip(64, bytes, function.start as u64, DecoderOptions::NONE));
        let within = function.start as u64 + 1..(function.start + JUMP_BYTES) as u64;
        let first = Vec::from_iter(code.iter().copied().take_while(|it| it.ip() < within.end));
        let can_move = |it: &Instruction| match it.flow_control() {
            // A function that only jumps on is served where that leads.
            FlowControl::UnconditionalBranch => within.contains(&it.ip()),
            flow => matches!(flow, FlowControl::Next | FlowControl::ConditionalBranch | FlowControl::Return),
        };
        let has_room = function.len() >= JUMP_BYTES
            && function.start % CACHE_LINE + size_of::<u64>() <= CACHE_LINE
            && first.iter().all(can_move)
            && !code.iter().any(|it| within.contains(&it.near_branch_target()));
        has_room.then_some(Self { first, target })
    }

    /// Where those instructions are.
    fn replaced(&self) -> Range<usize> {
        let start = self.first[0].ip() as usize;
        start..start + self.first.iter().map(Instruction::len).sum::<usize>()
    }

    /// The stub, if it is to lie at `place`.
    fn stub(
        &self,
        place: usize,
        shared: &Range<usize>,
        copies: &mut BTreeMap<usize, usize>,
    ) -> Option<Vec<u8>> {
        let mut stub = [shared.start, shared.end, self.target].map(usize::to_le_bytes).concat();
        stub.extend(TEST);
        let back = Instruction::with_branch(Code::Jmp_rel32_64, self.replaced().end as u64).ok()?;
        for mut instruction in self.first.iter().copied().chain([back]) {
            let (mut encoder, copy) = (Encoder::new(64), place + stub.len());
            instruction.as_near_branch();
            encoder.encode(&instruction, copy as u64).ok()?;
            copies.extend((instruction != back).then_some((instruction.ip() as usize, copy)));
            stub.extend(encoder.take_buffer());
        }
        Some(stub)
    }

    /// Makes the function jump so far.
    fn open(&self, distance: i32) -> Option<()> {
        let replaced = self.replaced();
        protect_code(&replaced, MprotectFlags::WRITE)?;
        // SAFETY: the entry is writable, and no instruction began in the bytes after the jump.
        unsafe {
            let mut bytes = (replaced.start as *const [u8; 8]).read();
            bytes[..JUMP_BYTES].copy_from_slice(&jump(distance));
            std::arch::asm!("mov [{}], {}", in(reg) replaced.start, in(reg) u64::from_le_bytes(bytes));
            // So that the function can still be decoded.
            ((replaced.start + JUMP_BYTES) as *mut u8).write_bytes(NOP, replaced.len() - JUMP_BYTES);
        }
        protect_code(&replaced, MprotectFlags::empty())
    }
}

fn jump(distance: i32) -> [u8; JUMP_BYTES] {
    let [a, b, c, d] = distance.to_le_bytes();
    [JMP, a, b, c, d]
}

/// Maps pages at some distance from the ends of jumps at these `entries`, with `more` bytes at their end. Gives both.
fn map_near(entries: Range<usize>, more: usize) -> Option<(i32, Range<usize>)> {
    // Where all those places are taken, the thread that is between two instructions has to be risked.
    let others = (0..=u8::MAX).map(|highest| [0, 0, 0, highest]);
    TRAPS.into_iter().map(|trap| [trap; 4]).chain(others).map(i32::from_le_bytes).find_map(|distance| {
        let landing = |entry: usize| (entry + JUMP_BYTES).checked_add_signed(distance as isize);
        let start = landing(entries.start)? / PAGE_SIZE * PAGE_SIZE;
        let pages = start..(landing(entries.end)? + JUMP_BYTES + more).next_multiple_of(PAGE_SIZE);
        let (access, flags) =
            (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::FIXED_NOREPLACE);
        // SAFETY: it replaces nothing.
        unsafe { mmap_anonymous(start as _, pages.len(), access, flags) }.ok().map(|_| (distance, pages))
    })
}

/// Lays the detours of one file's functions, for arguments within `shared`. `None` if the system does not let code be changed.
pub fn lay(mut detours: Vec<Detour>, shared: &Range<usize>) -> Option<()> {
    detours.sort_by_key(|it| it.replaced().start);
    detours.dedup_by_key(|it| it.replaced().start);
    let entries = detours.first()?.replaced().start..detours.last()?.replaced().start;
    let (distance, pages) = map_near(entries, detours.len() * STUB_BYTES)?;
    LAID.with(|laid| {
        laid.pages.push(pages.clone());
        for (index, detour) in detours.iter().enumerate() {
            let place = pages.end - (index + 1) * STUB_BYTES;
            let stub = detour.stub(place, shared, &mut laid.copies)?;
            assert!(stub.len() <= STUB_BYTES);
            let landing = (detour.replaced().start + JUMP_BYTES).wrapping_add_signed(distance as isize);
            let on = jump((place + size_of::<[usize; 3]>() - (landing + JUMP_BYTES)) as i32);
            // SAFETY: both lie in the new pages.
            unsafe {
                (place as *mut u8).copy_from(stub.as_ptr(), stub.len());
                (landing as *mut [u8; JUMP_BYTES]).write(on);
            }
        }
        Some(())
    })?;
    protect_code(&pages, MprotectFlags::empty())?;
    detours.iter().try_for_each(|detour| detour.open(distance))
}

/// Makes a copy of each of these `syscall` instructions, which jumps back to the next. [`resume`] leads there from a trap in its place.
pub fn copy_system_calls(calls: &[Instruction]) {
    /// `syscall; jmp [rip]`, which the address follows.
    const COPY: [u8; 8] = *b"\x0F\x05\xFF\x25\0\0\0\0";
    const BYTES: usize = COPY.len() + size_of::<u64>();
    let length = (calls.len() * BYTES).next_multiple_of(PAGE_SIZE);
    let access = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: it replaces nothing.
    let mapped = unsafe { mmap_anonymous(std::ptr::null_mut(), length, access, MapFlags::PRIVATE) };
    let lay = |start: usize| {
        LAID.with(|laid| {
            laid.pages.push(start..start + length);
            for (call, copy) in calls.iter().zip((start..).step_by(BYTES)) {
                // SAFETY: it lies in the new pages.
                unsafe { (copy as *mut [[u8; 8]; 2]).write([COPY, call.next_ip().to_le_bytes()]) };
                laid.copies.insert(call.ip() as usize, copy);
            }
        });
        protect_code(&(start..start + length), MprotectFlags::empty())
    };
    if mapped.ok().and_then(|start| lay(start.expose_provenance())).is_none() {
        super::stop(format_args!(
            "cannot make the code by which it watches its `syscall` instructions; give --trust jit"
        ));
    }
}

/// The pages of all stubs.
pub fn pages() -> Vec<Range<usize>> {
    LAID.with(|laid| laid.pages.clone())
}

/// Has a thread that has trapped within a new jump go on. False for any other trap.
pub fn resume(context: &mut ucontext_t) -> bool {
    let place = &mut context.uc_mcontext.gregs[REG_RIP as usize];
    LAID.with(|laid| laid.copies.get(&(*place as usize)).map(|&copy| *place = copy as i64)).is_some()
}

/// Lets some code be read and run, and allows `more`.
fn protect_code(code: &Range<usize>, more: MprotectFlags) -> Option<()> {
    let (start, access) =
        (code.start / PAGE_SIZE * PAGE_SIZE, MprotectFlags::READ | MprotectFlags::EXEC | more);
    // SAFETY: it can be read and run all the while.
    unsafe { rustix::mm::mprotect(start as _, code.end - start, access) }.ok()
}
