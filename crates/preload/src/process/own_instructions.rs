//! The `syscall` instructions in a rank's own code. They trap, since one may make memory executable, and so give the rank unknown code.
//!
//! Each is then run as a [copy](detours::copy_system_calls), which lies outside this library so that [`dispatch`] still sees it.

use super::masks::mask_of;
use super::rank_calls;
use crate::atomics::system_call_at;
use crate::atomics::unblocking::FAULTS;
use crate::base::context::is_rank;
use crate::base::detours;
use crate::trap::dispatch;
use crate::trust;
use libc::{REG_RIP, ucontext_t};

/// Makes the call that has trapped, or has the thread make it. False for any other trap.
pub fn serve(context: &mut ucontext_t) -> bool {
    let Some(next) = system_call_at(context.uc_mcontext.gregs[REG_RIP as usize] as usize) else {
        return false;
    };
    let call = dispatch::trapped_call(context);
    let emulated = match call.number {
        // The next trap would kill the process. In a job that restarts, the copy's trap sees to that.
        libc::SYS_rt_sigprocmask if !is_rank() => {
            let result = rank_calls::change_mask(call, mask_of(context));
            *mask_of(context) &= !FAULTS;
            result
        }
        _ => trust::make_code_in_rank(call),
    };
    let Some(result) = emulated else { return detours::resume(context) };
    dispatch::give(result, context);
    context.uc_mcontext.gregs[REG_RIP as usize] = next as i64;
    true
}
