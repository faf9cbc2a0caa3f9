//! Finds the executable memory that is no loaded file's.

use super::files;
use crate::base::{detours, image, stop};
use iced_x86::{Decoder, DecoderOptions, FlowControl, Instruction, Mnemonic, OpKind, Register};
use lockclock::runtime;
use lockclock_marking::class::Unknown;
use lockclock_memory::PAGE_SIZE;
use rangemap::RangeMap;
use rustix::mm::MprotectFlags;
use std::ops::Range;

/// The kernel's own code, and the first stack, on which only trampolines run.
const KERNELS: [&str; 4] = ["[vdso]", "[vsyscall]", "[uprobes]", "[stack]"];

/// All that can be executed now, with what it allows besides that and being read.
pub fn find() -> RangeMap<usize, MprotectFlags> {
    let maps = std::fs::read("/proc/self/maps").unwrap_or_else(|error| {
        if files::policy().trusts_generated() {
            return Vec::new();
        }
        stop(format_args!("cannot read /proc/self/maps ({error}) to find generated code; give --trust jit"))
    });
    let mut found: RangeMap<_, _> = String::from_utf8_lossy(&maps).lines().filter_map(executable).collect();
    let (objects, emulators) =
        (image::objects(), runtime::emulators_page().map(|page| page..page + PAGE_SIZE));
    let known = objects.iter().flat_map(image::Object::code).chain(emulators).chain(detours::pages());
    known.filter(|code| !code.is_empty()).for_each(|code| found.remove(files::pages_of(code)));
    found
}

/// Why that may be unable to run beside other workers.
pub fn doubt() -> Unknown {
    if files::policy().trusts_generated() { Unknown::GeneratedAtomic } else { Unknown::Generated }
}

/// Whether an atomic update is found on the page of `address`, which the instruction at `next` needs.
///
/// Nothing says which bytes are data, and those often pass for `xchg`. So that counts only in the function that is being run.
pub fn has_atomic(next: usize, address: usize) -> bool {
    let page = files::pages_of(address..address + 1);
    let from = |start: usize| {
        // SAFETY: the thread was about to run that instruction, and a closed gate lets its page be read.
        let bytes = unsafe { std::slice::from_raw_parts(start as *const u8, page.end - start) };
        let code = Decoder::with_ip(64, bytes, start as u64, DecoderOptions::NONE).into_iter();
        code.take_while(|it| !it.is_invalid() && !it.is_privileged())
    };
    let may_be_shared =
        |it: &Instruction| it.op0_kind() == OpKind::Memory && it.memory_base() != Register::RSP;
    runtime::privately(|| {
        let function = from(next).take_while(|it| it.flow_control() != FlowControl::Return);
        function.filter(may_be_shared).any(|it| it.mnemonic() == Mnemonic::Xchg)
            || from(next).chain(from(page.start)).filter(may_be_shared).any(|it| it.has_lock_prefix())
    })
}

fn executable(line: &str) -> Option<(Range<usize>, MprotectFlags)> {
    let mut fields = line.split_whitespace();
    let ((start, end), access) = (fields.next()?.split_once('-')?, fields.next()?);
    let [start, end] = [start, end].map(|address| usize::from_str_radix(address, 16).ok());
    let more = if access.contains('w') { MprotectFlags::WRITE } else { MprotectFlags::empty() };
    // libffi maps a page of its own file again, for its closures.
    let is_known = |name: &str| KERNELS.contains(&name) || name.starts_with('/') && files::is_trusted(name);
    (access.contains('x') && !fields.nth(3).is_some_and(is_known)).then_some((start?..end?, more))
}
