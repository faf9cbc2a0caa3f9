//! Tells a thread whether any other has used an atomic word since it changed that.
//!
//! Why it is safe. A word is listed before its change is saved, so whoever sees the change sees the entry. Another thread takes the
//! entry off before it uses the word. An entry that is overwritten counts as taken off.

use super::commons::{Place, Record};
use super::context::{in_program, me};
use lockclock::runtime;
use rustc_hash::FxBuildHasher;
use std::hash::BuildHasher;

const ENTRIES: usize = 251;
/// Atomics of different widths may overlap, so all in a span of so many bytes count as one.
const SPAN: usize = 16;

#[derive(Clone, Copy, PartialEq)]
struct Entry {
    /// Zero for none.
    span: usize,
    changer: u32,
    /// How often it has been written.
    version: u32,
}

// SAFETY: zeroes list nothing.
static UNUSED: Record<[Entry; ENTRIES]> = unsafe { Record::at(Place::UnusedWords) };

fn index_of(word: usize) -> usize {
    FxBuildHasher.hash_one(word / SPAN) as usize % ENTRIES
}

fn glance(word: usize) -> Entry {
    UNUSED.glance_at(|entries| entries[index_of(word)])
}

fn set(word: usize, span: usize) {
    UNUSED.with(|entries| {
        let entry = &mut entries[index_of(word)];
        *entry = Entry { span, changer: me().0, version: entry.version.wrapping_add(1) };
    });
}

fn is_own(entry: Entry, word: usize) -> bool {
    entry.span == word / SPAN && entry.changer == me().0
}

/// To be called under the word's lock, before that saves a change.
pub fn list(word: usize) {
    if !is_own(glance(word), word) {
        set(word, word / SPAN);
    }
}

/// Whether no other thread has used a word since this one listed it.
pub fn is_unused(word: usize) -> bool {
    UNUSED.with(|entries| is_own(entries[index_of(word)], word))
}

/// Has `load` read a word for the program.
#[inline(always)]
pub fn using<T>(word: usize, load: impl Fn() -> T) -> T {
    if !(runtime::is_shared(word) && in_program() && runtime::welcome().job.outlives_workers()) {
        return load();
    }
    loop {
        let entry = glance(word);
        if entry.span == word / SPAN && !is_own(entry, word) {
            runtime::holding_handlers(move || runtime::on_private_stack(move || set(word, 0)));
        } else if let value = load()
            && glance(word) == entry
        {
            return value;
        }
    }
}
