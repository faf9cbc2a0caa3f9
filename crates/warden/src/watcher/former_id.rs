//! The process id that the program had asked for before it went back, and that only its own calls can still use.
//!
//! It may have told a child of that. The child's signal to it is passed on, and any other use stops the job. So does a list of all
//! processes, since nothing shows whether the id will be looked for in that.

use super::calls;
use libc::*;
use lockclock_sys::ancestry::line_of;
use lockclock_sys::warden::Name;
use lockclock_sys::watcher::{Call, Rule};
use rustix::io::Errno;
use std::path::Path;

/// The calls that signal the process in their first argument, each with the index of the signal.
const SIGNALS: [(i64, usize); 3] = [(SYS_kill, 1), (SYS_tkill, 1), (SYS_tgkill, 2)];
/// The others that take an id, each with its index.
const OTHERS: [(i64, usize); 17] = [
    (SYS_rt_sigqueueinfo, 0),
    (SYS_rt_tgsigqueueinfo, 0),
    (SYS_pidfd_open, 0),
    (SYS_prlimit64, 0),
    (SYS_getpgid, 0),
    (SYS_getsid, 0),
    (SYS_sched_getaffinity, 0),
    (SYS_sched_setaffinity, 0),
    (SYS_sched_getscheduler, 0),
    (SYS_sched_setscheduler, 0),
    (SYS_process_vm_readv, 0),
    (SYS_process_vm_writev, 0),
    (SYS_migrate_pages, 0),
    (SYS_getpriority, 1),
    (SYS_setpriority, 1),
    (SYS_ptrace, 1),
    (SYS_perf_event_open, 1),
];

#[derive(Clone, Copy)]
pub struct FormerId(pub u32);

/// What a call does with it.
pub enum Use {
    Signals(c_int),
    /// It would not find the id among all others.
    Lists,
    Other,
}

impl FormerId {
    pub fn rules(self) -> impl Iterator<Item = Rule> {
        let places = SIGNALS.map(|it| (it.0, 0)).into_iter().chain(OTHERS);
        let uses = places.map(move |(call, index)| Rule::When(call, index, self.0));
        uses.chain(calls::rules_for_looks()).chain([Rule::Always(SYS_getdents64)])
    }

    /// None either if the kernel has dealt it again to a descendant of that `parent`, which the caller then means.
    pub fn use_by(self, call: &Call, names: &[(Name, calls::Use)], parent: u32) -> Option<Use> {
        let has_it =
            |number, index: usize| call.number == Some(number) && call.arguments[index] as u32 == self.0;
        let signal = SIGNALS.iter().find(|it| has_it(it.0, 0)).map(|it| call.arguments[it.1] as c_int);
        let is_other =
            OTHERS.iter().any(|it| has_it(it.0, it.1)) || names.iter().any(|it| self.is_sought(&it.0));
        let found = signal.map(Use::Signals).or(is_other.then_some(Use::Other));
        let found = found.or_else(|| lists_processes(call).then_some(Use::Lists))?;
        (!line_of(self.0 as c_int).skip(1).any(|it| it as u32 == parent)).then_some(found)
    }

    /// Whether a name is in its entry of `/proc`.
    fn is_sought(self, name: &Name) -> bool {
        Path::new(&name.path).starts_with(format!("/proc/{}", self.0))
    }
}

/// Whether a call lists all processes, as `ps` does even for one.
fn lists_processes(call: &Call) -> bool {
    let folder = || std::fs::read_link(format!("/proc/{}/fd/{}", call.thread, call.arguments[0] as c_int));
    call.number == Some(SYS_getdents64) && folder().is_ok_and(|it| it == Path::new("/proc"))
}

/// Sends a signal to a `process`, which is told that it comes from that `sender`.
pub fn pass_on(signal: c_int, sender: u32, process: u32) -> Result<i64, Errno> {
    // The number, the error, the code, a gap, the process and its user.
    let mut info = [0; size_of::<siginfo_t>() / size_of::<c_int>()];
    info[..6].copy_from_slice(&[
        signal,
        0,
        SI_QUEUE,
        0,
        sender as c_int,
        rustix::process::getuid().as_raw() as c_int,
    ]);
    // SAFETY: the kernel only reads the information.
    match unsafe { syscall(SYS_rt_sigqueueinfo, process, signal, info.as_ptr()) } {
        0 => Ok(0),
        _ => Err(Errno::from_io_error(&std::io::Error::last_os_error()).expect("it is the system's")),
    }
}
