//! A program that has gone back keeps the process id that it had asked for. Unless the kernel has let its new process have that id
//! again, only the program's own calls can be turned to the real one. A child would find no such process, or a stranger. So the job
//! stops before it gives a child that number: in an argument, a variable that the program has set, or a pid file that those name.
//!
//! Nothing here allocates, since a child of `fork` uses it.

use crate::base::program::first_environment;
use crate::base::signals::{HAS_FORMER_ID, mains_process, rank_has_moved};
use crate::base::stop;
use libc::pid_t;
use lockclock::runtime;
use rustix::fs::{FileType, Mode, OFlags};
use std::ffi::CStr;

/// What parts the words of a shell's command, and an option or a variable from its values.
const SEPARATORS: &[u8] = b" \t\n'\"`=,;|&<>()";
/// More than an id and the end of its line.
const MAX_PID_FILE: usize = 16;
/// rustix would allocate for a longer name.
const MAX_NAME: usize = 255;

/// Whether a child with these arguments and variables would be given the id.
pub fn is_among<'a>(texts: impl Iterator<Item = &'a CStr>) -> bool {
    let id = mains_process();
    let has_id = |text: &&CStr| words(text).any(|word| names_process(word, id) || is_pid_file(word, id));
    (HAS_FORMER_ID.get() || rank_has_moved())
        && texts.filter(has_id).any(|text| first_environment().all(|inherited| inherited != text))
}

/// Stops the job if so.
pub fn keep_from_child<'a>(texts: impl Iterator<Item = &'a CStr>) {
    if (HAS_FORMER_ID.get() || rank_has_moved()) && runtime::on_private_stack(move || is_among(texts)) {
        refuse();
    }
}

pub fn refuse() -> ! {
    stop(format_args!(
        "was about to give another program the number {}, which was the program's process id until the job went back. Only a \
         job with CAP_CHECKPOINT_RESTORE gets that id again; have the child use its parent's id, as by $PPID",
        mains_process()
    ))
}

fn words(text: &CStr) -> impl Iterator<Item = &[u8]> {
    text.to_bytes().split(|byte| SEPARATORS.contains(byte))
}

fn is_number(digits: &[u8], id: pid_t) -> bool {
    !digits.starts_with(b"0") && str::from_utf8(digits).is_ok_and(|it| it.parse() == Ok(id))
}

/// A file that is named after the id is still there, so that does not count.
fn names_process(word: &[u8], id: pid_t) -> bool {
    match word.strip_prefix(b"/proc/") {
        Some(entry) => entry.split(|&byte| byte == b'/').next().is_some_and(|it| is_number(it, id)),
        None => [&b""[..], b"-", b"-p", b"-P"]
            .iter()
            .filter_map(|it| word.strip_prefix(*it))
            .any(|it| is_number(it, id)),
    }
}

fn is_pid_file(name: &[u8], id: pid_t) -> bool {
    let is_short_file = |it: rustix::fs::Stat| {
        FileType::from_raw_mode(it.st_mode).is_file() && (1..MAX_PID_FILE).contains(&(it.st_size as usize))
    };
    if name.len() > MAX_NAME || !rustix::fs::stat(name).is_ok_and(is_short_file) {
        return false;
    }
    let Ok(file) = rustix::fs::open(name, OFlags::CLOEXEC, Mode::empty()) else { return false };
    let mut bytes = [b' '; MAX_PID_FILE];
    let _ = rustix::io::read(&file, &mut bytes);
    super::close_untrapped(file);
    is_number(bytes.trim_ascii(), id)
}
