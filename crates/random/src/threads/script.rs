//! Writes the lines that `player.c` plays, leaving out every access that the model does not allow.
//!
//! Events are added in one order, and each waits only for earlier ones, so a script cannot deadlock.

use super::layout::Layout;
use super::model::{Field, Lock, Model, Passes, Thread};
use std::collections::BTreeMap;
use std::fmt::Write;
use std::ops::Range;

/// How a thread waits for its turn at a mutex. These three enums are numbered as in `player.c`.
#[derive(Clone, Copy, PartialEq)]
pub enum Waiting {
    Polled,
    Signalled,
    Prompted,
}

#[derive(Clone, Copy)]
pub enum Replacement {
    Malloc,
    Calloc,
    Realloc,
    MallocFirst,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Channel {
    Semaphore,
    ReadModifyWrite,
    StoreLoad,
}

/// A mutex that threads take in the script's order.
pub struct Mutex {
    pub waiting: Waiting,
    pub passes: Passes,
}

struct Content {
    length: usize,
    is_block: bool,
    writes: usize,
    additions: usize,
    /// Who has read or written this version.
    witnesses: Vec<Thread>,
}

impl Content {
    fn version(&self) -> usize {
        self.writes + self.additions
    }
}

#[derive(Default)]
struct Lines(String);

impl Lines {
    fn push(&mut self, thread: Thread, verb: &str, numbers: &[usize]) {
        write!(self.0, "{thread} {verb}").unwrap();
        numbers.iter().for_each(|number| write!(self.0, " {number}").unwrap());
        self.0.push('\n');
    }
}

pub struct Script {
    model: Model,
    contents: Vec<Content>,
    mutexes: Vec<Mutex>,
    turns: Vec<usize>,
    barriers: BTreeMap<Vec<Thread>, usize>,
    /// The number of each channel, and how often it has been used.
    channels: BTreeMap<(Thread, Thread, Channel), (usize, usize)>,
    setup: Lines,
    events: Lines,
}

impl Script {
    /// The layout's mutexes beyond `mutexes` are for additions.
    pub fn new(layout: &Layout, mutexes: Vec<Mutex>, outlives_workers: bool) -> Self {
        let (mut setup, mut contents) = (Lines::default(), Vec::new());
        for (field, shape) in layout.fields.iter().enumerate() {
            setup.push(0, "pattern", &[field, shape.style, 1 + shape.length / 16]);
            match shape.place {
                Some(place) => setup.push(0, "place", &[field, place.arena, place.offset]),
                None => setup.push(0, "allocate", &[field, shape.length]),
            }
            let (length, is_block) = (shape.length, shape.place.is_none());
            contents.push(Content { length, is_block, writes: 0, additions: 0, witnesses: Vec::new() });
        }
        for (lock, place) in layout.mutexes.iter().enumerate() {
            setup.push(0, "mutex", &[lock, place.arena, place.offset]);
        }
        Self {
            model: Model::new(contents.len(), mutexes.len(), outlives_workers),
            contents,
            turns: vec![0; mutexes.len()],
            mutexes,
            barriers: BTreeMap::new(),
            channels: BTreeMap::new(),
            setup,
            events: Lines::default(),
        }
    }

    pub fn finish(self) -> String {
        self.setup.0 + &self.events.0
    }

    pub fn length(&self, field: Field) -> usize {
        self.contents[field].length
    }

    /// Whether the thread may read a version of the field that it has not met. Such a read is likeliest to be stale.
    pub fn is_news(&self, thread: Thread, field: Field) -> bool {
        let content = &self.contents[field];
        content.version() > 0 && !content.witnesses.contains(&thread) && self.model.may_read(thread, field)
    }

    pub fn replaceable_by(&self, thread: Thread) -> Vec<Field> {
        let blocks = (0..self.contents.len()).filter(|&field| self.contents[field].is_block);
        blocks.filter(|&field| self.model.may_write(thread, field, None)).collect()
    }

    pub fn read(&mut self, thread: Thread, field: Field, bytes: Range<usize>) {
        if self.model.may_read(thread, field) {
            self.model.read(thread, field);
            self.contents[field].witnesses.push(thread);
            self.events.push(
                thread,
                "read",
                &[field, self.contents[field].version(), bytes.start, bytes.end],
            );
        }
    }

