//! The records of what lay under a name, and in a file, before it is changed.

use super::{Known, Recorder, SavedPieces};
use crate::launch::restart::files::{birth_of, foreign, look, traits};
use lockclock_protocol::restart::{Record, Was};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::fd::RawFd;
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Files are recorded in pieces of this size.
pub const PIECE_BYTES: u64 = 64 << 10;
/// The most that one machine records between two checkpoints. Beyond that, the job cannot go back until the next.
const MAX_BYTES: u64 = 1 << 30;
/// A file that is renamed is copied only while that leaves the rest of those for files that are overwritten or removed.
pub(super) const MAX_BYTES_FOR_MOVES: u64 = MAX_BYTES / 4 * 3;

impl Recorder {
    /// For a name that is to lose what lies under it. That may come back as a copy, which no other name would lead to.
    pub(super) fn save_name(&mut self, path: &Path) {
        self.vacate(path, 0..u64::MAX);
    }

    fn vacate(&mut self, path: &Path, bytes: Range<u64>) {
        let which = match fs::symlink_metadata(path) {
            Ok(it) if it.is_file() && it.nlink() > 1 => Some("has hard links"),
            Ok(it) if it.file_type().is_fifo() || it.file_type().is_socket() => Some("is a pipe or socket"),
            _ => None,
        };
        which
            .iter()
            .for_each(|it| self.give_up(format!("removed or renamed {}, which {it},", path.display())));
        self.save(path, bytes);
        if let (Some(known), Ok(it), false) =
            (self.known.get(path), fs::symlink_metadata(path), self.has_given_up)
        {
            let (place, birth) = (known.place.clone(), birth_of(&it));
            self.records.extend(it.is_file().then(|| Record::Found(place.clone(), foreign::stamp_of(&it))));
            self.records.push(Record::Vacated { place, birth, has_bytes: it.is_file() && it.len() > 0 });
        }
    }

    pub(super) fn save_move(&mut self, from: &Path, to: &Path) {
        self.save_both(from, to);
        // A file that the job has made since is removed anyway.
        if let (Some(known), Ok(it)) = (self.known.get(from), fs::symlink_metadata(from))
            && (it.is_dir() || self.inodes.contains(&it.ino()) || self.uncopied.has_inode(it.ino()))
            && !(to.starts_with(from) || from.starts_with(to) || self.has_given_up)
        {
            self.records.push(Record::Moved(known.place.clone(), birth_of(&it), to.into()));
        }
    }

    fn save_both(&mut self, from: &Path, to: &Path) {
        let bytes = if self.leave_uncopied(from, to) { 0..0 } else { 0..u64::MAX };
        self.vacate(from, bytes);
        self.save_name(to);
        self.note_filled(to);
        // Even an empty file may be written under its new name, and then come back with those bytes.
        self.let_grow(from);
        self.let_grow(to);
        if !from.is_symlink() {
            let entries = fs::read_dir(from).into_iter().flatten().flatten();
            entries.for_each(|entry| self.save_both(&entry.path(), &to.join(entry.file_name())));
        }
    }

    /// Records that a file is to be renamed without a copy, if it has been before, or if there is too little room for one.
    fn leave_uncopied(&mut self, from: &Path, to: &Path) -> bool {
        self.save(from, 0..0);
        let file = |path| fs::symlink_metadata(path).ok().filter(fs::Metadata::is_file);
        let (Some(known), Some(now), false) = (self.known.get_mut(from), file(from), self.has_given_up)
        else {
            return false;
        };
        let unsaved = known.length.saturating_sub(known.pieces.len() as u64 * PIECE_BYTES);
        let bytes = self.bytes + unsaved + file(to).map_or(0, |it| it.len());
        let is_too_large = unsaved > 0 && bytes > MAX_BYTES_FOR_MOVES;
        let needed = self.uncopied.length_of(&now).or(is_too_large.then_some(known.length));
        if let Some(length) = needed {
            // Its bytes go by its inode from now on, and the next file to have this name is a new one.
            known.length = 0;
            self.uncopied.add((birth_of(&now), length));
            self.records.push(Record::Uncopied(known.place.clone(), birth_of(&now), length));
        }
        needed.is_some()
    }

    pub(super) fn save(&mut self, path: &Path, bytes: Range<u64>) {
        let saved = self.learn(path).and_then(|()| self.save_pieces(path, bytes.clone()));
        let saved = saved.and_then(|()| self.save_uncopied(path, path, bytes));
        self.check(path, saved);
    }

    fn check(&mut self, path: &Path, saved: io::Result<()>) {
        if let Err(error) = saved {
            self.give_up(format!("changed {}, of which no copy could be made ({error}),", path.display()));
        } else if self.bytes > MAX_BYTES {
            self.give_up(format!("overwrote or removed more than {} MB of files", MAX_BYTES >> 20));
        }
    }

    /// To follow [`Self::prepare`] for a write: an uncopied file may have been renamed while that looked for it by name.
    pub fn prepare_write(&mut self, pid: u32, file: RawFd, bytes: Range<u64>) -> Vec<Record> {
        let link = PathBuf::from(format!("/proc/{pid}/fd/{file}"));
        if !self.uncopied.is_empty()
            && let Ok(path) = fs::read_link(&link)
        {
            let saved = self.save_uncopied(&path, &link, bytes);
            self.check(&path, saved);
        }
        std::mem::take(&mut self.records)
    }

