//! Nodes on other machines, each machine's behind one ssh connection to a relay.

use super::local::raise_descriptor_limit;
pub use super::logins::PATIENCE;
use super::logins::{self, Login, SHELL_VARIABLE, shell};
use super::output::Style;
use super::relay::{Down, GREETING, Input, Start, Up};
use super::sink::Sink;
use super::{Here, Nodes};
use crate::event::{Event, News};
use crate::setting::Setting;
use crate::stdin::{self, Appetite};
use crate::stopwatch::Stopwatch;
use crate::surroundings::Surroundings;
use crate::threads;
use anyhow::Context;
use lockclock_node::control::{self, Order};
use lockclock_node::version::Version;
use lockclock_protocol::Slot;
use lockclock_sys::descendants::children;
use rustix::process::{Pid, Signal, getsid, set_parent_process_death_signal};
use serde::de::DeserializeOwned;
use serde_bytes::ByteBuf;
use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStderr, ChildStdout, Stdio};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::sync::{Arc, LazyLock};
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{env, fs};
use tracing::debug;

/// No prompts, which 256 connections cannot share, and no endless wait for a machine that is gone. A connection ends with
/// its job, so no other session may travel through it. It can still travel through one that the user has opened.
const SSH_OPTIONS: [&str; 4] = ["-T", "-oBatchMode=yes", "-oConnectTimeout=10", "-oControlMaster=no"];
/// How often ssh asks a silent machine whether it is there.
const PROBE_GAP_S: u64 = 15;
/// By so much a connection outlasts the failure timeout, since TCP is slow to find that a long cut has healed.
const CUT_MARGIN: Duration = Duration::from_secs(30);
/// Messages waiting for one machine. Beyond that, orders to it are dropped.
const MAX_QUEUED: usize = 4096;
/// The most input that is on its way at once.
const INPUT_BYTES: usize = 1 << 20;
/// How long a relay that shows no more output has to close by itself, if the job's status does not depend on that.
const CLOSING_PATIENCE: Duration = Duration::from_secs(2);

/// How long either end of a connection waits for the other, in a job with this failure timeout.
pub fn patience(timeout: Duration) -> Duration {
    timeout + CUT_MARGIN
}

/// Runs this executable, by the same path, with this subcommand on `host`. Its three streams are pipes.
/// The connection outlasts a cut as long as `patience`.
pub fn start(host: &str, subcommand: &str, patience: Duration) -> anyhow::Result<Child> {
    start_with(host, subcommand, patience, libc::SIG_DFL)
}

/// The same, for a job that has something left to do when every process is sent SIGTERM.
pub fn start_outliving_sigterm(host: &str, subcommand: &str, patience: Duration) -> anyhow::Result<Child> {
    start_with(host, subcommand, patience, libc::SIG_IGN)
}

/// This executable's, as it was at the first login. Linux gives another once the file has been replaced, even by the same bytes.
fn own_path() -> anyhow::Result<&'static Path> {
    static PATH: LazyLock<io::Result<PathBuf>> = LazyLock::new(env::current_exe);
    PATH.as_deref().context("cannot find this command's own file")
}

fn start_with(
    host: &str,
    subcommand: &str,
    patience: Duration,
    on_sigterm: libc::sighandler_t,
) -> anyhow::Result<Child> {
    anyhow::ensure!(!host.starts_with('-'), "{host} is no host name");
    let mut command = shell();
    let probes = patience.as_secs().div_ceil(PROBE_GAP_S).min(i32::MAX as u64);
    command.args(SSH_OPTIONS);
    command.args([format!("-oServerAliveInterval={PROBE_GAP_S}"), format!("-oServerAliveCountMax={probes}")]);
    let version = OsString::from(format!("--started-by={}", Version::own()));
    command.args([host, "exec"]).args([own_path()?.as_os_str(), &version].map(quoted)).arg(subcommand);
    // In a group of its own, Ctrl-C does not cut it before the far end has been told. It may outlive
    // this process, to bring the output of children. Otherwise the far end leaves when its input ends, and ssh with it.
    command.process_group(0).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    // SAFETY: between fork and exec it only makes system calls, and installs no handler.
    unsafe {
        command.pre_exec(move || {
            libc::signal(libc::SIGTERM, on_sigterm);
            Ok(set_parent_process_death_signal(Some(Signal::CONT))?)
        })
    };
    debug!(?command, "connecting");
    command.spawn().with_context(|| format!("cannot run ssh; install it, or set {SHELL_VARIABLE}"))
}

