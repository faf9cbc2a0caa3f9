//! Finds the executable memory that is no loaded file's.

use super::files;
use crate::base::context::{ACTIVE, ProcessWide, is_alone};
use crate::base::{detours, image, stop};
use iced_x86::{Decoder, DecoderError, DecoderOptions, Instruction, Mnemonic, OpKind, Register};
use lockclock::runtime;
use lockclock_marking::class::Unknown;
use lockclock_sys::mappings::{self, Mapping};
use lockclock_sys::pages::EXECUTABLE;
use rangemap::RangeMap;
use rustix::mm::MprotectFlags;
use std::ops::Range;
use std::path::PathBuf;

/// The kernel's own code, and the first stack, on which only trampolines run.
const KERNELS: [&str; 4] = ["[vdso]", "[vsyscall]", "[uprobes]", "[stack]"];

/// The first loaded file whose code the program may have written over.
static REWRITTEN: ProcessWide<Option<PathBuf>> = ProcessWide::new(None);

/// All that can be executed now, with what it allows besides that and being read.
pub fn find() -> RangeMap<usize, MprotectFlags> {
    let maps = mappings::own().unwrap_or_else(|error| {
        if files::policy().trusts_generated() {
            return Vec::new();
        }
        stop(format_args!("cannot read /proc/self/maps ({error}) to find generated code; give --trust jit"))
    });
    let mut found: RangeMap<_, _> = maps.into_iter().filter_map(executable).collect();
    let (objects, emulators) = (image::objects(), runtime::emulators_pages());
    let known = objects
        .iter()
        .flat_map(image::Object::code)
        .chain(emulators)
        .chain(detours::pages())
        .chain([EXECUTABLE]);
    known.filter(|code| !code.is_empty()).for_each(|code| found.remove(files::pages_of(code)));
    found
}

/// Why that may be unable to run beside other workers.
pub fn doubt() -> Unknown {
    if files::policy().trusts_generated() { Unknown::GeneratedAtomic } else { Unknown::Generated }
}

/// Whether an atomic update is found on the page of `address`, which the instruction at `next` needs.
///
/// Nothing says which bytes are data, so a locked one counts at any offset. Compiled code is full of the two bytes that begin an `xchg`,
/// so that counts where the page leads to it when it is read on from its start, or from `next`.
pub fn has_atomic(next: usize, address: usize) -> bool {
    const LOCK: u8 = 0xF0;
    let page = files::pages_of(address..address + 1);
    // SAFETY: the thread was about to run that instruction, and a closed gate lets its page be read.
    let bytes = |start: usize| unsafe { std::slice::from_raw_parts(start as *const u8, page.end - start) };
    let from = |start: usize| Decoder::with_ip(64, bytes(start), start as u64, DecoderOptions::NONE);
    let may_be_shared =
        |it: &Instruction| it.op0_kind() == OpKind::Memory && it.memory_base() != Register::RSP;
    let is_locked = |start| {
        let mut decoder = from(start);
        // The rest of it may lie on the next page.
        may_be_shared(&decoder.decode()) || decoder.last_error() == DecoderError::NoMoreBytes
    };
    let has_exchange =
        |start| from(start).into_iter().any(|it| it.mnemonic() == Mnemonic::Xchg && may_be_shared(&it));
    runtime::privately(|| {
        page.clone().filter(|&start| bytes(start)[0] == LOCK).any(is_locked)
            || [next, page.start].into_iter().any(has_exchange)
    })
}

/// Stops the job if the program has just made these pages executable, and a loaded file's code lies there. It does that to write over the
/// code, which is then generated code that can have no gate, and that no other thread's process has.
pub fn note_protection(pages: Range<usize>) {
    let is_there = |code: Range<usize>| code.start < pages.end && pages.start < code.end;
    let is_rewritten = |file: &image::Object| file.code().any(is_there) && !file.has_text_relocations();
    if !files::policy().trusts_generated()
        && let Some(file) = runtime::privately(|| image::objects().into_iter().find(is_rewritten))
    {
        let name = runtime::privately(|| std::fs::canonicalize(file.path()).unwrap_or_default());
        REWRITTEN.with(|first| _ = first.get_or_insert(name));
        if !ACTIVE.get() || !is_alone() {
            refuse_rewritten();
        }
    }
}

/// To be called before the first thread too, since one alone may do so.
pub fn refuse_rewritten() {
    if let Some(file) = REWRITTEN.with(|first| first.clone()) {
        stop(format_args!(
            "has made the code of {} writable, though a change there is not checked for atomics, and reaches no other thread; give \
             `--trust jit` if neither matters",
            file.display()
        ));
    }
}

fn executable(Mapping { pages, access, name, .. }: Mapping) -> Option<(Range<usize>, MprotectFlags)> {
    // libffi maps a page of its own file again, for its closures.
    let is_known = || {
        let name = name.strip_suffix(" (deleted)").unwrap_or(&name);
        KERNELS.contains(&name) || name.starts_with('/') && files::has_trusted_name(name)
    };
    (access.contains(MprotectFlags::EXEC) && !is_known()).then_some((pages, access & MprotectFlags::WRITE))
}
