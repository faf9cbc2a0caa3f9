//! What each argument of a system call is: a number, a descriptor, or a pointer and how the kernel uses it.

use super::actions::Action;
use super::system_call::{SystemCall, borrow};
use Argument::{Descriptor, Messages, Number, Pointer, Unknown};
use libc::{c_int, *};
use lockclock::interpose::Use::{self, Fills, Gathers, Reads, Scatters, Updates};
use lockclock::interpose::Written::{
    self, Counted, Events, First, IfAny, IfCutShort, Measured, Nothing, Whole,
};
use std::ffi::CStr;
use std::os::fd::BorrowedFd;
use std::slice::{from_raw_parts, from_raw_parts_mut};

/// One of the six arguments of a system call.
#[derive(Clone, Copy)]
pub enum Argument {
    /// Neither a pointer nor a descriptor, or not used at all.
    Number,
    Descriptor,
    Pointer(Use),
    /// A list of `mmsghdr`s, or with no count one `msghdr`.
    Messages {
        count: Option<usize>,
        receives: bool,
    },
    /// It may be anything.
    Unknown,
}

pub type Signature = [Argument; 6];

/// A path, and the folder in which it begins unless it is absolute. An empty one stands for that descriptor itself.
#[derive(Clone, Copy)]
pub struct Name<'a> {
    pub folder: c_int,
    pub path: &'a CStr,
}

impl Name<'_> {
    pub fn of_descriptor(descriptor: c_int) -> Self {
        Self { folder: descriptor, path: c"" }
    }

    pub fn start(self) -> BorrowedFd<'static> {
        if self.folder == AT_FDCWD { rustix::fs::CWD } else { borrow(self.folder) }
    }
}

/// The most that Linux moves in one call.
const MAX_TRANSFER: usize = 0x7FFF_F000;
const TEXT: Argument = Pointer(Use::Text);
/// The kernel's `termios`, signal set and signal action are smaller than libc's.
const TERMIOS_BYTES: usize = 36;
/// `waitid` writes a `siginfo_t` as far as its status.
const CHILD_INFO_BYTES: usize = 28;
const SIGNALS: Argument = reads::<u64>();

const fn reads<T>() -> Argument {
    Pointer(Reads(size_of::<T>()))
}

/// A structure that a call writes whole, unless it fails.
const fn updates<T>() -> Argument {
    may_update::<T>(Whole)
}

const fn may_update<T>(written: Written) -> Argument {
    Pointer(Updates(size_of::<T>(), written))
}

/// An `int` argument leaves the upper half of its register undefined, and a negative one only fails.
fn count(argument: usize) -> usize {
    (argument as c_int).max(0) as usize
}

fn of<const N: usize>(arguments: [Argument; N]) -> Option<Signature> {
    Some(std::array::from_fn(|index| arguments.get(index).copied().unwrap_or(Number)))
}

impl SystemCall {
    pub fn signature(self) -> Signature {
        let known = self.on_descriptor().or_else(|| self.on_path()).or_else(|| self.on_process());
        known.or_else(|| self.waiting()).or_else(|| self.on_socket()).unwrap_or([Unknown; 6])
    }

    /// Each argument's kind and value.
    pub fn described(self) -> impl Iterator<Item = (Argument, usize)> {
        self.signature().into_iter().zip(self.arguments)
    }

    pub fn descriptors(self) -> impl Iterator<Item = c_int> {
        let numbers = self.described().filter(|(kind, _)| matches!(kind, Descriptor));
        numbers.map(|(_, number)| number as c_int).filter(|&number| number >= 0)
    }

