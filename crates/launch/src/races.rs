//! Puts the program's own terms into what the nodes say of a data race.
//!
//! The nodes give `<data FILE+OFFSET>` for a global, and `<code FILE+OFFSET>` for the call that allocated a block.

use crate::setting::Setting;
use lockclock_protocol::job::Ending;
use lockclock_sys::source::{Globals, Lines};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

/// Reads each file when it is first needed.
pub struct RaceNames {
    program: Option<PathBuf>,
    globals: BTreeMap<PathBuf, Option<Globals>>,
    lines: BTreeMap<PathBuf, Option<Lines>>,
}

impl RaceNames {
    pub fn new(setting: &Setting) -> Self {
        let search = setting.variable("PATH").unwrap_or_default();
        let program = lockclock_node::program::find_program_on(&search, &setting.program[0]).ok();
        Self { program, globals: BTreeMap::new(), lines: BTreeMap::new() }
    }

    /// Any other message stays as it is.
    pub fn within(&mut self, message: &str) -> String {
        self.replaced(message).unwrap_or_else(|| message.into())
    }

    /// The same for the reason why a job has ended.
    pub fn named(&mut self, ending: Ending) -> Ending {
        Ending { reason: ending.reason.map(|reason| self.within(&reason)), ..ending }
    }

    fn replaced(&mut self, message: &str) -> Option<String> {
        let (before, rest) = message.starts_with("data race").then(|| message.split_once('<'))??;
        let (place, after) = rest.rsplit_once('>')?;
        let (kind, place) = place.split_once(' ')?;
        let (path, offset) = place.rsplit_once("+0x")?;
        let offset = u64::from_str_radix(offset, 16).ok()?;
        let file = if path.is_empty() { self.program.clone().unwrap_or_default() } else { path.into() };
        let name = if kind == "data" {
            self.global(&file, offset, path.is_empty())
        } else {
            self.line(file, offset)
        };
        Some(format!("{before}{name}{after}"))
    }

    /// It is the same for all bytes of a variable, so that the variable is told of once.
    fn global(&mut self, file: &Path, offset: u64, is_programs: bool) -> String {
        let globals = self.globals.entry(file.into()).or_insert_with(|| Globals::of(file));
        match globals.as_ref().and_then(|globals| globals.at(offset)) {
            Some((name, Some(line))) => format!("`{name}` ({line})"),
            Some((name, None)) if is_programs => format!("`{name}`"),
            Some((name, None)) => format!("`{name}` of {}", short(file)),
            None => format!("a global of {} that has no symbol", short(file)),
        }
    }

    fn line(&mut self, file: PathBuf, offset: u64) -> String {
        let lines = self.lines.entry(file.clone()).or_insert_with(|| Lines::of(&file));
        lines
            .as_ref()
            .and_then(|lines| lines.at(offset))
            .unwrap_or_else(|| format!("{}+{offset:#x}", short(&file)))
    }
}

fn short(file: &Path) -> std::path::Display<'_> {
    file.file_name().map_or(file, Path::new).display()
}
