//! The symbols that an object defines in COMDAT groups, as it does its copies of inline functions and templates.

use object::{Object, ObjectKind, ObjectSection, ObjectSymbol, SectionFlags, elf};

/// Their names. There are none in what is not an object.
pub fn symbols(data: &[u8]) -> Vec<&[u8]> {
    data.strip_prefix(b"BC\xc0\xde").map_or_else(|| of_elf(data), of_bitcode).unwrap_or_default()
}

fn of_elf(data: &[u8]) -> Option<Vec<&[u8]>> {
    let file = object::File::parse(data).ok().filter(|file| file.kind() == ObjectKind::Relocatable)?;
    let is_grouped = |index| {
        let flags = file.section_by_index(index).map(|section| section.flags());
        matches!(flags, Ok(SectionFlags::Elf { sh_flags }) if sh_flags & u64::from(elf::SHF_GROUP) != 0)
    };
    let grouped = file.symbols().filter(|it| it.is_global() && it.section_index().is_some_and(is_grouped));
    let mut names: Vec<_> = grouped.filter_map(|symbol| symbol.name_bytes().ok()).collect();
    for table in file.sections().filter(|it| it.name().is_ok_and(|name| name.starts_with(".gnu.lto_.symtab")))
    {
        names.extend(of_gcc_table(table.data().ok()?)?);
    }
    Some(names)
}

/// Reads the table of GCC's `-flto`. An entry is a name, its group's name, and 14 more bytes.
fn of_gcc_table(mut table: &[u8]) -> Option<Vec<&[u8]>> {
    let mut names = Vec::new();
    while !table.is_empty() {
        let mut fields = table.splitn(3, |&byte| byte == 0);
        let (name, group) = (fields.next()?, fields.next()?);
        names.extend((!group.is_empty()).then_some(name));
        table = fields.next()?.get(14..)?;
    }
    Some(names)
}

/// Reads the table that LLVM writes for linkers, which it calls `irsymtab`.
fn of_bitcode(blocks: &[u8]) -> Option<Vec<&[u8]>> {
    const STRINGS_BLOCK: usize = 23;
    const SYMBOLS_BLOCK: usize = 25;
    const ENTRY_BYTES: usize = 24;
    const NO_GROUP: usize = u32::MAX as usize;
    let (strings, table) = (blob(blocks, STRINGS_BLOCK)?, blob(blocks, SYMBOLS_BLOCK)?);
    let (first, count) = (word(table, 7)?, word(table, 8)?);
    let mut names = Vec::new();
    for entry in table.get(first..)?.chunks(ENTRY_BYTES).take(count) {
        let (start, length, group) = (word(entry, 0)?, word(entry, 1)?, word(entry, 4)?);
        if group != NO_GROUP {
            names.push(strings.get(start..start + length)?);
        }
    }
    Some(names)
}

/// The bytes in the outermost block of this number, which holds nothing else.
fn blob(mut blocks: &[u8], number: usize) -> Option<&[u8]> {
    loop {
        let (body, rest) = blocks.get(8..)?.split_at_checked(4 * word(blocks, 1)?)?;
        if (word(blocks, 0)? >> 2) & 0xff == number {
            // Their count comes first, and runs on into a second word if it is 32 or more.
            let runs_on = word(body, 0)? & (1 << 29) != 0;
            return body.get(if runs_on { 8 } else { 4 }..);
        }
        blocks = rest;
    }
}

fn word(bytes: &[u8], index: usize) -> Option<usize> {
    Some(u32::from_le_bytes(*bytes.get(4 * index..)?.first_chunk()?) as usize)
}
