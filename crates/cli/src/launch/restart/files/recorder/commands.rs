//! The inputs of children. Their calls are not seen, so a file counts as read if a command has named it and has left it as it was.
//! So does one that a command only [leads to](Command::reached), if the kernel says that it has been read meanwhile.

use super::Recorder;
use crate::launch::restart::files::reach::Command;
use crate::launch::restart::files::versions::stamp_of;
use lockclock_protocol::WorkerId;
use lockclock_protocol::restart::Reading;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use std::collections::{BTreeMap, BTreeSet};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

/// The files that one machine's running children may read.
#[derive(Default)]
pub(super) struct Named {
    /// By their parents, and then by name.
    files: BTreeMap<u32, BTreeMap<PathBuf, Candidate>>,
    /// A child that searches `PATH` tells of its command at each try.
    last: BTreeMap<u32, Command>,
    watcher: Option<OwnedFd>,
    /// The watches whose files have yet to be read.
    unread: BTreeSet<i32>,
}

struct Candidate {
    target: PathBuf,
    stamp: (u64, SystemTime),
    /// Unless a command has named it.
    watch: Option<i32>,
}

fn stamp_of_file(path: &Path) -> Option<(u64, SystemTime)> {
    path.metadata().ok().filter(|it| it.is_file()).map(|it| stamp_of(&it))
}

impl Named {
    /// Nothing, if the user has no more watches.
    fn watch(&mut self, path: &Path) -> Option<i32> {
        if self.watcher.is_none() {
            self.watcher = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok();
        }
        let events = WatchFlags::ACCESS | WatchFlags::CLOSE_NOWRITE | WatchFlags::ONESHOT;
        inotify::add_watch(self.watcher.as_ref()?, path, events)
            .ok()
            .inspect(|&it| _ = self.unread.insert(it))
    }

    /// Those of a parent's files that count as read.
    fn take(&mut self, pid: u32) -> BTreeMap<PathBuf, Candidate> {
        self.last.remove(&pid);
        let mut files = self.files.remove(&pid).unwrap_or_default();
        let Some(watcher) = &self.watcher else { return files };
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut events = inotify::Reader::new(watcher, &mut buffer);
        while let Ok(event) = events.next() {
            if event.events().intersects(ReadFlags::ACCESS | ReadFlags::CLOSE_NOWRITE) {
                self.unread.remove(&event.wd());
            }
        }
        files.retain(|_, file| file.watch.is_none_or(|it| !self.unread.contains(&it)));
        let wanted = BTreeSet::from_iter(self.files.values().flatten().filter_map(|it| it.1.watch));
        // The kernel has removed that of a file which is gone.
        self.unread
            .extract_if(.., |it| !wanted.contains(it))
            .for_each(|it| _ = inotify::remove_watch(watcher, it));
        files
    }
}

impl Recorder {
    /// For a child that is about to run.
    pub fn note_command(&mut self, pid: u32, command: &Command) {
        if !self.reruns_children || self.named.last.insert(pid, command.clone()).as_ref() == Some(command) {
            return;
        }
        let (named, mut files) = (command.named(), self.named.files.remove(&pid).unwrap_or_default());
        for (path, target) in named.clone().into_iter().chain(command.reached().0) {
            let is_named = named.contains_key(&path);
            if let Some(file) = files.get_mut(&path) {
                file.watch = file.watch.filter(|_| !is_named);
            } else if let Some(stamp) = stamp_of_file(&target)
                && let Some(watch) = if is_named { Some(None) } else { self.named.watch(&target).map(Some) }
            {
                files.insert(path, Candidate { target, stamp, watch });
            }
        }
        self.named.files.insert(pid, files);
    }

    /// For a worker whose children have all ended.
    pub(super) fn note_childrens_inputs(&mut self, worker: WorkerId, pid: u32) {
        for (path, Candidate { target, stamp, watch }) in self.named.take(pid) {
            if stamp_of_file(&target) == Some(stamp) {
                self.note_version(watch.map_or(worker, |_| Reading::SOME_CHILD), path, &target);
            }
        }
        // The worker does not know of these readings, and would not wait for them before it prints.
        self.records.append(&mut self.unsent);
    }
}
