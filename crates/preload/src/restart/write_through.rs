//! A client of NFS keeps what is written for up to 30 s. If its machine freezes or is cut off meanwhile, it sends that when it comes back,
//! over whatever the job has written since it went back. No lease can withdraw it. So each write is sent before its call returns.

use super::is_active;
use crate::base::file_systems::is_coherent;
use crate::base::system_call::{SystemCall, borrow};
use libc::c_int;
use lockclock::runtime;
use rustix::fs::{FileType, fstat, fstatfs};
use rustix::io::Errno;

/// To follow a call, with its result. Gives the one that the program is to see.
pub fn after(call: SystemCall, result: Result<usize, Errno>) -> Result<usize, Errno> {
    let count = result?;
    call.target().map_or(Ok(()), |span| send(span.descriptor)).map(|()| count)
}

/// Returns when the server has what has been written to a file, though perhaps not on its disk.
pub fn send(descriptor: c_int) -> Result<(), Errno> {
    let file = borrow(descriptor);
    let is_held_back = move || {
        fstat(file).is_ok_and(|it| {
            FileType::from_raw_mode(it.st_mode).is_file() && !is_coherent(it.st_dev, || fstatfs(file))
        })
    };
    if !is_active() || !runtime::on_private_stack(is_held_back) {
        return Ok(());
    }
    let flags =
        libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: it takes no pointer.
    unsafe { SystemCall::new(libc::SYS_sync_file_range, [descriptor as usize, 0, 0, flags as usize]) }
        .make_raw()
        .map(drop)
}