    /// Stores the next version: all of its bytes, or only those that change.
    pub fn write(&mut self, thread: Thread, field: Field, only_changes: bool) {
        if let Some(version) = self.next_version(thread, field) {
            let verb = if only_changes { "change" } else { "write" };
            self.events.push(thread, verb, &[field, version, self.length(field)]);
        }
    }

    /// Stores the next version in another block, if the field has a block of its own.
    pub fn replace(&mut self, thread: Thread, field: Field, how: Replacement, length: usize) {
        if !self.contents[field].is_block {
            return;
        }
        let Some(version) = self.next_version(thread, field) else { return };
        let kept = length.min(std::mem::replace(&mut self.contents[field].length, length));
        self.events.push(thread, "replace", &[field, how as usize, length]);
        if let Replacement::Realloc = how {
            self.events.push(thread, "read", &[field, version - 1, 0, kept]);
        }
        let verb = if let Replacement::Calloc = how { "sprinkle" } else { "write" };
        self.events.push(thread, verb, &[field, version, length]);
    }

    /// A section under the `nth` of the mutexes that threads contend for.
    pub fn add(&mut self, thread: Thread, fields: &[Field], nth: usize, tries: bool) {
        let lock = self.mutexes.len() + nth;
        self.events.push(thread, "grab", &[lock, tries.into()]);
        for &field in fields {
            if self.model.may_write(thread, field, Some(lock)) {
                let (content, least) =
                    (&mut self.contents[field], self.model.additions_before(thread, field));
                self.events.push(thread, "add", &[field, content.writes, content.length, least]);
                self.model.write(thread, field, Some(lock));
                content.additions += 1;
                content.witnesses.clear();
            }
        }
        self.events.push(thread, "drop", &[lock]);
    }

    pub fn is_free(&self, lock: Lock) -> bool {
        !self.model.is_held(lock)
    }

    pub fn lock(&mut self, thread: Thread, lock: Lock) {
        if self.is_free(lock) {
            self.model.lock(thread, lock);
            self.events.push(thread, "lock", &[lock, self.turns[lock], self.mutexes[lock].waiting as usize]);
        }
    }

    pub fn unlock(&mut self, thread: Thread, lock: Lock) {
        if self.model.held_by(thread).contains(&lock) {
            self.model.unlock(thread, lock, self.mutexes[lock].passes);
            self.turns[lock] += 1;
            self.events.push(thread, "unlock", &[lock, self.mutexes[lock].waiting as usize]);
        }
    }

    pub fn meet(&mut self, team: &[Thread]) {
        let next = self.barriers.len();
        let barrier = *self.barriers.entry(team.to_vec()).or_insert(next);
        if barrier == next {
            self.setup.push(0, "team", &[barrier, team.len()]);
        }
        self.model.barrier(team);
        team.iter().for_each(|&member| self.events.push(member, "meet", &[barrier]));
    }

    pub fn send(&mut self, from: Thread, to: Thread, how: Channel) {
        let next = self.channels.len();
        let (channel, uses) = self.channels.entry((from, to, how)).or_insert((next, 0));
        if *channel == next && how == Channel::Semaphore {
            self.setup.push(0, "semaphore", &[next]);
        }
        *uses += 1;
        match how {
            Channel::Semaphore => self.model.hand_over(from, to),
            Channel::ReadModifyWrite | Channel::StoreLoad => self.model.hand_over_by_atomic(from, to),
        }
        self.events.push(from, "send", &[*channel, how as usize, *uses]);
        self.events.push(to, "receive", &[*channel, how as usize, *uses]);
    }

    pub fn create(&mut self, parent: Thread) -> Thread {
        let child = self.model.create(parent);
        self.events.push(parent, "create", &[child]);
        child
    }

    pub fn join(&mut self, parent: Thread, child: Thread) {
        self.model.hand_over(child, parent);
        self.events.push(parent, "join", &[child]);
    }

    pub fn mark_scratch(&mut self, thread: Thread, arena: usize) {
        self.events.push(thread, "scratch", &[arena]);
    }

    pub fn sleep(&mut self, thread: Thread, microseconds: usize) {
        self.events.push(thread, "sleep", &[microseconds]);
    }

    fn next_version(&mut self, thread: Thread, field: Field) -> Option<usize> {
        if !self.model.may_write(thread, field, None) {
            return None;
        }
        self.model.write(thread, field, None);
        let content = &mut self.contents[field];
        content.writes += 1;
        content.witnesses = vec![thread];
        Some(content.version())
    }
}
