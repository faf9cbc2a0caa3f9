//! A duplicate of a [spool](lockclock_sys::spool) that the program has got by opening `/dev/stdout` only to append. Natively a seek in that
//! moves neither its own writes nor those of standard output. So the offset that the two share is left where it is.
//!
//! All of this runs in the process that has the descriptor.

use super::is_spools;
use crate::base::system_call::{Emulated, SystemCall, borrow};
use libc::c_int;
use lockclock::runtime;
use rustix::fs::{SeekFrom, fstat, seek, tell};
use rustix::io::Errno;
use std::sync::atomic::{AtomicI32, AtomicI64, Ordering::Relaxed};

/// The latest such descriptor.
static DESCRIPTOR: AtomicI32 = AtomicI32::new(-1);
/// The offset that the program has given it since its last write, or -1.
static SOUGHT: AtomicI64 = AtomicI64::new(-1);

/// Notes that the program has been given this duplicate, for which it had asked with these flags.
pub(super) fn note((descriptor, flags): (c_int, c_int)) {
    if flags & (libc::O_ACCMODE | libc::O_APPEND) == libc::O_WRONLY | libc::O_APPEND {
        SOUGHT.store(-1, Relaxed);
        DESCRIPTOR.store(descriptor, Relaxed);
    }
}

/// To be told of each call that is about to be made. It answers the seeks in that descriptor.
pub(super) fn before(call: SystemCall) -> Emulated {
    use libc::{
        SEEK_CUR, SEEK_END, SEEK_SET, SYS_close, SYS_dup2, SYS_dup3, SYS_ftruncate, SYS_lseek, SYS_write,
        SYS_writev,
    };
    let ([first, second, third, ..], descriptor) = (call.arguments, DESCRIPTOR.load(Relaxed));
    if descriptor >= 0
        && matches!(call.number, libc::SYS_dup | libc::SYS_fcntl)
        && !is_spools(borrow(descriptor))
    {
        // Another thread's `fclose` is not seen, and this call may give the number to another duplicate.
        DESCRIPTOR.store(-1, Relaxed);
        return None;
    }
    let subject = if matches!(call.number, SYS_dup2 | SYS_dup3) { second } else { first };
    if descriptor < 0 || subject as c_int != descriptor {
        return None;
    }
    let (file, offset) = (borrow(descriptor), second as i64);
    match call.number {
        SYS_close | SYS_dup2 | SYS_dup3 => DESCRIPTOR.store(-1, Relaxed),
        SYS_write | SYS_writev => SOUGHT.store(-1, Relaxed),
        // What follows belongs at the new end.
        SYS_ftruncate if offset >= 0 && is_spools(file) => {
            return seek(file, SeekFrom::Start(offset as u64)).err().map(Err);
        }
        SYS_lseek if (offset, third as c_int) == (0, SEEK_END) => SOUGHT.store(-1, Relaxed),
        SYS_lseek if is_spools(file) => {
            let origin = match (third as c_int, SOUGHT.load(Relaxed)) {
                (SEEK_SET, _) => 0,
                (SEEK_CUR, -1) if offset == 0 => return None,
                (SEEK_CUR, -1) => tell(file).ok()? as i64,
                (SEEK_CUR, sought) => sought,
                (SEEK_END, _) => runtime::on_private_stack(move || fstat(file).map(|it| it.st_size)).ok()?,
                _ => return None,
            };
            let target = origin.checked_add(offset).filter(|&it| it >= 0);
            return Some(
                target.inspect(|&it| SOUGHT.store(it, Relaxed)).map(|it| it as usize).ok_or(Errno::INVAL),
            );
        }
        _ => {}
    }
    None
}
