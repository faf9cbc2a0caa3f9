//! `poll` and `select` on descriptors of other threads. No one process can sleep on them all, so each owner is asked
//! in turn, with a short sleep on the caller's own between the rounds.

use super::forwarded::Forwarded;
use crate::base::system_call::{Emulated, SystemCall};
use crate::remote::descriptors;
use crate::synchronisation;
use libc::*;
use lockclock::runtime::Deadline;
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
struct Wait {
    entries: Vec<pollfd>,
    deadline: Option<Deadline>,
    /// The address of the signal mask that holds while it sleeps, or 0.
    mask: usize,
}

/// Does the call, if it waits for another thread's descriptor. The outer `None` is for an owner that has changed.
///
/// # Safety
/// The call's pointers must be null or good.
pub unsafe fn if_foreign(call: SystemCall) -> Option<Emulated> {
    let [first, second, third, fourth, fifth, sixth] = call.arguments;
    let after = |span: Option<Duration>| span.map(Deadline::after);
    // SAFETY: the caller's promise.
    unsafe {
        let time = |at: usize, tick: u64| {
            let &[seconds, ticks] = (at as *const [u64; 2]).as_ref()?;
            Some(
                Duration::from_secs(seconds).saturating_add(Duration::from_nanos(ticks.saturating_mul(tick))),
            )
        };
        let milliseconds = u64::try_from(third as c_int).ok().map(Duration::from_millis);
        let sets = [second, third, fourth];
        #[allow(non_upper_case_globals)]
        match call.number {
            SYS_poll => poll_list(first, second, after(milliseconds), 0),
            SYS_ppoll => poll_list(first, second, after(time(third, 1)), fourth),
            SYS_select => select_sets(first as c_int, sets, after(time(fifth, 1000)), 0),
            SYS_pselect6 => {
                let mask = (sixth as *const usize).as_ref().copied().unwrap_or(0);
                select_sets(first as c_int, sets, after(time(fifth, 1)), mask)
            }
            _ => Some(None),
        }
    }
}

unsafe fn poll_list(list: usize, count: usize, deadline: Option<Deadline>, mask: usize) -> Option<Emulated> {
    let list = (0..count as c_uint as usize).map(|index| (list as *mut pollfd).wrapping_add(index));
    // SAFETY: the caller's promise.
    unsafe {
        let mut wait = Wait { entries: list.clone().map(|entry| *entry).collect(), deadline, mask };
        let Some(result) = wait.if_foreign()? else { return Some(None) };
        list.zip(&wait.entries).for_each(|(entry, polled)| (*entry).revents = polled.revents);
        Some(Some(result))
    }
}

unsafe fn select_sets(
    count: c_int,
    sets: [usize; 3],
    deadline: Option<Deadline>,
    mask: usize,
) -> Option<Emulated> {
    // SAFETY: the program owes the kernel that many bits.
    let byte = |set: usize, number: c_int| unsafe { &mut *(set as *mut u8).add(number as usize / 8) };
    let given = (0..3).filter(|&index| sets[index] != 0);
    let bits = given.flat_map(|index| (0..count).map(move |number| (index, number)));
    let asked: Vec<_> =
        bits.filter(|&(index, number)| *byte(sets[index], number) >> (number % 8) & 1 == 1).collect();
    let entries = asked.iter().map(|&(index, fd)| pollfd { fd, events: SETS[index].0, revents: 0 }).collect();
    let mut wait = Wait { entries, deadline, mask };
    // SAFETY: the caller's promise.
    let Some(result) = unsafe { wait.if_foreign() }? else { return Some(None) };
    if result.is_err() || wait.entries.iter().any(|entry| entry.revents & POLLNVAL != 0) {
        return Some(Some(result.and(Err(Errno::BADF))));
    }
    let idle =
        asked.iter().zip(&wait.entries).filter(|((index, _), entry)| entry.revents & SETS[*index].1 == 0);
    let cleared =
        idle.map(|(&(index, number), _)| *byte(sets[index], number) &= !(1 << (number % 8))).count();
    Some(Some(Ok(asked.len() - cleared)))
}

impl Wait {
    unsafe fn if_foreign(&mut self) -> Option<Emulated> {
        let mut groups: BTreeMap<_, Vec<usize>> = BTreeMap::new();
        for (index, entry) in self.entries.iter_mut().enumerate() {
            entry.revents = 0;
            groups.entry(descriptors::owner_of(entry.fd)).or_default().push(index);
        }
        let own = groups.remove(&None).unwrap_or_default();
        if groups.is_empty() {
            return Some(None);
        }
        let mut sleep = SHORTEST_SLEEP;
        loop {
            for (&owner, indices) in &groups {
                // SAFETY: there is no mask.
                _ = unsafe { self.look(owner, indices, Duration::ZERO, 0) }?;
            }
            let left = self.deadline.map_or(sleep, Deadline::left);
            let span = if self.ready() > 0 { Duration::ZERO } else { left.min(sleep) };
            // SAFETY: the caller's promise.
            let slept = unsafe { self.look(None, &own, span, self.mask) }?;
            if self.ready() > 0 || slept.is_err() || left.is_zero() {
                synchronisation::refresh();
                return Some(Some(if self.ready() > 0 { Ok(self.ready()) } else { slept }));
            }
            sleep = LONGEST_SLEEP.min(2 * sleep);
        }
    }

    fn ready(&self) -> usize {
        self.entries.iter().filter(|entry| entry.revents != 0).count()
    }

    /// Polls the entries of one owner.
    unsafe fn look(
        &mut self,
        owner: Option<WorkerId>,
        indices: &[usize],
        span: Duration,
        mask: usize,
    ) -> Option<Result<usize, Errno>> {
        let mut entries: Vec<_> = indices.iter().map(|&index| self.entries[index]).collect();
        let numbers = entries.iter().map(|entry| entry.fd).collect();
        let mut time = timespec { tv_sec: 0, tv_nsec: span.subsec_nanos().into() };
        let arguments = [entries.as_mut_ptr() as usize, entries.len(), &raw mut time as usize, mask, 8, 0];
        let call = SystemCall { number: SYS_ppoll, arguments };
        // SAFETY: the caller's promise covers the mask, and the rest is ours.
        let result = unsafe {
            let signature = call.signature();
            match owner {
                None => super::pointers::make(call, signature),
                Some(owner) => Forwarded::pack(call, signature, numbers).send(owner, || false)?,
            }
        };
        indices.iter().zip(entries).for_each(|(&index, entry)| self.entries[index] = entry);
        Some(result)
    }
}
