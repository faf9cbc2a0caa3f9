//! A system call on another thread's descriptor is made in the process that opened it.
//!
//! There is one open file, so its offset, its locks and the order of its writes are what they would be in one process.

use super::forwarded::Forwarded;
use super::sequel::Sequel;
use super::{channels, messages, place, polling};
use crate::base::context::{MAIN, is_alone, me};
use crate::base::signals;
use crate::base::signature::Argument;
use crate::base::stop;
use crate::base::system_call::{Emulated, SystemCall};
use crate::base::system_calls::Deed;
use crate::remote::{descriptors, vacancies};
use crate::services::{output, streams};
use crate::{restart, synchronisation};
use libc::c_int;
use lockclock::interpose::Use;
use lockclock::runtime;
use lockclock_protocol::WorkerId;
use rustix::io::Errno;
use std::ffi::CStr;
use std::sync::atomic::Ordering::Relaxed;

/// Makes the call elsewhere, if it is on another thread's descriptor.
pub fn if_foreign(call: SystemCall) -> Emulated {
    if let Some(number) = redirect(call) {
        return Some(Ok(number as usize));
    }
    if [libc::SYS_sendmsg, libc::SYS_sendmmsg].contains(&call.number) {
        refuse_foreign_rights(call);
    }
    let attempt = || match owner_for(call).or_else(|| opener_for(call)) {
        Some(owner) => make_for_program(owner, call).map(Some),
        None => polling::Wait::if_foreign(call).map_or(Some(None), |wait| wait.run().map(Some)),
    };
    descriptors::with_owners(attempt).unwrap_or(Some(Err(Errno::BADF)))
}

/// Does a call that copies one of this thread's descriptors to a standard number, which is `main`'s, and gives that number.
fn redirect(call: SystemCall) -> Option<c_int> {
    let [own, second, third, ..] = call.arguments.map(|argument| argument as c_int);
    let is_own = || me() != MAIN && descriptors::is_own(own) && descriptors::is_open(own);
    let (number, flags) = match call.number {
        libc::SYS_dup if is_own() => (vacancies::first()?, 0),
        libc::SYS_dup2 if is_own() => (second, 0),
        libc::SYS_dup3 if is_own() && third & !libc::O_CLOEXEC == 0 => (second, third),
        _ => return None,
    };
    if !(0..=libc::STDERR_FILENO).contains(&number) {
        return None;
    }
    output::before_redirect(number);
    if vacancies::fill(number, own, flags) {
        return Some(number);
    } else if (call.number, number) == (libc::SYS_dup, libc::STDIN_FILENO) {
        return None;
    }
    stop(format_args!(
        "redirected a standard stream to a file of its own, which works only on main's machine; redirect it in main"
    ))
}

/// Stops the job if a message would carry a descriptor that is in another process. Every worker has the job's output.
fn refuse_foreign_rights(call: SystemCall) {
    for place in messages::descriptors_in(call, usize::MAX) {
        // SAFETY: it is within the program's message.
        let number = unsafe { place.read_unaligned() };
        if ![libc::STDOUT_FILENO, libc::STDERR_FILENO].contains(&number) {
            descriptors::refuse_others(number, "sent");
        }
    }
}

/// The other worker that has all of the call's descriptors, if any has one.
fn owner_for(call: SystemCall) -> Option<WorkerId> {
    let owned = |number| Some((number, descriptors::owner_of(number)?));
    let (number, owner) = call.descriptors().find_map(owned)?;
    let is_elsewhere = |other| descriptors::owner_of(other) != Some(owner);
    let replaces = matches!(call.number, libc::SYS_dup2 | libc::SYS_dup3);
    if call.descriptors().any(is_elsewhere) || replaces && is_elsewhere(call.arguments[1] as c_int) {
        descriptors::refuse_others(number, "made one system call on another thread's file and on");
    } else if matches!(call.number, libc::SYS_mmap | libc::SYS_fchdir) {
        descriptors::refuse_others(number, "mapped code or a device, or changed its directory, through");
    }
    Some(owner)
}

