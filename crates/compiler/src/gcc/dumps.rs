//! GCC's dumps of its functions' statements. An assignment that has a `volatile` operand is written `={v}` there.

use crate::text;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

/// The file for one of them.
pub struct Dump(PathBuf);

impl Dump {
    /// With the option that asks for it. `name` is the pass, and any flags.
    pub fn new(folder: &Path, name: &str) -> (Self, OsString) {
        let (path, mut option) = (folder.join(name), OsString::from(format!("-fdump-tree-{name}=")));
        option.push(&path);
        (Self(path), option)
    }

    /// It is empty if the pass has not run.
    pub fn read(&self) -> anyhow::Result<String> {
        if self.0.exists() { text::read(&self.0) } else { Ok(String::new()) }
    }
}

/// Each function's name in assembly, and its text.
pub fn functions(dump: &str) -> impl Iterator<Item = (&str, &str)> {
    dump.split("\n;; Function ").filter_map(|function| {
        let (names, body) = function.split_once(", funcdef_no=")?;
        Some((names.rsplit_once('(')?.1.trim_start_matches('*'), body))
    })
}

/// The statements that load or store something `volatile`.
pub fn volatile_accesses(text: &str) -> impl Iterator<Item = &str> {
    text.lines().filter(|line| line.contains("={v}") && !line.contains("CLOBBER"))
}

/// Whether a statement gives a function its target's address, so that the result is made there.
pub fn is_made_in_place(statement: &str) -> bool {
    statement.contains("[return slot optimization]")
}

/// The `LINE:COLUMN` of a statement, in a dump that has the flag `lineno`.
pub fn place_of(statement: &str) -> Option<&str> {
    Some(regex!(r":(\d+:\d+)( discrim \d+)?\] ").captures(statement)?.get(1)?.as_str())
}

/// Such a dump as it would be without that flag.
pub fn without_places(dump: &str) -> String {
    regex!(r"\[(?:[^\[\]\n]|\[[^\[\]\n]*\])*?:\d+:\d+( discrim \d+)?\] ").replace_all(dump, "").into_owned()
}
