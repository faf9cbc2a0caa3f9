//! The loss of all machines at once, and what may become of one machine's disk before the job is resumed.

use fastrand::Rng;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

/// What else goes wrong in a blackout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mishap {
    Nothing,
    Wiped,
    OldCopy,
    FlippedByte,
    /// The machine dies first, so that the others are caught repairing.
    DiesFirst,
    /// The first attempt to resume is cut short too.
    Twice,
}

impl Mishap {
    /// Blackouts take these in turn.
    pub const ALL: [Self; 6] =
        [Self::Wiped, Self::OldCopy, Self::FlippedByte, Self::DiesFirst, Self::Twice, Self::Nothing];

    /// For the user.
    pub fn describe(self, machine: usize) -> String {
        match self {
            Self::Nothing => "all machines are killed".to_owned(),
            Self::Wiped => format!("all are killed, and the disk of machine {machine} is wiped"),
            Self::OldCopy => format!("all are killed, and machine {machine} gets an old copy of its disk"),
            Self::FlippedByte => format!("all are killed, and a byte flips on the disk of machine {machine}"),
            Self::DiesFirst => format!("machine {machine} is killed, and soon all the others"),
            Self::Twice => "all are killed, and again as they resume".to_owned(),
        }
    }

    /// Does what must be done to a disk while the job still runs.
    pub fn prepare(self, disk: &Path) -> io::Result<()> {
        for file in files(disk)?.into_iter().filter(|_| self == Self::OldCopy) {
            let copy = disk.with_extension("old").join(file.strip_prefix(disk).expect("it was found there"));
            fs::create_dir_all(copy.parent().expect("it is in a folder"))?;
            match fs::copy(file, copy) {
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    /// Does the rest, once all machines are dead.
    pub fn inflict(self, disk: &Path, rng: &mut Rng) -> io::Result<()> {
        match self {
            Self::Wiped => fs::remove_dir_all(disk),
            Self::OldCopy => {
                fs::remove_dir_all(disk).and_then(|()| fs::rename(disk.with_extension("old"), disk))
            }
            Self::FlippedByte => rng.choice(files(disk)?).map_or(Ok(()), |file| flip_byte(&file, rng)),
            Self::Nothing | Self::DiesFirst | Self::Twice => Ok(()),
        }
    }
}

/// The files in all of a machine's data folders.
fn files(disk: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for folder in fs::read_dir(disk)? {
        for file in fs::read_dir(folder?.path())? {
            files.push(file?.path());
        }
    }
    Ok(files)
}

fn flip_byte(path: &Path, rng: &mut Rng) -> io::Result<()> {
    let bytes = fs::read(path)?;
    let Some(last) = bytes.iter().rposition(|&byte| byte != 0) else { return Ok(()) };
    let at = rng.usize(..=last);
    File::options().write(true).open(path)?.write_all_at(&[bytes[at] ^ rng.u8(1..)], at as u64)
}
