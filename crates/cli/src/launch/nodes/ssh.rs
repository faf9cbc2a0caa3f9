//! Nodes on other machines, each machine's behind one ssh connection to a relay.

use super::local::{Sink, raise_descriptor_limit};
use super::output::Style;
use super::relay::{Down, GREETING, Up};
use super::{Here, Nodes};
use crate::launch::event::News;
use crate::launch::setting::Setting;
use anyhow::Context;
use lockclock_node::control::{self, Order};
use lockclock_node::version::Version;
use lockclock_protocol::Slot;
use rustix::process::{Signal, set_parent_process_death_signal};
use serde::de::DeserializeOwned;
use serde_bytes::ByteBuf;
use std::env;
use std::ffi::{OsStr, OsString};
use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::process::CommandExt;
use std::process::{Child, ChildStderr, ChildStdout, Command, Stdio};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use tracing::debug;

/// Names another remote shell, with any options of its own.
const SHELL_VARIABLE: &str = "LOCKCLOCK_SSH";
/// No prompts, which 256 connections cannot share, and no endless wait for a machine that is gone.
const SSH_OPTIONS: [&str; 4] = ["-T", "-oBatchMode=yes", "-oConnectTimeout=10", "-oServerAliveInterval=15"];
/// How long to wait for the next machine to answer. It is just longer than ssh itself tries.
pub const PATIENCE: Duration = Duration::from_secs(12);
/// Messages waiting for one machine. Beyond that, orders to it are dropped.
const MAX_QUEUED: usize = 4096;
/// The most input that is on its way at once.
const INPUT_BYTES: usize = 1 << 20;
/// How long a relay that shows no more output has to close by itself.
const CLOSING_PATIENCE: Duration = Duration::from_secs(2);

