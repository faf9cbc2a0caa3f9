//! Writes to a file that the runtime has made for this thread where no trap sees them: its prints to a redirected output, and
//! what a deputy has flushed of another thread's stream.
//!
//! Some are made where no lock can be taken. So they are only noted at first, and mappings catch up when the program's call is
//! about to return, or at the latest before the thread synchronises.

use super::contents::Writer;
use super::publish_quietly;
use super::windows::for_each;
use crate::base::context::{Flag, ProcessWide, in_program};
use crate::base::halting::IS_HALTED;
use crate::remote::mapped::{Written, seems_mapped};
use lockclock::runtime;
use std::ops::Range;

/// With this many noted, a further one widens the last of its file.
const MAX_WRITES: usize = 256;

static WRITES: ProcessWide<Vec<Written>> = ProcessWide::new(Vec::new());
static ARE_ANY: Flag = Flag::new();

/// Touches no shared memory.
pub fn note(inode: u64, offsets: Range<u64>) {
    WRITES.with(|writes| {
        let is_full = writes.len() >= MAX_WRITES;
        match writes.iter_mut().rfind(|it| it.inode == inode).map(|it| &mut it.offsets) {
            Some(last) if is_full || last.start <= offsets.end && offsets.start <= last.end => {
                *last = last.start.min(offsets.start)..last.end.max(offsets.end);
            }
            _ => writes.push(Written { inode, offsets }),
        }
        ARE_ANY.set(true);
    });
}

/// Has mappings show those writes, unless the thread is at a place where it may be unable to take a lock.
pub fn show() {
    if !ARE_ANY.get() || !in_program() || runtime::in_handler() || runtime::is_in_call() || IS_HALTED.get() {
        return;
    }
    ARE_ANY.set(false);
    for Written { inode, offsets } in WRITES.with(std::mem::take) {
        if seems_mapped(inode) {
            for_each(
                |mapped| mapped.file.inode == inode,
                |window| window.locked(|it| it.catch_up(&offsets, Writer::Program(None))),
            );
            publish_quietly();
        }
    }
}
