//! Sections that are *cut*: others have gone on from a part of them, so they can no longer be discarded.
//!
//! An atomic's change or an initialiser is [held back](super::held_back) with the rest of its section, and its next user waits for the
//! unlock. But the holder may be waiting for that very worker. So whoever has waited for long asks the holder's node, which publishes
//! all that the holder has held back so far, and from then on each later change of that section at once. The node has the bytes, so it
//! does not matter what the holder is doing: it may be blocked in a call of any kind, or in the kernel.
//!
//! Why it is safe. The registry has logged the cut before any byte leaves. If the worker dies then, the job ends, its locks are never
//! granted again, and no later job resumes from that unless it is asked to repair it. The cut ends only when unlocks have saved every
//! byte that was published, and the last of those returns only once that is logged too. The bytes keep their stamps, so the unlock
//! overwrites nothing that others have stored since. The holder is told of them before anybody may use them, and then sees such stores.

use super::Agent;
use super::client::Task;
use crate::WorkerId;
use crate::context::Context;
use crate::page::Stamped;
use crate::registry::Ask;
use crate::wire::request::Release;
use lockclock_memory::Changes;
use std::collections::BTreeMap;

/// What the registry says of a worker's sections.
#[derive(Clone, Copy, Default, PartialEq)]
enum Logged {
    #[default]
    Whole,
    /// It has been asked to say this of whether one is cut, and has not answered.
    Changing(bool),
    Cut,
}

/// What a worker is in the middle of, so that its node may not publish what it holds back.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Flux {
    #[default]
    None,
    /// It has just held an atomic's change back. Until it has interrupted all others, and gives the word's lock up, some may still
    /// have the page: those on this node would see the change sooner than the rest.
    Changing,
    /// An unlock is saving some of those bytes, and it has yet to say which are left.
    Releasing,
    /// It is leaving or dead.
    Ending,
}

#[derive(Default)]
struct Cut {
    logged: Logged,
    /// Another worker has waited for long.
    is_wanted: bool,
    /// The bytes that have been published, and that no release has taken yet.
    exposed: Changes,
    /// Those of them that are still on their way.
    publishing: Option<(Changes, Stamped)>,
}

/// This node's workers that have such a section, or are about to.
#[derive(Default)]
pub(super) struct Cuts(BTreeMap<WorkerId, Cut>);

impl Cuts {
    pub fn want(&mut self, worker: WorkerId) {
        self.0.entry(worker).or_default().is_wanted = true;
    }

    /// Whether others may have used a part of a worker's open sections.
    pub fn has_exposed(&self, worker: WorkerId) -> bool {
        self.0.get(&worker).is_some_and(|cut| !cut.exposed.is_empty())
    }

    pub fn is_logged(&self, worker: WorkerId) -> bool {
        self.0.get(&worker).is_some_and(|cut| cut.logged == Logged::Cut)
    }

    pub fn forget(&mut self, worker: WorkerId) {
        self.0.remove(&worker);
    }

    /// The last epoch's asks may have been dropped.
    pub fn enter(&self, cx: &mut Context) {
        planted::bug!(CutNotAskedAgain => return);
        for (&worker, cut) in &self.0 {
            if let Logged::Changing(is_cut) = cut.logged {
                cx.ask_registry(Ask::Cut(worker, is_cut));
            }
        }
    }
}

impl Agent {
    /// To be told of each release as it comes.
    pub(super) fn note_release_for_cuts(&mut self, worker: WorkerId, release: &Release, cx: &Context) {
        if !cx.job.outlives(worker) {
            return;
        }
        let client = self.clients.of(worker);
        if client.flux != Flux::Ending {
            let takes_held = self.held_back.has_any_of(worker, &release.changes);
            client.flux = if takes_held { Flux::Releasing } else { Flux::None };
        }
        if release.leaves_cut_section {
            self.cuts.0.entry(worker).or_default();
        }
        let Some(cut) = self.cuts.0.get_mut(&worker) else { return };
        cut.exposed.drop_covered(&release.changes);
        // Bytes of a block that has been freed are in no release.
        let is_last = !release.keep && self.locks.held_by(worker).all(|held| held == release.lock);
        planted::bug!(AnyUnlockEndsCut => let is_last = !release.keep);
        if is_last {
            cut.exposed = Changes::default();
        }
    }

