//! The files that keep the job's output behind other programs, such as `tee`, `ssh` or another machine's `srun`.
//!
//! Those do not say where they write, nor whether they append. So a file is known by what it holds: the first lines that this
//! command has shown. Its name goes to `--data` with the count of shown bytes, and no job is resumed once it has lost them.
//! What `gzip` or `grep` writes cannot be known so, but the file of a pipeline on the command's own machine can be seen.

use crate::files::birth_of;
use lockclock_launch::nearby;
use lockclock_launch::setting::Setting;
use lockclock_launch::turns::key_of;
use lockclock_protocol::restart::Birth;
use memchr::memmem;
use serde::{Deserialize, Serialize};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

/// So much of the output is looked for, in two stretches of a file that are this long.
const SAMPLE_BYTES: usize = 4 << 10;
const STRETCH_BYTES: u64 = 256 << 10;
/// Fewer bytes than this may be in another file by chance.
const TELLING_BYTES: usize = 16;
/// How far a file server's clock may be behind.
const CLOCK_SLACK: Duration = Duration::from_secs(60);
/// A search reads files for so long, and the next waits this many times as long as it took.
const READING_PATIENCE: Duration = Duration::from_secs(1);
const REST_PER_COST: u32 = 100;

/// How lockclock and Slurm mark their own lines.
const SPEAKERS: [&str; 3] = ["lockclock: ", "slurmstepd", "srun: "];

/// What a machine's folder has of them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Keepers {
    seen: Option<Seen>,
    found: Vec<Keeper>,
    /// The name of the command's own file, and what tells that file under any other.
    birth: Option<(OsString, Birth)>,
}

/// The file to which a command could see its output go, straight or through a pipeline.
#[derive(Clone, Serialize, Deserialize)]
struct Seen {
    name: OsString,
    /// It was at least so long.
    length: u64,
    /// Where that command has left a later length, if it could.
    note: Option<OsString>,
}

impl Seen {
    /// A note that cannot be read may have said any. It is in this command's `--data`, which may have been moved.
    fn last_length(&self, setting: &Setting) -> u64 {
        let name = self.note.as_ref().and_then(|it| Path::new(it).file_name());
        let Some((name, data)) = name.zip(setting.data.as_ref()) else { return self.length };
        match fs::read_to_string(data.path.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => self.length,
            text => self.length.max(text.ok().and_then(|it| it.parse().ok()).unwrap_or(u64::MAX)),
        }
    }
}

/// The name and first length of this command's, and whether it is appended to.
pub fn own_file(setting: &Setting) -> Option<(&OsString, u64, bool)> {
    let ends = &setting.ends;
    let straight = ends.output_file.as_ref().map(|(name, length)| (name, *length, !ends.is_emptied));
    straight.or(ends.piped_file.as_ref().map(|it| (&it.name, it.length, it.appends)))
}

fn note_path(setting: &Setting) -> Option<PathBuf> {
    let key = key_of(setting.ends.piped_file.as_ref()?);
    Some(setting.data.as_ref()?.path.join(format!("output-length-{key:016x}")))
}

/// A filter such as `gzip` or `sort` may write only when its input ends, and by then the wardens have gone. So the command of a
/// job that has been stopped notes the length in `--data` itself. It can print nothing afterwards.
pub fn note_last_length(setting: &Setting) -> io::Result<()> {
    let Some((file, path)) = setting.ends.piped_file.as_ref().zip(note_path(setting)) else { return Ok(()) };
    let length = file.last_length()?;
    let mut note = File::create_new(path)?;
    note.write_all(length.to_string().as_bytes()).and_then(|()| note.sync_all())
}

#[derive(Clone, Serialize, Deserialize)]
struct Keeper {
    name: OsString,
    /// It had this line of the output, and at least this length.
    line: Vec<u8>,
    length: u64,
}

impl Keeper {
    /// One that is missing has been moved or packed.
    fn is_cut(&self) -> bool {
        fs::metadata(&self.name).is_ok_and(|it| it.len() < self.length)
            || lacks(&self.name, &self.line, 0).unwrap_or(false)
    }
}

impl Keepers {
    /// If the file that had this name has been given another in its folder, and has all that it was seen to: that name, and its length.
    pub fn renamed(&self, setting: &Setting, name: &OsStr) -> Option<(OsString, u64)> {
        let (_, birth) = self.birth.as_ref().filter(|it| it.0 == name)?;
        let others = fs::read_dir(Path::new(name).parent()?).ok()?.flatten().filter(|it| it.path() != name);
        let mut others = others.filter_map(|it| Some((it.path().into_os_string(), it.metadata().ok()?)));
        let (path, now) = others.find(|it| birth.may_be(birth_of(&it.1)))?;
        let is_kept = |it: &Keeper| it.name != name || !Keeper { name: path.clone(), ..it.clone() }.is_cut();
        let is_long = |it: &Seen| it.name != name || now.len() >= it.last_length(setting);
        (self.found.iter().all(is_kept) && self.seen.iter().all(is_long)).then_some((path, now.len()))
    }

