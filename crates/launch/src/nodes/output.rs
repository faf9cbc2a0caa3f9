//! Gathers the output of a machine's workers into whole lines.
//!
//! All of them write to one socket. That keeps the order of their writes, which a pipe for each would
//! lose, and the kernel says which process wrote each piece. Where that does not matter, they have [`pipes`](super::pipes).

use crate::shape::Shape;
use lockclock_protocol::WorkerId;
use rustix::io::Errno;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg, sockopt};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap};
use std::io::{self, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Condvar, Mutex};
use std::thread::JoinHandle;
use std::time::Duration;

/// The most that is read at once.
pub(super) const CHUNK_BYTES: usize = 256 << 10;
/// The longest line that is kept whole. A longer one is passed on in pieces.
const MAX_LINE: usize = 16 << 20;
/// How often a gatherer looks whether it has been relieved.
pub(super) const RELIEF_POLL: Duration = Duration::from_millis(250);
/// How long a tag waits for the news of a worker's start, which its first line can overtake.
const TAG_PATIENCE: Duration = Duration::from_millis(500);

/// Standard output or standard error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stream {
    Out,
    Err,
}

/// How output is treated.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Style {
    /// Keep an unfinished line back. A threads program's runtime does that itself, in a better order.
    pub whole_lines: bool,
    /// Start each line with its worker's number.
    pub tagged: bool,
    /// Both streams end in one place, so their order matters: treat them as one.
    pub merged: bool,
    /// A carriage return ends a line too, as a progress bar's. In data, it may be the first half of a line's end.
    pub redraws: bool,
    /// The streams are pipes, and not sockets. Lines are then neither kept whole nor tagged.
    pub is_piped: bool,
    /// Standard output is to stay a file, like this one.
    pub file: Option<Shape>,
    /// So is standard error.
    pub errors_are_file: bool,
}

/// Which worker each process is. A process that is none, such as a worker's child, has no tag.
#[derive(Default)]
pub struct Tags {
    workers: Mutex<HashMap<u32, Option<WorkerId>>>,
    added: Condvar,
}

impl Tags {
    pub fn add(&self, pid: u32, worker: Option<WorkerId>) {
        self.workers.lock().expect("a panic aborts").insert(pid, worker);
        self.added.notify_all();
    }

    fn of(&self, pid: u32) -> String {
        let workers = self.workers.lock().expect("a panic aborts");
        let waited = self.added.wait_timeout_while(workers, TAG_PATIENCE, |known| !known.contains_key(&pid));
        let worker = *waited.expect("a panic aborts").0.entry(pid).or_default();
        worker.map(|WorkerId(id)| format!("[{id}] ")).unwrap_or_default()
    }
}

/// The thread that reads one socket or pipe.
pub struct Gatherer {
    pub thread: JoinHandle<OwnedFd>,
    is_relieved: Arc<AtomicBool>,
}

impl Gatherer {
    pub(super) fn start(work: impl FnOnce(&AtomicBool) -> OwnedFd + Send + 'static) -> io::Result<Self> {
        let is_relieved = Arc::<AtomicBool>::default();
        let leaves = is_relieved.clone();
        Ok(Self { thread: lockclock_sys::tasks::spawn("output", move || work(&leaves))?, is_relieved })
    }

    /// Has it show all that has been written so far, and gives its end for someone else to read on.
    pub fn relieve(self) -> OwnedFd {
        self.is_relieved.store(true, Relaxed);
        self.thread.join().expect("a panic aborts")
    }
}

/// Makes a socket for processes to write to, and a thread that hands their lines to `sink`.
/// The thread ends when the last copy of the socket is closed. When this process writes a byte there itself, all that
/// came before is handed on, and then `flushed` is called.
pub fn gather(
    style: Style,
    tags: Arc<Tags>,
    sink: impl Fn(&[u8]) + Send + 'static,
    flushed: impl Fn() + Send + 'static,
) -> io::Result<(UnixStream, Gatherer)> {
    let (reader, writer) = UnixStream::pair()?;
    sockopt::set_socket_passcred(&reader, true)?;
    reader.set_read_timeout(Some(RELIEF_POLL))?;
    let gatherer = Gatherer::start(move |leaves| {
        let mut lines = Lines { style, tags, unfinished: BTreeMap::new() };
        let mut buffer = vec![0; CHUNK_BYTES];
        let mut left = None;
        while let Some((pid, count)) = receive(&reader, &mut buffer, leaves, &mut left) {
            if pid == std::process::id() {
                sink(&lines.finish());
                flushed();
            } else {
                sink(&lines.take(pid, &buffer[..count]));
            }
        }
        sink(&lines.finish());
        reader.set_read_timeout(None).expect("it is a socket, and was given one before");
        reader.into()
    })?;
    Ok((writer, gatherer))
}

