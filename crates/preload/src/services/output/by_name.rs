//! Opening the job's output again, as `/dev/stdout` or the like. The kernel refuses if that is a socket, or the pipe of
//! a user that the program no longer is. The program then gets a duplicate instead.
//!
//! Such a name means `main`'s descriptor. But through a link, the kernel gives a thread the stream of its own process. That is
//! closed again, and the name to which the link leads is opened.

use crate::base::context::{MAIN, in_program, me};
use crate::base::errors::last_error;
use crate::base::own_calls::for_program;
use crate::base::system_call::borrow;
use crate::base::system_call::{Emulated, SystemCall};
use crate::remote::descriptors::{is_own, number_by_name};
use crate::remote::handover::IS_FORBIDDEN;
use crate::remote::identity::status;
use libc::{FILE, c_char, c_int};
use lockclock::runtime;
use rustix::fs::readlinkat;
use rustix::io::Errno;
use std::ffi::{CStr, CString};

const NAMES: [&CStr; 3] = [c"/dev/stdin", c"/dev/stdout", c"/dev/stderr"];
/// Linux follows no more in one path.
const MAX_LINKS: usize = 40;

/// The name of the standard stream that a thread has meant by `path`, if that has given it one of its own process's as `opened`.
pub fn meant_by_link(opened: c_int, folder: c_int, path: &CStr) -> Option<&'static CStr> {
    // A filter that forbids sockets may well forbid reading a link.
    if !in_program() || me() == MAIN || !is_own(opened) || IS_FORBIDDEN.get() {
        return None;
    }
    let identity = |number| status(borrow(number)).ok().map(|it| (it.st_dev, it.st_ino));
    let opened = identity(opened)?;
    (0..=libc::STDERR_FILENO).find(|&number| identity(number) == Some(opened))?;
    let path = runtime::privately(|| path.to_owned());
    runtime::on_private_stack(move || runtime::privately(|| follow(folder, path)))
}

fn follow(folder: c_int, mut path: CString) -> Option<&'static CStr> {
    let folder = if folder == libc::AT_FDCWD { rustix::fs::CWD } else { borrow(folder) };
    for _ in 0..MAX_LINKS {
        if let Some(number) = number_by_name(&path) {
            return NAMES.get(number as usize).copied();
        }
        let (target, link) = (readlinkat(folder, &path, Vec::new()).ok()?.into_bytes(), path.into_bytes());
        let slash = link.iter().rposition(|&byte| byte == b'/').filter(|_| !target.starts_with(b"/"));
        path = CString::new([&link[..slash.map_or(0, |slash| slash + 1)], &target].concat()).ok()?;
    }
    None
}

/// The descriptor to duplicate, and the command of `fcntl` for that.
fn duplication(path: &CStr, flags: c_int) -> Option<(c_int, c_int)> {
    let number = number_by_name(path).filter(|it| [libc::STDOUT_FILENO, libc::STDERR_FILENO].contains(it))?;
    Some((number, if flags & libc::O_CLOEXEC == 0 { libc::F_DUPFD } else { libc::F_DUPFD_CLOEXEC }))
}

/// Has a threads program's call made, if it opens such a name. It `is_for_stream` if libc is opening one.
pub fn open(
    call: SystemCall,
    is_for_stream: bool,
    make: &dyn Fn(SystemCall) -> Result<usize, Errno>,
) -> Emulated {
    let (path, flags) = match call.number {
        libc::SYS_open => (0, call.arguments[1] as c_int),
        libc::SYS_openat => (1, call.arguments[2] as c_int),
        libc::SYS_creat => (0, 0),
        _ => return None,
    };
    let Some((number, command)) = duplication(call.text(path)?, flags) else {
        return (me() != MAIN && !is_for_stream).then(|| open_in_thread(call, path, make));
    };
    // What has been printed must be there before the file is emptied, or read.
    super::flush_own();
    super::real_file::before_reopening(number);
    Some(match make(call) {
        // libc's own stream cannot have another thread's descriptor.
        Err(Errno::NXIO | Errno::ACCESS) if me() == MAIN || !is_for_stream => {
            // SAFETY: it takes no pointer.
            make(unsafe { SystemCall::new(libc::SYS_fcntl, [number as usize, command as usize, 0]) })
        }
        outcome => outcome.inspect(|&it| super::real_file::note_reopened(it as c_int, flags)),
    })
}

/// The same for any other name, which is the argument at the index `path`.
fn open_in_thread(
    call: SystemCall,
    path: usize,
    make: &dyn Fn(SystemCall) -> Result<usize, Errno>,
) -> Result<usize, Errno> {
    let opened = make(call)?;
    let folder = if path == 0 { libc::AT_FDCWD } else { call.arguments[0] as c_int };
    let Some(name) = call.text(path).and_then(|path| meant_by_link(opened as c_int, folder, path)) else {
        return Ok(opened);
    };
    // SAFETY: the program has not seen that descriptor, and the name is a C string that needs no folder.
    let call = unsafe {
        make(SystemCall::new(libc::SYS_close, [opened]))?;
        call.with(0, libc::AT_FDCWD as usize).with(path, name.as_ptr().expose_provenance())
    };
    open(call, false, make).expect("it opens a name in a thread")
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
            .map_or(result, |(number, command)| for_program(|| libc::fcntl(number, command, 0)))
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
            for_program(|| libc::close(number));
        }
        stream
    }
}
