//! Where a check for [races](crate::races) meets the node's events and messages.

use super::{Context, Event};
use crate::wire::request::{Release, Reply};
use crate::wire::{Finding, Message, WriteRecord};
use crate::{NodeId, WorkerId};
use lockclock_memory::{Address, Block, Page, PageDiff};
use std::collections::BTreeMap;

impl Context {
    pub(super) fn note_acquire(&mut self, event: &Event) {
        let Some(recorder) = &mut self.recorder else { return };
        self.time = self.time.advanced(1);
        match *event {
            Event::Reply { worker, reply: Reply::Done(_) } => recorder.handle_answer(worker, self.time),
            Event::Found(_) | Event::Served(_) => {}
            _ => recorder.acquire(),
        }
    }

    /// With `--check`, the record of writes that have just been found. It is for [`Self::send_records`].
    pub fn record(&mut self, page: Page, diff: &PageDiff) -> Option<WriteRecord> {
        let found = self.recorder.is_some().then(|| self.next_stamp())?;
        self.recorder.as_mut()?.record(page, diff, found)
    }

    pub fn send_records(&mut self, block: Block, records: Vec<WriteRecord>) {
        if !records.is_empty() {
            self.send_home(Message::Wrote(block, records));
        }
    }

    /// Records the bytes that no earlier release of the worker's can have had. Another node may have overwritten those since.
    pub fn record_release(&mut self, worker: WorkerId, release: &Release) {
        let Some(recorder) = &mut self.recorder else { return };
        let (last, mut records) =
            (recorder.handle_release(worker, release.time), BTreeMap::<_, Vec<_>>::new());
        for (page, diff) in release.changes.iter() {
            records.entry(page.block()).or_default().extend(self.record(page, &diff.stamped_after(last)));
        }
        records.into_iter().for_each(|(block, records)| self.send_records(block, records));
    }

    /// Records a store that no diff may show, since its page is owned or its value is there already.
    pub fn record_store(&mut self, worker: WorkerId, address: Address) {
        let record = self.recorder.as_mut().and_then(|it| it.record_store(worker, address));
        self.send_records(address.page().block(), Vec::from_iter(record));
    }

    pub fn handle_records(&mut self, from: NodeId, records: Vec<WriteRecord>) {
        for record in records {
            self.history
                .add(from, record)
                .into_iter()
                .for_each(|it| self.emit(Event::Found(Finding::Race(it))));
        }
    }
}
