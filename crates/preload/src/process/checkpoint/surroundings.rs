//! What the kernel knows of a worker besides its memory, threads and descriptors.

use super::{kernel_state, threads};
use crate::atomics::spinning;
use crate::base::context::is_rank;
use crate::base::signal_set::Signals;
use crate::base::signals;
use crate::base::system_call::SystemCall;
use crate::process::timers::to_set_again;
use crate::process::usage;
use crate::restart::effects;
use crate::services::settings;
use libc::*;
use lockclock_sys::clock;
use lockclock_sys::warden::PAUSE_SIGNAL;
use rustix::fs::Mode;
use std::ffi::CString;
use std::{fs, io};

const TIMERS_SIGNALS: [c_int; 3] = [SIGALRM, SIGVTALRM, SIGPROF];
const SET_BYTES: usize = size_of::<u64>();

/// A signal's action, a stack for handlers, a timer or a limit, in the kernel's form.
type Words = [usize; 4];

pub struct Surroundings {
    actions: [Words; 64],
    handlers_stack: Words,
    timers: [Words; 3],
    /// Those of the timers' signals that are pending.
    expired: Vec<c_int>,
    limits: [Words; 16],
    directory: CString,
    creation_mask: Mode,
    clock: clock::Saved,
    usage: usage::Times,
    register: kernel_state::OfProcess,
}

fn call(number: i64, arguments: [usize; 4]) {
    // SAFETY: the callers' pointers are null, or lead to as many words as the kernel uses.
    let _ = unsafe { SystemCall::new(number, arguments).make_raw() };
}

fn read(get: impl FnOnce(usize)) -> Words {
    let mut words = [0; 4];
    get(words.as_mut_ptr() as usize);
    words
}

/// What the kernel does with a signal. The handler comes first.
pub fn action(signal: c_int) -> Words {
    read(|old| call(SYS_rt_sigaction, [signal as usize, 0, old, SET_BYTES]))
}

/// Whether a signal is pending for the whole process, and not only for one thread.
fn is_pending_for_process(signal: c_int) -> bool {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let set =
        status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("ShdPnd:")?.trim(), 16).ok());
    set.is_some_and(|set| Signals(set).without(signal).0 != set)
}

impl Surroundings {
    /// For the program's thread. An error says what the worker has that cannot be kept.
    pub fn capture(may_ignore_termination: bool) -> Result<Self, String> {
        let timers = fs::read_to_string("/proc/self/timers").unwrap_or_default().matches("ID:").count();
        // These come first, so that one which runs out meanwhile is seen to have left its signal.
        let mut intervals = std::array::from_fn(|kind| read(|old| call(SYS_getitimer, [kind, old, 0, 0])));
        intervals[ITIMER_REAL as usize] = to_set_again(intervals[ITIMER_REAL as usize]);
        // The runtime's own threads have no signals of the program's, and are not yet halted.
        let pending = Signals(threads::own_pending() | if is_rank() { threads::pending() } else { 0 });
        let pending = if may_ignore_termination { pending.without(SIGTERM) } else { pending };
        // A fast timer runs out in every pause. Its signal has no more to it than its number, so it can be kept.
        // But one that would only kill the copy is no such timer's.
        let may_keep = |kind: usize, signal| {
            lockclock::runtime::action_of(signal).sa_sigaction != SIG_DFL || intervals[kind] != [0; 4]
        };
        let expired = Vec::from_iter(
            (0..)
                .zip(TIMERS_SIGNALS)
                .filter_map(|(kind, signal)| may_keep(kind, signal).then_some(signal))
                .filter(|&it| pending.without(it).0 != pending.0 && is_pending_for_process(it)),
        );
        let pending = expired.iter().fold(pending, |pending, &signal| pending.without(signal));
        if let Some(obstacle) = effects::obstacle() {
            return Err(obstacle.into());
        } else if !lockclock_sys::descendants::children().is_empty() {
            return Err("has a child process".into());
        } else if timers > 2 * usize::from(spinning::is_watched()) {
            return Err("has a timer that it made with timer_create".into());
        } else if pending.without(PAUSE_SIGNAL).without(spinning::TICK).0 != 0 {
            return Err("has a signal pending".into());
        }
        Ok(Self {
            actions: std::array::from_fn(|index| action(index as c_int + 1)),
            handlers_stack: read(|old| call(SYS_sigaltstack, [0, old, 0, 0])),
            timers: intervals,
            expired,
            limits: std::array::from_fn(|resource| read(|old| call(SYS_getrlimit, [resource, old, 0, 0]))),
            directory: rustix::process::getcwd(Vec::new())
                .map_err(|_| "is in a directory that has been removed")?,
            creation_mask: settings::file_mask(),
            clock: clock::Saved::capture(),
            usage: usage::own(),
            register: kernel_state::PROCESS.capture(),
        })
    }

    /// This much allocates nothing, and must be done before any other thread runs.
    pub fn restore_signals(&self) {
        self.clock.restore();
        usage::resume_from(self.usage);
        self.register.restore();
        for (signal, action) in (1..).zip(&self.actions) {
            call(SYS_rt_sigaction, [signal, action.as_ptr() as usize, 0, SET_BYTES]);
        }
        let [start, _, length, _] = self.handlers_stack;
        call(SYS_sigaltstack, [[start, 0, length].as_ptr() as usize, 0, 0, 0]);
        Signals::ALL_BUT_TRAPS.block_exactly();
    }

    pub fn restore(&self) -> io::Result<()> {
        (0..)
            .zip(&self.timers)
            .for_each(|(kind, timer)| call(SYS_setitimer, [kind, timer.as_ptr() as usize, 0, 0]));
        for &signal in &self.expired {
            signals::Sent::plain(signal).deliver(None);
        }
        for (resource, limit) in self.limits.iter().enumerate() {
            call(SYS_setrlimit, [resource, limit.as_ptr() as usize, 0, 0]);
        }
        rustix::process::umask(self.creation_mask);
        rustix::process::chdir(&self.directory)
            .map_err(|error| io::Error::other(format!("{:?}: {error}", self.directory)))
    }
}