/// The next bytes that one process wrote: who, and how many. Once it is relieved, it counts down what was `left` then.
fn receive(
    reader: &UnixStream,
    buffer: &mut [u8],
    is_relieved: &AtomicBool,
    left: &mut Option<u64>,
) -> Option<(u32, usize)> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmCredentials(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let count = loop {
        let waiting = || rustix::io::ioctl_fionread(reader).expect("it is a socket");
        if is_relieved.load(Relaxed) && *left.get_or_insert_with(waiting) == 0 {
            return None;
        }
        match recvmsg(reader, &mut [IoSliceMut::new(buffer)], &mut control, RecvFlags::CMSG_CLOEXEC) {
            Err(Errno::INTR | Errno::AGAIN) => {}
            outcome => break outcome.ok().filter(|message| message.bytes > 0)?.bytes,
        }
    };
    *left = left.map(|it| it.saturating_sub(count as u64));
    let pid = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmCredentials(writer) => Some(writer.pid.as_raw_pid() as u32),
        _ => None,
    });
    Some((pid.unwrap_or(0), count))
}

struct Lines {
    style: Style,
    tags: Arc<Tags>,
    unfinished: BTreeMap<u32, Vec<u8>>,
}

impl Lines {
    /// Takes what a process wrote, and gives what may be shown now.
    fn take(&mut self, pid: u32, bytes: &[u8]) -> Vec<u8> {
        let mut text = self.unfinished.remove(&pid).unwrap_or_default();
        let is_end = |&byte: &u8| byte == b'\n' || byte == b'\r' && self.style.redraws;
        let end = bytes.iter().rposition(is_end).map_or(0, |last| text.len() + last + 1);
        text.extend_from_slice(bytes);
        let keep_back = self.style.whole_lines || self.style.tagged;
        if keep_back && (1..MAX_LINE).contains(&(text.len() - end)) {
            let rest = if end == 0 { std::mem::take(&mut text) } else { text.split_off(end) };
            self.unfinished.insert(pid, rest);
        }
        self.tagged(pid, text)
    }

    /// The lines that were never finished, kept apart by newlines.
    fn finish(&mut self) -> Vec<u8> {
        let unfinished = std::mem::take(&mut self.unfinished);
        unfinished.into_iter().map(|(pid, text)| self.tagged(pid, text)).collect::<Vec<_>>().join(&b'\n')
    }

    fn tagged(&self, pid: u32, text: Vec<u8>) -> Vec<u8> {
        if !self.style.tagged {
            return text;
        }
        let tag = self.tags.of(pid);
        let lines = text.split_inclusive(|&byte| byte == b'\n');
        lines.flat_map(|line| [tag.as_bytes(), line]).flatten().copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_that_fills_the_buffer_is_not_kept_back() {
        let mut lines = Lines { style: Style::default(), tags: Arc::default(), unfinished: BTreeMap::new() };
        assert_eq!(lines.take(10, &vec![b'a'; CHUNK_BYTES]).len(), CHUNK_BYTES);
    }

    #[test]
    fn a_carriage_return_ends_a_line_only_where_that_is_redrawn() {
        for (redraws, expected) in [(false, "2\r\n1\r\n"), (true, "1\r2\r\n\n")] {
            let style = Style { whole_lines: true, redraws, ..Style::default() };
            let mut lines = Lines { style, tags: Arc::default(), unfinished: BTreeMap::new() };
            let pieces = [(10, "1\r"), (11, "2\r\n"), (10, "\n")];
            let shown = pieces.map(|(pid, text)| lines.take(pid, text.as_bytes())).concat();
            assert_eq!(shown, expected.as_bytes());
        }
    }

    #[test]
    fn pieces_of_lines_are_joined_and_tagged() {
        let style = Style { whole_lines: true, tagged: true, ..Style::default() };
        let mut lines = Lines { style, tags: Arc::default(), unfinished: BTreeMap::new() };
        lines.tags.add(10, Some(WorkerId(0)));
        lines.tags.add(11, Some(WorkerId(1)));
        let pieces = [(10, "one "), (11, "un\ndeux"), (10, "two\nthree\nfour"), (11, " trois")];
        let mut shown: Vec<u8> =
            pieces.iter().flat_map(|(pid, text)| lines.take(*pid, text.as_bytes())).collect();
        shown.extend(lines.finish());
        assert_eq!(
            String::from_utf8(shown).unwrap(),
            "[1] un\n[0] one two\n[0] three\n[0] four\n[1] deux trois"
        );
    }
}
