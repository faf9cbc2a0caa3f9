//! Tells the node whose globals are whose, so that it names those that race, and overlooks a trusted library's.

use super::files::{class_of, is_trusted_library};
use crate::base::image::Object;
use lockclock::runtime;
use lockclock_marking::RACING_GLOBALS;
use lockclock_marking::class::Class;
use lockclock_memory::Address;
use lockclock_protocol::race::{Kind, Label};
use object::{Object as _, ObjectSymbol, ReadCache};
use std::ops::Range;

/// To be called before this worker stores to the file's globals.
pub fn label(file: &Object) {
    let give = |range: Range<usize>, kind| {
        runtime::label(Label { range: Address(range.start as u64)..Address(range.end as u64), kind });
    };
    runtime::privately(|| {
        if is_trusted_library(file) {
            return give(file.extent(), Kind::Trusted);
        }
        give(
            file.extent(),
            Kind::File { path: file.name.to_string_lossy().into(), base: Address(file.base as u64) },
        );
        if let Class::Trusted(_) | Class::Vouched(_) = class_of(file) {
            let racing = racing_globals(file).unwrap_or_else(|| vec![file.extent()]);
            racing.into_iter().for_each(|globals| give(globals, Kind::Trusted));
        }
    })
}

/// Those that a trusted archive has brought into a file of the program's. Only its symbols tell them from the others.
/// `None` if it is stripped or cannot be read, so that any of its globals may be one.
fn racing_globals(file: &Object) -> Option<Vec<Range<usize>>> {
    let contents = ReadCache::new(std::fs::File::open(file.path()).ok()?);
    let parsed = object::File::parse(&contents).ok()?;
    parsed.symbol_table()?;
    let data =
        parsed.symbols().chain(parsed.dynamic_symbols()).filter(|it| it.kind() == object::SymbolKind::Data);
    let racing =
        data.filter(|it| it.is_definition() && it.name().is_ok_and(|name| RACING_GLOBALS.contains(&name)));
    let starts = racing.map(|it| file.base + it.address() as usize);
    Some(starts.map(|start| start..start + 1).collect())
}
