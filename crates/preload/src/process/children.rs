//! Other programs, run by `fork` and `exec`, `system`, `popen` or `posix_spawn`.
//!
//! A child is no worker. One made by `fork` is given the pages that it asks for by its parent ([`child`]).
//! One made by `posix_spawn` runs in its parent's memory and cannot fault, so it is given private copies.

use super::child::{self, Birth, Change, Legacy};
use super::child_ids::{Children, PARENTS};
use super::inheritance::Inheritance;
use super::{child_ids, fork_handlers};
use crate::base::context::{ACTIVE, in_program, is_alone, me};
use crate::base::interposers::{interposers, routed};
use crate::base::system_call::{Emulated, SystemCall};
use crate::base::{layout, locales, signals, stack, stop, unlisted_children};
use crate::remote::descriptors;
use crate::remote::handover::lift;
use crate::remote::mapped;
use crate::services::{mappings, output, random, settings};
use crate::stdlib::spawn_texts::{self, PrivateActions, PrivateTexts, Texts, running_shell};
use crate::synchronisation;
use crate::trap::{confinement, delivery, forward, own_entry, strays};
use libc::{c_char, c_int, pid_t, posix_spawn_file_actions_t, posix_spawnattr_t};
use lockclock::interpose::{fail, hand_overs};
use lockclock::next;
use lockclock::runtime::{self, Deadline};
use lockclock_memory::PAGE_SIZE;
use lockclock_protocol::WorkerId;
use lockclock_sys::descriptor::out_of_the_way;
use lockclock_sys::holds::{self, Hold};
use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketFlags, SocketType, socketpair};
use rustix::process::{WaitId, WaitIdOptions, waitid};
use std::arch::naked_asm;
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::CStr;
use std::ops::Range;
use std::ptr::{from_ref, null};
use std::time::Duration;

/// How often a worker whose thread has ended looks whether others have waited for all its children.
pub const POLL: Duration = Duration::from_secs(1);
/// How long a wait for any child sleeps before it asks the other threads again.
const BETWEEN_LOOKS: Duration = Duration::from_millis(10);

thread_local! {
    /// During a `fork`.
    static FOR_CHILD: Cell<Option<Birth>> = const { Cell::new(None) };
}

/// To be called before the program runs, so that a child is set up before the program's own handlers run in it.
pub fn start() {
    extern "C" fn become_child() {
        if let Some(birth) = FOR_CHILD.take() {
            ACTIVE.set(false);
            child::begin(birth);
        }
    }
    // SAFETY: the handler lasts as long as the process.
    unsafe { libc::pthread_atfork(None, None, Some(become_child)) };
}

/// `frames` is where those of the caller of `vfork` begin, if it is that.
fn fork_for_program(frames: Option<usize>) -> pid_t {
    starting(|| fork_and_list(frames))
}

/// Runs `start`, which starts a child and lists it. Other threads must keep mappings in step from before that runs.
fn starting<R>(start: impl FnOnce() -> R) -> R {
    let is_needed = in_program() && !is_alone() && mapped::are_any();
    if is_needed { unlisted_children::counting(start) } else { start() }
}

fn fork_and_list(frames: Option<usize>) -> pid_t {
    crate::atomics::finish_quietly();
    confinement::catch_up();
    settings::stop_if_astray();
    mappings::transfers::before_spawn();
    random::give_back();
    locales::before_fork();
    // A handler may have interrupted a flush whose bytes are out, but still in the buffer.
    if !runtime::in_handler() {
        output::flush_streams();
    }
    output::before_spawn();
    if in_program() {
        crate::services::stacks::pin();
    }
    let (own, private_from) = stack::own();
    let frames = frames.filter(|frames| own.contains(frames));
    let private = frames.map_or(0..0, |frames| private_from.max(frames / PAGE_SIZE * PAGE_SIZE)..own.end);
    // On a private stack, so that the program's stays as it is for the child to fetch.
    runtime::on_private_stack(move || runtime::privately(|| fork_and_serve(private))).map_or_else(
        fail,
        |(child, Legacy { changes, freed })| {
            changes.iter().for_each(|change| take_stores(change, frames.map(|frames| own.start..frames)));
            freed.into_iter().for_each(crate::heap::free);
            if child == 0 && frames.is_some() {
                child::share_parents_memory();
            }
            list(child);
            child
        },
    )
}

