//! The last flush of a process's streams, other than `stdout` and `stderr`. Deputies may still be writing to them.

use crate::base::stream_fields::{count_pending, drop_buffered, fields, unflushed};
use crate::base::system_call::borrow;
use crate::remote::descriptors::{is_channel, regular};
use crate::services::output;
use libc::{FILE, c_int};
use lockclock::next;
use lockclock::runtime::Deadline;
use lockclock_memory::PAGE_SIZE;
use rustix::net::sockopt::{set_socket_send_buffer_size, socket_send_buffer_size};
use rustix::pipe::{fcntl_getpipe_size, fcntl_setpipe_size};
use std::collections::BTreeSet;
use std::time::Duration;

/// How long a stream's lock is waited for. Its holder may have halted, and `exit` would not have waited either.
const LOCK_PATIENCE: Duration = Duration::from_secs(1);
const LOCK_POLL: Duration = Duration::from_micros(200);

/// Stands for a stream that may lead to any file, and for more inodes than are listed.
pub const ANY: u64 = 0;
const MOST_LISTED: usize = 4096;

fn chosen(is_wanted: impl Fn(c_int) -> bool) -> impl Iterator<Item = *mut FILE> {
    // SAFETY: they are open.
    let descriptor_of = |stream: *mut FILE| unsafe { fields(stream.addr()) }.descriptor;
    unflushed().filter(move |&it| output::index_of_stream(it).is_none() && is_wanted(descriptor_of(it)))
}

/// The inodes of the files of those whose descriptors are wanted.
pub fn inodes(is_wanted: impl Fn(c_int) -> bool) -> BTreeSet<u64> {
    // SAFETY: they are open.
    let inode_of =
        |stream: *mut FILE| regular(unsafe { fields(stream.addr()) }.descriptor).map_or(ANY, |it| it.st_ino);
    let inodes = BTreeSet::from_iter(chosen(is_wanted).map(inode_of));
    if inodes.len() > MOST_LISTED { [ANY].into() } else { inodes }
}

/// Flushes those whose descriptors are wanted. `exit` tells nobody of an error here.
pub fn flush(is_wanted: impl Fn(c_int) -> bool) {
    let deadline = Deadline::after(LOCK_PATIENCE);
    for stream in chosen(is_wanted) {
        // SAFETY: it is open.
        unsafe {
            let is_locked = loop {
                match next!(fn ftrylockfile(*mut FILE) -> c_int)(stream) {
                    0 => break true,
                    _ if deadline.has_passed() => break false,
                    _ => Deadline::after(LOCK_POLL).sleep(),
                }
            };
            next!(fn fflush_unlocked(*mut FILE) -> c_int)(stream);
            if is_locked {
                next!(fn funlockfile(*mut FILE))(stream);
            }
        }
    }
}

/// Drops what has been written to such streams since. In one process, the program would have been gone by then.
pub fn purge(is_wanted: impl Fn(c_int) -> bool) {
    // SAFETY: they are open.
    chosen(is_wanted).for_each(|stream| unsafe { drop_buffered(stream) });
}

/// Has the kernel take what is buffered for pipes and sockets, however slow their readers are. Nobody can wait for those, since
/// they may in turn be waiting for a thread that has halted.
pub fn make_room_in_channels() {
    for stream in chosen(is_channel) {
        // SAFETY: it is open.
        let (channel, pending) = unsafe { (borrow(fields(stream.addr()).descriptor), count_pending(stream)) };
        // If that is refused the flush may block, and the job fails unless it ends in time.
        if let Ok(size) = fcntl_getpipe_size(channel) {
            _ = fcntl_setpipe_size(channel, size + pending + PAGE_SIZE);
        } else if let Ok(size) = socket_send_buffer_size(channel) {
            _ = set_socket_send_buffer_size(channel, size + pending);
        }
    }
}
