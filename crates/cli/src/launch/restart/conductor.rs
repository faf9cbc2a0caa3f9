//! The first member's part: it starts an incarnation, takes its checkpoints, and shows the output that they make final.
//!
//! Why it is safe. A checkpoint is committed only when each share is with all its keepers, and its output is shown only
//! when every member has taken the commit. No later incarnation can then begin earlier. The program's end is a
//! checkpoint too, so what it printed last is not lost with the conductor.

use super::notes::{Cost, Manifest, Note, Order, Report};
use super::state::{Over, Term};
use super::warden::Streams;
use crate::terminal::say;
use crate::units::show_time;
use lockclock_protocol::job::Ending;
use lockclock_protocol::restart::{Census, CheckpointId, deal_pages, is_consistent};
use std::collections::BTreeSet;
use std::time::{Duration, Instant, SystemTime};
use tracing::info;

/// By default the job runs this many times as long as its last checkpoint took, and at least so long.
const RUN_PER_COST: u32 = 33;
const MIN_INTERVAL: Duration = Duration::from_secs(5);
/// How long the job is kept waiting for its last worker to stand still.
const PAUSE_PATIENCE: Duration = Duration::from_secs(1);
/// Output that is held back beyond this calls for a checkpoint as soon as the least interval has passed.
const MAX_HELD_OUTPUT: usize = 64 << 20;

const TERMINATED: i32 = 128 + signal_hook::consts::SIGTERM;

/// Conducts one incarnation, until it or the job is over.
pub fn conduct(term: &Term) -> Result<(), Over> {
    let (incarnation, warden) = (&term.incarnation, &term.warden);
    let is_resuming = warden.setting.data.as_ref().is_some_and(|data| data.resume);
    let cause = match &Vec::from_iter(incarnation.silent.iter().map(|&peer| term.host(peer)))[..] {
        [] if incarnation.cause.is_empty() && is_resuming => "the job was stopped".into(),
        [] if incarnation.cause.is_empty() => "a machine was silent for too long".into(),
        [] => incarnation.cause.clone(),
        [host] => format!("{host} was lost"),
        hosts => format!("{} were lost", hosts.join(", ")),
    };
    let stop = |what: String| match incarnation.number {
        0 => term.stop(what),
        _ => term.stop(format!("{cause}, and the job cannot go back to its checkpoint: {what}")),
    };
    incarnation.obstacle.clone().map_or(Ok(()), |what| Err(stop(what)))?;
    ask(term, Order::Recover)?.map_err(stop)?;
    let manifest = term.wait(|state| Some(state.heritage.as_ref()?.manifest.clone()))?;
    if incarnation.number > 0 {
        announce(term, &cause, &manifest)?;
    }
    let mut conductor = Conductor { term, manifest, attempts: 0, warnings: BTreeSet::new() };
    conductor.show()?;
    for order in [Order::Launch, Order::Revive, Order::Go] {
        let Err(what) = ask(term, order)? else { continue };
        let ending = term.with(|state| state.run.nodes.ending.clone())?;
        let reason = ending.map(|it| it.reason.unwrap_or("a worker could not be brought back".into()));
        return Err(stop(reason.unwrap_or(what)));
    }
    let every = warden.setting.checkpoints.and_then(|it| it.every);
    let mut interval = every.unwrap_or(MIN_INTERVAL);
    loop {
        let start = Instant::now();
        let ending = term.wait_for(interval, |state| {
            let is_urgent = state.run.output.len() > MAX_HELD_OUTPUT && start.elapsed() > MIN_INTERVAL;
            state
                .run
                .nodes
                .ending
                .clone()
                .map(Some)
                .or((is_urgent || state.run.is_adjourning).then_some(None))
        })?;
        match ending.flatten() {
            // The signal has reached the workers too, as Slurm's does. What they have done since the checkpoint is void.
            Some(Ending { status: TERMINATED, reason: Some(_) }) if warden.folder.is_some() => {
                return conductor.adjourn();
            }
            Some(ending) => return conductor.finish(ending),
            None => {}
        }
        let is_last = term.with(|state| state.run.is_adjourning)?;
        let cost = conductor.attempt()?;
        if is_last {
            return conductor.adjourn();
        }
        interval = every.unwrap_or(MIN_INTERVAL.max(cost * RUN_PER_COST));
    }
}

fn announce(term: &Term, cause: &str, manifest: &Manifest) -> Result<(), Over> {
    let since = |taken: SystemTime| show_time(taken.elapsed().unwrap_or_default().as_secs_f64());
    let whither = match manifest.cost.taken {
        Some(taken) => format!("checkpoint {}, of {} ago", manifest.cost.count, since(taken)),
        None => format!("the start, {} ago", show_time(term.warden.now().as_secs_f64())),
    };
    let (number, machines) = (term.incarnation.number, term.incarnation.members.len());
    say(format_args!("restart {number}: {cause}; going back to {whither}, on {machines} machines"));
    let unshown = (manifest.output_offset + manifest.output.len() as u64)
        .saturating_sub(term.with(|state| state.agreement.shown())?);
    if unshown > 0
        && (term.warden.folder.is_some()
            || term.warden.streams == Streams::Own && !term.incarnation.silent.is_empty())
    {
        say(format_args!("a lost machine may have shown the next {unshown} bytes of output already"));
    }
    Ok(())
}

