//! Suspends this process's descendants for a moment, as Ctrl-Z and `fg` would.

use crate::descendants::{children, children_of, of_threads};
use rustix::process::{Pid, Signal, kill_process};
use std::collections::VecDeque;
use std::time::Duration;

const BETWEEN_LOOKS: Duration = Duration::from_micros(100);
/// The waits that may fail with `EINTR` after a suspension, though no handler has run.
const FRAGILE: [i64; 13] = {
    use libc::*;
    [
        SYS_semop,
        SYS_semtimedop,
        SYS_epoll_wait,
        SYS_epoll_pwait,
        SYS_epoll_pwait2,
        SYS_rt_sigtimedwait,
        SYS_io_getevents,
        SYS_accept,
        SYS_accept4,
        SYS_connect,
        SYS_recvfrom,
        SYS_recvmsg,
        SYS_recvmmsg,
    ]
};

/// Processes that go on when this is dropped.
pub struct Suspension(Vec<Pid>);

impl Suspension {
    /// Returns when none of them runs. It leaves out one that is stopped already, is another user's, or is
    /// in a wait that would fail.
    pub fn of_descendants() -> Self {
        let (mut left, mut suspended) = (VecDeque::from(children()), Vec::new());
        while let Some(process) = left.pop_front() {
            let is_spared = states(process).contains(&'T') || is_in_fragile_wait(process);
            if !is_spared && kill_process(process, Signal::STOP).is_ok() {
                suspended.push(process);
                // The signal is sent again, since somebody's `SIGCONT` would cancel it.
                while states(process).iter().any(|it| "RS".contains(*it))
                    && kill_process(process, Signal::STOP).is_ok()
                {
                    std::thread::sleep(BETWEEN_LOOKS);
                }
            }
            left.extend(children_of(process));
        }
        Self(suspended)
    }
}

impl Drop for Suspension {
    /// Children go on before their parents, so that no shell finds one stopped.
    fn drop(&mut self) {
        self.0.iter().rev().for_each(|&process| _ = kill_process(process, Signal::CONT));
    }
}

/// A tracer may swallow the signal, so a thread that has one counts as stopped.
fn states(process: Pid) -> Vec<char> {
    let state = |status: String| match status.contains("\nTracerPid:\t0\n") {
        true => status.split_once("\nState:\t")?.1.chars().next(),
        false => Some('T'),
    };
    of_threads(process, "status").filter_map(state).collect()
}

fn is_in_fragile_wait(process: Pid) -> bool {
    let number = |call: String| call.split(' ').next()?.parse().ok();
    of_threads(process, "syscall").filter_map(number).any(|number| FRAGILE.contains(&number))
}
