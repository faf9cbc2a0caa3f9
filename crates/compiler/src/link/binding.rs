//! Makes a shared library call its own copies of C++'s inline functions, and leaves their addresses to the loader.
//!
//! Every file that uses one, such as `std::atomic<bool>::load`, exports a copy, and the loader binds all uses to the first.
//! That may be the copy of a trusted library, which was safe for that library's own use, but makes a plain load.
//! Such copies lie in COMDAT groups. Other weak functions are defaults, which programs may replace.
//!
//! # Why it is safe
//!
//! A linker can only bind a symbol for all its uses, and C++ gives a function one address in all files. So the linked file is
//! changed instead, at the two kinds of place that a program can call through but cannot take an address from: the stubs of
//! the PLT, and the tables of virtual functions. The compiler is made to use the PLT, whatever `-fno-plt` says.

use super::inputs::Inputs;
use anyhow::ensure;
use object::elf::{R_X86_64_64, R_X86_64_GLOB_DAT, R_X86_64_JUMP_SLOT, R_X86_64_RELATIVE, Rela64};
use object::read::elf::{ElfFile64, Rela};
use object::{LittleEndian as Le, Object, ObjectSection, ObjectSymbol, SymbolKind};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

type Library<'a> = ElfFile64<'a, Le>;
/// New bytes, by their offset in the file.
type Patches = Vec<(u64, Vec<u8>)>;

/// Binds the calls of the linked library at `path`, if it has atomics.
pub fn bind_calls(path: &Path, inputs: &Inputs) -> anyhow::Result<()> {
    let data = fs::read(path)?;
    let library = Library::parse(&*data)?;
    let is_atomic = |name: &str| name.starts_with("__atomic_") || name == "atomic_thread_fence";
    if !library.dynamic_symbols().any(|symbol| symbol.name().is_ok_and(is_atomic)) {
        return Ok(());
    }
    let grouped = inputs.comdat_symbols()?;
    let copies = library.dynamic_symbols().filter(|symbol| {
        let leads_to_code = symbol.kind() == SymbolKind::Text || is_table(symbol);
        symbol.is_definition() && leads_to_code && symbol.name_bytes().is_ok_and(|it| grouped.contains(it))
    });
    let copies = copies.map(|it| (it.index().0, Exported { address: it.address(), is_table: is_table(&it) }));
    let copies = copies.collect();
    let file = File::options().write(true).open(path)?;
    for (offset, bytes) in [direct_stubs(&library, &copies)?, own_tables(&library, &copies)?].concat() {
        file.write_all_at(&bytes, offset)?;
    }
    Ok(())
}

/// An inline function or a table of virtual functions that the library defines and exports.
struct Exported {
    address: u64,
    is_table: bool,
}

/// Whether this is a table of virtual functions, or one of those that constructors use for virtual bases.
fn is_table<'a>(symbol: &impl ObjectSymbol<'a>) -> bool {
    symbol.name().is_ok_and(|name| ["_ZTV", "_ZTT", "_ZTC"].iter().any(|kind| name.starts_with(kind)))
}

/// The loader's relocations against `copies`, which are given by their symbols' indices, each after its offset in the file.
fn uses<'a>(
    library: &Library<'a>,
    copies: &'a BTreeMap<usize, Exported>,
) -> anyhow::Result<Vec<(u64, &'a Rela64<Le>, &'a Exported)>> {
    let mut found = Vec::new();
    for section in [".rela.dyn", ".rela.plt"].into_iter().filter_map(|name| library.section_by_name(name)) {
        let (start, _) = section.file_range().unwrap_or_default();
        let entries: &[Rela64<Le>] = object::slice_from_all_bytes(section.data()?).unwrap_or_default();
        for (entry, offset) in entries.iter().zip((start..).step_by(size_of::<Rela64<Le>>())) {
            found.extend(copies.get(&(entry.r_sym(Le, false) as usize)).map(|copy| (offset, entry, copy)));
        }
    }
    Ok(found)
}

/// Makes each stub of the PLT that would read a copy's address from the GOT go straight to that copy.
fn direct_stubs(library: &Library, copies: &BTreeMap<usize, Exported>) -> anyhow::Result<Patches> {
    /// `jmp *SLOT(%rip)` becomes `nop; jmp COPY`, and a retpoline's `mov SLOT(%rip), %r11` becomes `lea COPY(%rip), %r11`.
    const FORMS: [(&[u8], &[u8]); 2] = [(b"\xff\x25", b"\x90\xe9"), (b"\x4c\x8b\x1d", b"\x4c\x8d\x1d")];
    let (mut slots, mut unbound, mut patches) = (BTreeMap::new(), BTreeSet::new(), Patches::new());
    for (_, entry, copy) in uses(library, copies)? {
        slots.insert(entry.r_offset(Le), copy.address);
        unbound.extend((entry.r_type(Le, false) == R_X86_64_JUMP_SLOT).then_some(entry.r_offset(Le)));
    }
    for section in library.sections().filter(|it| it.name().is_ok_and(|name| name.starts_with(".plt"))) {
        let ((start, _), code) = (section.file_range().unwrap_or_default(), section.data()?);
        // Stubs are aligned to 8 bytes, and may begin with `endbr64`, or with a prefix of one byte.
        let stubs = (0..code.len()).filter(|at| at % 4 < 2).flat_map(|at| FORMS.map(|form| (at, form)));
        for (at, (indirect, direct)) in stubs {
            let Some(&distance) = code[at..].strip_prefix(indirect).and_then(<[u8]>::first_chunk) else {
                continue;
            };
            let next = section.address() + (at + indirect.len() + distance.len()) as u64;
            let slot = next.wrapping_add_signed(i32::from_le_bytes(distance).into());
            if let Some(copy) = slots.get(&slot) {
                let distance = i32::try_from(copy.wrapping_sub(next) as i64)?;
                patches.push((start + at as u64, [direct, &distance.to_le_bytes()].concat()));
                unbound.remove(&slot);
            }
        }
    }
    ensure!(unbound.is_empty(), "this linker's PLT is not understood; use GNU ld, gold or lld");
    Ok(patches)
}

/// Makes the library use its own tables of virtual functions, and fill them with its own copies.
fn own_tables(library: &Library, copies: &BTreeMap<usize, Exported>) -> anyhow::Result<Patches> {
    let tables = library.symbols().chain(library.dynamic_symbols()).filter(is_table);
    let ends: BTreeMap<_, _> = tables.map(|it| (it.address(), it.address() + it.size())).collect();
    let in_table = |place| ends.range(..=place).next_back().is_some_and(|(_, &end)| place < end);
    let bound = uses(library, copies)?.into_iter().filter(|(_, entry, copy)| {
        matches!(entry.r_type(Le, false), R_X86_64_64 | R_X86_64_GLOB_DAT)
            && (copy.is_table || in_table(entry.r_offset(Le)))
    });
    let relative = bound.map(|(offset, entry, copy)| {
        let target = copy.address.wrapping_add_signed(entry.r_addend(Le));
        (offset, [entry.r_offset(Le), R_X86_64_RELATIVE.into(), target].map(u64::to_le_bytes).concat())
    });
    Ok(relative.collect())
}
