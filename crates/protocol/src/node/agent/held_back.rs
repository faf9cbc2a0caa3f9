//! Bytes that a worker has [handed over but not saved](crate::worker), as every node knows them.
//!
//! Why it is safe. The hand-over waits until every node has noted the bytes, and a node names their pages in its next answer
//! to each of its workers. So whoever learns of the hand-over asks before it uses them. Their worker takes them off the list
//! only once they are saved and published. Its end takes them off too, and that is made known only after a round, which
//! publishes whatever it had saved. Or else their node has [cut](super::cuts) their section, and published them itself.
//! Nobody waits for bytes that are older than their page's tombstone, since their release cannot bring them back.

use crate::context::{Context, TICK};
use crate::types::byte_set::{ByteSet, HeldBytes};
use crate::types::call::Handed;
use crate::wire::{HoldingBack, Message};
use crate::{NodeId, WorkerId};
use lockclock_memory::{Address, Changes, Page, Stamp};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

/// For how long a node's workers wait for an atomic's change or an initialiser, before its section is cut. It decides no answer. A
/// shorter time would resolve a cycle of waits sooner, and let the death of a holder that is merely slow end the job more often.
const PATIENCE: Duration = Duration::from_secs(1);
const PATIENT_TICKS: u32 = (PATIENCE.as_micros() / TICK.as_micros()) as u32;

/// What one worker holds back.
#[derive(Default)]
struct Bytes {
    pages: BTreeMap<Page, HeldBytes>,
    /// How many of those have bytes of atomics or initialisers.
    with_atomics: usize,
}

impl Bytes {
    fn get(&self, page: &Page) -> Option<&HeldBytes> {
        self.pages.get(page)
    }

    fn has_atomics(&self) -> bool {
        self.with_atomics > 0
    }

    fn apply(&mut self, changes: Vec<(Page, HeldBytes)>) {
        for (page, held) in changes {
            self.with_atomics += usize::from(!held.set.is_empty() && !held.atomic.is_empty());
            let old =
                if held.set.is_empty() { self.pages.remove(&page) } else { self.pages.insert(page, held) };
            self.with_atomics -= usize::from(old.is_some_and(|old| !old.atomic.is_empty()));
        }
    }
}

/// What one of this node's workers holds back.
#[derive(Default)]
struct Own {
    bytes: Bytes,
    /// Each node, once for every message that it has yet to note. A new epoch's may still be on its way at the next change.
    unheard: Vec<NodeId>,
}

impl Own {
    /// These pages as the nodes are told of them.
    fn told(&self, mut pages: Vec<(Page, HeldBytes)>) -> Vec<(Page, HeldBytes)> {
        for (_, held) in
            pages.iter_mut().filter(|(page, _)| !HeldBytes::are_values_told(&self.bytes.pages, *page))
        {
            held.written = None;
        }
        pages
    }

    fn await_notes(&mut self, from: impl IntoIterator<Item = NodeId>) {
        self.unheard.extend(from);
    }

    fn hear(&mut self, from: NodeId) {
        self.unheard
            .iter()
            .position(|&node| node == from)
            .inspect(|&index| _ = self.unheard.swap_remove(index));
    }
}

/// A worker that holds bytes of atomics or initialisers back.
struct Changer {
    node: NodeId,
    /// For how many ticks any worker here has waited for those.
    waited: u32,
}

#[derive(Default)]
pub(super) struct HeldBack {
    known: BTreeMap<WorkerId, Bytes>,
    changers: BTreeMap<WorkerId, Changer>,
    own: BTreeMap<WorkerId, Own>,
}

impl HeldBack {
    /// Tells every node of a change by one of this node's workers.
    pub fn announce(&mut self, worker: WorkerId, pages: Vec<(Page, HeldBytes)>, cx: &mut Context) {
        let own = self.own.entry(worker).or_default();
        own.bytes.apply(pages.clone());
        own.await_notes(cx.view.nodes());
        // Whoever hears of these bytes and stores over them must stamp that later.
        cx.time =
            pages.iter().flat_map(|(_, held)| &held.written).fold(cx.time, |time, it| time.max(it.latest()));
        cx.broadcast(&Message::HeldBack(worker, HoldingBack::Changed(own.told(pages))));
    }

