//! The channel between a node and its workers: messages of any size, in order, through shared memory.
//!
//! Each worker has a *line*, a ring of bytes each way. The node keeps all its lines in a [`Switchboard`];
//! the worker finds its [`Line`] through an environment variable. A message costs no system call unless
//! its receiver is asleep: a futex wakes a worker, and an eventfd wakes the node.
//!
//! The program can scribble over everything that its worker has mapped. So the node never waits for a
//! worker, keeps its own positions privately, and copies a message out before it decodes it.

mod frames;
mod interrupt;
mod layout;
mod line;
mod marks;
mod ring;
mod switchboard;
mod wake_thread;

pub use interrupt::{INTERRUPT_SIGNAL, Interrupt};
pub use layout::{MAX_LINES, VERSION, VERSION_SECTION};
pub use line::Line;
pub use marks::{Change, Flow, Mark, Note, Site, State, Wanted};
pub use switchboard::{LineId, Plug, Switchboard};

/// The environment variable that names a worker's inherited descriptors.
pub const LINE_VARIABLE: &str = "LOCKCLOCK_LINE";

/// Whether [`LINE_VARIABLE`] is set. This does not allocate.
pub fn has_line() -> bool {
    // SAFETY: `std::env` would allocate. The name ends in a zero, and the value is not looked at.
    !unsafe { libc::getenv(c"LOCKCLOCK_LINE".as_ptr()) }.is_null()
}

/// What a worker shows of its latest call, for `status` and `top`. No answer depends on it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Hints {
    /// Whether the call will give up by itself.
    pub has_deadline: bool,
    /// Where it returns to, counted from the program's entry point, or zero if that is not known.
    pub site: i32,
}

/// What the process that has taken up a line says of itself. It need not be the one that the node has started.
#[derive(Clone, Copy, Debug)]
pub struct Taker {
    /// Its id.
    pub process: rustix::process::Pid,
    /// The [namespace](crate::process::namespace_of_ids) in which that counts.
    pub namespace: u64,
    /// Whether it has said that it is [about to end](Line::show_parting).
    pub is_parting: bool,
    /// Whether its end could take [stores](Stores::MayBePrivate) with it.
    pub may_have_stores: bool,
}

/// What becomes of a rank's stores outside sections if it ends without passing the runtime.
#[derive(Clone, Copy)]
pub enum Stores {
    /// Its node has them.
    Shown,
    /// They may be in private copies, and are then lost.
    MayBePrivate,
    /// It has passed the runtime on its way out. This is for good.
    HandedIn,
}

/// The other end wrote something that is no message. Nothing more can be read from that line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the channel between a worker and its node was overwritten; look for a stray pointer in the program")]
pub struct Garbled;
