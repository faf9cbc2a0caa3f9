//! When another program may have told the job something, a window reads its whole file again, unless it has a [`Proof`] that
//! nobody else has changed that.
//!
//! Why it is safe. One process [watches](watch) the file. A proof is what that saw before a pass, and holds while it sees the same.
//! The kernel reports every call that writes. It reports no store to a mapping, but the first to a clean page moves the file's time.
//! So the file is synced before the pass, which cleans all pages, and the tick of its time is waited out.
//!
//! The time shows no store on `tmpfs`, nor one that falls within a change of the job's own. The proof then holds only if no other
//! process has the means to make one. A new way to those is a visit, which ends the proof, or a child's `mmap`, which is looked for.

use super::kept;
use super::watch::{self, Sight};
use crate::base::neighbours::neighbours;
use crate::remote::mapped::MAPPED;
use crate::{remote, restart};
use lockclock_protocol::WorkerId;
use lockclock_sys::holds::Hold;
use std::cell::LazyCell;
use std::collections::BTreeMap;

/// The files that the program's descendants have, by inode.
type Holds = Option<BTreeMap<u64, Hold>>;

/// A moment at which the program may have been told something.
pub struct Hearing {
    /// Whether it has taken a lock or a semaphore, or has ever passed descriptors, as programs do that share a mapping.
    is_turn: bool,
    pub may_have_children: bool,
    childrens: LazyCell<Holds>,
}

impl Hearing {
    pub fn new(is_turn: bool) -> Self {
        let neighbours = neighbours();
        let childrens = LazyCell::new(neighbours.childrens_holds);
        let is_turn = is_turn || MAPPED.glance_at(|list| list.has_passed_files);
        Self { is_turn, may_have_children: (neighbours.may_have_children)(), childrens }
    }
}

/// That a window has all that other programs have written to its file. Any thread can check it without a lock.
#[derive(Clone, Copy)]
pub struct Proof {
    pub window: usize,
    pub inode: u64,
    pub watcher: WorkerId,
    pub sight: Sight,
    pub is_small: bool,
    pub is_in_memory: bool,
    /// The firmest hold by which another process could not have changed the file unseen.
    pub harmless: Option<Hold>,
    /// The firmest that any has, once that has been searched for.
    pub found: Option<Option<Hold>>,
}

impl Proof {
    fn look(&self) -> Option<Sight> {
        remote::try_ask(self.watcher, watch::look, self.window)?
    }

    pub fn is_current(&self) -> bool {
        self.look() == Some(self.sight)
    }

    /// The same with the present sight, unless there has been a write or a visit that this thread cannot have caused.
    pub fn renewed(self, has_written: bool) -> Option<Self> {
        let (now, then) = (self.look()?, self.sight);
        // A warden opens a file that is about to be changed.
        let may_have_opened = kept::number_of(self.window).is_none() || restart::is_active();
        let is_own =
            (has_written || now.writes == then.writes) && (may_have_opened || now.visits == then.visits);
        (is_own && now.since == then.since).then_some(Self { sight: now, ..self })
    }

    pub fn depends_on_holds(&self) -> bool {
        self.harmless < Some(Hold::Mapped)
    }

    /// `/proc` hides some processes. So where others are likeliest to store, a pass is made if it is cheap, or if no time would tell.
    pub fn counts_at(&self, hearing: &Hearing) -> bool {
        !(self.is_small && (hearing.is_turn || hearing.may_have_children)
            || self.is_in_memory && hearing.is_turn)
    }

    pub fn holds(&self, hearing: &Hearing) -> bool {
        let childrens =
            || hearing.may_have_children.then(|| hearing.childrens.as_ref()?.get(&self.inode).copied())?;
        let is_unshared = || self.found.is_some_and(|it| it <= self.harmless) && childrens() <= self.harmless;
        self.counts_at(hearing) && (!self.depends_on_holds() || is_unshared()) && self.is_current()
    }
}

/// What a window keeps of its proofs.
#[derive(Default)]
pub struct Proofs {
    pub latest: Option<Proof>,
    /// The passes since the last attempt at one, and the attempts since one has spared a pass.
    pub passes: usize,
    pub attempts: u32,
}
