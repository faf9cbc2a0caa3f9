//! Says what the processes of a job that hangs are waiting for.

use std::fmt::Write;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, io};

/// How long each tool may take, and after how long no more are started.
const TOOL_TIME: Duration = Duration::from_secs(40);
const PATIENCE: Duration = Duration::from_secs(120);

/// Describes a process and all its descendants: each job's `status`, each thread's state, and backtraces if there is `gdb`.
pub fn explain(root: u32) -> String {
    let (processes, began, mut text) = (family(root), Instant::now(), String::new());
    // A debugger stops its process, which changes all the rest. So it comes last.
    text.extend(processes.iter().map(|&process| state(process)));
    let has_time = |_: &&u32| began.elapsed() < PATIENCE;
    text.extend(processes.iter().take_while(has_time).filter_map(|&process| status(process)));
    text.extend(processes.iter().rev().take_while(has_time).map(|&process| backtraces(process)));
    text
}

/// The file's text, or why there is none.
fn read(file: impl AsRef<Path>) -> String {
    fs::read(file).map_or_else(|error| format!("({error})"), |it| String::from_utf8_lossy(&it).trim().into())
}

fn threads(process: u32) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten().map(|entry| entry.path())
}

fn family(process: u32) -> Vec<u32> {
    let lists = threads(process).filter_map(|thread| fs::read_to_string(thread.join("children")).ok());
    let children = String::from_iter(lists);
    let descendants = children.split_whitespace().flat_map(str::parse).flat_map(family);
    [process].into_iter().chain(descendants).collect()
}

fn state(process: u32) -> String {
    let command = read(format!("/proc/{process}/cmdline")).replace('\0', " ");
    let mut text = format!("process {process}: {command}\n");
    for thread in threads(process) {
        let [name, status, place, call] =
            ["comm", "status", "wchan", "syscall"].map(|it| read(thread.join(it)));
        let is_wanted =
            |line: &&str| ["Pid", "State", "SigPnd", "SigBlk"].iter().any(|it| line.starts_with(it));
        let status = Vec::from_iter(status.lines().filter(is_wanted)).join(", ").replace('\t', " ");
        writeln!(text, "  {name}: {status}, wchan: {place}, syscall: {call}").unwrap();
    }
    text
}

/// `None` unless the process is a launcher.
fn status(process: u32) -> Option<String> {
    // Other tests' jobs may have the same name, so the socket is found by its owner.
    let sockets = fs::read_dir(format!("/proc/{process}/fd")).ok()?.flatten();
    let sockets = Vec::from_iter(sockets.filter_map(|entry| fs::read_link(entry.path()).ok()));
    let table = read(format!("/proc/{process}/net/unix"));
    let name = table.lines().find_map(|row| {
        let (numbers, name) = row.split_once(" @")?;
        let socket = format!("socket:[{}]", numbers.split_whitespace().last()?);
        (name.starts_with("lockclock/") && sockets.contains(&socket.into())).then_some(name)
    })?;
    let ask = || {
        let stream = UnixStream::connect_addr(&SocketAddr::from_abstract_name(name)?)?;
        stream.set_read_timeout(Some(TOOL_TIME))?;
        io::read_to_string(stream)
    };
    Some(format!("status of {process}: {}\n", ask().unwrap_or_else(|error| error.to_string())))
}

fn backtraces(process: u32) -> String {
    let mut gdb = Command::new("timeout");
    gdb.args([
        "-sKILL",
        &TOOL_TIME.as_secs().to_string(),
        "gdb",
        "-nx",
        "-batch",
        "-p",
        &process.to_string(),
    ]);
    gdb.args(["-ex", "set print frame-arguments none", "-ex", "thread apply all backtrace"]);
    match gdb.env_remove("DEBUGINFOD_URLS").stdin(Stdio::null()).output() {
        Ok(said) => {
            format!("gdb on {process}:\n{}", String::from_utf8_lossy(&[said.stdout, said.stderr].concat()))
        }
        Err(error) => format!("gdb on {process}: {error}\n"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Sandbox;

    #[test]
    fn a_jobs_workers_and_status_are_found_from_its_launcher() {
        let sandbox = Sandbox::new();
        let source = r#"int main() { write(1, "up", 2); pause(); }"#;
        sandbox.shell(&format!("echo '{source}' | cc -include unistd.h -xc - -o sleeper")).finish().success();
        let job = sandbox.start("run --nodes 2 -- ./sleeper");
        job.await_output("up");
        let states = String::from_iter(family(job.pid()).into_iter().map(state));
        assert!(states.contains("  sleeper: State: "), "{states}");
        job.eventually("a status", || status(job.pid()).filter(|it| it.contains("\"nodes\"")));
    }
}
