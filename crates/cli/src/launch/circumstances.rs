//! All that a loop can change between two commands whose arguments are the same.
//!
//! A file counts if it has just been written, and the command names it: by an argument or a variable, or in the text of its
//! program or of a file that those name. So a script's log and its file of process ids do not.

use super::nearby;
use super::setting::Setting;
use super::turns::key_of;
use crate::terminal::say;
use crate::threads;
use lockclock_node::program::find_program;
use lockclock_node::seal::fingerprint;
use lockclock_sys::descriptor::passed_on;
use memchr::memmem;
use object::elf::ELFMAG;
use object::{Object, ObjectSection, ObjectSegment, ReadRef};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::pipe::{SpliceFlags, tee};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Metadata};
use std::io::{self, Read};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, UNIX_EPOCH};
use std::{env, iter};

/// How the names of the variables begin that differ between two logins, or between two commands of one shell.
const INCIDENTAL: &str = "SSH_ XDG_ DBUS_ SUDO_ SYSTEMD_ INVOCATION_ID JOURNAL_STREAM KRB5CCNAME DISPLAY TERM TMUX HOSTNAME \
    SHLVL OLDPWD";
/// A file has just been written if it is younger than this. So many of those count.
const MAX_AGE: Duration = Duration::from_secs(60);
const MAX_FILES: usize = 64;
/// A long file is known by so many pieces of this length.
const PIECES: u64 = 16;
const PIECE_BYTES: u64 = 64 << 10;
/// The longest script or file of parameters that is searched for names, and the most paths that are tried from one text.
const MAX_TEXT_BYTES: u64 = 256 << 10;
const MAX_PATHS: usize = 1000;
/// So many of the newest nearby files are looked for, in so much of a program's constants. Its libraries' come last.
const MAX_NEARBY: usize = 256;
const MAX_CONSTANT_BYTES: u64 = 4 << 20;
const SEARCH_PATIENCE: Duration = Duration::from_secs(10);
/// How long a pipe's writer is given to finish.
const WRITER_PATIENCE: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };

/// One command's.
#[derive(Clone, Serialize, Deserialize)]
pub struct Circumstances {
    /// A hash of each, by the words that name it.
    surroundings: BTreeMap<String, u64>,
    /// Likewise of what is in each of its pipes that nobody writes to any more.
    pipes: BTreeMap<String, u64>,
    files: BTreeMap<OsString, Contents>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Contents {
    length: u64,
    hash: u64,
    changed: (i64, i64),
}

impl Contents {
    fn of(path: &Path, status: &Metadata) -> Option<Self> {
        let changed = (status.ctime(), status.ctime_nsec());
        Some(Self { length: status.len(), hash: hash_of(path, status.len())?, changed })
    }
}

impl Circumstances {
    pub fn own(setting: &Setting) -> Self {
        let links = [("the directory", "/proc/self/cwd"), ("the input", "/proc/self/fd/0")];
        // A pipe's name, or a terminal's, says nothing of what comes through it.
        let target = |link| {
            fs::canonicalize(link).ok().filter(|it| !it.starts_with("/dev") || it.starts_with("/dev/shm"))
        };
        let places = links.into_iter().filter_map(|(what, link)| Some((what.into(), target(link)?.into())));
        let all = variables().map(|(name, value)| (format!("the variable {name}"), value)).chain(places);
        let stdin = io::stdin();
        let pipe = |it: BorrowedFd| Some((format!("the pipe at descriptor {}", it.as_raw_fd()), peek(it)?));
        Self {
            surroundings: all.map(|(what, value)| (what, key_of(&value))).collect(),
            pipes: pipe(stdin.as_fd())
                .into_iter()
                .chain(passed_on().filter_map(|it| pipe(it.as_fd())))
                .collect(),
            files: fresh_files_in_time(setting.clone()),
        }
    }

