//! Decides whether the code that a thread is about to run is a *tail*: a short way to a barrier, or to the end of its region,
//! that another process could run in its place.
//!
//! Every path must get there with no loop, no call but for OpenMP's own locks, and no use of thread-local data. The one
//! loop that is allowed is the retrying of a floating-point update. Anything that is not understood makes it no tail, and
//! the thread then runs it itself.
//!
//! The leader runs its own tail, and does so last. So from a floating-point update it may have a *long* one, with any loops and
//! data. That is how a solver adds a source to its grid.

use crate::atomics::{self, Kind};
use crate::base::context::Solo;
use crate::base::image;
use iced_x86::{FlowControl, Instruction, InstructionInfoFactory, Mnemonic, OpAccess, Register};
use lockclock::runtime;
use rustc_hash::FxHashMap;
use std::ffi::{CStr, c_void};

/// The most instructions in a tail, and in the way from a failed swap to the next try.
const LONGEST_TAIL: usize = 2000;
const LONGEST_RETRY: usize = 24;

unsafe extern "C" {
    fn _Unwind_FindEnclosingFunction(address: *const c_void) -> *const c_void;
}

/// Where a thread keeps the word that the stack protector compares, from the start of its control block.
pub const CANARY: usize = 0x28;

const NEXT_CHUNK: [&CStr; 2] = [c"GOMP_loop_dynamic_next", c"GOMP_loop_nonmonotonic_dynamic_next"];
const BARRIERS: [&CStr; 3] = [c"GOMP_barrier", c"GOMP_loop_end", c"GOMP_sections_end"];
/// These never wait, once only one thread is running.
const HARMLESS: [&CStr; 8] = [
    c"GOMP_loop_end_nowait",
    c"GOMP_sections_end_nowait",
    c"GOMP_atomic_start",
    c"GOMP_atomic_end",
    c"GOMP_critical_start",
    c"GOMP_critical_end",
    c"GOMP_critical_name_start",
    c"GOMP_critical_name_end",
];

/// Where a thread has stopped.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Start {
    /// At this atomic instruction.
    Atomic(usize),
    /// In a call that takes a lock, and will return to this address.
    AfterLock(usize),
}

impl Start {
    pub fn address(self) -> usize {
        let (Self::Atomic(address) | Self::AfterLock(address)) = self;
        address
    }
}

/// What a tail leads to.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum End {
    Region,
    Barrier,
}

#[derive(Clone, Copy)]
pub struct Tail {
    pub end: End,
    pub is_long: bool,
    /// A bit for each general register whose present value it may use, by number.
    reads: u16,
}

impl Tail {
    pub fn reads(&self, register: Register) -> bool {
        self.reads >> register.number() & 1 == 1
    }
}

/// By the start and the region's body.
static FINDINGS: Solo<FxHashMap<(Start, usize), Option<Tail>>> = Solo::new();

/// The tail that begins there, if there is one, in the region with this body.
pub fn from(start: Start, body: usize, is_leader: bool) -> Option<Tail> {
    if let Some(known) = FINDINGS.with(|findings| findings.get(&(start, body)).copied()) {
        return known;
    }
    // SAFETY: it only looks the address up.
    let is_in_body = unsafe { _Unwind_FindEnclosingFunction(start.address() as _) }.addr() == body;
    let mut found = Walk::new(start, is_in_body, false).finish();
    if found.is_none() && is_leader && atomics::decode_at(start.address()).1 == Some(Kind::FloatingUpdate) {
        found = Walk::new(start, is_in_body, true).finish();
    }
    FINDINGS.with(|findings| findings.insert((start, body), found));
    found
}

/// Counts a tail as none from now on.
pub fn rule_out(start: Start, body: usize) {
    FINDINGS.with(|findings| findings.insert((start, body), None));
}

/// A search of all paths. Its steps give `None` as soon as one shows that this is no tail.
struct Walk {
    start: Start,
    /// A return from here ends the region.
    is_in_body: bool,
    is_long: bool,
    /// The instructions met so far, and whether all paths from each have been followed.
    met: FxHashMap<usize, bool>,
    end: Option<End>,
    reads: u16,
    factory: InstructionInfoFactory,
}

impl Walk {
    fn new(start: Start, is_in_body: bool, is_long: bool) -> Self {
        let (met, factory) = (FxHashMap::default(), InstructionInfoFactory::new());
        Self { start, is_in_body, is_long, met, end: None, reads: 0, factory }
    }

    fn finish(mut self) -> Option<Tail> {
        self.follow(self.start.address(), None)?;
        Some(Tail { end: self.end?, is_long: self.is_long, reads: self.reads })
    }

    /// `swap` is the compare-and-swap whose outcome the next branch tests, if there is one.
    fn follow(&mut self, address: usize, swap: Option<usize>) -> Option<()> {
        match self.met.insert(address, false) {
            Some(false) if !self.is_long => return None,
            Some(_) => {}
            None if self.met.len() > LONGEST_TAIL => return None,
            None => self.step(address, swap)?,
        }
        self.met.insert(address, true);
        Some(())
    }

