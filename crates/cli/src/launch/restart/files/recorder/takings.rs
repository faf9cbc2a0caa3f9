//! The records by which going back knows [who has taken a name away](super::super::claims), and the routes of those calls.

use super::Recorder;
use crate::launch::restart::files::names::{is_posix, resolve};
use crate::launch::restart::files::{birth_of, sight, turnstiles};
use lockclock_protocol::restart::{Attempt, Record};
use lockclock_sys::warden::{Change, ToWorker};
use std::ffi::OsString;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

/// How such a call is to be made, as in [`ToWorker`].
pub enum Route {
    Bin(OsString),
    Detour(OsString, Option<OsString>),
}

impl Route {
    pub fn answer(self, lease: Duration) -> ToWorker {
        match self {
            Self::Bin(name) => ToWorker::Bin(lease, name),
            Self::Detour(way, turnstile) => ToWorker::Detour(lease, way, turnstile),
        }
    }
}

impl Recorder {
    /// For an attempt that has been prepared, if it is to rename or remove something: adds to its `records`, and gives its route.
    /// A removal leaves a trace only if its worker `can_mark` it.
    pub fn mark_taking(
        &mut self,
        attempt: Attempt,
        pid: u32,
        change: &Change,
        can_mark: bool,
        records: &mut Vec<Record>,
    ) -> Option<Route> {
        let (from, to) = match change {
            Change::Move(from, to) => (from, Some(resolve(pid, to)?)),
            Change::Removal(name) => (name, None),
            _ => return None,
        };
        let from = resolve(pid, from).filter(|it| !self.has_given_up && is_posix(it))?;
        let now = fs::symlink_metadata(&from).ok()?;
        let mut bin = self.stashes.bin(&from, now.dev(), records);
        let mut route = bin.as_ref().map(|it| Route::Detour(it.way(None), None));
        let Some(pending) = self.pending.get_mut(&attempt) else { return route };
        let Some(place) = pending.known.get(&from).map(|it| it.place.clone()) else { return route };
        // A checkpoint knows a removed file that is open or mapped by its last name.
        let is_open = || sight::descriptors_on(pid, &now).next().is_some() || sight::maps(pid, &from);
        let birth = birth_of(&now);
        bin.take_if(|_| !can_mark);
        records.push(if let Some(to) = to {
            Record::Taking { attempt, place, birth, to: to.into() }
        } else if let Some(bin) = &mut bin
            && let Some(turnstile) = bin.turnstile()
        {
            route = Some(Route::Detour(bin.way(Some(&turnstile)), Some(turnstile.clone().into())));
            Record::Removing { attempt, place, turnstile: turnstile.into(), kernel: *turnstiles::KERNEL }
        } else if let Some(bin) = bin.filter(|_| now.is_file() && !is_open()) {
            let to = OsString::from(bin.free_name());
            route = Some(Route::Bin(to.clone()));
            Record::Taking { attempt, place, birth, to }
        } else {
            return route;
        });
        pending.is_marked = true;
        route
    }
}
