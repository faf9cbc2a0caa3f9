//! Output that the program counts as written, and that a stalled reader has yet to take when the command is to end.
//!
//! A process is left behind to keep it. All later output goes through that one too, and so stays in order.

use super::console::write_output;
use super::leftovers::own_command;
use super::output::CHUNK_BYTES;
use crate::threads;
use rustix::process::Pid;
use std::io;
use std::process::Stdio;
use std::sync::{OnceLock, mpsc};

/// The hidden subcommand.
pub const COMMAND: &str = "keep-backlog";

static KEEPER: OnceLock<Pid> = OnceLock::new();

/// Puts that process between this one and the reader, unless it is there.
pub fn leave() -> io::Result<()> {
    if keeper().is_some() {
        return Ok(());
    }
    let child = own_command(COMMAND).stdin(Stdio::piped()).stderr(Stdio::null()).spawn()?;
    KEEPER.get_or_init(|| Pid::from_child(&child));
    Ok(rustix::stdio::dup2_stdout(child.stdin.expect("it is a pipe"))?)
}

/// That process, if there is one.
pub fn keeper() -> Option<Pid> {
    KEEPER.get().copied()
}

/// Is that process. It takes all that comes while the command lives. The program's children, which may write without end, then
/// wait for the reader.
pub fn keep() -> anyhow::Result<u8> {
    let ((sender, chunks), command) = (mpsc::channel::<Vec<u8>>(), rustix::process::getppid());
    let writer = threads::spawn(move || chunks.into_iter().all(|it| write_output(&it)));
    let mut buffer = vec![0; CHUNK_BYTES];
    let mut next = || -> io::Result<_> {
        let count = rustix::io::retry_on_intr(|| rustix::io::read(io::stdin(), &mut buffer[..]))?;
        Ok((count > 0).then(|| buffer[..count].to_vec()))
    };
    while rustix::process::getppid() == command && next()?.is_some_and(|it| sender.send(it).is_ok()) {}
    drop(sender);
    let mut has_reader = writer.join().expect("a panic aborts");
    while has_reader && let Some(chunk) = next()? {
        has_reader = write_output(&chunk);
    }
    Ok(u8::from(!has_reader))
}
