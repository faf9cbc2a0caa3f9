//! Makes a shared library use its own copies of C++'s inline functions.
//!
//! Every file that uses one, such as `std::atomic<bool>::load`, exports a copy, and the loader binds all calls to the first.
//! That may be the copy of a trusted library, which was safe for that library's own use, but makes a plain load.
//! Such copies lie in COMDAT groups. Other weak functions are defaults, which programs may replace.

use super::inputs::Inputs;
use object::{Object, ObjectSymbol, SymbolKind};
use std::fs;
use std::path::Path;

/// A list for `--dynamic-list` of all the other symbols of `library`, if it must be linked again with one.
pub fn interposable(library: &Path, inputs: &Inputs) -> anyhow::Result<Option<String>> {
    let data = fs::read(library)?;
    let library = object::File::parse(&*data)?;
    let is_atomic = |name: &str| name.starts_with("__atomic_") || name == "atomic_thread_fence";
    if !library.dynamic_symbols().any(|symbol| symbol.name().is_ok_and(is_atomic)) {
        return Ok(None);
    }
    let copies = inputs.comdat_symbols()?;
    let (mut has_inline, mut others) = (false, String::new());
    for symbol in library.dynamic_symbols() {
        let name = symbol.name()?;
        // A table of virtual functions leads to such copies too.
        let leads_to_code = symbol.kind() == SymbolKind::Text || name.starts_with("_ZTV");
        if symbol.is_definition() && leads_to_code && copies.contains(name.as_bytes()) {
            has_inline = true;
        } else if !name.is_empty() {
            others += &format!("\"{name}\";\n");
        }
    }
    Ok(has_inline.then(|| format!("{{\n{others}}};\n")))
}