/// The connections that ssh has left to this process, in sessions of their own. With `ControlPersist` that to a jump host
/// becomes one, since it does not get [`SSH_OPTIONS`]. Other sessions of the user's may travel through it.
pub fn masters_in_background() -> Vec<Pid> {
    let is_ssh = |child: &Pid| fs::read(format!("/proc/{child}/comm")).is_ok_and(|name| name == b"ssh\n");
    children().into_iter().filter(|&child| getsid(Some(child)) != getsid(None)).filter(is_ssh).collect()
}

/// At the far end: refuses to serve a launcher of another build, whose messages could mean anything.
pub fn check_version(launcher: &str) -> anyhow::Result<()> {
    let own = Version::own().to_string();
    anyhow::ensure!(
        launcher == own,
        "different builds of lockclock: that machine has {own}, and this one {launcher}; install one build on every machine"
    );
    Ok(())
}

/// What the far end says, from its greeting on. Nothing is read ahead, so another process can read on after any message.
pub fn messages<M: DeserializeOwned>(mut stdout: impl Read) -> impl Iterator<Item = M> {
    BufReader::with_capacity(1, &mut stdout)
        .split(b'\n')
        .map_while(Result::ok)
        .find(|line| line.ends_with(GREETING.trim_end().as_bytes()));
    std::iter::from_fn(move || control::receive(&mut stdout))
}

/// A word as any login shell must be given it. Within quotes, fish gives a meaning to `\`, and tcsh to `!`.
fn quoted(word: &OsStr) -> OsString {
    let quote = |&byte: &u8| match byte {
        b'\'' | b'\\' | b'!' => vec![b'\'', b'\\', byte, b'\''],
        _ => vec![byte],
    };
    let middle = word.as_bytes().iter().flat_map(quote);
    OsString::from_vec([b'\''].into_iter().chain(middle).chain([b'\'']).collect())
}

/// What to say of a host from which nothing has come within [`PATIENCE`].
pub fn no_answer(host: &str) -> String {
    format!("host {host} does not answer; check that `ssh {host} true` works without a prompt")
}

/// Why nothing could be run over ssh, from the last line that it wrote, and what to do.
pub fn explain(host: &str, complaints: &str) -> String {
    let last = complaints.lines().rfind(|line| !line.trim().is_empty()).unwrap_or("no answer").trim();
    let command = own_path().unwrap_or(Path::new("lockclock")).display().to_string();
    match last.strip_prefix("lockclock: ") {
        Some(own) => own.into(),
        None if last.contains(&command) => {
            format!("{command} is missing; install it at that path on every machine")
        }
        None => format!("ssh failed ({last}); check that `ssh {host} true` works without a prompt"),
    }
}

struct Connection {
    ssh: Child,
    /// `None` closes the connection.
    outbox: SyncSender<Option<Down>>,
    reader: JoinHandle<Option<ChildStdout>>,
    /// Whether the relay has said that all its output has been sent.
    is_closed: Arc<AtomicBool>,
}

/// The nodes of every machine.
pub struct Remote {
    connections: Vec<Connection>,
    nodes_per_host: u16,
    patience: Duration,
    audience: Arc<Here>,
    /// Then the first machine closes by itself, since a child may need more of the input.
    spares_children: bool,
}

