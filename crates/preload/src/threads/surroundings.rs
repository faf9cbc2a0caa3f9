//! What threads of one process have in common without saying so. A new worker is given its creator's.

use super::base::context::in_program;
use super::base::program::{environ, program};
use super::base::signal_set::Signals;
use super::{output, signals, stop};
use libc::{c_int, c_long, sigaction};
use lockclock::{next, runtime};
use serde::{Deserialize, Serialize};
use std::arch::asm;
use std::ffi::{CStr, CString};
use std::mem::zeroed;
use std::ptr::{null, null_mut};

/// The signals that a program may use.
const SIGNALS: std::ops::RangeInclusive<c_int> = 1..=64;

unsafe extern "C" {
    static mut optind: c_int;
    static mut optarg: usize;
}

/// The state of a process, as its threads would share it.
#[derive(Serialize, Deserialize)]
pub struct Surroundings {
    /// The address of the environment, which is in the shared heap.
    environment: usize,
    /// `optind` and `optarg`.
    options: (c_int, usize),
    folder: Option<CString>,
    file_mask: libc::mode_t,
    locale: CString,
    handlers: Vec<Handler>,
    mains_process: libc::pid_t,
    /// Rounding, and whether tiny numbers are flushed to zero.
    floating_point: u32,
    output: output::Settings,
}

#[derive(Serialize, Deserialize)]
struct Handler {
    signal: c_int,
    function: usize,
    flags: c_int,
    blocked: Signals,
}

impl Surroundings {
    pub fn capture() -> Self {
        let mut floating_point = 0;
        // SAFETY: each only reads the process's state, but for `umask`, whose change is undone.
        unsafe {
            asm!("stmxcsr [{}]", in(reg) &raw mut floating_point, options(nostack));
            let file_mask = libc::umask(0o077);
            libc::umask(file_mask);
            Self {
                environment: environ.addr(),
                options: (optind, optarg),
                folder: rustix::process::getcwd(Vec::new()).ok(),
                file_mask,
                locale: CStr::from_ptr(libc::setlocale(libc::LC_ALL, null())).into(),
                handlers: SIGNALS.filter_map(Handler::of).collect(),
                mains_process: signals::mains_process(),
                floating_point,
                output: output::Settings::capture(),
            }
        }
    }

    /// To be called by the program's thread.
    pub fn restore(&self) {
        if let Some(folder) = &self.folder
            && let Err(error) = rustix::process::chdir(folder)
        {
            stop(format_args!(
                "cannot enter {folder:?} ({error}); every machine needs the working directory"
            ));
        }
        // SAFETY: the creator had all these in force, in the same program.
        unsafe {
            environ = self.environment as _;
            (optind, optarg) = self.options;
            libc::umask(self.file_mask);
            libc::setlocale(libc::LC_ALL, self.locale.as_ptr());
            for &Handler { signal, function, flags, blocked } in &self.handlers {
                let action = sigaction {
                    sa_sigaction: function,
                    sa_flags: flags,
                    sa_mask: blocked.into(),
                    ..zeroed()
                };
                libc::sigaction(signal, &action, null_mut());
            }
            asm!("ldmxcsr [{}]", in(reg) &self.floating_point, options(nostack));
        }
        signals::set_mains_process(self.mains_process);
        self.output.restore();
    }
}

impl Handler {
    fn of(signal: c_int) -> Option<Self> {
        let sigaction { sa_sigaction: function, sa_flags: flags, sa_mask, .. } = runtime::action_of(signal);
        (function != libc::SIG_DFL).then(|| Self { signal, function, flags, blocked: sa_mask.into() })
    }
}

/// Programs size their teams by the number of processors, so that counts those of every machine.
pub fn machines() -> u16 {
    program().machines
}

#[unsafe(no_mangle)]
extern "C" fn sysconf(name: c_int) -> c_long {
    // SAFETY: it takes no pointer.
    let value = unsafe { next!(fn sysconf(c_int) -> c_long)(name) };
    let counts_processors = [libc::_SC_NPROCESSORS_ONLN, libc::_SC_NPROCESSORS_CONF].contains(&name);
    if counts_processors && in_program() { value * c_long::from(machines()) } else { value }
}

#[unsafe(no_mangle)]
extern "C" fn get_nprocs() -> c_int {
    sysconf(libc::_SC_NPROCESSORS_ONLN) as c_int
}

#[unsafe(no_mangle)]
extern "C" fn get_nprocs_conf() -> c_int {
    sysconf(libc::_SC_NPROCESSORS_CONF) as c_int
}