    /// The memory that an argument points to. There is none if it is null, or a list that the kernel would refuse unread.
    pub fn places(self, index: usize) -> impl Iterator<Item = &'static mut [u8]> {
        let start = self.arguments[index];
        // SAFETY: the call's pointers are null or good.
        let (one, list) = unsafe {
            match self.signature()[index] {
                _ if start == 0 => (0, &[][..]),
                Pointer(Use::Text) => (CStr::from_ptr(start as _).count_bytes() + 1, &[][..]),
                Pointer(Reads(length) | Fills(length) | Updates(length, _)) => (length, &[][..]),
                Pointer(Gathers(count) | Scatters(count)) if count <= UIO_MAXIOV as usize => {
                    (0, from_raw_parts(start as *const iovec, count))
                }
                _ => (0, &[][..]),
            }
        };
        let pieces = list.iter().map(|piece| (piece.iov_base.addr(), piece.iov_len)).chain([(start, one)]);
        // SAFETY: as above.
        let place = |(start, length): (usize, usize)| unsafe {
            from_raw_parts_mut(start as _, length.min(MAX_TRANSFER))
        };
        pieces.filter(|&(start, length)| start != 0 && length > 0).map(place)
    }

    /// The headers of its messages, or of the first `most` of a list.
    pub fn messages(self, most: usize) -> impl Iterator<Item = &'static msghdr> {
        let (list, count) = match (self.signature()[1], self.arguments[1]) {
            (Messages { count, .. }, list @ 1..) => {
                (list, count.map_or(1, |it| it.min(most).min(UIO_MAXIOV as usize)))
            }
            _ => (0, 0),
        };
        // SAFETY: the call's pointers are null or good, and each `mmsghdr` begins with a `msghdr`.
        (0..count).map(move |index| unsafe { &*((list + index * size_of::<mmsghdr>()) as *const msghdr) })
    }

    /// The first words that an argument points to.
    pub fn words<const N: usize>(self, index: usize) -> Option<[u64; N]> {
        let (words, _) = self.places(index).next()?.as_chunks();
        Some(words.first_chunk()?.map(u64::from_ne_bytes))
    }

    /// The names of files among its arguments, in their order.
    pub fn names(self) -> impl Iterator<Item = Name<'static>> {
        let signature = self.signature();
        let is_name = move |&index: &usize| match self.number {
            _ if !matches!(signature[index], Pointer(Use::Text)) => false,
            SYS_memfd_create | SYS_mq_open | SYS_mq_unlink => false,
            SYS_fgetxattr | SYS_fsetxattr | SYS_fremovexattr => false,
            SYS_symlink | SYS_symlinkat => index > 0,
            SYS_getxattr | SYS_lgetxattr | SYS_setxattr | SYS_lsetxattr | SYS_removexattr
            | SYS_lremovexattr => index == 0,
            _ => true,
        };
        (0..signature.len()).filter(is_name).filter_map(move |index| {
            let has_folder = index > 0
                && matches!(signature[index - 1], Descriptor)
                && self.number != SYS_inotify_add_watch;
            let folder = if has_folder { self.arguments[index - 1] as c_int } else { AT_FDCWD };
            Some(Name { folder, path: self.text(index)? })
        })
    }

    /// Whether it gives the working directory, looks a name up there, or hands it on to a new process.
    pub fn uses_working_directory(self) -> bool {
        self.number == SYS_getcwd
            || self.clone_flags().is_some()
            || self.names().any(|name| name.folder == AT_FDCWD && !name.path.to_bytes().starts_with(b"/"))
    }

    /// The string that it points to.
    pub fn text(self, index: usize) -> Option<&'static CStr> {
        CStr::from_bytes_with_nul(self.places(index).next()?).ok()
    }
}

