//! Runs the program on a worker's [windows](lockclock_protocol::worker::Window), whose pages stay absent.
//!
//! The fault's handler runs a [stretch] of the program's code, with each operand that lies in a window redirected to its
//! buffer. That ends at the next call or return, and the thread goes on from there in its own code.
//!
//! Why it is safe. The handler blocks every signal that can wait, and has the driver from the first instruction until the stores are bound.
//! So no handler or other thread closes a window meanwhile, and no thread is ever resumed or interrupted in translated code. An operand that
//! is not redirected goes to its real address, where a window's page faults. The program may itself be the runtime's code, so while it
//! runs, `errno` and the runtime's thread-local state are as it left them.

mod entry;
mod guarded;
mod pieces;
mod stretch;
mod translation;
mod views;

#[cfg(test)]
mod tests;

pub(super) use pieces::Ending;
pub(super) use stretch::Stretches;

use super::inside::unnoticed;
use super::mask::{block_all_but_traps, set_mask};
use super::state::runtime;
use libc::{siginfo_t, ucontext_t};
use std::cell::Cell;
use views::Views;

thread_local! {
    static HAS_DRIVER: Cell<bool> = const { Cell::new(false) };
}

/// Whether this thread has the driver for that, though it may not count as inside the runtime.
pub(super) fn are_in_use() -> bool {
    HAS_DRIVER.get()
}

/// To be shown each fault first. True if it has come while the program ran on windows, and is dealt with.
pub(super) fn recover(info: &siginfo_t, context: &mut ucontext_t) -> bool {
    info.si_code > 0 && (guarded::recover(context) || entry::recover(info, context))
}

/// Takes a thread that has faulted in a window as far as it can. If it has got anywhere, signals stay blocked until the handler returns.
pub(super) fn run(context: &mut ucontext_t) -> Ending {
    let mask = block_all_but_traps();
    HAS_DRIVER.set(true);
    let mut driver = unnoticed(|| super::closure::take(&runtime().driver));
    let ending = match driver.for_windows() {
        Some((worker, memory, stretches)) => {
            let (windows, access) = worker.windows();
            let views = Views::new(windows.iter_mut().map(|it| (it.addresses().start, it.bytes())), access);
            let ending = pieces::run(context, &views, stretches);
            unnoticed(|| worker.bind_windows(memory));
            ending
        }
        None => Ending::Overtaken,
    };
    unnoticed(|| drop(driver));
    HAS_DRIVER.set(false);
    if ending != Ending::Advanced {
        set_mask(mask);
    }
    ending
}
