//! One machine's folder of `--data`, which holds a copy of what its warden keeps in memory.
//!
//! Why it is safe. Shares are on disk before their checkpoint is committed, and the commit before its output is shown.
//! A record of the undo log is on disk before its change is made. Each entry has a hash, and a file that fails it counts as
//! missing, so that another machine's copy is used. Only the log's last entry may be cut short, or end in zeroes: its change was never made.
//! Each file begins with its job's [`Label`] and origin, so no job goes on from another's, or overwrites it.

use super::entries::{append, is_unwritten, next};
use super::keepers::{Keepers, Search};
use super::label::Label;
use super::sightings::{self, Sighting};
use super::writes::{Paced, Writes};
use lockclock_launch::terminal::say;
use lockclock_node::claim::{Claim, FolderError};
use lockclock_node::listing::{self, DRAFT, HERITAGE, SHARE, is_of_checkpoint};
use lockclock_protocol::disk::afresh::{Kind, Listing};
use lockclock_protocol::restart::{
    CheckpointId, Heritage, Incarnation, Record, Saved, Share, ShareId, Shares, Showing,
};
use rustix::fs::OFlags;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind, Seek, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, OnceLock};

const SHOWN: &str = "shown";
/// How the names of the folders begin. Each ends in its machine's place in the host list.
const MACHINE: &str = Kind::Checkpoints.prefix();

/// The folder.
pub struct Folder {
    claim: Claim,
    machine: u16,
    /// Those that it has read besides, of machines that had other places then.
    adopted: Mutex<Vec<Claim>>,
    /// With `--resume`: all the used ones that it has seen, before it has read any.
    sightings: OnceLock<Vec<Sighting>>,
    pub writes: Writes,
    pub label: Label,
    search: Mutex<Search>,
    /// That of the first file that was read, or why this job may not use that file.
    origin: OnceLock<Result<u64, String>>,
}

impl Folder {
    pub fn open(data: &Path, machine: u16, label: Label) -> Result<Self, FolderError> {
        let (claim, (adopted, sightings, writes, origin)) =
            (Claim::take(data.join(format!("{MACHINE}{machine}")))?, Default::default());
        Ok(Self {
            claim,
            machine,
            adopted,
            sightings,
            writes,
            label,
            search: Mutex::new(Search::new()),
            origin,
        })
    }