impl SystemCall {
    fn on_descriptor(self) -> Option<Signature> {
        let [_, b, c, d, ..] = self.arguments;
        match self.number {
            SYS_read | SYS_pread64 | SYS_getdents | SYS_getdents64 | SYS_flistxattr => {
                of([Descriptor, Pointer(Fills(c))])
            }
            SYS_write | SYS_pwrite64 => of([Descriptor, Pointer(Reads(c))]),
            SYS_readv | SYS_preadv | SYS_preadv2 => of([Descriptor, Pointer(Scatters(count(c)))]),
            SYS_writev | SYS_pwritev | SYS_pwritev2 => of([Descriptor, Pointer(Gathers(count(c)))]),
            SYS_close | SYS_dup | SYS_dup2 | SYS_dup3 | SYS_lseek | SYS_fsync | SYS_fdatasync
            | SYS_syncfs | SYS_sync_file_range | SYS_ftruncate | SYS_fallocate | SYS_fadvise64
            | SYS_readahead | SYS_flock | SYS_fchmod | SYS_fchown | SYS_fchdir | SYS_inotify_rm_watch => {
                of([Descriptor])
            }
            SYS_fstat => of([Descriptor, updates::<stat>()]),
            SYS_fstatfs => of([Descriptor, updates::<statfs>()]),
            SYS_sendfile => of([Descriptor, Descriptor, updates::<off_t>()]),
            SYS_splice | SYS_copy_file_range => {
                of([Descriptor, updates::<off_t>(), Descriptor, updates::<off_t>()])
            }
            SYS_tee => of([Descriptor, Descriptor]),
            SYS_pipe | SYS_pipe2 => of([updates::<[c_int; 2]>()]),
            SYS_fgetxattr => of([Descriptor, TEXT, Pointer(Fills(d))]),
            SYS_fsetxattr => of([Descriptor, TEXT, Pointer(Reads(d))]),
            SYS_fremovexattr | SYS_inotify_add_watch => of([Descriptor, TEXT]),
            SYS_timerfd_settime => of([Descriptor, Number, reads::<itimerspec>(), updates::<itimerspec>()]),
            SYS_timerfd_gettime => of([Descriptor, updates::<itimerspec>()]),
            SYS_signalfd | SYS_signalfd4 => of([Descriptor, SIGNALS]),
            SYS_mq_timedsend => of([Descriptor, Pointer(Reads(c)), Number, Number, reads::<timespec>()]),
            SYS_mq_timedreceive => {
                of([Descriptor, Pointer(Fills(c)), Number, updates::<c_uint>(), reads::<timespec>()])
            }
            SYS_mmap if d as c_int & MAP_ANONYMOUS == 0 => of([Number, Number, Number, Number, Descriptor]),
            SYS_fcntl => match b as c_int {
                F_GETLK | F_OFD_GETLK => of([Descriptor, Number, updates::<flock>()]),
                F_SETLK | F_SETLKW | F_OFD_SETLK | F_OFD_SETLKW => {
                    of([Descriptor, Number, may_update::<flock>(Nothing)])
                }
                F_DUPFD | F_DUPFD_CLOEXEC | F_GETFD | F_SETFD | F_GETFL | F_SETFL => of([Descriptor]),
                _ => of([Descriptor, Number, Unknown]),
            },
            SYS_ioctl => match b as c_uint as Ioctl {
                TCGETS => of([Descriptor, Number, Pointer(Updates(TERMIOS_BYTES, Whole))]),
                TCSETS | TCSETSW | TCSETSF => of([Descriptor, Number, Pointer(Reads(TERMIOS_BYTES))]),
                TCGETS2 => of([Descriptor, Number, updates::<termios2>()]),
                TCSETS2 | TCSETSW2 | TCSETSF2 => of([Descriptor, Number, reads::<termios2>()]),
                TIOCGWINSZ => of([Descriptor, Number, updates::<winsize>()]),
                TIOCSWINSZ => of([Descriptor, Number, reads::<winsize>()]),
                FIONBIO => of([Descriptor, Number, reads::<c_int>()]),
                FIONREAD | TIOCGPGRP => of([Descriptor, Number, updates::<c_int>()]),
                _ => of([Descriptor, Number, Unknown]),
            },
            SYS_vmsplice
            | SYS_mq_notify
            | SYS_mq_getsetattr
            | SYS_io_uring_enter
            | SYS_io_uring_register
            | SYS_pidfd_send_signal => of([Descriptor, Unknown, Unknown, Unknown, Unknown]),
            _ => None,
        }
    }