impl Remote {
    /// Connects to all machines.
    pub(super) fn start(
        setting: &Setting,
        environment: Vec<(OsString, OsString)>,
        style: Style,
        audience: Arc<Here>,
    ) -> anyhow::Result<Self> {
        raise_descriptor_limit();
        let (nodes_per_host, patience) = (setting.job.nodes_per_host, patience(setting.job.failure_timeout));
        let mut remote =
            Self { connections: Vec::new(), nodes_per_host, patience, audience, spares_children: false };
        let (surroundings, has_readable_input) = (Surroundings::own(environment)?, stdin::is_readable());
        let (input_taken, may_send_input) = mpsc::channel();
        logins::expect(&Vec::from_iter(setting.cluster.hosts.iter().map(|it| &*it.name)));
        for (machine, host) in (0..).zip(&setting.cluster.hosts) {
            let login = logins::begin(machine, &host.name);
            let mut ssh = start(&host.name, "relay", patience)?;
            let pipes = ssh.stdin.take().zip(ssh.stdout.take()).zip(ssh.stderr.take());
            let ((mut stdin, stdout), stderr) = pipes.expect("all three are pipes");
            let slots = setting.slots_of(machine);
            let (outbox, queued) = mpsc::sync_channel(MAX_QUEUED);
            let start = Start {
                name: setting.name.clone(),
                slots: slots.clone(),
                program: setting.program.clone(),
                style: style.clone(),
                surroundings: surroundings.clone(),
                has_readable_input,
                has_null_input: stdin::is_null(),
                patience,
            };
            outbox.send(Some(Down::Start(Box::new(start)))).expect("its receiver is here");
            threads::spawn(move || {
                queued.iter().map_while(|down| down).try_for_each(|down| control::send(&mut stdin, &down))
            });
            let is_closed = Arc::<AtomicBool>::default();
            let listener = Listener {
                host: host.name.clone(),
                slots,
                audience: remote.audience.clone(),
                input_taken: input_taken.clone(),
                outbox: outbox.clone(),
                is_closed: is_closed.clone(),
            };
            let reader = threads::spawn(move || listener.listen(stdout, stderr, login));
            remote.connections.push(Connection { ssh, outbox, reader, is_closed });
        }
        if has_readable_input {
            let first = remote.connections[0].outbox.clone();
            threads::spawn(move || forward_input(&first, &may_send_input));
        }
        Ok(remote)
    }

    /// Hangs up, which makes each relay kill what it started. Then waits for the streams of the `awaited` to end, for
    /// as long as output moves and `patience` more.
    fn hang_up(&self, awaited: impl Fn(u16) -> bool, patience: Duration) {
        let (mut waited, mut untold) =
            (Stopwatch::start(), Vec::from_iter(&self.connections[usize::from(self.spares_children)..]));
        loop {
            untold.retain(|it| matches!(it.outbox.try_send(None), Err(mpsc::TrySendError::Full(_))));
            let mut open = (0..).zip(&self.connections).filter(|(_, it)| !it.reader.is_finished());
            if !open.any(|(machine, _)| awaited(machine))
                || waited.elapsed().min(self.audience.console.idle()) >= patience
            {
                return;
            }
            thread::sleep(Duration::from_millis(5));
        }
    }
}

fn forward_input(to: &SyncSender<Option<Down>>, taken: &Receiver<()>) {
    let mut buffer = vec![0; INPUT_BYTES];
    loop {
        let input = match stdin::read(&mut buffer, Appetite::Sparing) {
            Ok(0) => Input::End,
            Ok(count) => Input::Piece(ByteBuf::from(&buffer[..count])),
            Err(error) => Input::Failure(format!("cannot read standard input: {error}")),
        };
        if to.send(Some(Down::Input(input))).is_err() || taken.recv().is_err() {
            return;
        }
    }
}

/// Hears one relay out.
struct Listener {
    host: String,
    slots: Range<u16>,
    audience: Arc<Here>,
    input_taken: Sender<()>,
    outbox: SyncSender<Option<Down>>,
    is_closed: Arc<AtomicBool>,
}

