//! The file that a head over ssh leaves if it is killed: where its job runs, and how much of the output it has shown.
//!
//! Why it is safe. A head notes what it is about to show, and then looks whether its file has been taken. An heir takes the file, and
//! then reads it. So either the old head shows no more, or the heir knows that it may.

use lockclock_launch::setting::Setting;
use lockclock_launch::turns::{key_of, own_folder};
use lockclock_sys::warden::since_boot;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

/// The file begins with the two counts, which are overwritten in one call.
const COUNTS_BYTES: usize = 16;
/// The byte after them says whether it has been taken.
const TAKEN_AT: u64 = COUNTS_BYTES as u64;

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

fn path_of(setting: &Setting) -> io::Result<PathBuf> {
    Ok(own_folder(true)?.join(format!("{}{:032x}", prefix_of(&setting.name), setting.id())))
}

fn decode(counts: &[u8; COUNTS_BYTES]) -> Counts {
    [0, 1].map(|it| u64::from_le_bytes(counts.as_chunks().0[it]))
}

impl Bookmark {
    pub fn create(setting: &Setting, counts: Counts) -> io::Result<Self> {
        let path = path_of(setting)?;
        let bookmark = Self {
            file: File::options().read(true).write(true).create(true).truncate(true).open(&path)?,
            path,
        };
        bookmark.note_hosts(setting)?;
        bookmark.note(counts).map(|()| bookmark)
    }

    /// Takes the job's from the head that has it, and gives that one's last counts.
    pub fn take(setting: &Setting) -> io::Result<Option<Counts>> {
        let (path, mut counts) = (path_of(setting)?, [0; COUNTS_BYTES]);
        let file = File::options().read(true).write(true).open(&path)?;
        // After a loss of power, the counts may have reached the disk without the output that they count.
        let is_of_this_boot = file.metadata()?.modified()?.elapsed().unwrap_or_default() < since_boot();
        file.write_all_at(&[1], TAKEN_AT)?;
        fs::remove_file(path)?;
        file.read_exact_at(&mut counts, 0).map(|()| is_of_this_boot.then(|| decode(&counts)))
    }

    /// Whether an heir has. A cleaner of `/tmp` may remove the file too, so that alone says nothing.
    pub fn is_taken(&self) -> bool {
        let mut flag = [0];
        self.file.read_exact_at(&mut flag, TAKEN_AT).is_ok() && flag == [1]
    }

    pub fn note_hosts(&self, setting: &Setting) -> io::Result<()> {
        let hosts = (0..setting.job.machines).map(|it| setting.machine(it).name.clone()).collect();
        let rest =
            postcard::to_stdvec(&Whereabouts { job: setting.id(), hosts }).map_err(io::Error::other)?;
        self.file.write_all_at(&rest, TAKEN_AT + 1)
    }

    pub fn note(&self, counts: Counts) -> io::Result<()> {
        self.file.write_all_at(counts.map(u64::to_le_bytes).as_flattened(), 0)
    }

    pub fn remove(&self) -> io::Result<()> {
        fs::remove_file(&self.path)
    }

    /// Those of the jobs that have this name, the latest first.
    pub fn find(name: &str) -> Vec<Whereabouts> {
        let entries = own_folder(false).and_then(fs::read_dir).into_iter().flatten().flatten();
        let mut entries = Vec::from_iter(
            entries.filter(|it| it.file_name().to_string_lossy().starts_with(&prefix_of(name))),
        );
        entries.sort_by_key(|it| std::cmp::Reverse(it.metadata().and_then(|it| it.modified()).ok()));
        let read = |bytes: Vec<u8>| postcard::from_bytes(bytes.get(TAKEN_AT as usize + 1..)?).ok();
        entries.into_iter().filter_map(|it| read(fs::read(it.path()).ok()?)).collect()
    }
}