    /// Those that have lost the output, and in which that of this command may go on.
    pub fn cut<'a>(&'a self, setting: &'a Setting) -> impl Iterator<Item = &'a OsStr> {
        let own = own_file(setting);
        // A file that is appended to may lack its last bytes after a power cut, since no filter syncs it.
        let is_emptied = |then: &&Seen| {
            own.is_some_and(|(name, length, appends)| {
                *name == then.name && length < then.last_length(setting) && (length == 0 || !appends)
            })
        };
        let emptied = self.seen.as_ref().filter(is_emptied);
        let may_go_on =
            move |it: &Keeper| own.map_or(setting.ends.is_indirect, |(name, ..)| *name == it.name);
        let found = self.found.iter().filter(move |it| may_go_on(it) && it.is_cut());
        emptied.into_iter().map(|it| &*it.name).chain(found.map(|it| &*it.name))
    }
}

/// One warden's search for them.
pub struct Search {
    /// Those of the job that is resumed.
    pub earlier: Keepers,
    /// If those are from a copy of `--data`, such as a backup: how many bytes had been shown when they were written.
    pub copied_at: Option<u64>,
    found: Vec<Keeper>,
    began: SystemTime,
    /// The first output that this warden has shown, and the offsets between which all of that lies.
    sample: Vec<u8>,
    shown: std::ops::Range<u64>,
    /// So much of the sample is in each file that was found.
    proved: usize,
    due: Instant,
}

impl Search {
    pub fn new() -> Self {
        let (earlier, found, sample, shown, proved) = Default::default();
        Self {
            earlier,
            copied_at: None,
            found,
            began: SystemTime::now(),
            sample,
            shown,
            proved,
            due: Instant::now(),
        }
    }

    pub fn note_output(&mut self, offset: u64, output: &[u8]) {
        if self.sample.is_empty() {
            self.shown.start = offset;
        }
        if offset == self.shown.start + self.sample.len() as u64 {
            self.sample.extend(output.iter().take(SAMPLE_BYTES - self.sample.len()));
        }
        self.shown.end = offset + output.len() as u64;
    }

    /// Whether another search could tell more.
    pub fn is_open(&self, setting: &Setting) -> bool {
        setting.ends.is_indirect && self.proved < self.sample.len()
    }

    /// What is known once so many bytes have been `shown`. It searches if that is due, or `is_last`.
    pub fn keepers(&mut self, setting: &Setting, shown: u64, is_last: bool) -> Keepers {
        let start = Instant::now();
        if self.is_open(setting) && (is_last || start >= self.due) {
            self.search(setting);
            self.due = start + start.elapsed() * REST_PER_COST;
        }
        let mut all = self.earlier.clone();
        if !self.sample.is_empty() && shown > self.shown.start {
            all.seen = self.seen(setting);
        }
        // A job that is refused must not take the new file for the one that has its output.
        all.birth = all.birth.or_else(|| {
            own_file(setting).and_then(|(name, ..)| Some((name.clone(), birth_of(&fs::metadata(name).ok()?))))
        });
        if !self.found.is_empty() {
            all.found = self.found.clone();
        }
        all
    }

    /// This machine may not see a head's file, or have an old one of that name.
    fn seen(&self, setting: &Setting) -> Option<Seen> {
        let (name, first, _) = own_file(setting)?;
        let now = fs::metadata(name).ok().filter(|it| self.is_recent(it)).map_or(0, |it| it.len());
        let has_some = setting.ends.piped_file.as_ref().is_none_or(|it| it.is_named);
        let length = now.max(first + u64::from(has_some));
        Some(Seen { name: name.clone(), length, note: note_path(setting).map(Into::into) })
    }

    fn is_recent(&self, file: &fs::Metadata) -> bool {
        file.modified().is_ok_and(|it| it + CLOCK_SLACK > self.began)
    }

