//! Streams. For large transfers libc hands the caller's buffer straight to the kernel, so these need staging.

use super::spawn_texts::running_shell;
use super::stream_locks::{hold, let_go};
use super::whole_calls::{Stream, Text, on_own, with_private};
use crate::base::context::in_program;
use crate::base::image::Constructor;
use crate::base::interposers::interposers;
use crate::base::program::{Strings, strings};
use crate::base::stream_fields::stdout;
use crate::base::unlisted_children;
use crate::heap::results;
use crate::services::output::{self, by_name};
use crate::services::streams;
use crate::trap::record_locks;
use libc::{FILE, c_char, c_int, c_void};
use lockclock::interpose::{Stage, Use, kernel_locks};
use lockclock::runtime::{is_beyond_kernel, is_shared, privately};
use std::ffi::CStr;

/// The most that a stream's transfer stages at a time, and the most that one RPC reads.
const STAGED_BYTES: usize = 1 << 20;
const FETCHED_BYTES: usize = 16 << 20;

type Transfer = unsafe extern "C" fn(*mut c_void, usize, usize, *mut FILE) -> usize;

/// # Safety
/// As for `real`, which is `fread` or `fwrite` as `usage` says.
unsafe fn transfer(
    real: Transfer,
    usage: fn(usize) -> Use,
    buffer: *mut c_void,
    size: usize,
    count: usize,
    stream: *mut FILE,
) -> usize {
    let total = size.wrapping_mul(count);
    let is_fetched = total > 0 && matches!(usage(0), Use::Fills(_)) && streams::is_foreign(stream);
    let most = if is_fetched { FETCHED_BYTES } else { STAGED_BYTES };
    // SAFETY: the caller's promise.
    unsafe {
        if !is_fetched && !is_beyond_kernel(buffer.addr(), total) {
            return real(buffer, size, count, stream);
        }
        let move_piece = |start: *mut u8, length| {
            if is_fetched {
                return streams::read_foreign(stream, std::slice::from_raw_parts_mut(start, length));
            }
            let mut stage = Stage::default();
            let moved = real(stage.lend(start, usage(length)).cast(), 1, length, stream);
            stage.finish(moved as isize);
            moved
        };
        let is_cut = total > most;
        if is_cut {
            hold(stream);
        }
        // By the byte, since programs use what was read of a last, incomplete item.
        let mut done = 0;
        while done < total {
            let piece = most.min(total - done);
            let moved = move_piece(buffer.byte_add(done).cast(), piece);
            done += moved;
            if moved < piece {
                break;
            }
        }
        if is_cut {
            let_go(stream);
        }
        done / size
    }
}

unsafe extern "C" {
    /// Reports a buffer overflow that `_FORTIFY_SOURCE` has caught.
    safe fn __chk_fail() -> !;
}

fn check_room(room: usize, size: usize, count: usize) {
    if size.checked_mul(count).is_none_or(|total| total > room) {
        __chk_fail();
    }
}

/// What to give for the stream that libc has opened, whose name may have been meant for one of the job's.
///
/// # Safety
/// `path` and `mode` must be what `fopen` has just been given.
unsafe fn after_fopen(stream: Stream, path: Text, mode: Text) -> Stream {
    // SAFETY: libc has found C strings there, and the program has not seen the stream.
    unsafe {
        if !stream.is_null()
            && let Some(name) =
                by_name::meant_by_link(libc::fileno(stream), libc::AT_FDCWD, CStr::from_ptr(path))
        {
            fclose(stream);
            return fopen(name.as_ptr(), mode);
        }
        by_name::after_fopen(stream, path, mode)
    }
}

