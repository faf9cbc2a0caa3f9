//! Places in a program's code, in the terms of its source.

use addr2line::{Loader, gimli};
use object::{Object, ObjectSection, ObjectSymbol, ReadCache, SymbolKind};
use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;

/// Where the headers of C and C++ lie, and where Rust's standard library says that it does.
const SYSTEM_SOURCES: [&str; 2] = ["/usr/", "/rustc/"];

/// What an executable or a library says of its source.
pub struct Lines(Loader);

impl Lines {
    /// `None` if the file cannot be read.
    pub fn of(file: &Path) -> Option<Self> {
        Loader::new(file).ok().map(Self)
    }

    /// The source line, or else the function, of the code at this address in the file.
    pub fn at(&self, address: u64) -> Option<String> {
        self.inlined_at(address).into_iter().next()
    }

    /// The same, followed by the lines into which that one was inlined.
    pub fn inlined_at(&self, address: u64) -> Vec<String> {
        let mut frames = self.0.find_frames(address).ok();
        // Locks and atomics are often used through several inlined functions of the system's.
        let own = std::iter::from_fn(|| frames.as_mut()?.next().ok()?).filter_map(|frame| {
            let location = frame.location?;
            let file = location.file.filter(|file| !SYSTEM_SOURCES.iter().any(|it| file.starts_with(it)))?;
            Some(format!("{}:{}", Path::new(file).file_name()?.display(), location.line?))
        });
        let lines: Vec<_> = own.collect();
        if lines.is_empty() { Vec::from_iter(self.0.find_symbol(address).map(demangled)) } else { lines }
    }
}

/// A file's global variables, by their addresses in it.
pub struct Globals {
    /// Each one's size and name.
    symbols: BTreeMap<u64, (u64, String)>,
    /// The lines that define them, if it was built with `-g`.
    lines: BTreeMap<u64, String>,
}

impl Globals {
    /// `None` if the file cannot be read.
    pub fn of(file: &Path) -> Option<Self> {
        let contents = ReadCache::new(File::open(file).ok()?);
        let file = object::File::parse(&contents).ok()?;
        let symbols = file.dynamic_symbols().chain(file.symbols());
        let symbols = symbols
            .filter(|symbol| symbol.kind() == SymbolKind::Data && symbol.size() > 0)
            .filter_map(|symbol| Some((symbol.address(), (symbol.size(), demangled(symbol.name().ok()?)))));
        let section = |id: gimli::SectionId| {
            let bytes = file.section_by_name(id.name()).and_then(|section| section.data().ok());
            Ok::<_, gimli::Error>(gimli::EndianSlice::new(bytes.unwrap_or_default(), gimli::LittleEndian))
        };
        let lines = gimli::Dwarf::load(section).and_then(|dwarf| definitions(&dwarf)).unwrap_or_default();
        Some(Self { symbols: symbols.collect(), lines })
    }

    /// The name of the one that has this byte, and its line.
    pub fn at(&self, address: u64) -> Option<(&str, Option<&str>)> {
        let (start, (size, name)) = self.symbols.range(..=address).next_back()?;
        (address - start < *size).then(|| (name.as_str(), self.lines.get(start).map(String::as_str)))
    }
}

type Slice<'a> = gimli::EndianSlice<'a, gimli::LittleEndian>;

/// The line of each variable that has a fixed address.
fn definitions(dwarf: &gimli::Dwarf<Slice>) -> gimli::Result<BTreeMap<u64, String>> {
    let (mut lines, mut headers) = (BTreeMap::new(), dwarf.units());
    while let Some(header) = headers.next()? {
        let unit = dwarf.unit(header)?;
        let mut entries = unit.entries();
        while let Some((_, entry)) = entries.next_dfs()? {
            if entry.tag() == gimli::DW_TAG_variable {
                lines.extend(definition(entry, unit.unit_ref(dwarf)));
            }
        }
    }
    Ok(lines)
}

fn definition(
    variable: &gimli::DebuggingInformationEntry<Slice>,
    unit: gimli::UnitRef<Slice>,
) -> Option<(u64, String)> {
    let value = |name| variable.attr_value(name).ok()?;
    let location = value(gimli::DW_AT_location)?.exprloc_value()?;
    let address = match location.operations(unit.encoding()).next().ok()?? {
        gimli::Operation::Address { address } => address,
        gimli::Operation::AddressIndex { index } => unit.address(index).ok()?,
        _ => return None,
    };
    let gimli::AttributeValue::FileIndex(file) = value(gimli::DW_AT_decl_file)? else { return None };
    let path = unit.attr_string(unit.line_program.as_ref()?.header().file(file)?.path_name()).ok()?;
    let line = value(gimli::DW_AT_decl_line)?.udata_value()?;
    Some((address, format!("{}:{line}", Path::new(&*path.to_string_lossy()).file_name()?.display())))
}

/// A symbol as the source spells it.
pub fn demangled(name: &str) -> String {
    // Any other would be read as a type's code, and a C variable `c` be called `char`.
    let is_mangled = name.starts_with("_Z") || name.starts_with("_R");
    if is_mangled { addr2line::demangle_auto(name.into(), None).into_owned() } else { name.into() }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_short_name_in_c_is_not_taken_for_a_type() {
        assert_eq!(["c", "_ZN4pool4lockE"].map(super::demangled), ["c", "pool::lock"]);
    }
}
