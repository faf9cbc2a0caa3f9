//! Threads may hand work over through a pipe, a socket, an `eventfd` or a signal, and leave the data in memory. So
//! what tells another thread something publishes first, and what may have been told something then looks for news.

use super::signs;
use crate::base::context::is_alone;
use crate::base::system_call::{Emulated, SystemCall};
use crate::base::system_calls::Deed;
use crate::remote;
use crate::remote::descriptors::{is_channel, owner_of, regular};
use crate::services::mappings::outsiders::{self, Moment};
use crate::synchronisation::publish_in_passing;
use libc::*;

const TELLS: [i64; 8] =
    [SYS_write, SYS_writev, SYS_sendto, SYS_sendmsg, SYS_sendmmsg, SYS_close, SYS_shutdown, SYS_connect];
const READS: [i64; 7] =
    [SYS_read, SYS_readv, SYS_recvfrom, SYS_recvmsg, SYS_recvmmsg, SYS_accept, SYS_accept4];
/// These may do either, on a lock, a semaphore or a queue that the kernel keeps.
const MEETINGS: [i64; 7] =
    [SYS_flock, SYS_semop, SYS_semtimedop, SYS_msgrcv, SYS_msgsnd, SYS_mq_timedreceive, SYS_mq_timedsend];
const WAITS: [i64; 3] = [SYS_sched_yield, SYS_wait4, SYS_waitid];
/// A signal cuts these short or fails them, whatever they are made on.
const LONG: [i64; 10] = [
    SYS_sendfile,
    SYS_splice,
    SYS_vmsplice,
    SYS_tee,
    SYS_copy_file_range,
    SYS_fallocate,
    SYS_getrandom,
    SYS_io_getevents,
    SYS_IO_PGETEVENTS,
    SYS_io_uring_enter,
];
pub const SYS_IO_PGETEVENTS: i64 = 333;
/// And these, unless it is on a regular file.
const AT_OFFSETS: [i64; 6] = [SYS_pread64, SYS_pwrite64, SYS_preadv, SYS_pwritev, SYS_preadv2, SYS_pwritev2];

/// Unlike other record locks, those of an open file keep one program's threads apart.
fn is_meeting(call: SystemCall) -> bool {
    let locks = || [F_OFD_SETLK, F_OFD_SETLKW].contains(&(call.arguments[1] as c_int));
    MEETINGS.contains(&call.number) || call.number == SYS_fcntl && locks()
}

/// Whether a call could last for as long as another thread, or the user, does nothing.
pub fn may_wait(call: SystemCall) -> bool {
    let descriptor = call.arguments[0] as c_int;
    waits_on_any_file(call) || is_transfer(call) && descriptor >= 0 && regular(descriptor).is_none()
}

/// Whether a signal could cut a call short or fail it, on some kind of file.
pub fn may_be_cut_short(call: SystemCall) -> bool {
    waits_on_any_file(call) || is_transfer(call) || [SYS_open, SYS_openat, SYS_ioctl].contains(&call.number)
}

fn is_transfer(call: SystemCall) -> bool {
    [&READS[..], &TELLS, &AT_OFFSETS].iter().any(|kinds| kinds.contains(&call.number))
}

fn waits_on_any_file(call: SystemCall) -> bool {
    let is = |kinds: &[i64]| kinds.contains(&call.number);
    let locks_file =
        call.number == SYS_fcntl && [F_SETLKW, F_OFD_SETLKW].contains(&(call.arguments[1] as c_int));
    call.sleeps() || is(&WAITS) || is(&MEETINGS) || is(&LONG) || locks_file
}

/// Whether a thread that is found asleep in such a call is likely to stay there.
pub fn lasts(call: SystemCall) -> bool {
    call.sleeps() || READS.contains(&call.number) || WAITS.contains(&call.number)
}

/// To be told of a call that is made here. True if it must be followed by a [refresh](crate::synchronisation::refresh).
pub fn before(call: SystemCall) -> bool {
    let is = |kinds: &[i64]| kinds.contains(&call.number) && is_channel(call.arguments[0] as c_int);
    if is_alone() {
        return false;
    } else if is(&TELLS) || is_meeting(call) {
        publish_in_passing();
    }
    call.awaits_event() || is_meeting(call) || is(&READS)
}

/// The same for a call on another thread's descriptor, of which it is not known whether it is a channel.
pub fn before_foreign(call: SystemCall) {
    if TELLS.contains(&call.number) && call.arguments[0] as c_int > STDERR_FILENO || is_meeting(call) {
        publish_in_passing();
    }
}

/// Has `make` make a call. If that locks or unlocks a file, its mappings are kept in step with other programs'.
pub fn with_other_lockers(call: SystemCall, make: impl FnOnce(SystemCall) -> Emulated) -> Emulated {
    let [descriptor, command, ..] = call.arguments.map(|argument| argument as c_int);
    let locks = call.number == SYS_flock
        || call.number == SYS_fcntl && [F_SETLK, F_SETLKW, F_OFD_SETLK, F_OFD_SETLKW].contains(&command);
    let Some(file) = locks.then(|| outsiders::LockedFile::of(descriptor)).flatten() else {
        return make(call);
    };
    file.write_back();
    let result = make(call).unwrap_or_else(|| call.make_staged());
    if result.is_ok() {
        file.catch_up();
    }
    Some(result)
}

/// Has `make` make a call, and keeps mappings in step if a child may be at its other end, or any program may take it as a sign.
pub fn with_children(call: SystemCall, make: impl FnOnce(SystemCall) -> Emulated) -> Emulated {
    let [descriptor, command, ..] = call.arguments.map(|argument| argument as c_int);
    let meets = is_meeting(call) || call.number == SYS_fcntl && [F_SETLK, F_SETLKW].contains(&command);
    let (writes, reads) = (TELLS.contains(&call.number), READS.contains(&call.number));
    let tells = meets || writes || call.deed() == Deed::Signal;
    let hears = meets || reads || call.awaits_event();
    let is_on_channel = || match owner_of(descriptor) {
        Some(owner) => remote::try_ask(owner, is_channel, descriptor) == Some(true),
        None => is_channel(descriptor),
    };
    let is_transfer = writes || reads;
    if !(tells || hears) || is_transfer && descriptor <= STDERR_FILENO {
        return signs::around(call, make);
    } else if meets {
        outsiders::look_for_new_children();
    }
    if !outsiders::may_share() {
        // Another thread may start the first child while this one waits.
        let result = signs::around(call, make);
        let has_heard = hears && !is_alone() && matches!(result, Some(Ok(_)));
        if has_heard && outsiders::may_share() && (!is_transfer || is_on_channel()) {
            outsiders::keep_in_step(Moment::Hearing);
        }
        return result;
    } else if is_transfer && !is_on_channel() {
        return signs::around(call, make);
    }
    if tells {
        let parts = [SYS_close, SYS_shutdown].contains(&call.number);
        outsiders::keep_in_step(if parts { Moment::Parting } else { Moment::Telling });
    }
    if !hears {
        return make(call);
    }
    let result = make(call).unwrap_or_else(|| call.make_staged());
    if result.is_ok() {
        outsiders::keep_in_step(Moment::Hearing);
    }
    Some(result)
}