    /// A hash of each thing's name and value, with the words that name it.
    pub fn marks(&self) -> impl Iterator<Item = (u64, String)> {
        let files = self.files.iter().map(|(name, it)| (words_for(name), it.hash));
        let all = self.surroundings.iter().chain(&self.pipes).map(|(what, &hash)| (what.clone(), hash));
        all.chain(files).map(|it| (key_of(&it), it.0))
    }

    /// The words for all that is not as it was for the `last` command. A file that has only grown is a log.
    pub fn differences(&self, last: &Self) -> BTreeSet<String> {
        let (own, other) = (&self.surroundings, &last.surroundings);
        let surroundings = own.keys().chain(other.keys()).filter(|&it| own.get(it) != other.get(it));
        let pipes =
            self.pipes.iter().filter(|&(what, hash)| last.pipes.get(what).is_some_and(|it| it != hash));
        let is_rewritten = |name: &&OsString| {
            last.files.get(*name).is_some_and(|then| hash_of(name.as_ref(), then.length) != Some(then.hash))
        };
        let files = self.files.keys().filter(is_rewritten).map(|name| words_for(name));
        surroundings.chain(pipes.map(|it| it.0)).cloned().chain(files).collect()
    }

    pub fn file_words(&self) -> BTreeSet<String> {
        self.files.keys().map(|name| words_for(name)).collect()
    }

    pub fn has_files(&self) -> bool {
        !self.files.is_empty()
    }

