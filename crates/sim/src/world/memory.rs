//! A node's image and a worker's address space, with protection checked by hand.

use lockclock_memory::{Address, ClockWords, Image, PAGE_SIZE, Page, PageBytes, PageDiff, WORDS, Word};
use lockclock_protocol::call::{Access, Memory};
use lockclock_protocol::restart::Written;
use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::sync::atomic::AtomicU32;

/// Words that are made together, when the first of them is used.
const WORDS_AT_ONCE: usize = 256;

/// One process's handle on a node's image.
#[derive(Clone, Default)]
pub struct SharedImage {
    shared: Rc<Shared>,
    is_workers: bool,
    /// The pages that have been read through it.
    reads: u64,
}

struct Shared {
    pages: RefCell<BTreeMap<Page, Box<PageBytes>>>,
    /// The pages that have been freed, and that keep their bytes until the node next prepares or uses them.
    freed: RefCell<BTreeSet<Page>>,
    words: Vec<OnceCell<Box<[AtomicU32]>>>,
    woken: RefCell<Vec<Word>>,
    clock_words: ClockWords,
}

impl Default for Shared {
    fn default() -> Self {
        let words = (0..WORDS as usize / WORDS_AT_ONCE).map(|_| OnceCell::new()).collect();
        Self {
            pages: RefCell::default(),
            freed: RefCell::default(),
            words,
            woken: RefCell::default(),
            clock_words: ClockWords::default(),
        }
    }
}

impl SharedImage {
    /// The words that have been woken since this was last asked.
    pub fn take_woken(&self) -> Vec<Word> {
        self.shared.woken.take()
    }

    fn change(&mut self, page: Page, change: impl FnOnce(&mut PageBytes)) {
        self.prepare(page..page.next());
        change(self.shared.pages.borrow_mut().entry(page).or_insert_with(|| Box::new([0; PAGE_SIZE])));
    }
}

impl Image for SharedImage {
    fn read(&mut self, first: Page, pages: &mut [PageBytes]) {
        self.prepare(first..Page(first.0 + pages.len() as u64));
        self.reads += pages.len() as u64;
        let stored = self.shared.pages.borrow();
        for (bytes, page) in pages.iter_mut().zip((first.0..).map(Page)) {
            *bytes = stored.get(&page).map_or([0; PAGE_SIZE], |bytes| **bytes);
        }
    }

    fn write(&mut self, mut at: Address, mut bytes: &[u8]) {
        while let Some(part) =
            bytes.split_off(..bytes.len().min(PAGE_SIZE - at.offset())).filter(|part| !part.is_empty())
        {
            self.change(at.page(), |page| page[at.offset()..][..part.len()].copy_from_slice(part));
            at.0 += part.len() as u64;
        }
    }

    fn store(&mut self, page: Page, diff: &PageDiff) {
        self.change(page, |page| {
            diff.runs().for_each(|(at, bytes)| page[at..][..bytes.len()].copy_from_slice(bytes))
        });
    }

    fn free(&mut self, pages: Range<Page>) {
        self.shared.freed.borrow_mut().extend(self.shared.pages.borrow().range(pages).map(|(&page, _)| page));
    }

    fn prepare(&mut self, pages: Range<Page>) {
        if !self.is_workers {
            for page in self.shared.freed.borrow_mut().extract_if(pages, |_| true) {
                self.shared.pages.borrow_mut().remove(&page);
            }
        }
    }

    fn word(&self, Word(word): Word) -> &AtomicU32 {
        let make = || (0..WORDS_AT_ONCE).map(|_| AtomicU32::new(0)).collect();
        &self.shared.words[word as usize / WORDS_AT_ONCE].get_or_init(make)[word as usize % WORDS_AT_ONCE]
    }

    fn clock_words(&self) -> &ClockWords {
        &self.shared.clock_words
    }

    fn wake(&self, word: Word) {
        self.shared.woken.borrow_mut().push(word);
    }
}

enum Present {
    Mapped(Access),
    Zeroes,
    Copy(Box<PageBytes>),
}

/// The pages that are present. It refuses what real memory would not stand for.
pub struct Pages {
    image: SharedImage,
    present: BTreeMap<Page, Present>,
    /// The copies that cannot be stored to.
    guarded: Vec<Page>,
    room: usize,
    /// Pages that are never mapped, as if they had private bytes.
    unshareable: Vec<Page>,
    pub written: Written,
    /// How often a copy has been read.
    reads: Cell<u64>,
}

impl Pages {
    /// Memory that is crowded once `room` pages are present.
    pub fn new(image: SharedImage, room: usize, unshareable: Vec<Page>) -> Self {
        let image = SharedImage { is_workers: true, ..image };
        Self {
            image,
            present: BTreeMap::new(),
            guarded: Vec::new(),
            room,
            unshareable,
            written: Written::default(),
            reads: Cell::new(0),
        }
    }

    pub fn looks(&self) -> u64 {
        self.image.reads + self.reads.get()
    }

