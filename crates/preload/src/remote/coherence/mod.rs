//! One view of each file, although each machine has a cache of its own, as with NFS.
//!
//! Every call is still made where its descriptor is, but it needs its file's *token*: any number of caches may have that for reading,
//! or one for writing. A process keeps a token until it is recalled, so a file that is only read, or is used on one machine, costs
//! one request to the [`manager`]. [`names`] have a token too.
//!
//! Why it is safe. A holder answers a recall only when its calls have returned and the server has their writes. Whoever is granted
//! the token after another cache has had it for writing first drops the file's pages and attributes. So each call finds in its
//! machine's cache nothing that is old, and no other cache has anything newer. That holds for the size at which a write is appended,
//! and for the rest of a page that the kernel sends whole.
//!
//! A server forgets a file that has no name, but a client that removes one while it has it open only renames it. So whoever removes
//! a file that is open on another machine keeps a descriptor until it has been closed there.
//!
//! Nobody waits for ever: a call that keeps a token waits only for the server, and recalls are answered by threads of the runtime's.

pub mod caches;
mod calls;
mod children;
mod claims;
pub mod devices;
mod folders;
mod hearsay;
mod holder;
mod lengths;
pub mod lockers;
pub mod locks;
mod manager;
mod messages;
mod names;
mod paths;
mod post;

pub use children::note_hearing;
pub use messages::Want;

use crate::base::context::{ACTIVE, MAIN, in_program, is_alone, is_child, is_deputy, me};
use crate::base::file_systems;
use crate::base::signature::Name;
use crate::base::system_call::{Emulated, SystemCall};
use crate::base::system_calls::Deed;
use caches::Subject;
use lockclock::runtime;
use lockclock_protocol::WorkerId;
use lockclock_protocol::wire::Peer;
use messages::{Key, Message, Right};
use rustix::io::Errno;
use std::cell::Cell;
use std::ffi::CStr;
use std::os::fd::{AsRawFd, BorrowedFd};

const HERE: Subject = Subject(Name { folder: libc::AT_FDCWD, path: c"." }, true);

thread_local! {
    /// Whether the thread is at work here. libc's calls are trapped even then, as when a descriptor is dropped.
    static IS_BUSY: Cell<bool> = const { Cell::new(false) };
    /// Whether it is [`without_manager`].
    static IS_CUT_OFF: Cell<bool> = const { Cell::new(false) };
}

fn busily<R>(work: impl FnOnce() -> R) -> R {
    let was_busy = IS_BUSY.replace(true);
    let result = work();
    IS_BUSY.set(was_busy);
    result
}

fn applies() -> bool {
    ACTIVE.get() && !IS_BUSY.get() && !is_child() && runtime::welcome().job.machines > 1
}

/// The kernel is given buffers on the stack.
fn privately<R>(work: impl FnOnce() -> R) -> R {
    runtime::on_private_stack(move || runtime::privately(move || busily(work)))
}

/// Runs `work`, which asks for a token or keeps one. A checkpoint has no mail in it, and a thread that stood still for another or ran
/// a handler could be waiting for one that needs the token.
fn undisturbed<R>(work: impl FnOnce() -> R) -> R {
    runtime::holding_handlers(|| runtime::interrupts::after(|| runtime::pause::forbidden(|| busily(work))))
}

/// To be called as a worker begins. Its deputies may be the first to open a file.
pub fn start() {
    if applies() {
        privately(|| (HERE.find(), children::note_check()));
    }
}

/// Whether the calls that the runtime's other threads make through libc must be seen too.
pub fn is_in_use() -> bool {
    file_systems::has_met_incoherent() && runtime::welcome().job.machines > 1
}

/// Whether a call must be made by [`make`].
pub fn concerns(call: SystemCall) -> bool {
    applies() && calls::uses_files(call) && privately(move || calls::may_need_any(call))
}

