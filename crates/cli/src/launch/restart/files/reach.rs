//! The files to which a child's command leads. Its calls are not seen, so nothing else says what it may read or write.

use super::names::{resolve, unresolved};
use super::versions::stamp_of;
use lockclock_node::program::find_program_on;
use lockclock_sys::warden::{Name, is_installed};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ffi::{CStr, CString, OsStr, OsString};
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::SystemTime;

/// What ends a name in a shell's command or in an option, and what may too in a script.
const SEPARATORS: &[u8] = b" \t\n;|&()<'\"`=,";
const MORE_SEPARATORS: &[u8] = b">${}:\r";
/// A longer file is no script. No more words are tried for one command.
const MAX_SCRIPT_BYTES: u64 = 64 << 10;
const MAX_WORDS: usize = 2000;
/// Nor are more files looked into.
const MAX_SCRIPTS: usize = 32;
/// Nor are more patterns tried, each of which lists a directory. A formula has many products that look like one.
const MAX_PATTERNS: usize = 8;
/// The most texts that are remembered. At that number all are forgotten.
const MAX_KNOWN: usize = 256;
/// A longer program is taken to have every name.
const MAX_PROGRAM_BYTES: u64 = 64 << 20;

/// What a child is started with. One that is not known has no arguments.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Command {
    parent: u32,
    directory: PathBuf,
    arguments: Vec<OsString>,
}

/// Absolute names, each with where it leads.
pub type Names = BTreeMap<PathBuf, PathBuf>;

/// What may be names in an argument, but for those to which a shell would write.
fn inputs_in(argument: &OsStr) -> impl Iterator<Item = &OsStr> {
    let parts = argument.as_bytes().split(|&byte| byte == b'>').enumerate();
    let words = parts.flat_map(|(index, part)| {
        part.split(|byte| SEPARATORS.contains(byte)).filter(|it| !it.is_empty()).skip(index.min(1))
    });
    words.map(OsStr::from_bytes).chain([argument])
}

/// Those with a letter, and so no numbers or operators.
fn words_in(text: &[u8]) -> impl Iterator<Item = OsString> {
    let words = text.split(|byte| SEPARATORS.contains(byte) || MORE_SEPARATORS.contains(byte));
    let has_letter = |word: &&[u8]| word.iter().any(|it| it.is_ascii_alphabetic() || !it.is_ascii());
    words.filter(has_letter).map(|it| OsStr::from_bytes(it).into())
}

/// The names that a shell in this directory would put in a pattern's place.
fn matches(directory: &Path, pattern: &OsStr) -> Vec<OsString> {
    let escape = |&byte: &u8| b"*?[\\".contains(&byte).then_some(b'\\').into_iter().chain([byte]);
    let directory = Vec::from_iter(directory.as_os_str().as_bytes().iter().flat_map(escape));
    let pattern = Path::new(OsStr::from_bytes(&directory)).join(pattern);
    let Ok(pattern) = CString::new(pattern.as_os_str().as_bytes()) else { return Vec::new() };
    // SAFETY: zeroes are an empty list, and its strings are copied before they are freed.
    unsafe {
        let mut found: libc::glob_t = std::mem::zeroed();
        libc::glob(pattern.as_ptr(), libc::GLOB_NOSORT, None, &mut found);
        let name = |index| OsStr::from_bytes(CStr::from_ptr(*found.gl_pathv.add(index)).to_bytes()).into();
        let names = (0..found.gl_pathc).map(name).collect();
        libc::globfree(&mut found);
        names
    }
}

/// The bytes of a file of the user's own, if it has no more than these.
fn contents(path: &Path, most: u64) -> Option<Vec<u8>> {
    let is_small = !is_installed(path) && path.metadata().is_ok_and(|it| it.is_file() && it.len() <= most);
    is_small.then(|| fs::read(path).ok())?
}

/// That of what may be a script. It is read once, since that would pass for a read by a child that is running.
fn text_of(path: &Path) -> Vec<u8> {
    type Texts = BTreeMap<(PathBuf, (u64, SystemTime)), Vec<u8>>;
    static KNOWN: Mutex<Texts> = Mutex::new(BTreeMap::new());
    let Ok(status) = path.metadata() else { return Vec::new() };
    let mut known = KNOWN.lock().expect("a panic aborts");
    if known.len() >= MAX_KNOWN {
        known.clear();
    }
    let read = || contents(path, MAX_SCRIPT_BYTES).filter(|it| !it.contains(&0)).unwrap_or_default();
    known.entry((path.into(), stamp_of(&status))).or_insert_with(read).clone()
}

