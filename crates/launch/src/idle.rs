//! A task of Slurm's that is not its machine's first has nothing to do.
//!
//! It stays as long as the first does, since with `--wait`, or a site's `WaitTime`, Slurm ends a step soon after any task has exited.

use super::signals::{self, Scope, Stage};
use super::slurm::is_step_daemon;
use super::stdin;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

/// How long the first task may take to run its program.
const START_PATIENCE: Duration = Duration::from_secs(30);
const LOOK_GAP: Duration = Duration::from_millis(50);

fn is_first_task(pid: u32) -> bool {
    let environment = fs::read(format!("/proc/{pid}/environ")).unwrap_or_default();
    environment.split(|&byte| byte == 0).any(|it| it == b"SLURM_LOCALID=0")
}

/// The letter for a process's state, and when it began, which tells it from a later one with its id.
fn state_of(pid: u32) -> Option<(String, String)> {
    let status = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let mut fields = status.rsplit_once(')')?.1.split_whitespace().map(String::from);
    fields.next().zip(fields.nth(18))
}

/// The machine's first task, unless that has ended. Slurm makes all of them, in order, before any runs.
fn first_task(daemon: u32) -> Option<u32> {
    let start = Instant::now();
    loop {
        let children = fs::read_to_string(format!("/proc/{daemon}/task/{daemon}/children")).ok()?;
        let children = children.split_whitespace().flat_map(str::parse::<u32>);
        let elders = Vec::from_iter(children.take_while(|&it| it != std::process::id()));
        let first = elders.iter().copied().find(|&it| is_first_task(it));
        // In the midst of an `exec` a process has no environment. One that has ended is soon reaped.
        let is_starting = |&pid: &u32| {
            is_step_daemon(pid) || fs::read(format!("/proc/{pid}/environ")).is_ok_and(|it| it.is_empty())
        };
        if first.is_some() || start.elapsed() > START_PATIENCE {
            return first;
        }
        if !elders.iter().any(is_starting) {
            return elders.into_iter().find(|&it| is_first_task(it));
        }
        thread::sleep(LOOK_GAP);
    }
}

/// Returns when the machine's first task has ended. If this command is only a part of a task's script, it returns at once,
/// since the first's script may wait for the rest of that.
pub fn stay() -> io::Result<()> {
    let parent = std::os::unix::process::parent_id();
    if !is_step_daemon(parent) {
        return Ok(());
    }
    // They reach the first task too, which may need time for a last checkpoint, or for its handler.
    let _caught = signal_hook::iterator::Signals::new([libc::SIGTERM])?;
    signals::note_stage(Stage::Running);
    signals::attend(Scope::Job, drop, drop);
    stdin::drain();
    let Some((first, (_, birth))) = first_task(parent).and_then(|pid| Some(pid).zip(state_of(pid))) else {
        return Ok(());
    };
    while state_of(first).is_some_and(|(state, its)| its == birth && state != "Z") {
        thread::sleep(LOOK_GAP);
    }
    Ok(())
}
