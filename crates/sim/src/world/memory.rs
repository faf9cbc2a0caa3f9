//! A worker's address space, with protection checked by hand.

use lockclock_memory::{Page, PageBytes};
use lockclock_protocol::call::{Access, Memory};
use std::collections::BTreeMap;
use std::ops::Range;

/// The pages that are present. It refuses what real memory would not stand for.
pub struct Pages {
    present: BTreeMap<Page, (Box<PageBytes>, Access)>,
    room: usize,
}

impl Pages {
    /// Memory that is crowded once `room` pages are present.
    pub fn new(room: usize) -> Self {
        Self { present: BTreeMap::new(), room }
    }

    pub fn has(&self, page: Page) -> bool {
        self.present.contains_key(&page)
    }

    /// The page's bytes if it allows `access`. If not, what the fault looks like to its handler.
    pub fn reach(&mut self, page: Page, access: Access) -> Result<&mut PageBytes, Access> {
        match self.present.get_mut(&page) {
            Some((_, Access::Read)) if access == Access::Write => Err(Access::Write),
            Some((bytes, _)) => Ok(bytes),
            None => Err(access),
        }
    }
}

fn each(pages: Range<Page>) -> impl Iterator<Item = Page> {
    (pages.start.0..pages.end.0).map(Page)
}

impl Memory for Pages {
    fn bytes(&self, page: Page) -> &PageBytes {
        &self.present.get(&page).expect("the page read is present").0
    }

    fn install(&mut self, page: Page, bytes: &PageBytes, access: Access) {
        let old = self.present.insert(page, (Box::new(*bytes), access));
        assert!(old.is_none(), "{page:?} was installed while present");
    }

    fn overwrite(&mut self, page: Page, bytes: &PageBytes) {
        *self.reach(page, Access::Write).expect("the page overwritten is writable") = *bytes;
    }

    fn protect(&mut self, pages: Range<Page>, access: Access) {
        each(pages)
            .for_each(|page| self.present.get_mut(&page).expect("the page protected is present").1 = access);
    }

    fn discard(&mut self, pages: Range<Page>) {
        each(pages).for_each(|page| _ = self.present.remove(&page).expect("the page discarded is present"));
    }

    fn vacate(&mut self, pages: Range<Page>, table: Range<Page>) {
        self.discard(pages);
        assert!(self.present.range(table).next().is_none(), "a page table in use was freed");
    }

    fn crowded(&self) -> bool {
        self.present.len() >= self.room
    }
}