/// Makes those of a child's stores that would have been to its parent's memory. After `vfork` that is all of it but the stack
/// `below` the caller, where this function's own frame is.
fn take_stores(change: &Change, below: Option<Range<usize>>) {
    let Change { address, before, after } = change;
    let is_all_shared = below.is_some() && !layout::COMMONS.contains(address);
    if !is_all_shared && !mappings::is_shared_with_children(*address) {
        return;
    }
    let below = below.unwrap_or_default();
    for index in (0..PAGE_SIZE).filter(|&at| before[at] != after[at] && !below.contains(&(address + at))) {
        // SAFETY: it is the program's own store.
        unsafe { ((address + index) as *mut u8).write_volatile(after[index]) };
    }
}

fn fork_and_serve(frames: Range<usize>) -> Result<(pid_t, Legacy), c_int> {
    let (to_child, to_parent) =
        socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)
            .map_err(|_| libc::EAGAIN)?;
    // The child closes it, by when it may have inherited another file under a low number.
    let to_child = lift(&to_child).unwrap_or(to_child);
    // This comes first: if there is no room for it, there is none for an inheritance either, which might overwrite it.
    let parent = out_of_the_way(to_parent);
    let (shared, inheritance) = (runtime::shared_ranges().collect(), Inheritance::prepare());
    FOR_CHILD.set(Some(Birth { parent, shared, frames, inheritance }));
    child_ids::make_way();
    // SAFETY: the child has only this thread, as it would have had anyway.
    let child = unsafe { next!(fn fork() -> pid_t)() };
    let error = std::io::Error::last_os_error();
    if child != 0 {
        child_ids::after_clone(false);
    }
    drop(FOR_CHILD.take());
    match child {
        ..0 => Err(error.raw_os_error().unwrap_or(libc::EAGAIN)),
        0 => Ok((child, Legacy::default())),
        1.. => Ok((child, child::serve(&to_child, child))),
    }
}

#[unsafe(naked)]
extern "C" fn vfork_for_program() -> pid_t {
    extern "C" fn fork_below(frames: usize) -> pid_t {
        fork_for_program(Some(frames))
    }
    naked_asm!("lea rdi, [rsp + 8]", "jmp {}", sym fork_below)
}

routed! {
    // A real `vfork` returns twice on one stack.
    vfork = |_, _| {
        hand_overs::tell();
        (if in_program() { vfork_for_program } else { next!(fn vfork() -> pid_t) }) as usize
    };
}

type Actions = *const posix_spawn_file_actions_t;
type Attributes = *const posix_spawnattr_t;

interposers! {
    fn [fork]() -> pid_t where in_program() => fork_handlers::around(|| fork_for_program(None));
    fn [system](command: *const c_char) -> c_int as real => {
        let command = command.as_ref().map(|text| CStr::from_ptr(text).to_owned());
        let command = command.as_deref().map_or(null(), CStr::as_ptr);
        let run = move || real(command);
        unlisted_children::counting(|| delivery::ignoring_interrupts(|| running_shell(run)))
    };
    fn [posix_spawn](
        child: *mut pid_t, path: *const c_char, actions: Actions, attributes: Attributes, arguments: Texts, environment: Texts,
    ) -> c_int as real => {
        spawn(real, child, CStr::from_ptr(path).to_owned(), actions, attributes, arguments, environment)
    };
    fn [posix_spawnp](
        child: *mut pid_t, path: *const c_char, actions: Actions, attributes: Attributes, arguments: Texts, environment: Texts,
    ) -> c_int as real => {
        let mut error = 0;
        for path in spawn_texts::on_path(CStr::from_ptr(path), actions.as_ref()) {
            error = spawn(real, child, path, actions, attributes, arguments, environment);
            if ![libc::ENOENT, libc::EACCES].contains(&error) {
                break;
            }
        }
        error
    };
    /// The trap does not see the child that will use the descriptor. The child's standard streams are this thread's own.
    fn [posix_spawn_file_actions_adddup2](actions: Actions, from: c_int, to: c_int) -> c_int as real
        where in_program() => {
        if from > libc::STDERR_FILENO {
            descriptors::refuse_others(from, "gave a child");
        }
        crate::heap::handing(|| real(actions, from, to))
    };
}

