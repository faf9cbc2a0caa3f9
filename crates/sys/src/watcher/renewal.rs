//! Has a machine forget what it remembers of the names that a child is about to use, where each machine has a cache of its own.
//!
//! Nobody sees which folders a child on another machine has changed, and Linux lets no user empty a whole cache. So each part of each
//! path is looked up again at the server when the child or a descendant first uses it, and a name that is missing is each time.

use super::Call;
use super::names::names;
use rustix::fs::{AtFlags, CWD, StatxFlags, linkat, statx};
use std::collections::HashSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

/// Linux follows no more in one path.
const MAX_LINKS: usize = 40;
/// With more, all are forgotten.
const MAX_RENEWED: usize = 1 << 16;

/// What has been renewed for one child and its descendants.
#[derive(Default)]
pub struct Renewal(HashSet<PathBuf>);

impl Renewal {
    /// To be called while a call waits. One whose names cannot be read is about to fail, or is a program's that hides its memory.
    pub fn prepare(&mut self, call: &Call) {
        for (name, _) in names(call).unwrap_or_default() {
            let start = match name.directory {
                _ if Path::new(&name.path).is_absolute() => Ok(PathBuf::new()),
                ..0 => std::fs::read_link(format!("/proc/{}/cwd", call.thread)),
                number => std::fs::read_link(format!("/proc/{}/fd/{number}", call.thread)),
            };
            start.iter().filter(|_| !name.path.is_empty()).for_each(|it| self.walk(&it.join(&name.path)));
        }
    }

    fn walk(&mut self, path: &Path) {
        let parts = |path: &Path| Vec::from_iter(path.iter().rev().map(ToOwned::to_owned));
        let (mut ahead, mut reached, mut links) = (parts(path), PathBuf::from("/"), 0);
        while let Some(part) = ahead.pop() {
            if part == ".." {
                reached.pop();
                continue;
            }
            let next = reached.join(part);
            if !self.0.contains(&next) {
                renew(&reached, &next);
            }
            let target = match std::fs::read_link(&next) {
                Err(error) if error.kind() != ErrorKind::InvalidInput => return,
                target => target.ok(),
            };
            if self.0.len() >= MAX_RENEWED {
                self.0.clear();
            }
            self.0.insert(next.clone());
            match target {
                None => reached = next,
                Some(_) if links == MAX_LINKS => return,
                Some(target) => (links, _) = (links + 1, ahead.extend(parts(&target))),
            }
        }
    }
}

/// Errors are left for the child's own call to meet.
fn renew(folder: &Path, entry: &Path) {
    let ask = |path| {
        statx(CWD, path, AtFlags::SYMLINK_NOFOLLOW | AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS)
            .is_ok()
    };
    if ask(folder) {
        // The kernel looks a name up again before it gives that to a new file. It makes none, since a folder cannot be linked.
        linkat(CWD, c"/", CWD, entry, AtFlags::empty()).expect_err("no folder has two names");
        ask(entry);
    }
}
