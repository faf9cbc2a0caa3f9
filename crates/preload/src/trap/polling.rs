//! `poll` and `select` on descriptors of other threads. No one process can sleep on them all, so each owner is asked
//! in turn, with a short sleep on the caller's own between the rounds. A handler ends the wait, in whichever part of a round it runs.

use super::delivery;
use super::forwarded::Forwarded;
use crate::base::signal_set::Signals;
use crate::base::system_call::SystemCall;
use crate::remote::descriptors;
use crate::synchronisation;
use libc::*;
use lockclock::runtime::{self, Deadline};
use lockclock_protocol::WorkerId;
use rustix::io::Errno;
use std::collections::BTreeMap;
use std::time::Duration;

/// The sleep between rounds doubles from the first of these to the second.
const SHORTEST_SLEEP: Duration = Duration::from_micros(200);
const LONGEST_SLEEP: Duration = Duration::from_millis(20);
/// What is asked for, and what counts as ready, for each of `select`'s three sets.
const SETS: [(c_short, c_short); 3] =
    [(POLLIN, POLLIN | POLLHUP | POLLERR), (POLLOUT, POLLOUT | POLLERR), (POLLPRI, POLLPRI)];

/// A wait for any of some descriptors.
pub struct Wait {
    call: SystemCall,
    /// How many signals the thread had been sent as it began.
    signals: u64,
    entries: Vec<pollfd>,
    /// The indices of each owner's entries. This worker's come last.
    groups: Vec<(Option<WorkerId>, Vec<usize>)>,
}

/// The byte and the bit for a descriptor, in one of the sets of a `select`.
fn bit(call: SystemCall, set: usize, number: c_int) -> Option<(&'static mut u8, u8)> {
    Some((call.places(1 + set).next()?.get_mut(number as usize / 8)?, 1 << (number % 8)))
}

impl Wait {
    /// `None` unless the call waits for another thread's descriptor.
    pub fn if_foreign(call: SystemCall) -> Option<Self> {
        let signals = runtime::signals_relayed();
        let entries: Vec<_> = match call.number {
            SYS_poll | SYS_ppoll => {
                Self::list(call).iter().map(|&entry| pollfd { revents: 0, ..entry }).collect()
            }
            SYS_select | SYS_pselect6 => {
                let bits =
                    (0..3).flat_map(|set| (0..call.arguments[0] as c_int).map(move |number| (set, number)));
                let asked = bits.filter(|&(set, number)| {
                    bit(call, set, number).is_some_and(|(byte, bit)| *byte & bit != 0)
                });
                asked.map(|(set, fd)| pollfd { fd, events: SETS[set].0, revents: 0 }).collect()
            }
            _ => return None,
        };
        let mut groups = BTreeMap::from([(None, Vec::new())]);
        for (index, entry) in entries.iter().enumerate() {
            groups.entry(descriptors::owner_of(entry.fd)).or_default().push(index);
        }
        (groups.len() > 1).then(|| Self {
            call,
            signals,
            entries,
            groups: groups.into_iter().rev().collect(),
        })
    }

