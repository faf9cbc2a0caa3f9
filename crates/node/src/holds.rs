//! Which of this node's workers stand still while another publishes its ordered stores.
//!
//! Why it is safe. Only a worker that may read one of the publication's pages could see a part of it, or be left with a stale page.
//! Each answer says which pages a worker gains and loses, so all such workers are known, also those that gain one meanwhile.

use lockclock_memory::PageMap;
use lockclock_protocol::WorkerId;
use lockclock_protocol::wire::request::Done;
use rustc_hash::{FxHashMap, FxHashSet};

struct Hold {
    /// `None` if the publication may be of any page.
    pages: Option<PageMap>,
    held: FxHashSet<WorkerId>,
}

impl Hold {
    fn concerns(&self, readable: &PageMap) -> bool {
        let meets = |pages: &PageMap| pages.blocks().any(|(block, it)| !(readable.of(block) & it).is_empty());
        self.pages.as_ref().is_none_or(meets)
    }
}

#[derive(Default)]
pub struct Holds {
    /// By the worker that publishes, here or elsewhere.
    holds: FxHashMap<WorkerId, Hold>,
    readable: FxHashMap<WorkerId, PageMap>,
}

impl Holds {
    /// Gives the workers that must now stand still.
    pub fn begin(&mut self, holder: WorkerId, pages: Option<PageMap>) -> FxHashSet<WorkerId> {
        let mut hold = Hold { pages, held: FxHashSet::default() };
        let concerned =
            self.readable.iter().filter(|&(&id, readable)| id != holder && hold.concerns(readable));
        hold.held = concerned.map(|(&id, _)| id).collect();
        self.holds.entry(holder).insert_entry(hold).get().held.clone()
    }

    /// Gives those that have stood still.
    pub fn end(&mut self, holder: WorkerId) -> FxHashSet<WorkerId> {
        self.holds.remove(&holder).map(|hold| hold.held).unwrap_or_default()
    }

    pub fn holders(&self) -> Vec<WorkerId> {
        self.holds.keys().copied().collect()
    }

    pub fn is_held(&self, id: WorkerId) -> bool {
        self.holds.values().any(|hold| hold.held.contains(&id))
    }

    /// Notes an answer to a worker, or a new worker with an empty one. Tells whether it must stand still for that.
    pub fn note(&mut self, id: WorkerId, done: &Done) -> bool {
        let readable = self.readable.entry(id).or_default();
        readable.remove(done.stale.iter().copied());
        readable.add(done.granted.iter().map(|grant| (grant.block, grant.pages)));
        let concerned =
            self.holds.iter_mut().filter(|(holder, hold)| **holder != id && hold.concerns(readable));
        concerned.map(|(_, hold)| hold.held.insert(id)).filter(|&is_new| is_new).count() > 0
    }

    pub fn forget(&mut self, id: WorkerId) {
        self.readable.remove(&id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockclock_memory::{Page, PageSet};
    use lockclock_protocol::call::Access;
    use lockclock_protocol::wire::request::Grant;

    fn grant(page: Page) -> Done {
        let grant =
            Grant { block: page.block(), pages: PageSet::of(page), access: Access::Read, is_blank: false };
        Done { granted: vec![grant], ..Done::default() }
    }

    #[test]
    fn a_worker_stands_still_if_it_has_or_gains_one_of_the_pages() {
        let ([holder, reader, other], mut holds) = ([0, 1, 2].map(WorkerId), Holds::default());
        for (id, page) in [(holder, 7), (reader, 7), (other, 8)] {
            assert!(!holds.note(id, &grant(Page(page))));
        }
        assert_eq!(Vec::from_iter(holds.begin(holder, Some(PageMap::from_iter([Page(7)])))), [reader]);
        assert!(!holds.note(other, &grant(Page(9))) && !holds.is_held(other));
        assert!(holds.note(other, &grant(Page(7))) && holds.is_held(other));
        assert_eq!(holds.end(holder).len(), 2);
        assert_eq!(holds.begin(holder, None).len(), 2);
    }
}
