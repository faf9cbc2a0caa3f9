//! Which accesses the memory model allows, given all that has happened so far.
//!
//! It follows `docs/reference/MEMORY_MODEL.md` with plain sets of accesses, and has no clocks or pages. Where that document
//! leaves a doubt, it promises less, so a read that it allows has exactly one right answer.

use fixedbitset::FixedBitSet as Accesses;

pub type Thread = usize;
pub type Lock = usize;
pub type Field = usize;

/// What an unlock passes on, besides the writes made under its lock.
#[derive(Clone, Copy, PartialEq)]
pub enum Passes {
    Nothing,
    Everything,
}

/// What every kind of synchronisation carries from one thread to the next.
#[derive(Clone, Default)]
struct Past {
    /// The accesses that happened before, in POSIX's sense.
    ordered: Accesses,
    /// Those of them whose sections had ended.
    saved: Accesses,
    published: Accesses,
}

impl Past {
    fn merge(&mut self, other: &Self) {
        self.ordered.union_with(&other.ordered);
        self.saved.union_with(&other.saved);
        self.published.union_with(&other.published);
    }
}

#[derive(Clone, Default)]
struct ThreadState {
    past: Past,
    /// The writes that it is sure to see.
    shown: Accesses,
    unlocked_writes: Accesses,
    /// Those that it has made since it last held no lock.
    open_writes: Accesses,
    held: Vec<Lock>,
}

impl ThreadState {
    fn learn(&mut self, past: &Past) {
        self.past.merge(past);
        self.shown.union_with(&past.published);
    }
}

#[derive(Clone, Default)]
struct LockState {
    past: Past,
    bound: Accesses,
}

struct Write {
    id: usize,
    /// The lock of an addition, which threads take in no set order.
    contended: Option<Lock>,
}

#[derive(Default)]
struct History {
    writes: Vec<Write>,
    reads: Vec<usize>,
}

pub struct Model {
    threads: Vec<ThreadState>,
    locks: Vec<LockState>,
    fields: Vec<History>,
    accesses: usize,
    outlives_workers: bool,
}

impl Model {
    /// A program in which only `main` runs so far.
    pub fn new(fields: usize, locks: usize, outlives_workers: bool) -> Self {
        Self {
            threads: vec![ThreadState::default()],
            locks: vec![LockState::default(); locks],
            fields: (0..fields).map(|_| History::default()).collect(),
            accesses: 0,
            outlives_workers,
        }
    }

    pub fn held_by(&self, thread: Thread) -> &[Lock] {
        &self.threads[thread].held
    }

    pub fn is_held(&self, lock: Lock) -> bool {
        self.threads.iter().any(|thread| thread.held.contains(&lock))
    }

    /// A store may change nothing, so a reader must be sure to see every write of the field, not just the last.
    pub fn may_read(&self, thread: Thread, field: Field) -> bool {
        self.fields[field].writes.iter().rev().all(|write| self.threads[thread].shown.contains(write.id))
    }

    /// Whether the field may be written now. An addition also names the lock that it is about to take.
    pub fn may_write(&self, thread: Thread, field: Field, contended: Option<Lock>) -> bool {
        let (writer, history) = (&self.threads[thread], &self.fields[field]);
        let may_follow = |earlier: &Write| match (earlier.contended, contended) {
            _ if writer.past.published.contains(earlier.id) => true,
            (None, None) => writer.shown.contains(earlier.id),
            (theirs, ours) => theirs == ours,
        };
        history.reads.iter().all(|&read| writer.past.ordered.contains(read))
            && history.writes.iter().rev().all(may_follow)
    }

    /// How many additions to the field have certainly been made when this thread makes its next.
    pub fn additions_before(&self, thread: Thread, field: Field) -> usize {
        let is_before = |write: &&Write| self.threads[thread].past.ordered.contains(write.id);
        self.fields[field].writes.iter().filter(|write| write.contended.is_some()).filter(is_before).count()
    }

    pub fn read(&mut self, thread: Thread, field: Field) {
        let id = self.access(thread);
        self.fields[field].reads.push(id);
    }

    pub fn write(&mut self, thread: Thread, field: Field, contended: Option<Lock>) {
        let id = self.access(thread);
        let writer = &mut self.threads[thread];
        writer.shown.grow_and_insert(id);
        if writer.held.is_empty() && contended.is_none() {
            writer.unlocked_writes.grow_and_insert(id);
        } else {
            writer.open_writes.grow_and_insert(id);
        }
        for &lock in &writer.held {
            self.locks[lock].bound.grow_and_insert(id);
        }
        let history = &mut self.fields[field];
        if contended.is_none() {
            history.reads.clear();
        }
        history.writes.push(Write { id, contended });
        self.note_saves(thread);
    }

