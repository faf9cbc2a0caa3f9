//! What a worker is doing, for `--trace` and `--profile`: each call's beginning and end is a mark on its timeline.

use lockclock_protocol::call::{Access, Barrier, Call, Outcome, Question};
use lockclock_protocol::job::{Mode, Welcome};
use lockclock_sys::caller::Code;
use lockclock_sys::channel::{Change, Line, Note, Site, State};
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

/// Where a call comes from.
#[derive(Clone, Copy, Default)]
pub(super) struct Origin {
    pub code: Option<Code>,
    /// The heap makes it, to pass freed memory on.
    pub is_recycling: bool,
}

/// Follows one worker's calls.
#[derive(Default)]
pub(super) struct Marks {
    /// Of the call that is about to begin.
    origin: Origin,
    /// The state of the latest call.
    call: Option<State>,
    /// The condition variable of the latest wait.
    cond: u64,
    held_locks: u32,
    ranks: u32,
    passes: BTreeMap<Barrier, u64>,
    /// The threads that it has created and not joined.
    threads: u32,
    /// The notes of the regions that it is in, or the one that says that it is idle.
    regions: Vec<Note>,
    /// The files whose paths the node has been told.
    files: BTreeSet<u32>,
}

impl Marks {
    pub fn new(welcome: &Welcome, line: &mut Line) -> Self {
        line.mark(Change::State(State::Computing, None));
        let ranks = if let Mode::Ranks(ranks) = welcome.job.mode { ranks } else { 0 };
        Self { ranks, ..Self::default() }
    }

    /// In a copy of a worker that goes on from a checkpoint: tells the new node what the old one knew.
    pub fn inherit(&mut self, old: Self, line: &mut Line) {
        old.regions.into_iter().for_each(|note| self.leave_note(note, line));
        self.leave_note(Note::Threads { count: old.threads, site: None }, line);
    }

    pub fn leave_note(&mut self, note: Note, line: &mut Line) {
        match note {
            Note::Region { is_leader: true, .. } => {
                self.regions.push(note.clone());
                self.threads = 0;
            }
            Note::Region { .. } | Note::Idle => self.regions = vec![note.clone()],
            Note::RegionEnd => drop(self.regions.pop()),
            Note::Threads { count, .. } => self.threads = count,
            _ => {}
        }
        line.mark(Change::Note(note));
    }

    pub fn expect(&mut self, origin: Origin) {
        self.origin = origin;
    }

    pub fn begin(&mut self, call: &Call, line: &mut Line) {
        let Origin { code, is_recycling } = std::mem::take(&mut self.origin);
        let state = if is_recycling { State::Discard } else { self.state_in(call) };
        let site = self.site_of(code, line);
        self.call = Some(state);
        if state == State::Create && self.regions.is_empty() {
            self.leave_note(Note::Threads { count: self.threads + 1, site }, line);
        }
        line.mark(Change::State(state, site));
    }

    /// The call in progress is adjourned. Gives what is needed to take it up.
    pub fn set_aside(&mut self) -> Option<State> {
        self.call.take()
    }

    pub fn take_up(&mut self, call: Option<State>, line: &mut Line) {
        self.call = call;
        call.inspect(|&state| line.mark(Change::State(state, None)));
    }

    pub fn end(&mut self, outcome: &Outcome, line: &mut Line) {
        match (self.call.take(), outcome) {
            (Some(State::Acquire(_)), Ok(_)) => self.held_locks += 1,
            (Some(State::Join), Ok(_)) if self.threads > 0 => {
                self.leave_note(Note::Threads { count: self.threads - 1, site: None }, line)
            }
            (Some(State::Unlock(_)), Ok(_)) => self.held_locks = self.held_locks.saturating_sub(1),
            _ => {}
        }
        let state = if self.held_locks == 0 { State::Computing } else { State::InSection(self.held_locks) };
        line.mark(Change::State(state, None));
    }

    /// Numbers the file of some code, and tells the node its path the first time.
    pub fn site_of(&mut self, code: Option<Code>, line: &mut Line) -> Option<Site> {
        let Code { file: name, offset } = code?;
        let file = hash(name) as u32;
        if self.files.insert(file) {
            let path = if name.is_empty() { "/proc/self/exe".into() } else { name.to_string_lossy() };
            let path = std::fs::canonicalize(&*path).unwrap_or_default().to_string_lossy().into_owned();
            line.mark(Change::Note(Note::File { file, path }));
        }
        Some(Site { file, offset })
    }

    fn state_in(&mut self, call: &Call) -> State {
        match call {
            Call::Touch { address, access: Access::Read, .. } => State::ReadFault(address.0),
            Call::Touch { address, access: Access::Write, .. } => State::WriteFault(address.0),
            Call::Lock(lock) | Call::TryLock(lock) => State::Acquire(lock.0.0),
            Call::Unlock(lock) | Call::UnlockOwn(lock) => State::Unlock(lock.0.0),
            Call::Wait { cond, .. } | Call::Enqueue { cond, .. } => {
                self.cond = cond.0.0;
                State::Wait(self.cond)
            }
            Call::Sleep(_) => State::Wait(self.cond),
            Call::Signal { cond, .. } | Call::SignalNobody(cond) => State::Signal(cond.0.0),
            Call::Publish
            | Call::Show
            | Call::PublishAroundSections
            | Call::PublishSection(_)
            | Call::LeaveToOuter { .. }
            | Call::Cut(_) => State::Publish,
            Call::Ask(Question::Barrier(barrier)) => {
                let passes = self.passes.entry(*barrier).or_default();
                *passes += 1;
                let members = if let Barrier::At { count, .. } = *barrier { count } else { self.ranks };
                State::Barrier { episode: hash(barrier).wrapping_add(*passes), members }
            }
            Call::Ask(Question::Spawn { .. }) => State::Create,
            Call::Ask(Question::Join(_)) => State::Join,
            Call::Ask(Question::Leave { .. } | Question::End { .. }) => State::Leave,
            Call::Discard(_) => State::Discard,
            _ => State::OtherCall,
        }
    }
}

/// The same in every worker.
fn hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}
