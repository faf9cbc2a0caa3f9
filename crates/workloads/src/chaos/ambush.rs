//! Catches a worker inside a section. One struck at a random moment is nearly always waiting for a lock.

use super::cluster::signal;
use super::record::{self, Event};
use rustix::process::Signal;
use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// How long to lie in wait.
const PATIENCE: Duration = Duration::from_secs(1);

/// The last lines to wait for: drafting, written, inside unlock, and between the two unlocks of a transfer.
const STEPS: [fn(&Event) -> bool; 4] = [
    |event| matches!(event, Event::Saw(..)),
    |event| matches!(event, Event::Wrote(..)),
    |event| matches!(event, Event::Unlock),
    |event| matches!(event, Event::Saved),
];

/// Freezes one of these processes at the step that `choice` picks, and gives its id, unless none gets there.
pub fn freeze(workers: &[u32], choice: usize) -> Option<u32> {
    let records: Vec<_> = workers.iter().filter_map(|&pid| Some((pid, record_of(pid)?))).collect();
    let is_there =
        |record: &PathBuf| record::last_event(record).is_some_and(|last| STEPS[choice % STEPS.len()](&last));
    let start = Instant::now();
    for (pid, record) in records.iter().cycle().take_while(|_| start.elapsed() < PATIENCE) {
        if is_there(record) {
            signal(*pid, Signal::STOP);
            if is_there(record) {
                return Some(*pid);
            }
            signal(*pid, Signal::CONT);
        }
    }
    None
}

/// The record that a process has open.
fn record_of(pid: u32) -> Option<PathBuf> {
    let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).ok()?.flatten();
    descriptors
        .filter_map(|descriptor| fs::read_link(descriptor.path()).ok())
        .find(|path| record::is_record(path))
}
