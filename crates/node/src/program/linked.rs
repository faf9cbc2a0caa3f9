//! The libraries that the loader finds for a program.

use lockclock_sys::tasks;
use object::elf::{DT_NEEDED, DT_RPATH};
use object::read::elf::{Dyn, ElfFile64, ProgramHeader};
use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::Command;

/// One that is linked with a program, or with another of these.
pub enum Linked {
    /// By its path.
    Found(PathBuf),
    /// By its name.
    Missing(String),
}

/// Those of `executable`, in the order of their loading, if it has these `variables`. No code of theirs runs.
pub fn linked_libraries(
    executable: &Path,
    variables: impl IntoIterator<Item = (impl AsRef<OsStr>, impl AsRef<OsStr>)>,
) -> io::Result<Vec<Linked>> {
    let file = object::ReadCache::new(std::fs::File::open(executable)?);
    let program = ElfFile64::<object::Endianness, _>::parse(&file).map_err(io::Error::other)?;
    let mut headers = program.elf_program_headers().iter();
    let loader = headers.find_map(|header| header.interpreter(program.endian(), &file).ok()?);
    let loader = Path::new(OsStr::from_bytes(loader.unwrap_or_default()));
    // That would run the program.
    if loader.ends_with("ld-musl-x86_64.so.1") {
        return Err(io::Error::other("its loader is not glibc's"));
    }
    let mut command = Command::new(loader);
    command.arg(executable.canonicalize()?).env_clear().envs(variables).env("LD_TRACE_LOADED_OBJECTS", "1");
    let listing = tasks::insist(|| command.output())?;
    if !listing.status.success() {
        return Err(io::Error::other(String::from_utf8_lossy(&listing.stderr).trim()));
    }
    let all = listing.stdout.split(|&byte| byte == b'\n').filter_map(|line| parse(line.trim_ascii()));
    Ok(all.filter(|library| !matches!(library, Linked::Found(path) if path == loader)).collect())
}

/// How many of the first `libraries` inherit no `DT_RPATH` from another, which they would not if they were preloaded.
pub(super) fn count_independent(executable: &Path, libraries: &[PathBuf]) -> usize {
    let mut inherits = BTreeMap::new();
    let predecessors = std::iter::once(executable).chain(libraries.iter().map(PathBuf::as_path));
    let independent = predecessors.zip(libraries).take_while(|(predecessor, library)| {
        let (names, has_rpath) = needs_of(predecessor).unwrap_or_default();
        for name in names {
            inherits.entry(name).or_insert(has_rpath && *predecessor != executable);
        }
        library.file_name().and_then(|name| inherits.get(name)) != Some(&true)
    });
    independent.count()
}

/// The names of the libraries that a file needs, and whether it has a `DT_RPATH`.
fn needs_of(path: &Path) -> Option<(Vec<OsString>, bool)> {
    let data = object::ReadCache::new(std::fs::File::open(path).ok()?);
    let file = ElfFile64::<object::Endianness, _>::parse(&data).ok()?;
    let (endian, sections) = (file.endian(), file.elf_section_table());
    let (entries, link) = sections.dynamic(endian, &data).ok()??;
    let strings = sections.strings(endian, &data, link).ok()?;
    let tagged = |tag| entries.iter().filter(move |entry| entry.tag32(endian) == Some(tag));
    let names = tagged(DT_NEEDED).filter_map(|entry| {
        Path::new(OsStr::from_bytes(strings.get(entry.val32(endian)?).ok()?)).file_name()
    });
    Some((names.map(OsString::from).collect(), tagged(DT_RPATH).next().is_some()))
}

/// A line is `NAME => not found`, `NAME => PATH (ADDRESS)` or `PATH (ADDRESS)`.
fn parse(line: &[u8]) -> Option<Linked> {
    const ARROW: &[u8] = b" => ";
    if let Some(name) = line.strip_suffix(b" => not found") {
        return Some(Linked::Missing(String::from_utf8_lossy(name).into()));
    }
    let start = line.windows(ARROW.len()).position(|it| it == ARROW).map_or(0, |at| at + ARROW.len());
    let path = line.get(start..line.windows(4).rposition(|it| it == b" (0x")?)?;
    (!path.starts_with(b"linux-vdso")).then(|| Linked::Found(OsStr::from_bytes(path).into()))
}
