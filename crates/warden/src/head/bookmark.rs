//! The file that a head over ssh leaves if it is killed: where its job runs, and how much of the output it has shown.

use lockclock_launch::setting::Setting;
use lockclock_launch::turns::{key_of, own_folder};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

/// The file begins with the two counts, which are overwritten in one call.
const COUNTS_BYTES: usize = 16;

/// A running head's.
pub struct Bookmark {
    file: File,
    path: PathBuf,
}

/// What the rest of it says.
#[derive(Serialize, Deserialize)]
pub struct Whereabouts {
    pub job: u128,
    pub hosts: Vec<String>,
}

/// So many bytes of the output are known to have been shown, and so many may have been.
pub type Counts = [u64; 2];

fn prefix_of(name: &str) -> String {
    format!("job.{:016x}.", key_of(&name))
}

impl Bookmark {
    pub fn create(setting: &Setting, counts: Counts) -> io::Result<Self> {
        let path = own_folder(true)?.join(format!("{}{:032x}", prefix_of(&setting.name), setting.id()));
        let hosts = (0..setting.job.machines).map(|it| setting.machine(it).name.clone()).collect();
        let rest =
            postcard::to_stdvec(&Whereabouts { job: setting.id(), hosts }).map_err(io::Error::other)?;
        let bookmark =
            Self { file: File::options().write(true).create(true).truncate(false).open(&path)?, path };
        bookmark.file.write_all_at(&rest, COUNTS_BYTES as u64)?;
        bookmark.note(counts).map(|()| bookmark)
    }

    pub fn note(&self, counts: Counts) -> io::Result<()> {
        self.file.write_all_at(counts.map(u64::to_le_bytes).as_flattened(), 0)
    }

    pub fn remove(&self) -> io::Result<()> {
        fs::remove_file(&self.path)
    }

    /// Those of the jobs that have this name, the latest first.
    pub fn find(name: &str) -> Vec<(Whereabouts, Counts)> {
        let entries = own_folder(false).and_then(fs::read_dir).into_iter().flatten().flatten();
        let mut entries = Vec::from_iter(
            entries.filter(|it| it.file_name().to_string_lossy().starts_with(&prefix_of(name))),
        );
        entries.sort_by_key(|it| std::cmp::Reverse(it.metadata().and_then(|it| it.modified()).ok()));
        let read = |bytes: Vec<u8>| {
            let (counts, rest) = bytes.split_first_chunk::<COUNTS_BYTES>()?;
            Some((
                postcard::from_bytes(rest).ok()?,
                [0, 1].map(|it| u64::from_le_bytes(counts.as_chunks().0[it])),
            ))
        };
        entries.into_iter().filter_map(|it| read(fs::read(it.path()).ok()?)).collect()
    }
}
