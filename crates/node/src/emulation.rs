//! `--link`: makes emulated machines seem far apart, and their network slow.
//!
//! Bytes cross the loopback interface at once, with a timestamp that says when they would reach the other machine.
//! The receiver holds them back until then. So no process stands between the two, and a delay is as exact as one
//! wake-up. Each machine's interface is a queue in either direction, of which we keep only the time when it will be
//! empty. Those times lie in a file that all the job's processes map, so a machine's nodes and warden share one rate.

use crate::net::MAX_MTU;
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::mm::{MapFlags, ProtFlags, mmap};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io;
use std::os::fd::IntoRawFd;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// The length of a timestamp on the wire.
pub const TIMESTAMP_BYTES: usize = size_of::<u64>();
/// How much a warden's connection may have queued, as a socket's buffer would allow.
const SEND_BUFFER: Duration = Duration::from_millis(2);

/// What the user has asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkSpeed {
    /// Between any two machines, on top of the loopback interface's own.
    pub round_trip: Duration,
    /// The most that a machine sends in a second, and the most that it receives.
    pub bytes_per_second: Option<u64>,
}

/// The network between a job's emulated machines.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EmulatedNetwork {
    speed: LinkSpeed,
    /// A file with the [`Queues`] of each machine.
    path: PathBuf,
}

impl EmulatedNetwork {
    /// Makes one that lasts as long as this process.
    pub fn create(speed: LinkSpeed, machines: u16) -> io::Result<Self> {
        let file = File::from(memfd_create("lockclock-link", MemfdFlags::CLOEXEC)?);
        file.set_len(u64::from(machines) * size_of::<Queues>() as u64)?;
        Ok(Self { speed, path: format!("/proc/{}/fd/{}", std::process::id(), file.into_raw_fd()).into() })
    }

    /// The interface of one machine.
    pub fn interface(&self, machine: u16) -> io::Result<Interface> {
        let file = File::options().read(true).write(true).open(&self.path)?;
        let (bytes, rights) = (file.metadata()?.len() as usize, ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: only a mapping can share atomics between processes. This one is aligned, has `bytes` bytes and is
        // never unmapped, and any bits are valid `Queues`.
        let all: &'static [Queues] = unsafe {
            let start = mmap(std::ptr::null_mut(), bytes, rights, MapFlags::SHARED, &file, 0)?;
            std::slice::from_raw_parts(start.cast(), bytes / size_of::<Queues>())
        };
        Ok(Interface { speed: self.speed, queues: &all[usize::from(machine)] })
    }
}

#[repr(C, align(64))]
struct Queues {
    outward: Queue,
    inward: Queue,
}

/// When one direction of an interface will have passed all that it has been given.
///
/// As under fair queueing, a small packet waits only for other small ones, and the large ones make room for it.
#[repr(C)]
struct Queue {
    small: AtomicU64,
    all: AtomicU64,
}

impl Queue {
    /// Queues a packet that is there from `start` and takes `cost` to pass, and says when it will have passed.
    fn push(&self, start: u64, cost: u64, is_small: bool) -> u64 {
        let extend = |empty_at: &AtomicU64| {
            empty_at.fetch_max(start, Relaxed);
            empty_at.fetch_add(cost, Relaxed) + cost
        };
        let after_all = extend(&self.all);
        if is_small { extend(&self.small) } else { after_all }
    }
}

/// One machine's connection to an [`EmulatedNetwork`].
#[derive(Clone, Copy)]
pub struct Interface {
    speed: LinkSpeed,
    queues: &'static Queues,
}

impl Interface {
    /// Sends a packet of so many bytes, and gives its timestamp: when its last byte reaches the other machine.
    pub fn send(&self, bytes: usize, now: u64) -> u64 {
        let one_way = self.speed.round_trip.as_nanos() as u64 / 2;
        match self.cost(bytes) {
            Some(cost) => self.queues.outward.push(now, cost, bytes <= MAX_MTU) + one_way,
            None => now + one_way,
        }
    }

    /// Says when a packet may be read. Call it once the timestamp has passed, so that packets queue as they come.
    pub fn receive(&self, bytes: usize, timestamp: u64) -> u64 {
        match self.cost(bytes) {
            // The first byte came earlier, so a packet that has the queue to itself pays for its length only once.
            Some(cost) => self.queues.inward.push(timestamp.saturating_sub(cost), cost, bytes <= MAX_MTU),
            None => timestamp,
        }
    }

    /// When a sender may go on that has been given this timestamp. It waits while the interface is far behind.
    pub fn room_at(&self, timestamp: u64) -> u64 {
        timestamp.saturating_sub((self.speed.round_trip / 2 + SEND_BUFFER).as_nanos() as u64)
    }

    fn cost(&self, bytes: usize) -> Option<u64> {
        self.speed.bytes_per_second.map(|rate| bytes as u64 * 1_000_000_000 / rate)
    }
}

/// Nanoseconds by the clock that all processes of a kernel share. All times here are such.
pub fn now() -> u64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: u64 = 1_000_000;
    /// Takes 10 ms to pass an interface.
    const LARGE: usize = 10_000;

    fn machines() -> [Interface; 3] {
        let speed = LinkSpeed { round_trip: Duration::from_millis(2), bytes_per_second: Some(1_000_000) };
        let network = EmulatedNetwork::create(speed, 3).unwrap();
        [0, 1, 2].map(|machine| network.interface(machine).unwrap())
    }

    #[test]
    fn a_lone_packet_takes_half_the_round_trip_and_its_length_once() {
        let [from, to, _] = machines();
        assert_eq!(to.receive(LARGE, from.send(LARGE, 0)), 11 * MS);
    }

    #[test]
    fn two_senders_share_the_rate_of_their_receiver() {
        let [first, second, to] = machines();
        assert_eq!([first, second].map(|from| to.receive(LARGE, from.send(LARGE, 0))), [11 * MS, 21 * MS]);
    }

    #[test]
    fn a_small_packet_passes_large_ones_and_counts_towards_the_rate() {
        let [from, ..] = machines();
        assert_eq!([LARGE, 1000, LARGE].map(|bytes| from.send(bytes, 0)), [11 * MS, 2 * MS, 22 * MS]);
    }
}
