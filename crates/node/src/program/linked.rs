//! The libraries that the loader finds for a program.

use lockclock_sys::tasks;
use object::read::elf::{ElfFile64, ProgramHeader};
use std::ffi::OsStr;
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
    if !loader
        .file_name()
        .is_some_and(|name| name.as_bytes().starts_with(b"ld-") && name != "ld-musl-x86_64.so.1")
    {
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
