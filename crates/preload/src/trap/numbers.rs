//! The system calls that close descriptors, or choose a number for one.

use crate::base::context::is_alone;
use crate::base::stop;
use crate::base::system_call::{Emulated, SystemCall};
use crate::remote::descriptors::{
    MAY_HAVE_CLOSED, is_open, is_own, lease_chosen, own_numbers, plain_call, refuse_others,
};
use crate::services::output;
use libc::c_int;
use rustix::io::Errno;

/// Does the calls on this worker's descriptors that must spare the runtime's, and sees those that choose a number.
pub fn guard(call: SystemCall) -> Emulated {
    let [first, second, third, ..] = call.arguments.map(|argument| argument as c_int);
    match call.number {
        libc::SYS_close if !is_own(first) => return Some(Err(Errno::BADF)),
        libc::SYS_close => {
            MAY_HAVE_CLOSED.set(true);
            output::before_redirect(first);
        }
        libc::SYS_close_range if third == 0 => return Some(close_own(first as u32..=second as u32)),
        libc::SYS_dup2 | libc::SYS_dup3 if first != second => claim(second),
        _ => {}
    }
    None
}

fn close_own(numbers: std::ops::RangeInclusive<u32>) -> Result<usize, Errno> {
    if numbers.is_empty() {
        return Err(Errno::INVAL);
    } else if !is_alone() {
        stop(format_args!(
            "closed a whole range of descriptors, which other threads may have opened; close them one by one"
        ));
    }
    for number in own_numbers().filter(|&number| numbers.contains(&(number as u32))) {
        output::before_redirect(number);
        _ = plain_call(libc::SYS_close, [number, 0, 0]);
    }
    Ok(0)
}

/// Makes a number that the program has chosen for itself this worker's.
fn claim(number: c_int) {
    output::before_redirect(number);
    if is_own(number) || lease_chosen(number) {
        return;
    }
    refuse_others(number, "put a file of its own in the place of");
    if is_open(number) {
        stop(format_args!("replaced descriptor {number}, which lockclock uses; choose a lower number"));
    }
}
