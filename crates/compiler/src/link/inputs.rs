//! The objects that a linker says it took in, and which of them are not marked.

use super::comdat;
use crate::notes::BITCODE_SYMBOL;
use crate::tally;
use crate::text::file_name;
use anyhow::Context;
use lockclock_marking::note::{self, Unmarked};
use object::read::archive::{ArchiveFile, ArchiveMember};
use object::{Object, ObjectKind, ObjectSection, ObjectSymbol, ReadCache, ReadRef, SectionKind, SymbolKind};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

const NOT_BUILT: &str = "was not compiled by lockclock cc";

/// How a linker names a member of an archive.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Member {
    /// By the last part of its name, since linkers differ in the rest for thin archives.
    Named(String),
    At(u64),
}

pub struct Inputs<'a> {
    /// Holds the verdict's object, and those that link-time optimisation makes of other inputs.
    scratch: &'a Path,
    /// Whether the verdict's object was traced. If not, this linker's trace is not understood.
    understood: bool,
    files: BTreeSet<PathBuf>,
    members: BTreeMap<PathBuf, BTreeSet<Member>>,
}

fn path(bytes: &[u8]) -> &Path {
    OsStr::from_bytes(bytes).as_ref()
}

impl<'a> Inputs<'a> {
    pub fn new(scratch: &'a Path) -> Self {
        Self { scratch, understood: false, files: BTreeSet::new(), members: BTreeMap::new() }
    }

    /// Takes a line of the linker's output, and says whether it names an input.
    pub fn add_traced(&mut self, line: &[u8]) -> bool {
        if path(line).starts_with(self.scratch) {
            self.understood = true;
        } else if path(line).is_file() {
            self.files.insert(path(line).into());
        } else if let Some((archive, member)) = split_member(line) {
            self.members.entry(archive.into()).or_default().insert(Member::Named(file_name(member)));
        } else {
            return false;
        }
        true
    }

    /// Takes the inputs of GCC's link-time optimisation, which gold does not trace, from the file in which its plugin lists them.
    pub fn add_resolved(&mut self, resolutions: &Path) -> anyhow::Result<()> {
        let text = match fs::read(resolutions) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            read => read.with_context(|| format!("cannot read {}", resolutions.display()))?,
        };
        let text = String::from_utf8_lossy(&text);
        let mut lines = text.lines().skip(1);
        while let Some(input) = lines.next().and_then(|it| regex!(r"^(.*?)(?:@0x(\w+))? (\d+)$").captures(it))
        {
            match input.get(2) {
                Some(offset) => {
                    let member = Member::At(u64::from_str_radix(offset.as_str(), 16)?);
                    self.members.entry(input[1].into()).or_default().insert(member)
                }
                None => self.files.insert(input[1].into()),
            };
            lines.by_ref().take(input[3].parse()?).for_each(drop);
        }
        Ok(())
    }

    /// Says that the linker has left inputs out of its trace.
    pub fn doubt(&mut self) {
        self.understood = false;
    }

    pub fn unmarked(&self) -> Vec<Unmarked> {
        if !self.understood {
            let reason = "did not list all its inputs, as GNU ld and lld would".into();
            return vec![Unmarked { input: "the linker".into(), reason }];
        }
        let files = self.files.iter().filter(|file| !is_clean_file(file));
        let archives = self
            .members
            .iter()
            .filter(|(archive, taken)| all_members(archive, taken, |it| is_clean(it)) != Some(true));
        let names = files
            .chain(archives.map(|(archive, _)| archive))
            .map(|it| lockclock_marking::name_of_input(&it.to_string_lossy()));
        // The notes of the objects of link-time optimisation do not reach the output.
        let noted = self.descriptors(note::OBJECT).into_iter().flat_map(|it| note::decode(&it));
        names
            .filter(|name| !is_toolchains(name))
            .map(|input| Unmarked { input, reason: NOT_BUILT.into() })
            .chain(noted)
            .collect()
    }

    /// Whether the code of one is still to be made, and has `volatile` accesses that are to become calls.
    pub fn ask_for_atomic_volatile(&self) -> bool {
        !self.descriptors(note::ATOMIC_VOLATILE).is_empty()
    }

    /// Those of the objects' notes of one type.
    fn descriptors(&self, kind: u32) -> Vec<Vec<u8>> {
        fn of<'a>(data: impl ReadRef<'a>, kind: u32) -> Vec<Vec<u8>> {
            let is_object = object::File::parse(data).is_ok_and(|it| it.kind() == ObjectKind::Relocatable);
            note::descriptors(data, kind).filter(|_| is_object).into_iter().flatten().map(Vec::from).collect()
        }
        let files = self.files.iter().flat_map(File::open);
        let mut found = Vec::from_iter(files.flat_map(|file| of(&ReadCache::new(file), kind)));
        for (archive, taken) in &self.members {
            all_members(archive, taken, |member| {
                found.extend(of(member, kind));
                true
            });
        }
        found
    }

    /// The names that the objects define in COMDAT groups.
    pub fn comdat_symbols(&self) -> anyhow::Result<BTreeSet<Vec<u8>>> {
        let mut names = BTreeSet::new();
        let mut add = |object: &[u8]| {
            names.extend(comdat::symbols(object).into_iter().map(Vec::from));
            true
        };
        for file in &self.files {
            add(&fs::read(file).with_context(|| format!("cannot read {}", file.display()))?);
        }
        for (archive, taken) in &self.members {
            // The verdict names an archive that cannot be read.
            all_members(archive, taken, &mut add);
        }
        Ok(names)
    }
}

