//! Passes on what a machine's workers write to their [spool](lockclock_sys::spool).
//!
//! What lengthens the spool is shown as any output is. A copy is kept of its first and last pieces, and of all once the program
//! has sought, to find what is overwritten later. The other pieces are freed.
//!
//! Why it is safe. At each checkpoint and at the end, every piece is either compared with its copy, or is a hole. One that has been
//! freed and is no hole stops the job. The program locks the spool before it seeks, and pieces are freed under that lock.
//! A child takes no lock, so a piece is compared as it was [when it was freed](pieces::take).
//! A restored spool says neither how far it had been shown nor which holes were kept, so each checkpoint records that in a [`Rewrite`].

use super::output::Stream;
use super::pieces;
use super::sink::Sink;
use crate::shape::Shape;
use lockclock_node::seal::random;
use lockclock_protocol::restart::Rewrite;
use lockclock_sys::spool::{MAX_KEPT_BYTES, NAME, PIECE_BYTES, extents, path_of};
use rustix::fs::{FlockOperation, MemfdFlags, flock, memfd_create, seek};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

/// The first piece and the last two.
const ALWAYS_KEPT: usize = 3;
/// How often the spool's length is looked at. The kernel announces no write to such a file.
const LOOK_GAP: Duration = Duration::from_millis(10);

const CHANGED_ELSEWHERE: &str = "it has been shortened or overwritten on another machine than main's, as by a child's \
    >/dev/stdout or >/dev/stderr; write >&1 or >&2 there";

/// The reading end.
pub struct Spool {
    file: File,
    mirror: Mutex<Mirror>,
    audience: Arc<dyn Sink>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// `main` has yet to put back what it held at the checkpoint.
    Restoring,
    Open,
    Closed,
}

struct Mirror {
    stage: Stage,
    /// As in its [`Shape`].
    is_elsewhere: bool,
    /// How far zeroes stand for what the file had before the job, if that could not be read.
    first_length: u64,
    /// How far it has been shown.
    shown: u64,
    /// The pieces that are kept, by their offsets, as the output's file is known to get them.
    copies: BTreeMap<u64, Vec<u8>>,
    /// The program has locked the spool, or the one that this stands for.
    has_sought: bool,
    /// The changes that have been found and not passed on, and whether any [`Rewrite`] has been.
    found: Rewrite,
    has_reported: bool,
}

impl Spool {
    /// Gives the workers' descriptor too.
    pub fn start(
        Shape { length, appends, is_elsewhere, tail }: Shape,
        audience: Arc<dyn Sink>,
    ) -> io::Result<(Arc<Self>, OwnedFd)> {
        let name = format!("{NAME}{:016x}", u64::from_le_bytes(random()));
        let file = File::from(memfd_create(name, MemfdFlags::CLOEXEC)?);
        file.set_len(length)?;
        let mut writer = File::options().write(true).append(appends).open(path_of(file.as_fd()))?;
        writer.seek(SeekFrom::End(0))?;
        let mut mirror = Mirror {
            stage: if audience.revives_main() { Stage::Restoring } else { Stage::Open },
            is_elsewhere,
            first_length: length,
            shown: length,
            copies: BTreeMap::new(),
            found: Rewrite::default(),
            has_sought: false,
            has_reported: false,
        };
        if let Some(tail) = tail.filter(|_| mirror.stage == Stage::Open) {
            (mirror.shown, mirror.first_length) = (length - tail.len() as u64, 0);
            file.write_all_at(&tail, mirror.shown)?;
            mirror.extend(&tail);
        }
        let spool = Arc::new(Self { file, mirror: mirror.into(), audience });
        let watched = spool.clone();
        lockclock_sys::tasks::spawn("spool", move || {
            while watched.attempt(|mirror| watched.show_rest(mirror)) != Stage::Closed {
                thread::sleep(LOOK_GAP);
            }
        })?;
        Ok((spool, writer.into()))
    }

