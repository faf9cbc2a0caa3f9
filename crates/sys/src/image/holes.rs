//! A thread that gives an image's memory back to the kernel, so that the node does not stand still for that.
//!
//! Punching a hole takes over a microsecond for each page, and a program may free gigabytes at once. A page that is wanted
//! again before its turn is punched by whoever wants it.

use lockclock_memory::{HUGE_PAGES, PAGE_SIZE, Page};
use rangemap::RangeSet;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::retry_on_intr;
use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};

/// Makes pages zeroes, and frees their memory.
pub(super) fn punch(file: &OwnedFd, pages: Range<Page>) {
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    let length = (pages.end.0 - pages.start.0) * PAGE_SIZE as u64;
    retry_on_intr(|| fallocate(file, flags, pages.start.start().0, length))
        .expect("cannot free pages of the image");
}

#[derive(Default)]
struct Backlog {
    waiting: RangeSet<Page>,
    /// What the thread is punching now. It takes a huge page at a time, since the file is locked meanwhile.
    current: Option<Range<Page>>,
}

pub(super) struct Puncher {
    file: OwnedFd,
    backlog: Mutex<Backlog>,
    changed: Condvar,
}

impl Puncher {
    /// Its thread lasts as long as the process.
    pub fn start(file: &OwnedFd) -> io::Result<Arc<Self>> {
        let puncher = Self { file: file.try_clone()?, backlog: Mutex::default(), changed: Condvar::new() };
        let puncher = Arc::new(puncher);
        let own = puncher.clone();
        std::thread::Builder::new().name("puncher".into()).spawn(move || own.serve())?;
        Ok(puncher)
    }

    pub fn ask(&self, pages: Range<Page>) {
        self.backlog_unless(|_| false).waiting.insert(pages);
        self.changed.notify_all();
    }

    /// Returns once none of these pages is still to be punched.
    pub fn finish(&self, pages: Range<Page>) {
        let overlaps = |other: &Range<Page>| other.start < pages.end && pages.start < other.end;
        let mut backlog = self.backlog_unless(|it| it.current.as_ref().is_some_and(overlaps));
        if !pages.is_empty() && backlog.waiting.overlaps(&pages) {
            for due in backlog.waiting.overlapping(&pages) {
                punch(&self.file, due.start.max(pages.start)..due.end.min(pages.end));
            }
            backlog.waiting.remove(pages);
        }
    }

    fn backlog_unless(&self, must_wait: impl FnMut(&mut Backlog) -> bool) -> MutexGuard<'_, Backlog> {
        self.changed
            .wait_while(self.backlog.lock().expect("never poisoned"), must_wait)
            .expect("never poisoned")
    }

    fn serve(&self) {
        loop {
            let mut backlog = self.backlog_unless(|it| it.waiting.is_empty());
            let first = backlog.waiting.first().expect("it is not empty");
            let part = first.start..first.end.min(Page((first.start.0 + 1).next_multiple_of(HUGE_PAGES)));
            backlog.waiting.remove(part.clone());
            backlog.current = Some(part.clone());
            drop(backlog);
            punch(&self.file, part);
            self.backlog_unless(|_| false).current = None;
            self.changed.notify_all();
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::image::ImageFile;
    use lockclock_memory::{Image, PAGE_SIZE, Page};
    use std::os::fd::AsFd;

    #[test]
    fn freed_pages_are_zeroes_at_once_and_keep_what_is_written_afterwards() {
        let (mut image, pages) = (ImageFile::create().unwrap(), Page(1024)..Page(9216));
        let mut worker = ImageFile::inherit(image.as_fd().try_clone_to_owned().unwrap()).unwrap();
        image.write(pages.start.start(), &vec![1; 8192 * PAGE_SIZE]);
        image.free(pages.clone());

        image.prepare(Page(9000)..Page(9001));
        assert_eq!((worker.page(Page(9000)), image.page(Page(9001))), ([0; PAGE_SIZE], [0; PAGE_SIZE]));
        worker.write(Page(9000).start(), &[2]);
        image.write(Page(9100).start(), &[3]);
        image.prepare(pages);
        assert_eq!(
            [9000, 9100, 9200].map(|page| worker.page(Page(page))[..2].to_vec()),
            [[2, 0], [3, 0], [0, 0]]
        );
    }
}
