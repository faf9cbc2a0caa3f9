//! How a process overwrites all of its own memory.
//!
//! No compiled code can run meanwhile. So the work is first written down as a list of system calls, in a place where
//! no worker has anything, and a loop of a few instructions makes them. That loop's own page is mapped again too, but
//! from the same file at the same address.

use super::{registrations, threads};
use crate::base::image::{self, Object};
use crate::base::layout;
use crate::base::signal_set::Signals;
use crate::base::system_call::SystemCall;
use libc::*;
use lockclock_sys::guards;
use lockclock_sys::warden::{Backing, Blueprint, Mapping};
use rustix::fs::{Mode, OFlags};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::de::DeserializeOwned;
use std::arch::naked_asm;
use std::collections::btree_map::{BTreeMap, Entry};
use std::convert::Infallible;
use std::io;
use std::os::fd::{IntoRawFd, RawFd};

/// The script's place begins with the handover, and then has a stack.
const STACK_TOP: usize = layout::SCRIPT.start + (1 << 20);
/// The most that one call is asked to receive.
const MAX_RECEIVE: usize = 1 << 30;

/// A call, and the result that it must have.
#[repr(C)]
struct Step(SystemCall, usize);

fn step<const N: usize>(number: i64, arguments: [usize; N], result: usize) -> Step {
    // SAFETY: only `perform` makes it, in a process that is to be overwritten.
    Step(unsafe { SystemCall::new(number, arguments) }, result)
}

/// Becomes the blueprint's process, whose bytes come from `socket`. `handover` is a message for that process.
pub fn run(blueprint: &Blueprint, socket: RawFd, handover: &[u8]) -> io::Result<Infallible> {
    let own = image::objects().into_iter().find(Object::is_this_library).map(|it| it.base);
    let is_own =
        |it: &Mapping| matches!(it.backing, Backing::File { offset: 0, .. }) && Some(it.range.start) == own;
    if !blueprint.mappings.iter().any(is_own) {
        return Err(io::Error::other(
            "this machine lays processes out differently; use the same `ulimit -s`",
        ));
    }
    let steps = write(blueprint, socket as usize)?;
    layout::map_private(&layout::SCRIPT)?;
    if size_of_val(&steps[..]) > layout::SCRIPT.end - STACK_TOP {
        return Err(io::Error::other("its memory is in too many pieces"));
    }
    // The stack must grow to what it was, whatever limit the program had set. That is put back later.
    let maximum = getrlimit(Resource::Stack).maximum;
    setrlimit(Resource::Stack, Rlimit { current: maximum, maximum })?;
    Signals(!0).block_exactly();
    registrations::withdraw(image::own_record())?;
    // SAFETY: the place is large enough. Nothing returns from the script.
    unsafe {
        (layout::SCRIPT.start as *mut u8).copy_from_nonoverlapping(handover.as_ptr(), handover.len());
        (STACK_TOP as *mut Step).copy_from_nonoverlapping(steps.as_ptr(), steps.len());
        perform(STACK_TOP, steps.len())
    }
}

/// In the new process: the message that the old one left.
pub fn take_handover<M: DeserializeOwned>() -> M {
    // SAFETY: `run` mapped it, and wrote the message.
    unsafe {
        let start = layout::SCRIPT.start as *mut u8;
        let bytes = std::slice::from_raw_parts(start.add(4), start.cast::<u32>().read() as usize);
        postcard::from_bytes(bytes).expect("the same library wrote it")
    }
}

/// Frees the script by which this process came to be, if any, or a copy would overwrite its own with it. Every other
/// thread must stand still, since the first begins on the stack there.
pub fn forget() {
    // SAFETY: nothing else is ever mapped there.
    let _ = unsafe { rustix::mm::munmap(layout::SCRIPT.start as _, layout::SCRIPT.len()) };
}

fn write(blueprint: &Blueprint, socket: usize) -> io::Result<Vec<Step>> {
    let (mut steps, mut files) = (Vec::new(), BTreeMap::new());
    // The checkpoint may come from a newer kernel.
    let guard =
        guards::with_one(|_| (SYS_madvise, guards::INSTALL)).unwrap_or((SYS_mprotect, PROT_NONE as usize));
    for mapping in &blueprint.mappings {
        let (start, length, protection) =
            (mapping.range.start, mapping.range.len(), mapping.protection as usize);
        let filling = if mapping.runs.is_empty() { protection } else { (PROT_READ | PROT_WRITE) as usize };
        let map = |flags: c_int, file, offset| {
            let flags = (MAP_FIXED | MAP_NORESERVE | flags) as usize;
            step(SYS_mmap, [start, length, filling, flags, file, offset], start)
        };
        match &mapping.backing {
            Backing::Kernel { .. } => continue,
            Backing::Stack => {}
            Backing::Nothing => steps.push(map(MAP_PRIVATE | MAP_ANONYMOUS, 0, 0)),
            Backing::Break => {
                steps.extend([
                    step(SYS_brk, [start + length], start + length),
                    map(MAP_PRIVATE | MAP_ANONYMOUS, 0, 0),
                ]);
            }
            Backing::File { path, offset, may_store, .. } => {
                let (access, sharing) =
                    if *may_store { (OFlags::RDWR, MAP_SHARED) } else { (OFlags::RDONLY, MAP_PRIVATE) };
                let file = match files.entry((path, may_store)) {
                    Entry::Occupied(known) => *known.get(),
                    Entry::Vacant(new) => {
                        *new.insert(rustix::fs::open(path, access, Mode::empty())?.into_raw_fd() as usize)
                    }
                };
                steps.push(map(sharing, file, *offset as usize));
            }
        }
        for (at, end) in
            mapping.runs.iter().flat_map(|run| run.clone().step_by(MAX_RECEIVE).map(|at| (at, run.end)))
        {
            let count = MAX_RECEIVE.min(end - at);
            steps.push(step(SYS_recvfrom, [socket, at, count, MSG_WAITALL as usize], count));
        }
        if filling != protection && mapping.backing != Backing::Stack {
            steps.push(step(SYS_mprotect, [start, length, protection], 0));
        }
        steps.extend(mapping.guards.iter().map(|it| step(guard.0, [it.start, it.len(), guard.1], 0)));
    }
    steps.extend(files.into_values().map(|file| step(SYS_close, [file], 0)));
    Ok(steps)
}

/// Makes the calls, on the stack below them, and goes to [`threads::revive`]. A receive that has been cut short, as by
/// a stop, is made again for the rest. Any other surprise is a crash.
#[unsafe(naked)]
unsafe extern "C" fn perform(steps: usize, count: usize) -> ! {
    naked_asm!(
        "mov rsp, rdi", "mov rbx, rdi", "mov rbp, rsi",
        "2:",
        "mov rax, [rbx]", "mov rdi, [rbx + 8]", "mov rsi, [rbx + 16]", "mov rdx, [rbx + 24]",
        "mov r10, [rbx + 32]", "mov r8, [rbx + 40]", "mov r9, [rbx + 48]",
        "syscall",
        "cmp rax, [rbx + 56]", "jne 3f",
        "add rbx, 64", "dec rbp", "jnz 2b",
        "call {revive}",
        "3:",
        "cmp qword ptr [rbx], {receive}", "jne 4f",
        "test rax, rax", "jle 4f",
        "add [rbx + 16], rax", "sub [rbx + 24], rax", "sub [rbx + 56], rax",
        "jmp 2b",
        "4:", "ud2",
        revive = sym threads::revive,
        receive = const SYS_recvfrom,
    )
}
