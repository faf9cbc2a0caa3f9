use super::contents::{MAX_BYTES_FOR_MOVES, look_at};
use super::readings::MAX_READ;
use super::*;
use crate::files::{birth_of, check_inputs, look};
use lockclock_protocol::restart::{Peer, Was};
use std::fs::File;

fn name(folder: &Path, last: &str) -> Name {
    Name { directory: libc::AT_FDCWD, path: folder.join(last).into(), follows: false }
}

/// How many pieces a machine records for a change.
fn pieces_for(machine: &mut Recorder, change: Change) -> usize {
    let records = machine.prepare(WorkerId(0), std::process::id(), change);
    let length = |record: &Record| if let Record::Bytes(_, _, old, _) = record { old.length() } else { 0 };
    records.iter().map(|it| length(it).div_ceil(PIECE_BYTES) as usize).sum()
}

#[test]
fn no_piece_of_a_file_that_is_renamed_without_a_copy_is_recorded_twice() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, mut machine, mut other) = (folder.path(), Recorder::default(), Recorder::default());
    let file = File::create(folder.join("draft")).unwrap();
    file.set_len(4 * PIECE_BYTES).unwrap();
    machine.bytes = MAX_BYTES_FOR_MOVES;
    assert_eq!(pieces_for(&mut machine, Change::Bytes(file.as_raw_fd(), 0..1)), 1);
    assert_eq!(pieces_for(&mut machine, Change::Move(name(folder, "draft"), name(folder, "ready"))), 0);
    let birth = birth_of(&file.metadata().unwrap());
    fs::rename(folder.join("draft"), folder.join("ready")).unwrap();
    other.uncopied.add((birth, 4 * PIECE_BYTES));
    assert_eq!(pieces_for(&mut other, Change::Removal(name(folder, "ready"))), 4);
    file.set_len(8 * PIECE_BYTES).unwrap();
    assert_eq!(pieces_for(&mut machine, Change::Removal(name(folder, "ready"))), 3);
}

#[test]
fn a_new_file_that_has_such_a_ones_inode_needs_no_record() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, mut machine) = (folder.path(), Recorder::default());
    assert_eq!(pieces_for(&mut machine, Change::Creation(name(folder, "next"))), 0);
    fs::write(folder.join("next"), "new").unwrap();
    let birth = birth_of(&fs::metadata(folder.join("next")).unwrap());
    machine.uncopied.add((Birth { time: Some(SystemTime::UNIX_EPOCH), ..birth }, 3));
    // Not every file system can tell them apart.
    let needed = usize::from(birth.time.is_none());
    assert_eq!(pieces_for(&mut machine, Change::Removal(name(folder, "next"))), needed);
}

#[test]
fn a_checkpoint_is_asked_for_before_readings_are_left_out_and_going_back_is_refused_after() {
    let (folder, mut machine) = (tempfile::tempdir().unwrap(), Recorder::default());
    let mut log = lockclock_protocol::restart::UndoLog::default();
    let mut read_as = |number: usize| {
        fs::write(folder.path().join(number.to_string()), "").unwrap();
        let change = Change::Read(name(folder.path(), &number.to_string()));
        machine.readings = number - 1;
        log.add(machine.interval, machine.prepare(WorkerId(0), std::process::id(), change));
        let is_due = log.records().any(|it| matches!(it, Record::ManyReadings));
        (is_due, check_inputs(&log, Default::default(), false, |_| true).is_ok())
    };
    let outcomes = [1, MAX_READ / 2, MAX_READ, MAX_READ + 1].map(&mut read_as);
    assert_eq!(outcomes, [(false, true), (true, true), (true, true), (true, false)]);
}

/// A name with a zero in it stands for any failure to look, such as `ESTALE`.
#[test]
fn a_failure_to_look_is_not_taken_for_a_missing_file() {
    let (missing, failing) = (Path::new("/no such file"), Path::new("/no\0answer"));
    assert!(matches!(look_at(missing), Ok(Some(Was::Nothing))) && matches!(look(missing), Ok(None)));
    assert!(look_at(failing).is_err() && look(failing).is_err());
}

/// A machine reads a file four times as it grows, and a byte between the samples may change after the first. Gives the verdict.
fn follow(promptly_hashed: u64, changed: Option<u64>) -> Result<(), String> {
    use std::os::unix::fs::FileExt;
    let (folder, mut log) = (tempfile::tempdir().unwrap(), lockclock_protocol::restart::UndoLog::default());
    let mut machine = Recorder { promptly_hashed, ..Recorder::default() };
    let path = folder.path().canonicalize().unwrap().join("traces");
    let file = File::create(&path).unwrap();
    for step in 1..=4 {
        file.set_len(step * (3 << 20) + step).unwrap();
        machine.note_version(WorkerId(0), path.clone(), &path);
        changed.filter(|_| step == 2).into_iter().for_each(|offset| file.write_all_at(b"!", offset).unwrap());
    }
    while machine.has_unhashed() {
        log.add(CheckpointId::default(), [machine.settle(), machine.hash_more()].concat());
    }
    log.add(CheckpointId::default(), machine.settle());
    check_inputs(&log, Peer::default(), false, |_| true)
}

#[test]
fn an_input_that_grows_passes_only_if_all_that_was_read_has_its_hash() {
    assert_eq!(follow(0, None), Ok(()));
    for offset in [10_000, (4 << 20) + 10_000] {
        assert!(follow(0, Some(offset)).unwrap_err().contains("has changed"), "{offset}");
    }
    assert!(follow(u64::MAX, None).unwrap_err().contains("too large to be compared"));
}