    fn on_path(self) -> Option<Signature> {
        let [_, b, c, d, ..] = self.arguments;
        match self.number {
            SYS_open | SYS_creat | SYS_access | SYS_truncate | SYS_chdir | SYS_mkdir | SYS_rmdir
            | SYS_unlink | SYS_chmod | SYS_chown | SYS_lchown | SYS_mknod | SYS_memfd_create | SYS_chroot
            | SYS_mq_unlink => of([TEXT]),
            SYS_openat | SYS_faccessat | SYS_faccessat2 | SYS_mkdirat | SYS_mknodat | SYS_unlinkat
            | SYS_fchmodat | SYS_fchmodat2 | SYS_fchownat => of([Descriptor, TEXT]),
            SYS_rename | SYS_link | SYS_symlink | SYS_removexattr | SYS_lremovexattr => of([TEXT, TEXT]),
            SYS_renameat | SYS_renameat2 | SYS_linkat => of([Descriptor, TEXT, Descriptor, TEXT]),
            SYS_symlinkat => of([TEXT, Descriptor, TEXT]),
            SYS_openat2 => of([Descriptor, TEXT, Pointer(Reads(d))]),
            SYS_mq_open => of([TEXT, Number, Number, reads::<mq_attr>()]),
            SYS_stat | SYS_lstat => of([TEXT, updates::<stat>()]),
            SYS_newfstatat => of([Descriptor, TEXT, updates::<stat>()]),
            SYS_statx => of([Descriptor, TEXT, Number, Number, updates::<statx>()]),
            SYS_statfs => of([TEXT, updates::<statfs>()]),
            SYS_readlink => of([TEXT, Pointer(Fills(count(c)))]),
            SYS_readlinkat => of([Descriptor, TEXT, Pointer(Fills(count(d)))]),
            SYS_utimensat => of([Descriptor, TEXT, reads::<[timespec; 2]>()]),
            SYS_futimesat => of([Descriptor, TEXT, reads::<[timeval; 2]>()]),
            SYS_utimes => of([TEXT, reads::<[timeval; 2]>()]),
            SYS_utime => of([TEXT, reads::<utimbuf>()]),
            SYS_getxattr | SYS_lgetxattr => of([TEXT, TEXT, Pointer(Fills(d))]),
            SYS_setxattr | SYS_lsetxattr => of([TEXT, TEXT, Pointer(Reads(d))]),
            SYS_listxattr | SYS_llistxattr => of([TEXT, Pointer(Fills(c))]),
            SYS_getcwd => of([Pointer(Fills(b))]),
            _ => None,
        }
    }

    fn on_socket(self) -> Option<Signature> {
        let [_, _, c, _, e, f] = self.arguments;
        let length = updates::<socklen_t>();
        let as_long_as = |length: usize| {
            // SAFETY: the call's pointers are null or good.
            let room = unsafe { (length as *const socklen_t).as_ref() };
            Pointer(Updates(room.map_or(0, |&room| count(room as usize)), Measured(length as _)))
        };
        let messages = |count, receives| Messages { count, receives };
        match self.number {
            SYS_listen | SYS_shutdown => of([Descriptor]),
            SYS_socketpair => of([Number, Number, Number, updates::<[c_int; 2]>()]),
            SYS_bind | SYS_connect => of([Descriptor, Pointer(Reads(count(c)))]),
            SYS_accept | SYS_accept4 | SYS_getsockname | SYS_getpeername => {
                of([Descriptor, as_long_as(c), length])
            }
            SYS_sendto => of([Descriptor, Pointer(Reads(c)), Number, Number, Pointer(Reads(count(f)))]),
            SYS_recvfrom => of([Descriptor, Pointer(Fills(c)), Number, Number, as_long_as(f), length]),
            SYS_setsockopt => of([Descriptor, Number, Number, Pointer(Reads(count(e)))]),
            SYS_getsockopt => of([Descriptor, Number, Number, as_long_as(e), length]),
            SYS_sendmsg => of([Descriptor, messages(None, false)]),
            SYS_recvmsg => of([Descriptor, messages(None, true)]),
            SYS_sendmmsg => of([Descriptor, messages(Some(count(c)), false)]),
            SYS_recvmmsg => {
                of([Descriptor, messages(Some(count(c)), true), Number, Number, updates::<timespec>()])
            }
            _ => None,
        }
    }

