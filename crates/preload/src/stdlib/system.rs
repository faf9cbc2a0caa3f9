//! The other common functions that hand a caller's pointer to the kernel: paths, results and `_chk` reads.
//!
//! `open` and its kin are variadic, which on these machines is the same as always taking their last argument.

use super::whole_calls::with_private;
use crate::base::interposers::interposers;
use crate::services::output::by_name;
use libc::{c_char, c_int, c_uint, c_void, clockid_t, mode_t, off_t, timespec};
use lockclock::interpose::IS_STAGED_BELOW;
use lockclock::staged;

type Path = *const c_char;

const STAT: usize = size_of::<libc::stat>();
const TIME: usize = size_of::<timespec>();

staged! {
    fn [__read_chk](fd: c_int, buffer: *mut c_void => Fills(count), count: usize, room: usize) -> isize;
    fn [__pread_chk, __pread64_chk](fd: c_int, buffer: *mut c_void => Fills(count), count: usize, at: off_t, room: usize) -> isize;
    fn [__recv_chk](fd: c_int, buffer: *mut c_void => Fills(count), count: usize, room: usize, flags: c_int) -> isize;
    fn [__recvfrom_chk](
        fd: c_int, buffer: *mut c_void => Fills(count), count: usize, room: usize, flags: c_int,
        from: *mut c_void => Updates(length.as_ref().map_or(0, |&length| length as usize), Measured(length)),
        length: *mut libc::socklen_t => Updates(size_of::<libc::socklen_t>(), Whole),
    ) -> isize;
    fn [getrandom](buffer: *mut c_void => Fills(count), count: usize, flags: c_uint) -> isize;
    fn [getentropy](buffer: *mut c_void => Updates(count, Whole), count: usize) -> c_int;
}

interposers! {
    fn [open, open64](path: Path, flags: c_int, mode: mode_t) -> c_int as real => {
        let open = |path| by_name::after_open(real(path, flags, mode), path, flags);
        if IS_STAGED_BELOW.get() { open(path) } else { with_private(path, open) }
    };
}

staged! {
    fn [__open_2, __open64_2, access](path: Path => Text, flags: c_int) -> c_int;
    fn [openat, openat64](folder: c_int, path: Path => Text, flags: c_int, mode: mode_t) -> c_int;
    fn [__openat_2, __openat64_2, unlinkat](folder: c_int, path: Path => Text, flags: c_int) -> c_int;
    fn [creat, creat64, mkdir, mkfifo, chmod](path: Path => Text, mode: mode_t) -> c_int;
    fn [unlink, remove, rmdir, chdir](path: Path => Text) -> c_int;
    fn [rename, link, symlink](from: Path => Text, to: Path => Text) -> c_int;
    fn [truncate, truncate64](path: Path => Text, length: off_t) -> c_int;
    fn [readlink](path: Path => Text, target: *mut c_char => Fills(count), count: usize) -> isize;
    fn [opendir](path: Path => Text) -> *mut libc::DIR;
    fn [mkstemp, mkstemp64](template: *mut c_char => Updates(libc::strlen(template) + 1, Last(size_of_val(b"XXXXXX\0")))) -> c_int;

    fn [stat, stat64, lstat, lstat64](path: Path => Text, found: *mut c_void => Updates(STAT, Whole)) -> c_int;
    fn [fstat, fstat64](fd: c_int, found: *mut c_void => Updates(STAT, Whole)) -> c_int;
    fn [fstatat, fstatat64](folder: c_int, path: Path => Text, found: *mut c_void => Updates(STAT, Whole), flags: c_int) -> c_int;
}

staged! {
    fn [nanosleep](span: *const timespec => Reads(TIME), left: *mut timespec => Updates(TIME, IfCutShort)) -> c_int;
    fn [clock_nanosleep](
        clock: clockid_t, flags: c_int, span: *const timespec => Reads(TIME),
        left: *mut timespec => Updates(TIME, if flags & libc::TIMER_ABSTIME == 0 { IfCutShort } else { Nothing }),
    ) -> c_int;
    fn [getrusage](who: c_int, usage: *mut c_void => Updates(size_of::<libc::rusage>(), Whole)) -> c_int;
    fn [uname](names: *mut c_void => Updates(size_of::<libc::utsname>(), Whole)) -> c_int;
    fn [pipe](fds: *mut c_int => Updates(size_of::<[c_int; 2]>(), Whole)) -> c_int;
}
