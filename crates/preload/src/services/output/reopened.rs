//! Another machine's files on which the program uses record locks, opened again for a thread's children.
//!
//! Such a lock belongs to a process and a file, so any descriptor will do for it. But this one shares neither the program's offset nor its
//! `flock`. A child's use of those stops the job, as that of a [stand-in](super::stand_ins) does.

use crate::base::context::ProcessWide;
use crate::base::system_call::borrow;
use crate::remote::handover::lift;
use crate::remote::identity::Identity;
use crate::remote::opened::{Opened, Reopened};
use crate::remote::parked;
use rustix::fs::{OFlags, SeekFrom, seek, tell};
use std::os::fd::AsFd;
use std::sync::Arc;

struct Lent {
    kind: (Identity, OFlags),
    file: Arc<Reopened>,
    offset: u64,
}

static LENT: ProcessWide<Vec<Lent>> = ProcessWide::new(Vec::new());

impl Lent {
    fn is_misused(&self) -> bool {
        let file = borrow(self.file.number());
        tell(file) != Ok(self.offset) || parked::keeps_lock(&file)
    }
}

/// What a child is to have for a file that another thread has open. `None` if this machine lacks it.
pub fn lend(opened: Opened) -> Option<Arc<Reopened>> {
    let flags = if opened.appends { opened.access() | OFlags::APPEND } else { opened.access() };
    let kind = (opened.trail.identity, flags);
    let known = LENT.with(|all| all.extract_if(.., |it| it.kind == kind && !it.is_misused()).next());
    let file = known.map(|it| it.file).or_else(|| {
        let low = opened.trail.follow(flags)?;
        Some(Arc::new(Reopened::new((lift(low.as_fd()), parked::close(low)).0.ok()?)))
    })?;
    let offset = seek(borrow(file.number()), SeekFrom::Start(opened.offset)).ok()?;
    LENT.with(|all| all.push(Lent { kind, file: file.clone(), offset }));
    Some(file)
}

pub(super) fn are_any() -> bool {
    LENT.with(|all| !all.is_empty())
}

/// Whether a child has used what they do not share. They are forgotten if there is none left.
pub(super) fn are_misused() -> bool {
    LENT.with(|all| {
        let is_deserted = !all.is_empty() && !lockclock_sys::ancestry::has_children();
        let are_misused = all.iter().any(Lent::is_misused);
        all.retain(|it| !is_deserted || Arc::strong_count(&it.file) > 1);
        are_misused
    })
}
