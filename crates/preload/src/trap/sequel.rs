//! What must follow a system call, wherever it is made: a descriptor that it has opened gets a number of its worker's, and
//! mappings show what it has written to their file.

use super::messages;
use crate::base::context::me;
use crate::base::system_call::SystemCall;
use crate::remote::renumbering::renumber;
use crate::remote::vacancies;
use crate::services::mappings;
use crate::services::mappings::transfers::{self, Transfer};
use libc::c_int;
use lockclock_protocol::WorkerId;
use rustix::io::Errno;

pub struct Sequel {
    opens: Option<Opens>,
    transfer: Transfer,
}

impl Sequel {
    /// To be called just before the call.
    pub fn of(call: SystemCall) -> Self {
        mappings::before_removal(call);
        Self { opens: Opens::of(call), transfer: transfers::before(call) }
    }

    pub fn is_needed(&self) -> bool {
        self.opens.is_some() || self.transfer.is_needed()
    }

    /// Takes the result that the call had in `owner`'s process, and gives the one that the program is to see.
    pub fn follow(self, owner: WorkerId, result: Result<usize, Errno>) -> Result<usize, Errno> {
        let result = result?;
        self.transfer.show(result);
        if owner == me() && matches!(self.opens, Some(Opens::Result(0) | Opens::Pair(_))) {
            vacancies::note_opened_here();
        }
        match self.opens {
            None => Ok(result),
            Some(Opens::Result(least)) => {
                renumber(owner, result as c_int, least).map(|number| number as usize)
            }
            Some(Opens::Messages(call)) => {
                for place in messages::descriptors_in(call, result) {
                    // SAFETY: the kernel has just written it. One that can have no number has been closed.
                    unsafe {
                        place.write_unaligned(renumber(owner, place.read_unaligned(), 0).unwrap_or(-1))
                    };
                }
                Ok(result)
            }
            Some(Opens::Pair(address)) => {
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

/// Where a call puts the descriptors that it opens.
enum Opens {
    /// In its result, which must be at least this.
    Result(c_int),
    /// In two `int`s at this address.
    Pair(usize),
    /// In the messages that this call receives.
    Messages(SystemCall),
}

impl Opens {
    fn of(call: SystemCall) -> Option<Self> {
        use libc::*;
        let [first, second, third, fourth, ..] = call.arguments;
        match call.number {
            SYS_open | SYS_openat | SYS_openat2 | SYS_creat | SYS_dup | SYS_socket | SYS_accept
            | SYS_accept4 | SYS_eventfd | SYS_eventfd2 | SYS_epoll_create | SYS_epoll_create1
            | SYS_timerfd_create | SYS_inotify_init | SYS_inotify_init1 | SYS_memfd_create | SYS_mq_open
            | SYS_pidfd_open | SYS_perf_event_open | SYS_io_uring_setup => Some(Self::Result(0)),
            SYS_pidfd_getfd
            | SYS_open_by_handle_at
            | SYS_fanotify_init
            | SYS_userfaultfd
            | SYS_memfd_secret
            | SYS_open_tree
            | SYS_fsopen
            | SYS_fsmount
            | SYS_fspick => Some(Self::Result(0)),
            SYS_landlock_create_ruleset if third as c_int == 0 => Some(Self::Result(0)),
            SYS_ioctl if second as c_uint as Ioctl == TIOCGPTPEER => Some(Self::Result(0)),
            SYS_recvmsg | SYS_recvmmsg => Some(Self::Messages(call)),
            SYS_signalfd | SYS_signalfd4 if first as c_int == -1 => Some(Self::Result(0)),
            SYS_fcntl if [F_DUPFD, F_DUPFD_CLOEXEC].contains(&(second as c_int)) => {
                Some(Self::Result(third as c_int))
            }
            SYS_pipe | SYS_pipe2 => Some(Self::Pair(first)),
            SYS_socketpair => Some(Self::Pair(fourth)),
            _ => None,
        }
    }
}
