//! Whether another program has written to a file that going back would change or remove.
//!
//! Why it is safe. Going back changes only pages that the [tally] explains, and only in a file whose
//! length it explains. Every page is checked before any file is changed, and again just before its own change. Nothing passes without
//! a [`Proof`], and the files' [times](super::lives) can only add refusals.
//!
//! No tally has a child's writes. So a file of the job's that a child has filled is [copied aside](super::aside) before any of it goes.

use super::children::Children;
use super::lives::{Life, Lives};
use super::pages::{read_padded, runs_of};
use super::stash::MAX_RUN_BYTES;
use super::survey::Duty;
use super::tallies::{SYNC_GAP, Tally};
use super::traits::open_anyhow;
use super::{look, stamp_of, uncopied};
use lockclock_protocol::restart::tally::{self, Account, Caches, PAGE_BYTES, Time};
use lockclock_protocol::restart::{Birth, Record, Stamp, Was};
use rangemap::RangeSet;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::rc::Rc;
use std::time::{Duration, SystemTime};

/// Why going back takes nothing from another program under one name.
#[derive(Debug)]
enum Proof {
    NoFile,
    /// The job has made it, and has never written to it.
    Unwritten,
    /// The tally explains its length and each page.
    Tallied,
    /// Each page is explained, or is as an earlier attempt to go back has left it.
    PartlyPutBack,
    /// The job has made it, and the power failed within a moment of its last change. The tally's last entries were lost then.
    PowerCut,
}

/// What another program has done to a file, as in "has written to it".
type Deed = &'static str;
const WRITTEN: Deed = "written to";

/// Judges the files of one duty.
pub struct Judge<'a> {
    duty: &'a Duty,
    lives: Lives<'a>,
    tally: Tally,
    /// The files that only a child's writes explain, each as it was found.
    pub childs_files: BTreeMap<&'a Path, Stamp>,
    /// For a life and a file that may be it. Each was drawn up before going back had changed that file.
    accounts: RefCell<BTreeMap<(usize, Birth), Rc<Account>>>,
}

fn time_of(time: Time) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_nanos(time)
}

impl<'a> Judge<'a> {
    pub fn new(duty: &'a Duty) -> Result<Self, String> {
        let tally = Tally::read(&duty.records, duty.is_resumed)
            .map_err(|error| format!("the tally of the job's writes cannot be read: {error}"))?;
        let mut judge = Self {
            duty,
            lives: Lives::of(duty),
            tally,
            childs_files: BTreeMap::new(),
            accounts: RefCell::default(),
        };
        judge.childs_files = judge.find_childs_files();
        Ok(judge)
    }

