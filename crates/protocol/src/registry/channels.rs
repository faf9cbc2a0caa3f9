//! Which ranks have which ends of pipes and sockets.
//!
//! Why it is safe. Ends are never forgotten, so of two ranks with opposite ends of one channel, the second to say so is found.

use super::Registry;
use crate::WorkerId;
use crate::types::call::{Answer, End};
use crate::types::job::{Ending, Job};

/// No library has a name that begins with a zero byte.
fn key(name: u64, end: End) -> String {
    format!("\0{name:x} {end:?}")
}

impl Registry {
    /// Notes that a rank has this end, or ends the job if another has the opposite one.
    pub(super) fn note_end(&mut self, rank: WorkerId, name: u64, end: End, job: &Job) {
        let (own, opposite) =
            (rank.0.to_le_bytes(), if end == End::First { End::Second } else { End::First });
        if self.declared.get(&key(name, opposite)).is_some_and(|holder| *holder != own) {
            return self.end(Ending::failed(format!(
                "{} uses a pipe or socket that leads to another rank, and that would not pass on writes to a region; \
                 use lockclock_barrier, or a semaphore or a condition variable in a region",
                job.name_of(rank)
            )));
        }
        // An end that several have has no one holder.
        let holder = self.declared.entry(key(name, end)).or_insert_with(|| own.into());
        if *holder != own {
            holder.clear();
        }
        self.answer(rank, Ok(Answer::Done), false);
    }
}
