//! A *stretch* is the code that an instruction leads to by plain jumps, as far as the next call, return or unusual instruction.
//!
//! Its translation is kept, with the bytes that it was made from. Those are compared before each use, so none outlives a `dlclose`, or any
//! other change to the code.

use super::entry;
use super::translation::{Part, Site, Translation};
use super::views::Views;
use crate::runtime::emulator::{self, room_for_stretches};
use crate::runtime::inside::unnoticed;
use crate::runtime::operands::LONGEST_INSTRUCTION;
use crate::runtime::probe;
use iced_x86::{Decoder, DecoderOptions};
use libc::{REG_RIP, ucontext_t};
use lockclock_memory::PAGE_SIZE;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

/// The nearest are taken, and the stretch ends at any other.
const MOST_INSTRUCTIONS: usize = 512;

/// Why a stretch has ended.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Exit {
    /// Its next instruction has faulted at this address.
    Fault(usize),
    /// That is a string instruction.
    String,
    Other,
}

struct Stretch {
    /// The runs of the program's code that it was made from, in order.
    source: Vec<(usize, Vec<u8>)>,
    code: usize,
    sites: BTreeMap<u64, Site>,
    /// The string instructions at which it ends.
    strings: BTreeSet<u64>,
}

/// The translations, by their first instructions. When there is no room for another, all are forgotten.
#[derive(Default)]
pub(in crate::runtime) struct Stretches {
    known: BTreeMap<u64, Stretch>,
    free: Range<usize>,
}

/// # Safety
/// The bytes must be readable.
unsafe fn code_at<'a>(address: usize, length: usize) -> &'a [u8] {
    // SAFETY: the caller's promise.
    unsafe { std::slice::from_raw_parts(address as *const u8, length) }
}

impl Stretch {
    fn is_current(&self) -> bool {
        let mut checked = None;
        self.source.iter().all(|&(start, ref bytes)| {
            let mut pages = start / PAGE_SIZE..=(start + bytes.len() - 1) / PAGE_SIZE;
            pages.all(|page| checked.replace(page) == Some(page) || probe::is_readable(page * PAGE_SIZE))
                // SAFETY: that has just been found.
                && unsafe { code_at(start, bytes.len()) } == bytes
        })
    }
}

impl Stretches {
    /// Runs the one at a thread's next instruction, and tells whether that has got anywhere. `None` if none can be run.
    pub(super) fn run(&mut self, context: &mut ucontext_t, views: &Views) -> Option<(bool, Exit)> {
        let (first, parts) =
            (context.uc_mcontext.gregs[REG_RIP as usize] as u64, emulator::vector_parts(context)?);
        unnoticed(|| {
            if self.known.get(&first).is_some_and(Stretch::is_current) { Some(()) } else { self.add(first) }
        })?;
        let stretch = &self.known[&first];
        // SAFETY: it is the translation of that code as it is now.
        let frame = unsafe { entry::run(stretch.code, parts, context, views) };
        let Site { next, spare } = stretch.sites[&frame.site];
        frame.put_back(next, spare, context);
        let exit = match frame.has_faulted {
            0 if stretch.strings.contains(&next) => Exit::String,
            0 => Exit::Other,
            _ => Exit::Fault(frame.fault as usize),
        };
        Some((next != first || frame.has_jumped_back(), exit))
    }

    fn add(&mut self, first: u64) -> Option<()> {
        let near = readable_around(first as usize)?;
        let (mut parts, mut strings) = (BTreeMap::new(), BTreeSet::new());
        let mut due = VecDeque::from([first]);
        let mut source = BTreeMap::new();
        while let Some(address) = due.pop_front().filter(|_| parts.len() < MOST_INSTRUCTIONS) {
            if !near.contains(&(address as usize)) || source.contains_key(&address) {
                continue;
            }
            // SAFETY: they are near.
            let bytes =
                unsafe { code_at(address as usize, LONGEST_INSTRUCTION.min(near.end - address as usize)) }
                    .to_vec();
            let instruction = Decoder::with_ip(64, &bytes, address, DecoderOptions::NONE).decode();
            let bytes = &bytes[..instruction.len().max(1)];
            source.insert(address, bytes.to_vec());
            strings.extend(instruction.is_string_instruction().then_some(address));
            if let Some(part) = Part::of(&instruction, bytes) {
                due.extend(part.goes_on().then_some(part.end).into_iter().chain(part.target.map(|it| it.1)));
                parts.insert(address, part);
            }
        }
        let Translation { code, sites } = Translation::of(first, &parts);
        let stretch = Stretch { source: joined(source), code: self.put(&code)?, sites, strings };
        self.known.insert(first, stretch);
        Some(())
    }

    /// Gives its address.
    fn put(&mut self, code: &[u8]) -> Option<usize> {
        if self.free.len() < code.len() {
            *self = Self { known: BTreeMap::new(), free: room_for_stretches()? };
        }
        assert!(code.len() <= self.free.len(), "there is room for the longest stretch");
        let start = self.free.start;
        // SAFETY: that room is free, and no translation runs meanwhile.
        unsafe { (start as *mut u8).copy_from_nonoverlapping(code.as_ptr(), code.len()) };
        self.free.start += code.len();
        Some(start)
    }
}

/// An instruction's page and its two neighbours, as far as they can be read.
fn readable_around(address: usize) -> Option<Range<usize>> {
    let page = address / PAGE_SIZE * PAGE_SIZE;
    let length_at = |address| if probe::is_readable(address) { PAGE_SIZE } else { 0 };
    probe::is_readable(page)
        .then(|| page - length_at(page.wrapping_sub(1))..page + PAGE_SIZE + length_at(page + PAGE_SIZE))
}

fn joined(instructions: BTreeMap<u64, Vec<u8>>) -> Vec<(usize, Vec<u8>)> {
    let mut runs: Vec<(usize, Vec<u8>)> = Vec::new();
    for (address, bytes) in instructions {
        match runs.last_mut() {
            Some((start, run)) if *start + run.len() == address as usize => run.extend(bytes),
            _ => runs.push((address as usize, bytes)),
        }
    }
    runs
}
