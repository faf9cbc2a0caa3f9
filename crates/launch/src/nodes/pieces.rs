//! Frees a piece of a [spool](super::spool) while another process may be writing to it.
//!
//! Why it is safe. `splice` puts a file's very pages into a pipe, and they stay there when the file gives them up. The kernel lets no
//! write overlap the making of a hole. So each write is either read from the pipe, or fills the hole again, which is noticed later.

use lockclock_sys::spool::PIECE_BYTES;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use rustix::pipe::{SpliceFlags, fcntl_setpipe_size, splice};
use std::fs::File;
use std::io::{self, PipeReader, Read};
use std::os::unix::fs::FileExt;
use tracing::debug;

const LENGTH: usize = PIECE_BYTES as usize;
/// The most that Linux allows by default.
const PIPE_BYTES: usize = 1 << 20;

/// Makes the piece at `start` a hole.
fn free(file: &File, start: u64) -> io::Result<()> {
    Ok(fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, start, PIECE_BYTES)?)
}

/// The same, and gives what it had at that moment. What lay beyond the file's end is zeroes.
pub fn take(file: &File, start: u64) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(LENGTH);
    let pipes = hold(file, start).inspect_err(|error| debug!(%error, "cannot hold a piece of the output"));
    if pipes.is_err() {
        bytes.resize(LENGTH, 0);
        file.read_at(&mut bytes, start)?;
    }
    free(file, start)?;
    for mut pipe in pipes.unwrap_or_default() {
        pipe.read_to_end(&mut bytes)?;
    }
    bytes.resize(LENGTH, 0);
    Ok(bytes)
}

/// Pipes that have the piece's pages, in order.
fn hold(file: &File, start: u64) -> io::Result<Vec<PipeReader>> {
    // A gap has no page until it is mapped or written.
    let flags = MapFlags::SHARED | MapFlags::POPULATE;
    // SAFETY: the mapping replaces nothing, and nothing uses it.
    unsafe { munmap(mmap(std::ptr::null_mut(), LENGTH, ProtFlags::READ, flags, file, start)?, LENGTH) }?;
    let (mut pipes, mut offset) = (Vec::new(), start);
    while let left @ 1.. = start + PIECE_BYTES - offset {
        let (reader, writer) = io::pipe()?;
        // If that is refused, it takes more pipes.
        _ = fcntl_setpipe_size(&writer, PIPE_BYTES);
        if splice(file, Some(&mut offset), writer, None, left as usize, SpliceFlags::NONBLOCK)? == 0 {
            break;
        }
        pipes.push(reader);
    }
    Ok(pipes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::fs::{MemfdFlags, memfd_create};

    #[test]
    fn a_write_just_before_the_freeing_is_kept_even_in_a_gap() {
        let file = File::from(memfd_create("piece", MemfdFlags::CLOEXEC).unwrap());
        file.write_all_at(b"old", PIECE_BYTES).and_then(|()| file.set_len(3 * PIECE_BYTES)).unwrap();
        let pipes = hold(&file, PIECE_BYTES).unwrap();
        file.write_all_at(b"new", PIECE_BYTES).unwrap();
        file.write_all_at(b"gap", 2 * PIECE_BYTES - 3).unwrap();
        free(&file, PIECE_BYTES).unwrap();
        let text = String::from_iter(pipes.into_iter().map(|it| io::read_to_string(it).unwrap()));
        assert!(text.len() == LENGTH && text.starts_with("new") && text.ends_with("gap"));
    }
}
