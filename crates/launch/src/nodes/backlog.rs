//! The output of a job that has named no mode, whose program may be far ahead of the reader.
//!
//! That program must be able to answer a signal and end, as it could natively, though the reader takes nothing. So what the reader
//! has not taken by then is kept for the next write, or left with a process that outlives the command.

use super::console::{Cut, write_output_in_steps};
use super::leftovers::leave_to_copy;
use crate::signals;
use crate::terminal::say;
use lockclock_sys::descriptor::is_output_full;
use rustix::fs::{MemfdFlags, memfd_create};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Mutex;

/// Beyond this, the reader is waited for before each write. It is several times what a job holds back.
const MOST_UNWAITED_BYTES: usize = 256 << 20;

/// It grows only once the reader has been waited for in vain, and while the program may be answering.
static BACKLOG: Mutex<Vec<u8>> = Mutex::new(Vec::new());

/// As [`write_output_in_steps`], but it never stalls.
pub fn write_or_keep(bytes: &[u8], note: impl Fn(usize)) -> Result<(), Cut> {
    let mut backlog = BACKLOG.lock().expect("a panic aborts");
    let kept = backlog.len();
    backlog.extend_from_slice(bytes);
    // What the program has printed comes in many writes, and a wait for each would add up to hours.
    if (1..MOST_UNWAITED_BYTES).contains(&kept) && is_output_full() && signals::is_asked_to_end() {
        return Ok(());
    }
    match write_output_in_steps(&backlog, |count| note(count.saturating_sub(kept)), signals::is_asked_to_end)
    {
        Err(Cut::Stalled(count)) => _ = backlog.drain(..count),
        outcome => {
            *backlog = Vec::new();
            outcome?
        }
    }
    Ok(())
}

/// To be called as the command ends.
pub fn leave() -> io::Result<()> {
    // A write that is still under way is of a job that has been interrupted.
    let Ok(backlog) = BACKLOG.try_lock() else { return Ok(()) };
    let Err(Cut::Stalled(count)) = write_output_in_steps(&backlog, drop, || true) else { return Ok(()) };
    say(format_args!(
        "the program has ended, and the reader of its output takes nothing; the last {} bytes follow when it does",
        backlog.len() - count
    ));
    let file = File::from(memfd_create("output", MemfdFlags::CLOEXEC)?);
    file.write_all_at(&backlog[count..], 0)?;
    leave_to_copy(file)
}
