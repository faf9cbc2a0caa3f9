//! `pthread_create`: what a new thread's worker is told, and the call that starts it.

use crate::base::context::{THREADED, is_alone};
use crate::base::image::Identity;
use crate::base::program::{Routine, program};
use crate::base::signal_set::Signals;
use crate::base::{guards, rights, single_thread, stack, stop};
use crate::libraries;
use crate::remote::sleepers;
use crate::services::stacks;
use crate::synchronisation::synchronise;
use crate::threads::surroundings::Surroundings;
use crate::threads::{handles, join};
use crate::trap::confinement::Confinement;
use crate::trust::company::{self, Role};
use libc::{c_int, c_void, pthread_attr_t, pthread_t};
use lockclock_protocol::call::{Call, Question, Refusal, Start};
use lockclock_protocol::job::Place;
use lockclock_sys::process::Preamble;
use serde::{Deserialize, Serialize};
use std::mem::MaybeUninit;
use std::ops::Range;
use std::sync::OnceLock;

unsafe extern "C" {
    fn pthread_attr_getdetachstate(attributes: *const pthread_attr_t, state: *mut c_int) -> c_int;
    fn pthread_attr_getsigmask_np(attributes: *const pthread_attr_t, set: *mut libc::sigset_t) -> c_int;
}

static MAINS_CACHE_BYTES: OnceLock<u64> = OnceLock::new();

/// All that a worker needs to become a thread.
#[derive(Serialize, Deserialize)]
pub struct Launch {
    /// It comes first, since the node reads it.
    preamble: Preamble,
    pub canary: u64,
    pub routine: usize,
    pub argument: usize,
    pub handle: pthread_t,
    pub role: Role,
    stack_bytes: usize,
    pub blocked: Signals,
    pub confinement: Confinement,
    /// `main` has its own.
    pub surroundings: Option<Surroundings>,
    pub files: Vec<Identity>,
    /// The stacks of others that it can reach.
    pub lenders: Vec<Range<usize>>,
}

impl Launch {
    fn new(routine: Routine, argument: *mut c_void, stack_bytes: usize) -> Self {
        let (routine, argument, files) = (routine as usize, argument.addr(), program().files.clone());
        let (handle, blocked) = (handles::MAINS, Signals::blocked());
        Self {
            preamble: Preamble {
                pointer_guard: guards::pointer_guard(),
                cache_bytes: *MAINS_CACHE_BYTES.get_or_init(lockclock_sys::loading::cache_bytes),
            },
            canary: guards::canary(),
            routine,
            argument,
            handle,
            role: Role::Programs,
            stack_bytes,
            blocked,
            confinement: Confinement::capture(),
            surroundings: None,
            files,
            lenders: Vec::new(),
        }
    }

    /// What the program asked for, and the runtime's share.
    pub fn whole_stack_bytes(&self) -> usize {
        self.stack_bytes.saturating_add(stack::extra_bytes())
    }

    /// This thread's, as its creator has written it.
    pub fn receive(bytes: &[u8]) -> Self {
        let launch: Self = postcard::from_bytes(bytes).expect("the same library wrote it");
        MAINS_CACHE_BYTES.get_or_init(|| launch.preamble.cache_bytes);
        launch
    }

    pub fn of_main(routine: Routine, argument: *mut c_void) -> Self {
        Self::new(routine, argument, stack::mains_limit())
    }
}

/// The size of stack that is asked for, and whether the thread is to be detached.
unsafe fn read_attributes(attributes: *const pthread_attr_t) -> (usize, bool) {
    let (mut defaults, mut stack_bytes, mut state) = (MaybeUninit::uninit(), 0, 0);
    // SAFETY: the caller's pointer is null or good.
    unsafe {
        libc::pthread_attr_init(defaults.as_mut_ptr());
        let attributes = if attributes.is_null() { defaults.as_ptr() } else { attributes };
        libc::pthread_attr_getstacksize(attributes, &mut stack_bytes);
        pthread_attr_getdetachstate(attributes, &mut state);
    }
    (stack_bytes, state == libc::PTHREAD_CREATE_DETACHED)
}

/// The signals that the thread is to begin with blocked, if it is not to have its creator's mask.
unsafe fn read_mask(attributes: *const pthread_attr_t) -> Option<Signals> {
    // SAFETY: the caller's pointer is null or good, and zeroes are a set.
    unsafe {
        let mut set = std::mem::zeroed();
        let is_given = !attributes.is_null() && pthread_attr_getsigmask_np(attributes, &mut set) == 0;
        is_given.then(|| Signals(Signals::from(set).0 & Signals::ALL_BUT_TRAPS.0))
    }
}

/// `pthread_create`, in a threads program.
///
/// # Safety
/// As libc asks.
pub unsafe fn create_for_program(
    thread: *mut pthread_t,
    attributes: *const pthread_attr_t,
    routine: Routine,
    argument: *mut c_void,
) -> c_int {
    // SAFETY: the caller's pointer is null or good.
    let (stack_bytes, detached) = unsafe { read_attributes(attributes) };
    // SAFETY: as above.
    let blocked = unsafe { read_mask(attributes) };
    libraries::refuse_thread(routine as usize);
    let role = company::role_for(routine as usize);
    if role == Role::Background || is_alone() && crate::trust::may_have_teams() {
        crate::atomics::runs::choose_one_lock();
    }
    single_thread::end();
    let handle = handles::next();
    // SAFETY: the caller's pointer is good.
    unsafe { thread.write(handle) };
    match create(handle, role, routine, argument, stack_bytes, None, blocked) {
        Err(_) => libc::EAGAIN,
        Ok(()) if detached => join::detach(handle),
        Ok(()) => 0,
    }
}

/// Starts a thread of the runtime's own, which nobody joins. By default its stack is as large as any other's.
pub fn spawn(routine: Routine, argument: *mut c_void, stack_bytes: Option<usize>, place: Option<Place>) {
    // SAFETY: null stands for the default attributes.
    let stack_bytes = stack_bytes.unwrap_or_else(|| unsafe { read_attributes(std::ptr::null()) }.0);
    if let Err(refusal) = create(handles::next(), Role::Idle, routine, argument, stack_bytes, place, None) {
        stop(format_args!("cannot start a thread: {refusal}"));
    }
}

fn create(
    handle: pthread_t,
    role: Role,
    routine: Routine,
    argument: *mut c_void,
    stack_bytes: usize,
    place: Option<Place>,
    blocked: Option<Signals>,
) -> Result<(), Refusal> {
    rights::refuse_own_root();
    sleepers::before_surprise();
    crate::trap::processor_timers::refuse_threads();
    let surroundings = Some(Surroundings::capture(role));
    let launch = stacks::lend_during(|lenders| {
        let launch = Launch {
            handle,
            role,
            blocked: blocked.unwrap_or_else(Signals::blocked),
            surroundings,
            lenders,
            ..Launch::new(routine, argument, stack_bytes)
        };
        let start = Start { bytes: postcard::to_stdvec(&launch).expect("a launch can be encoded"), place };
        THREADED.set(true);
        synchronise(Call::Ask(Question::Spawn { start })).map(|_| launch)
    })?;
    handles::add_child();
    launch.confinement.refuse_if_outdated();
    Ok(())
}
