//! What is left of a job: the JSON of `--report`, a few lines on where time and bytes went, the profile and the trace.

use super::cluster::{Role, step_of};
use super::event::Interrupted;
use super::profile::{Gatherer, Table};
use super::setting::Setting;
use super::trace::{Group, Trace};
use crate::options::RunOptions;
use crate::status::picture::Picture;
use crate::terminal::say;
use crate::units::{show_count, show_size, show_time};
use anyhow::Context;
use lockclock_node::profile::Update;
use lockclock_node::trace::Sample;
use lockclock_protocol::job::Ending;
use serde::{Deserialize, Serialize};
use signal_hook::consts::{SIGINT, SIGTERM};
use std::fs::{self, File};
use std::io::{self, Read, Seek, Write};
use std::os::fd::BorrowedFd;
use std::path::PathBuf;
use std::sync::Mutex;

/// The share of the workers' time above which one lock is said to dominate.
const DOMINANT_LOCK: f64 = 0.25;
/// Shares below this are not worth a word.
const NEGLIGIBLE: f64 = 0.01;

/// What the user has asked to be told at exit, and what has been gathered for it. Any thread may add to that.
pub struct Report {
    setting: Setting,
    file: Option<ReportFile>,
    summary: bool,
    profile: Gatherer,
    trace: Trace,
    /// The latest picture, as JSON, for a job that leaves no last one.
    picture: Mutex<Option<String>>,
}

/// What a report hears while the job runs.
#[derive(Serialize, Deserialize)]
pub enum Progress {
    Profile(Box<Update>),
    Sample(Group, Box<Sample>),
    /// As JSON.
    Picture(String),
}

/// How a launcher's part in a job has ended.
pub struct Outcome {
    pub ending: Ending,
    /// The last that was taken here.
    pub picture: Option<Picture>,
    /// Whether only this machine's part is over, and the ending is not the job's.
    pub has_left: bool,
}

impl Outcome {
    pub fn interrupted(signal: Interrupted) -> Self {
        Self { ending: Ending { status: signal.status(), reason: None }, picture: None, has_left: false }
    }
}

#[derive(Serialize)]
struct Contents<'a> {
    exit_status: i32,
    reason: &'a Option<String>,
    #[serde(flatten)]
    picture: Option<&'a Picture>,
    profile: Option<Table>,
}

/// The file of `--report`. It is emptied at the start, so that it never holds an earlier job's report.
#[derive(Clone)]
pub struct ReportFile {
    path: PathBuf,
    /// Whether each machine's command writes it, perhaps on a file system that they share. Any of them may be the last one left.
    is_shared: bool,
    /// The command's own stream that leads to the same file, as with `/dev/stderr`. The report then follows what that has.
    stream: Option<BorrowedFd<'static>>,
}

impl ReportFile {
    /// Checks now, and not after hours, that the file can be written.
    pub fn prepare(options: &RunOptions) -> anyhow::Result<Option<Self>> {
        let step = step_of(options);
        let Some(path) = options.report.clone().filter(|_| step.as_ref().is_none_or(|it| it.is_first_task))
        else {
            return Ok(None);
        };
        anyhow::ensure!(!path.is_dir(), "--report takes a file, and {} is a directory", path.display());
        // A pipe or a device has no old contents, and closing it now would end its reader's input.
        let place = |status: rustix::fs::Stat| (status.st_dev, status.st_ino);
        let file = rustix::fs::stat(&path).ok().filter(|_| path.is_file()).map(place);
        let leads_there =
            |stream: &BorrowedFd| rustix::fs::fstat(stream).is_ok_and(|it| Some(place(it)) == file);
        let stream = [rustix::stdio::stdout(), rustix::stdio::stderr()].into_iter().find(leads_there);
        let is_plain = stream.is_none() && (path.is_file() || !path.exists());
        let is_first = step.as_ref().is_none_or(|it| it.machine == 0);
        match is_plain.then(|| File::create(&path)) {
            // Only a step's first machine need have the folder.
            Some(Err(_)) if !is_first => return Ok(None),
            Some(Err(error)) => {
                return Err(error).with_context(|| format!("cannot write the report {}", path.display()));
            }
            _ => {}
        }
        let is_apart = step.is_some() || options.host_index.is_some();
        Ok((is_plain || is_first).then_some(Self { path, is_shared: is_plain && is_apart, stream }))
    }

    pub fn write(&self, outcome: &Outcome, profile: Option<Table>) -> anyhow::Result<()> {
        let Outcome { ending, picture, has_left } = outcome;
        // A task that has left exits with 0 for the sake of `srun`, and knows nothing of the job's end.
        let is_aside = *has_left && self.is_shared;
        let exit_status = if is_aside && ending.status == 0 { Ending::FAILED } else { ending.status };
        let picture = picture.as_ref().filter(|_| !is_aside);
        let json =
            serde_json::to_string(&Contents { exit_status, reason: &ending.reason, picture, profile })?
                + "\n";
        let written = match self.stream {
            Some(stream) => {
                stream.try_clone_to_owned().and_then(|it| File::from(it).write_all(json.as_bytes()))
            }
            None if self.is_shared => {
                self.improve(&json, picture.map_or(0, |it| it.nodes_reporting as u64), is_aside)
            }
            None => fs::write(&self.path, json),
        };
        written.with_context(|| format!("cannot write the report {}", self.path.display()))
    }