/// Has `make` make a call, whose pointers are private, with the tokens that it needs.
pub fn make(call: SystemCall, make: impl FnOnce(SystemCall) -> Result<usize, Errno>) -> Result<usize, Errno> {
    if !concerns(call) {
        return make(call);
    } else if call.deed() == Deed::SyncAll {
        flush_other_machines();
        return make(call);
    }
    // The loader has seen the real numbers of the libraries that the program began with.
    let is_shown = call.deed() == Deed::Examine && (!runtime::inside() || is_deputy());
    let make =
        |call| make(call).inspect(|_| _ = is_shown.then(|| privately(move || devices::renumber(call))));
    let (outcome, sequel) = undisturbed(|| {
        let (used, sequel) = privately(move || calls::prepare(call));
        (if used.is_some() { Ok(make(call)) } else { Err(make) }, sequel)
    });
    let result = outcome.unwrap_or_else(|make| make(call));
    let result = undisturbed(|| privately(move || sequel.follow(call, result)));
    runtime::pause::catch_up();
    result
}

/// Runs `work`, in which the runtime itself uses a file. It must touch no shared memory.
pub fn using<R>(file: BorrowedFd, want: Want, work: impl FnOnce() -> R) -> R {
    let subject = Subject::of_descriptor(file.as_raw_fd());
    if IS_CUT_OFF.get() && subject.regular().is_some() {
        subject.renew_open();
    }
    if !applies() {
        return work();
    }
    undisturbed(|| {
        let _used = privately(move || calls::acquire(subject, want));
        work()
    })
}

/// Runs `work` in a worker that is being brought back, and has no line on which to ask for a token. None is needed: no worker runs, and
/// the server has every write. But this machine's cache may be older than the checkpoint, so that of each file that is used is dropped.
pub fn without_manager<R>(work: impl FnOnce() -> R) -> R {
    IS_CUT_OFF.set(true);
    let result = busily(work);
    IS_CUT_OFF.set(false);
    result
}

/// The same as [`using`] for a write to what may be a pipe. Handlers and other threads are not kept waiting for that one's reader.
pub fn writing<R>(stream: BorrowedFd, write: impl FnOnce() -> R) -> R {
    let subject = Subject::of_descriptor(stream.as_raw_fd());
    let has_token = applies() && privately(move || subject.regular().is_some());
    if has_token { using(stream, Want::Write, write) } else { write() }
}

/// `fdatasync`, for the runtime's own use of a file.
pub fn sync(file: BorrowedFd) -> Result<(), Errno> {
    // SAFETY: it takes no pointer.
    make(unsafe { SystemCall::new(libc::SYS_fdatasync, [file.as_raw_fd() as usize]) }, SystemCall::make_raw)
        .map(drop)
}

/// Drops those pages of a file that no process has mapped any more. A grant had to leave the ones that were.
pub fn drop_unmapped_pages(file: BorrowedFd) {
    let subject = Subject::of_descriptor(file.as_raw_fd());
    if applies() {
        privately(move || subject.regular().inspect(|_| subject.renew()));
    }
}

/// Has this machine know what the job has done to a name, before the runtime itself uses that.
pub fn look_up(path: &CStr) {
    if applies() && !path.is_empty() {
        let subject = Subject(Name { folder: libc::AT_FDCWD, path }, true);
        undisturbed(|| privately(move || names::look_up(subject)));
    }
}

/// For a checkpoint, which notes the length of each open file. No token can be asked for then, and none is needed: all workers
/// have paused, and in such a job the server is sent each write at once.
pub fn renew_open_files() {
    if applies() && is_in_use() {
        let is_stale = |(key, _): &(Key, Subject)| holder::right_to(*key) == Right::None;
        privately(|| {
            caches::open_files().into_iter().filter(is_stale).for_each(|(_, subject)| subject.renew())
        });
    }
}

/// Has the server be given all that the job has written on other machines.
fn flush_other_machines() {
    if is_alone() || !in_program() {
        return;
    }
    let list = |machine| post::with_manager(None, |manager| manager.written_beyond(machine));
    let cache = privately(names::outside);
    let written = super::try_ask(MAIN, list, cache.machine).unwrap_or_default();
    for inode in written.into_iter().filter(|&inode| inode != names::INODE) {
        undisturbed(|| privately(move || holder::acquire(Key { inode, cache }, Want::Read, None, drop)));
    }
}

