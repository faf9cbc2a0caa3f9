//! Where [`Deferred`] records lie until the undo log has them: in an extended attribute of their files' directory.
//!
//! Why it is safe. The attribute is written before the change, and on the same file system, so whoever finds the change finds
//! its records. A directory is used only once its [`Record::Deferring`] is in the log, or lies in another directory that is.
//! A record is taken away only when the log has it. Whoever removes or renames a directory first logs what lies there.

use super::names::{is_local, kind_of};
use lockclock_node::seal::fingerprint;
use lockclock_protocol::restart::{Attempt, CheckpointId, Deferred, Position, Record, UndoLog};
use rustix::fs::{Mode, OFlags, XattrFlags, fgetxattr, flistxattr, lremovexattr, lsetxattr};
use rustix::io::Errno;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use tracing::debug;

/// How the attributes' names begin. A code of the job and one of the warden follow.
pub const PREFIX: &str = "user.lockclock.";
/// Local file systems cannot lose an attribute and keep a later change. Nor can NFS, Lustre and BeeGFS, whose servers set each at once.
const ORDERLY_KINDS: [i64; 3] = [0x6969, 0x0bd0_0bd0, 0x1983_0326];
/// Beyond so many changes, or bytes in one attribute, the program waits for the log. ext4 has 4 KB for all of a directory's.
const MAX_CHANGES: usize = 1024;
const MAX_BYTES: usize = 2 << 10;
/// Linux allows no longer list of names.
const MAX_LIST_BYTES: usize = 64 << 10;

/// Known to the wardens of one job, and to nobody else.
pub type Secret = [u8; 32];

/// One machine's deferred changes, in one interval.
#[derive(Default)]
pub struct Deferral {
    /// The job's secret and the warden's boot.
    writer: (Secret, u64),
    /// The directories that have a [`Record::Deferring`], each with whether it can keep records.
    announced: BTreeMap<PathBuf, bool>,
    /// What lies in each.
    lying: BTreeMap<PathBuf, Vec<Deferred>>,
    /// Where the claims lie whose outcomes are to follow them.
    claims: BTreeMap<Attempt, PathBuf>,
    unsent: Vec<Record>,
    /// How many changes there have been, and how many the log is known to have.
    count: u64,
    logged: u64,
}

/// Whether a record only says what the program has seen. It may be lost with its machine.
pub fn is_observation(record: &Record) -> bool {
    matches!(
        record,
        Record::Read(_) | Record::Looked(_) | Record::Polled(..) | Record::Link(..) | Record::Workplace(..)
    )
}

impl Deferral {
    pub fn new(secret: Secret, boot: u64) -> Self {
        Self { writer: (secret, boot), ..Self::default() }
    }

    /// That of the next interval. The log must have all of this one. The count goes on, since [`Self::note_logged`] may come late.
    pub fn successor(&self) -> Self {
        assert!(self.is_logged(), "a checkpoint has overtaken a deferred change");
        Self { count: self.count, logged: self.logged, ..Self::new(self.writer.0, self.writer.1) }
    }

    pub fn secret(&self) -> Secret {
        self.writer.0
    }

    pub fn is_logged(&self) -> bool {
        self.logged == self.count
    }

    fn attribute(&self) -> String {
        format!("{}{:x}", prefix_of(self.secret()), code(self.secret(), &self.writer.1.to_le_bytes()))
    }

    /// The one directory in which these records change names, if they change any.
    fn directory_of(&mut self, records: &[Record]) -> Result<Option<PathBuf>, ()> {
        let mut directories = BTreeSet::new();
        for record in records {
            directories.extend(match record {
                Record::Won(attempt) => Some(self.claims.remove(attempt).ok_or(())?),
                Record::Filled(path) => Path::new(path).parent().map(Into::into),
                _ => record.place().and_then(|it| it.path().parent()).map(Into::into),
            });
        }
        if directories.len() > 1 { Err(()) } else { Ok(directories.pop_first()) }
    }

    /// Defers the records of one change to new names. If it cannot, it gives them back, with any that will let it the next time.
    pub fn defer(
        &mut self,
        interval: CheckpointId,
        position: Position,
        mut records: Vec<Record>,
    ) -> Vec<Record> {
        let Ok(directory) = self.directory_of(&records) else { return records };
        let id = (self.writer.1, self.count);
        if self.count - self.logged >= MAX_CHANGES as u64 {
            return records;
        } else if let Some(directory) = directory {
            let needed = Vec::from_iter(records.iter().filter(|it| !is_observation(it)).cloned());
            if !self.lay(&directory, Deferred { id, interval, position, records: needed }) {
                records.extend(self.announce(&directory));
                return records;
            }
            for record in &records {
                if let &Record::Claim(attempt, _) = record {
                    self.claims.insert(attempt, directory.clone());
                }
            }
        }
        self.count += 1;
        self.unsent.push(Record::Deferred(Deferred { id, interval, position, records }.into()));
        Vec::new()
    }

    /// The record by which a directory can be used, unless it has one. That must be logged or deferred before the next change.
    pub fn announce(&mut self, directory: &Path) -> Option<Record> {
        let is_orderly =
            || is_local(directory) || kind_of(directory).is_some_and(|kind| ORDERLY_KINDS.contains(&kind));
        let is_new = !self.announced.contains_key(directory);
        (*self.announced.entry(directory.into()).or_insert_with(is_orderly) && is_new)
            .then(|| Record::Deferring(directory.into()))
    }

