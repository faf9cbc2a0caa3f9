//! Copying pages into a checkpoint while the workers stand still.

use super::budget::Budget;
use lockclock_memory::{PAGE_SIZE, Page, PageBytes};
use lockclock_protocol::restart::PageSource;
use std::fs::File;
use std::io::{self, ErrorKind, IoSliceMut};
use std::sync::{Mutex, MutexGuard};

type Buffers = Vec<Box<PageBytes>>;

/// Buffers whose memory has been touched, so that filling them takes no page fault.
#[derive(Default)]
pub struct Stock(Mutex<Buffers>);

impl Stock {
    fn buffers(&self) -> MutexGuard<'_, Buffers> {
        self.0.lock().expect("a panic aborts")
    }

    /// With so many bytes, or as many as the budget allows.
    pub fn of(bytes: u64, budget: &Budget) -> Self {
        let affordable = (0..bytes / PAGE_SIZE as u64).map_while(|_| budget.spend(1).ok());
        // Zeroes might not be stored.
        Self(Mutex::new(affordable.map(|()| Box::new([1; PAGE_SIZE])).collect()))
    }

    pub fn bytes(&self) -> u64 {
        (self.buffers().len() * PAGE_SIZE) as u64
    }
}

/// The memory for one checkpoint's pages.
#[derive(Clone, Copy)]
pub struct Supply<'a> {
    pub stock: &'a Stock,
    /// For any more.
    pub budget: &'a Budget,
}

/// One thread's reader of a file in which each page lies at its address.
pub struct Copier<'a> {
    file: &'a File,
    supply: Supply<'a>,
    /// These are probably still in the processor's cache.
    spare: Buffers,
}

impl<'a> Copier<'a> {
    pub fn new(file: &'a File, supply: Supply<'a>) -> Self {
        Self { file, supply, spare: Vec::new() }
    }

    fn buffers(&mut self, count: usize) -> io::Result<Buffers> {
        let mut buffers = Vec::with_capacity(count);
        for source in [&mut self.spare, &mut self.supply.stock.buffers()] {
            buffers.extend(source.drain(source.len().saturating_sub(count - buffers.len())..));
        }
        self.supply.budget.spend(count - buffers.len())?;
        buffers.resize_with(count, || Box::new([0; PAGE_SIZE]));
        Ok(buffers)
    }
}

impl PageSource for Copier<'_> {
    fn copy(&mut self, first: Page, count: usize) -> io::Result<Buffers> {
        let mut buffers = self.buffers(count)?;
        let mut slices = Vec::from_iter(buffers.iter_mut().map(|it| IoSliceMut::new(&mut it[..])));
        let (mut rest, mut offset) = (&mut slices[..], first.start().0);
        while !rest.is_empty() {
            let length = rustix::io::retry_on_intr(|| rustix::io::preadv(self.file, rest, offset))?;
            if length == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            IoSliceMut::advance_slices(&mut rest, length);
            offset += length as u64;
        }
        Ok(buffers)
    }

    fn reuse(&mut self, buffer: Box<PageBytes>) {
        self.spare.push(buffer);
    }
}

impl Drop for Copier<'_> {
    fn drop(&mut self) {
        self.supply.stock.buffers().append(&mut self.spare);
    }
}
