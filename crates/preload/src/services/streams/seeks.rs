//! Seeking in another thread's stream, and in the standard ones.
//!
//! A seek is made in the real stream, as the program made it. But the job's output may reach its file through a socket, and its input may come
//! through a pipe. A seek in those fails, and since programs seldom check that, it stops the job.

use super::functions::visit;
use super::visit::Operation;
use super::{is_foreign, standard_input};
use crate::base::context::{MAIN, in_program};
use crate::base::interposers::interposers;
use crate::base::stop;
use crate::remote;
use crate::remote::descriptors::kind_of;
use libc::{FILE, SEEK_CUR, SEEK_END, SEEK_SET, STDIN_FILENO, STDOUT_FILENO, c_int, off_t};
use lockclock::interpose::fail;
use lockclock_sys::process::FILES_VARIABLE;
use rustix::fs::FileType;
use std::sync::OnceLock;

/// Whether the command's standard input and output are files.
static ARE_FILES: OnceLock<[bool; 2]> = OnceLock::new();

pub fn note_jobs_files() {
    let digits = std::env::var(FILES_VARIABLE).unwrap_or_default();
    ARE_FILES.get_or_init(|| ['0', '1'].map(|digit| digits.contains(digit)));
}

/// Whether this process's standard input or output is a pipe or a socket.
fn is_carried(descriptor: c_int) -> bool {
    matches!(kind_of(descriptor), Some(FileType::Fifo | FileType::Socket))
}

/// Stops the job if this descriptor could seek without lockclock, and cannot here.
fn refuse_if_carried(descriptor: c_int) {
    let is_file = ARE_FILES.get().and_then(|are_files| are_files.get(descriptor as usize)) == Some(&true);
    if !(is_file && remote::try_ask(MAIN, is_carried, descriptor) == Some(true)) {
        return;
    } else if descriptor == STDOUT_FILENO {
        stop(format_args!(
            "tried to seek in standard output, which reaches its file through a socket; open the file by name"
        ));
    }
    stop(format_args!(
        "tried to seek in standard input, which reaches it through a pipe; open the file by name"
    ));
}

/// To be told of each `lseek`. Libraries make some of their own, which may fail: to learn the position, to give back
/// input that they have read ahead, and to append.
pub fn before_seek(descriptor: c_int, offset: off_t, from: c_int) {
    let may_fail = match descriptor {
        STDIN_FILENO => from == SEEK_CUR && offset <= 0,
        STDOUT_FILENO => from != SEEK_SET && offset == 0,
        _ => true,
    };
    if !may_fail {
        refuse_if_carried(descriptor);
    }
}

interposers! {
    fn [fseeko, fseeko64, fseek](stream: *mut FILE, offset: off_t, from: c_int) -> c_int as real
        where in_program() => {
        if stream.addr() == standard_input() && (offset != 0 || [SEEK_SET, SEEK_END].contains(&from)) {
            refuse_if_carried(STDIN_FILENO);
        }
        if is_foreign(stream) { visit(stream, Operation::Seek(offset, from)).map_or_else(fail, |_| 0) } else { real(stream, offset, from) }
    };
    fn [ftello, ftello64, ftell](stream: *mut FILE) -> off_t where is_foreign(stream)
        => visit(stream, Operation::Tell).unwrap_or_else(|error| fail(error).into());
    fn [rewind](stream: *mut FILE) where is_foreign(stream) => {
        fseeko(stream, 0, SEEK_SET);
        libc::clearerr(stream);
    };
    /// An `fpos_t` begins with the offset.
    fn [fsetpos, fsetpos64](stream: *mut FILE, position: *const off_t) -> c_int where is_foreign(stream)
        => fseeko(stream, *position, SEEK_SET);
    fn [fgetpos, fgetpos64](stream: *mut FILE, position: *mut off_t) -> c_int where is_foreign(stream) => {
        *position = ftello(stream);
        (*position).min(0) as c_int
    };
}
