//! The head's connection to one warden or usher, which is that process's three streams. Each is a task of the [`reactor`].

use super::streams::{Down, Up};
use crate::launch::nodes::leftovers::Farewell;
use crate::launch::nodes::relay::GREETING;
use crate::launch::nodes::tether::BEAT_GAP;
use crate::reactor::reactor;
use lockclock_node::control;
use rustix::process::Pid;
use serde::Serialize;
use std::io::{self, Write};
use std::process::{Child, ChildStdout};
use std::sync::LazyLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::unix::pipe;
use tokio::sync::{Mutex, mpsc, watch};

/// Those who wait for the reader of standard error, of whom one writes at a time.
static WRITERS: AtomicUsize = AtomicUsize::new(0);
static WRITING: Mutex<()> = Mutex::const_new(());
static QUIT: LazyLock<watch::Sender<bool>> = LazyLock::new(Default::default);

/// A way to tell a warden something. One that is gone misses it.
pub type Downlink = mpsc::UnboundedSender<Down>;

/// What comes of a connection.
pub enum News {
    Up(Up),
    /// The messages have ended.
    Gone,
    /// Or else they have ended with this.
    Left(Sequel),
    /// So have the errors, and they have all been shown.
    Closed,
}

/// What stays of a machine whose warden has left the program's children running.
pub struct Sequel {
    /// Those of this command's children that are to be spared.
    pub processes: Vec<Pid>,
    /// The connection, if their output follows on it.
    pub output: Option<ChildStdout>,
}

/// Whether errors wait for their reader. Their wardens cannot be expected to leave meanwhile.
pub fn are_held_up() -> bool {
    WRITERS.load(Relaxed) > 0
}

/// Sends every warden [`Down::Quit`], ahead of all that waits for it.
pub fn quit() {
    QUIT.send_replace(true);
}

/// Serves a child's pipes, beginning with the `first` message.
pub fn serve(
    mut child: Child,
    first: &impl Serialize,
    hear: impl Fn(News) + Send + Sync + 'static,
) -> io::Result<Downlink> {
    let _context = reactor().enter();
    let (stdin, stdout) = child.stdin.take().zip(child.stdout.take()).expect("both are pipes");
    let mut stdout = pipe::Receiver::from_owned_fd(stdout.into())?;
    let stderr = child.stderr.take().map(|it| pipe::Receiver::from_owned_fd(it.into())).transpose()?;
    let (errors, (downlink, downs)) =
        (stderr.map(|it| tokio::spawn(show_errors(it))), mpsc::unbounded_channel());
    tokio::spawn(send(pipe::Sender::from_owned_fd(stdin.into())?, encode(first), downs));
    tokio::spawn(async move {
        hear(receive(&mut stdout, &hear).await.map_or(News::Gone, |Farewell { processes, has_output }| {
            let processes = processes.into_iter().filter_map(Pid::from_raw).chain([Pid::from_child(&child)]);
            let output = stdout.into_blocking_fd().ok().filter(|_| has_output).map(ChildStdout::from);
            News::Left(Sequel { processes: processes.collect(), output })
        }));
        if let Some(errors) = errors {
            errors.await.expect("a panic aborts");
        }
        hear(News::Closed);
    });
    Ok(downlink)
}

fn encode(message: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    control::send(&mut bytes, message).expect("a vector has room for any message");
    bytes
}

async fn send(
    mut stdin: pipe::Sender,
    mut next: Vec<u8>,
    mut downs: mpsc::UnboundedReceiver<Down>,
) -> io::Result<()> {
    let mut quit = QUIT.subscribe();
    loop {
        stdin.write_all(&next).await?;
        next = tokio::select! {
            biased;
            _ = quit.wait_for(|&is_so| is_so) => break,
            Some(down) = downs.recv() => encode(&down),
            () = tokio::time::sleep(BEAT_GAP) => encode(&Down::Beat),
        };
    }
    stdin.write_all(&encode(&Down::Quit)).await
}

/// Passes on the messages that follow the greeting. Nothing is read ahead, so another process can read on after a farewell.
async fn receive(stdout: &mut pipe::Receiver, hear: impl Fn(News)) -> Option<Farewell> {
    let mut bytes = Vec::new();
    while !bytes.ends_with(GREETING.as_bytes()) {
        bytes.push(stdout.read_u8().await.ok()?);
    }
    loop {
        let length = stdout.read_u32_le().await.ok()? as usize;
        let mut bytes = vec![0; Some(length).filter(|&it| it <= control::MAX_MESSAGE)?];
        stdout.read_exact(&mut bytes).await.ok()?;
        match postcard::from_bytes(&bytes).ok()? {
            Up::Left(farewell) => return Some(farewell),
            up => hear(News::Up(up)),
        }
    }
}

async fn show_errors(mut stderr: pipe::Receiver) {
    while stderr.readable().await.is_ok() {
        let mut bytes = Vec::with_capacity(1 << 16);
        let Ok(1..) = stderr.read_buf(&mut bytes).await else { return };
        WRITERS.fetch_add(1, Relaxed);
        let _turn = WRITING.lock().await;
        // There is nowhere to tell of a failure to write errors.
        let _ = tokio::task::spawn_blocking(move || io::stderr().write_all(&bytes)).await;
        WRITERS.fetch_sub(1, Relaxed);
    }
}