/// Gives every member an order, and gives their reports in order, or what was in the way.
fn ask(term: &Term, order: Order) -> Result<Result<Vec<Report>, String>, Over> {
    term.broadcast(|| Note::Order(order.clone()))?;
    let count = term.incarnation.members.len();
    let reports = term
        .wait(|state| (state.run.reports.len() == count).then(|| std::mem::take(&mut state.run.reports)))?;
    Ok(reports.into_values().map(|mut report| report.obstacle.take().map_or(Ok(report), Err)).collect())
}

struct Conductor<'a> {
    term: &'a Term,
    /// Of the last whole checkpoint.
    manifest: Manifest,
    attempts: u32,
    warnings: BTreeSet<String>,
}

impl Conductor<'_> {
    /// Shows the last checkpoint's output, and ends the job if that was the program's end.
    fn show(&mut self) -> Result<(), Over> {
        let output = std::mem::take(&mut self.manifest.output);
        self.term.show(self.manifest.output_offset, &output)?;
        self.manifest.output_offset += output.len() as u64;
        let Some(ending) = self.manifest.ending.clone() else { return Ok(()) };
        self.term.with(|state| state.agreement.end(ending)).and(Err(Over))
    }

    fn next_id(&mut self) -> CheckpointId {
        self.attempts += 1;
        CheckpointId { incarnation: self.term.incarnation.number, attempt: self.attempts }
    }

    /// Makes a checkpoint the last, with the first `output` bytes of what is held back.
    fn commit(&mut self, manifest: Manifest, output: usize) -> Result<(), Over> {
        let output = self.term.with(|state| state.run.output.drain(..output).collect::<Vec<_>>())?.into();
        self.manifest = Manifest { output, output_offset: self.manifest.output_offset, ..manifest };
        ask(self.term, Order::Commit(Box::new(self.manifest.clone())))?
            .map_err(|what| self.term.stop(what))?;
        self.show()
    }

    fn adjourn(&self) -> Result<(), Over> {
        let count = self.manifest.cost.count;
        let reason =
            Some(format!("stopped at checkpoint {count}; run the same command with --resume to go on"));
        self.term.with(|state| state.agreement.end(Ending { status: TERMINATED, reason }))
    }

    fn finish(&mut self, ending: Ending) -> Result<(), Over> {
        let _ = ask(self.term, Order::Finish)?;
        let id = self.next_id();
        let manifest = Manifest { id, ending: Some(ending), cost: self.manifest.cost, ..Manifest::default() };
        self.commit(manifest, self.term.with(|state| state.run.output.len())?)
    }

    /// Tries to take a checkpoint, and gives the time that this has cost the job.
    fn attempt(&mut self) -> Result<Duration, Over> {
        let start = Instant::now();
        let cut = self.cut()?;
        let _ = ask(self.term, Order::Go)?;
        let pause = start.elapsed();
        match cut {
            Ok((manifest, output)) => {
                let reports = ask(self.term, Order::Store)?.map_err(|what| self.term.stop(what))?;
                let sum = |bytes: fn(&Report) -> u64| reports.iter().map(bytes).sum();
                let (bytes_sent, bytes_kept) = (sum(|it| it.bytes_sent), sum(|it| it.bytes_kept));
                let cost = Cost {
                    count: self.manifest.cost.count + 1,
                    pause,
                    bytes_sent,
                    bytes_kept,
                    ..manifest.cost
                };
                self.commit(Manifest { cost, ..manifest }, output)?;
                info!(count = cost.count, ?pause, whole = ?start.elapsed(), bytes_sent, bytes_kept, "took a checkpoint");
            }
            Err(what) => {
                let has_ended = self.term.with(|state| state.run.nodes.ending.is_some())?;
                if !has_ended && self.warnings.insert(what.clone()) {
                    say(format_args!("a checkpoint is put off, since {what}"));
                }
            }
        }
        // Sending goes on beside the program, but takes some of its processors and its network.
        Ok(pause + (start.elapsed() - pause) / 4)
    }

    /// Stops the workers, and has each member read its share. Gives the manifest, and how much output it covers.
    fn cut(&mut self) -> Result<Result<(Manifest, usize), String>, Over> {
        let roster = match self.pause()? {
            Ok(census) => census.roster,
            Err(what) => return Ok(Err(what)),
        };
        let (id, taken) = (self.next_id(), Some(SystemTime::now()));
        let reports = match ask(self.term, Order::Prepare(id))? {
            Ok(reports) => reports,
            Err(what) => return Ok(Err(what)),
        };
        let (output, input_read) = (self.term.with(|state| state.run.output.len())?, reports[0].input_read);
        let (claims, files): (Vec<_>, Vec<_>) = reports.into_iter().map(|it| (it.claim, it.files)).unzip();
        let (files, cost) = (files.into_iter().flatten().collect(), Cost { taken, ..Cost::default() });
        let share_count = claims.len();
        let manifest = Manifest { id, share_count, roster, input_read, files, cost, ..Manifest::default() };
        Ok(ask(self.term, Order::Save(deal_pages(&claims)))?.map(|_| (manifest, output)))
    }

    fn pause(&self) -> Result<Result<Census, String>, Over> {
        let (start, mut earlier) = (Instant::now(), Census::default());
        while start.elapsed() < PAUSE_PATIENCE {
            let later = match ask(self.term, Order::Pause)? {
                Ok(reports) => reports.into_iter().map(|it| it.census).fold(Census::default(), Census::join),
                Err(what) => return Ok(Err(what)),
            };
            if is_consistent(&earlier, &later) {
                return Ok(Ok(later));
            }
            earlier = later;
        }
        let who =
            earlier.straggler().map_or("the workers".into(), |it| self.term.warden.setting.job.name_of(it));
        Ok(Err(format!("{who} did not stand still in time")))
    }
}