    fn mirror(&self) -> MutexGuard<'_, Mirror> {
        self.mirror.lock().expect("a panic aborts")
    }

    /// Does some work if it is open, and has the job stopped if that fails.
    fn attempt(&self, work: impl FnOnce(&mut Mirror) -> io::Result<()>) -> Stage {
        let mut mirror = self.mirror();
        if mirror.stage == Stage::Open
            && let Err(error) = work(&mut mirror)
        {
            mirror.stage = Stage::Closed;
            self.audience.rewrite(Err(format!("cannot pass the program's output on: {error}")));
        }
        mirror.stage
    }

    /// Takes what `main` has put back for shown. The checkpoint's `last` rewrite has the rest, unless its output was no such file.
    pub fn note_restored(&self, last: Option<&Rewrite>) {
        let mut mirror = self.mirror();
        if mirror.stage != Stage::Restoring {
            return;
        }
        let mut adopt = || {
            mirror.shown = last.map_or(self.file.metadata()?.len(), |it| it.extent);
            mirror.first_length = last.map_or(mirror.first_length, |it| it.first_length);
            (mirror.has_sought, mirror.has_reported) = (last.is_some_and(|it| it.has_sought), last.is_some());
            // `main` may have read pieces that were freed before the record was made.
            let kept = last.iter().flat_map(|it| it.kept.iter().copied());
            for start in BTreeSet::from_iter(kept.chain(self.filled_pieces(mirror.shown)?)) {
                let copy = self.read(start..mirror.shown.min(start + PIECE_BYTES))?;
                mirror.copies.insert(start, copy);
            }
            io::Result::Ok(())
        };
        adopt().expect("a file in memory can be read");
        mirror.extend(&[]);
        mirror.stage = Stage::Open;
    }

    /// Shows all that has been added.
    pub fn catch_up(&self) {
        self.attempt(|mirror| self.show_rest(mirror));
    }

    /// Passes on all that has been written or changed.
    pub fn flush(&self) {
        self.attempt(|mirror| self.pass_all_on(mirror, false));
    }

    /// The same for the last time. Gives a descriptor from which what children still write can be read.
    pub fn close(&self) -> io::Result<OwnedFd> {
        self.attempt(|mirror| {
            mirror.stage = Stage::Closed;
            self.pass_all_on(mirror, true)
        });
        let mut mirror = self.mirror();
        mirror.stage = Stage::Closed;
        let mut rest = self.file.try_clone()?;
        rest.seek(SeekFrom::Start(mirror.shown))?;
        Ok(rest.into())
    }

    /// What lies beyond the spool's end reads as zeroes.
    fn read(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.file.read_at(&mut bytes, range.start)?;
        Ok(bytes)
    }

    fn show_rest(&self, mirror: &mut Mirror) -> io::Result<()> {
        let length = self.file.metadata()?.len();
        // What is written below that is never shown, and no checkpoint may be near.
        if mirror.is_elsewhere && length < mirror.shown {
            return Err(io::Error::other(CHANGED_ELSEWHERE));
        }
        while mirror.shown < length {
            let mut bytes = self.read(mirror.shown..length.min(mirror.shown + PIECE_BYTES))?;
            // The output of other machines comes between two batches, so those end with a line if they can.
            if mirror.shown + PIECE_BYTES < length {
                bytes.truncate(bytes.iter().rposition(|&it| it == b'\n').map_or(bytes.len(), |it| it + 1));
            }
            self.audience.show(Stream::Out, &bytes);
            mirror.extend(&bytes);
            self.free_old_pieces(mirror)?;
        }
        Ok(())
    }

    /// Keeps the program from its first seek, unless it has made that.
    fn lock(&self, mirror: &mut Mirror) {
        mirror.has_sought |= flock(&self.file, FlockOperation::NonBlockingLockExclusive).is_err();
    }

    fn look_for_seek(&self, mirror: &mut Mirror) -> io::Result<()> {
        self.lock(mirror);
        Ok(flock(&self.file, FlockOperation::Unlock)?)
    }

    fn free_old_pieces(&self, mirror: &mut Mirror) -> io::Result<()> {
        if mirror.copies.len() <= ALWAYS_KEPT {
            return Ok(());
        }
        self.lock(mirror);
        let most = if mirror.has_sought { (MAX_KEPT_BYTES / PIECE_BYTES) as usize } else { ALWAYS_KEPT };
        while mirror.copies.len() > most {
            let start = *mirror.copies.keys().nth(1).expect("there are several");
            mirror.compare(start, pieces::take(&self.file, start)?)?;
            mirror.copies.remove(&start);
        }
        Ok(flock(&self.file, FlockOperation::Unlock)?)
    }

    /// The offsets of the pieces below `end` that are no holes.
    fn filled_pieces(&self, end: u64) -> io::Result<Vec<u64>> {
        let pieces = |it: Range<u64>| {
            (it.start - it.start % PIECE_BYTES..it.end.min(end)).step_by(PIECE_BYTES as usize)
        };
        Ok(extents(&self.file)?.into_iter().filter(|it| it.start < end).flat_map(pieces).collect())
    }

    /// A freed piece is a hole whether or not it has been cut off since. But a cut also makes a hole of the kept piece after it.
    fn check_freed(&self, mirror: &Mirror) -> io::Result<()> {
        let (length, mut gap) = (self.file.metadata()?.len(), 0);
        for (&start, copy) in &mirror.copies {
            if let Some(at) = (gap < start).then(|| copy.iter().position(|&it| it != 0)).flatten()
                && let offset = start + at as u64
                && offset < length
                && seek(&self.file, rustix::fs::SeekFrom::Data(offset)) != Ok(offset)
            {
                return Err(too_far_back(gap));
            }
            gap = start + PIECE_BYTES;
        }
        Ok(())
    }

    fn pass_all_on(&self, mirror: &mut Mirror, is_last: bool) -> io::Result<()> {
        self.show_rest(mirror)?;
        self.look_for_seek(mirror)?;
        mirror.extend(&[]);
        if let Some(start) =
            self.filled_pieces(mirror.shown)?.iter().find(|it| !mirror.copies.contains_key(it))
        {
            return Err(too_far_back(*start));
        }
        self.check_freed(mirror)?;
        for start in Vec::from_iter(mirror.copies.keys().copied()) {
            mirror.compare(start, self.read(start..start + mirror.copies[&start].len() as u64)?)?;
        }
        if mirror.is_elsewhere {
            return Ok(());
        }
        let final_length = is_last.then_some(self.file.metadata()?.len().min(mirror.shown));
        let rewrite = Rewrite {
            extent: mirror.shown,
            final_length,
            kept: mirror.copies.keys().copied().collect(),
            has_sought: mirror.has_sought,
            first_length: mirror.first_length,
            ..std::mem::take(&mut mirror.found)
        };
        // The checkpoint that was to have an earlier one may have been abandoned, and the file is longer now.
        mirror.has_reported |= rewrite.is_needed() || !is_last;
        if mirror.has_reported {
            self.audience.rewrite(Ok(rewrite));
        }
        Ok(())
    }
}

