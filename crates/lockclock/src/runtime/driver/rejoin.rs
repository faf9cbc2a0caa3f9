//! Connecting the driver to its node's line: when a worker starts, and when a copy of it goes on after a [pause](crate::runtime::pause).

use super::{Driver, Turn, or_abort};
use lockclock_protocol::call::Call;
use lockclock_protocol::job::Welcome;
use lockclock_protocol::restart::{barrier_of, note_desertion};
use lockclock_protocol::worker::{self, Stance};
use lockclock_sys::channel::Line;
use lockclock_sys::futex::Deadline;
use lockclock_sys::image::ImageFile;
use lockclock_sys::warden::{Standing, Tally};
use rustix::process::{Signal, set_parent_process_death_signal};
use std::io;
use std::ops::Range;
use std::os::fd::RawFd;

/// What a worker must do again in a new job.
pub struct Resumption {
    pub logic: worker::Resumption,
    /// With the number by which its caller awaits the outcome.
    blocked: Option<(u64, Call, Option<Deadline>)>,
}

/// Takes up a line, and waits for the node's first word on it.
pub fn take_line(description: &str) -> io::Result<(Line, ImageFile, Welcome)> {
    // SAFETY: the node left those descriptors for this, and it happens once.
    let (mut line, image) = unsafe { Line::inherit(description) }?;
    // The node has asked the same for its own child, but that may be a script which started us.
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let welcome: Welcome = loop {
        let ticket = line.news().ticket();
        match line.receive().map_err(io::Error::other)? {
            Some(welcome) => break welcome,
            None => ticket.wait(None),
        }
    };
    Ok((line, image, welcome))
}

impl Driver {
    pub fn tally(&mut self) -> Tally {
        Tally { passes: self.passes.clone(), written: self.memory.written() }
    }

    /// The same for a worker that is about to end. A rank may do so at a barrier.
    pub fn last_tally(&mut self) -> Tally {
        let mut tally = self.tally();
        if crate::runtime::census::is_rank() {
            self.awaited_barriers().for_each(|barrier| note_desertion(&mut tally.passes, barrier));
        }
        tally
    }

    pub fn bell(&self) -> RawFd {
        self.line.bell()
    }

    /// Where the worker stands, unless it has more to do first.
    pub fn standing(&mut self) -> Option<Standing> {
        self.take_up_last();
        if !or_abort(self.exchange()) || self.has_set_aside() {
            return None;
        }
        let barrier = match self.worker.stance() {
            Stance::Busy => return None,
            Stance::Idle => None,
            Stance::Blocked { call, .. } => barrier_of(&call),
        };
        Some(Standing { barrier, tally: self.tally() })
    }

    /// Gets all that a copy of the process needs into its private memory, and gives the ranges that are not.
    pub fn prepare(&mut self) -> (Resumption, Vec<Range<usize>>) {
        let blocked = match (self.worker.stance(), &self.current) {
            (Stance::Blocked { call, is_timed }, Some(current)) => {
                Some((current.number, call, if is_timed { current.deadline } else { None }))
            }
            _ => None,
        };
        self.worker.close_at_cut(&mut self.memory);
        let logic = self.worker.resumption(&self.memory);
        let ranges = self.memory.prepare(logic.unsent().map(|(page, _)| page).collect());
        (Resumption { logic, blocked }, ranges)
    }

    /// In a copy of the process: becomes a new worker, on a line that it has taken up.
    pub fn rejoin(&mut self, line: Line, image: ImageFile, welcome: &Welcome) -> io::Result<()> {
        let memory = self.memory.remake(image)?;
        let mut new = Self::new(welcome, line, memory);
        if self.worker.keeps_stores_private() {
            new.keep_stores_private();
        }
        self.labels.all().for_each(|label| _ = new.label(label));
        (new.begun, new.finished) = (self.begun, std::mem::take(&mut self.finished));
        if let Some(((marks, line), old)) = new.marks().zip(self.marks.take()) {
            marks.inherit(old, line);
        }
        // Its descriptors and mappings were those of another process.
        std::mem::forget(std::mem::replace(self, new));
        Ok(())
    }

    /// Begins the blocked call again.
    pub fn resume(&mut self, resumption: Resumption) {
        self.worker.resume(&resumption.logic, &mut self.memory);
        if let Some((number, call, deadline)) = resumption.blocked {
            self.begun = number - 1;
            self.begin(&mut Turn::Waiting(call, deadline));
        }
    }
}
