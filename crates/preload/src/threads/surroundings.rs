//! What threads of one process have in common without saying so. A new worker is given its creator's.
//! The part whose later changes it follows too is in [`crate::services::settings`].

use crate::base::context::in_program;
use crate::base::cores;
use crate::base::interposers::interposers;
use crate::base::signals;
use crate::services::settings::Settings;
use crate::trap::thread_ids;
use crate::trust::company::Role;
use crate::{atomics, fortran, trust};
use libc::{c_int, c_long};
use serde::{Deserialize, Serialize};
use std::arch::asm;

/// The state of a process, as its threads would share it.
#[derive(Serialize, Deserialize)]
pub struct Surroundings {
    settings: Settings,
    mains_process: libc::pid_t,
    mains_dealer: thread_ids::Dealer,
    has_former_id: bool,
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
                mains_dealer: thread_ids::mains_dealer(),
                has_former_id: signals::HAS_FORMER_ID.get(),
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
        atomics::adopt(&self.atomics, self.atomics_have_one_lock);
        crate::base::image::objects().iter().for_each(crate::libraries::newer_python::guard);
        trust::adopt(self.is_strict);
        self.settings.restore();
        self.fortran.inspect(fortran::Options::restore);
        // SAFETY: the creator had all these in force, in the same program.
        unsafe {
            let (vector, x87) = &self.floating_point;
            asm!("ldmxcsr [{}]", "fnclex", "fldcw [{}]", in(reg) vector, in(reg) x87, options(nostack));
        }
        signals::set_mains_process(self.mains_process);
        thread_ids::inherit(self.mains_dealer);
        signals::HAS_FORMER_ID.set(self.has_former_id);
    }
}

interposers! {
    /// Programs size their teams by the number of processors, so that counts those of every machine.
    fn [sysconf](name: c_int) -> c_long as real
        where [libc::_SC_NPROCESSORS_ONLN, libc::_SC_NPROCESSORS_CONF].contains(&name) && in_program()
        => u32::try_from(real(name)).map_or(-1, |here| cores::on_all_machines(here).into());
    fn [get_nprocs]() -> c_int => sysconf(libc::_SC_NPROCESSORS_ONLN) as c_int;
    fn [get_nprocs_conf]() -> c_int => sysconf(libc::_SC_NPROCESSORS_CONF) as c_int;
}
