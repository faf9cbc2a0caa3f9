//! A simulated data folder: it loses unsynced writes, tears them, fails, forgets what a failed sync had, and can be spoiled.

use crate::Dice;
use lockclock_protocol::disk::Folder;
use lockclock_protocol::disk::afresh::Listing;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;

/// The unit in which an unsynced write survives or not. It is small, since the logs here are.
const SECTOR: usize = 16;

#[derive(Clone, Debug, Default, PartialEq)]
struct File {
    bytes: Vec<u8>,
    /// From where on it is not synced, and what the disk has there.
    unsynced: Option<(usize, Vec<u8>)>,
    /// The same for each part whose sync has failed. As under Linux, it can be read, and no later sync writes it.
    forgotten: Vec<(usize, Vec<u8>)>,
}

impl File {
    /// Gives up what is not synced.
    fn forget(&mut self) {
        if let Some((from, mut old)) = self.unsynced.take() {
            old.resize(self.bytes.len() - from, 0);
            self.forgotten.push((from, old));
        }
    }
}

/// All that is on one node's disk.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Contents(BTreeMap<u64, File>);

impl Contents {
    /// Each unsynced sector is left new, old, or as rubbish.
    pub fn lose_power(&mut self, dice: &mut Dice) {
        let survival = dice.pick(&[0, 50, 95, 100]);
        for File { bytes, unsynced, forgotten } in self.0.values_mut() {
            for (from, old) in forgotten.drain(..).rev() {
                bytes[from..][..old.len()].copy_from_slice(&old);
            }
            let Some((from, mut old)) = unsynced.take() else { continue };
            old.resize(bytes.len() - from, 0);
            for (sector, old) in bytes[from..].chunks_mut(SECTOR).zip(old.chunks(SECTOR)) {
                match dice.chance(survival) {
                    true => {}
                    false if dice.chance(90) => sector.copy_from_slice(old),
                    false => sector.fill_with(|| dice.roll(0..=255) as u8),
                }
            }
            let lengths = [bytes.len(), bytes.len() + 100, from + dice.index(old.len() + 1)];
            bytes.resize(dice.pick(&lengths), 0);
        }
    }

    /// Gives every segment the header of format 13, whose records are read as today's are.
    pub fn backdate(&mut self) {
        for (number, File { bytes, .. }) in &mut self.0 {
            bytes[8..12].copy_from_slice(&13_u32.to_le_bytes());
            let checksum = crc32fast::hash(&[&number.to_le_bytes(), &[0; 8], &bytes[..20]].concat());
            bytes[20..24].copy_from_slice(&checksum.to_le_bytes());
        }
    }

    /// Flips a bit, cuts a file short, or removes one.
    pub fn corrupt(&mut self, dice: &mut Dice) {
        self.lose_power(dice);
        let Some(number) = dice.any(self.0.keys().copied()) else { return };
        let bytes = &mut self.0.entry(number).or_default().bytes;
        let at = dice.index(bytes.len().max(1));
        match dice.roll(0..=4) {
            0 => bytes.truncate(at),
            1 => drop(self.0.remove(&number)),
            _ => bytes.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= 1 << dice.roll(0..=7)),
        }
    }
}

/// A handle on a disk, for its node's log and for fate.
#[derive(Clone, Default)]
pub struct Platter {
    pub(crate) contents: Rc<RefCell<Contents>>,
    /// Changes that still succeed, if it is failing.
    pub fuse: Rc<Cell<Option<u64>>>,
    /// Whether a sync that it refuses has failed, or has only been cut short by the end of its node.
    pub forgets: Rc<Cell<bool>>,
    /// Changes that it has been asked to make.
    pub changes: Rc<Cell<u64>>,
    /// What its machine finds beside it in `--data`.
    pub beside: Listing,
    /// How often its files have been copied on their way here.
    copyings: u128,
}

impl Platter {
    /// Another disk, with a copy of each file as it is now.
    #[must_use]
    pub fn copy(&self) -> Self {
        let contents = Rc::new(self.contents.as_ref().clone());
        Self { contents, copyings: self.copyings + 1, ..Self::default() }
    }

    fn change(&self, change: impl FnOnce(&mut BTreeMap<u64, File>)) -> io::Result<()> {
        self.changes.update(|changes| changes + 1);
        if let Some(fuse) = self.fuse.get() {
            self.fuse.set(Some(fuse.checked_sub(1).ok_or(io::ErrorKind::StorageFull)?));
        }
        change(&mut self.contents.borrow_mut().0);
        Ok(())
    }

    fn edit(&self, file: u64, edit: impl FnOnce(&mut File)) -> io::Result<()> {
        self.change(|files| edit(files.get_mut(&file).expect("a log writes only to files that it has")))
    }
}

impl Folder for Platter {
    fn list_all(&mut self) -> Listing {
        self.beside.clone()
    }

    fn list(&mut self) -> io::Result<Vec<(u64, u64)>> {
        Ok(self.contents.borrow().0.iter().map(|(&number, file)| (number, file.bytes.len() as u64)).collect())
    }

    fn birth(&mut self, _: u64) -> io::Result<u128> {
        Ok(self.copyings)
    }

    fn read(&mut self, file: u64, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        let contents = self.contents.borrow();
        io::Read::read_exact(&mut contents.0[&file].bytes.get(offset as usize..).unwrap_or_default(), bytes)
    }

    fn create(&mut self, file: u64, bytes: &[u8]) -> io::Result<()> {
        self.change(|files| {
            assert!(files.insert(file, File { bytes: bytes.into(), ..File::default() }).is_none())
        })
    }

    fn write(&mut self, file: u64, offset: u64, new: &[u8]) -> io::Result<()> {
        self.edit(file, |File { bytes, unsynced, .. }| {
            let (start, end) = (offset as usize, offset as usize + new.len());
            let (from, _) = unsynced.get_or_insert_with(|| (start, bytes[start..].to_vec()));
            assert!(*from <= start, "a log is written in order");
            bytes.resize(bytes.len().max(end), 0);
            bytes[start..end].copy_from_slice(new);
        })
    }

    fn sync(&mut self, file: u64) -> io::Result<()> {
        let outcome = self.edit(file, |file| file.unsynced = None);
        if outcome.is_err() && self.forgets.get() {
            self.contents.borrow_mut().0.entry(file).and_modify(File::forget);
        }
        outcome
    }

    fn truncate(&mut self, file: u64, length: u64) -> io::Result<()> {
        self.edit(file, |file| {
            file.bytes.truncate(length as usize);
            file.unsynced = None;
            file.forgotten.retain(|(from, _)| *from < length as usize);
            file.forgotten.iter_mut().for_each(|(from, old)| old.truncate(length as usize - *from));
        })
    }

    fn remove(&mut self, file: u64) -> io::Result<()> {
        self.change(|files| drop(files.remove(&file)))
    }
}
