//! Runs one instruction for the program, on pages that stay absent.
//!
//! A page that is present for one thread's step is so for all, and another could then read bytes that are held back, or store unseen. Here
//! the runtime does the instruction's work instead, so it waits for its own bytes and not for their neighbours.
//! It also does that of a store over held-back bytes, which must count whatever its value.
//!
//! Why it is safe. The loads and stores are made in one turn with the driver, between two calls, and only while the page is
//! still watched. So no other thread of the rank uses that page meanwhile, and each store is bound to the locks then held.

use super::emulator::{self, Bus, Registers};
use super::inside::privately;
use super::memory::SharedMemory;
use super::space::is_shared;
use super::state::with_driver;
use super::{calls, operands, probe};
use libc::ucontext_t;
use lockclock_memory::{Address, Page, PageBytes};
use lockclock_protocol::call::Call;
use lockclock_protocol::worker::Worker;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

struct Borrowed {
    pages: BTreeMap<Page, PageBytes>,
    /// Each lies within a page.
    stores: Vec<(usize, Vec<u8>)>,
}

impl Bus for Borrowed {
    fn load(&mut self, address: usize, bytes: &mut [u8]) -> Option<()> {
        for (start, part) in probe::by_page(address, bytes.len()) {
            let (at, part) = (Address(start as u64), &mut bytes[part]);
            match self.pages.get(&at.page()) {
                Some(page) => part.copy_from_slice(&page[at.offset()..][..part.len()]),
                // SAFETY: it can be read.
                None if probe::is_readable(start) => unsafe {
                    probe::copy(start as _, part.as_mut_ptr(), part.len())
                },
                None => return None,
            }
        }
        Some(())
    }

    fn store(&mut self, address: usize, bytes: &[u8]) {
        for (start, part) in probe::by_page(address, bytes.len()) {
            let (at, part) = (Address(start as u64), &bytes[part]);
            // A string's later elements may be copies of its earlier ones.
            if let Some(page) = self.pages.get_mut(&at.page()) {
                page[at.offset()..][..part.len()].copy_from_slice(part);
            }
            match self.stores.last_mut().filter(|(last, run)| last + run.len() == start && at.offset() > 0) {
                Some((_, run)) => run.extend(part),
                None => self.stores.push((start, part.into())),
            }
        }
    }
}

enum Attempt {
    /// With its stores to private memory, which have yet to be made.
    Done(Vec<(usize, Vec<u8>)>),
    /// Another thread's call has come in between, or no page is watched any more. The instruction is to be tried again.
    Overtaken,
    Refused,
}

/// Runs the instruction that uses these bytes, so many `times` if it repeats, or has the thread try it again. False if it is not one that can be run here.
pub(super) fn run(
    context: &mut ucontext_t,
    times: u64,
    ranges: &[Range<Address>],
    overwritten: Vec<Range<Address>>,
    waits: bool,
) -> bool {
    let pages = privately(|| BTreeSet::from_iter(ranges.iter().map(|range| range.start.page())));
    if !pages.iter().all(|page| calls::is_dealt(page.start())) {
        return false;
    }
    let overwrites = !overwritten.is_empty();
    // It is refused only for a page that is lost, and a step then stops the job with the reason.
    if calls::make_from(None, Call::Borrow { ranges: ranges.into(), overwritten, waits }, None).is_err() {
        return false;
    }
    let attempt = with_driver(|driver| match driver.between_calls() {
        Some((worker, memory)) => attempt(context, times, &pages, overwrites, worker, memory),
        None => Attempt::Overtaken,
    });
    match attempt {
        Attempt::Done(stores) => {
            // SAFETY: the program was about to make them.
            stores
                .iter()
                .for_each(|(to, bytes)| unsafe { probe::copy(bytes.as_ptr(), *to as _, bytes.len()) });
            // Outside a section the store goes to the node now, as any other would go to the image.
            if overwrites {
                calls::make_from(None, Call::Watched, None).expect("it is never refused");
            }
            true
        }
        Attempt::Overtaken => true,
        Attempt::Refused => false,
    }
}

fn attempt(
    context: &mut ucontext_t,
    times: u64,
    pages: &BTreeSet<Page>,
    overwrites: bool,
    worker: &mut Worker,
    memory: &mut SharedMemory,
) -> Attempt {
    let peeked = pages.iter().map(|&page| Some((page, worker.peek(page, memory)?))).collect::<Option<_>>();
    let Some(peeked) = peeked
        .filter(|_| pages.iter().any(|&page| worker.has_held_back_bytes(page) || worker.is_watched(page)))
    else {
        return Attempt::Overtaken;
    };
    let mut bus = Borrowed { pages: peeked, stores: Vec::new() };
    let Some(mut registers) = Registers::of(context) else { return Attempt::Refused };
    let instruction = operands::decode(registers.next as usize);
    if (0..times).any(|_| emulator::run(&instruction, &mut registers, &mut bus).is_none()) {
        return Attempt::Refused;
    }
    let (shared, private): (Vec<_>, _) = bus.stores.into_iter().partition(|&(address, _)| is_shared(address));
    if !shared.iter().all(|&(address, _)| pages.contains(&Address(address as u64).page())) {
        return Attempt::Refused;
    }
    shared
        .iter()
        .for_each(|(address, bytes)| worker.poke(Address(*address as u64), bytes, overwrites, memory));
    registers.put_back(context);
    Attempt::Done(private)
}
