//! A note in each object that says how much code it was made with. A plain `ld -r` keeps that, and so cannot add any unseen.

use lockclock_marking::note;
use object::{Object, ObjectKind, ObjectSection, ObjectSymbol, ReadRef, SectionKind};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

/// The bytes of code, and the strong symbols there.
type Tally = [u64; 2];

/// The note's descriptor until the object has been assembled. It stays so after a plain assembler, and then allows anything.
pub const BLANK: [u8; size_of::<Tally>()] = [u8::MAX; _];

/// Fills in the note of an object that has just been made, with all that its other such notes leave over.
pub fn fill_in(object: Option<&Path>) -> anyhow::Result<()> {
    let Some(path) = object.filter(|it| it.is_file()) else { return Ok(()) };
    let data = fs::read(path)?;
    let Ok(file) = object::File::parse(&*data) else { return Ok(()) };
    let (blanks, others): (Vec<_>, _) =
        note::descriptors(&*data, note::TALLY).unwrap_or_default().into_iter().partition(|it| *it == BLANK);
    if let ([blank, ..], ObjectKind::Relocatable) = (&blanks[..], file.kind()) {
        let (all, noted) = (of(&file), sum(&others));
        let rest = [0, 1].map(|index| all[index].saturating_sub(noted[index]).to_le_bytes());
        let place = blank.as_ptr().addr() - data.as_ptr().addr();
        File::options().write(true).open(path)?.write_all_at(rest.as_flattened(), place as u64)?;
    }
    Ok(())
}

/// Whether code has been added to an object. Padding adds only bytes, and `objcopy` only symbols.
pub fn is_exceeded<'a, Data: ReadRef<'a>>(file: &object::File<'a, Data>, data: Data, objects: usize) -> bool {
    let notes = note::descriptors(data, note::TALLY).unwrap_or_default();
    // Those of earlier releases have none.
    notes.len() >= objects && of(file).into_iter().zip(sum(&notes)).all(|(found, noted)| found > noted)
}

fn of<'a>(file: &object::File<'a, impl ReadRef<'a>>) -> Tally {
    let is_code = |index| file.section_by_index(index).is_ok_and(|it| it.kind() == SectionKind::Text);
    let entries = file
        .symbols()
        .filter(|it| it.is_global() && !it.is_weak() && it.section_index().is_some_and(is_code));
    [file.sections().filter(|it| is_code(it.index())).map(|it| it.size()).sum(), entries.count() as u64]
}

fn sum(descriptors: &[&[u8]]) -> Tally {
    [0, 1].map(|index| {
        let numbers = descriptors.iter().filter_map(|it| it.as_chunks().0.get(index));
        numbers.map(|&bytes| u64::from_le_bytes(bytes)).fold(0, u64::saturating_add)
    })
}