/// Reads GNU ld's `(ARCHIVE)MEMBER`, or the others' `ARCHIVE(MEMBER)`. Either name may hold brackets.
fn split_member(line: &[u8]) -> Option<(&Path, &Path)> {
    [(line.strip_prefix(b"("), b')'), (line.strip_suffix(b")"), b'(')].into_iter().find_map(
        |(both, bracket)| {
            let both = both?;
            let cuts = (0..both.len()).filter(|&at| both[at] == bracket);
            cuts.map(|at| (path(&both[..at]), path(&both[at + 1..]))).find(|(archive, _)| archive.is_file())
        },
    )
}

/// Whether this is start-up or support code that the compiler adds to every program.
fn is_toolchains(name: &str) -> bool {
    regex!(r"^([SMgr]*crt1|crt([in]|(begin|end)[ST]?|fastmath|prec\d+|offload(begin|end|table)S?))\.o$")
        .is_match(name)
        || regex!(r"^lib(gcc|gcc_eh|(c|pthread|mvec|ssp)_nonshared)\.a$").is_match(name)
        || regex!(r"^(lib)?clang_rt\.(builtins|crtbegin|crtend)").is_match(name)
}

/// Whether these members of an archive are all there, and pass `check`. So must all others of the same names.
fn all_members(
    archive: &Path,
    taken: &BTreeSet<Member>,
    mut check: impl FnMut(&[u8]) -> bool,
) -> Option<bool> {
    let data = ReadCache::new(File::open(archive).ok()?);
    let mut passes = |member: &ArchiveMember| match member.is_thin() {
        true => fs::read(archive.with_file_name(path(member.name()))).is_ok_and(|it| check(&it)),
        false => member.data(&data).is_ok_and(&mut check),
    };
    let mut found = BTreeSet::new();
    for member in ArchiveFile::parse(&data).ok()?.members() {
        let member = member.ok()?;
        for name in [Member::Named(file_name(path(member.name()))), Member::At(member.file_range().0)] {
            if taken.contains(&name) {
                passes(&member).then(|| found.insert(name))?;
            }
        }
    }
    Some(found == *taken)
}

fn is_clean_file(path: &Path) -> bool {
    File::open(path).is_ok_and(|file| is_clean(&ReadCache::new(file)))
}

/// Whether an input brings in no code without a note. Shared libraries, scripts and archives bring in none themselves.
fn is_clean<'a>(data: impl ReadRef<'a>) -> bool {
    match data.read_bytes_at(0, 4) {
        Ok(b"\x7fELF") => {}
        Ok(b"BC\xc0\xde" | b"\xde\xc0\x17\x0b") => {
            let bitcode = data.len().and_then(|length| data.read_bytes_at(0, length)).unwrap_or_default();
            return bitcode.windows(BITCODE_SYMBOL.len()).rev().any(|name| name == BITCODE_SYMBOL.as_bytes());
        }
        _ => return true,
    }
    let (Ok(file), Some(notes)) = (object::File::parse(data), note::of_objects(data)) else { return false };
    let has_code = file.sections().any(|section| {
        section.kind() == SectionKind::Text && section.size() > 0
            || section.name().is_ok_and(|name| name.starts_with(".gnu.lto_"))
    });
    file.kind() != ObjectKind::Relocatable
        || !has_code
        || notes.len() >= parts(&file) && !tally::is_exceeded(&file, data, notes.len())
}

/// How many objects a plain `ld -r` has joined into this one, going by the sources and the compilers that it names.
fn parts<'a>(file: &object::File<'a, impl ReadRef<'a>>) -> usize {
    let sources = file.symbols().filter(|it| it.kind() == SymbolKind::File && it.name() != Ok("")).count();
    let comments =
        file.section_by_name(".comment").and_then(|section| section.data().ok()).unwrap_or_default();
    let compilers = regex!("GCC: |clang version ").find_iter(&String::from_utf8_lossy(comments)).count();
    sources.max(compilers).max(1)
}
