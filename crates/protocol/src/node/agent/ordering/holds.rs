//! Which of this node's workers must stand still.
//!
//! Why it is safe. Only a worker that may read one of a hold's pages could see a part of what is stored there, or be left with a stale page.
//! Each answer says which pages a worker gains and loses, so all such workers are known, also those that gain one meanwhile.

use crate::context::{Context, Event};
use crate::{NodeId, WorkerId};
use lockclock_memory::PageMap;
use std::collections::{BTreeMap, BTreeSet};

/// What they stand still for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Cause {
    /// This worker, here or elsewhere, is publishing.
    Showing(WorkerId),
    /// This one of the node's own workers stores straight to the image.
    Alone(WorkerId),
    /// That node has yet to answer the cancellation with this number.
    Cancelling(NodeId, u64),
}

struct Hold {
    /// `None` if it may be any page.
    pages: Option<PageMap>,
    held: BTreeSet<WorkerId>,
}

#[derive(Default)]
pub(super) struct Holds(BTreeMap<Cause, Hold>);

impl Holds {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Begins a hold that so far holds nobody, or adds to its pages.
    pub fn add(&mut self, cause: Cause, pages: Option<&PageMap>) {
        let hold =
            self.0.entry(cause).or_insert(Hold { pages: Some(PageMap::default()), held: BTreeSet::new() });
        match (&mut hold.pages, pages) {
            (Some(all), Some(more)) => all.add(more.blocks()),
            (all, _) => *all = None,
        }
    }

    /// The holds that have one of these pages.
    pub fn on<'a>(&'a self, pages: &'a PageMap) -> impl Iterator<Item = Cause> + 'a {
        let concerns = |hold: &Hold| hold.pages.as_ref().is_none_or(|it| it.meets(pages));
        self.0.iter().filter(move |(_, hold)| concerns(hold)).map(|(&cause, _)| cause)
    }

    /// Each hold's cause, its pages, and whether it holds anybody.
    pub fn iter(&self) -> impl Iterator<Item = (Cause, Option<&PageMap>, bool)> {
        self.0.iter().map(|(&cause, hold)| (cause, hold.pages.as_ref(), !hold.held.is_empty()))
    }

    /// Has a worker stand still, unless the hold is its own.
    pub fn hold(&mut self, cause: Cause, worker: WorkerId, cx: &mut Context) {
        let is_own = [Cause::Showing(worker), Cause::Alone(worker)].contains(&cause);
        if !is_own && self.0.get_mut(&cause).is_some_and(|hold| hold.held.insert(worker)) {
            self.interrupt(worker, cx);
        }
    }

    /// Those that it held give up their stale pages, and go on unless another holds them.
    pub fn end(&mut self, cause: Cause, cx: &mut Context) {
        self.0.remove(&cause).into_iter().flat_map(|it| it.held).for_each(|it| self.interrupt(it, cx));
    }

    pub fn interrupt(&self, worker: WorkerId, cx: &mut Context) {
        cx.emit(Event::Interrupt { worker, is_held: self.0.values().any(|it| it.held.contains(&worker)) });
    }
}
