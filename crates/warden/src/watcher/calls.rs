//! The calls of a child's that its warden wants to see, and what each means.

use libc::*;
use lockclock_sys::watcher::names::rules_for;
pub use lockclock_sys::watcher::names::{Use, names};
use lockclock_sys::watcher::{Call, Rule};
use std::os::fd::RawFd;

/// The calls that move a descriptor on, or give it a number that the filter does not know, each with the index of that argument.
const DESCRIPTORS: [(i64, usize); 25] = [
    (SYS_read, 0),
    (SYS_readv, 0),
    (SYS_preadv2, 0),
    (SYS_write, 0),
    (SYS_writev, 0),
    (SYS_pwrite64, 0),
    (SYS_pwritev2, 0),
    (SYS_lseek, 0),
    (SYS_ftruncate, 0),
    (SYS_sendfile, 0),
    (SYS_sendfile, 1),
    (SYS_splice, 0),
    (SYS_splice, 2),
    (SYS_copy_file_range, 0),
    (SYS_copy_file_range, 2),
    (SYS_recvfrom, 0),
    (SYS_recvmsg, 0),
    (SYS_recvmmsg, 0),
    (SYS_sendto, 0),
    (SYS_sendmsg, 0),
    (SYS_sendmmsg, 0),
    (SYS_dup, 0),
    (SYS_dup2, 0),
    (SYS_dup3, 0),
    (SYS_fcntl, 0),
];

/// The calls that close a descriptor, each with the index of that argument.
const CLOSINGS: [(i64, usize); 3] = [(SYS_close, 0), (SYS_dup2, 1), (SYS_dup3, 1)];

/// After these a child may use files unseen, or find others than its warden does under the same names.
const BLINDING: [i64; 7] = [
    SYS_io_uring_setup,
    SYS_open_by_handle_at,
    SYS_chroot,
    SYS_pivot_root,
    SYS_setns,
    SYS_mount,
    SYS_move_mount,
];

/// The calls that tell what a child does to files, if the job's command was `given` these descriptors.
pub fn rules_for_files(given: &[RawFd]) -> impl Iterator<Item = Rule> {
    let others = BLINDING.into_iter().chain(CLOSINGS.map(|it| it.0)).map(Rule::Always);
    rules_for(|it| it != Use::Looks)
        .chain(others)
        .chain(super::writes::rules())
        .chain(rules_for_descriptors(given))
}

/// The calls that use one of these.
pub fn rules_for_descriptors(files: &[RawFd]) -> impl Iterator<Item = Rule> {
    files.iter().flat_map(|&file| DESCRIPTORS.map(|(call, index)| Rule::When(call, index, file as u32)))
}

/// Those that may find something in `/proc`.
pub fn rules_for_looks() -> impl Iterator<Item = Rule> {
    rules_for(|it| matches!(it, Use::Looks | Use::Opens(_) | Use::Runs))
}

/// Whether the warden can no longer tell what the caller does to files.
pub fn is_blinding(call: &Call) -> bool {
    call.number.is_none_or(|it| BLINDING.contains(&it))
}

/// The descriptor that it closes.
pub fn closed_by(call: &Call) -> Option<RawFd> {
    let is_idle = call.number != Some(SYS_close) && call.arguments[0] == call.arguments[1];
    CLOSINGS.iter().find(|it| Some(it.0) == call.number && !is_idle).map(|it| call.arguments[it.1] as RawFd)
}

/// Whether it leaves the offsets of its [`descriptors`] alone.
pub fn spares_offsets(call: &Call) -> bool {
    let only_asks =
        call.number == Some(SYS_lseek) && (call.arguments[1], call.arguments[2] as c_int) == (0, SEEK_CUR);
    only_asks || [Some(SYS_pwrite64), Some(SYS_ftruncate)].contains(&call.number)
}

/// The descriptors that it uses.
pub fn descriptors(call: &Call) -> impl Iterator<Item = RawFd> {
    let only_asks =
        call.number == Some(SYS_fcntl) && ![F_DUPFD, F_DUPFD_CLOEXEC].contains(&(call.arguments[1] as c_int));
    let uses = DESCRIPTORS.iter().filter(move |it| Some(it.0) == call.number && !only_asks);
    uses.map(|it| call.arguments[it.1] as RawFd)
}
