//! How far the job has come in each folder of `--data` that a machine can see, be that another's or in use. No lock is taken.

use super::entries::{ENTRY_HEADER, next};
use super::label::Label;
use lockclock_launch::threads;
use lockclock_node::listing::HERITAGE;
use lockclock_protocol::disk::afresh::Kind;
use lockclock_protocol::restart::{Heritage, Incarnation};
use std::fs::{self, File};
use std::io::{BufReader, Read};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

/// A heritage that does not answer for so long counts as unreadable. One file that hangs must not hold up every machine.
const PATIENCE: Duration = Duration::from_secs(10);
/// The most bytes that the number of an incarnation takes.
const NUMBER_BYTES: usize = 5;

/// A folder that has a heritage.
pub struct Sighting {
    /// The one in its name.
    pub number: u16,
    pub path: PathBuf,
    /// Its origin and its incarnation, if those can be read. The second has not been checked against its hash.
    start: Option<(u64, u32)>,
}

impl Sighting {
    pub fn incarnation(&self) -> Option<u32> {
        self.start.map(|it| it.1)
    }

    /// Whether it is of that incarnation's job, and of no earlier incarnation.
    pub fn has_reached(&self, incarnation: &Incarnation) -> bool {
        let read_whole = || {
            let mut file = BufReader::new(File::open(self.path.join(HERITAGE))?);
            next::<(Label, u64)>(&mut file).and_then(|_| next::<(u32, Heritage)>(&mut file))
        };
        self.start
            .is_some_and(|(origin, number)| origin == incarnation.origin && number >= incarnation.number)
            && read_whole().is_ok()
    }
}

fn read_start(folder: &Path) -> Option<(u64, u32)> {
    let (mut file, mut bytes) = (File::open(folder.join(HERITAGE)).ok()?, [0; ENTRY_HEADER + NUMBER_BYTES]);
    let (_, origin): (Label, u64) = next(&mut file).ok()?;
    file.read_exact(&mut bytes).ok()?;
    Some((origin, postcard::take_from_bytes(&bytes[ENTRY_HEADER..]).ok()?.0))
}

/// All in `data`. It notes its progress after each, and waits for as long as it takes for this machine's `own`.
pub fn look(data: &Path, own: u16, note_progress: impl Fn()) -> Vec<Sighting> {
    let sight = |entry: fs::DirEntry| {
        let number = entry.file_name().to_str()?.strip_prefix(Kind::Checkpoints.prefix())?.parse().ok()?;
        let (path, (sender, answer)) = (entry.path(), mpsc::channel());
        threads::spawn(move || _ = sender.send(path.join(HERITAGE).exists().then(|| read_start(&path))));
        let start = answer.recv_timeout(if number == own { Duration::MAX } else { PATIENCE }).ok();
        note_progress();
        Some(Sighting { number, path: entry.path(), start: start?? })
    };
    fs::read_dir(data).into_iter().flatten().flatten().filter_map(sight).collect()
}