/// The other worker that must make a call on a file's name: if that stands for its descriptor, or if the file is to have one
/// of its numbers.
fn opener_for(call: SystemCall) -> Option<WorkerId> {
    let is_local =
        matches!(call.number, libc::SYS_chdir | libc::SYS_chroot) || call.descriptors().any(|it| it >= 0);
    if is_alone() || is_local || streams::is_opening() {
        return None;
    }
    let (_, path) =
        call.described().find(|&(kind, path)| matches!(kind, Argument::Pointer(Use::Text)) && path != 0)?;
    let opens = call.deed() == Deed::Open;
    // SAFETY: the program owes the kernel a C string.
    let path = unsafe { CStr::from_ptr(path as _) };
    descriptors::owner_by_name(path).or_else(|| (opens && vacancies::first().is_some()).then_some(MAIN))
}

/// `None` if the descriptors are not `owner`'s any more.
fn make_for_program(owner: WorkerId, call: SystemCall) -> Option<Result<usize, Errno>> {
    runtime::pause::catch_up();
    call.descriptors().for_each(output::before_use);
    match call.number {
        libc::SYS_close => output::before_redirect(call.arguments[0] as c_int),
        libc::SYS_dup2 | libc::SYS_dup3 => output::before_redirect(call.arguments[1] as c_int),
        _ => {}
    }
    channels::before_foreign(call);
    let sequel = Sequel::of(call);
    let result = make_after(|| place::tell_before(call, owner), owner, call)?;
    if call.number == libc::SYS_close && (0..=libc::STDERR_FILENO as usize).contains(&call.arguments[0]) {
        vacancies::note_closed();
    }
    if result == Err(Errno::BADF) && call.source().is_some_and(|it| it.descriptor == libc::STDIN_FILENO) {
        vacancies::refuse_missed_input();
    }
    if result == Err(Errno::PIPE) && raises_on_broken_pipe(call) {
        signals::raise(libc::SIGPIPE);
    }
    synchronisation::refresh();
    Some(sequel.follow(owner, result))
}

/// Makes a call in another worker's process. A signal's handler interrupts it, as if it were made here.
pub fn make_in(worker: WorkerId, call: SystemCall) -> Option<Result<usize, Errno>> {
    make_after(|| {}, worker, call)
}

/// No pause comes between `prepare` and the call. Handlers run between the attempts, where they can take interrupts.
fn make_after(prepare: impl Fn(), worker: WorkerId, call: SystemCall) -> Option<Result<usize, Errno>> {
    let attempt = |call: SystemCall, requests| {
        prepare();
        let rpc = Forwarded::pack(call, call.descriptors().collect());
        let interrupts = || {
            let yields = yields_to_pauses(call) || may_await_pipe(call);
            signals::is_signalled() || yields && restart::REQUESTS.load(Relaxed) != requests
        };
        runtime::privately(|| Some((rpc.send(worker, interrupts)?, signals::is_restarted())))
    };
    let make = |call| loop {
        let requests = restart::REQUESTS.load(Relaxed);
        let (result, is_restarted) =
            runtime::holding_handlers(|| runtime::pause::forbidden(|| attempt(call, requests)))?;
        if result != Err(Errno::INTR) || !is_restarted || call.awaits_event() {
            return Some(result);
        } else if may_await_pipe(call) {
            runtime::pause::catch_up();
        }
    };
    if !yields_to_pauses(call) {
        return make(call);
    }
    restart::files::outlast_pauses(call, |call| make(call).inspect(|_| runtime::pause::catch_up()))
}

/// No checkpoint can be taken during an RPC, so a request for a pause ends a wait for an event, and that is made again.
fn yields_to_pauses(call: SystemCall) -> bool {
    restart::is_active() && call.awaits_event()
}

/// The same goes for a read that has got nothing yet. It is made again as after a handler with `SA_RESTART`.
fn may_await_pipe(call: SystemCall) -> bool {
    restart::is_active()
        && [libc::SYS_read, libc::SYS_readv].contains(&call.number)
        && call.arguments[0] as c_int > libc::STDERR_FILENO
}

fn raises_on_broken_pipe(call: SystemCall) -> bool {
    call.number != libc::SYS_sendto || call.arguments[3] as c_int & libc::MSG_NOSIGNAL == 0
}