    fn waiting(self) -> Option<Signature> {
        let [a, b, c, ..] = self.arguments;
        let (time, time_left) = (reads::<timespec>(), updates::<timespec>());
        let polled = Pointer(Updates(count(b) * size_of::<pollfd>(), Events));
        let events =
            Pointer(Updates(count(c) * size_of::<epoll_event>(), Counted(size_of::<epoll_event>(), 0)));
        let set = Pointer(Updates(count(a).div_ceil(u64::BITS as usize) * size_of::<u64>(), Whole));
        let operations = Pointer(Reads(count(c) * size_of::<sembuf>()));
        let message_bytes = c.saturating_add(size_of::<c_long>());
        match self.number {
            SYS_poll => of([polled]),
            SYS_ppoll => of([polled, Number, time_left, SIGNALS]),
            SYS_select => of([Number, set, set, set, time_left]),
            // The last is a pointer and a length, as an `iovec` is.
            SYS_pselect6 => of([Number, set, set, set, time_left, Pointer(Gathers(1))]),
            SYS_epoll_ctl if b as c_int == EPOLL_CTL_DEL => of([Descriptor, Number, Descriptor]),
            SYS_epoll_ctl => of([Descriptor, Number, Descriptor, reads::<epoll_event>()]),
            SYS_epoll_wait => of([Descriptor, events]),
            SYS_epoll_pwait => of([Descriptor, events, Number, Number, SIGNALS]),
            SYS_epoll_pwait2 => of([Descriptor, events, Number, time, SIGNALS]),
            SYS_nanosleep => of([time, may_update::<timespec>(IfCutShort)]),
            SYS_clock_nanosleep => {
                let written = if b as c_int & TIMER_ABSTIME == 0 { IfCutShort } else { Nothing };
                of([Number, Number, time, may_update::<timespec>(written)])
            }
            SYS_wait4 => of([Number, may_update::<c_int>(IfAny), Number, may_update::<rusage>(IfAny)]),
            SYS_waitid => of([
                Number,
                Number,
                may_update::<siginfo_t>(First(CHILD_INFO_BYTES)),
                Number,
                updates::<rusage>(),
            ]),
            SYS_rt_sigsuspend => of([SIGNALS]),
            SYS_rt_sigtimedwait => of([SIGNALS, updates::<siginfo_t>(), time]),
            SYS_futex if is_futex_wait(b) => of([Number, Number, Number, time]),
            SYS_futex if b as c_int & FUTEX_CMD_MASK == FUTEX_WAKE => of([Unknown]),
            SYS_semop => of([Number, operations]),
            SYS_semtimedop => of([Number, operations, Number, time]),
            SYS_msgsnd => of([Number, Pointer(Reads(message_bytes))]),
            SYS_msgrcv => of([Number, Pointer(Updates(message_bytes, Counted(1, size_of::<c_long>())))]),
            _ => None,
        }
    }

