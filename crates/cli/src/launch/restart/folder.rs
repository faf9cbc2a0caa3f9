//! One machine's folder of `--data`, which holds a copy of what its warden keeps in memory.
//!
//! Why it is safe. Shares are on disk before their checkpoint is committed, and the commit before its output is shown.
//! A record of the undo log is on disk before its change is made. Each entry has a hash, and a file that fails it counts as
//! missing, so that another machine's copy is used. Only the log's last entry may be cut short: its change was never made.
//! Each file begins with its job's [`Label`] and origin, so no job goes on from another's, or overwrites it.

use super::label::Label;
use crate::terminal::say;
use lockclock_node::claim::{Claim, FolderError};
use lockclock_node::seal::fingerprint;
use lockclock_protocol::restart::{
    CheckpointId, Heritage, Incarnation, Record, Saved, Share, ShareId, Shares,
};
use rustix::fs::OFlags;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::fs::File;
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::path::Path;
use std::sync::OnceLock;

/// The heritage, and after it each later part of the undo log.
const HERITAGE: &str = "heritage";
const SHOWN: &str = "shown";
const SHARE: &str = "share-";
/// How the name of a file ends until it is whole.
const DRAFT: &str = ".new";

/// The folder.
pub struct Folder {
    claim: Claim,
    label: Label,
    /// That of the first file that was read, or why this job may not use that file.
    origin: OnceLock<Result<u64, String>>,
}

/// An entry is its length, that with every bit flipped, a hash, and the bytes.
fn append(mut file: &File, entry: &impl Serialize) -> io::Result<()> {
    let bytes = postcard::to_stdvec(entry).map_err(io::Error::other)?;
    let length = bytes.len() as u64;
    file.write_all(&[&length.to_le_bytes()[..], &(!length).to_le_bytes(), &fingerprint(&bytes)].concat())?;
    file.write_all(&bytes)
}

fn next<T: DeserializeOwned>(file: &mut impl Read) -> io::Result<T> {
    let (mut lengths, mut hash) = ([[0; 8]; 2], [0; 32]);
    file.read_exact(lengths.as_flattened_mut()).and_then(|()| file.read_exact(&mut hash))?;
    let [length, flipped] = lengths.map(u64::from_le_bytes);
    let mut bytes = vec![0; if length == !flipped { length as usize } else { 0 }];
    file.read_exact(&mut bytes)?;
    match postcard::from_bytes(&bytes) {
        Ok(value) if fingerprint(&bytes) == hash => Ok(value),
        _ => Err(io::Error::other("it is damaged")),
    }
}

impl Folder {
    pub fn open(data: &Path, machine: u16, label: Label) -> Result<Self, FolderError> {
        Ok(Self {
            claim: Claim::take(data.join(format!("machine-{machine}")))?,
            label,
            origin: OnceLock::new(),
        })
    }

    /// Makes a file whole or not at all.
    fn write(&self, name: &str, origin: u64, fill: impl FnOnce(&File) -> io::Result<()>) -> io::Result<()> {
        let fill = |file: &File| append(file, &(&self.label, origin)).and_then(|()| fill(file));
        self.claim.create(name, &format!("{name}{DRAFT}"), fill)
    }

    /// What `take` makes of a file. Nothing if there is none, or, after a warning, if it is of no use.
    fn read<T>(&self, name: &str, take: impl FnOnce(&mut BufReader<File>) -> io::Result<T>) -> Option<T> {
        let warn = |error: &io::Error| {
            say(format_args!("{} is not used: {error}", self.claim.path().join(name).display()))
        };
        let mut file = match self.claim.open(name, OFlags::RDONLY) {
            Err(error) if error.kind() == ErrorKind::NotFound => return None,
            file => BufReader::new(file.inspect_err(warn).ok()?),
        };
        let header = next::<(Label, u64)>(&mut file);
        let origin = header.map(|(label, origin)| match self.label.difference(&label) {
            Some(what) => Err(format!("--data holds a job that had {what}")),
            None => Ok(origin),
        });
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

    fn share_names(&self) -> io::Result<Vec<String>> {
        Ok(self.claim.names()?.into_iter().filter(|name| name.starts_with(SHARE)).collect())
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
    pub fn keep_heritage(&self, incarnation: &Incarnation, heritage: &Heritage) -> io::Result<()> {
        self.write(HERITAGE, incarnation.origin, |file| append(file, &(incarnation.number, heritage)))?;
        let needed = Self::prefix(heritage.manifest.resumes_from());
        let mut others = self.share_names()?.into_iter().filter(|it| !it.starts_with(&needed));
        others.try_for_each(|name| self.claim.remove(&name))
    }

    pub fn keep_records(&self, interval: CheckpointId, records: &[Record]) -> io::Result<()> {
        let file = self.claim.open(HERITAGE, OFlags::WRONLY | OFlags::APPEND)?;
        append(&file, &(interval, records)).and_then(|()| file.sync_data())
    }

    pub fn keep_shown(&self, incarnation: &Incarnation, bytes: u64) -> io::Result<()> {
        self.write(SHOWN, incarnation.origin, |file| append(file, &bytes))
    }

    /// All that an earlier job has left here.
    pub fn saved(&self) -> Saved {
        let (heritage, shares, shown) = (self.heritage(), self.shares(), self.read(SHOWN, next).unwrap_or(0));
        Saved { heritage, origin: self.origin.get().cloned(), shares, shown }
    }

    /// With the last incarnation that this machine was in.
    fn heritage(&self) -> Option<(u32, Heritage)> {
        self.read(HERITAGE, |file| {
            let (incarnation, mut heritage): (_, Heritage) = next(file)?;
            loop {
                match next(file) {
                    Ok((interval, records)) => heritage.undo.add(interval, records),
                    Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                        return Ok((incarnation, heritage));
                    }
                    Err(error) => return Err(error),
                }
            }
        })
    }

    fn shares(&self) -> Shares {
        let mut shares = Shares::default();
        let warn =
            |error: &io::Error| say(format_args!("{} is not used: {error}", self.claim.path().display()));
        let names = self.share_names().inspect_err(warn).unwrap_or_default();
        for name in names.into_iter().filter(|name| !name.ends_with(DRAFT)) {
            self.read(&name, |file| {
                while !file.fill_buf()?.is_empty() {
                    shares.take(next(file)?);
                }
                Ok(())
            });
        }
        shares
    }

    /// Whether it has a file of another job than the one with this origin. A job that `is_new` has written none itself,
    /// so for it one that cannot be read counts too.
    pub fn has_other_job(&self, origin: u64, is_new: bool) -> io::Result<bool> {
        let is_others = |name: &String| {
            let header =
                self.claim.open(name, OFlags::RDONLY).and_then(|mut file| next::<(Label, u64)>(&mut file));
            header.is_ok_and(|(_, its)| its != origin)
        };
        let mut names = self.claim.names()?;
        names.retain(|name| (name == HERITAGE || name.starts_with(SHARE)) && !name.ends_with(DRAFT));
        // A job that resumes has passed over stray shares beside a heritage of its own.
        if names.iter().any(|name| name == HERITAGE) {
            names = vec![HERITAGE.into()];
        }
        Ok(names.iter().any(|name| is_new || is_others(name)))
    }
}
