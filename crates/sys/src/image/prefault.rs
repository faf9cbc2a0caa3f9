//! Threads that get an image's memory from the kernel before it is needed.
//!
//! The first touch of a page costs more than filling it, several times more in a virtual machine. A program that fills
//! an array from one thread leaves the other cores idle, so they do that part, in huge pages where Linux has them.

use lockclock_memory::{HUGE_PAGES, PAGE_SIZE, Page};
use rustix::mm::{MapFlags, ProtFlags, mmap, mmap_anonymous, munmap};
use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::ptr::null_mut;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

const HUGE_BYTES: usize = HUGE_PAGES as usize * PAGE_SIZE;
/// More would outrun any one thread's stores.
const MOST_THREADS: usize = 4;

pub(super) struct Prefaulter {
    /// One for each thread.
    queues: Vec<Sender<Page>>,
    /// The first page of each huge page that has been queued.
    asked: BTreeSet<Page>,
}

impl Prefaulter {
    pub fn start(file: &OwnedFd) -> io::Result<Self> {
        let (file, mut queues) = (Arc::new(file.try_clone()?), Vec::new());
        for _ in 0..std::thread::available_parallelism()?.get().min(MOST_THREADS) {
            let (file, (queue, work)) = (file.clone(), channel());
            queues.push(queue);
            std::thread::Builder::new().name("prefault".into()).spawn(move || serve(&file, &work))?;
        }
        Ok(Self { queues, asked: BTreeSet::new() })
    }

    /// Queues the huge pages that lie wholly within these, and have not been queued before.
    pub fn ask(&mut self, pages: Range<Page>) {
        for number in pages.start.0.div_ceil(HUGE_PAGES)..pages.end.0 / HUGE_PAGES {
            if self.asked.insert(Page(number * HUGE_PAGES)) {
                _ = self.queues[self.asked.len() % self.queues.len()].send(Page(number * HUGE_PAGES));
            }
        }
    }

    /// These pages have been freed, and may be asked for again.
    pub fn forget(&mut self, pages: Range<Page>) {
        self.asked.extract_if(pages, |_| true).for_each(drop);
    }
}

fn serve(file: &OwnedFd, work: &Receiver<Page>) {
    // A failure costs only time: whoever first touches the pages gets them then.
    work.iter().for_each(|first| _ = prefault(file, first));
}

/// Gives a huge page's worth of the file its memory. No byte changes, whoever is using them meanwhile.
fn prefault(file: &OwnedFd, first: Page) -> io::Result<()> {
    // SAFETY: all this touches only room that it has just mapped. The kernel makes huge pages only at aligned addresses.
    unsafe {
        let room = mmap_anonymous(null_mut(), 2 * HUGE_BYTES, ProtFlags::empty(), MapFlags::PRIVATE)?;
        let start = room.byte_add(room.cast::<u8>().align_offset(HUGE_BYTES));
        let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED | MapFlags::FIXED);
        if mmap(start, HUGE_BYTES, access, flags, file, first.start().0).is_ok() {
            // Only a range that has a page can be collapsed.
            libc::madvise(start, PAGE_SIZE, libc::MADV_POPULATE_READ);
            if libc::madvise(start, HUGE_BYTES, libc::MADV_COLLAPSE) != 0 {
                libc::madvise(start, HUGE_BYTES, libc::MADV_POPULATE_READ);
            }
        }
        Ok(munmap(room, 2 * HUGE_BYTES)?)
    }
}
