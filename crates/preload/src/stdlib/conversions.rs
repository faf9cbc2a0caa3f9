//! An `iconv_t` works from any thread. It has a state, such as whether a byte order mark has been written, so it stays in the process
//! that opened it, and other threads' conversions are RPCs.

use crate::base::context::{ProcessWide, in_program, is_child};
use crate::base::errors::last_error;
use crate::base::interposers::interposers;
use crate::base::layout::{self, Arena};
use crate::base::{arenas, stop};
use crate::{heap, remote};
use libc::{c_char, c_int};
use lockclock::interpose::fail;
use lockclock::next;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::collections::BTreeSet;
use std::ptr::null_mut;

type Cursor = *mut *mut u8;

/// The most that one RPC carries each way.
const PIECE_BYTES: usize = 1 << 20;
const FAILED: usize = usize::MAX;

/// Those that this process has open. Its arena may have been another thread's before.
static OPEN: ProcessWide<BTreeSet<usize>> = ProcessWide::new(BTreeSet::new());

#[derive(Serialize, Deserialize)]
struct Converted {
    used: usize,
    output: ByteBuf,
    /// How many characters were changed for good, or `errno`.
    result: Result<usize, c_int>,
}

fn is_foreign(converter: usize) -> bool {
    matches!(layout::arena_use(converter), Some(Arena::Libc))
        && in_program()
        && !arenas::own().libc_area().contains(&converter)
}

/// For a deputy. With no input it resets the state, and with no room it writes nothing for that.
fn convert_here((converter, mut input, room): (usize, Option<ByteBuf>, Option<usize>)) -> Option<Converted> {
    OPEN.with(|open| open.contains(&converter)).then_some(())?;
    let (length, mut output) = (input.as_ref().map_or(0, |it| it.len()), vec![0; room.unwrap_or(0)]);
    let (mut from, mut left) = (input.as_mut().map_or(null_mut(), |it| it.as_mut_ptr()), length);
    let (mut to, mut free) = (room.map_or(null_mut(), |_| output.as_mut_ptr()), output.len());
    let real = next!(fn iconv(usize, Cursor, *mut usize, Cursor, *mut usize) -> usize);
    // SAFETY: it is open, and both buffers have those lengths.
    let result = unsafe { real(converter, &mut from, &mut left, &mut to, &mut free) };
    let result = if result == FAILED { Err(last_error()) } else { Ok(result) };
    output.truncate(output.len() - free);
    Some(Converted { used: length - left, output: output.into(), result })
}

fn close_here(converter: usize) -> c_int {
    if !OPEN.with(|open| open.remove(&converter)) {
        return 0;
    }
    // SAFETY: it was open, and the program has done with it.
    unsafe { next!(fn iconv_close(usize) -> c_int)(converter) }
}

/// # Safety
/// As for `iconv`.
unsafe fn convert_there(
    converter: usize,
    from: Cursor,
    left: *mut usize,
    to: Cursor,
    free: *mut usize,
) -> usize {
    let mut changed = 0;
    // SAFETY: the caller's promise.
    unsafe {
        let [has_input, has_room] = [from, to].map(|cursor| !cursor.is_null() && !(*cursor).is_null());
        loop {
            let input =
                has_input.then(|| std::slice::from_raw_parts(*from, PIECE_BYTES.min(*left)).to_vec().into());
            let (is_all_input, is_all_room) =
                (!has_input || *left <= PIECE_BYTES, !has_room || *free <= PIECE_BYTES);
            let request = (converter, input, has_room.then(|| PIECE_BYTES.min(*free)));
            let Some(Converted { used, output, result }) =
                remote::ask(arenas::tenant_at(converter), convert_here, request).flatten()
            else {
                stop(format_args!("used an iconv_t whose thread has ended; open it in a thread that stays"));
            };
            if has_input {
                (*from, *left) = ((*from).add(used), *left - used);
            }
            if has_room {
                (*to).copy_from_nonoverlapping(output.as_ptr(), output.len());
                (*to, *free) = ((*to).add(output.len()), *free - output.len());
            }
            match result {
                Ok(count) if is_all_input => return changed + count,
                Ok(count) => changed += count,
                Err(libc::EINVAL) if !is_all_input => {}
                Err(libc::E2BIG) if !is_all_room => {}
                Err(error) => return fail(error) as usize,
            }
        }
    }
}

interposers! {
    fn [iconv_open](to: *const c_char, from: *const c_char) -> usize as real where in_program() && !is_child() => {
        let converter = real(to, from);
        if converter != FAILED {
            heap::wrappers::bind_converters();
        }
        OPEN.with(move |open| open.extend((converter != FAILED).then_some(converter)));
        converter
    };
    fn [iconv](converter: usize, from: Cursor, left: *mut usize, to: Cursor, free: *mut usize) -> usize where is_foreign(converter)
        => convert_there(converter, from, left, to, free);
    /// If its thread has ended, it has gone with that process.
    fn [iconv_close](converter: usize) -> c_int as real where in_program() && !is_child() => {
        if is_foreign(converter) {
            return remote::ask(arenas::tenant_at(converter), close_here, converter).unwrap_or(0);
        }
        OPEN.with(move |open| open.remove(&converter));
        real(converter)
    };
}
