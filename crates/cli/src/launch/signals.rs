//! The signals that end a command, those that it passes on, and those that it must not inherit as they are.

use lockclock_sys::user_signal::UserSignal;
use signal_hook::consts::{SIGHUP, SIGINT, SIGQUIT, SIGTERM};

/// The signals by which users, terminals and schedulers end a job. Each is caught, so that nothing of the job is left.
///
/// `nohup` ignores `SIGHUP`, and a shell `SIGQUIT` for what it starts in the background. Those stay ignored.
pub fn ending() -> Vec<i32> {
    [SIGINT, SIGTERM].into_iter().chain([SIGHUP, SIGQUIT].into_iter().filter(|&it| !is_ignored(it))).collect()
}

fn is_ignored(signal: i32) -> bool {
    // SAFETY: all zeroes is a valid `sigaction`, and with no new action the call only writes the old one.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal, std::ptr::null(), &raw mut action) == 0
            && action.sa_sigaction == libc::SIG_IGN
    }
}

/// If `SIGCHLD` were left ignored, the kernel would reap nodes and workers, and nobody would learn how they ended.
pub fn await_children() {
    // SAFETY: the default disposition runs no code of ours.
    unsafe { libc::signal(libc::SIGCHLD, libc::SIG_DFL) };
}

/// Keeps SIGUSR1 and SIGUSR2 from killing this process, or any helper that it starts. It must have no other thread yet.
pub fn block_user_signals() {
    lockclock_sys::user_signal::set_blocked(true);
}

/// Has a thread `forward` each of those from now on.
pub fn forward_user_signals(forward: impl Fn(UserSignal) + Send + 'static) {
    std::thread::spawn(move || {
        loop {
            forward(UserSignal::wait());
        }
    });
}
