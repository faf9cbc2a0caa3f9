//! The calling thread, as the logic of posted updates uses it.

use lockclock::runtime::{self, withheld};
use lockclock_memory::{Address, Page, PageBytes};
use lockclock_protocol::call::Call;
use lockclock_protocol::posted::{self, Rounding, Thread};
use std::arch::asm;
use std::pin::pin;
use std::task::{Context, Poll, Waker};

/// Of MXCSR: the bits that mask its exceptions, the one that reads denormals as zero, and where the three about results begin.
const MASKS: u32 = 0x1f80;
const ZEROES_DENORMALS: u32 = 1 << 6;
const RESULTS_SHIFT: u32 = 13;
/// All but its flags.
pub(super) const CONTROLS: u32 = 0xffc0;

/// Its calls have no duties, so the caller must have seen to those.
pub struct OwnThread;

/// Runs work of that thread's, which does all its waiting within its functions.
pub fn run<T>(work: impl Future<Output = T>) -> T {
    let Poll::Ready(result) = pin!(work).poll(&mut Context::from_waker(Waker::noop())) else {
        unreachable!("nothing waits for a waker")
    };
    result
}

fn call(call: Call) {
    runtime::call(call).expect("the locks are taken and given up in turn, and nothing else is refused");
}

impl Thread for OwnThread {
    async fn call(&mut self, next: Call) {
        call(next);
    }

    async fn call_unseen(&mut self, calls: Vec<Call>) {
        runtime::interrupts::holding_others(|| calls.into_iter().for_each(call));
    }

    async fn load(&mut self, at: Address, words: &mut [u32]) {
        // SAFETY: the logic names only shared memory of its own.
        unsafe {
            std::hint::black_box(at.0 as *const u32).copy_to_nonoverlapping(words.as_mut_ptr(), words.len())
        }
    }

    async fn store(&mut self, at: Address, words: &[u32]) {
        // SAFETY: as above.
        unsafe {
            std::hint::black_box(at.0 as *mut u32).copy_from_nonoverlapping(words.as_ptr(), words.len())
        }
    }

    async fn apply(&mut self, page: Page, runs: &[u32]) {
        // SAFETY: the program has asked for these updates, and no other byte is touched.
        let bytes = unsafe { &mut *(page.start().0 as *mut PageBytes) };
        replay(runs, bytes);
    }

    async fn withhold_nothing(&mut self) {
        withheld::clear();
    }
}

#[inline(always)]
fn control_word() -> u32 {
    let mut word = 0;
    // SAFETY: it only stores there.
    unsafe { asm!("stmxcsr [{}]", in(reg) &raw mut word, options(nostack, preserves_flags)) };
    word
}

fn set_control_word(word: u32) {
    // SAFETY: only updates are computed with another rounding than the thread's own.
    unsafe { asm!("ldmxcsr [{}]", in(reg) &raw const word, options(nostack, preserves_flags)) };
}

/// The thread's, unless it has asked for traps. Those must come at the update.
#[inline(always)]
pub fn rounding() -> Option<Rounding> {
    rounding_of(control_word())
}

pub(super) fn controls() -> u32 {
    control_word() & CONTROLS
}

pub(super) fn rounding_of(word: u32) -> Option<Rounding> {
    (word & MASKS == MASKS)
        .then_some(Rounding((word >> RESULTS_SHIFT & 7) as u8 | u8::from(word & ZEROES_DENORMALS != 0) << 3))
}

/// Applies runs of updates to a page, each with its own rounding.
pub(super) fn replay(runs: &[u32], page: &mut PageBytes) {
    let own = control_word();
    let mut present = rounding();
    posted::replay(runs, page, |wanted @ Rounding(bits)| {
        if present.replace(wanted) != Some(wanted) {
            set_control_word(
                MASKS | u32::from(bits & 7) << RESULTS_SHIFT | (u32::from(bits >> 3) * ZEROES_DENORMALS),
            );
        }
    });
    set_control_word(own);
}
