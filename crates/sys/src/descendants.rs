//! Finds, reaps and ends whatever this process has started, however indirectly.

use rustix::fs::{Dir, Mode, OFlags};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, WaitOptions, getpid, waitid, waitpid};
use std::ffi::{CStr, CString};
use std::time::{Duration, Instant};

/// Makes this process the parent of any of its descendants that lose theirs.
pub fn adopt_orphans() {
    let _ = rustix::process::set_child_subreaper(Some(getpid()));
}

/// Reaps the children that have ended, but for those whose end somebody waits for. Tells whether any may have left its work
/// undone: it has failed, or had a handler for SIGTERM, which may give any status.
pub fn reap_orphans(is_awaited: impl Fn(Pid) -> bool) -> bool {
    let peek = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    let Ok(Some(_)) = waitid(WaitId::All, peek) else { return false };
    // Another thread may have reaped it meanwhile.
    let reap = |orphan| {
        let has_handler = catches_sigterm(orphan) == Some(true);
        Some(waitpid(Some(orphan), WaitOptions::NOHANG).ok()??.1.as_raw() != 0 || has_handler)
    };
    children().into_iter().filter(|&child| !is_awaited(child)).filter_map(reap).filter(|&it| it).count() > 0
}

/// `/proc` knows that until the process is reaped.
fn catches_sigterm(process: Pid) -> Option<bool> {
    let status = std::fs::read(format!("/proc/{process}/status")).ok()?;
    let status = String::from_utf8_lossy(&status);
    let caught = status.lines().find_map(|line| line.strip_prefix("SigCgt:"))?;
    Some(u64::from_str_radix(caught.trim(), 16).ok()? >> (libc::SIGTERM - 1) & 1 == 1)
}

/// Kills and reaps every descendant of this process, however deep, but the `spared` children and theirs.
pub fn end_descendants(spared: &[Pid]) {
    end_descendants_within(spared, Duration::MAX);
}

/// The same, but leaves the children that have waited for a device for all of `patience`, as for a disk that hangs. They
/// die when it answers. Gives those.
pub fn end_descendants_within(spared: &[Pid], patience: Duration) -> Vec<Pid> {
    const POLL: Duration = Duration::from_millis(1);
    adopt_orphans();
    let mut last_progress = Instant::now();
    loop {
        let mut children = children();
        children.retain(|child| !spared.contains(child));
        if children.is_empty() || last_progress.elapsed() > patience {
            return children;
        }
        for &child in &children {
            let _ = rustix::process::kill_process(child, Signal::KILL);
        }
        let waits = if patience == Duration::MAX { WaitOptions::empty() } else { WaitOptions::NOHANG };
        let count = children.len();
        children.retain(|&child| matches!(waitpid(Some(child), waits), Ok(None)));
        if children.len() < count || !children.iter().all(|&child| waits_for_device(child)) {
            last_progress = Instant::now();
        } else {
            // Their own children would not become this process's until they die.
            children.iter().for_each(|&child| kill_below(child));
        }
        if !children.is_empty() {
            std::thread::sleep(POLL);
        }
    }
}

/// What `/proc` has under this name for each thread of a process.
fn of_threads(process: Pid, name: &str) -> impl Iterator<Item = String> {
    let threads = std::fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
    threads.filter_map(move |thread| std::fs::read_to_string(thread.path().join(name)).ok())
}

fn waits_for_device(process: Pid) -> bool {
    of_threads(process, "status").any(|status| status.contains("\nState:\tD"))
}

fn kill_below(process: Pid) {
    let lists: String = of_threads(process, "children").collect();
    for child in lists.split_whitespace().filter_map(|pid| Pid::from_raw(pid.parse().ok()?)) {
        let _ = rustix::process::kill_process(child, Signal::KILL);
        kill_below(child);
    }
}

/// The names in a folder that are numbers. It does not use libc's `malloc`, which the caller may have interrupted.
pub fn numbered(folder: &CStr) -> Vec<i32> {
    let entries =
        rustix::fs::open(folder, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty()).and_then(Dir::new);
    entries
        .into_iter()
        .flatten()
        .flatten()
        .filter_map(|it| it.file_name().to_str().ok()?.parse().ok())
        .collect()
}

/// The children of this process, living or not yet reaped.
pub fn children() -> Vec<Pid> {
    children_of(getpid())
}

/// Those of any process.
pub fn children_of(parent: Pid) -> Vec<Pid> {
    let read = |path: String| std::fs::read_to_string(path).ok();
    let pids: Vec<i32> = if std::fs::exists("/proc/thread-self/children").unwrap_or(false) {
        let lists = numbered(&CString::new(format!("/proc/{parent}/task")).expect("it has no zero byte"))
            .into_iter()
            .filter_map(|task| read(format!("/proc/{parent}/task/{task}/children")));
        lists.collect::<String>().split_whitespace().filter_map(|pid| pid.parse().ok()).collect()
    } else {
        // Not every kernel is built with those lists.
        let line = format!("\nPPid:\t{parent}\n");
        let is_child =
            |pid: &i32| read(format!("/proc/{pid}/status")).is_some_and(|text| text.contains(&line));
        numbered(c"/proc").into_iter().filter(is_child).collect()
    };
    pids.into_iter().filter_map(Pid::from_raw).collect()
}
