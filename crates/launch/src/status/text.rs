//! A picture in words.

use super::picture::{NodePicture, Picture, Restarts, State, WorkerPicture};
use crate::units::{show_count, show_size, show_time};
use std::fmt;

/// Lines about workers in one message. It counts the rest.
const MAX_LINES: usize = 20;
/// Workers that one of those lines names.
const MAX_NAMES: usize = 4;

impl NodePicture {
    /// Its state in a word. A member that does not answer is not yet down, but is not well.
    pub fn health(&self) -> &'static str {
        match self.state {
            State::Up if self.responding => "up",
            State::Up => "silent",
            State::Joining => "joining",
            State::Down => "down",
        }
    }
}

impl fmt::Display for Restarts {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} restarts, ", self.restarts)?;
        let Some(age) = self.checkpoint_age_s.map(show_time) else { return write!(f, "no checkpoint yet") };
        let (pause, sent) =
            (show_time(self.checkpoint_pause_s), show_size(self.checkpoint_sent_bytes as f64));
        write!(f, "checkpoint {age} old (paused {pause}, sent {sent})")
    }
}

impl Picture {
    /// The job's name, age and health, in one line.
    pub fn headline(&self) -> String {
        let up = self.nodes.iter().filter(|node| node.state == State::Up).count();
        let copies = match (self.under_replicated, &self.restart) {
            _ if self.epoch.is_none() => "still forming".into(),
            (_, Some(restarts)) => restarts.to_string(),
            (0, _) => "every copy in place".into(),
            (shards, _) => format!("{shards} shards lack a copy"),
        };
        let (age, workers) = (show_time(self.elapsed_s), self.activity.len());
        format!(
            "{}: running for {age}, {up} of {} nodes up, {workers} workers, {copies}",
            self.name,
            self.nodes.len()
        )
    }

    /// Who holds and who waits for what. Workers that do the same share a line, and holders come first.
    pub fn who_waits(&self) -> Vec<String> {
        let mut workers: Vec<_> =
            self.activity.iter().filter(|one| one.waits.is_some() || !one.holds.is_empty()).collect();
        workers.sort_by_key(|worker| (worker.holds.is_empty(), &worker.holds, &worker.waits));
        let groups = workers.chunk_by(|a, b| (&a.holds, &a.waits) == (&b.holds, &b.waits));
        let mut lines: Vec<_> = groups.clone().take(MAX_LINES).map(describe).collect();
        match groups.skip(MAX_LINES).flatten().count() {
            0 => {}
            rest => lines.push(format!("and {rest} more, which `lockclock status --json` lists")),
        }
        lines
    }

    /// The message for a job that is stuck.
    pub fn deadlock(&self) -> String {
        format!(
            "deadlock: every worker is blocked for good, so the job is stopped\n  {}",
            self.who_waits().join("\n  ")
        )
    }
}

fn describe(group: &[&WorkerPicture]) -> String {
    let first = group[0];
    let mut who = group.iter().take(MAX_NAMES).map(|worker| &*worker.name).collect::<Vec<_>>().join(", ");
    if group.len() > MAX_NAMES {
        who += &format!(" and {} more", group.len() - MAX_NAMES);
    }
    let verb = if group.len() == 1 { "waits" } else { "wait" };
    let longest = show_time(group.iter().map(|worker| worker.waited_s).fold(0.0, f64::max));
    let holds = (!first.holds.is_empty()).then(|| format!("holds {}", first.holds.join(", ")));
    let waits = first.waits.as_ref().map(|what| format!("{verb} {what} ({longest})"));
    format!("{who} {}", holds.into_iter().chain(waits).collect::<Vec<_>>().join(" and "))
}

impl fmt::Display for Picture {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let width = self.nodes.iter().map(|node| node.host.len()).fold("HOST".len(), usize::max);
        writeln!(out, "{}\n", self.headline())?;
        writeln!(out, "NODE  {:width$}  STATE         PID  WORKERS  SECTIONS     MEMORY", "HOST")?;
        for node in &self.nodes {
            let pid = node.pid.map_or("-".into(), |pid| pid.to_string());
            let (sections, memory) =
                (show_count(node.sections as f64), show_size(node.resident_bytes as f64));
            let (slot, host, health, workers) = (node.slot, &node.host, node.health(), node.workers.len());
            writeln!(
                out,
                "{slot:4}  {host:width$}  {health:8} {pid:>8}  {workers:7}  {sections:>8}  {memory:>9}"
            )?;
        }
        let failures = self
            .failures
            .iter()
            .map(|failure| format!("after {}: {}", show_time(failure.at_s), failure.what));
        for lines in [self.who_waits(), failures.collect()].iter().filter(|lines| !lines.is_empty()) {
            writeln!(out, "\n{}", lines.join("\n"))?;
        }
        Ok(())
    }
}
