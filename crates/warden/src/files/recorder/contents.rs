//! The records of what lay under a name, and in a file, before it is changed.

use super::{Known, Recorder, SavedPieces};
use crate::files::stash::MAX_RUN_BYTES;
use crate::files::{birth_of, caches, look, names, stamp_of, traits};
use lockclock_protocol::restart::{OldBytes, Place, Record, Was};
use rustix::fs::{Mode, OFlags, SeekFrom, seek};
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
/// Where one machine cannot [stash](super::super::stash) old bytes, the log takes up to so many between two checkpoints. Beyond that, the job cannot go back until the next checkpoint.
const MAX_BYTES: u64 = 1 << 30;
/// A file that is renamed is copied only while no more than this has been.
pub(super) const MAX_BYTES_FOR_MOVES: u64 = MAX_BYTES / 4 * 3;

impl Recorder {
    /// For a name that is to lose what lies under it. That may come back as a copy, which no other name would lead to.
    pub(super) fn save_name(&mut self, path: &Path) {
        self.vacate(path, 0..u64::MAX);
    }

    fn vacate(&mut self, path: &Path, bytes: Range<u64>) {
        let which = match fs::symlink_metadata(path) {
            Ok(it) if it.is_file() && it.nlink() > 1 && !self.once_empty.contains(&birth_of(&it)) => {
                Some("has hard links")
            }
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
            self.records.extend(it.is_file().then(|| Record::Found(place.clone(), stamp_of(&it))));
            self.records.push(Record::Vacated { place, birth, has_bytes: it.is_file() && it.len() > 0 });
        }
    }

    /// Old bytes are recorded by name, so only a file that needs no more of those can get a second one.
    pub(super) fn save_link(&mut self, from: Option<PathBuf>, to: &Path) {
        let status = from.as_ref().and_then(|it| fs::symlink_metadata(it).ok());
        let Some(from) = from.filter(|_| {
            status.as_ref().is_some_and(|it| self.once_empty.contains(&birth_of(it))) && names::is_posix(to)
        }) else {
            return self.give_up("made a hard link".into());
        };
        if fs::symlink_metadata(to).is_ok() && !self.known.contains_key(to) {
            self.taken = Some(to.into());
            return;
        }
        for path in [&from, to] {
            self.save(path, 0..0);
            self.let_grow(path);
        }
        self.note_filled(to);
        self.records.extend(status.map(|it| Record::Linked(self.place_of(to), birth_of(&it))));
    }

    pub(super) fn save_move(&mut self, from: &Path, to: &Path) {
        self.save_both(from, to, false);
        // A file that the job has made since is removed anyway.
        if let (Some(known), Ok(it)) = (self.known.get(from), fs::symlink_metadata(from))
            && (it.is_dir() || self.inodes.contains(&it.ino()) || self.uncopied.has_inode(it.ino()))
            && !(to.starts_with(from) || from.starts_with(to) || self.has_given_up)
        {
            self.records.push(Record::Moved(known.place.clone(), birth_of(&it), to.into()));
        }
    }

