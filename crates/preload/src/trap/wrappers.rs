//! A rank's system calls on a region. They are not trapped, so the rank is [rebound](lockclock::interpose::rebind) to stand-ins
//! for `syscall`, and for the functions of libc that make one system call with their own arguments.
//!
//! Why it is safe. Unless the kernel would be given shared memory, or the call is on one of its locks, a stand-in jumps to libc's function and leaves no frame.

use super::pointers::may_be_shared;
use super::shelter;
use crate::base::context::is_rank;
use crate::base::patience::deadline;
use crate::base::stop;
use crate::base::system_call::{Emulated, SystemCall};
use libc::*;
use lockclock::interpose::rebind::StandIn;
use lockclock::interpose::{fail, hand_overs, in_libc, kernel_locks};
use lockclock::runtime::{self, Deadline};
use lockclock_protocol::call::Call;
use rustix::io::Errno;
use std::ffi::CStr;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

/// How long a wait on a futex in a region lasts. It then returns as if woken, which every caller must expect.
const FUTEX_POLL: Duration = Duration::from_millis(1);

/// The calls here in which a thread can be cancelled.
#[rustfmt::skip]
const CANCELLED: [i64; 15] = [
    SYS_poll, SYS_select, SYS_epoll_wait, SYS_accept, SYS_accept4, SYS_connect, SYS_sendmmsg, SYS_recvmmsg, SYS_wait4,
    SYS_waitid, SYS_msgsnd, SYS_msgrcv, SYS_mq_timedsend, SYS_mq_timedreceive, SYS_fcntl,
];

const LOCKING_COMMANDS: [c_int; 4] = [F_SETLK, F_SETLKW, F_OFD_SETLK, F_OFD_SETLKW];

/// The six arguments in registers, the return address, and the seventh argument.
type Frame = [usize; 8];

/// Where a stand-in is to jump, or else zero and what it is to return.
#[repr(C)]
struct Verdict(usize, isize);

/// Gives a name, and its stand-in, which makes the call that `$call` finds in its frame. That may ask for libc's function too.
macro_rules! stand_in {
    ($name:ident, $call:expr) => {
        stand_in!($name, with_real, |frame, _| ($call as fn(&Frame) -> Emulated)(frame))
    };
    ($name:ident, with_real, $call:expr) => {{
        static REAL: AtomicUsize = AtomicUsize::new(0);
        extern "C" fn judge(frame: &Frame) -> Verdict {
            let call: fn(&Frame, usize) -> Emulated = $call;
            match call(frame, REAL.load(SeqCst)) {
                None => Verdict(REAL.load(SeqCst), 0),
                Some(Ok(result)) => Verdict(0, result as isize),
                Some(Err(error)) => Verdict(0, fail(error.raw_os_error()) as isize),
            }
        }
        #[unsafe(naked)]
        unsafe extern "C" fn entry() {
            std::arch::naked_asm!("lea r11, [rip + {}]", "jmp {}", sym judge, sym follow_verdict)
        }
        let name = CStr::from_bytes_with_nul(concat!(stringify!($name), "\0").as_bytes()).expect("it ends so");
        REAL.store(in_libc(name).addr(), SeqCst);
        (name, StandIn { real: REAL.load(SeqCst), ours: (entry as *const ()).addr() })
    }};
}

/// The same for functions that `$make` stands in for, each with its system call and the number of its arguments.
macro_rules! stand_ins {
    ($make:ident => $($($name:ident),+: $number:ident, $count:literal;)*) => {
        [$($(stand_in!($name, with_real, |frame, real| $make(real, $number, frame, $count))),+),*]
    };
}

/// Shows its caller's [`Frame`] to the function in `r11`.
#[unsafe(naked)]
unsafe extern "C" fn follow_verdict() {
    std::arch::naked_asm!(
        ".cfi_startproc",
        ".irp register, r9, r8, rcx, rdx, rsi, rdi, rax",
        "push \\register",
        ".cfi_adjust_cfa_offset 8",
        ".endr",
        "lea rdi, [rsp + 8]",
        "call r11",
        "mov r11, rax",
        "mov r10, rdx",
        ".irp register, rax, rdi, rsi, rdx, rcx, r8, r9",
        "pop \\register",
        ".cfi_adjust_cfa_offset -8",
        ".endr",
        "test r11, r11",
        "jz 2f",
        "jmp r11",
        "2:",
        "mov rax, r10",
        "ret",
        ".cfi_endproc",
    )
}