impl Listener {
    /// Gives the connection, if the output of children follows on it.
    fn listen(
        self,
        mut stdout: ChildStdout,
        stderr: ChildStderr,
        login: Option<Login>,
    ) -> Option<ChildStdout> {
        let complaints = threads::spawn(|| io::read_to_string(stderr).unwrap_or_default());
        let (mut heard, mut left) = (false, None);
        let said = messages(&mut stdout);
        drop(login);
        for message in said {
            heard = true;
            match message {
                Up::News(slot, news) if self.slots.contains(&slot.0) => self.audience.hear(slot, news),
                Up::News(..) => break,
                Up::Output(stream, bytes) => self.audience.show(stream, &bytes),
                Up::Rewrite(rewrite) => self.audience.rewrite(rewrite),
                Up::InputTaken => drop(self.input_taken.send(())),
                Up::InputUsed(bytes) => stdin::note_used(bytes),
                Up::Left(farewell) => {
                    left = Some(farewell);
                    break;
                }
                Up::Stop(reason) => self.audience.tell(Event::Stop(reason)),
                Up::Query => self.ask(),
                // If the connection has been closed, nobody waits.
                Up::Mark => drop(self.outbox.send(Some(Down::Marked))),
                Up::Beat => {}
                Up::Closed => self.is_closed.store(true, Relaxed),
            }
        }
        let how = match heard {
            true => "lost its ssh connection".into(),
            false => format!(
                "could not be started: {}",
                explain(&self.host, &complaints.join().unwrap_or_default())
            ),
        };
        for slot in self.slots.map(Slot) {
            self.audience.tell(Event::Disconnected(slot));
            self.audience.hear(slot, News::Gone(how.clone()));
        }
        left.filter(|farewell| farewell.has_output).map(|_| stdout)
    }

    /// Asks the supervisor for a picture, as `status` would, and sends that to the relay.
    fn ask(&self) {
        let answer = UnixStream::pair().map(|(asker, answer)| {
            self.audience.tell(Event::Query(asker));
            answer
        });
        let outbox = self.outbox.clone();
        threads::spawn(move || {
            let mut json = Vec::new();
            // An asker that gets no picture, or part of one, takes the job not to be running.
            let _ = answer.and_then(|mut answer| answer.read_to_end(&mut json));
            outbox.send(Some(Down::Picture(json.into()))).is_ok()
        });
    }
}

impl Nodes for Remote {
    fn order(&mut self, slot: Slot, order: &Order) {
        let connection = &self.connections[usize::from(slot.0 / self.nodes_per_host)];
        let _ = connection.outbox.try_send(Some(Down::Order(slot, order.clone())));
    }

    fn spare_children(&mut self) {
        self.spares_children = true;
        // A relay with so full a queue is not listening, and its end is a failure anyway.
        self.connections
            .iter()
            .for_each(|connection| drop(connection.outbox.try_send(Some(Down::SpareChildren))));
    }

    fn tidy(&mut self) {
        for connection in self.connections.iter_mut().filter(|connection| connection.reader.is_finished()) {
            let _ = connection.ssh.try_wait();
        }
    }

    fn is_held_up(&self) -> bool {
        self.audience.console.idle().is_zero()
    }

    fn close(&mut self, lost: &BTreeSet<Slot>) -> Option<Slot> {
        let each = self.nodes_per_host;
        let living =
            |machine: u16| (machine * each..(machine + 1) * each).map(Slot).find(|it| !lost.contains(it));
        self.hang_up(|machine| living(machine).is_some(), self.patience);
        let unclosed = (0..).zip(&self.connections).filter(|(_, it)| !it.is_closed.load(Relaxed));
        unclosed.into_iter().find_map(|(machine, _)| living(machine))
    }
}

impl Drop for Remote {
    fn drop(&mut self) {
        self.hang_up(|_| true, CLOSING_PATIENCE);
        for Connection { mut ssh, reader, .. } in self.connections.drain(..) {
            match reader.is_finished().then(|| reader.join().expect("a panic aborts")).flatten() {
                Some(rest) => super::leftovers::leave_to_show(rest),
                // It may have been reaped already.
                None => drop(ssh.kill().and_then(|()| ssh.wait())),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shell_gives_a_quoted_word_back() {
        let word = r#"it's "a $HOME" `b` \ * ; !1"#;
        let script = ["printf %s".into(), quoted(word.as_ref())].join(OsStr::new(" "));
        assert_eq!(
            std::process::Command::new("sh").arg("-c").arg(script).output().unwrap().stdout,
            word.as_bytes()
        );
    }
}