fn too_far_back(offset: u64) -> io::Error {
    io::Error::other(format!(
        "it has been overwritten from about byte {offset} on, which is too far back; open its file by name"
    ))
}

impl AsFd for Spool {
    fn as_fd(&self) -> std::os::fd::BorrowedFd<'_> {
        self.file.as_fd()
    }
}

impl Mirror {
    /// Notes how a piece that is kept has changed.
    fn compare(&mut self, start: u64, mut now: Vec<u8>) -> io::Result<()> {
        let copy = self.copies.get_mut(&start).expect("it is kept");
        now.truncate(copy.len());
        if now != *copy {
            if self.is_elsewhere {
                return Err(io::Error::other(CHANGED_ELSEWHERE));
            }
            let mut changed = (0..now.len()).filter(|&at| now[at] != copy[at]);
            let first = changed.next().expect("they differ");
            let bytes = now[first..=changed.next_back().unwrap_or(first)].to_vec();
            let offset = start + first as u64;
            if bytes.iter().zip(offset..self.first_length).any(|(&byte, _)| byte == 0) {
                return Err(io::Error::other(format!(
                    "what its file had before the job has been overwritten from byte {offset} on; open that file by name"
                )));
            }
            self.found.patches.push((offset, bytes.into()));
            *copy = now;
        }
        Ok(())
    }

    /// Counts the next bytes as shown. Afterwards the piece in which they end has a copy.
    fn extend(&mut self, mut bytes: &[u8]) {
        while let within = self.shown % PIECE_BYTES
            && (within > 0 || !bytes.is_empty())
        {
            let copy = self.copies.entry(self.shown - within).or_insert_with(|| vec![0; within as usize]);
            let now =
                bytes.split_off(..bytes.len().min((PIECE_BYTES - within) as usize)).expect("it is so long");
            copy.extend_from_slice(now);
            self.shown += now.len() as u64;
            if bytes.is_empty() {
                return;
            }
        }
    }
}
