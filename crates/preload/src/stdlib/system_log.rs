//! What `openlog` and `setlogmask` choose holds for the whole program. A thread puts it in force in its own process before it logs.

use crate::base::commons::{Place, Record};
use crate::base::context::{Solo, in_program, is_child};
use crate::base::errors::keeping_error;
use crate::base::interposers::{interposers, variadic};
use libc::{c_char, c_int, c_void};
use lockclock::next;

type Text = *const c_char;
type Values = *mut c_void;

/// Zero stands for libc's first choice in each.
#[derive(Clone, Copy, Default, PartialEq)]
struct Choices {
    /// The address of a string, which the program keeps until `closelog`.
    name: usize,
    options: c_int,
    facility: c_int,
    mask: c_int,
}

// SAFETY: zeroes are the first choices.
static CHOSEN: Record<Choices> = unsafe { Record::at(Place::SystemLog) };
static IN_FORCE: Solo<Choices> = Solo::new();

/// Follows the choices that have been published to this thread. It takes no lock, since programs log from their handlers.
fn follow() -> Choices {
    let chosen = CHOSEN.glance_at(|&chosen| chosen);
    let before = IN_FORCE.with(move |in_force| std::mem::replace(in_force, chosen));
    if chosen != before {
        // SAFETY: another thread has made these calls.
        keeping_error(|| unsafe {
            // Only this has libc forget a name.
            if chosen.name == 0 && before.name != 0 {
                next!(fn closelog())();
            }
            next!(fn openlog(usize, c_int, c_int))(
                chosen.name,
                chosen.options & !libc::LOG_NDELAY,
                chosen.facility,
            );
            next!(fn setlogmask(c_int) -> c_int)(chosen.mask);
        });
    }
    chosen
}

/// To be called just before libc is told of the same `change`.
fn choose(change: impl Fn(&mut Choices)) {
    let before = follow();
    let mut after = before;
    change(&mut after);
    if after != before {
        keeping_error(|| CHOSEN.announce(change));
        IN_FORCE.with(move |in_force| *in_force = after);
    }
}

fn is_workers() -> bool {
    in_program() && !is_child()
}

interposers! {
    fn [openlog](name: Text, options: c_int, facility: c_int) as real where is_workers() => {
        choose(|it| {
            it.name = if name.is_null() { it.name } else { name.expose_provenance() };
            it.facility = if facility == 0 || facility & !libc::LOG_FACMASK != 0 { it.facility } else { facility };
            it.options = options;
        });
        real(name, options, facility)
    };
    fn [closelog]() as real where is_workers() => (choose(|it| it.name = 0), real()).1;
    /// Zero only asks.
    fn [setlogmask](mask: c_int) -> c_int as real where is_workers() => {
        choose(|it| it.mask = if mask == 0 { it.mask } else { mask });
        real(mask)
    };
    fn [vsyslog](priority: c_int, format: Text, values: Values) as real where is_workers() => (follow(), real(priority, format, values)).1;
    fn [__vsyslog_chk](priority: c_int, level: c_int, format: Text, values: Values) as real where is_workers()
        => (follow(), real(priority, level, format, values)).1;
}

variadic! {
    fn syslog = vsyslog, 2, "rdx";
    fn __syslog_chk = __vsyslog_chk, 3, "rcx";
}