    /// This command's file, if the job is resumed from a copy after so many bytes have been `shown`, and may have gone on in that file since.
    /// It may have so many `unconfirmed` bytes more than it was seen to, and what is said when a job is stopped.
    pub fn outgrown(&self, setting: &Setting, shown: u64, unconfirmed: u64) -> Option<OsString> {
        let (name, length, _) = own_file(setting).filter(|_| self.copied_at == Some(shown))?;
        let then = self.earlier.seen.as_ref().filter(|it| it.name == *name)?.last_length(setting);
        let (mut file, mut gain) = (File::open(name).ok()?, Vec::new());
        file.seek(SeekFrom::Start(then)).ok()?;
        file.take(length.saturating_sub(then).min(unconfirmed + STRETCH_BYTES))
            .read_to_end(&mut gain)
            .ok()?;
        let is_remark = |line: &[u8]| SPEAKERS.iter().any(|it| memmem::find(line, it.as_bytes()).is_some());
        let printed: usize = lines(&gain).filter(|it| !is_remark(it)).map(<[u8]>::len).sum();
        (printed as u64 > unconfirmed).then(|| name.clone())
    }

    /// The user does without what the earlier ones have lost.
    pub fn forgive(&mut self) {
        (self.earlier.seen, self.earlier.birth) = (None, None);
        self.earlier.found.retain(|it| !it.is_cut());
    }

    fn search(&mut self, setting: &Setting) {
        let mut files = match &setting.ends.piped_file {
            Some(file) => Vec::from_iter(fs::metadata(&file.name).map(|it| (PathBuf::from(&file.name), it))),
            None => {
                let submitted = setting.variable("SLURM_SUBMIT_DIR").map(PathBuf::from);
                let roots = std::env::current_dir().into_iter().chain(submitted);
                nearby::files(roots, setting.data.as_ref().map(|it| &*it.path))
            }
        };
        files.retain(|(_, it)| it.len() > 0 && self.is_recent(it));
        let start = Instant::now();
        let files = files.into_iter().take_while(|_| start.elapsed() < READING_PATIENCE);
        let counts: Vec<_>;
        (self.found, counts) = files.filter_map(|(path, it)| self.recognise(&path, it.len())).unzip();
        self.proved = counts.into_iter().min().unwrap_or(0);
    }

    /// Gives how much of the sample it has too. That lies near its start, or about as far from its end as has been shown.
    fn recognise(&self, path: &Path, length: u64) -> Option<(Keeper, usize)> {
        let mut file = File::open(path).ok()?;
        let late = length.saturating_sub(self.shown.end - self.shown.start + STRETCH_BYTES / 2);
        [late].into_iter().chain((late > 0).then_some(0)).find_map(|start| {
            let mut text = Vec::new();
            file.seek(SeekFrom::Start(start)).ok()?;
            (&mut file).take(STRETCH_BYTES).read_to_end(&mut text).ok()?;
            let (count, end) = find_lines(&self.sample, &text)?;
            let line = lines(&self.sample[..count]).max_by_key(|it| it.len())?.into();
            Some((Keeper { name: path.into(), line, length: start + end as u64 }, count))
        })
    }
}

fn lines(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split_inclusive(|&byte| byte == b'\n')
}

/// How much of `sample` is in `text`, and where that ends. Errors and labels may lie between its lines. All of it must be
/// there, unless the text ends first: a file server may have yet to get the rest.
fn find_lines(sample: &[u8], text: &[u8]) -> Option<(usize, usize)> {
    let (mut count, mut end) = (0, 0);
    for line in lines(sample) {
        match memmem::find(&text[end..], line) {
            Some(at) => (count, end) = (count + line.len(), end + at + line.len()),
            None if line.starts_with(&text[end..]) => break,
            None => return None,
        }
    }
    (count >= TELLING_BYTES || text == sample).then_some((count, end))
}

/// Whether a file has these bytes nowhere from `start` on.
pub fn lacks(name: &OsStr, line: &[u8], start: u64) -> io::Result<bool> {
    let (mut file, mut bytes) = (File::open(name)?, Vec::new());
    file.seek(SeekFrom::Start(start))?;
    while (&mut file).take(STRETCH_BYTES).read_to_end(&mut bytes)? > 0 {
        if memmem::find(&bytes, line).is_some() {
            return Ok(false);
        }
        bytes.drain(..bytes.len().saturating_sub(line.len()));
    }
    Ok(true)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_may_have_other_lines_or_be_behind_but_not_differ() {
        let count =
            |text: &str| find_lines(b"the solver, version 2\nshot 7\n", text.as_bytes()).map(|it| it.0);
        assert_eq!(count("queued\n0: the solver, version 2\nwarning\n0: shot 7\n"), Some(29));
        assert_eq!(count("the solver, version 2\nsh"), Some(22));
        assert_eq!(count("the solver, version 2\nshot 8\n"), None);
    }
}