    /// A new name that `is_behind_link` is free, whatever that link leads to.
    fn save_both(&mut self, from: &Path, to: &Path, is_behind_link: bool) {
        let bytes = if self.leave_uncopied(from, to) { 0..0 } else { 0..u64::MAX };
        self.vacate(from, bytes);
        if !is_behind_link {
            self.save_name(to);
        } else if !self.known.contains_key(to) {
            self.note_name(to, Was::Nothing);
        }
        let file =
            self.known.get(from).filter(|_| !self.has_given_up && !from.is_symlink() && from.is_file());
        self.records.extend(file.map(|it| Record::Renaming(it.place.clone(), to.into())));
        self.note_filled(to);
        // Even an empty file may be written under its new name, and then come back with those bytes.
        self.let_grow(from);
        self.let_grow(to);
        if !from.is_symlink() {
            let entries = fs::read_dir(from).into_iter().flatten().flatten();
            let is_behind_link = is_behind_link || to.is_symlink();
            entries.for_each(|it| self.save_both(&it.path(), &to.join(it.file_name()), is_behind_link));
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
        let unsaved = known
            .length
            .saturating_sub(known.pieces.iter().map(|it| it.end - it.start).sum::<u64>() * PIECE_BYTES);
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
        if let Err(error) = saved.and_then(|()| self.stashes.sync()) {
            self.give_up(format!("changed {}, of which no copy could be made ({error}),", path.display()));
        } else if self.unstashed_bytes > MAX_BYTES {
            let size = MAX_BYTES >> 20;
            self.give_up(format!(
                "overwrote or removed more than {size} MB of files for which their disk had no room"
            ));
        }
    }

    /// Records the bytes that a file has from this offset on.
    fn keep_bytes(&mut self, place: &Place, offset: u64, bytes: Vec<u8>, inode: u64) {
        let length = bytes.len() as u64;
        self.bytes += length;
        let is_blank = bytes.iter().all(|&byte| byte == 0);
        let earlier = match self.records.last_mut() {
            Some(Record::Bytes(its, start, old, file))
                if (&*its, *start + old.length(), *file) == (place, offset, inode) =>
            {
                Some(old)
            }
            _ => None,
        };
        if length == 0 {
            return;
        } else if is_blank {
            match earlier {
                Some(OldBytes::Zeroes(count)) if *count < MAX_RUN_BYTES => *count += length,
                _ => self.records.push(Record::Bytes(place.clone(), offset, OldBytes::Zeroes(length), inode)),
            }
            return;
        }
        let stashed = (self.unstashed_bytes > self.most_unstashed)
            .then(|| self.stashes.keep(place.path(), &bytes, earlier));
        let old = stashed.and_then(Result::ok).unwrap_or_else(|| {
            self.unstashed_bytes += length;
            Some(OldBytes::Kept(Arc::new(bytes.into())))
        });
        self.records.extend(old.map(|old| Record::Bytes(place.clone(), offset, old, inode)));
    }

    /// The program's own writes come before its way back.
    pub(super) fn make_room(&mut self, file: &Path, bytes: u64) {
        // A file or a disk that cannot be looked at cannot be written either.
        if self.stashes.give_way(file, bytes).unwrap_or(false) {
            self.give_up("nearly filled the disk that had the old bytes of its files".into());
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
            if self.unstashed_bytes <= MAX_BYTES && note_piece(&mut self.saved_pieces, &now, piece) {
                let offset = piece * PIECE_BYTES;
                let old = read_from(&file, offset..now.len().min(offset + PIECE_BYTES))?;
                self.keep_bytes(&place, offset, old, now.ino());
            }
        }
        Ok(())
    }

    fn learn(&mut self, path: &Path) -> io::Result<()> {
        if self.known.contains_key(path) {
            return Ok(());
        }
        caches::renew([path]);
        look_at(path)?.into_iter().for_each(|was| self.note_name(path, was));
        Ok(())
    }

    fn note_name(&mut self, path: &Path, was: Was) {
        if self.outputs.iter().any(|output| output == path) {
            self.give_up(format!("changed {}, which takes the job's own output,", path.display()));
        }
        let place = self.place_of(path);
        if self.next_sweep.is_none() {
            self.inodes.extend(if let Was::File(_, traits) = &was { Some(traits.inode) } else { None });
            self.records.push(Record::Name(place.clone(), was.clone()));
        }
        self.know(place, was);
    }

    pub(super) fn know(&mut self, place: Place, was: Was) {
        let (path, length) =
            (place.path().to_owned(), if let Was::File(length, _) = was { length } else { 0 });
        let (is_local, keeps_writes) = (names::is_local(&path), names::keeps_writes(&path));
        let (pieces, may_grow, mount) = Default::default();
        self.known
            .insert(path, Known { place, was, length, pieces, may_grow, mount, is_local, keeps_writes });
    }

    fn save_pieces(&mut self, path: &Path, bytes: Range<u64>) -> io::Result<()> {
        let Some(known) = self.known.get_mut(path).filter(|_| !self.has_given_up) else { return Ok(()) };
        let (place, length, pieces) = (known.place.clone(), known.length, pieces_of(bytes, known.length));
        let unsaved = Vec::from_iter(known.pieces.gaps(&pieces));
        if pieces.is_empty() || unsaved.is_empty() {
            return Ok(());
        }
        known.pieces.insert(pieces);
        // What another machine has cut off, removed or replaced meanwhile, it has recorded first.
        let Some(file) = open_file(path)? else { return Ok(()) };
        let status = file.metadata()?;
        for pieces in unsaved {
            let (mut offset, end) =
                (pieces.start * PIECE_BYTES, length.min(pieces.end * PIECE_BYTES).min(status.len()));
            while offset < end && self.unstashed_bytes <= MAX_BYTES {
                if offset + MAX_RUN_BYTES <= end && is_hole(&file, offset..offset + MAX_RUN_BYTES) {
                    self.records.push(Record::Bytes(
                        place.clone(),
                        offset,
                        OldBytes::Zeroes(MAX_RUN_BYTES),
                        status.ino(),
                    ));
                    (self.bytes, offset) = (self.bytes + MAX_RUN_BYTES, offset + MAX_RUN_BYTES);
                    continue;
                }
                let piece = read_from(&file, offset..end.min(offset + PIECE_BYTES))?;
                // That only saves a second record, and takes memory itself.
                if piece.len() as u64 == PIECE_BYTES && self.bytes <= MAX_BYTES {
                    note_piece(&mut self.saved_pieces, &status, offset / PIECE_BYTES);
                }
                self.keep_bytes(&place, offset, piece, status.ino());
                offset += PIECE_BYTES;
            }
        }
        Ok(())
    }
}

/// Whether the file system says that it has nothing there.
fn is_hole(file: &File, bytes: Range<u64>) -> bool {
    seek(file, SeekFrom::Data(bytes.start))
        .map_or_else(|error| error == Errno::NXIO, |data| data >= bytes.end)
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

/// Opens the file under a name, if one is still there.
fn open_file(path: &Path) -> io::Result<Option<File>> {
    // Opening a named pipe would wait, or wake its writer.
    if look(path)?.is_none_or(|it| !it.is_file()) {
        return Ok(None);
    }
    match rustix::fs::open(path, OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty()) {
        Err(Errno::NOENT | Errno::LOOP) => Ok(None),
        file => Ok(Some(file?.into())),
    }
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
