//! Showing a job that has gone back the names, lengths and listings that it had seen, though others have changed them since.
//!
//! The undo log has each [`Look`] since the checkpoint. Those whose answers would differ now are *owed*. Until the job has made
//! them all again, all its workers are shown the past: the n-th look at a thing gets the n-th old answer. Then they are shown the present.
//!
//! A thing that a worker [polls](super::Record::Polled) is never owed, since the number of its looks depends on timing. It is shown as
//! it was when the next owed look was made, so that the program takes its old way there.
//!
//! Why it is safe. The present is always right: a native run that was paused would find it. An old answer was once true, and the
//! moment that is shown only moves forward. But a lock or a claim is there to keep an answer true, and others may have had it since.
//! So the past ends for the whole job before it looks at a changed thing while it may have a [`Stake`], and before it starts a child,
//! which sees the present. So it does once a claim ends otherwise than before. A job that had a lock at a checkpoint is shown no past at all.
//!
//! What only the job's children have changed is another matter. It has not been put back, so its present is the job's own future. Its
//! past outlasts every stake and every start of a child, and ends when a child changes it again.
//!
//! No checkpoint is taken while a look is owed, so none is forgotten. If one is not made again in time, the present is shown, and
//! making it after that stops the job.

use super::{Place, Record, Seen, UndoLog};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

/// The job may take so many times as long as it did to come to its last owed look, and so much more.
const SLOWDOWN: u32 = 4;
const GRACE: Duration = Duration::from_secs(60);

/// What a call asks about a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Question {
    /// What it leads to.
    Target,
    /// What lies under it, be that a symbolic link.
    Name,
    /// What is in that directory.
    Entries,
}

/// What that call has found.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    /// Nothing.
    Missing,
    /// Something, as `stat` describes it.
    Found {
        /// Its kind and permissions.
        mode: u32,
        /// In bytes.
        length: u64,
        /// In seconds and nanoseconds.
        modified: (i64, i64),
    },
    /// These names, each with its `d_type`.
    Entries(Arc<BTreeMap<OsString, u8>>),
}

/// Calls of one machine that have asked the same, and have found the same.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Look {
    /// The name that they gave.
    pub place: Place,
    /// The same without symbolic links.
    pub target: OsString,
    /// What they asked.
    pub question: Question,
    /// What they found.
    pub answer: Answer,
    /// How many they were. One that has opened the file is not counted.
    pub times: u32,
    /// Where and when the first was made.
    pub seen: Seen,
    /// How long the job had run by then, since its last whole checkpoint or longer.
    pub age: Duration,
}

/// What a worker has done, by which programs keep each other out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Stake {
    /// It has made this name, which only the first to try can do.
    Made(OsString),
    /// It has found that taken.
    Refused(OsString),
    /// It has removed that, which gives up the job's own claim, or else is one.
    Removed(OsString),
    /// A lock, or another whose end is not followed.
    Lasting,
}

/// How an old answer differs from the present.
#[derive(Clone, Debug, PartialEq)]
pub enum Difference {
    /// It is another.
    Whole,
    /// Other programs have added these entries or removed them.
    Entries(BTreeSet<OsString>),
}

/// What a worker is to be shown.
#[derive(Debug, PartialEq)]
pub enum View {
    /// What is there.
    Present,
    /// This answer, as far as it differs.
    Past(Answer, Difference),
    /// The same, but the job may have a claim, so the log must first have a [`Stake::Lasting`].
    Claimed,
    /// Neither: the look is owed, but the job has been shown the present meanwhile.
    Overdue,
}

/// The looks at one thing that has changed.
#[derive(Default)]
struct Subject {
    /// All of them, the earliest first.
    history: Vec<(Look, Option<Difference>)>,
    /// For each that is to be made again, its index there.
    turns: Vec<usize>,
    repeated: usize,
    /// After this moment the job had changed it, and had found there what going back has restored.
    until: Option<SystemTime>,
    /// If it is on this machine's own disks, those. Other machines' namesakes do not count.
    disks: Option<u64>,
    /// Whether all that differs is the work of the job's children.
    is_childs: bool,
}