    /// Each can be emptied, since the log has all that lay under its name.
    fn find_childs_files(&self) -> BTreeMap<&'a Path, Stamp> {
        let (duty, mut pieces) = (self.duty, BTreeMap::<_, Vec<_>>::new());
        let (children, is_uncopied) = (Children::of(&duty.records), uncopied::may_have_any(&duty.uncopied));
        for record in &duty.records {
            if let Record::Bytes(place, offset, bytes, _) = record {
                pieces.entry(place.path()).or_default().push(*offset..offset + bytes.length());
            }
        }
        let judge = |(path, was): (&'a Path, &Was)| {
            let now = stamp_of(&look(path).ok()?.filter(|it| it.is_file() && it.nlink() == 1)?);
            let old_length = if let Was::File(length, _) = was { *length } else { 0 };
            let is_childs = uncopied::reach(0, pieces.remove(path).unwrap_or_default()) >= old_length
                && !is_uncopied(path)
                && (children.have_left_at(&duty.wings.public(path), path)
                    || self.lives.is_familiar(path, &now));
            (is_childs && matches!(self.verdict(path), Ok(Err(_)))).then_some((path, now))
        };
        duty.earliest().into_iter().filter(|it| self.lives.may_be_childs(it.0)).filter_map(judge).collect()
    }

    fn verdict(&self, path: &Path) -> io::Result<Result<Proof, Deed>> {
        if self.duty.is_begun { self.prove_again(path, 0..u64::MAX) } else { self.prove(path) }
    }

    /// Fails if going back would erase what another program has written.
    pub fn check(&self) -> Result<(), String> {
        let (mut at_stake, earliest) = (self.duty.rewritten(), self.duty.earliest());
        at_stake.extend(earliest.into_iter().filter(|it| !matches!(it.1, Was::File(..))).map(|it| it.0));
        for path in at_stake.into_iter().filter(|it| !self.childs_files.contains_key(it)) {
            let name = self.duty.wings.public(path);
            let verdict = self.verdict(path);
            match (
                verdict.map_err(|error| format!("{} cannot be read: {error}", name.display()))?,
                &self.tally.missing,
            ) {
                (Ok(proof), _) => tracing::debug!(?path, ?proof, "it may be put back"),
                (Err(deed), missing) => {
                    let doubt = missing.as_ref().map(|it| {
                        format!(", or {}, which tells the job's own writes, is gone", it.display())
                    });
                    return Err(format!(
                        "another program has {deed} {} since then, and going back would erase that{}; the files are left as they are",
                        name.display(),
                        doubt.unwrap_or_default()
                    ));
                }
            }
        }
        Ok(())
    }

    /// To be called just before going back changes these bytes of whatever file has this name.
    pub fn check_again(&self, path: &Path, bytes: Range<u64>) -> io::Result<()> {
        // A child's file has been emptied. The tally cannot tell how it is filled again, but that takes nothing from anyone.
        let is_refilled = self.childs_files.contains_key(path) && bytes.end != u64::MAX;
        match if self.duty.is_trusted || is_refilled { return Ok(()) } else { self.prove_again(path, bytes)? }
        {
            Ok(_) => Ok(()),
            Err(deed) => Err(io::Error::other(format!("another program has {deed} it meanwhile"))),
        }
    }

    fn prove(&self, path: &Path) -> io::Result<Result<Proof, Deed>> {
        let mut verdict = Err(WRITTEN);
        // Opening it makes a file server's client ask for the present time and length.
        if let Some(file) = open_anyhow(path)? {
            let now = stamp_of(&file.metadata()?);
            if now.length == 0 && self.lives.may_be_unwritten(path, now.birth) {
                verdict = Ok(Proof::Unwritten);
            } else if now.length > 0 {
                verdict = Err("added to");
            }
            for (rank, life) in self.lives.named(path, now.birth).enumerate() {
                if verdict.is_err() {
                    let its = self.prove_as(life, path, &file, &now)?;
                    verdict = if rank == 0 || its.is_ok() { its } else { verdict };
                }
            }
        } else {
            verdict = Ok(Proof::NoFile);
        }
        Ok(verdict
            .and_then(|proof| if self.lives.disturbed.contains(path) { Err(WRITTEN) } else { Ok(proof) }))
    }

    /// For a file that is taken for this life's.
    fn prove_as(
        &self,
        index: usize,
        path: &Path,
        file: &File,
        now: &Stamp,
    ) -> io::Result<Result<Proof, Deed>> {
        let (life, account) = (&self.lives.all[index], self.account(index, file, now)?);
        // A later run from the same backup may have changed any page, and that would hide behind a burst without an end.
        let is_before = |deed: &tally::Deed| deed.end.is_some_and(|it| now.modified <= time_of(it.0));
        let may_be_later =
            life.is_being_written && (!self.duty.may_be_backup || self.deeds(life).any(is_before));
        let has_its_time = may_be_later || self.lives.is_as_left(index, path, now);
        let mut bytes = &life.logged(&(0..u64::MAX), false) | &life.data_at_stake(file, &(0..now.length))?;
        bytes.extend(account.pages().map(|page| page * PAGE_BYTES..(page + 1) * PAGE_BYTES));
        let explains = |page, then: &[u8], now: &[u8]| account.explain(page, then, now).is_some();
        let deed = if !account.explains_length(life.first_length, now.length) {
            if now.length > account.longest(life.first_length) { "added to" } else { "cut or replaced" }
        } else if has_its_time && unexplained(life, file, bytes, explains)?.is_empty() {
            return Ok(Ok(Proof::Tallied));
        } else {
            WRITTEN
        };
        Ok(if has_its_time && self.has_lost_entries(life, now) { Ok(Proof::PowerCut) } else { Err(deed) })
    }

    /// Going back may have begun on it. So its name may be any life's, and its length and times tell nothing.
    fn prove_again(&self, path: &Path, bytes: Range<u64>) -> io::Result<Result<Proof, Deed>> {
        let Some(file) = open_anyhow(path)? else { return Ok(Ok(Proof::NoFile)) };
        let now = stamp_of(&file.metadata()?);
        let (bytes, mut bearers) = (bytes.start..bytes.end.min(now.length), self.lives.bearers(path));
        let mut left = None::<RangeSet<u64>>;
        let named = self.lives.named(path, now.birth).chain(bearers.next()).chain(bearers.rev());
        for index in named.chain(std::iter::once_with(|| self.lives.brought_to(path, now.birth)).flatten()) {
            let (life, account) = (&self.lives.all[index], self.account(index, &file, &now)?);
            if self.may_have_lost_entries(life) {
                return Ok(Ok(Proof::PowerCut));
            }
            // A file that is made anew has its length before its bytes.
            let may_be_copy =
                life.was_vacated || !life.birth.may_be(now.birth) || self.duty.wings.public(path) != path;
            let is_remade = |now: &[u8]| may_be_copy && now.iter().all(|&it| it == 0);
            let explains = |page, then: &[u8], now: &[u8]| {
                then == now || is_remade(now) || account.explain(page, then, now).is_some()
            };
            let bytes = left.map_or_else(
                || life.data_at_stake(&file, &bytes).map(|it| &it | &life.logged(&bytes, false)),
                Ok,
            )?;
            left = Some(unexplained(life, &file, bytes, explains)?);
            if left.as_ref().is_some_and(RangeSet::is_empty) {
                return Ok(Ok(Proof::PartlyPutBack));
            }
        }
        Ok(if now.length == 0 { Ok(Proof::Unwritten) } else { Err(WRITTEN) })
    }

    fn deeds(&self, life: &Life) -> impl Iterator<Item = &tally::Deed> {
        life.bursts.iter().filter_map(|it| self.tally.deeds.get(&it.id)).flatten()
    }

    fn account(&self, life: usize, file: &File, now: &Stamp) -> io::Result<Rc<Account>> {
        if let Some(account) = self.accounts.borrow().get(&(life, now.birth)) {
            return Ok(account.clone());
        }
        let caches = if self.tally.cut_short.is_some() { Caches::MayBeLost } else { Caches::Kept };
        let deeds = self.deeds(&self.lives.all[life]).cloned().collect();
        let account = Rc::new(Account::new(deeds, caches, now.length, |bytes| read_padded(file, bytes))?);
        self.accounts.borrow_mut().insert((life, now.birth), account.clone());
        Ok(account)
    }

    fn may_have_lost_entries(&self, life: &Life) -> bool {
        self.tally.cut_short.is_some() && life.bursts.iter().any(|it| it.writes && !it.is_synced)
    }

    /// Whether it may have, and the file's last change came while the job can still have made it.
    fn has_lost_entries(&self, life: &Life, now: &Stamp) -> bool {
        let last =
            life.bursts.iter().map(|it| it.found.changed).chain(self.tally.cut_short.map(time_of)).max();
        self.may_have_lost_entries(life) && last.is_some_and(|it| now.modified <= it + SYNC_GAP * 2)
    }
}