    pub fn search(&self) -> MutexGuard<'_, Search> {
        self.search.lock().expect("a panic aborts")
    }

    /// Makes a file whole or not at all.
    fn write(
        &self,
        name: &str,
        origin: u64,
        fill: impl FnOnce(&mut Paced) -> io::Result<()>,
    ) -> io::Result<()> {
        self.claim.create(name, &format!("{name}{DRAFT}"), |file| {
            let file = &mut self.writes.pace(file);
            append(file, &(&self.label, origin)).and_then(|()| fill(file))
        })
    }

    /// What `take` makes of a file. Nothing if there is none, or, after a warning, if it is of no use.
    fn read<T>(
        &self,
        claim: &Claim,
        name: &str,
        take: impl FnOnce(&mut BufReader<File>) -> io::Result<T>,
    ) -> Option<T> {
        let warn = |error: &io::Error| {
            say(format_args!("{} is not used: {error}", claim.path().join(name).display()))
        };
        let mut file = match claim.open(name, OFlags::RDONLY) {
            Err(error) if error.kind() == ErrorKind::NotFound => return None,
            file => BufReader::new(file.inspect_err(warn).ok()?),
        };
        let header = next::<(Label, u64)>(&mut file);
        self.writes.note_progress();
        let origin =
            header.map(|(label, origin)| self.label.objection(&label, claim.path()).map_or(Ok(origin), Err));
        let read = match origin {
            Err(error) => Err(error),
            Ok(origin) if *self.origin.get_or_init(|| origin.clone()) != origin => {
                Err(io::Error::other("it is another job's"))
            }
            // The job ends for this, and says so once.
            Ok(Err(_)) => return None,
            Ok(Ok(_)) => take(&mut file),
        };
        read.inspect_err(warn).ok()
    }

    fn share_names(claim: &Claim) -> io::Result<Vec<String>> {
        Ok(claim.names()?.into_iter().filter(|name| name.starts_with(SHARE)).collect())
    }

    fn prefix(checkpoint: CheckpointId) -> String {
        format!("{SHARE}{}-{}-", checkpoint.incarnation, checkpoint.attempt)
    }

    /// Writes all of a share, however little of it has changed.
    pub fn keep_share(&self, incarnation: &Incarnation, id: ShareId, share: &Share) -> io::Result<()> {
        let name = format!("{}{}", Self::prefix(id.0), id.1);
        self.write(&name, incarnation.origin, |file| {
            share.pieces(id, None).0.try_for_each(|piece| append(file, &piece))
        })
    }

    /// Writes the heritage as it stands in an incarnation, and removes the shares that it does not need.
    ///
    /// Folders that it has adopted are emptied, but only once its own has all that is needed of them: the other machines may have yet
    /// to write their copies, and are sent none of the checkpoint from before a signal.
    pub fn keep_heritage(&self, incarnation: &Incarnation, heritage: &Heritage) -> io::Result<()> {
        let needed =
            heritage.earlier_id().into_iter().chain([heritage.manifest.resumes_from()]).map(Self::prefix);
        let is_needed = |name: &String| needed.clone().any(|it| name.starts_with(&it));
        let mut adopted = std::mem::take(&mut *self.adopted.lock().expect("a panic aborts"));
        adopted.retain(|claim| Self::is_of_other_job(claim, incarnation.origin).is_ok_and(|it| !it));
        for claim in &adopted {
            let (own, mut names) = (self.claim.names()?, Self::share_names(claim)?);
            names.retain(|name| is_needed(name) && is_of_checkpoint(name) && !own.contains(name));
            names.retain(|name| Self::origin_of(claim, name).is_ok());
            names.iter().try_for_each(|name| self.claim.share(claim, name, &format!("{name}{DRAFT}")))?;
        }
        self.write(HERITAGE, incarnation.origin, |file| append(file, &(incarnation.number, heritage)))?;
        // A job that runs anew has shown nothing.
        let is_void = |name: &String| match name.starts_with(SHARE) {
            true => !is_needed(name),
            false => name == SHOWN && heritage.manifest.id == CheckpointId::default(),
        };
        let mut others = self.claim.names()?.into_iter().filter(is_void);
        others.try_for_each(|name| self.claim.remove(&name))?;
        for claim in adopted {
            let is_ours = |name: &String| [HERITAGE, SHOWN, SHARE].iter().any(|it| name.starts_with(it));
            claim.names()?.into_iter().filter(is_ours).try_for_each(|name| claim.remove(&name))?;
            claim.sync()?;
        }
        Ok(())
    }

    pub fn keep_records(&self, interval: CheckpointId, records: &[&Record]) -> io::Result<()> {
        let file = self.claim.open(HERITAGE, OFlags::WRONLY | OFlags::APPEND)?;
        let file = &mut self.writes.pace(&file);
        append(file, &(interval, records)).and_then(|()| file.flush())
    }

    pub fn keep_shown(
        &self,
        incarnation: &Incarnation,
        (bytes, showing): (u64, Showing),
        keepers: &Keepers,
    ) -> io::Result<()> {
        self.write(SHOWN, incarnation.origin, |file| {
            append(file, &(bytes, showing, keepers, self.claim.seal()?))
        })
    }

    /// All that an earlier job has left for this machine, which is one of so many. To be called under [watch](Writes::watch).
    pub fn saved(&self, machines: u16, wants_earlier: bool, may_be_new: bool) -> Saved {
        let mut adopted = self.adopted.lock().expect("a panic aborts");
        adopted.extend(self.adopt(machines));
        let claims = || [&self.claim].into_iter().chain(&*adopted);
        let progress =
            |(incarnation, it): &(u32, Heritage)| (*incarnation, it.manifest.id, it.undo.records().count());
        let heritage = claims().filter_map(|claim| self.heritage(claim)).max_by_key(progress);
        let mut shares = Shares::default();
        let unwanted = heritage.as_ref().filter(|_| !wants_earlier).and_then(|it| it.1.earlier_id());
        claims().for_each(|claim| self.read_shares(claim, unwanted, &mut shares));
        // A count beyond the checkpoint's output is left from a later one, over which a backup has been unpacked.
        let end =
            heritage.as_ref().map(|(_, it)| it.manifest.output_offset + it.manifest.output.len() as u64);
        let counts = claims().filter_map(|claim| {
            let (shown, showing, keepers, seal) =
                self.read(claim, SHOWN, next::<(u64, Showing, Keepers, u128)>)?;
            Some((shown, showing, keepers, claim.seal().is_ok_and(|now| now != seal)))
        });
        let (shown, showing, keepers, is_copy) =
            counts.filter(|it| end.is_none_or(|end| it.0 <= end)).max_by_key(|it| it.0).unwrap_or_default();
        self.search().earlier = keepers;
        self.search().copied_at = is_copy.then_some(shown);
        Saved {
            heritage,
            origin: self.origin.get().cloned(),
            shares,
            shown,
            showing,
            wants_earlier,
            may_be_new,
            is_adopted: !adopted.is_empty(),
        }
    }

    /// Locks the other folders of `--data` that this machine is to read, since the machines have changed places.
    ///
    /// On a shared disk, those beyond the end of the list are dealt round. It also takes any that is ahead of its own, as on a disk of
    /// its own where it has had another number. One that is in use is being read by its own machine, or else [stops the job](Self::later_than).
    fn adopt(&self, machines: u16) -> Vec<Claim> {
        let all = self
            .sightings
            .get_or_init(|| sightings::look(self.claim.data(), self.machine, || self.writes.note_progress()));
        let own = all.iter().find(|it| it.number == self.machine);
        let take = |other: &Sighting| {
            self.writes.note_progress();
            let is_dealt = other.number >= machines && other.number % machines == self.machine;
            let claim = if is_dealt || all.len() == 1 {
                Claim::take(other.path.clone())
            } else {
                (other.incarnation() > own.and_then(Sighting::incarnation))
                    .then(|| Claim::try_take(other.path.clone()))?
            };
            claim.inspect_err(|it| _ = (!matches!(it, FolderError::InUse(_))).then(|| say(it))).ok()
        };
        all.iter().filter(|it| it.number != self.machine).filter_map(take).collect()
    }

    /// A folder in which the job had come as far as this incarnation. That follows all that its members have read, so none has read this.
    pub fn later_than(&self, incarnation: &Incarnation) -> Option<&Path> {
        self.sightings.get()?.iter().find(|it| it.has_reached(incarnation)).map(|it| &*it.path)
    }

    /// With the last incarnation that this machine was in.
    fn heritage(&self, claim: &Claim) -> Option<(u32, Heritage)> {
        self.read(claim, HERITAGE, |file| {
            let (incarnation, mut heritage): (_, Heritage) = next(file)?;
            loop {
                let start = file.stream_position()?;
                match next(file) {
                    Ok((interval, records)) => heritage.undo.add(interval, records),
                    Err(error) if error.kind() == ErrorKind::UnexpectedEof || is_unwritten(file, start)? => {
                        return Ok((incarnation, heritage));
                    }
                    Err(error) => return Err(error),
                }
            }
        })
    }

    fn read_shares(&self, claim: &Claim, unwanted: Option<CheckpointId>, shares: &mut Shares) {
        let warn = |error: &io::Error| say(format_args!("{} is not used: {error}", claim.path().display()));
        let names = Self::share_names(claim).inspect_err(warn).unwrap_or_default();
        let is_wanted = |name: &String| unwanted.is_none_or(|it| !name.starts_with(&Self::prefix(it)));
        for name in names.into_iter().filter(|name| !name.ends_with(DRAFT) && is_wanted(name)) {
            self.read(claim, &name, |file| {
                while !file.fill_buf()?.is_empty() {
                    shares.take(next(file)?);
                    self.writes.note_progress();
                }
                Ok(())
            });
        }
    }

    /// Reads a share of the job with this origin from the first folder beside this one that has it whole. It takes no lock, which
    /// a lost machine may keep, since such a file never changes.
    pub fn salvage(&self, origin: u64, id: ShareId, found: &mut Shares) {
        let read = |folder: PathBuf| {
            let file = File::open(folder.join(format!("{}{}", Self::prefix(id.0), id.1)))?;
            let is_own = file.metadata()?.uid() == rustix::process::geteuid().as_raw();
            let (mut file, mut pieces) = (BufReader::new(file), Vec::new());
            if !is_own || next::<(Label, u64)>(&mut file)?.1 != origin {
                return Err(io::Error::other("it is another job's"));
            }
            while !file.fill_buf()?.is_empty() {
                pieces.push(next(&mut file)?);
            }
            Ok(pieces)
        };
        let folders = fs::read_dir(self.claim.data()).into_iter().flatten().flatten();
        let mut folders = folders.filter(|it| it.file_name().to_string_lossy().starts_with(MACHINE));
        folders.find_map(|it| read(it.path()).ok()).into_iter().flatten().for_each(|piece| found.take(piece));
    }

    /// What this machine finds in all of `--data` that is not of the job with this origin.
    pub fn list_all(&self, origin: u64) -> Listing {
        listing::list(self.claim.data(), |claim| Ok(Self::origin_of(claim, HERITAGE)? == origin))
    }

    fn origin_of(claim: &Claim, name: &str) -> io::Result<u64> {
        Ok(next::<(Label, u64)>(&mut claim.open(name, OFlags::RDONLY)?)?.1)
    }

    /// Whether `--data` here has the folder of no other member, though there are others and each has written its own.
    pub fn is_private(&self, incarnation: &Incarnation) -> bool {
        let mut others = incarnation.members.iter().filter(|it| it.machine != self.machine);
        incarnation.members.len() > 1
            && !others.any(|it| self.claim.data().join(format!("{MACHINE}{}", it.machine)).exists())
    }

    /// Whether it has a file of another job than the one with this origin.
    pub fn has_other_job(&self, origin: u64) -> io::Result<bool> {
        Self::is_of_other_job(&self.claim, origin)
    }

    fn is_of_other_job(claim: &Claim, origin: u64) -> io::Result<bool> {
        let mut names = claim.names()?;
        names.retain(|name| is_of_checkpoint(name));
        // A job that resumes has passed over stray shares beside a heritage of its own.
        if names.iter().any(|name| name == HERITAGE) {
            names = vec![HERITAGE.into()];
        }
        Ok(names.iter().any(|name| Self::origin_of(claim, name).is_ok_and(|its| its != origin)))
    }
}
