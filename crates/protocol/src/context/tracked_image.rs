//! The node's image, and what may have changed there for each worker that *follows* it.
//!
//! A worker brings its private copies up to date whenever it synchronises. A long section has thousands, and may synchronise at each
//! `malloc` and at each of another thread's atomics. So its answers name the pages that can differ, and it looks only at those.
//!
//! Why it is safe. The node has no other way to the image than this one. A worker that stores there passes that on by a request which says
//! where, or else a worker on another node could never see it. So a follower is shown at least what it would be on another node.

use crate::WorkerId;
use crate::types::call::Question;
use crate::wire::request::{Request, Unlocked, Within};
use lockclock_memory::{Address, Block, ClockWords, Image, PAGE_SIZE, Page, PageBytes, PageDiff, Word};
use std::ops::Range;
use std::sync::atomic::AtomicU32;

/// With more runs of pages than this between two answers, a follower is dropped, and so compares all its copies once.
const MOST_RUNS: usize = 16 << 10;

pub(crate) struct TrackedImage {
    image: Box<dyn Image>,
    /// Each with what may have changed since its last answer.
    followers: Vec<(WorkerId, Vec<Range<Page>>)>,
}

impl TrackedImage {
    pub fn new(image: Box<dyn Image>) -> Self {
        Self { image, followers: Vec::new() }
    }

    /// Has a worker's answers say what has changed, until it next takes or releases a lock.
    pub fn follow(&mut self, worker: WorkerId) {
        self.followers.push((worker, Vec::new()));
    }

    /// What may have changed since a worker's last answer, if it has been following since then.
    pub fn take_changed(&mut self, worker: WorkerId) -> Option<Vec<Range<Page>>> {
        self.followers.iter_mut().find(|it| it.0 == worker).map(|it| std::mem::take(&mut it.1))
    }

    /// Notes where a request says that its worker has stored.
    pub fn note_request(&mut self, worker: WorkerId, request: &Request) {
        if self.followers.is_empty() {
            return;
        }
        if let Request::Acquire { .. } | Request::Release(_) = request {
            self.followers.retain(|it| it.0 != worker);
        }
        planted::bug!(NeighboursStoresUnnamed => return);
        match request {
            Request::Acquire { unlocked: within, .. }
            | Request::Publish { within, .. }
            | Request::Arrive { within, .. } => self.note_within(within),
            Request::Release(release) => match &release.unlocked {
                Unlocked::PassedOn(within) => self.note_within(within),
                Unlocked::Ignored => {}
            },
            Request::Ask { question: Question::Spawn { .. } | Question::Leave { .. }, .. } => {
                self.note_unknown_stores()
            }
            _ => {}
        }
    }

    /// A worker may have stored anywhere, and will not say where.
    pub fn note_unknown_stores(&mut self) {
        self.followers.clear();
    }

    fn note_within(&mut self, within: &Within) {
        let Within::Runs(runs) = within else { return self.note_unknown_stores() };
        let start = |block: Block| block.min(Page::END.block()).start();
        runs.iter().for_each(|run| self.note(start(run.start)..start(run.end)));
    }

    fn note(&mut self, pages: Range<Page>) {
        self.followers.retain_mut(|(_, runs)| {
            match runs.last_mut() {
                _ if pages.is_empty() => {}
                Some(last) if (last.start..=last.end).contains(&pages.start) => {
                    last.end = last.end.max(pages.end)
                }
                _ => runs.push(pages.clone()),
            }
            runs.len() <= MOST_RUNS
        });
    }
}

impl Image for TrackedImage {
    fn write(&mut self, at: Address, bytes: &[u8]) {
        self.image.write(at, bytes);
        planted::bug!(NodesWritesUnnamed => return);
        self.note(at.page()..Page((at.0 + bytes.len() as u64).div_ceil(PAGE_SIZE as u64)));
    }

    fn store(&mut self, page: Page, diff: &PageDiff) {
        self.image.store(page, diff);
        planted::bug!(NodesWritesUnnamed => return);
        self.note(page..page.next());
    }

    fn free(&mut self, pages: Range<Page>) {
        self.image.free(pages.clone());
        self.note(pages);
    }

    fn read(&mut self, first: Page, pages: &mut [PageBytes]) {
        self.image.read(first, pages);
    }

    fn expect(&mut self, pages: Range<Page>) {
        self.image.expect(pages);
    }

    fn prepare(&mut self, pages: Range<Page>) {
        self.image.prepare(pages);
    }

    fn armed(&self) -> Range<Block> {
        self.image.armed()
    }

    fn trip(&self, block: Block) -> bool {
        self.image.trip(block)
    }

    fn word(&self, word: Word) -> &AtomicU32 {
        self.image.word(word)
    }

    fn clock_words(&self) -> &ClockWords {
        self.image.clock_words()
    }

    fn wake(&self, word: Word) {
        self.image.wake(word);
    }

    fn busy_page(&mut self, page: Page) -> PageBytes {
        self.image.busy_page(page)
    }

    fn has(&mut self, page: Page, bytes: &PageBytes) -> bool {
        self.image.has(page, bytes)
    }
}
