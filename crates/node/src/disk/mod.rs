//! A node's disk: a thread that does one disk task at a time, so that the event loop never waits for a sync.

pub mod claim;
mod folder;
pub mod listing;

pub use folder::DataFolder;

use lockclock_protocol::Time;
use lockclock_protocol::disk::{DiskTask, Done, Log, USUAL_SLACK};
use lockclock_protocol::node::Node;
use mio::Waker;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

/// How long a write may take. Then the disk has failed, though it does not say so.
const PATIENCE: Duration = Duration::from_secs(120);
/// A longer gap between two turns of the loop was a pause of the whole node, and is not the disk's fault.
const LONGEST_TURN: Duration = Duration::from_secs(1);

/// The event loop's end of the thread.
pub struct Disk {
    disk_tasks: Sender<DiskTask>,
    done: Receiver<Done>,
    /// While a write is under way: when that was last looked at, and how long it had taken.
    writing: Option<(Time, Duration)>,
}

impl Disk {
    pub fn start(folder: DataFolder, waker: Arc<Waker>) -> io::Result<Self> {
        let ((disk_tasks, todo), (finished, done)) = (mpsc::channel(), mpsc::channel());
        lockclock_sys::tasks::spawn("disk", move || {
            lockclock_sys::process::survive_file_limit();
            let mut log = Log::new(folder, USUAL_SLACK);
            for disk_task in todo {
                let _ = finished.send(log.perform(disk_task));
                let _ = waker.wake();
            }
        })?;
        Ok(Self { disk_tasks, done, writing: None })
    }

    pub fn is_writing(&self) -> bool {
        self.writing.is_some()
    }

    /// Tells the node if its disk task is done, or never will be.
    pub fn report(&mut self, node: &mut Node, now: Time) {
        if let Some((looked, taken)) = &mut self.writing {
            *taken += (now - std::mem::replace(looked, now)).min(LONGEST_TURN);
        }
        let is_overdue = self.writing.is_some_and(|(_, taken)| taken > PATIENCE);
        if let Some(done) = self.done.try_recv().ok().or_else(|| is_overdue.then(Done::overdue)) {
            self.writing = None;
            node.handle_done(done);
        }
    }

    /// Takes the node's next disk task, if it has one.
    pub fn feed(&mut self, node: &mut Node, now: Time) {
        if let Some(disk_task) = node.poll_disk_task() {
            self.writing = disk_task.is_write().then_some((now, Duration::ZERO));
            self.disk_tasks.send(disk_task).expect("the disk's thread lasts as long as the node");
        }
    }
}
