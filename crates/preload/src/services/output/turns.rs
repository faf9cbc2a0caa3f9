//! Keeps a child's output in its turn, where each machine's reaches the command by a connection of its own.
//!
//! `main` prints for all threads, and a child on its own machine. So what `main`'s machine has must be shown before the child starts,
//! and what the child's has before the wait for it returns. Under `restart`, the wardens [see to that](crate::restart::files::gather_output).

use crate::base::context::{MAIN, in_program};
use crate::remote::handover::IS_FORBIDDEN;
use crate::remote::try_ask;
use crate::restart::watched::commands_door;
use lockclock::runtime;
use lockclock_protocol::WorkerId;
use lockclock_sys::turnstile;

/// False if this machine's output takes no connection, or a filter may forbid this process a socket.
fn pass((): ()) -> bool {
    !IS_FORBIDDEN.get() && commands_door().is_some_and(turnstile::pass)
}

fn ask(worker: WorkerId) -> bool {
    let may_ask = commands_door().is_some() && in_program() && !runtime::in_handler();
    may_ask && runtime::on_private_stack(move || try_ask(worker, pass, ())) == Some(true)
}

/// To be called once all that this thread has printed has been written.
pub fn before_spawn(parent: WorkerId) {
    if parent != MAIN && ask(parent) {
        ask(MAIN);
    }
}

/// To be called when a child of this worker's has been waited for.
pub fn after_wait(parent: WorkerId) {
    if parent != MAIN {
        ask(parent);
    }
}
