//! Ends the far end of an ssh connection whose near end has crashed or been cut off, and so could not hang up.
//!
//! Silence alone proves nothing, since the head may only be suspended. Its machine then still acknowledges what is
//! sent to it. So the far end speaks every second, and asks its own kernel whether that is being sent again in vain.

use crate::stopwatch::Stopwatch;
use crate::threads;
use lockclock_sys::descendants::end_descendants;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{env, fs, thread};

/// How often either end says that it is there.
pub const BEAT_GAP: Duration = Duration::from_secs(1);
/// The longest that TCP waits between two tries.
const MAX_BACKOFF: Duration = Duration::from_secs(120);

/// Watches the connection by which this process was started.
pub struct Tether {
    has_heard: Arc<AtomicBool>,
}

impl Tether {
    /// Kills all that this process has started, and exits, once the head has been out of reach for `patience`.
    /// The time does not count in which the job itself `is_waiting` for the network.
    pub fn new(patience: Duration, beat: fn(), is_waiting: impl Fn() -> bool + Send + 'static) -> Self {
        Self::of(env::var("SSH_CONNECTION").ok(), patience, beat, is_waiting, || {
            end_descendants(&[]);
            std::process::exit(1)
        })
    }

    /// The same for the `connection` that sshd has described so, with what to do when that is `lost`. It is watched until this is dropped.
    pub fn of(
        connection: Option<String>,
        patience: Duration,
        beat: fn(),
        is_waiting: impl Fn() -> bool + Send + 'static,
        lost: impl FnOnce() + Send + 'static,
    ) -> Self {
        let has_heard = Arc::<AtomicBool>::default();
        if let Some(ports) = connection.as_deref().and_then(ports) {
            let (beating, watching) = (Arc::downgrade(&has_heard), Arc::downgrade(&has_heard));
            // A beat waits for as long as output does, so it has a thread of its own.
            threads::spawn(move || {
                while beating.strong_count() > 0 {
                    thread::sleep(BEAT_GAP);
                    beat();
                }
            });
            threads::spawn(move || await_loss(&watching, ports, patience, is_waiting).map(|()| lost()));
        }
        Self { has_heard }
    }

    pub fn note_heard(&self) {
        self.has_heard.store(true, Relaxed);
    }
}

fn await_loss(
    has_heard: &Weak<AtomicBool>,
    ports: (u16, u16),
    patience: Duration,
    is_waiting: impl Fn() -> bool,
) -> Option<()> {
    let (mut silence, mut stall, mut backoff) = (Stopwatch::start(), Stopwatch::start(), Duration::ZERO);
    loop {
        thread::sleep(BEAT_GAP / 2);
        if has_heard.upgrade()?.swap(false, Relaxed) {
            silence = Stopwatch::start();
        }
        // The kernel's table is slow to read, so it is left alone while the head speaks.
        if silence.elapsed() < 2 * BEAT_GAP || !is_stalled(ports) {
            (stall, backoff) = (Stopwatch::start(), Duration::ZERO);
        } else if is_waiting() {
            // TCP may take as long to find that the cut has healed as it has lasted.
            (stall, backoff) = (Stopwatch::start(), silence.elapsed().min(MAX_BACKOFF));
        } else if stall.elapsed() >= patience + backoff {
            return Some(());
        }
    }
}

/// This end's port and the client's, from sshd's `CLIENT PORT SERVER PORT`.
fn ports(connection: &str) -> Option<(u16, u16)> {
    let [_, theirs, _, ours] = connection.split(' ').collect::<Vec<_>>()[..] else { return None };
    ours.parse().ok().zip(theirs.parse().ok())
}

fn is_stalled(ports: (u16, u16)) -> bool {
    // A kernel without IPv6 lacks the second table.
    let tables = ["/proc/net/tcp", "/proc/net/tcp6"].into_iter().flat_map(fs::read_to_string);
    tables.into_iter().any(|table| table.lines().any(|row| is_resending(row, ports)))
}

/// Whether this row of the kernel's table is the connection's, and counts timeouts or probes that no answer has followed.
/// It probes if a packet could not even leave.
fn is_resending(row: &str, (ours, theirs): (u16, u16)) -> bool {
    let [_, local, remote, _, _, _, timeouts, _, probes, ..] = row.split_whitespace().collect::<Vec<_>>()[..]
    else {
        return false;
    };
    local.ends_with(&format!(":{ours:04X}"))
        && remote.ends_with(&format!(":{theirs:04X}"))
        && [timeouts, probes].iter().any(|count| count.bytes().any(|digit| digit != b'0'))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_connections_own_unanswered_timeouts_count() {
        let ports = ports("192.0.2.9 40000 192.0.2.1 22").unwrap();
        let row = |port, timeouts| {
            format!("3: 010200C0:0016 090200C0:{port} 01 00000024:00000000 01:00000019 {timeouts} 1000 0 7")
        };
        assert!(is_resending(&row("9C40", "00000004"), ports));
        assert!(!is_resending(&row("9C40", "00000000"), ports));
        assert!(!is_resending(&row("9C41", "00000004"), ports));
    }
}
