//! The kernel gives a new descriptor the lowest number that its process has free, which may be another worker's.

use super::ask;
use super::descriptors::{is_open, is_own, lease_lowest, plain_call, with_own_leases};
use crate::base::context::me;
use crate::base::system_call::borrow;
use libc::c_int;
use lockclock_protocol::WorkerId;
use rustix::io::{Errno, FdFlags, fcntl_getfd};

/// Moves a descriptor that has just been `opened` to a number that this worker has leased, and gives that, or -1. `None` if
/// another must be leased first. `leased` is one that has just been, or -1 if there is none left.
fn move_to_lease((opened, least, leased): (c_int, c_int, Option<c_int>)) -> Option<c_int> {
    if leased.is_none() && is_own(opened) {
        return Some(opened);
    }
    let is_closed_at_exec = fcntl_getfd(borrow(opened)).is_ok_and(|flags| flags.contains(FdFlags::CLOEXEC));
    let duplicate = if is_closed_at_exec { libc::F_DUPFD_CLOEXEC } else { libc::F_DUPFD };
    let moved = with_own_leases(|numbers| {
        // The runtime's own descriptors are open, and must not become the program's.
        numbers.extend(leased.filter(|&number| number == opened || number >= 0 && !is_open(number)));
        let spare = numbers.range(least..).copied().find(|&number| !is_open(number));
        match spare {
            _ if numbers.contains(&opened) => Some(opened),
            Some(spare) => Some(copy_to(spare, opened, duplicate)),
            None => leased.filter(|&number| number < 0),
        }
    })?;
    if moved != opened {
        _ = plain_call(libc::SYS_close, [opened, 0, 0]);
    }
    Some(moved)
}

/// Unlike `dup2`, this cannot replace what another thread of the process has opened meanwhile. It gives -1 instead.
fn copy_to(number: c_int, opened: c_int, duplicate: c_int) -> c_int {
    match plain_call(libc::SYS_fcntl, [opened, duplicate, number]) {
        Ok(copy) if copy as c_int == number => number,
        Ok(copy) => plain_call(libc::SYS_close, [copy as c_int, 0, 0]).map_or(-1, |_| -1),
        Err(_) => -1,
    }
}

/// Gives a descriptor that has just been opened in `owner`'s process a number of that worker's.
pub fn renumber(owner: WorkerId, opened: c_int, least: c_int) -> Result<c_int, Errno> {
    let mut leased = None;
    loop {
        match ask(owner, move_to_lease, (opened, least, leased)).ok_or(Errno::BADF)? {
            Some(number) => return if number < 0 { Err(Errno::MFILE) } else { Ok(number) },
            None => {
                let will_do = |number| owner != me() || number == opened || !is_open(number);
                leased = lease_lowest(owner, least, will_do).or(Some(-1));
            }
        }
    }
}
