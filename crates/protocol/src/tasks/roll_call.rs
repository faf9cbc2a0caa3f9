//! How the members that have tasks agree to fetch the others from the barrier at which those wait.
//!
//! Nobody can leave a barrier until all have come to it. So the makers come too, ahead of their time, but only if that is sure to
//! complete it. Otherwise they could wait there for a member that waits for them.
//!
//! Why it is safe. A maker answers for itself, and for the unbroken run of waiters that follows it round the team. No two runs overlap,
//! and a waiter stays one. A maker takes its answer back only if the roll has not been full. So once it is, every member comes.

/// One team's. It lies under the team's lock, and begins as zeroes.
#[derive(Default)]
pub struct RollCall {
    present: u32,
    /// The number of the last barrier at which all were.
    full_at: u64,
}

impl RollCall {
    /// For a maker that answers for `now` members at this barrier, where it last did for `before`. It tells whether all are to
    /// come, unless it is too early to say.
    pub fn answer(
        &mut self,
        barrier: u64,
        [before, now]: [u32; 2],
        members: u32,
        gives_up: bool,
    ) -> Option<bool> {
        if self.full_at != barrier {
            self.present += now - before;
        }
        if self.present == members {
            *self = Self { present: 0, full_at: barrier };
        }
        if self.full_at == barrier {
            return Some(true);
        }
        gives_up.then(|| {
            self.present -= now;
            false
        })
    }
}