impl Command {
    /// For a child of this worker, which is to run in that directory.
    pub fn new(parent: u32, directory: OsString, arguments: Vec<OsString>) -> Self {
        let name = Name { directory: libc::AT_FDCWD, path: directory, follows: true };
        // What a child finds in a directory of the system's, or in one that is gone, is no input.
        Self { parent, directory: unresolved(parent, &name).unwrap_or("/proc".into()), arguments }
    }

    fn find(&self, word: &OsStr) -> Option<(PathBuf, PathBuf)> {
        let path = Some(self.directory.join(word)).filter(|it| it.exists())?;
        let name = Name { directory: libc::AT_FDCWD, path: path.into(), follows: true };
        unresolved(self.parent, &name).zip(resolve(self.parent, &name))
    }

    /// What its arguments name themselves, unless a shell would write there.
    pub fn named(&self) -> Names {
        self.arguments.iter().flat_map(|it| inputs_in(it)).filter_map(|it| self.find(it)).collect()
    }

    /// All that they lead to: by patterns, variables and `PATH` too, and by the words of scripts and other small texts that they lead to.
    /// It tells too whether it has tried everything.
    pub fn reached(&self) -> (Names, bool) {
        let variables = fs::read(format!("/proc/{}/environ", self.parent)).unwrap_or_default();
        let variables = BTreeMap::from_iter(variables.split(|&byte| byte == 0).filter_map(|it| {
            let (name, value) = it.split_at(memchr::memchr(b'=', it)?);
            Some((name, OsStr::from_bytes(&value[1..])))
        }));
        let folders = variables.get(&b"PATH"[..]).into_iter().flat_map(std::env::split_paths);
        let search = std::env::join_paths(folders.filter(|it| it.is_absolute() && !is_installed(it)));
        let (search, mut names, mut seen) = (search.unwrap_or_default(), Names::new(), BTreeSet::new());
        let own = Vec::from_iter(self.arguments.iter().flat_map(|it| words_in(it.as_bytes())));
        let programs = own.iter().take(MAX_WORDS).filter_map(|it| find_program_on(&search, it).ok());
        let mut words = VecDeque::from_iter(programs.map(PathBuf::into_os_string));
        words.extend(self.arguments.iter().cloned().chain(own));
        let mut patterns = 0;
        while let Some(word) = words.pop_front().filter(|_| seen.len() < MAX_WORDS) {
            if !seen.insert(word.clone()) {
                continue;
            } else if word.as_bytes().iter().any(|it| b"*?".contains(it)) && patterns < MAX_PATTERNS {
                patterns += 1;
                words.extend(matches(&self.directory, &word));
            }
            words.extend(variables.get(word.as_bytes()).map(Into::into));
            if let Some((name, target)) = self.find(&word) {
                let text = if names.len() < MAX_SCRIPTS { text_of(&target) } else { Vec::new() };
                let new = BTreeSet::from_iter(words_in(&text));
                let room = MAX_WORDS.saturating_sub(words.len());
                words.extend(new.difference(&seen).take(room).cloned());
                names.insert(name, target);
            }
        }
        let is_whole = seen.len() < MAX_WORDS && patterns < MAX_PATTERNS && names.len() < MAX_SCRIPTS;
        (names, is_whole)
    }

    /// Whether it may have changed what has this name: it leads there or names a directory above, or the name is in its text.
    pub fn may_change(&self, name: &Path, target: &Path) -> bool {
        let has_name = |text: &[u8]| {
            let mut names = [name, target].into_iter().filter_map(Path::file_stem);
            names.any(|it| memchr::memmem::find(text, it.as_bytes()).is_some())
        };
        let may_have_name = |path: &PathBuf| match find_program_on(OsStr::new(""), path.as_ref()) {
            Ok(_) => !is_installed(path) && contents(path, MAX_PROGRAM_BYTES).is_none_or(|it| has_name(&it)),
            Err(_) => has_name(&text_of(path)),
        };
        let may_lead_there = |(names, is_whole): (Names, bool)| {
            !is_whole || names.values().any(|it| it == target || may_have_name(it))
        };
        self.arguments.is_empty()
            || self.arguments.iter().any(|it| has_name(it.as_bytes()))
            || self.named().values().any(|it| it.parent().is_some() && target.starts_with(it))
            || may_lead_there(self.reached())
    }
}
