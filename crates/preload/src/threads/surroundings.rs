//! What threads of one process have in common without saying so. A new worker is given its creator's.
//! The part whose later changes it follows too is in [`crate::services::settings`].

use crate::base::context::in_program;
use crate::base::interposers::{interposers, with_caller};
use crate::base::program::first_environment;
use crate::base::{cores, image, signals};
use crate::services::settings::Settings;
use crate::trust::company::Role;
use crate::{atomics, fortran, trust};
use libc::{c_int, c_long};
use lockclock::{next, runtime};
use serde::{Deserialize, Serialize};
use std::arch::asm;

/// The state of a process, as its threads would share it.
#[derive(Serialize, Deserialize)]
pub struct Surroundings {
    settings: Settings,
    mains_process: libc::pid_t,
    has_former_id: bool,
    cores: Option<u32>,
    /// Rounding, traps, and whether tiny numbers are flushed to zero: for the vector unit, and for the x87.
    floating_point: (u32, u16),
    fortran: Option<fortran::Options>,
    atomics: Vec<atomics::Found>,
    atomics_have_one_lock: bool,
    is_strict: bool,
}

impl Surroundings {
    /// For a thread that is to have this role.
    pub fn capture(role: Role) -> Self {
        let (mut vector, mut x87, files) = (0, 0, atomics::watch());
        let is_strict = trust::before_thread(role);
        // SAFETY: each only reads the process's state.
        unsafe {
            asm!("stmxcsr [{}]", "fnstcw [{}]", in(reg) &raw mut vector, in(reg) &raw mut x87, options(nostack));
            Self {
                settings: Settings::capture(),
                mains_process: signals::mains_process(),
                has_former_id: signals::HAS_FORMER_ID.get(),
                cores: cores::of_real_machines(),
                floating_point: (vector, x87),
                fortran: fortran::Options::capture(),
                is_strict,
                atomics: files,
                atomics_have_one_lock: atomics::runs::have_one_lock(),
            }
        }
    }

    /// To be called by the program's thread.
    pub fn restore(&self) {
        cores::adopt(self.cores);
        atomics::adopt(&self.atomics, self.atomics_have_one_lock);
        trust::adopt(self.is_strict);
        self.settings.restore();
        self.fortran.inspect(fortran::Options::restore);
        // SAFETY: the creator had all these in force, in the same program.
        unsafe {
            let (vector, x87) = &self.floating_point;
            asm!("ldmxcsr [{}]", "fnclex", "fldcw [{}]", in(reg) vector, in(reg) x87, options(nostack));
        }
        signals::set_mains_process(self.mains_process);
        signals::HAS_FORMER_ID.set(self.has_former_id);
    }
}

with_caller! {
    fn sysconf(c_int) -> c_long = configuration, "rsi";
}

/// Programs size their teams by the number of processors, so that counts those of every machine. But not for the interpreter of a job that
/// uses Devito, which would take the cores that `/proc/cpuinfo` lacks for hyperthreads, and nest its loops' regions.
extern "C" fn configuration(name: c_int, caller: usize) -> c_long {
    let counts = [libc::_SC_NPROCESSORS_ONLN, libc::_SC_NPROCESSORS_CONF].contains(&name) && in_program();
    let is_pythons =
        || runtime::privately(|| image::around(caller).is_some_and(|it| it.is_interpreter_at(caller)));
    let uses_devito = || first_environment().any(|it| it.to_bytes().starts_with(b"DEVITO_LANGUAGE="));
    match counts.then(cores::of_real_machines).flatten() {
        Some(count) if !(uses_devito() && is_pythons()) => count.into(),
        // SAFETY: it takes any name.
        _ => unsafe { next!(fn sysconf(c_int) -> c_long)(name) },
    }
}

interposers! {
    fn [get_nprocs]() -> c_int => sysconf(libc::_SC_NPROCESSORS_ONLN) as c_int;
    fn [get_nprocs_conf]() -> c_int => sysconf(libc::_SC_NPROCESSORS_CONF) as c_int;
}
