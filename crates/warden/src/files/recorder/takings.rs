//! The records by which going back knows [who has taken a name away](super::super::claims), and the ways of calls by name.

use super::Recorder;
use crate::files::names::{is_local, is_posix, resolve, takes_late_writes};
use crate::files::sight;
use crate::files::takings::Call;
use lockclock_protocol::restart::{Attempt, Record, Taking};
use lockclock_sys::warden::{Change, Name};
use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};

impl Recorder {
    /// The [way](lockclock_sys::warden::ToWorker::Way) for a name, under this warden. A new bin is logged with the change that follows.
    pub fn way_to(&mut self, warden: u64, pid: u32, name: &Name) -> Option<(OsString, bool)> {
        let path =
            resolve(pid, name).filter(|it| !self.has_given_up && !lockclock_sys::warden::is_systems(it))?;
        Some((self.stashes.bin(&path, warden, &mut self.records)?.way(), !takes_late_writes(&path)))
    }

    /// Notes a call that nothing fences. That is logged with its other records.
    pub fn note_unfenced(&mut self, warden: u64, call: Attempt) {
        self.records.extend((!self.has_given_up).then_some(Record::Unfenced(call, warden)));
    }

    /// The record of its end, which cannot wait: until the log has it, the loss of this machine stops the job.
    pub fn note_returned(&mut self, call: Attempt) -> Vec<Record> {
        self.records.extend((!self.has_given_up).then_some(Record::Returned(call)));
        self.take_records()
    }

    /// The gate for this name, if its file system has a bin that the log has.
    pub fn gate_for(&mut self, path: &Path) -> Option<PathBuf> {
        self.stashes.gate(path.parent().filter(|_| !self.has_given_up)?)
    }

    /// For an attempt that has been prepared, if it is to rename or remove something: adds to its `records`, and gives the call
    /// that this warden is to make. It may make one only with the worker's `flags`.
    pub fn prepare_taking(
        &mut self,
        (warden, attempt): (u64, Attempt),
        pid: u32,
        change: &Change,
        flags: Option<u32>,
        records: &mut Vec<Record>,
    ) -> Option<Call> {
        let (name, new_name) = match change {
            _ if self.has_given_up => return None,
            Change::Move(from, to) => (from, Some(to)),
            Change::Removal(name) => (name, None),
            _ => return None,
        };
        let from = resolve(pid, name)?;
        let place = self.pending.get(&attempt).and_then(|it| Some(it.known.get(&from)?.place.clone()));
        let is_contested = place.is_some();
        let call = flags.and_then(|flags| {
            // With a slash at its end, a name must be a directory's.
            let as_given = |name: &Name| {
                resolve(pid, name)
                    .map(|it| if name.path.as_encoded_bytes().ends_with(b"/") { it.join("") } else { it })
            };
            let to = if let Some(name) = new_name { Some(as_given(name)?) } else { None };
            let (now, is_local) = (fs::symlink_metadata(&from).ok()?, is_local(&from));
            let bin = self.stashes.bin(&from, warden, records);
            // A checkpoint knows a removed file that is open or mapped by its last name.
            let is_open = || sight::descriptors_on(pid, &now).next().is_some() || sight::maps(pid, &from);
            let is_plain_unlink = to.is_none() && flags == 0 && now.is_file();
            Some(Call {
                may_be_binned: is_contested && is_plain_unlink && !is_local && is_posix(&from) && !is_open(),
                is_held: is_local && now.is_file() && to.is_none(),
                way: bin.as_ref().map(|it| it.way()),
                // A file server's client may find the way in its cache, and send its request at any later time.
                receipt: bin.filter(|_| is_contested || !is_local).map(|it| it.free_name()),
                from: as_given(name)?,
                to,
                flags,
            })
        });
        records.extend(call.iter().filter(|it| it.way.is_none()).map(|_| Record::Unfenced(attempt, warden)));
        if let Some((place, pending)) = place.zip(self.pending.get_mut(&attempt)) {
            let receipt = call.as_ref().and_then(|it| Some(it.receipt.clone()?.into()));
            pending.is_marked = true;
            records.push(Record::Taking(
                attempt,
                Taking { place, warden, is_wardens: call.is_some(), receipt }.into(),
            ));
        }
        call
    }
}