    pub fn has(&self, page: Page) -> bool {
        self.present.contains_key(&page)
    }

    /// The page's bytes if it allows `access`. If not, what the fault looks like to its handler.
    pub fn reach(&mut self, page: Page, access: Access) -> Result<PageBytes, Access> {
        match self.present.get(&page) {
            Some(Present::Mapped(Access::Read) | Present::Zeroes) if access == Access::Write => {
                Err(Access::Write)
            }
            Some(_) if access == Access::Write && self.guarded.contains(&page) => Err(access),
            Some(Present::Zeroes) => Ok([0; _]),
            Some(Present::Mapped(_)) => Ok(self.image.page(page)),
            Some(Present::Copy(bytes)) => Ok(**bytes),
            None => Err(access),
        }
    }

    /// Completes a store to a page that has just been reached.
    pub fn put_back(&mut self, page: Page, bytes: &PageBytes) {
        match self.present.get_mut(&page) {
            Some(Present::Copy(copy)) => **copy = *bytes,
            _ => self.image.write(page.start(), bytes),
        }
    }

    /// The pages of the image that the program can store to. Private ones, such as a withheld page that is shown, stay writable at a cut.
    pub fn open_in_image(&self) -> usize {
        self.present.values().filter(|it| matches!(it, Present::Mapped(Access::Write))).count()
    }

    fn remove(&mut self, pages: Range<Page>, is_copy: bool) {
        self.written.note(&pages, false);
        for page in each(pages) {
            let old = self.present.remove(&page).expect("the page removed is present");
            assert_eq!(matches!(old, Present::Copy(_)), is_copy, "{page:?} was taken for what it is not");
        }
    }
}

fn each(pages: Range<Page>) -> impl Iterator<Item = Page> {
    (pages.start.0..pages.end.0).map(Page)
}

impl Memory for Pages {
    fn image(&mut self) -> &mut dyn Image {
        &mut self.image
    }

    fn ranges(&self) -> impl Iterator<Item = Range<Page>> {
        std::iter::once(Page(0)..Page::END)
    }

    fn unshareable(&self) -> impl Iterator<Item = Page> {
        self.unshareable.iter().copied()
    }

    fn stack(&self) -> Range<Page> {
        Page(0)..Page(0)
    }

    fn guard(&mut self, page: Page, is_guarded: bool) {
        self.guarded.retain(|&other| other != page);
        self.guarded.extend(is_guarded.then_some(page));
    }

    fn map(&mut self, pages: Range<Page>, access: Access) {
        self.written.note(&pages, access == Access::Write);
        for page in each(pages) {
            let old = self.present.insert(page, Present::Mapped(access));
            assert!(
                !matches!(old, Some(Present::Copy(_))) && !self.unshareable.contains(&page),
                "{page:?} was mapped"
            );
        }
    }

    fn map_zeroes(&mut self, pages: Range<Page>) {
        for page in each(pages) {
            let old = self.present.insert(page, Present::Zeroes);
            assert!(old.is_none() && !self.unshareable.contains(&page), "{page:?} was mapped");
        }
    }

    fn unmap(&mut self, pages: Range<Page>) {
        self.remove(pages, false);
    }

    fn install(&mut self, first: Page, pages: &mut [PageBytes]) {
        for (page, bytes) in (first.0..).map(Page).zip(pages) {
            self.written.note(&(page..page.next()), true);
            let old = self.present.insert(page, Present::Copy(Box::new(*bytes)));
            assert!(old.is_none(), "{page:?} was installed while present");
        }
    }

    fn note_stored(&mut self, page: Page) {
        self.written.since_checkpoint.add_run(page..page.next());
    }

    fn bytes(&self, page: Page) -> &PageBytes {
        self.reads.set(self.reads.get() + 1);
        let Some(Present::Copy(bytes)) = self.present.get(&page) else { panic!("{page:?} is no copy") };
        bytes
    }

    fn patch(&mut self, page: Page, diff: &PageDiff) {
        let Some(Present::Copy(bytes)) = self.present.get_mut(&page) else { panic!("{page:?} is no copy") };
        diff.write_to(bytes);
    }

    fn store_changes(&mut self, page: Page, twin: &PageBytes) {
        let diff = PageDiff::diff(twin, self.bytes(page), lockclock_memory::Stamp::ZERO);
        self.image.store(page, &diff);
    }

    fn discard(&mut self, pages: Range<Page>, around: Range<Page>) {
        self.guarded.retain(|page| !pages.contains(page));
        self.remove(pages, true);
        self.vacate(around);
    }

    fn vacate(&mut self, table: Range<Page>) {
        assert!(self.present.range(table).next().is_none(), "a page table in use was freed");
    }

    fn crowded(&self) -> bool {
        self.present.len() >= self.room
    }

    fn unmap_all(&mut self) {
        assert!(
            self.present.values().all(|page| !matches!(page, Present::Copy(_))),
            "a copy was thrown away"
        );
        self.present.clear();
        self.written.open = Default::default();
    }
}