    /// Whether one of this node's workers holds bytes of atomics or initialisers back.
    pub fn has_atomics(&self, worker: WorkerId) -> bool {
        self.own.get(&worker).is_some_and(|own| own.bytes.has_atomics())
    }

    /// Whether a release of that worker's has any byte that it holds back.
    pub fn has_any_of(&self, worker: WorkerId, changes: &Changes) -> bool {
        let Some(Own { bytes, .. }) = self.own.get(&worker) else { return false };
        changes.iter().any(|(page, diff)| {
            bytes.get(&page).is_some_and(|held| !ByteSet::of(diff).among(&held.set).is_empty())
        })
    }

    /// All that it holds back, as far as it has told the values.
    pub fn values(&self, worker: WorkerId) -> Changes {
        let values = |(&page, held): (&Page, &HeldBytes)| {
            let mut diff = held.written.clone()?;
            held.set.confine(&mut diff);
            Some((page, diff))
        };
        self.own.get(&worker).into_iter().flat_map(|own| &own.bytes.pages).filter_map(values).collect()
    }

    /// Takes these bytes of its off the list, unless it has written them again.
    pub fn let_go(&mut self, worker: WorkerId, published: &Changes, cx: &mut Context) {
        let left = |(page, diff)| {
            let HeldBytes { set, written, atomic, latest } = self.own.get(&worker)?.bytes.get(&page)?.clone();
            let mut written = written?;
            written.drop_covered(diff);
            let set = set.among(&ByteSet::of(&written));
            Some((page, HeldBytes { atomic: atomic.among(&set), set, written: Some(written), latest }))
        };
        self.announce(worker, published.iter().filter_map(left).collect(), cx);
    }

    pub fn knows_of_atomics(&self) -> bool {
        !self.changers.is_empty()
    }

    /// The others than `worker` whose atomics or initialisers have written any of these bytes, which lie within a page.
    pub fn changers(&self, worker: WorkerId, range: &Range<Address>) -> impl Iterator<Item = WorkerId> {
        self.changers.keys().copied().filter(move |holder| {
            let held = self.known[holder].get(&range.start.page());
            planted::bug!(PlainBytesCutSection => return held.is_some_and(|it| it.set.meets(offsets(range))));
            *holder != worker && held.is_some_and(|held| held.atomic.meets(offsets(range)))
        })
    }

    /// Workers here have waited for those of these holders for another tick. The request is repeated, since an epoch may drop it.
    pub fn count_waits(&mut self, holders: BTreeSet<WorkerId>, cx: &mut Context) {
        for (&holder, changer) in self.changers.iter_mut().filter(|(holder, _)| holders.contains(holder)) {
            changer.waited += 1;
            planted::bug!(CutAtOnce => changer.waited = PATIENT_TICKS);
            if changer.waited == PATIENT_TICKS {
                changer.waited = 0;
                planted::bug!(SectionNeverCut => continue);
                if cx.view.has(changer.node) {
                    cx.send(changer.node, Message::HeldBack(holder, HoldingBack::Wanted));
                }
            }
        }
    }

    pub fn is_announced(&self, worker: WorkerId) -> bool {
        self.own.get(&worker).is_none_or(|own| own.unheard.is_empty())
    }

    /// The last change may have been dropped, and a node may have joined.
    pub fn enter(&mut self, cx: &mut Context) {
        for (&worker, own) in &mut self.own {
            own.unheard = cx.view.nodes().collect();
            cx.broadcast(&Message::HeldBack(
                worker,
                HoldingBack::All(own.told(Vec::from_iter(own.bytes.pages.clone()))),
            ));
        }
    }