/// Whether this process has a child that nobody has waited for.
pub fn are_left() -> bool {
    waitid(WaitId::All, WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT).is_ok()
}

/// The same, or another thread has one that is not listed, or has ever had one that is.
pub fn may_be_running() -> bool {
    unlisted_children::are_any()
        || runtime::on_private_stack(are_left)
        || latest(|&(_, parent)| parent != me()).is_some()
}

/// The files that the descendants of all threads have, by inode. `None` if no thread has a child.
pub fn holds() -> Option<BTreeMap<u64, Hold>> {
    let mut parents = PARENTS.glance_at(|children| BTreeSet::from_iter(children.iter().map(|it| it.1)));
    parents.extend(unlisted_children::parents().into_iter().chain([me()]));
    let look = |()| runtime::on_private_stack(holds::of_descendants);
    let all =
        Vec::from_iter(parents.into_iter().filter_map(|parent| crate::remote::try_ask(parent, look, ())?));
    (!all.is_empty()).then(|| holds::firmest(all.into_iter().flatten().collect()))
}

/// Does a `kill` of another thread's child, in that thread's process.
pub fn signal(call: SystemCall) -> Emulated {
    let child = call.arguments[0] as pid_t;
    if is_alone() || runtime::in_handler() {
        return None;
    }
    let parent = parent_of(child).filter(|&parent| parent != me())?;
    forward::make_in(parent, call).or(Some(Err(Errno::SRCH)))
}

/// Two machines may have dealt one id, in spite of [`child_ids`]. Nobody can then tell which child is meant.
fn parent_of(child: pid_t) -> Option<WorkerId> {
    let (_, last) = latest(|&(started, _)| started == child)?;
    let listed = |all: &Children| all.iter().filter(|it| it.0 == child).map(|it| it.1).collect();
    let mut parents: BTreeSet<_> = PARENTS.glance_at(listed);
    // One that libc has started is not listed.
    parents.extend(own_entry::is_child(child).then(me));
    if parents.len() > 1 {
        parents.retain(|&it| crate::remote::try_ask(it, own_entry::is_child, child) == Some(true));
    }
    if parents.len() > 1 {
        stop(format_args!(
            "named process {child}, but children on two machines have that id; run the job on machines that start fewer other processes"
        ));
    }
    parents.pop_first().or(Some(last))
}

/// Does a `wait4` or `waitid`. If this process has no such child, the other threads' are tried in turn.
pub fn wait(call: SystemCall) -> Emulated {
    let (options, is_for_one) = match call.number {
        libc::SYS_wait4 => (2, call.arguments[0] as pid_t > 0),
        _ => (3, [libc::P_PID, libc::P_PIDFD].contains(&(call.arguments[0] as libc::idtype_t))),
    };
    if runtime::in_handler() {
        // It may be unable to read the list of children.
        let others = if is_alone() { Vec::new() } else { strays::parents() };
        let among_others = || wait_among(call, options, || others.iter().copied().collect());
        return Some(if others.is_empty() { call.make_staged() } else { among_others() });
    } else if !is_for_one && latest(|&(_, parent)| parent != me()).is_some() {
        let parents = || PARENTS.glance_at(|children| children.iter().map(|&(_, parent)| parent).collect());
        return Some(wait_among(call, options, parents));
    }
    let named = match call.arguments {
        [child, ..] if call.number == libc::SYS_wait4 => Some(child as pid_t),
        [kind, child, ..] => (kind as libc::idtype_t == libc::P_PID).then_some(child as pid_t),
    };
    let mut likeliest = named.and_then(parent_of).filter(|&it| it != me());
    let mut tried = vec![me()];
    let mut result = call.make_staged();
    while result == Err(Errno::CHILD)
        && let Some(parent) =
            likeliest.take().or_else(|| Some(latest(|(_, parent)| !tried.contains(parent))?.1))
    {
        tried.push(parent);
        result = forward::make_in(parent, call).unwrap_or(result);
        attend_to(parent);
    }
    Some(result)
}

