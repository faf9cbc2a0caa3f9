//! A child that is to be [watched](lockclock_sys::watcher) hands itself over as the first thing that it does: to the warden, or else
//! to its machine's command.

use super::{effects, inherited};
use crate::base::context::{Flag, is_rank};
use crate::base::signals::{self, HAS_FORMER_ID};
use crate::base::system_call::{SystemCall, borrow};
use lockclock::runtime;
use lockclock_sys::stand_in;
use lockclock_sys::warden::{Change, FromWorker, ToWorker};
use lockclock_sys::watcher::Plan;
use std::sync::OnceLock;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::SeqCst;

/// The status of a shell whose command could not be run.
const NOT_RUN: i32 = 127;

/// For the next child, if it has no [`Guard`] and if it has. They change only when the job goes back, and are never freed, since a
/// child takes no lock.
static PLANS: [AtomicPtr<Plan>; 2] = [const { AtomicPtr::new(std::ptr::null_mut()) }; 2];
static IS_GUARDED: Flag = Flag::new();
/// Whether each child has the guarded plan, [with renewal](Plan::renewing).
static RENEWS: Flag = Flag::new();
/// Whether each has that plan so that its locks are [asked about](lockclock_sys::watcher::locks).
static ASKS: Flag = Flag::new();
/// Where children are watched if there is no warden.
static COMMANDS_DOOR: OnceLock<String> = OnceLock::new();

/// While this lasts, a child that is started is kept from locking a [`stand_in`].
pub struct Guard(());

impl Guard {
    /// Stops the job if the child could not reach its watcher.
    pub fn raise(may_have_sockets: bool) -> Self {
        let is_admitted = |door: &str| door.starts_with(&stand_in::doors_prefix());
        if !may_have_sockets || !commands_door().map_or(!effects::is_confined(), is_admitted) {
            crate::base::stop(format_args!("cannot go on: {}", stand_in::UNWATCHED));
        }
        plan_for_command();
        IS_GUARDED.set(true);
        Self(())
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        IS_GUARDED.set(false);
    }
}

/// Says whether the names that this process's children use are to be looked up again, from the next child on.
pub fn renew_names(is_needed: bool) {
    RENEWS.set(is_needed);
    if is_needed {
        plan_for_command();
    }
}

/// Says whether their locks are to be asked about, likewise.
pub fn ask_about_locks(is_needed: bool) {
    ASKS.set(is_needed);
    if is_needed {
        plan_for_command();
    }
}

/// The name of the door at which this machine's command watches children, in a job without wardens.
pub fn commands_door() -> Option<&'static str> {
    COMMANDS_DOOR.get().map(String::as_str)
}

fn plan_for_command() {
    if let Some(door) = commands_door() {
        let is_admitted = door.starts_with(&stand_in::doors_prefix());
        let ticket = [signals::own_process() as u32, 0];
        set_plan(true, is_admitted.then(|| Plan::new(door.into(), ticket, stand_in::rules())));
    }
}

/// To be called while the environment is still as the node has given it.
pub fn start() {
    if let Ok(door) = std::env::var(stand_in::DOOR_VARIABLE) {
        COMMANDS_DOOR.get_or_init(|| door);
    }
}

fn plan_if(is_guarded: bool) -> Option<&'static Plan> {
    // SAFETY: a plan is never changed or freed.
    unsafe { PLANS[usize::from(is_guarded)].load(SeqCst).as_ref() }
}

fn plan() -> Option<&'static Plan> {
    plan_if(IS_GUARDED.get() || RENEWS.get() || ASKS.get())
}

fn set_plan(is_guarded: bool, wanted: Option<Plan>) {
    let wanted = wanted.map(|it| if is_guarded && RENEWS.get() { it.renewing() } else { it });
    if wanted.as_ref() != plan_if(is_guarded) {
        let wanted = wanted.map_or(std::ptr::null_mut(), |it| Box::into_raw(Box::new(it)));
        PLANS[usize::from(is_guarded)].store(wanted, SeqCst);
    }
}

/// To be called before a child is started. Gives what the warden must hear of that.
pub(super) fn prepare(query: fn(&FromWorker) -> ToWorker) -> Change {
    let has_lost_id = if is_rank() { signals::rank_has_moved() } else { HAS_FORMER_ID.get() };
    let former = has_lost_id.then(|| signals::mains_process() as u32);
    let ToWorker::Watch { plain, guarded } = query(&FromWorker::AskWatch(former, inherited::all_parted()))
    else {
        unreachable!("there is no other answer")
    };
    // Its child may be another user, or be forbidden to reach the warden.
    let is_free = !effects::is_confined();
    let is_unseen = plain.is_some() && !is_free;
    set_plan(false, plain.filter(|_| is_free));
    set_plan(true, is_free.then_some(guarded));
    if is_unseen {
        Change::Irreversible("ran a child that could not be watched".into())
    } else {
        Change::Spawn
    }
}

/// Whether a call starts a process that must [`join`].
pub fn concerns(call: SystemCall) -> bool {
    plan().is_some() && call.clone_flags().is_some_and(|flags| flags & libc::CLONE_THREAD == 0)
}

/// For a new child. It may be running in its parent's memory, so this allocates nothing, and calls nothing of libc's.
pub fn join() {
    if plan().is_some_and(|it| it.join().is_err()) {
        let words =
            b"lockclock: a child cannot reach its watcher, as for want of descriptors, and is not run\n";
        // There is nowhere else to tell of it.
        let _is_told = rustix::io::write(borrow(libc::STDERR_FILENO), words);
        runtime::at_once(NOT_RUN);
    }
}
