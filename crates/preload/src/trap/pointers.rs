//! System calls on shared memory, which the kernel cannot fault in.
//!
//! Touching the pages first is not enough: one fault may evict another's page, and another worker may recall one
//! while the call sleeps. Nor can a call that failed for that be repeated, since it may have had its effect, as
//! `wait4` has. So the kernel is given private copies, and what it wrote is copied back.

use crate::base::signature::Argument;
use crate::base::system_call::SystemCall;
use crate::base::{layout, stop};
use crate::libraries::reach;
use crate::remote::coherence;
use crate::services::mappings;
use lockclock::interpose::{Messages, Stage, Use};
use lockclock::runtime;
use lockclock_memory::PAGE_SIZE;
use rustix::io::Errno;
use std::arch::asm;

/// Whether the call may use shared memory, and so must be [staged](SystemCall::make_staged).
pub fn may_be_shared(call: SystemCall) -> bool {
    call.described().any(|(argument, value)| match argument {
        Argument::Number | Argument::Descriptor => false,
        Argument::Pointer(Use::Reads(length) | Use::Fills(length) | Use::Updates(length, _)) => {
            runtime::is_beyond_kernel(value, length)
        }
        Argument::Pointer(Use::Text) | Argument::Unknown => runtime::is_beyond_kernel(value, 1),
        Argument::Pointer(Use::Gathers(_) | Use::Scatters(_)) | Argument::Messages { .. } => value != 0,
    })
}

/// Faults on a pointer to another thread's private memory. That stops the job with the reason, where the kernel
/// would only have failed the call. A library that another thread has loaded is brought in.
pub fn refuse_others(call: SystemCall) {
    for (index, (argument, value)) in call.described().enumerate() {
        match argument {
            Argument::Pointer(Use::Text) => probe(value),
            Argument::Pointer(_) => call.places(index).for_each(|place| probe(place.as_ptr().addr())),
            Argument::Unknown => _ = mappings::reach(value),
            _ => {}
        }
    }
}

fn probe(address: usize) {
    reach(address);
    mappings::reach(address);
    let is_some_threads = layout::arena_use(address).is_some() || layout::ATTACHMENTS.contains(&address);
    if is_some_threads && !runtime::is_shared(address) {
        // SAFETY: the program owes the kernel a good pointer.
        unsafe { (address as *const u8).read_volatile() };
    }
}

/// Makes an `io_getevents`. The buffers of `io_submit` are used long after that call, so they have no copies. One that the kernel
/// could not reach stops the job.
pub fn take_completions(call: SystemCall) -> Result<usize, Errno> {
    /// The words of an `io_event`, and which is its result.
    const WORDS: usize = 4;
    const RESULT: usize = 2;
    let (count, events) = (call.make_staged()?, call.arguments[3] as *const i64);
    // SAFETY: the kernel has just written that many.
    let result_of = |index| unsafe { events.add(index * WORDS + RESULT).read_unaligned() };
    if (0..count).any(|index| result_of(index) == -i64::from(libc::EFAULT)) {
        stop(format_args!(
            "gave io_submit a buffer that the kernel could not reach, as it cannot reach shared memory; use pread and \
             pwrite, or a thread-local buffer"
        ));
    }
    Ok(count)
}

impl SystemCall {
    /// Makes it, once, with private copies of any shared memory that it uses.
    pub fn make_staged(self) -> Result<usize, Errno> {
        self.make_staged_by(|call| coherence::make(call, Self::make))
    }

    /// The same, where `make` makes the call that has the copies.
    pub fn make_staged_by(self, make: impl FnOnce(Self) -> Result<usize, Errno>) -> Result<usize, Errno> {
        let (mut stage, mut messages, mut private, mut is_exposed) = (Stage::default(), None, self, false);
        // SAFETY: the call's pointers are null or good, and the copies outlive the call.
        unsafe {
            for (index, (argument, value)) in self.described().enumerate() {
                let copy = match argument {
                    Argument::Pointer(usage) => stage.lend(value as _, usage).addr(),
                    Argument::Messages { count, receives } if value != 0 => {
                        messages.insert(Messages::lend(value as _, count, receives)).pointer().addr()
                    }
                    _ => value,
                };
                private = private.with(index, copy);
            }
            // These come last, since a later fault could close their pages again.
            for (argument, value) in self.described() {
                is_exposed |= matches!(argument, Argument::Unknown) && open_page_from(value);
            }
            let result = make(private);
            if is_exposed && result == Err(Errno::FAULT) {
                stop(format_args!(
                    "gave shared memory to system call {}, whose use of it lockclock does not know, and the kernel \
                 could not reach it; pass that call a thread-local buffer",
                    self.number
                ));
            }
            let returned = result.map_or(-1, |value| value as isize);
            stage.finish(returned);
            messages.into_iter().for_each(|messages| messages.finish(returned));
            result
        }
    }
}

/// Opens a page's length of shared memory for writing. False if `start` is not shared.
///
/// It may be only what was left in an unused register, so it must not be touched unless the job has dealt it out.
fn open_page_from(start: usize) -> bool {
    // SAFETY: shared memory can always be written, and this changes no value, whatever other workers store there.
    let open =
        |address: usize| unsafe { asm!("lock or byte ptr [{}], 0", in(reg) address, options(nostack)) };
    let ends = [start, start.saturating_add(PAGE_SIZE - 1)].into_iter();
    ends.take_while(|&address| runtime::is_dealt(address)).inspect(|&address| open(address)).count() > 0
}