/// Those that this library does not define for all programs. A name that libc lacks has no real address.
pub fn all() -> impl Iterator<Item = (&'static CStr, StandIn)> {
    let plain = stand_ins! { make_as =>
        getdents64: SYS_getdents64, 3;
        fstatfs, fstatfs64: SYS_fstatfs, 2;
        statfs, statfs64: SYS_statfs, 2;
        statx: SYS_statx, 5;
        sendfile, sendfile64: SYS_sendfile, 4;
        splice: SYS_splice, 6;
        copy_file_range: SYS_copy_file_range, 6;
        pipe2: SYS_pipe2, 2;
        ioctl: SYS_ioctl, 3;
        getxattr: SYS_getxattr, 4;
        lgetxattr: SYS_lgetxattr, 4;
        fgetxattr: SYS_fgetxattr, 4;
        setxattr: SYS_setxattr, 5;
        lsetxattr: SYS_lsetxattr, 5;
        fsetxattr: SYS_fsetxattr, 5;
        listxattr: SYS_listxattr, 3;
        llistxattr: SYS_llistxattr, 3;
        flistxattr: SYS_flistxattr, 3;
        removexattr: SYS_removexattr, 2;
        lremovexattr: SYS_lremovexattr, 2;
        fremovexattr: SYS_fremovexattr, 2;
        inotify_add_watch: SYS_inotify_add_watch, 3;
        memfd_create: SYS_memfd_create, 2;
        chown: SYS_chown, 3;
        lchown: SYS_lchown, 3;
        fchownat: SYS_fchownat, 5;
        mkdirat: SYS_mkdirat, 3;
        renameat: SYS_renameat, 4;
        renameat2: SYS_renameat2, 5;
        linkat: SYS_linkat, 5;
        symlinkat: SYS_symlinkat, 3;
        readlinkat: SYS_readlinkat, 4;
        utimensat: SYS_utimensat, 4;
        socketpair: SYS_socketpair, 4;
        bind: SYS_bind, 3;
        connect: SYS_connect, 3;
        accept: SYS_accept, 3;
        accept4: SYS_accept4, 4;
        getsockname: SYS_getsockname, 3;
        getpeername: SYS_getpeername, 3;
        getsockopt: SYS_getsockopt, 5;
        setsockopt: SYS_setsockopt, 5;
        sendmmsg: SYS_sendmmsg, 4;
        recvmmsg: SYS_recvmmsg, 5;
        poll, __poll_chk: SYS_poll, 3;
        select: SYS_select, 5;
        epoll_ctl: SYS_epoll_ctl, 4;
        epoll_wait: SYS_epoll_wait, 4;
        waitpid: SYS_wait4, 3;
        wait4: SYS_wait4, 4;
        waitid: SYS_waitid, 4;
        timerfd_settime: SYS_timerfd_settime, 4;
        timerfd_gettime: SYS_timerfd_gettime, 2;
        getitimer: SYS_getitimer, 2;
        setitimer: SYS_setitimer, 3;
        getgroups: SYS_getgroups, 2;
        sysinfo: SYS_sysinfo, 1;
        times: SYS_times, 1;
        prlimit, prlimit64: SYS_prlimit64, 4;
        sched_setaffinity: SYS_sched_setaffinity, 3;
    };
    let others = [
        stand_in!(wait, with_real, |frame, real| {
            // SAFETY: that is libc's `wait`, and its argument.
            let wait = |call: SystemCall| unsafe { call_libc(real, [call.arguments[1], 0, 0, 0, 0, 0]) };
            make_by(SYS_wait4, &[usize::MAX, frame[0]], wait)
        }),
        stand_in!(getrlimit, |frame| make(SYS_prlimit64, &[0, frame[0], 0, frame[1]])),
        stand_in!(getrlimit64, |frame| make(SYS_prlimit64, &[0, frame[0], 0, frame[1]])),
        stand_in!(setrlimit, |frame| make(SYS_prlimit64, &[0, frame[0], frame[1]])),
        stand_in!(setrlimit64, |frame| make(SYS_prlimit64, &[0, frame[0], frame[1]])),
        stand_in!(sched_getaffinity, |&[process, size, set, ..]| {
            // SAFETY: the caller owes libc a set of that size, and the kernel has filled no more.
            let clear_rest = |filled| unsafe { (set as *mut u8).add(filled).write_bytes(0, size - filled) };
            Some(make(SYS_sched_getaffinity, &[process, size, set])?.map(clear_rest).map(|()| 0))
        }),
    ];
    plain.into_iter().chain(others)
}