/// The pages with any of these `bytes` for which `explains` fails, given each as it was at the checkpoint and as it is.
fn unexplained(
    life: &Life,
    file: &File,
    bytes: RangeSet<u64>,
    explains: impl Fn(u64, &[u8], &[u8]) -> bool,
) -> io::Result<RangeSet<u64>> {
    let whole = |it: Range<u64>| it.start - it.start % PAGE_BYTES..it.end.next_multiple_of(PAGE_BYTES);
    let (pages, mut all) = (RangeSet::from_iter(bytes.into_iter().map(whole)), RangeSet::new());
    for run in pages.into_iter().flat_map(|it| runs_of(it, MAX_RUN_BYTES)) {
        let now = read_padded(file, run.clone())?;
        let then = life.then(&run, &now)?;
        let pairs = then.chunks(PAGE_BYTES as usize).zip(now.chunks(PAGE_BYTES as usize));
        let pages =
            tally::pages_of(&run).zip(pairs).filter(|(page, (then, now))| !explains(page.0, then, now));
        all.extend(pages.map(|(page, _)| page.1));
    }
    Ok(all)
}

#[cfg(test)]
mod tests {
    use super::super::{Aside, Recorder, Undoing, Users, guards::Guards};
    use super::*;
    use lockclock_protocol::WorkerId;
    use lockclock_protocol::restart::{Failure, Peer, Record, UndoLog};
    use lockclock_sys::warden::{Change, Ending, Source, Writer};
    use std::fs;
    use std::os::fd::AsRawFd;
    use std::os::unix::fs::FileExt;

