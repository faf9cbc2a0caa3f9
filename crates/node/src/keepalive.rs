//! A thread that speaks for the event loop while one turn of it takes long.
//!
//! A section of a gigabyte keeps the loop busy for seconds, and no heartbeat leaves meanwhile. This thread
//! then tells the voters and the launcher that the node is slow, not dead. It renews no lease, so it cannot make anything
//! unsafe; and it stops with the process, so a paused or cut-off machine is missed as soon as ever.

use crate::clock::now;
use crate::control::Notice;
use crate::launcher::Launcher;
use crate::net::{DirectSender, Network};
use lockclock_protocol::Time;
use lockclock_protocol::node::Node;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// A loop that is stuck for longer is no longer excused, and its machine is given up.
const LONGEST_TURN: Duration = Duration::from_secs(120);

/// What the loop left behind when it last came by.
struct Excuse {
    left: Time,
    letters: Vec<(DirectSender, Vec<u8>)>,
}

/// The loop's end of the thread, which lasts as long as this does.
pub struct Keepalive {
    excuse: Arc<Mutex<Excuse>>,
    interval: Duration,
    next_visit: Time,
}

impl Keepalive {
    /// `interval` is the node's [`Node::heartbeat_interval`].
    pub fn start(interval: Duration, launcher: &Launcher) -> io::Result<Self> {
        let excuse = Arc::new(Mutex::new(Excuse { left: now(), letters: Vec::new() }));
        let (shared, tell) = (Arc::downgrade(&excuse), launcher.teller());
        lockclock_sys::tasks::spawn("keepalive", move || {
            while let Some(excuse) = shared.upgrade() {
                if excuse.lock().expect("a panic aborts").send_if_due(interval) {
                    tell(Notice::Busy);
                }
                std::thread::sleep(interval);
            }
        })?;
        Ok(Self { excuse, interval, next_visit: Time(0) })
    }

    /// Notes that the loop is turning. It does so at least twice in each interval, if only for its ticks.
    pub fn visit(&mut self, node: &Node, network: &Network, now: Time) {
        if self.next_visit <= now {
            self.next_visit = now + self.interval / 2;
            let letters =
                node.excuses().filter_map(|note| Some((network.direct_sender(note.to)?, note.bytes)));
            *self.excuse.lock().expect("a panic aborts") = Excuse { left: now, letters: letters.collect() };
        }
    }
}

impl Excuse {
    /// Tells whether it was.
    fn send_if_due(&self, interval: Duration) -> bool {
        let is_due = (interval * 2..LONGEST_TURN).contains(&(now() - self.left));
        if is_due {
            self.letters.iter().for_each(|(door, text)| door.send(text));
        }
        is_due
    }
}
