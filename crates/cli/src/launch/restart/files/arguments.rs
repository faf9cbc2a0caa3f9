//! What the names among a program's arguments lead to, and which of that its own children have changed.

use super::reach::Command;
use super::versions::stamp_of;
use crate::launch::setting::Setting;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;
use std::time::SystemTime;

/// Beyond so many commands whose lives overlap, any file may be theirs.
const MAX_COMMANDS: usize = 1000;

/// Where a name leads.
#[derive(Clone, PartialEq)]
pub struct Target {
    pub path: PathBuf,
    stamp: (u64, SystemTime),
}

/// Those of all the names that lead anywhere.
pub type Targets = BTreeMap<PathBuf, Target>;

pub fn targets(setting: &Setting) -> Targets {
    let target = |name: PathBuf| {
        let stamp = stamp_of(&fs::metadata(&name).ok()?);
        fs::canonicalize(&name).ok().map(|path| (name, Target { path, stamp }))
    };
    super::paths_in(setting.program[1..].iter().cloned()).into_iter().filter_map(target).collect()
}

/// A child's changes are not seen, so whatever changes during its life counts as its own, if its command leads there.
#[derive(Default)]
pub struct ChildrensWork {
    /// How things were when each worker of this machine that has children began the first.
    before: BTreeMap<u32, Targets>,
    commands: BTreeMap<u32, BTreeSet<Command>>,
    left: Targets,
}

impl ChildrensWork {
    pub fn begin(&mut self, parent: u32, setting: &Setting) {
        self.before.entry(parent).or_insert_with(|| targets(setting));
    }

    pub fn note_command(&mut self, parent: u32, command: Command) {
        let commands = self.commands.entry(parent).or_default();
        commands.extend((commands.len() < MAX_COMMANDS).then_some(command));
    }

    pub fn end(&mut self, parent: u32, setting: &Setting) {
        let commands = self.commands.remove(&parent).unwrap_or_default();
        let is_theirs = |(name, now): &(PathBuf, Target)| {
            !now.path.is_file()
                || !(1..MAX_COMMANDS).contains(&commands.len())
                || commands.iter().any(|it| it.may_change(name, &now.path))
        };
        let Some(before) = self.before.remove(&parent) else { return };
        self.left.extend(
            targets(setting)
                .into_iter()
                .filter(|(name, now)| before.get(name) != Some(now))
                .filter(is_theirs),
        );
    }

    /// Those of `now` that are as children have left them. It is for a checkpoint, at which none runs.
    pub fn among(&mut self, now: &Targets, setting: &Setting) -> Targets {
        while let Some(&parent) = self.before.keys().next() {
            self.end(parent, setting);
        }
        self.left.retain(|name, left| now.get(name) == Some(left));
        self.left.clone()
    }
}
