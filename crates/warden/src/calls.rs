//! One worker's calls that change a file, from their announcements to their outcomes.

use super::files::Recorder;
use super::files::slips::Slip;
use super::logging::record;
use super::state::Term;
use lockclock_protocol::WorkerId;
use lockclock_protocol::restart::{Driver, Over};
use lockclock_sys::warden::{Change, Ending, Outcome, Writer};
use std::collections::BTreeMap;
use std::sync::Mutex;

pub struct Calls<'a> {
    term: &'a Term,
    worker: WorkerId,
    pid: u32,
    /// Those of each thread that are under way. A signal's handler may make one within another.
    open: BTreeMap<i32, Vec<Option<Slip>>>,
    /// The last that has ended, if that may not have left the machine.
    unsent: Option<Slip>,
}

impl<'a> Calls<'a> {
    pub fn new(term: &'a Term, worker: WorkerId, pid: u32) -> Self {
        Self { term, worker, pid, open: BTreeMap::new(), unsent: None }
    }

    /// Returns once the undo log and the tally have all that a call needs. Tells whether its bytes must leave the machine at once.
    pub fn begin(&mut self, change: Change, writer: Writer) -> Result<bool, Over> {
        let Self { term, worker, pid, .. } = *self;
        let (file, bytes) = match &change {
            Change::Bytes(file, bytes) => (Some(*file), Some(bytes.clone())),
            Change::Append(file, _) => (Some(*file), None),
            _ => (None, None),
        };
        file.into_iter().for_each(|file| super::extended::note_write(pid, file));
        let (mut needs_flush, mut slip, thread) = (false, None, writer.thread);
        record(term, |recorder| {
            let records;
            (records, slip) = recorder.prepare_burst(term.me(), (worker, pid), change, &writer);
            needs_flush = file.is_some_and(|file| recorder.needs_flush(pid, file));
            records
        })?;
        let entries = slip.as_mut().map(|it| (it.enter(pid, writer), &it.file));
        if let Some((entries, file)) = entries.filter(|it| !it.0.as_ref().is_ok_and(Vec::is_empty)) {
            record(term, |recorder| recorder.note_entries(file, entries))?;
        }
        if let Some((file, bytes)) = file.zip(bytes) {
            record(term, |recorder| recorder.prepare_write(pid, file, bytes))?;
        }
        self.open.entry(thread).or_default().push(slip);
        Ok(needs_flush)
    }

    /// The tally takes the outcome even if the incarnation is over.
    pub fn end(
        &mut self,
        recorder: &Mutex<Recorder>,
        thread: i32,
        ending: Ending,
        outcome: Option<Outcome>,
    ) -> Result<(), Over> {
        let slip = self.open.get_mut(&thread).and_then(Vec::pop).flatten();
        let entries = slip.as_ref().map(|it| (it.conclude(ending), &it.file)).filter(|it| !it.0.is_empty());
        let displaced = slip.as_ref().filter(|_| ending.displaced.is_some()).map(|it| it.found.birth);
        recorder.lock().expect("a panic aborts").note_outcome((self.pid, thread), outcome, displaced);
        if let Some((entries, file)) = entries {
            record(self.term, |recorder| recorder.note_entries(file, Ok(entries)))?;
        }
        self.unsent = slip.filter(|it| !it.is_local);
        Ok(())
    }

    /// Sends a file server the last outcome, unless the worker `goes_on`. Then it goes with the next entry.
    pub fn send_unless(&mut self, goes_on: impl FnOnce() -> bool) {
        if let Some(sheet) = self.unsent.take().and_then(|it| it.sheet).filter(|_| !goes_on()) {
            sheet.send().unwrap_or_else(|error| tracing::debug!("a call stays in doubt: {error}"));
        }
    }
}
