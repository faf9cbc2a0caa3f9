//! A member's registers and frames, and how the leader goes on from them.
//!
//! Every worker has the same code at the same addresses, and no two have their stacks in one place. So the leader *visits* a
//! snapshot by putting its frames where they were, and taking its registers. It comes back when the tail reaches its end.

use super::tail::{CANARY, End, KEPT_BY_CALLS, Tail};
use crate::atomics::Registers;
use crate::base::context::Solo;
use crate::base::signal_set::Signals;
use crate::base::system_call::SystemCall;
use crate::base::{arenas, layout, stack};
use crate::openmp::Body;
use crate::openmp::team::Team;
use iced_x86::Register;
use libc::{REG_EFL, REG_RIP, REG_RSP, c_void, greg_t, stack_t, ucontext_t};
use lockclock::runtime;
use lockclock_memory::PAGE_SIZE;
use lockclock_sys::stack::Stack;
use std::arch::{asm, naked_asm};
use std::slice::{from_raw_parts, from_raw_parts_mut};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

const WORD: usize = size_of::<usize>();
/// What fits on a page beside the registers. A member with deeper frames runs its own tail.
const FRAME_WORDS: usize = 440;
/// The bytes below the stack pointer that a function may use without saying so.
const RED_ZONE: usize = 128;
/// The stack that a visit has below the frames, for the calls that a tail may make.
const ROOM_FOR_CALLS: usize = 1 << 20;

/// The registers that a tail may use. The flags are the last of the kernel's list that count.
#[derive(Clone, Copy)]
struct Processor {
    general: [greg_t; 23],
    vectors: [[u32; 4]; 16],
    control: u32,
}

/// It has a page to itself, which only one thread writes.
#[repr(C, align(4096))]
pub struct Snapshot {
    /// The number of the barrier that it was taken for.
    barrier: u64,
    processor: Processor,
    canary: usize,
    /// Where its frames begin, and their length in words. The last is the address that the region's body returns to.
    bottom: usize,
    words: usize,
    frames: [usize; FRAME_WORDS],
}

const _: () = assert!(size_of::<Snapshot>() == PAGE_SIZE);

pub static IS_VISITING: AtomicBool = AtomicBool::new(false);
/// The stack pointer with which this member called its region's body.
static TOP: AtomicUsize = AtomicUsize::new(0);
/// What [`switch`] switches to.
static OTHER: Solo<Option<Processor>> = Solo::new();

impl Processor {
    fn of(context: &ucontext_t) -> Self {
        // SAFETY: the kernel saves these with every signal.
        let floating = unsafe { &*context.uc_mcontext.fpregs };
        let vectors = floating._xmm.map(|register| register.element);
        Self { general: context.uc_mcontext.gregs, vectors, control: floating.mxcsr }
    }

    fn put_in(&self, context: &mut ucontext_t) {
        let count = REG_EFL as usize + 1;
        context.uc_mcontext.gregs[..count].copy_from_slice(&self.general[..count]);
        // SAFETY: as above.
        let floating = unsafe { &mut *context.uc_mcontext.fpregs };
        floating._xmm.iter_mut().zip(self.vectors).for_each(|(register, value)| register.element = value);
        floating.mxcsr = self.control;
    }

    fn get(mut self, register: Register) -> usize {
        Registers(&mut self.general).get(register) as usize
    }
}

/// Runs a member's body so that it can be [skipped to its end](skip_to_end).
pub(super) fn run_body(Body(function, data): Body) {
    /// It clears the registers and the stack that the body will use, or what we left there would pass for its pointers.
    #[unsafe(naked)]
    unsafe extern "C" fn call(function: usize, data: *mut c_void) {
        naked_asm!(
            ".cfi_startproc",
            ".irp register, rbx, rbp, r12, r13, r14, r15, rax",
            "push \\register",
            ".cfi_adjust_cfa_offset 8",
            ".cfi_rel_offset \\register, 0",
            "xor \\register, \\register",
            ".endr",
            "mov [rip + {top}], rsp",
            "mov r11, rdi",
            "lea rdi, [rsp - 8 * {words}]",
            "mov ecx, {words}",
            "rep stosq",
            "mov rdi, rsi",
            "call r11",
            ".irp register, rax, r15, r14, r13, r12, rbp, rbx",
            "pop \\register",
            ".cfi_adjust_cfa_offset -8",
            ".endr",
            "ret",
            ".cfi_endproc",
            top = sym TOP, words = const FRAME_WORDS,
        )
    }
    // SAFETY: the compiler gave the two together.
    unsafe { call(function as usize, data) }
}