interposers! {
    fn [fopen, fopen64](path: Text, mode: Text) -> Stream as real
        => streams::open_by_descriptors_name(path, mode).unwrap_or_else(|| with_private(path, |path| after_fopen(streams::opening(|| real(path, mode)), path, mode)));
    fn [popen](command: Text, mode: Text) -> Stream as real => {
        // It may lie on another thread's stack, which is shared only from its first use.
        std::hint::black_box(command.as_ref().copied());
        unlisted_children::add();
        let stream = with_private(command, |command| streams::opening(|| running_shell(|| real(command, mode))));
        if stream.is_null() {
            unlisted_children::remove();
        }
        stream
    };
    fn [freopen, freopen64](path: Text, mode: Text, stream: Stream) -> Stream as real
        => with_private(path, |path| streams::reopening(stream, || real(path, mode, stream)));

    fn [fread, fread_unlocked](buffer: *mut c_void, size: usize, count: usize, stream: Stream) -> usize as real
        => transfer(real, Use::Fills, buffer, size, count, stream);
    fn [__fread_chk, __fread_unlocked_chk](buffer: *mut c_void, room: usize, size: usize, count: usize, stream: Stream) -> usize => {
        check_room(room, size, count);
        fread(buffer, size, count, stream)
    };
    fn [fwrite, fwrite_unlocked](buffer: *mut c_void, size: usize, count: usize, stream: Stream) -> usize as real => {
        let write = || transfer(real, Use::Reads, buffer, size, count, stream);
        let written = if streams::is_foreign(stream) { write() } else { on_own(stream, write) };
        if written > 0 && output::has_lost(stream) { 0 } else { written }
    };

    fn [fflush, fflush_unlocked](stream: Stream) -> c_int as real => output::with_owed(stream, streams::flush(stream, || real(stream)));
    /// libc's only flushes the streams of this process, and takes their buffers away. Unlike `fflush`, it waits for no reader's lock.
    fn [fcloseall]() -> c_int => {
        let (all, close_own) = (std::ptr::null_mut(), || streams::libcs_fcloseall()());
        if in_program() { output::with_owed(all, streams::flush(all, close_own)) } else { close_own() }
    };
    fn [fclose](stream: Stream) -> c_int as real => {
        if streams::is_foreign(stream) {
            // Only its owner knows whether this ends a pipe, or gives up a lock.
            crate::synchronisation::publish_in_passing();
            record_locks::before_close(libc::fileno(stream));
        } else if kernel_locks::order_memory() {
            kernel_locks::before_close(privately(|| libc::fileno(stream)));
        }
        results::closing(stream, || output::with_owed(stream, streams::close(stream, false, || real(stream))))
    };
    fn [pclose](stream: Stream) -> c_int as real => {
        let is_foreign = streams::is_foreign(stream);
        let status = streams::close(stream, true, || real(stream));
        if is_foreign {
            // A deputy has waited for the child, which may have written to a mapped file.
            crate::services::mappings::outsiders::after_wait();
        }
        unlisted_children::remove();
        status
    };

    fn [setvbuf](stream: Stream, buffer: *mut c_char, mode: c_int, size: usize) -> c_int as real => {
        if streams::is_foreign(stream) {
            streams::set_buffering(stream, mode, (!buffer.is_null()).then_some(size))
        } else if is_shared(buffer.addr()) {
            streams::set_own_buffer(stream, mode, Some(size))
        } else {
            real(stream, buffer, mode, size)
        }
    };
    fn [setbuffer](stream: Stream, buffer: *mut c_char, size: usize)
        => _ = setvbuf(stream, buffer, if buffer.is_null() { libc::_IONBF } else { libc::_IOFBF }, size);
    fn [setlinebuf](stream: Stream) => _ = setvbuf(stream, std::ptr::null_mut(), libc::_IOLBF, 0);
    fn [setbuf](stream: Stream, buffer: *mut c_char) => setbuffer(stream, buffer, libc::BUFSIZ as usize);
}

/// Run by the loader. A worker's output is a socket, so libc cannot see that a person is watching it.
#[used]
#[unsafe(link_section = ".init_array")]
static BUFFER_BY_LINES: Constructor = {
    // This comes before libc's own constructor, so `getenv` would find nothing.
    unsafe extern "C" fn buffer_by_lines(_: c_int, _: Strings, environment: Strings) {
        // SAFETY: the loader passes a list of strings, no other thread runs yet, and libc's streams are static.
        unsafe {
            if strings(environment.cast()).any(|entry| entry == c"LOCKCLOCK_TERMINAL=1") {
                setvbuf(stdout, std::ptr::null_mut(), libc::_IOLBF, 0);
            }
        }
    }
    buffer_by_lines
};
