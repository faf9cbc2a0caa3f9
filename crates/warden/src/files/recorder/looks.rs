//! The records of what workers look for, measure and list, by which a job that goes back is shown its [past](lockclock_protocol::restart::Past).

use super::Recorder;
use crate::files::looks::{is_alike, question_of, without_links};
use lockclock_protocol::WorkerId;
use lockclock_protocol::restart::{Answer, Look, Place, Question, Record, Seen};
use lockclock_sys::warden::{Inquiry, Manner};
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

/// A worker that asks the same again after more waits than this is polling.
const MAX_WAITS: u32 = 1;
/// So is one that asks it so many times in a row within this time, which leaves none for work.
const SPIN: (u32, Duration) = (1024, Duration::from_secs(1));
/// So many entries of a listing count as one reading.
const ENTRIES_PER_READING: usize = 4;

/// Those of one machine in one interval.
pub(super) struct Looks {
    /// When this interval began, and when the last did that is known to follow a whole checkpoint.
    start: Instant,
    origin: Instant,
    subjects: BTreeMap<(PathBuf, Question), Subject>,
    /// The records that the log lacks, and how many have been taken before them.
    unsent: Vec<Record>,
    taken: usize,
}

struct Subject {
    place: Place,
    target: PathBuf,
    /// The last answer, and the number of its record.
    last: Option<(Answer, usize)>,
    askers: BTreeMap<WorkerId, Asker>,
    is_polled: bool,
}

/// How often one worker has asked after a wait, and its count of waits when it last asked.
#[derive(Default)]
struct Asker {
    waits: u32,
    last: Option<u64>,
    /// When its latest looks began, and how many they are.
    run: Option<(SystemTime, u32)>,
}

impl Asker {
    /// Counts a look, and tells whether the worker is polling.
    fn polls(&mut self, inquiry: &Inquiry) -> bool {
        let Some(waits) = inquiry.waits else { return true };
        let run = self.run.filter(|(start, _)| inquiry.time < *start + SPIN.1);
        let (_, looks) = *self.run.insert(run.map_or((inquiry.time, 1), |(start, looks)| (start, looks + 1)));
        self.waits += u32::from(self.last.replace(waits).is_some_and(|last| last != waits));
        self.waits > MAX_WAITS || looks > SPIN.0
    }
}

impl Default for Looks {
    fn default() -> Self {
        let start = Instant::now();
        Self { start, origin: start, subjects: BTreeMap::new(), unsent: Vec::new(), taken: 0 }
    }
}

impl Looks {
    /// Those of the next interval. This one `was_whole` if its checkpoint has been committed.
    pub(super) fn next(&self, was_whole: bool) -> Self {
        Self { origin: if was_whole { self.start } else { self.origin }, ..Self::default() }
    }

    pub(super) fn take(&mut self) -> Vec<Record> {
        self.taken += self.unsent.len();
        std::mem::take(&mut self.unsent)
    }

    /// Gives the size of the record that this takes, if any.
    fn add(&mut self, worker: WorkerId, inquiry: &Inquiry, answer: Answer, seen: Seen) -> usize {
        let question = question_of(inquiry);
        let subject =
            self.subjects.get_mut(&(inquiry.path.clone().into(), question)).expect("it has been added");
        if !subject.is_polled && subject.askers.entry(worker).or_default().polls(inquiry) {
            subject.is_polled = true;
            self.unsent.push(Record::Polled(subject.place.clone(), question));
        }
        let times = u32::from(!subject.is_polled && !has_opened(inquiry, &answer));
        if let Some((_, number)) = subject.last.as_ref().filter(|last| is_alike(&last.0, &answer)) {
            match number.checked_sub(self.taken).map(|index| &mut self.unsent[index]) {
                Some(Record::Looked(look)) => {
                    look.times += times;
                    return 0;
                }
                _ if times == 0 => return 0,
                _ => {}
            }
        }
        let size = 1 + if let Answer::Entries(all) = &answer { all.len() / ENTRIES_PER_READING } else { 0 };
        subject.last = Some((answer.clone(), self.taken + self.unsent.len()));
        let (place, target, age) =
            (subject.place.clone(), subject.target.clone().into(), self.origin.elapsed());
        self.unsent.push(Record::Looked(Look { place, target, question, answer, times, seen, age }.into()));
        size
    }
}

fn has_opened(inquiry: &Inquiry, answer: &Answer) -> bool {
    inquiry.manner == Manner::Open && *answer != Answer::Missing
}

impl Recorder {
    /// Notes what a worker has found. The program does not wait for that record.
    pub fn note_look(&mut self, worker: WorkerId, inquiry: &Inquiry, answer: Answer) {
        let key = (PathBuf::from(&inquiry.path), question_of(inquiry));
        let unguarded = self.sections.note(worker, inquiry, &answer);
        self.records.extend(unguarded);
        if self.has_given_up || self.is_full() {
            return;
        } else if !self.looks.subjects.contains_key(&key) {
            // A file that is only opened is an input, and is compared.
            if has_opened(inquiry, &answer) {
                return;
            }
            let (place, target) = (self.place_of(&key.0), without_links(&key.0, key.1));
            let subject = Subject { place, target, last: None, askers: BTreeMap::new(), is_polled: false };
            self.looks.subjects.insert(key.clone(), subject);
        }
        if key.1 == Question::Entries || !self.is_jobs(&self.looks.subjects[&key].target) {
            let size =
                self.looks.add(worker, inquiry, answer, Seen { disks: self.disks, time: inquiry.time });
            (0..size).for_each(|_| _ = self.count_reading());
            if !self.looks.unsent.is_empty() {
                self.unsent_since.get_or_insert_with(Instant::now);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_attempt_at_a_checkpoint_that_fails_makes_no_look_younger() {
        let first = Looks::default();
        let third = first.next(true).next(false);
        assert_eq!(third.origin, first.start);
        assert_eq!(third.next(true).origin, third.start);
    }
}