    /// A loop runs only between two commands, so a file that changes during one is not the loop's. Tells whether any has.
    pub fn forget_changed_files(&mut self) -> bool {
        let count = self.files.len();
        self.files.retain(|name, then| {
            let Ok(status) = fs::metadata(name) else { return true };
            let changed = (status.ctime(), status.ctime_nsec());
            // The loop of another machine may be writing the same again.
            status.len() == 0
                || std::mem::replace(&mut then.changed, changed) == changed
                || hash_of(name.as_ref(), status.len()).is_none_or(|it| it == then.hash)
        });
        self.files.len() < count
    }
}

fn words_for(file: &OsStr) -> String {
    format!("the file {}", file.display())
}

fn variables() -> impl Iterator<Item = (String, OsString)> {
    let all = env::vars_os().map(|(name, value)| (name.to_string_lossy().into_owned(), value));
    all.filter(|(name, _)| name != "_" && !INCIDENTAL.split(' ').any(|it| name.starts_with(it)))
}

/// Of a file's first `length` bytes, if it has so many.
fn hash_of(path: &Path, length: u64) -> Option<u64> {
    let (file, mut hashes) = (File::open(path).ok()?, Vec::new());
    for start in (0..length).step_by(PIECE_BYTES.max(length / PIECES) as usize) {
        let mut piece = vec![0; PIECE_BYTES.min(length - start) as usize];
        file.read_exact_at(&mut piece, start).ok()?;
        hashes.push(fingerprint(&piece));
    }
    Some(key_of(&(length, hashes)))
}

/// A hash of what is in a pipe whose writers have finished. That stays there.
fn peek(pipe: BorrowedFd) -> Option<u64> {
    rustix::pipe::fcntl_getpipe_size(pipe).ok()?;
    let mut watched = [PollFd::new(&pipe, PollFlags::empty())];
    poll(&mut watched, Some(&WRITER_PATIENCE))
        .ok()
        .filter(|_| watched[0].revents().contains(PollFlags::HUP))?;
    let ((mut reader, writer), mut bytes) = (io::pipe().ok()?, Vec::new());
    tee(pipe, writer, usize::MAX >> 1, SpliceFlags::NONBLOCK).ok()?;
    reader.read_to_end(&mut bytes).ok().filter(|&count| count > 0).map(|_| key_of(&fingerprint(&bytes)))
}

/// A path in the program's text may lead to a file server that does not answer, and that the job does not need.
fn fresh_files_in_time(setting: Setting) -> BTreeMap<OsString, Contents> {
    let (sender, found) = mpsc::channel();
    threads::spawn(move || drop(sender.send(fresh_files(&setting))));
    found.recv_timeout(SEARCH_PATIENCE).unwrap_or_else(|_| {
        say("this command's files took too long to look at; in a loop of jobs, give each its own --name");
        BTreeMap::new()
    })
}

fn fresh_files(setting: &Setting) -> BTreeMap<OsString, Contents> {
    let arguments = Vec::from_iter(setting.program[1..].iter().map(|it| it.as_bytes().to_vec()));
    let given = arguments.iter().flat_map(|it| iter::once(&it[..]).chain(words(it))).map(path_of);
    let is_written = |&number: &i32| super::pipeline::written_file("self", number).is_some();
    let inherited = iter::once(0).chain(passed_on().map(|it| it.as_raw_fd())).filter(|it| !is_written(it));
    let mut named = BTreeSet::from_iter(given.chain(inherited.map(|it| format!("/dev/fd/{it}").into())));
    let program = find_program(&setting.program[0]).ok().and_then(|it| words_of_program(&it));
    let texts = Vec::from_iter(named.iter().filter_map(|it| text_of(it)).chain(program));
    let is_named = |name: &[u8]| texts.iter().any(|text| names(text, name));
    named.extend(variables().filter(|it| is_named(it.0.as_bytes())).map(|it| PathBuf::from(it.1)));
    for text in &texts {
        named.extend(words(text).filter(|it| it.contains(&b'/')).take(MAX_PATHS).map(path_of));
    }
    let folders = setting.program[1..].iter().map(PathBuf::from).filter(|it| it.is_dir());
    let mut near =
        nearby::files(iter::once(".".into()).chain(folders), setting.data.as_ref().map(|it| &*it.path));
    near.retain(|(_, status)| is_fresh(status));
    near.sort_by_key(|(_, status)| std::cmp::Reverse((status.ctime(), status.ctime_nsec())));
    near.truncate(MAX_NEARBY);
    near.retain(|(path, _)| path.file_name().is_some_and(|it| is_named(it.as_bytes())));
    let identity = |status: &Metadata| (status.dev(), status.ino());
    let outputs = [1, 2].into_iter().chain(passed_on().map(|it| it.as_raw_fd())).filter(is_written);
    let outputs =
        Vec::from_iter(outputs.flat_map(|it| fs::metadata(format!("/dev/fd/{it}"))).map(|it| identity(&it)));
    let all = named.into_iter().filter_map(|path| fs::metadata(&path).ok().map(|it| (path, it))).chain(near);
    all.filter(|(_, status)| is_fresh(status) && !outputs.contains(&identity(status)))
        .filter_map(|(path, status)| Contents::of(&path, &status).map(|it| (path.into(), it)))
        .take(MAX_FILES)
        .collect()
}

fn is_fresh(status: &Metadata) -> bool {
    let age = (UNIX_EPOCH + Duration::from_secs(status.ctime().max(0) as u64)).elapsed().unwrap_or_default();
    status.is_file() && status.len() > 0 && age < MAX_AGE
}

fn path_of(word: &[u8]) -> PathBuf {
    OsString::from_vec(word.into()).into()
}

fn is_in_names(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || b"_.".contains(&byte)
}

fn words(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split(|&it| !is_in_names(it) && !b"/-+@".contains(&it)).filter(|it| !it.is_empty())
}

/// What names a program's files: its constants, or its text if it is a script.
fn words_of_program(program: &Path) -> Option<Vec<u8>> {
    let constants = constants_of(program).unwrap_or_else(|error| {
        say(format_args!(
            "cannot search {} for the names of its files ({error}); in a loop of jobs, give each its own --name",
            program.display()
        ));
        None
    });
    constants.or_else(|| text_of(program))
}

/// `None` for a script, and for an interpreter, which has thousands of words that are not the user's.
fn constants_of(program: &Path) -> io::Result<Option<Vec<u8>>> {
    let (file, mut magic) = (File::open(program)?, Vec::new());
    (&file).take(ELFMAG.len() as u64).read_to_end(&mut magic)?;
    if magic != ELFMAG {
        return Ok(None);
    }
    let cache = object::ReadCache::new(file);
    let file = object::File::parse(&cache).map_err(io::Error::other)?;
    let read = |(offset, length): (u64, u64)| {
        let bytes = cache.read_bytes_at(offset, length.min(MAX_CONSTANT_BYTES));
        bytes.map_err(|()| io::Error::other("a part of it cannot be read"))
    };
    let section = |name| file.section_by_name(name).and_then(|it| it.file_range()).map(read).transpose();
    let constants = match section(".rodata")? {
        Some(constants) => constants.to_vec(),
        // A program needs no table of sections.
        None => file.segments().map(|it| read(it.file_range())).collect::<io::Result<Vec<_>>>()?.concat(),
    };
    let names = section(".dynstr")?.unwrap_or(&constants);
    Ok(memmem::find(names, b"Py_BytesMain\0").is_none().then_some(constants))
}

fn text_of(path: &Path) -> Option<Vec<u8>> {
    fs::metadata(path).ok().filter(|it| it.is_file() && (1..=MAX_TEXT_BYTES).contains(&it.len()))?;
    fs::read(path).ok().filter(|it| !it.contains(&0))
}

/// Whether `text` has the name, or a format for it as `shot%d.dat` is for `shot7.dat`. Fortran's strings follow each other with
/// no gap, but a name without a dot is a word of too many sentences, so that must be all of a string or a path's end.
fn names(text: &[u8], name: &[u8]) -> bool {
    let is_at =
        |at: Option<usize>, bytes: &[u8]| at.and_then(|at| text.get(at)).is_none_or(|it| bytes.contains(it));
    let has = |part: &[u8], ends: &[u8]| {
        memmem::find_iter(text, part)
            .any(|at| is_at(at.checked_sub(1), b"\0\"'/=${") && is_at(Some(at + part.len()), ends))
    };
    let stem = name.iter().position(u8::is_ascii_digit).filter(|&at| at > 0).map(|at| &name[..at]);
    name.contains(&b'.') && memmem::find(text, name).is_some()
        || has(name, b"\0\"'}\n")
        || stem.is_some_and(|it| has(it, b"%{$"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_program_without_a_table_of_sections_has_constants() {
        let (mut program, file) = (fs::read("/bin/sh").unwrap(), tempfile::NamedTempFile::new().unwrap());
        // The table's offset, its length, and the index of its names.
        [0x28..0x30, 0x3C..0x40].into_iter().for_each(|field| program[field].fill(0));
        fs::write(&file, program).unwrap();
        assert!(memmem::find(&constants_of(file.path()).unwrap().unwrap(), b"/dev/null").is_some());
    }

    #[test]
    fn a_program_that_cannot_be_read_is_told_from_a_script() {
        let (mut program, file) = (fs::read("/bin/sh").unwrap(), tempfile::NamedTempFile::new().unwrap());
        [0x28..0x30, 0x3C..0x40].into_iter().for_each(|field| program[field].fill(0));
        fs::write(&file, &program[..program.len() / 2]).unwrap();
        assert!(constants_of(file.path()).is_err());
        fs::write(&file, "#!/bin/sh\n").unwrap();
        assert!(constants_of(file.path()).unwrap().is_none());
    }

    #[test]
    fn a_text_names_a_file_by_a_string_or_a_format() {
        let text = b"shot\0the pid is %d\0%s/part%02d.bin\0oldmodel.datunformatted";
        let found =
            ["shot", "part03.bin", "model.dat", "pid", "hot", "log"].map(|it| names(text, it.as_bytes()));
        assert_eq!(found, [true, true, true, false, false, false]);
    }
}