/// Leaves this member's snapshot for the next barrier. False if the leader could not go on from it.
pub fn take(team: Team, tail: &Tail, context: &ucontext_t) -> bool {
    if team.is_leader() {
        // SAFETY: only the leader writes this page. It will run its own tail, so the number is enough.
        unsafe { (*team.snapshot::<Snapshot>()).barrier = team.next_barrier() };
        return true;
    }
    let (processor, top) = (Processor::of(context), TOP.load(Relaxed));
    let pointer = processor.get(Register::RSP);
    let bottom = pointer - RED_ZONE;
    let words = top.wrapping_sub(bottom) / WORD;
    if words > FRAME_WORDS || !stack::is_still_private(pointer) {
        return false;
    }
    // SAFETY: that is this thread's stack.
    let frames = unsafe { from_raw_parts(bottom as *const usize, words) };
    let registers =
        Register::values().filter(|it| it.is_gpr64() && tail.reads(*it)).map(|it| processor.get(it));
    // Above the frames lie this thread's thread-local data and libc's allocations.
    let out_of_reach = top..arenas::own().libc_area().end;
    if registers.chain(frames[RED_ZONE / WORD..].iter().copied()).any(|value| out_of_reach.contains(&value)) {
        return false;
    }
    // SAFETY: only this member writes its page, and the leader has done with the last snapshot.
    let snapshot = unsafe { &mut *team.snapshot::<Snapshot>() };
    (snapshot.barrier, snapshot.processor) = (team.next_barrier(), processor);
    // SAFETY: every thread has one.
    (snapshot.canary, snapshot.bottom, snapshot.words) = (unsafe { *canary() }, bottom, words);
    snapshot.frames[..words].copy_from_slice(frames);
    true
}

/// The word with which this process's stack protector marks frames. Each process has another.
fn canary() -> *mut usize {
    let control_block: *mut usize;
    // SAFETY: the block begins with its own address.
    unsafe {
        asm!("mov {}, qword ptr fs:[0]", out(reg) control_block, options(nostack, readonly, preserves_flags))
    };
    control_block.wrapping_byte_add(CANARY)
}

/// Has this member go on as if its body had returned.
pub fn skip_to_end(context: &mut ucontext_t) {
    let (registers, top) = (&mut context.uc_mcontext.gregs, TOP.load(Relaxed));
    registers[REG_RSP as usize] = top as greg_t;
    // SAFETY: the call of the body left its return address there.
    registers[REG_RIP as usize] = unsafe { *((top - WORD) as *const greg_t) };
}

/// Whether a member has left a snapshot for the barrier of that number.
pub fn is_for(member: Team, barrier: u64) -> bool {
    // SAFETY: the page is in the team's record.
    unsafe { (&raw const (*member.snapshot::<Snapshot>()).barrier).read_volatile() == barrier }
}

/// In the leader: runs the tails of members that have left snapshots for the barrier just passed.
///
/// The caller may be a handler. To the kernel a thread on a visit has left its alternate stack, and the next signal would
/// overwrite that handler's frames. So traps have the lower half of a spare stack meanwhile, this has the upper, and other signals wait.
pub fn visit_all(members: impl Iterator<Item = Team>, end: End) {
    static SPARE: Solo<Option<Stack>> = Solo::new();
    let members: Vec<_> = members.collect();
    if members.is_empty() {
        return;
    }
    let make = || Stack::new().expect("a stack costs only address space");
    let spare = SPARE.with(|spare| *spare.get_or_insert_with(make));
    let work = move || {
        let lower_half = stack_t { ss_sp: spare.bottom().cast(), ss_flags: 0, ss_size: Stack::BYTES / 2 };
        let usual = swap_signal_stack(lower_half);
        members.into_iter().for_each(|member| visit(member, end));
        swap_signal_stack(usual);
    };
    let block = |signals: Signals| runtime::on_private_stack(move || signals.block_exactly());
    let blocked = block(Signals::ALL_BUT_TRAPS);
    // SAFETY: no visit begins within another, and panics abort.
    runtime::pause::forbidden(|| unsafe { spare.run(work) });
    block(blocked);
}