    /// Replaces another task's report, unless that knows of more nodes, or this one's writer has stepped aside.
    fn improve(&self, json: &str, nodes: u64, is_aside: bool) -> io::Result<()> {
        let mut file =
            File::options().read(true).write(true).create(true).truncate(false).open(&self.path)?;
        // Some cluster file systems have no locks. Tasks that end at once may then overwrite a better report.
        let _ = file.lock();
        let mut present = Vec::new();
        file.read_to_end(&mut present)?;
        let present = serde_json::from_slice::<serde_json::Value>(&present);
        if present.is_ok_and(|it| is_aside || it["nodes_reporting"].as_u64().is_some_and(|it| it > nodes)) {
            return Ok(());
        }
        file.set_len(0)?;
        file.rewind()?;
        file.write_all(json.as_bytes())
    }
}

impl Report {
    pub fn prepare(
        options: &RunOptions,
        setting: &Setting,
        file: Option<ReportFile>,
    ) -> anyhow::Result<Self> {
        let (profile, picture) = (Gatherer::new(), Mutex::default());
        let trace =
            options.trace.as_ref().map(|path| Trace::create(path, setting)).transpose()?.unwrap_or_default();
        // A step's tasks share their terminal, and the first has the whole job's figures.
        let is_silent = matches!(&setting.cluster.role, Role::Task(step) if step.machine != 0);
        let summary = options.wants_summary() && !is_silent;
        Ok(Self { setting: setting.clone(), file, summary, profile, trace, picture })
    }

    /// One that tells nothing, for a command that takes over another's job.
    pub fn silent(setting: &Setting) -> Self {
        let (profile, trace, picture) = (Gatherer::new(), Trace::default(), Mutex::default());
        Self { setting: setting.clone(), file: None, summary: false, profile, trace, picture }
    }

    pub fn trace(&self) -> &Trace {
        &self.trace
    }

    pub fn hear(&self, progress: Progress) {
        match progress {
            Progress::Profile(update) => self.profile.hear(*update),
            Progress::Sample(group, sample) => self.trace.add(group, &sample),
            Progress::Picture(json) => *self.picture.lock().expect("a panic aborts") = Some(json),
        }
    }

    pub fn deliver(&self, outcome: Outcome) -> anyhow::Result<()> {
        let Outcome { ending, picture: last, has_left } = outcome;
        self.trace.finish();
        let latest = self.picture.lock().expect("a panic aborts").take();
        let picture = last.or_else(|| serde_json::from_str(&latest?).ok());
        let profile = self.profile.finish(&self.setting);
        let was_interrupted = [SIGINT, SIGTERM].map(|it| Interrupted(it).status()).contains(&ending.status);
        if let Some(picture) = &picture
            && self.summary
            && (ending.status == 0 || was_interrupted)
            && picture.wire_bytes > 0
        {
            summary(picture).iter().for_each(say);
            if profile.is_none() {
                say("--profile shows which lines of the program the time goes to");
            }
        }
        profile.iter().for_each(say);
        let outcome = Outcome { ending, picture, has_left };
        self.file.as_ref().map_or(Ok(()), |file| file.write(&outcome, profile))
    }
}

/// The parts that matter, largest first, as in `acquire 40%, barrier 12%`.
fn shares<'a>(parts: impl Iterator<Item = (&'a str, f64)>, whole: f64) -> String {
    let mut parts: Vec<_> = parts.filter(|(_, part)| part / whole >= NEGLIGIBLE).collect();
    parts.sort_by(|a, b| b.1.total_cmp(&a.1));
    parts
        .iter()
        .map(|(name, part)| format!("{name} {:.0}%", 100.0 * part / whole))
        .collect::<Vec<_>>()
        .join(", ")
}

fn summary(picture: &Picture) -> Vec<String> {
    let Picture { elapsed_s, worker_s, .. } = *picture;
    let (sections, wire_bytes) = (picture.sections as f64, picture.wire_bytes as f64);
    let waits = picture.waits.iter().map(|(kind, waits)| (kind.as_str(), waits.total_s));
    let computing = worker_s - waits.clone().map(|(_, seconds)| seconds).sum::<f64>();
    let purposes = picture.bytes_by_purpose.iter().map(|(name, &bytes)| (name.as_str(), bytes as f64));
    let (count, rate) = (show_count(sections), show_count(sections / elapsed_s));
    let mut lines = vec![
        format!("{count} sections in {} ({rate}/s) on {} nodes", show_time(elapsed_s), picture.nodes.len()),
        format!("workers' time: {}", shares(waits.chain([("running", computing)]), worker_s)),
        format!("{} on the wire: {}", show_size(wire_bytes), shares(purposes, wire_bytes)),
    ];
    if let Some(lock) = picture.busiest_locks.first().filter(|lock| lock.waited_s > DOMINANT_LOCK * worker_s)
    {
        let (share, name) = (100.0 * lock.waited_s / worker_s, &lock.name);
        let line = lock.taken_at.as_ref().map_or(String::new(), |line| format!(" ({line})"));
        lines.push(format!("{share:.0}% of the workers' time went in waiting for lock {name}{line}"));
    }
    lines
}