/// Follows a wait in another thread's process.
fn attend_to(parent: WorkerId) {
    output::stand_ins::attend_to(parent);
    output::turns::after_wait(parent);
}

/// No one process can sleep on all the program's children, so their parents are asked round after round. The call's
/// options are at that index.
fn wait_among(
    call: SystemCall,
    options: usize,
    parents: impl Fn() -> BTreeSet<WorkerId>,
) -> Result<usize, Errno> {
    // SAFETY: it is the same call, but does not sleep.
    let look = unsafe { call.with(options, call.arguments[options] | libc::WNOHANG as usize) };
    // `waitid` tells of a child only by the signal that it puts first in its information.
    let is_none = |result| {
        result == Ok(0)
            && call
                .words(2)
                .filter(|_| call.number == libc::SYS_waitid)
                .is_none_or(|[first]| first as c_int == 0)
    };
    let go_round = || {
        let mut parents = parents();
        parents.insert(me());
        let mut outcome = Err(Errno::CHILD);
        for parent in parents {
            let result =
                if parent == me() { Some(look.make_staged()) } else { forward::make_in(parent, look) };
            match result {
                None | Some(Err(Errno::CHILD)) => {}
                Some(result) if is_none(result) => outcome = result,
                Some(result) => return (attend_to(parent), Some(result)).1,
            }
        }
        (outcome.is_err() || look.arguments == call.arguments).then_some(outcome)
    };
    // A signal counts in any part of a round, but only after one more: it may tell of the very end that is awaited.
    let until_signalled = || loop {
        let is_signalled = signals::is_signalled();
        match go_round() {
            None if is_signalled => return (!signals::is_restarted()).then_some(Err(Errno::INTR)),
            None => Deadline::after(BETWEEN_LOOKS).sleep(),
            outcome => return outcome,
        }
        synchronisation::refresh();
    };
    loop {
        if let Some(outcome) = runtime::holding_handlers(until_signalled) {
            return outcome;
        }
    }
}

/// The last such child that has been published to this worker, and its parent.
fn latest(is_wanted: impl Fn(&(pid_t, WorkerId)) -> bool) -> Option<(pid_t, WorkerId)> {
    PARENTS.glance_at(|parents| parents.iter().copied().rfind(is_wanted))
}

fn list(child: pid_t) {
    if child > 0 && in_program() {
        strays::expect(libc::SIGCHLD);
        PARENTS.announce(|parents| _ = parents.try_push((child, me())));
    }
}

/// # Safety
/// As for `posix_spawn`, which `real` is, or `posix_spawnp`.
unsafe fn spawn(
    real: unsafe extern "C" fn(*mut pid_t, *const c_char, Actions, Attributes, Texts, Texts) -> c_int,
    child: *mut pid_t,
    path: std::ffi::CString,
    actions: Actions,
    attributes: Attributes,
    arguments: Texts,
    environment: Texts,
) -> c_int {
    // SAFETY: the caller's promise.
    starting(|| unsafe {
        if in_program() {
            mappings::transfers::before_spawn();
        }
        let (actions, attributes) =
            (actions.as_ref().map(|it| PrivateActions::of(it)), attributes.as_ref().copied());
        let [arguments, environment] = [arguments, environment].map(|list| PrivateTexts::of(list));
        let (status, started) = runtime::on_private_stack(move || {
            let mut started = 0;
            let actions = actions.as_ref().map_or(null(), |it| from_ref(&it.head));
            let attributes = attributes.as_ref().map_or(null(), from_ref);
            let [arguments, environment] = [&arguments, &environment].map(|list| list.pointers.as_ptr());
            (real(&mut started, path.as_ptr(), actions, attributes, arguments, environment), started)
        });
        if status == 0 {
            child.as_mut().into_iter().for_each(|child| *child = started);
            list(started);
        }
        status
    })
}