    fn on_process(self) -> Option<Signature> {
        let [a, b, ..] = self.arguments;
        match self.number {
            SYS_rt_sigreturn | SYS_exit | SYS_exit_group | SYS_fork | SYS_vfork | SYS_clone | SYS_clone3
            | SYS_sigaltstack | SYS_mmap | SYS_munmap | SYS_mremap | SYS_mprotect | SYS_madvise | SYS_brk
            | SYS_shmat | SYS_shmdt | SYS_getpid | SYS_gettid | SYS_getppid | SYS_getuid | SYS_geteuid
            | SYS_getgid | SYS_getegid | SYS_umask | SYS_kill | SYS_tgkill | SYS_alarm | SYS_pause
            | SYS_sched_yield | SYS_socket | SYS_eventfd2 | SYS_epoll_create1 | SYS_close_range => of([]),
            SYS_timer_delete
            | SYS_timer_getoverrun
            | SYS_timerfd_create
            | SYS_eventfd
            | SYS_epoll_create
            | SYS_inotify_init
            | SYS_inotify_init1
            | SYS_getpgrp
            | SYS_getpgid
            | SYS_setpgid
            | SYS_getsid
            | SYS_setsid
            | SYS_getpriority
            | SYS_setpriority
            | SYS_sched_getscheduler
            | SYS_sched_get_priority_max
            | SYS_sched_get_priority_min
            | SYS_tkill
            | SYS_sync => of([]),
            SYS_getrandom => of([Pointer(Fills(b))]),
            SYS_getgroups => {
                of([Number, Pointer(Updates(count(a) * size_of::<gid_t>(), Counted(size_of::<gid_t>(), 0)))])
            }
            SYS_uname => of([updates::<utsname>()]),
            SYS_sysinfo => of([updates::<sysinfo>()]),
            SYS_times => of([updates::<tms>()]),
            SYS_getrusage => of([Number, updates::<rusage>()]),
            SYS_setrlimit => of([Number, reads::<rlimit>()]),
            SYS_setgroups => of([Number, Pointer(Reads(count(a) * size_of::<gid_t>()))]),
            SYS_prlimit64 => of([Number, Number, reads::<rlimit>(), updates::<rlimit>()]),
            SYS_clock_gettime | SYS_clock_getres => of([Number, updates::<timespec>()]),
            SYS_getitimer | SYS_timer_gettime => of([Number, updates::<itimerspec>()]),
            SYS_setitimer => of([Number, reads::<itimerval>(), updates::<itimerval>()]),
            SYS_timer_create => of([Number, reads::<sigevent>(), updates::<c_int>()]),
            SYS_timer_settime => of([Number, Number, reads::<itimerspec>(), updates::<itimerspec>()]),
            SYS_sched_getaffinity => of([Number, Number, Pointer(Fills(count(b)))]),
            SYS_sched_setaffinity => of([Number, Number, Pointer(Reads(count(b)))]),
            SYS_rt_sigaction => of([Number, reads::<Action>(), updates::<Action>()]),
            SYS_rt_sigprocmask => of([Number, SIGNALS, updates::<u64>()]),
            SYS_rt_sigpending => of([updates::<u64>()]),
            SYS_rt_sigqueueinfo => of([Number, Number, reads::<siginfo_t>()]),
            SYS_rt_tgsigqueueinfo => of([Number, Number, Number, reads::<siginfo_t>()]),
            _ => None,
        }
    }
}

pub fn is_futex_wait(operation: usize) -> bool {
    [libc::FUTEX_WAIT, libc::FUTEX_WAIT_BITSET].contains(&(operation as c_int & libc::FUTEX_CMD_MASK))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn signature(number: i64, arguments: [usize; 6]) -> Signature {
        // SAFETY: it is never made, and none of these calls has a length behind a pointer.
        unsafe { SystemCall::new(number, arguments) }.signature()
    }

    #[test]
    fn a_buffer_is_as_long_as_its_call_says() {
        assert!(matches!(
            signature(SYS_pread64, [3, 8, 100, 0, 0, 0]),
            [Descriptor, Pointer(Fills(100)), Number, ..]
        ));
        assert!(matches!(signature(SYS_select, [65, 8, 0, 0, 0, 0])[1], Pointer(Updates(16, _))));
    }

    #[test]
    fn the_upper_half_of_an_int_does_not_count() {
        assert!(matches!(signature(SYS_writev, [3, 8, 7 << 32 | 2, 0, 0, 0])[1], Pointer(Gathers(2))));
        assert!(matches!(signature(SYS_writev, [3, 8, usize::MAX, 0, 0, 0])[1], Pointer(Gathers(0))));
    }

    #[test]
    fn nothing_is_assumed_of_a_call_that_is_not_known() {
        assert!(matches!(signature(SYS_bpf, [0; 6]), [Unknown, .., Unknown]));
    }
}