/// What one machine has to show, in one incarnation.
#[derive(Default)]
pub struct Past {
    subjects: BTreeMap<(PathBuf, Question), Subject>,
    /// Whether the log had any look, so that other machines may have subjects.
    has_looked: bool,
    /// How many of the log's records have been taken in.
    position: usize,
    /// The latest moment that has been shown.
    shown: Option<SystemTime>,
    /// The names that the job has changed since it went back.
    changed: BTreeSet<PathBuf>,
    /// Those that it has claimed since, and has not removed.
    claims: BTreeSet<OsString>,
    /// Those that it had found taken before. A claim that ends otherwise now has shown it the present.
    taken: BTreeSet<OsString>,
    patience: Duration,
    deadline: Option<Duration>,
    is_overdue: bool,
}

/// Those of one incarnation, each with what differs now.
#[derive(Default)]
struct Run<'a> {
    looks: Vec<(&'a Look, Option<Difference>)>,
    is_polled: bool,
}

impl Subject {
    /// The job may have gone back to one checkpoint several times. Each turn is that of the first of its `runs` to make the look,
    /// and none follows a run that has polled. Later runs were shown old answers, and the log has those under times when they were
    /// no longer true. Such a turn would carry the moment past looks that are still owed, and a wait for a change would never end.
    fn of(runs: Vec<Run>, disks: u64) -> Option<Self> {
        let mut all = Vec::new();
        for (number, run) in runs.iter().enumerate() {
            all.extend(run.looks.iter().map(|it| (it.0, it.1.clone(), number)));
        }
        let mut differing = all.iter().filter(|it| it.1.is_some()).peekable();
        differing.peek()?;
        let disks = differing.all(|it| it.0.place.disks == Some(disks)).then_some(disks);
        all.retain(|it| disks.is_none() || it.0.place.disks == disks);
        all.sort_by_key(|it| it.0.seen.time);
        let mut turns = Vec::new();
        for run in 0..runs.iter().take_while(|it| !it.is_polled).count() {
            let looks = all.iter().enumerate().filter(|(_, it)| it.2 == run);
            let made = looks.flat_map(|(index, it)| std::iter::repeat_n(index, it.0.times as usize));
            turns.extend(made.skip(turns.len()));
        }
        turns.truncate(turns.iter().rposition(|&index| all[index].1.is_some()).map_or(0, |it| it + 1));
        let history = all.into_iter().map(|(look, difference, _)| (look.clone(), difference)).collect();
        Some(Self { history, turns, disks, ..Self::default() })
    }

    fn turn(&self, number: usize) -> Option<&Look> {
        self.turns.get(number).map(|&index| &self.history[index].0)
    }

    fn owed(&self) -> Option<&Look> {
        self.turn(self.repeated)
    }
}

impl Past {
    /// For a machine with these disks, once the job's own changes have been undone. `compare` looks at the present, and is given
    /// the names that the job or its children had changed before each look.
    pub fn of(
        log: &UndoLog,
        disks: u64,
        compare: impl Fn(&Look, &BTreeSet<&Path>) -> Option<Difference>,
    ) -> Self {
        let (mut all, mut run) = (BTreeMap::<_, BTreeMap<_, Run>>::new(), 0);
        let (mut changed, mut ends, mut latest) = (BTreeSet::new(), BTreeMap::new(), SystemTime::UNIX_EPOCH);
        let mut taken = BTreeSet::new();
        for record in log.records() {
            match record {
                Record::Looked(look) => {
                    latest = latest.max(look.seen.time);
                    if look.question == Question::Name && look.answer != Answer::Missing {
                        taken.insert(look.place.path.clone());
                    }
                    let runs = all.entry((look.place.path(), look.question)).or_default();
                    runs.entry(run).or_default().looks.push((look, compare(look, &changed)));
                }
                Record::Polled(place, question) => {
                    all.entry((place.path(), *question)).or_default().entry(run).or_default().is_polled = true
                }
                Record::Name(place, _) => {
                    changed.insert(place.path());
                    ends.entry(place.path()).or_insert(latest);
                }
                Record::Childs(path, _) => _ = changed.insert(Path::new(path)),
                Record::PutBack => (run, changed) = (run + 1, BTreeSet::new()),
                Record::Failed => all.clear(),
                Record::Held(_) => return Self::default(),
                _ => {}
            }
        }
        let has_looked = !all.is_empty();
        let subjects = BTreeMap::from_iter(all.into_iter().filter_map(|((path, question), runs)| {
            let subject = Subject::of(runs.into_values().collect(), disks)?;
            let until =
                ends.get(Path::new(&subject.history[0].0.target)).filter(|_| question != Question::Entries);
            Some(((path.into(), question), Subject { until: until.copied(), ..subject }))
        }));
        let ages = subjects.values().filter_map(|it| Some(it.turn(it.turns.len().checked_sub(1)?)?.age));
        let patience = ages.max().unwrap_or_default() * SLOWDOWN + GRACE;
        Self { subjects, has_looked, taken, position: log.records().count(), patience, ..Self::default() }
    }