    /// Takes a message, and gives the pages of which this node's other workers must now be told.
    pub fn handle_message(
        &mut self,
        (from, worker): (NodeId, WorkerId),
        message: HoldingBack,
        has_retired: bool,
        cx: &mut Context,
    ) -> Vec<Page> {
        let pages = match message {
            HoldingBack::Changed(pages) => pages,
            HoldingBack::All(pages) => {
                self.known.remove(&worker);
                pages
            }
            HoldingBack::Noted => {
                self.own.entry(worker).and_modify(|own| own.hear(from));
                self.own.retain(|_, own| !(own.bytes.pages.is_empty() && own.unheard.is_empty()));
                return Vec::new();
            }
            // Those bytes have been saved meanwhile.
            HoldingBack::Wanted => return Vec::new(),
        };
        cx.send(from, Message::HeldBack(worker, HoldingBack::Noted));
        if has_retired {
            return Vec::new();
        }
        let news = pages.iter().filter(|(_, held)| !held.set.is_empty()).map(|&(page, _)| page).collect();
        self.known.entry(worker).or_default().apply(pages);
        if self.known[&worker].has_atomics() {
            self.changers.entry(worker).or_insert(Changer { node: from, waited: 0 });
        } else {
            self.changers.remove(&worker);
        }
        self.known.retain(|_, bytes| !bytes.pages.is_empty());
        news
    }

    /// A worker has left or died. Tells whether it had held anything back.
    pub fn forget(&mut self, worker: WorkerId) -> bool {
        self.own.remove(&worker);
        self.changers.remove(&worker);
        self.known.remove(&worker).is_some()
    }

    pub fn pages(&self) -> impl Iterator<Item = Page> {
        self.known.values().flat_map(|bytes| bytes.pages.keys()).copied()
    }

    /// What others than `worker` hold back of a page.
    fn from(&self, worker: WorkerId, page: Page) -> impl Iterator<Item = &HeldBytes> {
        self.known
            .iter()
            .filter(move |&(&holder, _)| holder != worker)
            .filter_map(move |(_, it)| it.get(&page))
    }

    /// The same, unless the page has been discarded since.
    pub fn living(&self, worker: WorkerId, page: Page, cx: &Context) -> impl Iterator<Item = &HeldBytes> {
        let tombstone = cx.dead_bytes.tombstone(page);
        planted::bug!(FreedBytesAwaited => let tombstone = None);
        self.from(worker, page).filter(move |held| tombstone.is_none_or(|time| held.latest > time))
    }

    /// What others than `worker` hold back of an aligned word.
    pub fn handed(&self, worker: WorkerId, word: Address) -> Handed {
        let mut bytes = [None; Handed::BYTES];
        for held in self.from(worker, word.page()) {
            let values = held.values();
            for (byte, at) in
                bytes.iter_mut().zip(word.offset()..).filter(|&(_, at)| held.set.meets(at..at + 1))
            {
                match (*byte, values.as_ref().map(|values| values[at])) {
                    (None, Some(value)) => *byte = Some(value),
                    _ => return Handed::Untold,
                }
            }
        }
        Handed::of(bytes)
    }

    /// Whether `worker` may use these bytes, which lie within a page, and have been overwritten at the time `since`.
    pub fn allows(&self, worker: WorkerId, range: &Range<Address>, since: Stamp, cx: &Context) -> bool {
        planted::bug!(HeldBackBytesRead => return true);
        !self.living(worker, range.start.page(), cx).any(|held| held.meets(offsets(range), since))
    }
}

fn offsets(range: &Range<Address>) -> Range<usize> {
    range.start.offset()..range.start.offset() + (range.end.0 - range.start.0) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_message_needs_an_answer_of_its_own() {
        let mut own = Own::default();
        own.await_notes([NodeId(0), NodeId(1)]);
        own.hear(NodeId(0));
        own.await_notes([NodeId(0), NodeId(1)]);
        [0, 1].into_iter().for_each(|node| own.hear(NodeId(node)));
        assert_eq!(own.unheard, [NodeId(1)]);
    }
}