/// Runs this executable, by the same path, with these arguments on `host`. Its three streams are pipes.
pub fn start(host: &str, arguments: &[OsString]) -> anyhow::Result<Child> {
    anyhow::ensure!(!host.starts_with('-'), "{host} is no host name");
    let shell = env::var(SHELL_VARIABLE).unwrap_or_default();
    let mut words = shell.split_whitespace();
    let mut command = Command::new(words.next().unwrap_or("ssh"));
    command.args(words).args(SSH_OPTIONS).args([host, "exec"]).arg(quoted(env::current_exe()?.as_os_str()));
    let version = OsString::from(format!("--started-by={}", Version::own()));
    command.args([&version].into_iter().chain(arguments).map(|argument| quoted(argument)));
    // In a group of its own, Ctrl-C does not cut it before the far end has been told. It dies with us.
    command.process_group(0).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    // SAFETY: between fork and exec it only makes a system call.
    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
    debug!(?command, "connecting");
    command.spawn().with_context(|| format!("cannot run ssh; install it, or set {SHELL_VARIABLE}"))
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

/// What the far end says, from its greeting on.
pub fn messages<M: DeserializeOwned>(stdout: ChildStdout) -> impl Iterator<Item = M> {
    let mut stdout = BufReader::new(stdout);
    (&mut stdout)
        .split(b'\n')
        .map_while(Result::ok)
        .find(|line| line.ends_with(GREETING.trim_end().as_bytes()));
    control::messages(stdout)
}

/// A word as a shell must be given it.
fn quoted(word: &OsStr) -> OsString {
    let pieces: Vec<_> = word.as_bytes().split(|&byte| byte == b'\'').collect();
    OsString::from_vec([b"'", &pieces.join(&br"'\''"[..])[..], b"'"].concat())
}

/// Why nothing could be run over ssh, from the last line that it wrote, and what to do.
pub fn explain(host: &str, complaints: &str) -> String {
    let last = complaints.lines().rfind(|line| !line.trim().is_empty()).unwrap_or("no answer").trim();
    let command = env::current_exe().unwrap_or_default().display().to_string();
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
    reader: JoinHandle<()>,
}

/// The nodes of every machine.
pub struct Remote {
    connections: Vec<Connection>,
    nodes_per_host: u16,
    audience: Arc<Here>,
}

impl Remote {
    /// Connects to all machines at once.
    pub(super) fn start(
        setting: &Setting,
        environment: &[(OsString, OsString)],
        style: Style,
        audience: Arc<Here>,
    ) -> anyhow::Result<Self> {
        raise_descriptor_limit();
        let mut remote =
            Self { connections: Vec::new(), nodes_per_host: setting.job.nodes_per_host, audience };
        let arguments = [&["relay".into(), "--".into()], &setting.program[..]].concat();
        let directory = env::current_dir().context("the working directory is gone")?;
        let (input_taken, may_send_input) = mpsc::channel();
        for (machine, host) in (0..).zip(&setting.cluster.hosts) {
            let mut ssh = start(&host.name, &arguments)?;
            let pipes = ssh.stdin.take().zip(ssh.stdout.take()).zip(ssh.stderr.take());
            let ((mut stdin, stdout), stderr) = pipes.expect("all three are pipes");
            let slots = setting.slots_of(machine);
            let (outbox, queued) = mpsc::sync_channel(MAX_QUEUED);
            let (directory, environment) = (directory.clone(), environment.into());
            outbox.send(Some(Down::Start { slots: slots.clone(), style, directory, environment })).ok();
            thread::spawn(move || {
                queued.iter().map_while(|down| down).try_for_each(|down| control::send(&mut stdin, &down))
            });
            let (audience, input_taken) = (remote.audience.clone(), input_taken.clone());
            let listener = Listener { host: host.name.clone(), slots, audience, input_taken };
            let reader = thread::spawn(move || listener.listen(stdout, stderr));
            remote.connections.push(Connection { ssh, outbox, reader });
        }
        let first = remote.connections[0].outbox.clone();
        thread::spawn(move || forward_input(&first, &may_send_input));
        Ok(remote)
    }
}

fn forward_input(to: &SyncSender<Option<Down>>, taken: &Receiver<()>) {
    // Reading the terminal from the background would stop the whole command.
    if rustix::termios::tcgetpgrp(io::stdin()).is_ok_and(|group| group != rustix::process::getpgrp()) {
        return;
    }
    let mut buffer = vec![0; INPUT_BYTES];
    loop {
        let count = io::stdin().read(&mut buffer).unwrap_or(0);
        if to.send(Some(Down::Input(ByteBuf::from(&buffer[..count])))).is_err() || taken.recv().is_err() {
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
}

impl Listener {
    fn listen(self, stdout: ChildStdout, stderr: ChildStderr) {
        let complaints = thread::spawn(|| io::read_to_string(stderr).unwrap_or_default());
        let mut heard = false;
        for message in messages(stdout) {
            heard = true;
            match message {
                Up::News(slot, news) if self.slots.contains(&slot.0) => self.audience.hear(slot, news),
                Up::News(..) => break,
                Up::Output(stream, bytes) => self.audience.show(stream, &bytes),
                Up::InputTaken => drop(self.input_taken.send(())),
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
            self.audience.hear(slot, News::Gone(how.clone()));
        }
    }
}

impl Nodes for Remote {
    fn order(&mut self, slot: Slot, order: &Order) {
        let connection = &self.connections[usize::from(slot.0 / self.nodes_per_host)];
        let _ = connection.outbox.try_send(Some(Down::Order(slot, order.clone())));
    }

    fn tidy(&mut self) {
        for connection in self.connections.iter_mut().filter(|connection| connection.reader.is_finished()) {
            let _ = connection.ssh.try_wait();
        }
    }
}

impl Drop for Remote {
    /// Hangs up, which makes each relay kill what it started, and waits for the last output.
    fn drop(&mut self) {
        self.connections.iter().for_each(|connection| drop(connection.outbox.try_send(None)));
        let start = Instant::now();
        while self.connections.iter().any(|connection| !connection.reader.is_finished())
            && start.elapsed().min(self.audience.console.idle()) < CLOSING_PATIENCE
        {
            thread::sleep(Duration::from_millis(5));
        }
        for connection in &mut self.connections {
            let _ = connection.ssh.kill().and_then(|()| connection.ssh.wait());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shell_gives_a_quoted_word_back() {
        let word = r#"it's "a $HOME" `b` \ * ;"#;
        let script = ["printf %s".into(), quoted(word.as_ref())].join(OsStr::new(" "));
        assert_eq!(Command::new("sh").arg("-c").arg(script).output().unwrap().stdout, word.as_bytes());
    }
}
