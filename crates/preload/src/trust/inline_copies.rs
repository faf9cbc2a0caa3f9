//! Finds an unmarked file's copies of C++'s inline functions that marked code may call through a pointer.
//!
//! The wrapper binds a library's calls to its own copies. But a function has one address, which the loader takes from the first file that
//! exports it. A trusted file is trusted for its own use of that copy, and not for what marked code hands over with it.

use crate::base::image::{self, Object};
use iced_x86::{Decoder, DecoderOptions, FlowControl, OpKind};
use lockclock_marking::note;
use rustc_hash::FxHashSet;
use std::ffi::CStr;

/// Those whose marked namesakes can reach an atomic load or store: where the file is loaded, and the symbol.
pub fn called_by_marked_code() -> Vec<(usize, &'static CStr)> {
    let (files, mut found) = (image::objects(), Vec::new());
    let has_moves = |file: &Object| has_verdict(file) && file.names().any(|(name, _)| is_move(name));
    for (index, library) in files.iter().enumerate().skip(1).filter(|(_, file)| has_moves(file)) {
        for (name, own_copy, bound) in library.pointers_to_weak_functions() {
            let has_it = |file: &&Object| {
                bound.map_or_else(|| file.symbol(name).is_some(), |it| file.extent().contains(&it))
            };
            // What libstdc++ exports has been judged for any caller's objects.
            if let Some(file) = files[..index].iter().find(has_it)
                && !has_verdict(file)
                && image::stem(file.file_name()) != b"libstdc++"
                && name.to_bytes().starts_with(b"_Z")
                && reaches_move(library, own_copy)
            {
                found.push((file.base, name));
            }
        }
    }
    found
}

/// The inline functions whose plain copies a file has pointers to, and so may hand to marked code. Nothing shows whether one has an atomic.
/// The standard library's are left out, since one may not take their addresses, and its virtual ones have been judged.
pub fn offered_by(file: &Object) -> Vec<&'static CStr> {
    let is_standard = |name: &[u8]| {
        let scope = name.strip_prefix(b"_Z").unwrap_or(name);
        let scope = [&b"NK"[..], b"N"].iter().find_map(|it| scope.strip_prefix(*it)).unwrap_or(scope);
        scope.starts_with(b"S") || scope.starts_with(b"9__gnu_cxx")
    };
    let is_offered = |&(name, own_copy, bound): &(&CStr, usize, Option<usize>)| {
        name.to_bytes().starts_with(b"_Z")
            && !is_standard(name.to_bytes())
            && bound.is_none_or(|it| it == own_copy)
    };
    if has_verdict(file) {
        return Vec::new();
    }
    file.pointers_to_weak_functions().filter(is_offered).map(|(name, ..)| name).collect()
}

fn has_verdict(file: &Object) -> bool {
    note::verdict_in_segments(file.notes()).is_some()
}

/// Whether a plain compiler would have made a move in the place of this function. Its locked instructions are trapped.
fn is_move(name: &CStr) -> bool {
    [&b"__atomic_load"[..], b"__atomic_store"].iter().any(|it| name.to_bytes().starts_with(it))
}

/// Whether direct calls and jumps lead from `entry` to a use of one.
fn reaches_move(library: &Object, entry: usize) -> bool {
    let (mut pending, mut seen, mut slots) = (vec![entry], FxHashSet::default(), FxHashSet::default());
    while let Some(start) = pending.pop() {
        let code = library.loaded_from(start).unwrap_or_default();
        let decoder = Decoder::with_ip(64, code, start as u64, DecoderOptions::NONE);
        for instruction in decoder.into_iter().take_while(|it| seen.insert(it.ip())) {
            if instruction.is_ip_rel_memory_operand() {
                let place = instruction.ip_rel_memory_address() as usize;
                slots.insert(place);
                // GCC's sites make their calls from stubs, whose addresses they take.
                pending.extend(library.code().any(|code| code.contains(&place)).then_some(place));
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
    library.named_slots().any(|(name, slot)| slots.contains(&slot) && is_move(name))
}
