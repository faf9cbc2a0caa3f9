//! Under `--link`, a node's end of the emulated network: it dates the packets that leave, and holds those that come.

use crate::emulation::{self, Interface, TIMESTAMP_BYTES};
use crate::seal::Lane;
use crate::source::Source;
use lockclock_protocol::Slot;
use mio::{Interest, Registry, unix::SourceFd};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use rustix::time::{timerfd_create, timerfd_settime};
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::Duration;

/// The timestamp of a packet that is not to be held.
pub const AT_ONCE: [u8; TIMESTAMP_BYTES] = [0; TIMESTAMP_BYTES];
/// What a packet takes on a wire beside its text, roughly: sealing, UDP, IP and Ethernet.
const HEADER_BYTES: usize = 80;

struct Held {
    lane: Lane,
    from: Slot,
    text: Vec<u8>,
    /// Whether it has reached this machine, and waits only for the packets that came before it.
    is_queued: bool,
}

/// It needs no limit of its own, since each sender's window bounds what is on its way.
pub struct DelayLine {
    interface: Interface,
    /// The slots of this machine, which are not apart.
    neighbours: Range<u16>,
    /// By when they are due, and then in the order in which they came.
    held: BTreeMap<(u64, u64), Held>,
    received: u64,
    /// Wakes the event loop, whose own timeouts are whole milliseconds.
    timer: OwnedFd,
    timer_due: u64,
}

impl DelayLine {
    pub fn new(interface: Interface, neighbours: Range<u16>, registry: &Registry) -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        registry.register(&mut SourceFd(&timer.as_raw_fd()), Source::Delayed.into(), Interest::READABLE)?;
        Ok(Self { interface, neighbours, held: BTreeMap::new(), received: 0, timer, timer_due: 0 })
    }

    /// Appends its timestamp to a packet that is about to leave.
    pub fn date(&self, to: Slot, text: &mut Vec<u8>) {
        if self.neighbours.contains(&to.0) {
            text.extend(AT_ONCE);
        } else {
            text.extend(self.interface.send(text.len() + HEADER_BYTES, emulation::now()).to_le_bytes());
        }
    }

    /// Takes a packet that has just crossed the loopback interface.
    pub fn hold(&mut self, lane: Lane, from: Slot, dated: &[u8]) {
        // A connection's preface is empty.
        let Some((text, &timestamp)) = dated.split_last_chunk() else { return };
        let packet = Held { lane, from, text: text.to_vec(), is_queued: timestamp == AT_ONCE };
        self.received += 1;
        self.held.insert((u64::from_le_bytes(timestamp), self.received), packet);
    }

    /// Delivers the packets whose time has come, and sets the timer for the next.
    pub fn release(&mut self, mut deliver: impl FnMut(Lane, Slot, &[u8])) {
        let now = emulation::now();
        while let Some(first) = self.held.first_entry().filter(|first| first.key().0 <= now) {
            let ((due, number), packet) = first.remove_entry();
            if packet.is_queued {
                deliver(packet.lane, packet.from, &packet.text);
            } else {
                let due = self.interface.receive(packet.text.len() + HEADER_BYTES, due);
                self.held.insert((due, number), Held { is_queued: true, ..packet });
            }
        }
        if let Some(&(due, _)) = self.held.keys().next()
            && due != self.timer_due
        {
            self.timer_due = due;
            let it_value = Duration::from_nanos(due).try_into().expect("it is a time of this clock");
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &setting).expect("the timer is open");
        }
    }
}
