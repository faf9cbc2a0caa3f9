//! The state of a thread that its statements use and change, although a deputy makes them: the rounding mode, the flags of floating-point
//! exceptions, and `errno`.

use libc::c_int;
use serde::{Deserialize, Serialize};
use std::arch::asm;

/// The exceptions' flags in MXCSR and in the x87's status word. Its control word has their masks there.
const FLAGS: u16 = 0x3F;
/// Their masks in MXCSR.
const MASKS: u32 = 0x1F80;

/// MXCSR, and the x87's control word.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Modes(u32, u16);

/// What a statement has left.
#[derive(Serialize, Deserialize)]
pub struct Traces {
    flags: u16,
    errno: c_int,
}

pub fn errno() -> c_int {
    // SAFETY: it is this thread's.
    unsafe { *libc::__errno_location() }
}

fn set_errno(number: c_int) {
    // SAFETY: the same.
    unsafe { *libc::__errno_location() = number };
}

impl Modes {
    pub fn present() -> Self {
        let (mut vector, mut x87) = (0, 0);
        // SAFETY: there is room for both.
        unsafe {
            asm!("stmxcsr [{}]", "fnstcw [{}]", in(reg) &raw mut vector, in(reg) &raw mut x87, options(nostack))
        };
        Self(vector, x87)
    }

    fn adopt(self) {
        // SAFETY: no code of ours computes with floating-point numbers meanwhile.
        unsafe {
            asm!("ldmxcsr [{}]", "fnclex", "fldcw [{}]", in(reg) &self.0, in(reg) &self.1, options(nostack))
        };
    }

    /// For a deputy, which must take no trap for an exception.
    pub fn run<R>(self, statement: impl FnOnce() -> R) -> (R, Traces) {
        let own = Self::present();
        Self(self.0 & !u32::from(FLAGS) | MASKS, self.1 | FLAGS).adopt();
        set_errno(0);
        let result = statement();
        let status: u16;
        // SAFETY: it only reads the status word.
        unsafe { asm!("fnstsw ax", out("ax") status, options(nostack)) };
        let traces = Traces { flags: (Self::present().0 as u16 | status) & FLAGS, errno: errno() };
        own.adopt();
        (result, traces)
    }
}

impl Traces {
    /// Leaves them in this thread, whose `errno` was `before`.
    pub fn leave(self, before: c_int) {
        let vector = Modes::present().0 | u32::from(self.flags);
        // SAFETY: only flags change, which raises no trap.
        unsafe { asm!("ldmxcsr [{}]", in(reg) &vector, options(nostack)) };
        set_errno(if self.errno == 0 { before } else { self.errno });
    }
}
