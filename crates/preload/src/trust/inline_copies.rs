//! Finds an unmarked file's copies of C++'s inline functions that marked code may call through a pointer.
//!
//! The wrapper binds a library's calls to its own copies. But a function has one address, which the loader takes from the first file that
//! exports it. A trusted file is trusted for its own use of that copy, and not for what marked code hands over with it.

use crate::base::image::{self, Object};
use iced_x86::{Decoder, DecoderOptions, FlowControl, OpKind};
use lockclock_marking::note;
use rustc_hash::FxHashSet;
use std::ffi::CStr;

/// The symbols of those in `file` whose marked namesakes can reach an atomic access.
pub fn called_by_marked_code(file: &Object) -> Vec<&'static CStr> {
    // What libstdc++ exports has been judged for any caller's objects.
    if has_verdict(file) || image::stem(file.file_name()) == b"libstdc++" {
        return Vec::new();
    }
    let (extent, mut found) = (file.extent(), Vec::new());
    let later_files = image::objects().into_iter().skip_while(|other| other.extent() != extent);
    for library in later_files.filter(has_verdict) {
        for (name, own_copy, bound) in library.pointers_to_weak_functions() {
            let is_files = bound.map_or_else(|| file.symbol(name).is_some(), |it| extent.contains(&it));
            if is_files && name.to_bytes().starts_with(b"_Z") && reaches_atomics(&library, own_copy) {
                found.push(name);
            }
        }
    }
    found
}

fn has_verdict(file: &Object) -> bool {
    note::verdict_in_segments(file.notes()).is_some()
}

/// Whether direct calls and jumps lead from `entry` to a use of one of libatomic's functions.
fn reaches_atomics(library: &Object, entry: usize) -> bool {
    let is_atomic = |name: &CStr| {
        [&b"__atomic_"[..], b"atomic_", b"__lockclock_"].iter().any(|it| name.to_bytes().starts_with(it))
    };
    let (mut pending, mut seen, mut slots) = (vec![entry], FxHashSet::default(), FxHashSet::default());
    while let Some(start) = pending.pop() {
        let code = library.loaded_from(start).unwrap_or_default();
        let decoder = Decoder::with_ip(64, code, start as u64, DecoderOptions::NONE);
        for instruction in decoder.into_iter().take_while(|it| seen.insert(it.ip())) {
            if instruction.is_ip_rel_memory_operand() {
                slots.insert(instruction.ip_rel_memory_address() as usize);
            } else if instruction.op0_kind() == OpKind::NearBranch64 {
                pending.push(instruction.near_branch_target() as usize);
            }
            use FlowControl::{Exception, IndirectBranch, Return, UnconditionalBranch};
            if matches!(instruction.flow_control(), Return | UnconditionalBranch | IndirectBranch | Exception)
            {
                break;
            }
        }
    }
    library.named_slots().any(|(name, slot)| slots.contains(&slot) && is_atomic(name))
}
