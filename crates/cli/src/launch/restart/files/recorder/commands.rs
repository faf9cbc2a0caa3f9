//! The inputs of children. Their calls are not seen, so a file counts as read if a command has named it and has left it as it was.

use super::Recorder;
use crate::launch::restart::files::names::{resolve, unresolved};
use crate::launch::restart::files::versions::stamp_of;
use lockclock_protocol::WorkerId;
use lockclock_sys::warden::Name;
use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

/// What ends a name in a shell's command, or in an option.
const SEPARATORS: &[u8] = b" \t\n;|&()<'\"`=,";

/// For each process, the names that its running children were given. Each has where it led, and that file's stamp.
pub(super) type Named = BTreeMap<u32, BTreeMap<PathBuf, (PathBuf, (u64, SystemTime))>>;

/// What may be names in an argument, but for those to which a shell would write.
fn names_in(argument: &OsStr) -> impl Iterator<Item = &OsStr> {
    let parts = argument.as_bytes().split(|&byte| byte == b'>').enumerate();
    let words = parts.flat_map(|(index, part)| {
        part.split(|byte| SEPARATORS.contains(byte)).filter(|it| !it.is_empty()).skip(index.min(1))
    });
    words.map(OsStr::from_bytes).chain([argument])
}

fn stamp_of_file(path: &Path) -> Option<(u64, SystemTime)> {
    path.metadata().ok().filter(|it| it.is_file()).map(|it| stamp_of(&it))
}

impl Recorder {
    /// For a child that is about to run in this directory.
    pub fn note_command(&mut self, pid: u32, directory: &Path, arguments: &[OsString]) {
        let describe = |word| {
            let name = Name { directory: libc::AT_FDCWD, path: directory.join(word).into(), follows: true };
            let target = resolve(pid, &name)?;
            let stamp = stamp_of_file(&target)?;
            Some((unresolved(pid, &name)?, (target, stamp)))
        };
        if self.reruns_children {
            for (path, file) in arguments.iter().flat_map(|it| names_in(it)).filter_map(describe) {
                self.named.entry(pid).or_default().entry(path).or_insert(file);
            }
        }
    }

    /// For a worker whose children have all ended.
    pub(super) fn note_childrens_inputs(&mut self, worker: WorkerId, pid: u32) {
        for (path, (target, stamp)) in self.named.remove(&pid).unwrap_or_default() {
            if stamp_of_file(&target) == Some(stamp) {
                self.note_version(worker, path, &target);
            }
        }
        // The worker does not know of these readings, and would not wait for them before it prints.
        self.records.append(&mut self.unsent);
    }
}
