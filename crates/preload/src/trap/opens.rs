//! The system calls that open descriptors, each of which must then be given a number of its worker's.

use crate::base::system_call::SystemCall;
use crate::remote::renumbering::renumber;
use libc::c_int;
use lockclock_protocol::WorkerId;
use rustix::io::Errno;

/// Where a call puts the descriptors that it opens.
pub enum Opens {
    /// In its result, which must be at least this.
    Result(c_int),
    /// In two `int`s at this address.
    Pair(usize),
}

impl Opens {
    pub fn of(call: SystemCall) -> Option<Self> {
        use libc::*;
        let [first, second, third, fourth, ..] = call.arguments;
        #[allow(non_upper_case_globals)]
        match call.number {
            SYS_open | SYS_openat | SYS_openat2 | SYS_creat | SYS_dup | SYS_socket | SYS_accept
            | SYS_accept4 | SYS_eventfd | SYS_eventfd2 | SYS_epoll_create | SYS_epoll_create1
            | SYS_timerfd_create | SYS_inotify_init | SYS_inotify_init1 | SYS_memfd_create | SYS_mq_open
            | SYS_pidfd_open | SYS_perf_event_open | SYS_io_uring_setup => Some(Self::Result(0)),
            SYS_signalfd | SYS_signalfd4 if first as c_int == -1 => Some(Self::Result(0)),
            SYS_fcntl if [F_DUPFD, F_DUPFD_CLOEXEC].contains(&(second as c_int)) => {
                Some(Self::Result(third as c_int))
            }
            SYS_pipe | SYS_pipe2 => Some(Self::Pair(first)),
            SYS_socketpair => Some(Self::Pair(fourth)),
            _ => None,
        }
    }

    /// Gives what the call has opened numbers of `owner`'s, where it was made, and gives the call's result in those terms.
    ///
    /// # Safety
    /// The call must have succeeded, with this result.
    pub unsafe fn renumber(self, owner: WorkerId, result: usize) -> Result<usize, Errno> {
        match self {
            Self::Result(least) => renumber(owner, result as c_int, least).map(|number| number as usize),
            Self::Pair(address) => {
                // SAFETY: the kernel has just written both.
                let pair = unsafe { &mut *(address as *mut [c_int; 2]) };
                let moved = pair.map(|number| renumber(owner, number, 0));
                if let [Ok(number), Err(_)] | [Err(_), Ok(number)] = moved {
                    // SAFETY: the program has not seen it. A pair is always opened in the calling process.
                    unsafe { rustix::io::close(number) };
                }
                *pair = [moved[0]?, moved[1]?];
                Ok(result)
            }
        }
    }
}
