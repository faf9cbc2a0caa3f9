//! What the undo log tells of names, when the records of several machines and threads cross.

use lockclock_protocol::WorkerId;
use lockclock_protocol::restart::*;
use std::path::Path;
use std::time::{Duration, SystemTime};

fn place(path: &str) -> Place {
    Place { disks: None, path: path.into() }
}

fn time(seconds: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)
}

fn birth(inode: u64) -> Birth {
    Birth { inode, time: None }
}

fn log_of(records: impl IntoIterator<Item = Vec<Record>>) -> UndoLog {
    let mut log = UndoLog::default();
    log.add(CheckpointId::default(), records.into_iter().flatten().collect());
    log
}

fn read(path: &str, inode: u64, changed: u64) -> Vec<Record> {
    let (modified, stamp) = (time(changed), (inode, time(changed)));
    let version = Version { length: 1, modified, stamp, samples: [0; 32], whole: None };
    let (target, seen) = (path.into(), Seen { disks: 0, time: modified });
    vec![Record::Read(Reading {
        place: place(path),
        links: Vec::new(),
        target,
        version,
        reader: WorkerId(0),
        seen,
    })]
}

fn name(path: &str, inode: Option<u64>) -> Vec<Record> {
    let was = inode.map_or(Was::Nothing, |inode| Was::File(1, Traits { inode, ..Traits::default() }));
    vec![Record::Name(place(path), was)]
}

fn take(path: &str, inode: u64, changed: u64) -> Vec<Record> {
    let found = Stamp { birth: birth(inode), length: 1, modified: time(changed), changed: time(changed) };
    vec![
        Record::Found(place(path), found),
        Record::Vacated { place: place(path), birth: birth(inode), has_bytes: true },
    ]
}

fn rename(from: &str, to: &str) -> Vec<Record> {
    vec![Record::Renaming(place(from), to.into())]
}

#[test]
pub fn a_late_reading_counts_only_if_its_file_is_older_than_the_jobs_change() {
    let log = log_of([
        read("/model", 1, 1),
        name("/model", Some(3)),
        take("/model", 3, 5),
        // Another program's, the job's own, and one that has come with its directory.
        read("/model", 2, 2),
        read("/model", 4, 6),
        name("/next/model", Some(5)),
        take("/next/model", 5, 3),
        read("/model", 5, 3),
    ]);
    let readings = &first_changes(&log, |_| true)[Path::new("/model")].readings;
    assert_eq!(Vec::from_iter(readings.iter().map(|it| it.version.stamp.0)), [1, 2], "the wrong readings");
}

#[test]
fn a_reading_outlasts_going_back_unless_that_has_restored_its_name() {
    let first = [read("/one", 1, 1), read("/two", 2, 1), name("/one", Some(1)), vec![Record::PutBack]];
    let log = log_of(first.into_iter().chain([name("/one", Some(3)), name("/two", Some(2))]));
    assert_eq!(Vec::from_iter(first_changes(&log, |_| true).into_keys()), [Path::new("/two")]);
}

#[test]
pub fn a_directory_that_the_job_has_had_to_make_again_is_lost() {
    let log =
        log_of([name("/old/file", None), name("/old", None), name("/new", None), name("/new/file", None)]);
    let Inventory { directories, lost_directories, .. } = Inventory::of(&log, |_| true);
    assert_eq!(Vec::from_iter(directories), [Path::new("/")]);
    assert_eq!(Vec::from_iter(lost_directories), [Path::new("/old")], "the wrong directories");
}

#[test]
pub fn no_file_is_expected_under_a_name_for_which_two_threads_have_raced() {
    let replace =
        [name("/draft", Some(2)), take("/draft", 2, 1), take("/result", 1, 1), rename("/draft", "/result")];
    let expected = |first: Vec<Record>| {
        let log = log_of([name("/result", Some(1)), first].into_iter().chain(replace.clone()));
        Inventory::of(&log, |_| true).files.len()
    };
    // The other thread's `unlink` may have come after the rename.
    assert_eq!([expected(Vec::new()), expected(take("/result", 1, 1))], [1, 0], "the wrong files");
}
