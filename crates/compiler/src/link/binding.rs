//! Makes a shared library use its own copies of C++'s inline functions.
//!
//! Every file that uses one, such as `std::atomic<bool>::load`, exports a copy, and the loader binds all calls to the first.
//! That may be the copy of a trusted library, which was safe for that library's own use, but makes a plain load.

use object::{Object, ObjectSymbol, ReadCache, SymbolKind};
use std::fs::File;
use std::path::Path;

/// A list for `--dynamic-list` of all the other symbols of `library`, if it must be linked again with one.
pub fn interposable(library: &Path) -> anyhow::Result<Option<String>> {
    let data = ReadCache::new(File::open(library)?);
    let (mut has_atomics, mut has_inline, mut others) = (false, false, String::new());
    for symbol in object::File::parse(&data)?.dynamic_symbols() {
        let name = symbol.name()?;
        has_atomics |= name.starts_with("__atomic_") || name == "atomic_thread_fence";
        // A table of virtual functions leads to such copies too.
        let leads_to_code = symbol.kind() == SymbolKind::Text || name.starts_with("_ZTV");
        // `operator new` and `operator delete` are weak so that programs can replace them.
        if symbol.is_definition()
            && symbol.is_weak()
            && leads_to_code
            && regex!("^_Z([^nd]|n[^wa]|d[^la])").is_match(name)
        {
            has_inline = true;
        } else if !name.is_empty() {
            others += &format!("\"{name}\";\n");
        }
    }
    Ok((has_atomics && has_inline).then(|| format!("{{\n{others}}};\n")))
}
