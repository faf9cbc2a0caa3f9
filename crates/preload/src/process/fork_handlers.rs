//! The handlers of `pthread_atfork`. Any thread may fork, so they are kept for all to run, as exit handlers are.

use crate::base::commons::{List, Place, Record};
use crate::base::context::in_program;
use crate::base::interposers::interposers;
use crate::base::provisos::Proviso;
use crate::libraries;
use libc::{c_int, pid_t};

const MAX_HANDLERS: usize = 1 << 20;

type Handler = Option<unsafe extern "C" fn()>;

#[derive(Clone, Copy)]
struct Handlers {
    before: Handler,
    in_parent: Handler,
    in_child: Handler,
    /// The address by which their file names itself to `__cxa_finalize`.
    owner: usize,
    proviso: Proviso,
}

// SAFETY: zeroes are an empty list.
static HANDLERS: Record<List<Handlers, MAX_HANDLERS>> = unsafe { Record::at(Place::ForkHandlers) };

/// Runs `fork` between the handlers, in libc's order.
pub fn around(fork: impl FnOnce() -> pid_t) -> pid_t {
    let mut all = HANDLERS.with(|all| all.to_vec());
    all.retain(|it| it.proviso.holds());
    // A child could not load the library of a handler.
    all.iter().filter_map(|it| it.in_child).for_each(|handler| _ = libraries::reach(handler as usize));
    // SAFETY: the program gave the function, which takes no argument.
    let run = |handler: unsafe extern "C" fn()| unsafe { handler() };
    all.iter().rev().filter_map(|it| it.before).for_each(run);
    let child = fork();
    let error = crate::base::errors::last_error();
    all.iter().filter_map(|it| if child == 0 { it.in_child } else { it.in_parent }).for_each(run);
    if child < 0 { lockclock::interpose::fail(error) } else { child }
}

/// Drops the handlers of a file whose destructors have run.
pub fn forget(owner: usize) {
    HANDLERS.with(|all| all.retain(|it| it.owner != owner));
}

interposers! {
    /// `pthread_atfork` comes here. The handlers of private libraries stay with their globals, in each worker.
    fn [__register_atfork](before: Handler, in_parent: Handler, in_child: Handler, owner: usize) -> c_int
        where in_program() && (owner == 0 || libraries::is_programs(owner)) => {
        let handlers = Handlers { before, in_parent, in_child, owner, proviso: Proviso::now() };
        HANDLERS.with(|all| all.try_push(handlers)).map_or(libc::ENOMEM, |()| 0)
    };
}
