//! What is left of a job: the JSON of `--report`, and a few lines on where time and bytes went.

use super::cluster::Role;
use super::setting::Setting;
use crate::options::RunOptions;
use crate::status::picture::Picture;
use crate::terminal::say;
use crate::units::{show_count, show_size, show_time};
use anyhow::Context;
use lockclock_protocol::job::Ending;
use rustix::fs::{Access, access};
use serde::Serialize;
use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};

/// The share of the workers' time above which one lock is said to dominate.
const DOMINANT_LOCK: f64 = 0.25;
/// The same for all unlocks together.
const DOMINANT_UNLOCKS: f64 = 0.25;
/// The share of the bytes above which pages are said to dominate.
const DOMINANT_PAGES: f64 = 0.3;
/// Shares below this are not worth a word.
const NEGLIGIBLE: f64 = 0.01;

/// What the user has asked to be told at exit.
pub struct Report {
    file: Option<PathBuf>,
    summary: bool,
    saving: Saving,
}

/// Whether the job's unlocks wait for their saves.
#[derive(Clone, Copy, PartialEq)]
enum Saving {
    /// They must, since the job outlives its workers.
    Needed,
    Awaited,
    Ahead,
}

#[derive(Serialize)]
struct Contents<'a> {
    exit_status: i32,
    reason: &'a Option<String>,
    #[serde(flatten)]
    picture: &'a Picture,
}

impl Report {
    /// Checks now, and not after hours, that the file can be written.
    pub fn prepare(options: &RunOptions, setting: &Setting) -> anyhow::Result<Self> {
        let saving = match &setting.job {
            job if job.run_ahead => Saving::Ahead,
            job if job.outlives_workers(options.data.is_some()) => Saving::Needed,
            _ => Saving::Awaited,
        };
        // A step's tasks share their files and their terminal, and the first has the whole job's figures.
        if matches!(&setting.cluster.role, Role::Task(step) if step.machine != 0) {
            return Ok(Self { file: None, summary: false, saving });
        }
        if let Some(file) = &options.report {
            anyhow::ensure!(!file.is_dir(), "--report takes a file, and {} is a directory", file.display());
            let directory = file.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new("."));
            let checked = access(if file.exists() { file } else { directory }, Access::WRITE_OK);
            checked.with_context(|| format!("cannot write the report {}", file.display()))?;
        }
        let summary = options.summary || (!options.quiet && io::stderr().is_terminal());
        Ok(Self { file: options.report.clone(), summary, saving })
    }

    pub fn deliver(self, ending: &Ending, picture: Picture) -> anyhow::Result<()> {
        if self.summary && picture.wire_bytes > 0 && ending.status == 0 {
            summary(&picture, self.saving).iter().for_each(say);
        }
        let Some(file) = self.file else { return Ok(()) };
        let contents = Contents { exit_status: ending.status, reason: &ending.reason, picture: &picture };
        let json = serde_json::to_string(&contents)? + "\n";
        std::fs::write(&file, json).with_context(|| format!("cannot write the report {}", file.display()))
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

fn summary(picture: &Picture, saving: Saving) -> Vec<String> {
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
    lines.extend(advice(picture, saving));
    lines
}

/// The likely remedy, if one cause dominates.
fn advice(picture: &Picture, saving: Saving) -> Option<String> {
    let hottest = picture.busiest_locks.first();
    if let Some(lock) = hottest.filter(|lock| lock.waited_s > DOMINANT_LOCK * picture.worker_s) {
        let (share, name) = (100.0 * lock.waited_s / picture.worker_s, &lock.name);
        let line = lock.taken_at.as_ref().map_or(String::new(), |line| format!(" ({line})"));
        return Some(format!(
            "{share:.0}% of the workers' time went in waiting for lock {name}{line}: \
             split its data over several locks, or gather changes privately and take it less often"
        ));
    }
    let unlocking = picture.waits.get("unlock").map_or(0.0, |waits| waits.total_s) / picture.worker_s;
    if unlocking > DOMINANT_UNLOCKS && saving != Saving::Ahead {
        let flag = if saving == Saving::Awaited { "use --run-ahead, which does not wait, or " } else { "" };
        return Some(format!(
            "{:.0}% of the workers' time went in waiting for unlocks to be saved: {flag}run several threads to a \
             core, so that some compute while others wait",
            100.0 * unlocking
        ));
    }
    // Most writes were made under locks and written back, yet far more was fetched than was ever changed.
    let count = |name: &str| picture.counters.get(name).copied().unwrap_or(0);
    let fetched = picture.bytes_by_purpose.get("fetches").copied().unwrap_or(0);
    let crowded = count("folded_bytes") > count("published_bytes")
        && fetched > 2 * picture.changed_bytes
        && fetched as f64 > DOMINANT_PAGES * picture.wire_bytes as f64;
    crowded.then(|| {
        "many bytes went in fetching other locks' changes after barriers, as happens when many locks share \
         a page: give each lock's data pages of its own, or use fewer barriers"
            .into()
    })
}