    fn step(&mut self, address: usize, swap: Option<usize>) -> Option<()> {
        let instruction = self.check(address)?;
        let (next, target) = (instruction.next_ip() as usize, instruction.near_branch_target() as usize);
        match (instruction.flow_control(), swap) {
            (FlowControl::Next, _) if instruction.mnemonic() == Mnemonic::Cmpxchg && !self.is_long => {
                self.follow(next, Some(address))
            }
            (FlowControl::Next, _) => self.follow(next, swap),
            (FlowControl::UnconditionalBranch, _) => self.follow(target, swap),
            (FlowControl::ConditionalBranch, None) => {
                self.follow(next, None)?;
                self.follow(target, None)
            }
            (FlowControl::ConditionalBranch, Some(swap)) => {
                let (success, failure) = match instruction.mnemonic() {
                    Mnemonic::Jne => (next, target),
                    Mnemonic::Je => (target, next),
                    _ => return None,
                };
                self.retry(failure, swap)?;
                self.follow(success, None)
            }
            (FlowControl::Return, _) => self.leave(),
            (FlowControl::Call | FlowControl::IndirectCall | FlowControl::IndirectBranch, None) => {
                let callee = callee_of(&instruction)?;
                match instruction.flow_control() {
                    _ if callee == c"__stack_chk_fail" => Some(()),
                    _ if BARRIERS.contains(&callee) => self.arrive(End::Barrier),
                    _ if self.is_long && NEXT_CHUNK.contains(&callee) => self.follow(next, None),
                    _ if !HARMLESS.contains(&callee) => None,
                    FlowControl::IndirectBranch => self.leave(),
                    _ => self.follow(next, None),
                }
            }
            _ => None,
        }
    }

    /// Follows the way from a failed swap, which must lead straight back to it.
    fn retry(&mut self, mut address: usize, swap: usize) -> Option<()> {
        for _ in 0..LONGEST_RETRY {
            if address == swap {
                return Some(());
            }
            let instruction = self.check(address)?;
            address = match instruction.flow_control() {
                FlowControl::Next => instruction.next_ip(),
                FlowControl::UnconditionalBranch => instruction.near_branch_target(),
                _ => return None,
            } as usize;
        }
        None
    }

    fn leave(&mut self) -> Option<()> {
        if self.is_in_body { self.arrive(End::Region) } else { None }
    }

    fn arrive(&mut self, end: End) -> Option<()> {
        if *self.end.get_or_insert(end) == end { Some(()) } else { None }
    }

    /// The instruction at `address`, if a snapshot has all that it needs.
    fn check(&mut self, address: usize) -> Option<Instruction> {
        let (instruction, kind) = atomics::decode_at(address);
        let is_allowed = match (kind, instruction.mnemonic()) {
            _ if self.is_long && !instruction.is_invalid() => return Some(instruction),
            (Some(Kind::FloatingUpdate), _) => true,
            // These are what hand-made locks and flags are made of.
            (Some(Kind::Fence), _) | (Some(_), Mnemonic::Xchg) => false,
            (_, Mnemonic::Cmpxchg | Mnemonic::Cmpxchg8b | Mnemonic::Cmpxchg16b) => false,
            (_, Mnemonic::Vzeroupper) => return Some(instruction),
            // The frame must not outgrow its copy.
            (_, Mnemonic::Push | Mnemonic::Enter) => false,
            (_, Mnemonic::Sub | Mnemonic::And) => instruction.op0_register() != Register::RSP,
            _ => !instruction.is_invalid() && !instruction.is_string_instruction(),
        };
        if !is_allowed {
            return None;
        }
        let is_absolute =
            instruction.memory_base() == Register::None && instruction.memory_index() == Register::None;
        let reads_canary = is_absolute && instruction.memory_displacement64() == CANARY as u64;
        for used in self.factory.info(&instruction).used_registers() {
            let register = used.register();
            match (self.start, register) {
                _ if matches!(used.access(), OpAccess::Write | OpAccess::CondWrite) => {}
                (_, Register::FS) if reads_canary => {}
                (_, Register::FS | Register::GS) => return None,
                (Start::AfterLock(_), _) if !is_kept_by_calls(register) => {}
                _ if register.is_gpr() => self.reads |= 1 << register.full_register().number(),
                _ if (Register::XMM0..=Register::XMM15).contains(&register) => {}
                _ => return None,
            }
        }
        Some(instruction)
    }
}

/// The registers that a function must leave as it found them.
pub const KEPT_BY_CALLS: [Register; 7] =
    [Register::RBX, Register::RBP, Register::RSP, Register::R12, Register::R13, Register::R14, Register::R15];

fn is_kept_by_calls(register: Register) -> bool {
    KEPT_BY_CALLS.contains(&register.full_register())
}

/// The name of the function that a call or a jump goes to by way of the global offset table. It may not be bound yet.
fn callee_of(branch: &Instruction) -> Option<&'static CStr> {
    let mut indirect = *branch;
    if branch.is_call_near() {
        indirect = atomics::decode_at(branch.near_branch_target() as usize).0;
        if indirect.mnemonic() == Mnemonic::Endbr64 {
            indirect = atomics::decode_at(indirect.next_ip() as usize).0;
        }
    }
    let is_indirect =
        indirect.is_jmp_near_indirect() || *branch == indirect && branch.is_call_near_indirect();
    if !is_indirect || !indirect.is_ip_rel_memory_operand() {
        return None;
    }
    let slot = indirect.ip_rel_memory_address() as usize;
    runtime::privately(|| image::around(slot))?.name_in_slot(slot)
}