    /// Whether the registry would take a worker's death as it should: for the job's end if a section is cut, and else not.
    pub(super) fn is_cut_on_record(&mut self, worker: WorkerId) -> bool {
        let Some(cut) = self.cuts.0.get(&worker) else { return true };
        match cut.logged {
            Logged::Whole => true,
            Logged::Changing(_) => false,
            Logged::Cut => !cut.exposed.is_empty() || self.clients.of(worker).has_cut_section,
        }
    }

    /// A write is saved once its unlock returns, so a machine's loss must not end the job from then on.
    pub(super) fn may_unlock_return(&mut self, worker: WorkerId) -> bool {
        planted::bug!(UnlockReturnsWhileCut => return true);
        self.is_cut_on_record(worker)
    }

    /// The registry has logged what it was asked to, perhaps by another node.
    pub(super) fn handle_cut(&mut self, worker: WorkerId, is_cut: bool, cx: &mut Context) {
        if let Some(cut) = self.cuts.0.get_mut(&worker) {
            cut.logged = if is_cut { Logged::Cut } else { Logged::Whole };
            self.advance(worker, cx);
        }
    }

    pub(super) fn advance_cuts(&mut self, cx: &mut Context) {
        if self.cuts.0.is_empty() {
            return;
        }
        for worker in Vec::from_iter(self.cuts.0.keys().copied()) {
            while self.step_cut(worker, cx) {
                self.advance(worker, cx);
            }
        }
    }

    /// Tells whether it has done anything.
    fn step_cut(&mut self, worker: WorkerId, cx: &mut Context) -> bool {
        let Some(cut) = self.cuts.0.get_mut(&worker) else { return false };
        if let Some((_, stamped)) = &mut cut.publishing {
            let is_published = self.pages.advance_stamped(stamped, cx);
            planted::bug!(CutBytesFreedUnpublished => let is_published = true);
            let Some((bytes, _)) = cut.publishing.take_if(|_| is_published) else { return false };
            self.let_go(worker, &bytes, cx);
            return true;
        }
        let client = self.clients.of(worker);
        let is_saving = matches!(client.task, Task::Release(..) | Task::Save(..));
        let has_atomics =
            matches!(client.flux, Flux::None | Flux::Changing) && self.held_back.has_atomics(worker);
        cut.is_wanted &= has_atomics;
        let is_due = cut.is_wanted || has_atomics && !cut.exposed.is_empty();
        let must_be_cut = is_due || client.has_cut_section || !cut.exposed.is_empty();
        let is_cut = cut.logged == Logged::Cut;
        planted::bug!(CutPublishedUnlogged => let is_cut = is_cut || cut.logged == Logged::Changing(true));
        if is_cut && is_due {
            let may_publish = client.flux == Flux::None
                && !is_saving
                && self.held_back.is_announced(worker)
                && self.locks.await_shown_saved(worker, None, cx);
            if may_publish {
                let bytes = self.held_back.values(worker);
                cut.is_wanted = false;
                cut.exposed.merge(&bytes);
                let stamped = self.pages.publish_stamped(&bytes, cx);
                cut.publishing = Some((bytes, stamped));
            }
            return may_publish;
        }
        match cut.logged {
            Logged::Whole if !must_be_cut => self.cuts.forget(worker),
            Logged::Whole | Logged::Cut if must_be_cut != is_cut && (must_be_cut || !is_saving) => {
                cut.logged = Logged::Changing(must_be_cut);
                cx.ask_registry(Ask::Cut(worker, must_be_cut));
            }
            _ => return false,
        }
        true
    }

    /// These bytes of a worker's are in their pages now.
    fn let_go(&mut self, worker: WorkerId, bytes: &Changes, cx: &mut Context) {
        self.held_back.let_go(worker, bytes, cx);
        planted::bug!(HolderNotToldOfCut => return);
        self.clients.of(worker).published.merge(bytes);
        crate::types::news::announce(worker, &*cx.image);
        self.seating.note_stale_pages(worker, &*cx.image);
    }
}