    fn list(call: SystemCall) -> &'static mut [pollfd] {
        // SAFETY: any bytes are entries.
        call.places(0).next().map_or(&mut [], |list| unsafe { list.align_to_mut() }.1)
    }

    /// Its timeout, and the address of the signal mask that holds while it sleeps, or 0.
    fn terms(&self) -> (Option<Duration>, usize) {
        let time = |index, tick: u64| {
            let [seconds, ticks] = self.call.words(index)?;
            Some(
                Duration::from_secs(seconds).saturating_add(Duration::from_nanos(ticks.saturating_mul(tick))),
            )
        };
        match self.call.number {
            SYS_poll => (u64::try_from(self.call.arguments[2] as c_int).ok().map(Duration::from_millis), 0),
            SYS_ppoll => (time(2, 1), self.call.arguments[3]),
            SYS_select => (time(4, 1000), 0),
            _ => (time(4, 1), self.call.places(5).next().map_or(0, |mask| mask.as_ptr().addr())),
        }
    }

    /// `None` if an owner has changed.
    pub fn run(mut self) -> Option<Result<usize, Errno>> {
        let (timeout, mask) = self.terms();
        // SAFETY: the program owes the kernel a whole set, or null.
        let Some(&during) = (unsafe { (mask as *const u64).as_ref() }) else {
            return self.go_round(timeout, mask);
        };
        // What the call's mask blocks must wait between the sleeps too, and does not count if it has come already.
        let before = Signals::ALL_BUT_TRAPS.change_mask(SIG_BLOCK);
        self.signals = runtime::signals_relayed();
        Signals(before.0 | during & Signals::ALL_BUT_TRAPS.0).block_exactly();
        delivery::note_long_poll(true);
        let result = self.go_round(timeout, mask);
        delivery::note_long_poll(false);
        before.block_exactly();
        result
    }

    fn go_round(&mut self, timeout: Option<Duration>, mask: usize) -> Option<Result<usize, Errno>> {
        let (deadline, mut sleep) = (timeout.map(Deadline::after), SHORTEST_SLEEP);
        let own = self.groups.len() - 1;
        loop {
            for group in 0..own {
                _ = self.look(group, Duration::ZERO, 0)?;
            }
            let left = deadline.map_or(sleep, Deadline::left);
            let is_over = self.ready() > 0 || self.is_interrupted();
            let slept = match self.look(own, if is_over { Duration::ZERO } else { left.min(sleep) }, mask)? {
                Ok(_) if self.is_interrupted() => Err(Errno::INTR),
                slept => slept,
            };
            if self.ready() > 0 || slept.is_err() || left.is_zero() {
                synchronisation::refresh();
                self.report_time(deadline.map_or(Duration::ZERO, Deadline::left));
                return Some(if self.ready() > 0 || slept.is_ok() { self.report() } else { slept });
            }
            sleep = LONGEST_SLEEP.min(2 * sleep);
        }
    }

    fn is_interrupted(&self) -> bool {
        runtime::signals_relayed() != self.signals
    }

    /// Says how much of its timeout is left, as the kernel does for all but `poll`.
    fn report_time(&self, left: Duration) {
        let (index, part) = match self.call.number {
            SYS_poll => return,
            SYS_ppoll => (2, left.subsec_nanos()),
            SYS_select => (4, left.subsec_micros()),
            _ => (4, left.subsec_nanos()),
        };
        let words = [left.as_secs(), part.into()].map(u64::to_ne_bytes);
        self.call.places(index).for_each(|time| time.copy_from_slice(words.as_flattened()));
    }

    fn ready(&self) -> usize {
        self.entries.iter().filter(|entry| entry.revents != 0).count()
    }

    /// Polls the entries of one owner.
    fn look(&mut self, group: usize, span: Duration, mask: usize) -> Option<Result<usize, Errno>> {
        let (owner, indices) = &self.groups[group];
        let mut entries: Vec<_> = indices.iter().map(|&index| self.entries[index]).collect();
        let numbers = entries.iter().map(|entry| entry.fd).collect();
        let mut time = timespec { tv_sec: 0, tv_nsec: span.subsec_nanos().into() };
        let arguments = [entries.as_mut_ptr() as usize, entries.len(), &raw mut time as usize, mask, 8];
        // SAFETY: the mask is the program's, and the rest is ours.
        let call = unsafe { SystemCall::new(SYS_ppoll, arguments) };
        let result = match *owner {
            None => call.make_staged(),
            Some(owner) => Forwarded::pack(call, numbers).send(owner, || false)?,
        };
        indices.iter().zip(entries).for_each(|(&index, entry)| self.entries[index] = entry);
        Some(result)
    }

    /// Tells the program what is ready, in the form of its call.
    fn report(&self) -> Result<usize, Errno> {
        if matches!(self.call.number, SYS_poll | SYS_ppoll) {
            Self::list(self.call)
                .iter_mut()
                .zip(&self.entries)
                .for_each(|(given, polled)| given.revents = polled.revents);
            return Ok(self.ready());
        } else if self.entries.iter().any(|entry| entry.revents & POLLNVAL != 0) {
            return Err(Errno::BADF);
        }
        let mut ready = self.entries.len();
        for (set, (asked, counted)) in SETS.into_iter().enumerate() {
            for idle in
                self.entries.iter().filter(|entry| entry.events == asked && entry.revents & counted == 0)
            {
                bit(self.call, set, idle.fd).into_iter().for_each(|(byte, bit)| *byte &= !bit);
                ready -= 1;
            }
        }
        Ok(ready)
    }
}