    fn lay(&mut self, directory: &Path, change: Deferred) -> bool {
        if self.announced.get(directory) != Some(&true) {
            return false;
        }
        let (name, all) = (self.attribute(), self.lying.entry(directory.into()).or_default());
        all.retain(|it| it.id.1 >= self.logged);
        all.push(change);
        let value = encode(all, self.writer.0);
        let outcome = match value.len() {
            ..=MAX_BYTES => lsetxattr(directory, name, &value, XattrFlags::empty()),
            _ => Err(Errno::NOSPC),
        };
        if let Err(error) = outcome {
            all.pop();
            self.announced.insert(directory.into(), error == Errno::NOSPC);
        }
        outcome.is_ok()
    }

    /// The changes that have yet to be sent, and the count for [`Self::note_logged`].
    pub fn take_unsent(&mut self) -> (Vec<Record>, u64) {
        (std::mem::take(&mut self.unsent), self.count)
    }

    /// To be told when every member has so many of its changes.
    pub fn note_logged(&mut self, count: u64) {
        self.logged = self.logged.max(count);
        let name = self.attribute();
        for (directory, _) in self.lying.extract_if(.., |_, all| all.last().is_none_or(|it| it.id.1 < count))
        {
            remove(&directory, name.as_bytes());
        }
    }
}

/// Whoever may write in a directory may set its attributes, so they are authenticated by a secret of the job's.
fn code(secret: Secret, bytes: &[u8]) -> u64 {
    u64::from_le_bytes(*fingerprint(&[&secret, bytes].concat()).first_chunk().expect("a hash is longer"))
}

fn prefix_of(secret: Secret) -> String {
    format!("{PREFIX}{:x}.", code(secret, &[]))
}

fn encode(changes: &[Deferred], secret: Secret) -> Vec<u8> {
    let bytes =
        lz4_flex::compress_prepend_size(&postcard::to_stdvec(changes).expect("records can be encoded"));
    [&code(secret, &bytes).to_le_bytes(), &bytes[..]].concat()
}

fn decode(value: &[u8], secret: Secret) -> Option<Vec<Deferred>> {
    let (_, bytes) =
        value.split_first_chunk().filter(|it| u64::from_le_bytes(*it.0) == code(secret, it.1))?;
    postcard::from_bytes(&lz4_flex::decompress_size_prepended(bytes).ok()?).ok()
}

/// An attribute that stays does no harm, since the log takes no change twice.
fn remove(directory: &Path, attribute: &[u8]) {
    lremovexattr(directory, attribute)
        .unwrap_or_else(|error| debug!(?directory, "an attribute may stay: {error}"));
}

/// A directory and the job's attributes there, if this machine sees it. Opening it has a file server asked anew.
fn attributes(directory: &Path, secret: Secret) -> io::Result<Option<(OwnedFd, Vec<Vec<u8>>)>> {
    let list = |opened| {
        let mut names = vec![0; MAX_LIST_BYTES];
        let (length, prefix) = (flistxattr(&opened, &mut names[..])?, prefix_of(secret));
        let own = names[..length].split(|&byte| byte == 0).filter(|it| it.starts_with(prefix.as_bytes()));
        Ok((opened, own.map(Vec::from).collect()))
    };
    match rustix::fs::open(directory, OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())
        .and_then(list)
    {
        Err(
            Errno::NOENT
            | Errno::NOTDIR
            | Errno::LOOP
            | Errno::NAMETOOLONG
            | Errno::ACCESS
            | Errno::NOTSUP
            | Errno::NOSYS,
        ) => Ok(None),
        outcome => Ok(Some(outcome?)),
    }
}

/// What any of the job's machines has left in a directory.
pub fn lying_in(directory: &Path, secret: Secret) -> io::Result<Vec<Deferred>> {
    let (mut found, mut value) = (Vec::new(), vec![0; MAX_BYTES]);
    let Some((opened, names)) = attributes(directory, secret)? else { return Ok(found) };
    for name in names {
        let length = match fgetxattr(&opened, &name[..], &mut value[..]) {
            Err(Errno::NODATA) => continue,
            length => length?,
        };
        found.extend(decode(&value[..length], secret).ok_or(io::ErrorKind::InvalidData)?);
    }
    Ok(found)
}

fn directories_in<'a>(records: impl Iterator<Item = &'a Record>) -> impl Iterator<Item = PathBuf> {
    records.filter_map(|it| if let Record::Deferring(directory) = it { Some(directory.into()) } else { None })
}

/// What lies in the directories that a log names, and in those that they name in turn.
pub fn gather(log: &UndoLog, secret: Secret) -> Result<Vec<Deferred>, String> {
    let (mut waiting, mut seen, mut found) =
        (Vec::from_iter(directories_in(log.outstanding())), BTreeSet::new(), Vec::new());
    while let Some(directory) = waiting.pop() {
        if seen.insert(directory.clone()) {
            let changes = lying_in(&directory, secret).map_err(|error| {
                format!("the attributes of {} cannot be read: {error}", directory.display())
            })?;
            waiting.extend(directories_in(changes.iter().flat_map(|it| &it.records)));
            found.extend(changes);
        }
    }
    Ok(found)
}

/// Takes that away, once every member's log has it.
pub fn clear(log: &UndoLog, secret: Secret) {
    for directory in BTreeSet::from_iter(directories_in(log.outstanding())) {
        let names = attributes(&directory, secret).into_iter().flatten().flat_map(|it| it.1);
        names.for_each(|name| remove(&directory, &name));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_news_of_one_interval_does_not_count_for_the_next() {
        let (mut first, interval) = (Deferral::default(), CheckpointId::default());
        first.defer(interval, Position::default(), Vec::new());
        let (_, count) = first.take_unsent();
        first.note_logged(count);
        let mut next = first.successor();
        next.defer(interval, Position::default(), Vec::new());
        next.note_logged(count);
        assert!(!next.is_logged());
    }
}
