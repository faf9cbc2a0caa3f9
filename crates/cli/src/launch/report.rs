//! What is left of a job: the JSON of `--report`, a few lines on where time and bytes went, the profile and the trace.

use super::cluster::Role;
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
use rustix::fs::{Access, access};
use serde::{Deserialize, Serialize};
use signal_hook::consts::{SIGINT, SIGTERM};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

/// The share of the workers' time above which one lock is said to dominate.
const DOMINANT_LOCK: f64 = 0.25;
/// Shares below this are not worth a word.
const NEGLIGIBLE: f64 = 0.01;

/// What the user has asked to be told at exit, and what has been gathered for it. Any thread may add to that.
pub struct Report {
    setting: Setting,
    file: Option<PathBuf>,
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

#[derive(Serialize)]
struct Contents<'a> {
    exit_status: i32,
    reason: &'a Option<String>,
    #[serde(flatten)]
    picture: &'a Picture,
    profile: Option<Table>,
}

impl Report {
    /// Checks now, and not after hours, that the file can be written.
    pub fn prepare(options: &RunOptions, setting: &Setting) -> anyhow::Result<Self> {
        let (profile, picture) = (Gatherer::new(), Mutex::default());
        let trace =
            options.trace.as_ref().map(|path| Trace::create(path, setting)).transpose()?.unwrap_or_default();
        let silent = Self { setting: setting.clone(), file: None, summary: false, profile, trace, picture };
        // A step's tasks share their files and their terminal, and the first has the whole job's figures.
        if matches!(&setting.cluster.role, Role::Task(step) if step.machine != 0) {
            return Ok(silent);
        }
        if let Some(file) = &options.report {
            anyhow::ensure!(!file.is_dir(), "--report takes a file, and {} is a directory", file.display());
            let directory = file.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new("."));
            let checked = access(if file.exists() { file } else { directory }, Access::WRITE_OK);
            checked.with_context(|| format!("cannot write the report {}", file.display()))?;
        }
        Ok(Self { file: options.report.clone(), summary: options.wants_summary(), ..silent })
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

    pub fn deliver(&self, ending: &Ending, last: Option<Picture>) -> anyhow::Result<()> {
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
        let (Some(file), Some(picture)) = (&self.file, &picture) else { return Ok(()) };
        let contents = Contents { exit_status: ending.status, reason: &ending.reason, picture, profile };
        let json = serde_json::to_string(&contents)? + "\n";
        std::fs::write(file, json).with_context(|| format!("cannot write the report {}", file.display()))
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
