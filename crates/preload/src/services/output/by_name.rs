//! Opening the job's output again, as `/dev/stdout` or the like. The kernel refuses if that is a socket, or the pipe of
//! a user that the program no longer is. The program then gets a duplicate instead.

use crate::base::context::{MAIN, in_program, me};
use crate::base::errors::last_error;
use crate::base::system_call::{Emulated, SystemCall};
use crate::remote::descriptors::number_by_name;
use libc::{FILE, c_char, c_int};
use rustix::io::Errno;
use std::ffi::CStr;

/// The descriptor to duplicate, and the command of `fcntl` for that.
fn duplication(path: &CStr, flags: c_int) -> Option<(c_int, c_int)> {
    let number = number_by_name(path).filter(|it| [libc::STDOUT_FILENO, libc::STDERR_FILENO].contains(it))?;
    Some((number, if flags & libc::O_CLOEXEC == 0 { libc::F_DUPFD } else { libc::F_DUPFD_CLOEXEC }))
}

/// Has a threads program's call made, if it opens such a name. It `is_for_stream` if libc is opening one.
pub fn open(
    call: SystemCall,
    is_for_stream: bool,
    make: impl Fn(SystemCall) -> Result<usize, Errno>,
) -> Emulated {
    let (path, flags) = match call.number {
        libc::SYS_open => (0, call.arguments[1] as c_int),
        libc::SYS_openat => (1, call.arguments[2] as c_int),
        libc::SYS_creat => (0, 0),
        _ => return None,
    };
    let (number, command) = duplication(call.text(path)?, flags)?;
    Some(match make(call) {
        // libc's own stream cannot have another thread's descriptor.
        Err(Errno::NXIO | Errno::ACCESS) if me() == MAIN || !is_for_stream => {
            // SAFETY: it takes no pointer.
            make(unsafe { SystemCall::new(libc::SYS_fcntl, [number as usize, command as usize, 0]) })
        }
        outcome => outcome,
    })
}

/// For a rank, whose calls are not trapped: what to give in the place of `open`'s result.
///
/// # Safety
/// `path` must be what `open` has just been given.
pub unsafe fn after_open(result: c_int, path: *const c_char, flags: c_int) -> c_int {
    if result >= 0 || last_error() != libc::ENXIO || in_program() {
        return result;
    }
    // SAFETY: the kernel has found a C string there, and `fcntl` is given only numbers.
    unsafe {
        duplication(CStr::from_ptr(path), flags)
            .map_or(result, |(number, command)| libc::fcntl(number, command, 0))
    }
}

/// The same for `fopen`.
///
/// # Safety
/// `path` and `mode` must be what that has just been given.
pub unsafe fn after_fopen(stream: *mut FILE, path: *const c_char, mode: *const c_char) -> *mut FILE {
    if !stream.is_null() || last_error() != libc::ENXIO {
        return stream;
    }
    // SAFETY: libc has found C strings there, and nothing else knows of the duplicate.
    unsafe {
        let closes =
            CStr::from_ptr(mode).to_bytes().iter().take_while(|&&it| it != b',').any(|&it| it == b'e');
        let number @ 0.. = after_open(-1, path, if closes { libc::O_CLOEXEC } else { 0 }) else {
            return stream;
        };
        let stream = libc::fdopen(number, mode);
        if stream.is_null() {
            libc::close(number);
        }
        stream
    }
}
