//! The wrapper's own options, which the compiler must not see, among its arguments and in its response files.

use crate::{step, text};
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::Path;
use tempfile::TempDir;

/// Deeper response files are left to the compiler, which refuses one that names itself.
const MAX_DEPTH: usize = 8;

/// What those that have been taken so far say.
pub struct OwnOptions {
    pub atomic_volatile: bool,
    /// Each holds the copy of a response file.
    folders: Vec<TempDir>,
}

impl OwnOptions {
    pub fn new() -> Self {
        Self { atomic_volatile: true, folders: Vec::new() }
    }

    /// Gives the arguments without them. Those are good for as long as this lives.
    pub fn take(&mut self, arguments: &[OsString]) -> anyhow::Result<Vec<OsString>> {
        self.take_at(0, arguments)
    }

    fn take_at(&mut self, depth: usize, arguments: &[OsString]) -> anyhow::Result<Vec<OsString>> {
        let mut others = Vec::new();
        for argument in arguments {
            match argument.as_bytes() {
                b"-fatomic-volatile" => self.atomic_volatile = true,
                b"-fno-atomic-volatile" => self.atomic_volatile = false,
                [b'@', file @ ..] if depth < MAX_DEPTH => others.push(
                    self.copy_without(depth, OsStr::from_bytes(file).as_ref())?.unwrap_or(argument.clone()),
                ),
                _ => others.push(argument.clone()),
            }
        }
        Ok(others)
    }

    /// The argument that stands for a response file, if that has any.
    fn copy_without(&mut self, depth: usize, file: &Path) -> anyhow::Result<Option<OsString>> {
        let Some(Ok(contents)) = file.is_file().then(|| text::read(file)) else { return Ok(None) };
        let words = words(&contents);
        let others = self.take_at(depth + 1, &words)?;
        if others == words {
            return Ok(None);
        }
        let folder = step::scratch()?;
        let copy = folder.path().join("arguments");
        let quoted = |word: &OsString| {
            let escaped = word.as_bytes().iter().flat_map(|&byte| [b'\\', byte]);
            Vec::from_iter([b'"'].into_iter().chain(escaped).chain(*b"\"\n"))
        };
        std::fs::write(&copy, Vec::from_iter(others.iter().flat_map(quoted)))?;
        self.folders.push(folder);
        Ok(Some(OsString::from_iter(["@".as_ref(), copy.as_os_str()])))
    }
}

/// Splits as compilers do. Unlike a shell they know no comments, and obey a backslash everywhere.
fn words(contents: &str) -> Vec<OsString> {
    let (mut words, mut word, mut quote) = (Vec::new(), None::<Vec<u8>>, None);
    let mut bytes = contents.chars().map(|letter| letter as u8);
    while let Some(byte) = bytes.next() {
        match byte {
            b'\\' => word.get_or_insert_default().extend(bytes.next()),
            _ if quote == Some(byte) => quote = None,
            b'"' | b'\'' if quote.is_none() => (quote, word) = (Some(byte), word.or(Some(Vec::new()))),
            _ if quote.is_none() && byte.is_ascii_whitespace() => words.extend(word.take()),
            _ => word.get_or_insert_default().push(byte),
        }
    }
    words.into_iter().chain(word).map(OsString::from_vec).collect()
}