    /// The same, given whether a name is as the job's children have left it.
    pub fn with_children(mut self, have_left: impl Fn(&Path) -> bool) -> Self {
        for subject in self.subjects.values_mut() {
            subject.is_childs = subject.history.iter().all(|(look, difference)| {
                let target = Path::new(&look.target);
                match difference {
                    None => true,
                    Some(Difference::Whole) => have_left(target),
                    Some(Difference::Entries(names)) => names.iter().all(|it| have_left(&target.join(it))),
                }
            });
        }
        self
    }

    /// Whether only the present is shown from now on.
    pub fn is_over(&self) -> bool {
        self.subjects.is_empty()
    }

    /// Whether any machine may have had a past to show in this incarnation.
    pub fn may_be_anywhere(&self) -> bool {
        self.has_looked
    }

    /// Whether anything but the present may be shown for this.
    pub fn concerns(&self, path: &Path, question: Question) -> bool {
        self.subjects.contains_key(&(path.into(), question))
    }

    /// A name at which the job must look again before a checkpoint is taken.
    pub fn owed(&mut self, log: &UndoLog, now: Duration) -> Option<&Path> {
        self.follow(log, now);
        self.subjects.values().find_map(Subject::owed).filter(|_| !self.is_overdue).map(|it| it.place.path())
    }

    /// What the next look is to find. It counts as made once the log has it.
    pub fn view(&mut self, log: &UndoLog, now: Duration, path: &Path, question: Question) -> View {
        self.follow(log, now);
        let Some(subject) = self.subjects.get(&(path.into(), question)) else { return View::Present };
        if !self.claims.is_empty() && !subject.is_childs {
            return View::Claimed;
        } else if self.is_overdue {
            return View::Overdue;
        }
        let next = || self.subjects.values().filter_map(Subject::owed).map(|it| it.seen.time).min();
        let moment = subject.owed().map(|it| it.seen.time).or_else(next).max(self.shown);
        let index = subject.history.iter().rposition(|it| Some(it.0.seen.time) <= moment).unwrap_or(0);
        match subject.history[index].clone() {
            _ if subject.owed().is_none() && subject.until.is_some_and(|it| Some(it) < moment) => {
                View::Present
            }
            (_, None) => View::Present,
            (look, Some(mut difference)) => {
                if let Difference::Entries(names) = &mut difference {
                    names.retain(|name| !self.changed.contains(&Path::new(&look.target).join(name)));
                }
                View::Past(look.answer, difference)
            }
        }
    }

    /// Takes in what the job has done since. The log only grows meanwhile, since no checkpoint is taken.
    fn follow(&mut self, log: &UndoLog, now: Duration) {
        if self.is_over() {
            return;
        }
        for record in log.records().skip(self.position) {
            self.position += 1;
            match record {
                Record::Contending(Stake::Made(name)) if !self.taken.contains(name) => {
                    _ = self.claims.insert(name.clone())
                }
                Record::Contending(Stake::Refused(name))
                    if self.taken.contains(name) || self.claims.contains(name) => {}
                Record::Contending(Stake::Removed(name)) if self.claims.remove(name) => {}
                Record::Contending(_) | Record::Spawned => self.subjects.retain(|_, it| it.is_childs),
                _ if self.is_overdue => {}
                Record::Looked(look) => self.repeat(&look.place, look.question, look.times as usize),
                Record::Polled(place, question) => self.repeat(place, *question, usize::MAX),
                Record::Name(Place { path, .. }, _) | Record::Filled(path) | Record::Childs(path, _) => {
                    _ = self.changed.insert(path.into())
                }
                _ => {}
            }
        }
        if self.is_overdue {
            return;
        }
        self.is_overdue = now > *self.deadline.get_or_insert(now + self.patience);
        self.subjects.retain(|(_, question), it| {
            *question == Question::Entries || !self.changed.contains(Path::new(&it.history[0].0.target))
        });
        if self.is_overdue || self.subjects.values().all(|it| it.owed().is_none()) {
            self.subjects.retain(|_, it| it.owed().is_some());
        }
    }