    pub fn lock(&mut self, thread: Thread, lock: Lock) {
        let (holder, state) = (&mut self.threads[thread], &self.locks[lock]);
        holder.held.push(lock);
        holder.learn(&state.past);
        holder.shown.union_with(&state.bound);
    }

    pub fn unlock(&mut self, thread: Thread, lock: Lock, passes: Passes) {
        let (holder, state) = (&mut self.threads[thread], &self.locks[lock]);
        if passes == Passes::Everything {
            holder.past.published.union_with(&holder.unlocked_writes);
            if !self.outlives_workers {
                holder.past.published.extend(holder.open_writes.difference(&state.bound));
            }
            self.publish(thread);
        }
        self.threads[thread].held.retain(|&held| held != lock);
        self.note_saves(thread);
        self.locks[lock].past.merge(&self.threads[thread].past);
    }

    pub fn barrier(&mut self, team: &[Thread]) {
        let mut common = Past::default();
        for &member in team {
            self.save_and_publish(member);
            common.merge(&self.threads[member].past);
        }
        for &member in team {
            self.threads[member].learn(&common);
            self.threads[member].shown.union_with(&common.saved);
        }
    }

    /// A publication that one other thread waits for: a post, a creation or an exit.
    pub fn hand_over(&mut self, from: Thread, to: Thread) {
        self.save_and_publish(from);
        self.hand_over_by_atomic(from, to);
    }

    pub fn hand_over_by_atomic(&mut self, from: Thread, to: Thread) {
        if self.outlives_workers {
            self.publish(from);
        } else {
            self.save_and_publish(from);
        }
        let past = self.threads[from].past.clone();
        self.threads[to].learn(&past);
    }

    pub fn create(&mut self, parent: Thread) -> Thread {
        self.threads.push(ThreadState::default());
        let child = self.threads.len() - 1;
        self.hand_over(parent, child);
        child
    }

    fn access(&mut self, thread: Thread) -> usize {
        self.accesses += 1;
        self.threads[thread].past.ordered.grow_and_insert(self.accesses);
        self.accesses
    }

    fn note_saves(&mut self, thread: Thread) {
        let state = &mut self.threads[thread];
        if state.held.is_empty() {
            state.past.saved.union_with(&std::mem::take(&mut state.open_writes));
        }
    }

    /// Saves the open sections so far, which are then passed on as well.
    /// A job that outlives its workers holds the open sections' writes back, and a reader would wait for their unlock.
    fn save_and_publish(&mut self, thread: Thread) {
        let state = &mut self.threads[thread];
        if !self.outlives_workers {
            state.past.published.union_with(&state.open_writes);
        }
        self.publish(thread);
    }

    fn publish(&mut self, thread: Thread) {
        let state = &mut self.threads[thread];
        let mut writes = state.shown.clone();
        for &lock in &state.held {
            writes.difference_with(&self.locks[lock].bound);
        }
        state.past.published.union_with(&writes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Thread 1 writes field 0 under `outer`, and then lock 0 goes from it to thread 2.
    fn handed_over(outer: Option<Lock>, passes: Passes) -> Model {
        let mut model = Model::new(1, 2, false);
        let (writer, reader) = (model.create(0), model.create(0));
        outer.inspect(|&lock| model.lock(writer, lock));
        model.write(writer, 0, None);
        outer.inspect(|&lock| model.unlock(writer, lock, passes));
        model.lock(writer, 0);
        model.unlock(writer, 0, passes);
        model.lock(reader, 0);
        model
    }

    #[test]
    fn a_mutex_passes_on_what_its_consistency_says() {
        assert!(handed_over(Some(0), Passes::Nothing).may_read(2, 0));
        assert!(!handed_over(None, Passes::Nothing).may_read(2, 0));
        assert!(handed_over(None, Passes::Everything).may_read(2, 0));
        assert!(!handed_over(Some(1), Passes::Nothing).may_read(2, 0));
        assert!(handed_over(Some(1), Passes::Everything).may_read(2, 0));
    }

    #[test]
    fn a_write_waits_for_earlier_reads() {
        let mut model = Model::new(1, 0, false);
        let reader = model.create(0);
        model.read(reader, 0);
        assert!(!model.may_write(0, 0, None));
        model.barrier(&[0, reader]);
        assert!(model.may_write(0, 0, None));
    }
}
