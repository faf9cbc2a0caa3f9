use super::super::record::{Entry, Lineage, Metadata};
use super::*;
use crate::ShardId;
use crate::store::{Op, Seq};
use std::collections::BTreeMap;

type Files = BTreeMap<u64, Vec<u8>>;

/// A disk that never fails.
impl Folder for Files {
    fn birth(&mut self, _: u64) -> io::Result<u128> {
        Ok(0)
    }

    fn list(&mut self) -> io::Result<Vec<(u64, u64)>> {
        Ok(self.iter().map(|(&file, bytes)| (file, bytes.len() as u64)).collect())
    }

    fn read(&mut self, file: u64, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        io::Read::read_exact(&mut &self[&file][offset as usize..], bytes)
    }

    fn create(&mut self, file: u64, bytes: &[u8]) -> io::Result<()> {
        self.insert(file, bytes.into());
        Ok(())
    }

    fn write(&mut self, file: u64, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.truncate(file, offset).map(|()| self.entry(file).or_default().extend(bytes))
    }

    fn sync(&mut self, _: u64) -> io::Result<()> {
        Ok(())
    }

    fn truncate(&mut self, file: u64, length: u64) -> io::Result<()> {
        self.entry(file).or_default().truncate(length as usize);
        Ok(())
    }

    fn remove(&mut self, file: u64) -> io::Result<()> {
        BTreeMap::remove(self, &file);
        Ok(())
    }
}

const BLANK: Record = Record::Blank(Lineage(1));

/// The files after a process has read these, and has written a frame for each record.
fn resumed(files: Files, records: &[Record]) -> Files {
    let mut log = Log::new(files, 0);
    log.load().unwrap();
    records.chunks(1).for_each(|record| _ = log.write(record).unwrap());
    log.folder
}

/// As a failed sync leaves them.
fn unmarked(mut files: Files) -> Files {
    let last = files.values_mut().next_back().unwrap();
    last.truncate(last.len() - FRAME_HEADER);
    files
}

fn progress(files: &Files) -> Result<u64, String> {
    Log::new(files.clone(), 0).load().map(|image| image.standing.progress).map_err(|it| it.to_string())
}

#[test]
fn a_backup_that_is_unpacked_over_later_files_is_not_passed_over() {
    let backup = resumed(Files::new(), &[BLANK]);
    let mut files = resumed(backup.clone(), &[BLANK, BLANK]);
    assert_eq!(progress(&files), Ok(0));
    files.extend(backup);
    assert!(matches!(Log::new(files, 0).load(), Err(Corruption::Mixed(1, 3))));
}

#[test]
fn nor_is_one_that_ends_just_where_a_later_segment_goes_on() {
    let backup = unmarked(resumed(Files::new(), &[BLANK, Record::Progress(7)]));
    let restored = |files: Files| Files::from_iter(files.into_iter().chain(backup.clone()));
    let attempted = resumed(backup.clone(), &[Record::Attempt]);
    // This is also what a crash leaves, just after the new segment has appeared.
    let crashed = restored(unmarked(attempted.clone()));
    assert_eq!(progress(&crashed), Ok(7));
    let in_doubt_again = unmarked(resumed(crashed.clone(), &[Record::Attempt]));
    for files in [backup.clone(), attempted, crashed, in_doubt_again] {
        let later = resumed(files, &[Record::Attempt]);
        assert_eq!(progress(&later), Ok(7));
        assert!(matches!(Log::new(restored(later), 0).load(), Err(Corruption::Mixed(1, 2))));
    }
}

#[test]
fn a_frame_that_may_not_be_on_the_disk_is_kept_but_not_built_on() {
    let start = resumed(Files::new(), &[BLANK])[&1].len();
    let files = unmarked(resumed(Files::new(), &[BLANK, Record::Progress(7)]));
    let mut files = resumed(files, &[Record::Attempt]);
    files.entry(1).or_default()[start..].fill(0);
    assert_eq!(progress(&files), Ok(7));
    assert_eq!(Reader(&mut files).glance().unwrap().lineage, Some(Lineage(1)));
}

#[test]
fn a_checkpoint_may_span_segments_and_a_crash_may_interrupt_their_removal() {
    let head =
        |progress| Record::Head(Lineage(1), Box::new(Metadata { progress, ..Metadata::default() }), vec![]);
    let files = unmarked(resumed(Files::new(), &[BLANK, head(0), Record::Progress(7)]));
    let files = resumed(files, &[Record::Attempt, Record::Complete]);
    assert_eq!((Vec::from_iter(files.keys()), progress(&files)), (vec![&2, &3], Ok(7)));

    let mut later = resumed(files.clone(), &[Record::Attempt]);
    let third = later[&3].clone();
    later = resumed(later, &[Record::Attempt, head(7), Record::Complete]);
    later.insert(3, [third.clone(), vec![0; 100]].concat());
    assert_eq!(progress(&later), Ok(7));
    assert_eq!(progress(&Files::from([(3, third)])), Err("a segment is missing".into()));
}

#[test]
fn each_kind_of_damage_has_its_own_message() {
    let at = Position { segment: 1, offset: resumed(Files::new(), &[BLANK])[&1].len() as u64 };
    let (start, good) = (at.offset as usize, resumed(Files::new(), &[BLANK, Record::Progress(7)]));
    let message = |edit: &dyn Fn(&mut Vec<u8>)| {
        let mut files = good.clone();
        edit(files.entry(1).or_default());
        progress(&files).unwrap_err()
    };
    let with_frame = |records: Vec<u8>| {
        message(&|bytes| *bytes = [&bytes[..start], &FrameHeader::of(&records).encode(at), &records].concat())
    };
    let early = Record::Copy(ShardId(3), Entry::Append { seq: Seq(5), op: Op::Mark, unconfirmed: 0 });
    for (message, expected) in [
        (message(&|bytes| bytes[9] ^= 1), "has a bad header at byte 0"),
        (message(&|bytes| bytes.truncate(start - 1)), "has an early end at byte 24"),
        (message(&|bytes| bytes[start] ^= 1), "has a frame with a bad header"),
        (message(&|bytes| bytes[start + FRAME_HEADER] ^= 1), "has a frame with a bad checksum"),
        (with_frame(vec![99]), "has an intact frame that cannot be decoded"),
        (with_frame(early.encode(Vec::new())), "with change 5 of shard 3, which has no copy"),
    ] {
        assert!(message.contains(expected), "{message}");
    }
}