    /// The duty after a job has written "job" over the start of a file and beyond its end. The log has the tally's entries.
    fn after_two_writes(path: &Path) -> Duty {
        fs::write(path, [b'o'; 5000]).unwrap();
        let (file, mut recorder) = (File::options().write(true).open(path).unwrap(), Recorder::default());
        let (pid, new, mut records) = (std::process::id(), b"job", Vec::new());
        let address = new.as_ptr().expose_provenance() as u64;
        for offset in [0, 3 * PAGE_BYTES] {
            let source = Source::Memory(Vec::from_iter(Some(address..address + 3)), None);
            let (writer, change) = (
                Writer { thread: 0, lock_requests: 0, time: offset, source },
                Change::Bytes(file.as_raw_fd(), offset..offset + 3),
            );
            let (first, slip) = recorder.prepare_burst(Peer::default(), (WorkerId(0), pid), change, &writer);
            let mut slip = slip.unwrap();
            slip.sheet = None;
            let mut entries = slip.enter(pid, writer).unwrap();
            file.write_all_at(new, offset).unwrap();
            entries.extend(slip.conclude(Ending { time: offset + 1, count: Some(3), displaced: None }));
            records.extend([first, recorder.note_entries(path, Ok(entries))].concat());
        }
        super::super::stash::remove(&recorder.stashes.take_new());
        records.retain(|it| !matches!(it, Record::Tally(_)));
        Duty { records, ..Duty::default() }
    }

    fn go_back(duty: &Duty) -> bool {
        let (log, aside) = (UndoLog::default(), Aside::new(0, 0));
        let users = Users::new(&log, &|_| false);
        match Undoing::new(duty, &users, &aside).unwrap().run(&log, &mut Guards::default(), || Ok(())) {
            Err(Failure::Obstacle(what)) if what.contains("another program has written to it meanwhile") => {
                false
            }
            outcome => outcome.map(|_| true).expect("nothing else is in the way"),
        }
    }

    #[test]
    fn a_write_that_follows_the_check_is_not_undone_by_this_attempt_or_the_next() {
        for offset in [1, 4200, 3 * PAGE_BYTES + 1, 9 * PAGE_BYTES] {
            let folder = tempfile::tempdir().unwrap();
            let path = folder.path().canonicalize().unwrap().join("table");
            let mut duty = after_two_writes(&path);
            assert_eq!(Judge::new(&duty).unwrap().check(), Ok(()));
            File::options().write(true).open(&path).unwrap().write_all_at(b"!", offset).unwrap();
            assert!(!go_back(&duty));
            duty.is_begun = true;
            assert!(
                Judge::new(&duty).unwrap().check().unwrap_err().contains("another program has written to")
            );
            assert_eq!(fs::read(&path).unwrap()[offset as usize], b'!');
        }
    }

    #[test]
    fn an_attempt_that_was_cut_short_is_not_taken_for_another_program() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().canonicalize().unwrap().join("table");
        let duty = Duty { is_begun: true, ..after_two_writes(&path) };
        File::options().write(true).open(&path).unwrap().write_all_at(b"ooo", 0).unwrap();
        for _ in 0..2 {
            assert_eq!(Judge::new(&duty).unwrap().check(), Ok(()));
            assert!(go_back(&duty));
            assert_eq!(fs::read(&path).unwrap(), [b'o'; 5000]);
        }
    }
}