    fn repeat(&mut self, place: &Place, question: Question, times: usize) {
        if let Some(subject) = self.subjects.get_mut(&(place.path().into(), question))
            && subject.disks.is_none_or(|disks| place.disks == Some(disks))
        {
            subject.repeated = subject.repeated.saturating_add(times).min(subject.turns.len());
            let last = subject.repeated.checked_sub(1).and_then(|number| subject.turn(number));
            self.shown = self.shown.max(last.map(|it| it.seen.time));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::restart::{CheckpointId, ChildsDeed};

    /// A job whose files all have length 9 now.
    #[derive(Default)]
    struct Job {
        log: UndoLog,
        past: Past,
        now: Duration,
    }

    fn found(length: u64) -> Answer {
        Answer::Found { mode: 0, length, modified: (0, 0) }
    }

    fn place(name: &str) -> Place {
        Place { disks: None, path: name.into() }
    }

    impl Job {
        fn add(&mut self, record: Record) {
            self.log.add(CheckpointId::default(), vec![record]);
        }

        fn sees(&mut self, name: &str, length: u64) {
            self.now += Duration::from_secs(1);
            let seen = Seen { disks: 0, time: SystemTime::UNIX_EPOCH + self.now };
            let (question, answer, age) = (Question::Target, found(length), Duration::ZERO);
            let look =
                Look { place: place(name), target: name.into(), question, answer, times: 1, seen, age };
            self.add(Record::Looked(look.into()));
        }

        fn goes_back(&mut self) {
            self.add(Record::PutBack);
            self.past =
                Past::of(&self.log, 0, |look, _| (look.answer != found(9)).then_some(Difference::Whole));
        }

        fn looks(&mut self, name: &str) -> Option<u64> {
            let length = match self.past.view(&self.log, self.now, name.as_ref(), Question::Target) {
                View::Past(Answer::Found { length, .. }, _) => length,
                View::Overdue => return None,
                _ => 9,
            };
            self.sees(name, length);
            Some(length)
        }
    }

    #[test]
    fn old_answers_come_in_their_order_however_often_the_job_goes_back() {
        let mut job = Job::default();
        [1, 1, 2].into_iter().for_each(|length| job.sees("a", length));
        job.goes_back();
        assert_eq!(job.looks("a"), Some(1));
        job.goes_back();
        assert!(job.past.owed(&job.log, job.now).is_some());
        assert_eq!(["a"; 4].map(|name| job.looks(name).unwrap()), [1, 1, 2, 9]);
        assert!(job.past.is_over());
    }

    #[test]
    fn a_wait_that_had_ended_ends_again_after_going_back_twice() {
        // The second run stops short of "b", polls it, or comes further than the first.
        for (polls, rest) in [(false, &[][..]), (true, &["b"]), (false, &["b", "gate"])] {
            let mut job = Job::default();
            [("gate", 0), ("gate", 9), ("b", 1)].into_iter().for_each(|it| job.sees(it.0, it.1));
            job.goes_back();
            assert_eq!(["gate"; 2].map(|name| job.looks(name).unwrap()), [0, 9]);
            rest.iter().for_each(|name| job.sees(name, 1));
            if polls {
                job.add(Record::Polled(place("b"), Question::Target));
            }
            job.goes_back();
            assert_eq!(["gate", "gate", "b"].map(|name| job.looks(name).unwrap()), [0, 9, 1]);
            assert_eq!(job.looks("gate"), Some(if rest.contains(&"gate") { 1 } else { 9 }));
            assert!(job.past.owed(&job.log, job.now).is_none());
        }
    }

    #[test]
    fn a_poll_that_going_back_has_cut_short_is_not_owed_the_next_time() {
        let mut job = Job::default();
        job.add(Record::Polled(place("flag"), Question::Target));
        [("gate", 0), ("flag", 1), ("gate", 9), ("b", 1)].into_iter().for_each(|it| job.sees(it.0, it.1));
        for _ in 0..2 {
            job.goes_back();
            assert_eq!(["gate", "flag", "gate"].map(|name| job.looks(name).unwrap()), [0, 1, 9]);
        }
        assert_eq!(job.looks("b"), Some(1));
    }

    #[test]
    fn what_is_polled_is_shown_as_it_was_at_the_next_owed_look() {
        let mut job = Job::default();
        job.add(Record::Polled(place("flag"), Question::Target));
        [("flag", 0), ("flag", 1), ("a", 5), ("flag", 2)].into_iter().for_each(|it| job.sees(it.0, it.1));
        job.goes_back();
        assert_eq!(["flag", "flag", "a", "flag"].map(|name| job.looks(name).unwrap()), [1, 1, 5, 9]);
    }

    #[test]
    fn what_the_job_went_on_to_take_is_there_again_in_time() {
        let mut job = Job::default();
        job.sees("task", 0);
        job.add(Record::Name(place("task"), crate::restart::Was::Nothing));
        job.sees("a", 1);
        job.goes_back();
        assert_eq!(["task", "task", "a"].map(|name| job.looks(name).unwrap()), [0, 9, 1]);
    }

    #[test]
    fn nothing_older_is_shown_after_something_newer() {
        let mut job = Job::default();
        [("a", 1), ("a", 2), ("b", 3)].into_iter().for_each(|it| job.sees(it.0, it.1));
        job.goes_back();
        assert_eq!(["b", "a"].map(|name| job.looks(name).unwrap()), [3, 2]);
    }

    #[test]
    fn the_past_ends_before_the_job_contends_with_others_or_starts_a_child() {
        let stakes = [Stake::Lasting, Stake::Refused("claim".into()), Stake::Removed("token".into())]
            .map(Record::Contending);
        for record in stakes.into_iter().chain([Record::Spawned]) {
            let mut job = Job::default();
            ["a", "b"].into_iter().for_each(|name| job.sees(name, 1));
            job.goes_back();
            assert_eq!(job.looks("a"), Some(1));
            job.add(record);
            assert_eq!(job.looks("b"), Some(9));
            assert!(job.past.is_over());
        }
    }

    #[test]
    fn what_a_child_has_changed_is_shown_as_it_was_until_a_child_changes_it_again() {
        let mut job = Job::default();
        ["others", "table", "table"].into_iter().for_each(|name| job.sees(name, 1));
        job.goes_back();
        job.past = job.past.with_children(|name| name == "table");
        [Record::Spawned, Record::Contending(Stake::Lasting)].into_iter().for_each(|it| job.add(it));
        assert_eq!(["others", "table"].map(|name| job.looks(name).unwrap()), [9, 1]);
        job.add(Record::Childs("table".into(), ChildsDeed::Replaces));
        assert_eq!(job.looks("table"), Some(9));
        assert!(job.past.is_over());
    }

    #[test]
    fn it_goes_on_once_the_job_has_given_its_claim_up() {
        let mut job = Job::default();
        job.sees("a", 1);
        job.goes_back();
        job.add(Record::Contending(Stake::Made("claim".into())));
        assert_eq!(job.past.view(&job.log, job.now, "a".as_ref(), Question::Target), View::Claimed);
        job.add(Record::Contending(Stake::Removed("claim".into())));
        assert_eq!(job.looks("a"), Some(1));
    }

    #[test]
    fn a_look_that_comes_too_late_is_given_no_answer() {
        let mut job = Job::default();
        ["a", "b"].into_iter().for_each(|name| job.sees(name, 1));
        job.goes_back();
        assert_eq!(job.looks("a"), Some(1));
        job.now += 2 * GRACE;
        assert!(job.past.owed(&job.log, job.now).is_none());
        assert_eq!([job.looks("a"), job.looks("b")], [Some(9), None]);
    }

    #[test]
    fn the_present_is_shown_of_what_the_job_has_changed_and_after_its_own_failure() {
        for (before, after) in
            [(Record::Failed, Record::ManyReadings), (Record::ManyReadings, Record::Filled("a".into()))]
        {
            let mut job = Job::default();
            job.sees("a", 1);
            job.add(before);
            job.goes_back();
            job.add(after);
            assert_eq!(job.looks("a"), Some(9));
        }
    }
}
