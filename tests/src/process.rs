//! Processes under test: their output, their end, and signals to them.

use rustix::event::{PollFd, PollFlags};
use rustix::process::Pid;
pub use rustix::process::Signal;
use std::fs::File;
use std::io::Read;
use std::os::fd::OwnedFd;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

/// How long anything may take before it counts as a hang. No test measures time with it.
const HANG: Duration = Duration::from_secs(300);
const SHOWN_BYTES: usize = 8000;
/// In a command or its errors, these show that a script or a program has injected a fault.
const SIGNS_OF_FAULTS: [&str; 7] = ["chaos", "kill", "SIG", "strace", "died", "dead", "lost"];

/// Polls until `probe` gives something, and panics with `what` if it never does.
#[track_caller]
pub fn eventually<T>(what: &str, probe: impl FnMut() -> Option<T>) -> T {
    poll(probe).unwrap_or_else(|| panic!("waited in vain for {what}"))
}

fn poll<T>(mut probe: impl FnMut() -> Option<T>) -> Option<T> {
    let start = Instant::now();
    loop {
        match probe() {
            None if start.elapsed() < HANG => thread::sleep(Duration::from_millis(20)),
            found => return found,
        }
    }
}

/// Signals one process, which may be gone already.
pub fn signal(pid: u32, signal: Signal) {
    crate::note_fault();
    let _ = rustix::process::kill_process(Pid::from_raw(pid as i32).unwrap(), signal);
}

/// Whether a process exists and is no zombie.
pub fn is_alive(pid: u32) -> bool {
    std::fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| !stat.contains(") Z "))
}

/// One output stream, read as it comes.
struct Capture {
    pipe: Arc<Pipe>,
    reader: JoinHandle<()>,
}

struct Pipe {
    end: File,
    taken: Mutex<Vec<u8>>,
}

impl Pipe {
    /// All that has been written so far, however far the reader's thread lags.
    fn bytes(&self) -> MutexGuard<'_, Vec<u8>> {
        let mut taken = self.taken.lock().unwrap();
        let waiting = rustix::io::ioctl_fionread(&self.end).unwrap();
        (&self.end).take(waiting).read_to_end(&mut taken).unwrap();
        taken
    }

    fn read_until_closed(&self) {
        let mut watch = [PollFd::new(&self.end, PollFlags::IN)];
        while !watch[0].revents().contains(PollFlags::HUP) {
            rustix::io::retry_on_intr(|| rustix::event::poll(&mut watch, None)).unwrap();
            drop(self.bytes());
        }
    }
}

impl Capture {
    fn of(stream: impl Into<OwnedFd>) -> Self {
        let pipe = Arc::new(Pipe { end: stream.into().into(), taken: Mutex::default() });
        let shared = pipe.clone();
        Self { pipe, reader: thread::spawn(move || shared.read_until_closed()) }
    }

    fn text(&self) -> String {
        String::from_utf8_lossy(&self.pipe.bytes()).into_owned()
    }

    /// As much of its end as a failed test shows.
    fn end(&self) -> String {
        let bytes = self.pipe.bytes();
        String::from_utf8_lossy(&bytes[bytes.len().saturating_sub(SHOWN_BYTES)..]).into_owned()
    }
}

/// A process that a test started. It is killed when dropped, and shows what it had printed if the test has failed.
pub struct Running {
    command: String,
    child: Child,
    stdout: Capture,
    stderr: Capture,
}

impl Running {
    /// Starts a command, and captures its output.
    pub fn start(command: &mut Command) -> Self {
        let spawned = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn();
        let mut child = spawned.unwrap_or_else(|error| panic!("{command:?}: {error}"));
        let stdout = Capture::of(child.stdout.take().unwrap());
        let stderr = Capture::of(child.stderr.take().unwrap());
        Self { command: format!("{command:?}"), child, stdout, stderr }
    }

    /// Its process id.
    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// What it has printed so far.
    pub fn stdout(&self) -> String {
        self.stdout.text()
    }

    /// What it has complained of so far.
    pub fn stderr(&self) -> String {
        self.stderr.text()
    }

    fn has_closed_output(&self) -> bool {
        self.stdout.reader.is_finished() && self.stderr.reader.is_finished()
    }

    /// As [`eventually`], for what only this process can bring about. It panics as soon as that has ended.
    #[track_caller]
    pub fn eventually<T>(&self, what: &str, mut probe: impl FnMut() -> Option<T>) -> T {
        let outcome = poll(|| {
            let has_ended = self.has_closed_output();
            probe().map(Some).or(has_ended.then_some(None))
        });
        match outcome {
            Some(Some(found)) => found,
            Some(None) => panic!("the process ended before {what}"),
            None => self.give_up(&format!("waited in vain for {what}")),
        }
    }

    #[track_caller]
    fn give_up(&self, complaint: &str) -> ! {
        panic!("{complaint}\n{}", crate::hangs::explain(self.pid()))
    }

    /// Waits until it has printed `text`.
    #[track_caller]
    pub fn await_output(&self, text: &str) {
        self.eventually(&format!("{text:?}"), || self.stdout().contains(text).then_some(()));
    }

    /// Waits until it has ended, and so has everything that shares its output.
    #[track_caller]
    pub fn finish(mut self) -> Finished {
        let status = poll(|| self.child.try_wait().unwrap().filter(|_| self.has_closed_output()));
        let Some(status) = status else { self.give_up("the process hangs") };
        let (stdout, stderr) = (self.stdout(), self.stderr());
        // Each plain build's job says the first, and any job that is slow enough may say the second.
        let is_expected = |line: &str| {
            crate::builds_are_plain() && line.contains("so the job is strict")
                || line.starts_with("lockclock: no checkpoint can be taken for now")
        };
        let stderr = stderr.split_inclusive('\n').filter(|line| !is_expected(line)).collect();
        Finished { status, stdout, stderr }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let said = self.command.clone() + &self.stderr.end();
        if SIGNS_OF_FAULTS.iter().any(|sign| said.contains(sign)) {
            crate::note_fault();
        }
        if thread::panicking() {
            let (status, stdout, stderr) = (self.child.try_wait(), self.stdout.end(), self.stderr.end());
            eprintln!("{}\nstatus: {status:?}\nstdout:\n{stdout}\nstderr:\n{stderr}", self.command);
        }
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// What a process left.
#[derive(Debug)]
pub struct Finished {
    /// How it ended.
    pub status: ExitStatus,
    /// Its standard output.
    pub stdout: String,
    /// Its standard error.
    pub stderr: String,
}

impl Finished {
    /// Asserts that it succeeded, and gives its standard output.
    #[track_caller]
    pub fn success(self) -> String {
        assert!(self.status.success(), "{}\n{}\n{}", self.status, self.stdout, self.stderr);
        self.stdout
    }

    /// Asserts that it failed, and gives its standard error.
    #[track_caller]
    pub fn failure(self) -> String {
        assert!(!self.status.success(), "it succeeded:\n{}\n{}", self.stdout, self.stderr);
        self.stderr
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Write;

    #[test]
    fn a_capture_has_whatever_was_written_before_it_is_asked() {
        let (reader, mut writer) = std::io::pipe().unwrap();
        let capture = Capture::of(reader);
        for count in 1..=1000 {
            writer.write_all(b"x").unwrap();
            assert_eq!(capture.text().len(), count);
        }
        writer.write_all(&vec![b'y'; 1 << 20]).unwrap();
        assert!(!capture.reader.is_finished());
        drop(writer);
        eventually("its end", || capture.reader.is_finished().then_some(()));
        assert_eq!(capture.text().len(), 1000 + (1 << 20));
    }
}