/// Those that may take or give up a [lock of the kernel's](kernel_locks). A rank of a job that restarts needs them too.
pub fn for_locks() -> impl Iterator<Item = (&'static CStr, StandIn)> {
    let plain = stand_ins! { meet_as =>
        semop: SYS_semop, 3;
        semtimedop: SYS_semtimedop, 4;
        msgsnd: SYS_msgsnd, 4;
        msgrcv: SYS_msgrcv, 5;
        mq_send: SYS_mq_timedsend, 4;
        mq_timedsend: SYS_mq_timedsend, 5;
        mq_receive: SYS_mq_timedreceive, 4;
        mq_timedreceive: SYS_mq_timedreceive, 5;
    };
    let on_files = stand_ins! { control_as => fcntl, fcntl64: SYS_fcntl, 3; };
    let others = [
        stand_in!(syscall, with_real, by_number),
        stand_in!(lockf, with_real, lock_file),
        stand_in!(lockf64, with_real, lock_file),
        stand_in!(dup2, replace_descriptor),
        stand_in!(dup3, replace_descriptor),
    ];
    plain.into_iter().chain(on_files).chain(others)
}

/// The rare ones that may make memory executable, in any rank.
pub fn for_code() -> [(&'static CStr, StandIn); 2] {
    [
        stand_in!(pkey_mprotect, |frame| make_code(
            SYS_pkey_mprotect,
            [frame[0], frame[1], frame[2], frame[3]]
        )),
        stand_in!(shmat, |frame| make_code(SYS_shmat, [frame[0], frame[1], frame[2]])),
    ]
}

fn make_code<const N: usize>(number: i64, arguments: [usize; N]) -> Emulated {
    // SAFETY: the program has asked for it.
    crate::trust::make_code_in_rank(unsafe { SystemCall::new(number, arguments) })
}

/// A rank's timers are its own, but the runtime may have [postponed](runtime::forget_skipped) one.
pub fn for_timers() -> [(&'static CStr, StandIn); 2] {
    [
        stand_in!(timer_settime, |frame| {
            kernels_timer(frame[0]).into_iter().for_each(runtime::forget_skipped);
            None
        }),
        stand_in!(timer_getoverrun, with_real, |frame, real| {
            let skipped = runtime::skipped_periods(kernels_timer(frame[0])?);
            // SAFETY: that is libc's function, and its argument.
            let counted = unsafe { call_libc(real, [frame[0], 0, 0, 0, 0, 0]) };
            Some(counted.map(|counted| skipped.saturating_add(counted as c_int) as usize))
        }),
    ]
}

/// The kernel's number for a `timer_t` that sends a signal. Before glibc 2.34 that points to a record, whose second word is the number.
fn kernels_timer(timer: usize) -> Option<c_int> {
    // SAFETY: libc gives a C string that lasts.
    let version = unsafe { CStr::from_ptr(gnu_get_libc_version()) };
    // SAFETY: the program got the pointer from `timer_create`.
    if version < c"2.34" { Some(unsafe { *(timer as *const c_int).add(1) }) } else { timer.try_into().ok() }
}

/// `syscall`, which must do for the job what libc's function of that call does.
fn by_number(frame @ &[number, a, b, c, d, e, _, f]: &Frame, real: usize) -> Emulated {
    let (number, arguments) = (number as i64, [a, b, c, d, e, f]);
    let staged = || if is_rank() { None } else { make(number, &arguments) };
    if let made @ Some(_) = make_code(number, arguments) {
        return made;
    }
    match number {
        SYS_exit_group => {
            runtime::part(a as c_int);
            return None;
        }
        SYS_execve | SYS_execveat if !is_rank() => {
            runtime::hand_in();
            return staged();
        }
        SYS_fcntl if !LOCKING_COMMANDS.contains(&(b as c_int)) => return staged(),
        SYS_fcntl | SYS_flock => kernel_locks::note_descriptor(a as c_int),
        SYS_semop | SYS_semtimedop | SYS_msgsnd | SYS_msgrcv | SYS_mq_timedsend | SYS_mq_timedreceive => {}
        _ => return hand_over(real, number, arguments, staged),
    }
    meet(real, frame, staged)
}

/// Has `make`, or else libc's `real` function for any call, make one by which ranks may [hand data over](hand_overs).
fn hand_over(real: usize, number: i64, arguments: [usize; 6], make: impl FnOnce() -> Emulated) -> Emulated {
    use crate::base::system_calls::Deed::*;
    // SAFETY: the program has asked for it.
    let call = unsafe { SystemCall::new(number, arguments) };
    match call.deed() {
        Sleep | Toil | Nothing | Lock | Meet | Wait => return make(),
        Read { .. } | Receive | Seek | Examine | AwaitEvent => {}
        Write { .. } => hand_overs::tell_by(arguments[0] as c_int),
        Copy | Send | Shutdown | Close(_) | Sync | SyncAll | Resize | Open | Date | Alter | Create
        | Remove | Rename | Signal => hand_overs::tell(),
    }
    let result = make().or_else(|| {
        let [a, b, c, d, e, f] = arguments;
        // SAFETY: it is `syscall`.
        let real = unsafe { std::mem::transmute::<usize, unsafe extern "C" fn(i64, ...) -> isize>(real) };
        // SAFETY: as above.
        hand_overs::apply().then(|| result_of(unsafe { real(number, a, b, c, d, e, f) }))
    });
    hand_overs::hear();
    result
}

fn lock_file(frame: &Frame, real: usize) -> Emulated {
    kernel_locks::note_descriptor(frame[0] as c_int);
    meet(real, frame, || None)
}

fn replace_descriptor(frame: &Frame) -> Emulated {
    if frame[0] as c_int != frame[1] as c_int {
        kernel_locks::before_close(frame[1] as c_int);
        hand_overs::tell();
    }
    None
}

fn control_as(real: usize, number: i64, frame: &Frame, count: usize) -> Emulated {
    if !LOCKING_COMMANDS.contains(&(frame[1] as c_int)) {
        return make_unless_trapped(real, number, frame, count);
    }
    kernel_locks::note_descriptor(frame[0] as c_int);
    meet_as(real, number, frame, count)
}

fn meet_as(real: usize, number: i64, frame: &Frame, count: usize) -> Emulated {
    meet(real, frame, || make_unless_trapped(real, number, frame, count))
}

fn make_unless_trapped(real: usize, number: i64, frame: &Frame, count: usize) -> Emulated {
    if is_rank() { None } else { make_as(real, number, frame, count) }
}

/// Has `make`, or else libc's function `real`, make a call that may give a lock up and may take one.
fn meet(real: usize, frame: &Frame, make: impl FnOnce() -> Emulated) -> Emulated {
    if !kernel_locks::order_memory() {
        return make();
    }
    kernel_locks::before_giving();
    // SAFETY: they are the arguments that the program gave it.
    let result = make().unwrap_or_else(|| unsafe { call_libc(real, std::array::from_fn(|it| frame[it])) });
    Some(result.inspect(|_| kernel_locks::after_taking()))
}

/// Makes a system call, if it is given shared memory. The arguments that are left out are zero.
fn make(number: i64, given: &[usize]) -> Emulated {
    make_by(number, given, |call| shelter::whole(call, SystemCall::make))
}

/// The same for libc's function `real`, whose first `count` arguments are the call's. A call that waits is left to that
/// function, with the copies, since only there can the thread be cancelled. The copies are then never freed.
fn make_as(real: usize, number: i64, frame: &Frame, count: usize) -> Emulated {
    make_by(number, &frame[..count], |call| {
        if !CANCELLED.contains(&number) {
            return shelter::whole(call, SystemCall::make);
        }
        let argument = |index| if index < count { call.arguments[index] } else { frame[index] };
        // SAFETY: they are the arguments that the program gave it, or copies.
        unsafe { call_libc(real, std::array::from_fn(argument)) }
    })
}

/// # Safety
/// `function` must take the first of these arguments, and give an `int` or a count that fits one, or else -1.
unsafe fn call_libc(function: usize, [a, b, c, d, e, f]: [usize; 6]) -> Result<usize, Errno> {
    // SAFETY: as above. All six go in registers, where a function ignores those that it does not take.
    let result = unsafe {
        std::mem::transmute::<usize, unsafe extern "C" fn(usize, ...) -> c_int>(function)(a, b, c, d, e, f)
    };
    result_of(result as isize)
}

fn result_of(result: isize) -> Result<usize, Errno> {
    match result {
        -1 => Err(Errno::from_io_error(&std::io::Error::last_os_error()).expect("libc has set it")),
        _ => Ok(result as usize),
    }
}

fn make_by(number: i64, given: &[usize], make: impl FnOnce(SystemCall) -> Result<usize, Errno>) -> Emulated {
    let has_list =
        [SYS_readv, SYS_writev, SYS_sendmsg, SYS_recvmsg, SYS_sendmmsg, SYS_recvmmsg].contains(&number);
    if runtime::inside() || !(has_list && runtime::joined() || given.iter().any(|&it| runtime::is_shared(it)))
    {
        return None;
    }
    let arguments: [_; 6] = std::array::from_fn(|index| given.get(index).copied().unwrap_or(0));
    // SAFETY: the program has asked for it.
    let call = unsafe { SystemCall::new(number, arguments) };
    if number == SYS_futex && runtime::is_shared(arguments[0]) {
        return Some(futex(call));
    }
    (number != SYS_futex && may_be_shared(call)).then(|| call.make_staged_by(make))
}

/// A futex in a region is polled, since a C++ library skips the wake unless its own process has a waiter.
pub fn futex(call: SystemCall) -> Result<usize, Errno> {
    let [word, operation, expected, ..] = call.arguments;
    let operation = operation as c_int;
    match operation & FUTEX_CMD_MASK {
        FUTEX_WAKE | FUTEX_WAKE_BITSET | FUTEX_REQUEUE | FUTEX_CMP_REQUEUE => return Ok(0),
        FUTEX_WAIT | FUTEX_WAIT_BITSET => {}
        other => stop(format_args!(
            "asked for futex operation {other} on a region; use a mutex or a condition variable"
        )),
    }
    let time = call.words(3).map(|[seconds, part]| timespec { tv_sec: seconds as _, tv_nsec: part as _ });
    // A plain wait's time is a span, and the other's is a moment.
    let is_span = operation & FUTEX_CMD_MASK == FUTEX_WAIT;
    let clock =
        if is_span || operation & FUTEX_CLOCK_REALTIME != 0 { CLOCK_REALTIME } else { CLOCK_MONOTONIC };
    let end = match time.map(|time| deadline(clock, time).ok_or(Errno::INVAL)).transpose()? {
        Some(Deadline::Realtime(span)) if is_span => Some(Deadline::after(span)),
        end => end,
    };
    let signals = runtime::signals_relayed();
    let has_changed = || {
        runtime::call(Call::Alive(runtime::welcome().worker)).expect("it is never refused");
        // SAFETY: the word is the caller's.
        unsafe { (word as *const u32).read_volatile() != expected as u32 }
    };
    if has_changed() {
        return Err(Errno::AGAIN);
    }
    // One with a span would begin that again after each return, and never end.
    while !end.is_some_and(Deadline::has_passed) {
        Deadline::after(FUTEX_POLL).sleep();
        if end.is_none() || has_changed() {
            return Ok(0);
        } else if runtime::signals_relayed() != signals {
            // The kernel too ends a timed wait after any handler, even one with `SA_RESTART`.
            return Err(Errno::INTR);
        }
    }
    Err(Errno::TIMEDOUT)
}
