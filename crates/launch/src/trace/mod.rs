//! The file of `--trace`, which is written while the job runs.
//!
//! The threads that hear the nodes write it themselves, so a slow disk holds samples back at their source instead of
//! filling the launcher's memory. What has been written can be opened even if the launcher is killed.

mod perfetto;
mod timeline;

use super::setting::Setting;
use crate::terminal::say;
use anyhow::Context;
use lockclock_node::control::Notice;
use lockclock_node::trace::Sample;
use lockclock_protocol::Slot;
use lockclock_protocol::types::view::Member;
use perfetto::Packets;
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use timeline::Timeline;

pub use timeline::Group;

/// The trace ends once its file is this long, since a browser could not open much more. The job goes on.
const MAX_FILE_BYTES: usize = 1 << 30;

/// A trace that any thread may add to. It is empty once it has ended, or if none was asked for.
#[derive(Default)]
pub struct Trace(Mutex<Option<Writer>>);

struct Writer {
    path: PathBuf,
    file: File,
    written: usize,
    timeline: Timeline,
    packets: Packets,
}

impl Trace {
    /// Creates the file. Where each machine has a launcher of its own, its name ends in the machine's number.
    pub fn create(path: &Path, setting: &Setting) -> anyhow::Result<Self> {
        let path = match setting.cluster.own_machine() {
            Some(machine) => path.with_added_extension(machine.to_string()),
            None => path.into(),
        };
        let file =
            File::create(&path).with_context(|| format!("cannot write the trace {}", path.display()))?;
        let (timeline, packets) = (Timeline::new(setting), Packets::default());
        Ok(Self(Mutex::new(Some(Writer { path, file, written: 0, timeline, packets }))))
    }

    /// Adds what belongs in a trace of this notice from the node in `slot`.
    pub fn hear(&self, slot: Slot, notice: &Notice) {
        let slots = |members: &[Member]| members.iter().map(|member| member.slot).collect();
        let group = Group { restarts: 0, slot };
        match notice {
            Notice::Sample(sample) => self.add(group, sample),
            Notice::Changed { lost, joined } => self.write(|timeline, out| {
                timeline.add_change(group, slots(lost), "is dropped", out);
                timeline.add_change(group, slots(joined), "has rejoined", out);
            }),
            _ => {}
        }
    }

    pub fn add(&self, group: Group, sample: &Sample) {
        self.write(|timeline, out| timeline.add(group, sample, out));
    }

    fn write(&self, add: impl FnOnce(&mut Timeline, &mut Packets)) {
        let mut guard = self.0.lock().expect("a panic aborts");
        let Some(writer) = guard.as_mut() else { return };
        add(&mut writer.timeline, &mut writer.packets);
        if !writer.flush() {
            *guard = None;
        } else if let Some(writer) = guard.take_if(|writer| writer.written >= MAX_FILE_BYTES) {
            say(format_args!("the trace ends here, at {} GiB; the job goes on", MAX_FILE_BYTES >> 30));
            writer.finish();
        }
    }

    /// Ends the trace.
    pub fn finish(&self) {
        if let Some(writer) = self.0.lock().expect("a panic aborts").take() {
            writer.finish();
        }
    }
}

impl Writer {
    /// False, once the user has been told, if the file takes no more.
    fn flush(&mut self) -> bool {
        let outcome = self.file.write_all(&self.packets.bytes);
        self.written += self.packets.bytes.len();
        self.packets.bytes.clear();
        let complain = |error| say(format_args!("cannot write the trace {}: {error}", self.path.display()));
        outcome.map_err(complain).is_ok()
    }

    fn finish(mut self) {
        self.timeline.close(&mut self.packets);
        if self.flush() && self.timeline.gaps > 0 {
            let (path, gaps) = (self.path.display(), self.timeline.gaps);
            say(format_args!(
                "{path} has {gaps} gaps, where workers made calls faster than those could be written"
            ));
        }
    }
}