    /// Records these bytes of what `source` leads to under `path`, if that is an uncopied file.
    fn save_uncopied(&mut self, path: &Path, source: &Path, bytes: Range<u64>) -> io::Result<()> {
        if self.uncopied.is_empty() || self.has_given_up || bytes.is_empty() {
            return Ok(());
        }
        let found = if source == path { look(path)? } else { Some(fs::metadata(source)?) };
        let Some(needed) = found.and_then(|it| self.uncopied.length_of(&it)) else { return Ok(()) };
        let file = File::open(source)?;
        let (now, place) = (file.metadata()?, self.place_of(path));
        for piece in pieces_of(bytes, now.len().min(needed)) {
            if self.bytes <= MAX_BYTES && note_piece(&mut self.saved_pieces, &now, piece) {
                let offset = piece * PIECE_BYTES;
                let old = read_from(&file, offset..now.len().min(offset + PIECE_BYTES))?;
                self.bytes += old.len() as u64;
                self.records.push(Record::Bytes(place.clone(), offset, Arc::new(old.into()), now.ino()));
            }
        }
        Ok(())
    }

    fn learn(&mut self, path: &Path) -> io::Result<()> {
        if self.known.contains_key(path) {
            return Ok(());
        }
        let Some(was) = look_at(path)? else { return Ok(()) };
        if self.outputs.iter().any(|output| output == path) {
            self.give_up(format!("changed {}, which takes the job's own output,", path.display()));
        }
        let (place, mut length) = (self.place_of(path), 0);
        if let Was::File(its, traits) = &was {
            length = *its;
            self.inodes.insert(traits.inode);
        }
        let (pieces, may_grow, appends) = Default::default();
        self.known.insert(path.into(), Known { place: place.clone(), length, pieces, may_grow, appends });
        self.records.push(Record::Name(place, was));
        Ok(())
    }

    fn save_pieces(&mut self, path: &Path, bytes: Range<u64>) -> io::Result<()> {
        let Some(known) = self.known.get_mut(path).filter(|_| !self.has_given_up) else { return Ok(()) };
        let pieces = pieces_of(bytes, known.length);
        for offset in pieces.filter(|&piece| known.pieces.insert(piece)).map(|piece| piece * PIECE_BYTES) {
            // What another machine has cut off, removed or replaced meanwhile, it has recorded first.
            let Some((piece, file)) = read_piece(path, offset..known.length.min(offset + PIECE_BYTES))?
            else {
                break;
            };
            self.bytes += piece.len() as u64;
            if self.bytes > MAX_BYTES {
                break;
            }
            if piece.len() as u64 == PIECE_BYTES {
                note_piece(&mut self.saved_pieces, &file, offset / PIECE_BYTES);
            }
            self.records.push(Record::Bytes(known.place.clone(), offset, Arc::new(piece.into()), file.ino()));
        }
        Ok(())
    }
}

/// Notes that a piece of a file is recorded, and tells whether that is new.
fn note_piece(saved: &mut SavedPieces, file: &fs::Metadata, piece: u64) -> bool {
    saved.entry((file.ino(), piece)).or_default().insert((file.dev(), birth_of(file)))
}

/// The numbers of the pieces that have these bytes of a file of this length.
fn pieces_of(bytes: Range<u64>, length: u64) -> Range<u64> {
    let bytes = bytes.start..bytes.end.min(length);
    if bytes.is_empty() { 0..0 } else { bytes.start / PIECE_BYTES..bytes.end.div_ceil(PIECE_BYTES) }
}

/// As many of these bytes as the file has, and its status, if a file is still under that name.
fn read_piece(path: &Path, bytes: Range<u64>) -> io::Result<Option<(Vec<u8>, fs::Metadata)>> {
    // Opening a named pipe would wait, or wake its writer.
    if look(path)?.is_none_or(|it| !it.is_file()) {
        return Ok(None);
    }
    let file = match rustix::fs::open(path, OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty()) {
        Err(Errno::NOENT | Errno::LOOP) => return Ok(None),
        file => File::from(file?),
    };
    Ok(Some((read_from(&file, bytes)?, file.metadata()?)))
}

fn read_from(file: &File, bytes: Range<u64>) -> io::Result<Vec<u8>> {
    let (mut piece, mut filled) = (vec![0; (bytes.end - bytes.start) as usize], 0);
    while let count @ 1.. = file.read_at(&mut piece[filled..], bytes.start + filled as u64)? {
        filled += count;
    }
    piece.truncate(filled);
    Ok(piece)
}

/// What is under a name, unless it is a device or the like, which holds nothing to put back.
pub(super) fn look_at(path: &Path) -> io::Result<Option<Was>> {
    Ok(match fs::symlink_metadata(path) {
        _ if path.starts_with("/proc") || path.starts_with("/sys") => None,
        // Going back removes what was recorded as missing, so a failure of the disk or the server must not count as that.
        Err(error) => match error.kind() {
            ErrorKind::NotFound | ErrorKind::NotADirectory => Some(Was::Nothing),
            ErrorKind::PermissionDenied | ErrorKind::InvalidFilename => None,
            _ => return Err(error),
        },
        Ok(now) if now.is_file() => Some(Was::File(now.len(), traits::read(path, &now)?)),
        Ok(now) if now.is_dir() => Some(Was::Directory(traits::read(path, &now)?)),
        Ok(now) if now.is_symlink() => Some(Was::Link(fs::read_link(path)?.into())),
        Ok(_) => None,
    })
}