/// To be called before a child is started. It has no tokens, but opens its files afterwards.
pub fn before_spawn() {
    if applies() {
        children::note_start();
        if in_program() {
            children::enrol();
        }
        flush_other_machines();
        undisturbed(|| privately(|| names::look_up(HERE)));
        if !is_alone() && in_program() {
            children::renew_folders();
        }
    }
}

/// To be called when one has been waited for. It may have changed any name, and any file.
pub fn after_wait() {
    if applies() && !is_alone() {
        renew_others();
    }
    if applies() && may_ask() {
        children::note_wait();
    }
}

fn may_ask() -> bool {
    in_program() && (!runtime::in_handler() || runtime::handlers::may_call())
}

fn renew_others() {
    if is_in_use() {
        undisturbed(|| privately(|| names::announce(names::outside())));
    }
    if may_ask() {
        children::renew_files();
    }
}

/// Whether a child of another thread's may be using files that this one has under a cache.
pub fn may_share_with_children() -> bool {
    applies() && !is_alone() && in_program() && !runtime::in_handler() && hearsay::may_be_any() && is_in_use()
}

/// Has `serve` see to a call of the program's, which may bring word from another thread's child, or read what that has written.
pub fn among_children(call: SystemCall, serve: impl FnOnce() -> Emulated) -> Emulated {
    if may_share_with_children() && hearsay::is_due_before(call) {
        heed_hearsay();
    }
    let made = serve();
    if applies() && !is_alone() && in_program() && is_in_use() {
        hearsay::note(call);
    }
    made
}

fn heed_hearsay() {
    if hearsay::take_news() {
        renew_others();
        privately(children::renew_changed);
    }
}

/// To be called before the thread lets others go on. They must see what its children have told it of.
pub fn before_publishing() {
    if applies() && !is_alone() && in_program() && !runtime::in_handler() {
        if children::take_news() {
            renew_others();
        }
        heed_hearsay();
    }
}

/// Takes a message. `spawn` is to run what it is given in a new thread.
pub fn receive(from: Peer, mail: &[u8], spawn: impl FnOnce(Box<dyn FnOnce() + Send>)) {
    match post::decode(mail) {
        (key, Message::Want(want)) => {
            post::with_manager(Some(from), |it| it.handle_want(from.worker, key, want))
        }
        (key, Message::Done { is_open }) => {
            post::with_manager(None, |it| it.handle_done(from.worker, key, is_open))
        }
        (key, Message::Length(length)) => post::with_manager(None, |it| it.handle_length(key, length)),
        (key, Message::Naming(naming)) => post::with_manager(None, |it| it.handle_naming(key, naming)),
        (_, Message::Unnamed(path)) => post::with_manager(None, |it| it.paths.forget(&path)),
        (_, Message::Changed(folder)) => post::with_manager(None, |it| it.paths.note_changed(folder)),
        (key, Message::Objection) => post::with_manager(None, |it| it.handle_objection(key)),
        (_, Message::Listen) => spawn(Box::new(lockers::listen)),
        (key, Message::Grant(grant)) => holder::handle_grant(key, grant),
        (key, Message::Recall(recall)) => spawn(Box::new(move || holder::handle_recall(key, recall))),
    }
}

/// To be told of each worker whose process has ended.
pub fn forget(worker: WorkerId) {
    if worker == MAIN {
        note_jobs_end();
    } else if me() == MAIN {
        post::forget(worker);
    }
}

/// What this process flushes from now on has no token.
pub fn note_jobs_end() {
    post::IS_OVER.set(true);
}

/// Whether this process must stay, for a file that it has removed and that is open on another machine, or for a child's lock.
pub fn keeps_any() -> bool {
    holder::keeps_any() || claims::are_any()
}