fn swap_signal_stack(new: stack_t) -> stack_t {
    let mut old = new;
    let arguments = [(&raw const new).expose_provenance(), (&raw mut old).expose_provenance()];
    // SAFETY: both are whole descriptions, of stacks that are mapped for good.
    unsafe { SystemCall::new(libc::SYS_sigaltstack, arguments) }
        .make_raw()
        .expect("the thread is on neither");
    old
}

fn visit(member: Team, end: End) {
    // SAFETY: the member has written it before the barrier, and now waits.
    let snapshot = unsafe { &*member.snapshot::<Snapshot>() };
    let Snapshot { bottom, words, .. } = *snapshot;
    let pages =
        bottom / PAGE_SIZE * PAGE_SIZE - ROOM_FOR_CALLS..(bottom + words * WORD).next_multiple_of(PAGE_SIZE);
    layout::map_private(&pages).expect("no two threads have their stacks in one place");
    // SAFETY: the pages have just been mapped, and nothing refers to them once the tail has ended.
    unsafe {
        let frames = from_raw_parts_mut(bottom as *mut usize, words);
        frames.copy_from_slice(&snapshot.frames[..words]);
        if end == End::Region {
            frames[words - 1] = (switch as *const ()).addr();
        }
        OTHER.with(|other| *other = Some(snapshot.processor));
        IS_VISITING.store(true, Relaxed);
        let own_canary = canary().replace(snapshot.canary);
        switch();
        *canary() = own_canary;
        IS_VISITING.store(false, Relaxed);
        if end == End::Barrier {
            let after = OTHER.with(Option::take).expect("the switch back has left it");
            let frames = from_raw_parts(bottom as *const usize, words);
            note_changes(snapshot, after, frames, &mut *member.changes());
        }
        rustix::mm::munmap(pages.start as _, pages.len()).expect("it is a mapping of whole pages");
    }
}

/// Notes what a tail has done to its thread, as the bits that it has flipped. Those are usually the same as last time, and
/// then nothing has to travel.
fn note_changes(before: &Snapshot, after: Processor, frames: &[usize], changes: &mut Snapshot) {
    let mut registers = Registers(&mut changes.processor.general);
    for register in KEPT_BY_CALLS {
        registers.set(register, (before.processor.get(register) ^ after.get(register)) as u64);
    }
    let first = (after.get(Register::RSP) - before.bottom) / WORD;
    for (index, word) in frames.iter().enumerate().skip(first) {
        changes.frames[index] = before.frames[index] ^ word;
    }
}

/// Has this member go on from where the leader left its tail, which is in the call of the barrier.
pub fn take_over(team: Team, context: &mut ucontext_t) {
    // SAFETY: the leader has written the changes before the second barrier, and the snapshot is this member's.
    let (before, changes) = unsafe { (&*team.snapshot::<Snapshot>(), &*team.changes::<Snapshot>()) };
    let mut registers = Registers(&mut context.uc_mcontext.gregs);
    for register in KEPT_BY_CALLS {
        registers.set(register, (before.processor.get(register) ^ changes.processor.get(register)) as u64);
    }
    let first = (registers.get(Register::RSP) as usize - before.bottom) / WORD;
    for index in first..before.words {
        // SAFETY: those are this thread's frames.
        unsafe { *(before.bottom as *mut usize).add(index) = before.frames[index] ^ changes.frames[index] };
    }
    context.uc_mcontext.gregs[REG_RIP as usize] = (switch as *const ()).addr() as greg_t + 1;
}

/// Exchanges the thread's registers with the [`OTHER`] ones, by way of a trap. Whoever is switched back to returns from here.
#[unsafe(naked)]
pub unsafe extern "C" fn switch() {
    naked_asm!("hlt", "ret")
}

/// Serves the trap of [`switch`], if that is what this is.
pub fn serve(context: &mut ucontext_t) -> bool {
    let address = &mut context.uc_mcontext.gregs[REG_RIP as usize];
    if *address as usize != (switch as *const ()).addr() {
        return false;
    }
    *address += 1;
    let other = OTHER.with(|other| other.replace(Processor::of(context)));
    other.expect("a visit has begun").put_in(context);
    true
}
