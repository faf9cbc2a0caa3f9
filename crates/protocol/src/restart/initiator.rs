//! The first member's part: it starts an incarnation, takes its checkpoints, and shows the output that they make final.
//!
//! Why it is safe. A checkpoint is committed only when each share is with all its holders, and its manifest with every
//! member. Its output is shown only when every member has taken the commit, so no later incarnation can begin earlier.
//! The program's end is a checkpoint too, so what it printed last is not lost with the initiator.
//!
//! With `--data`, nothing is committed before the files that it stands for are synced, and only the program's good end
//! takes the place of the last checkpoint. The job says that it can be resumed only when no more can be added to the undo log.
//! Once SIGTERM has come, output that others would relay stays in the manifest, since the signal may have ended them.
//! So does an unfinished line, at any time, if they would keep that to themselves.

mod best_effort;
mod draft;
mod exposure;
mod haste;
mod holdings;
mod opening;
mod output;
mod patience;
mod regroup;
mod room;
mod salvage;

use super::cut::{heaviest_load, is_consistent};
use super::interruption::{IS_TOO_SLOW, is_cancellation};
use super::placement::{Layout, place};
use super::rounds::Rounds;
use super::succession::NO_CHECKPOINT;
use super::{Census, CheckpointId, Cost, Driver, Entry, Manifest, Note, Order, Over, Remark, Report, State};
use super::{
    Failure, HAS_ENDED, HAS_SEEN_SIGTERM, IS_TOO_LARGE, Lengths, Peer, Place, Record, Termination, Was,
};
use crate::job::{Ending, Mode};
use lockclock_memory::PAGE_SIZE;
use patience::{PAUSE_PATIENCE, Patience};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tracing::{debug, info};

/// By default the job runs this many times as long as its last checkpoint took, and at least so long.
const RUN_PER_COST: u32 = 33;
const MIN_INTERVAL: Duration = Duration::from_secs(5);
/// One checkpoint may have waited for a reader or a paused machine. So beyond what the job's size explains, an interval is at most
/// this many times the last.
const MAX_GROWTH: u32 = 3;
/// The first has all that the program has set up, so it says little about the cost of the next, which comes sooner.
const RUN_PER_FIRST_COST: u32 = 8;
/// The first one's cost is guessed from the fullest machine's memory, at this many bytes a second. It begins by this time
/// at the latest.
const GUESSED_RATE: f64 = 200e6;
const MAX_FIRST_INTERVAL: Duration = Duration::from_secs(50);
/// With its rounds and its second copies, and on the slowest machine, it takes about so many times that.
const WHOLE_PER_GUESS: u32 = 8;
/// Each is begun early enough to be whole when the last is this old, unless the job would then run less than so many times as long as it pauses.
const MOST_AT_RISK: Duration = Duration::from_secs(60);
const LEAST_RUN_PER_PAUSE: u32 = 16;
/// How long a job that resumes waits for the earlier one's standard input before it says so.
const INPUT_REMARK: Duration = Duration::from_secs(8);
/// How much sooner than any warden a worker may get a SIGTERM that is for every process.
const SIGNALLING_TIME: Duration = Duration::from_secs(2);
/// A long line is let out in pieces of this size. Slurm passes it on in pieces of a size that divides this, so it keeps no rest.
const LINE_PIECE: usize = 64 << 10;

/// How long a job that is to stop tries for its last checkpoint, and the time between tries. Slurm allows 30 s in all.
const ADJOURNING_PATIENCE: Duration = Duration::from_secs(10);
const ADJOURNING_GAP: Duration = Duration::from_millis(20);

/// The status of a process that SIGTERM has killed, and of one that SIGPIPE has.
const TERMINATED: i32 = 128 + 15;
const BROKEN_PIPE: i32 = 128 + 13;
/// The signals by which users and schedulers end a process: HUP, INT, QUIT, KILL, USR1, USR2 and XCPU. A SIGTERM that no
/// warden has had is the program's own.
const STOPPING_SIGNALS: [i32; 7] = [1, 2, 3, 9, 10, 12, 24];

/// What every member has done, or what was in the way of one.
type Outcome<T> = Result<T, String>;

struct Initiator<'a, D> {
    term: &'a D,
    /// Of the last whole checkpoint.
    manifest: Manifest,
    /// When that was cut, or else when the workers began to run.
    saved_at: Duration,
    layout: Layout,
    rounds: Rounds,
    attempts: u32,
    early: exposure::Early,
    setbacks: best_effort::Setbacks,
    holdings: holdings::Holdings,
    warnings: BTreeSet<String>,
    stragglers: super::stragglers::Stragglers,
    pause_patience: Duration,
    /// How long the workers stood still for the last attempt, and for the one before.
    pauses: [Duration; 2],
    /// How many machines the job's checkpoints need, as far as that attempt could tell.
    machines_needed: u64,
    /// Whether output waits in the manifest for a new head.
    awaits_reader: bool,
    /// As in the last [`Order::AllowSpills`].
    allows_spills: bool,
    /// The checkpoint of which the user has been told that it has fewer copies.
    short_of_copies: Option<CheckpointId>,
}

/// Conducts one incarnation, until it or the job is over.
pub async fn conduct(term: &impl Driver) -> Result<(), Over> {
    let (manifest, early, setbacks, warnings, stragglers) = Default::default();
    let job = term.rules().job;
    let mut initiator = Initiator {
        term,
        manifest,
        saved_at: Duration::ZERO,
        layout: term.incarnation().layout(job.copies.into()),
        rounds: Rounds::new(term.incarnation().members.len(), job.limits.drafted_pages),
        attempts: 0,
        early,
        setbacks,
        holdings: Default::default(),
        warnings,
        stragglers,
        pause_patience: PAUSE_PATIENCE,
        pauses: [MOST_AT_RISK / LEAST_RUN_PER_PAUSE / 2; 2],
        machines_needed: 0,
        awaits_reader: false,
        allows_spills: false,
        short_of_copies: None,
    };
    initiator.begin().await?;
    initiator.run().await
}

/// What is left of output that begins at `offset`, once so many bytes of all the job's have been `shown`.
pub fn unshown(output: &[u8], offset: u64, shown: u64) -> &[u8] {
    output.get(shown.saturating_sub(offset) as usize..).unwrap_or_default()
}

/// How many of the last bytes of output are neither in a whole line nor in a whole piece of one.
fn unfinished(output: &[u8]) -> usize {
    output.iter().rev().take_while(|&&byte| byte != b'\n').count() % LINE_PIECE
}

/// How long the job runs before its first attempt, if copying for that would take so long now.
fn first_run(guess: Duration) -> Duration {
    let in_time = MOST_AT_RISK.saturating_sub(guess * WHOLE_PER_GUESS).max(MOST_AT_RISK / 2);
    MAX_FIRST_INTERVAL.min(guess * RUN_PER_COST).min(in_time)
}

/// Adds output to what is left of the earlier, which is mostly little. No second copy of the new is made.
fn append(earlier: &mut Vec<u8>, mut new: Vec<u8>) {
    new.splice(..0, earlier.drain(..));
    *earlier = new;
}

/// The longest that the job may run after an attempt which took so long in all, and paused it for so long.
fn longest_run(length: Duration, pause: Duration, is_whole: bool) -> Duration {
    // That checkpoint is as old as its attempt was long, and the next attempt may take a little longer.
    let in_time = MOST_AT_RISK.saturating_sub(2 * length + length / 4);
    let least = if is_whole { MIN_INTERVAL } else { length.max(MIN_INTERVAL) };
    in_time.max(pause * LEAST_RUN_PER_PAUSE).max(least)
}

/// What the job has written and what it has taken in, from each member's part.
fn sum_up(reports: Vec<Report>) -> (Lengths, super::Premises) {
    let (mut files, mut premises) = (Lengths::new(), super::Premises::default());
    for report in reports {
        report.files.into_iter().for_each(|(place, it)| files.entry(place).or_insert(it).join(it));
        premises.add(report.premises);
    }
    premises.leave_out(&files);
    (files, premises)
}

fn is_terminated(ending: &Ending) -> bool {
    ending.status == TERMINATED && ending.reason.is_some()
}

/// Whether lockclock or someone outside has ended the program.
fn is_imposed(ending: &Ending) -> bool {
    ending.reason.is_some()
        && (ending.status == Ending::FAILED || STOPPING_SIGNALS.iter().any(|it| ending.status == 128 + it))
}

impl<D: Driver> Initiator<'_, D> {
    /// Gives every member an order, and gives their reports in order.
    async fn ask(&self, order: Order) -> Result<Outcome<Vec<Report>>, Over> {
        let (name, start) = (<&str>::from(&order), self.term.now());
        self.term.broadcast(Note::Order(order))?;
        self.term.until(|state| self.is_answered(state).then_some(())).await?;
        self.take_reports(name, start)
    }

    fn is_answered(&self, state: &State) -> bool {
        state.run.reports.len() == self.term.incarnation().members.len()
    }

    fn take_reports(&self, order: &str, start: Duration) -> Result<Outcome<Vec<Report>>, Over> {
        let reports = self.term.change(|state| std::mem::take(&mut state.run.reports))?.into_values();
        debug!(order, took = ?(self.term.now() - start), "every member has reported");
        Ok(reports.map(|mut report| report.obstacle.take().map_or(Ok(report), Err)).collect())
    }

    /// Why the incarnation before this one ended.
    fn cause(&self) -> String {
        let incarnation = self.term.incarnation();
        match &Vec::from_iter(incarnation.silent.iter().map(|&peer| self.term.host(peer)))[..] {
            [] if !incarnation.cause.is_empty() => incarnation.cause.clone(),
            [] if self.term.rules().is_resuming => "the job was stopped".into(),
            [] => "a machine was silent for too long".into(),
            [host] => format!("{host} was lost"),
            hosts => format!("{} were lost", hosts.join(", ")),
        }
    }

    /// Has the workers run from where the incarnation begins.
    async fn begin(&mut self) -> Result<(), Over> {
        let (term, incarnation, cause) = (self.term, self.term.incarnation(), self.cause());
        let stop = |what| {
            term.refuse(what, |what| match incarnation.number {
                0 => what,
                _ => format!("{cause}, and the job cannot go back to its checkpoint: {what}"),
            })
        };
        let wishes = term.rules().wishes;
        if let Some(folder) = wishes.folder.filter(|_| incarnation.obstacle.as_deref() == Some(NO_CHECKPOINT))
        {
            return Err(term.stop(format!(
                "there is nothing to resume: no machine has a checkpoint in {}; check --data, or give --resume=if-any",
                folder.display()
            )));
        }
        if let Some(what) = incarnation.obstacle.clone() {
            let more =
                if incarnation.missing.is_empty() { String::new() } else { self.salvage(&cause).await? };
            return Err(stop(what + &more));
        }
        let reports = self.ask(Order::Inspect).await?.map_err(stop)?;
        if term.rules().has_data || !incarnation.changes.joined.is_empty() {
            self.compare_builds(&reports).map_err(stop)?;
        }
        self.compare_machines(&reports).await?;
        self.set_allowance(&reports);
        let has_parted = reports.iter().any(|it| it.has_parted);
        let has_begun = reports.iter().any(|it| it.has_begun);
        if incarnation.is_afresh() && !has_begun {
            self.take_census(&reports)?;
        }
        let unmade = Vec::from_iter(reports.iter().flat_map(|it| it.unmade.iter().copied()));
        self.manifest = term.until(|state| Some(state.heritage.as_ref()?.manifest.clone())).await?;
        let is_earlier_jobs = self.manifest.id.founder != incarnation.founder.boot;
        if is_earlier_jobs && self.manifest.ending.as_ref().is_some_and(|it| it.status == 0) {
            if !has_begun {
                self.review(&reports).await?;
            }
        } else if is_earlier_jobs && !self.has_same_input().await? {
            return Err(stop("--data holds a job that had another standard input".into()));
        }
        let has_last = term.change(|state| state.heritage.iter().all(|it| !it.is_earlier()))?;
        if wishes.wants_earlier && has_last && is_earlier_jobs {
            return Err(term.stop(
                "--data has no checkpoint from before a signal; plain --resume takes the last".into(),
            ));
        }
        self.check_filter()?;
        self.settle_resumed_output(has_begun)?;
        self.settle_lost_output()?;
        match self.ask(Order::Verify(unmade)).await? {
            // Only now is it known that no other machine has the leavers' files. Nothing has been changed since they left.
            Err(what) if has_parted => {
                let why = format!("{cause}, and the job cannot go on now: {what}; ");
                return self.stop_at_checkpoint(&why).and(Err(Over));
            }
            verdict => _ = verdict.map_err(stop)?,
        }
        self.ask(Order::Recover).await?.map_err(stop)?;
        if !incarnation.changes.leaving.is_empty() {
            return self.end_for_changes(incarnation.changes.is_lossless);
        }
        if incarnation.number > 0 {
            if self.manifest.ending.is_none() {
                // Once the log has this, files are judged only by their pages. So the last look at their times and lengths comes first.
                self.ask(Order::Confirm).await?.map_err(stop)?;
                term.log(incarnation.attempt(0), vec![Record::Undoing]).await?;
                let reports = self.ask(Order::Undo).await?.map_err(stop)?;
                let mut records = vec![Record::PutBack];
                let copies = Vec::from_iter(reports.iter().flat_map(|it| it.copies.iter().cloned()));
                // A job that begins again knows no inode.
                records.extend(
                    (!copies.is_empty() && self.manifest.roster.is_some())
                        .then_some(Record::Renumbered(copies)),
                );
                for Report { spared, copies, .. } in reports {
                    let hide = |it: Place| [Record::Spared(it.clone()), Record::Name(it, Was::Nothing)];
                    records.extend(spared.into_iter().flat_map(hide));
                    records.extend(copies.into_iter().map(|(place, inode)| Record::Copied(place, inode)));
                }
                term.log(incarnation.attempt(0), records).await?;
                if term.change(|state| state.heritage.iter().any(|it| it.undo.needs_handing_back()))? {
                    self.ask(Order::HandBack).await?.map_err(stop)?;
                    term.log(incarnation.attempt(0), vec![Record::HandedBack]).await?;
                }
            }
            self.announce(&cause)?;
        }
        self.follow_output()?;
        self.renew_holdings()?;
        term.change(|state| state.outlet.is_open = true)?;
        self.show().await?;
        for order in [Order::Launch, Order::Revive, Order::Go] {
            if matches!(order, Order::Go) && self.is_in_section()? {
                self.tell_of_restart(&cause);
            }
            let what = match self.ask(order).await? {
                Ok(reports) => {
                    self.note_launch(&reports).await?;
                    continue;
                }
                Err(what) => what,
            };
            if what == HAS_ENDED {
                // A worker may have been killed, and only its own member knows. That one does not answer, but votes.
                let _ = self.ask(Order::Finish).await?;
            }
            let (ending, is_last) = self.news()?;
            // No worker has run yet, so a SIGTERM has come from outside.
            if is_last || term.rules().has_data && ending.as_ref().is_some_and(is_terminated) {
                return self.adjourn(false).await;
            }
            let reason = ending.map(|it| it.reason.unwrap_or("a worker could not be brought back".into()));
            return Err(stop(reason.unwrap_or(what)));
        }
        info!(incarnation = incarnation.number, "the workers run");
        (self.early.since, self.saved_at) = (term.now(), term.now());
        term.change(|state| state.agreement.note_running())
    }

    /// Folders that were written with different builds could never be resumed together, so none may be. And a thread that
    /// started on a newcomer with another build would end the job.
    fn compare_builds(&self, reports: &[Report]) -> Outcome<()> {
        let Some(place) = reports.iter().position(|it| it.builds != reports[0].builds) else { return Ok(()) };
        let [first, other] = [0, place].map(|place| self.term.host(self.term.incarnation().members[place]));
        Err(format!(
            "{other} has another build of the program or of liblockclock.so than {first}, or one of them has none; \
             install the same on every machine"
        ))
    }

    /// How the program has ended, if it has, and whether the job has been asked to stop at a checkpoint.
    fn news(&self) -> Result<(Option<Ending>, bool), Over> {
        self.term.change(|state| (state.run.ending.clone(), state.run.is_adjourning()))
    }

    /// Whether the job has been given the standard input of the one that took the checkpoint. That may take as long to
    /// come again as it did then.
    async fn has_same_input(&self) -> Result<bool, Over> {
        let (term, incarnation) = (self.term, self.term.incarnation());
        let verdict = |state: &mut State| match state.input.matches(self.manifest.input) {
            None => state.run.is_adjourning().then_some(None),
            is_same => Some(is_same),
        };
        let is_same = match term.watch(INPUT_REMARK, verdict).await? {
            Some(is_same) => is_same,
            None if !term.rules().has_head && incarnation.place_of(incarnation.founder).is_none() => {
                return Err(term.stop("standard input was lost with the first machine; resume again".into()));
            }
            None => {
                term.say(Remark::AwaitsInput);
                term.until(verdict).await?
            }
        };
        match is_same {
            Some(is_same) => Ok(is_same),
            None => self.adjourn(false).await.and(Err(Over)),
        }
    }

    /// Whether the job goes back into a lock's section. That may be refused until its workers have their locks again.
    fn is_in_section(&self) -> Result<bool, Over> {
        let has_section =
            |it: &super::Heritage| it.manifest.ending.is_none() && it.undo.has_section_at(it.manifest.id);
        self.term.change(|state| state.heritage.iter().any(has_section))
    }

    fn tell_of_restart(&self, cause: &str) {
        let (is_lossless, cost) = (self.term.incarnation().changes.is_lossless, self.manifest.cost);
        self.term.say(if is_lossless { Remark::Regrouped(cost) } else { Remark::Restart(cause, cost) })
    }

    fn announce(&mut self, cause: &str) -> Result<(), Over> {
        let (term, rules, manifest) = (self.term, self.term.rules(), &self.manifest);
        match &manifest.ending {
            Some(ending) if manifest.id.founder != term.incarnation().founder.boot => {
                term.say(Remark::HadEnded(ending.status))
            }
            _ if self.is_in_section()? => {}
            _ => self.tell_of_restart(cause),
        }
        if term.incarnation().lacks_copies(rules.job.copies.into()) {
            term.say(Remark::FewerCopies);
            self.short_of_copies = Some(manifest.id);
        }
        Ok(())
    }

    /// Takes checkpoints until the program ends.
    async fn run(&mut self) -> Result<(), Over> {
        let (term, rules) = (self.term, self.term.rules());
        let (mut interval, begun) = (rules.every.unwrap_or(MIN_INTERVAL), term.now());
        loop {
            let (start, timeout, holdings) = (term.now(), rules.job.failure_timeout, self.holdings);
            let is_wanted = |state: &mut State| {
                let has_batch = state.run.output.len() > holdings.allowance.output_batch(0);
                let is_full = state.run.has_many_readings
                    || state.run.is_output_full()
                    || holdings.is_log_due(state)
                    || has_batch && term.now() - start > MIN_INTERVAL;
                is_full || state.run.is_adjourning() || state.run.ending.is_some()
            };
            let is_due = |state: &mut State| {
                is_wanted(state) || state.run.has_complaint || state.is_regrouping_due(timeout, term.now())
            };
            let is_urgent = loop {
                let has_news = self.rest(interval.saturating_sub(term.now() - start), is_due).await?;
                self.gather_until(Duration::MAX, |state| !state.run.is_still || is_due(state)).await?;
                if term.change(is_wanted)? {
                    break true;
                }
                let is_time = !has_news && !term.change(|state| state.run.is_still)?;
                self.hear_complaint().await?;
                if self.must_regroup(is_time)? {
                    self.regroup().await?;
                }
                if is_time {
                    break false;
                }
            };
            match self.news()? {
                (Some(ending), _) => return self.finish(ending).await,
                (None, true) => return self.take_last_checkpoint().await,
                (None, false) => {}
            }
            // An early one may have come before the program had set anything up.
            let had_none = self.manifest.cost.count == self.early.count;
            // A job that has failed once does not wait, or failures could come faster than its first checkpoint.
            if had_none && !is_urgent && rules.every.is_none() && term.incarnation().number == 0 {
                let due = begun + first_run(self.guess_cost().await?);
                if term.now() < due {
                    interval = (due - term.now()).clamp(MIN_INTERVAL, 2 * MIN_INTERVAL);
                    continue;
                }
            }
            let start = term.now();
            term.change(|state| state.run.has_many_readings = false)?;
            let is_whole = self.attempt(false).await?.is_ok();
            // Sending goes on beside the program, but one that needs the network itself then hardly moves.
            let cost = term.now() - start;
            let longest = longest_run(cost, self.usual_pause(), is_whole);
            self.early.charge(term.now(), cost, is_whole, longest);
            if !is_whole {
                self.bound_output().await?;
                self.bound_log().await?;
            }
            let run = cost * if had_none && is_whole { RUN_PER_FIRST_COST } else { RUN_PER_COST };
            interval = match rules.every {
                Some(every) => every,
                None if run <= interval * MAX_GROWTH => run.clamp(MIN_INTERVAL, longest),
                None => {
                    run.min(longest).min((self.guess_cost().await? * RUN_PER_COST).max(interval * MAX_GROWTH))
                }
            };
        }
    }

    /// What the next is expected to be. One long pause, as for a starved machine, must not put many minutes at risk.
    fn usual_pause(&self) -> Duration {
        self.pauses[0].min(self.pauses[1])
    }

    /// Tries for a while, since what is in the way may soon be gone, as a child is. Then ends the job.
    async fn take_last_checkpoint(&mut self) -> Result<(), Over> {
        let (term, start) = (self.term, self.term.now());
        for &member in &term.incarnation().members[1..] {
            term.send(member, Note::Adjourn(Termination::Command))?;
        }
        while term.change(|state| self.time_left(state) != Some(Duration::ZERO))? {
            let Err(what) = self.attempt(true).await? else { return self.adjourn(true).await };
            if let Some(ending) = term.watch(ADJOURNING_GAP, |state| state.run.ending.clone()).await? {
                return self.finish(ending).await;
            }
            if what.ends_with(HAS_SEEN_SIGTERM) || term.now() - start > ADJOURNING_PATIENCE {
                self.warn(what);
                return self.adjourn(false).await;
            }
        }
        self.warn(IS_TOO_SLOW.into());
        self.adjourn(false).await
    }

    /// What the first checkpoint would cost now.
    async fn guess_cost(&mut self) -> Result<Duration, Over> {
        let reports = self.ask(Order::Weigh).await?.unwrap_or_default();
        self.compare_rooms(&reports).await?;
        let bytes = heaviest_load(&reports) * PAGE_SIZE;
        Ok(Duration::from_secs_f64(bytes as f64 / GUESSED_RATE))
    }

    /// Shows what is left of the manifest's due output, and gives its end once it is known to be out, unless its reader has gone.
    /// If it `may_wait`, that of a job which has lost its head stays in the manifest.
    async fn let_out(&self, may_wait: bool) -> Result<Option<u64>, Over> {
        let (term, output, output_offset) =
            (self.term, self.manifest.due_output(), self.manifest.output_offset);
        if self.manifest.footprint.owes_output() {
            return Ok(None);
        }
        // The count on disk may have been lost with the machine that showed what came before.
        term.change(|state| state.agreement.note_shown(output_offset))?;
        let end = output_offset + output.len() as u64;
        loop {
            let (shown, reader) = term.change(|state| (state.agreement.shown(), state.outlet.reader()))?;
            if reader.is_some() {
                let rest = unshown(output, output_offset, shown);
                term.change(|state| state.outlet.offer(if rest.is_empty() { 0 } else { end }))?;
                term.show(end - rest.len() as u64, rest);
            }
            let outcome = term.until(|state| match state.agreement.shown() >= end {
                true => Some(Some(Some(end))),
                false if state.outlet.is_cut() || may_wait && state.outlet.may_keep(output.len()) => {
                    Some(Some(None))
                }
                false => (state.outlet.reader() != reader).then_some(None),
            });
            if let Some(outcome) = outcome.await? {
                return Ok(outcome);
            }
        }
    }

    /// Shows the last checkpoint's output, and ends the job if that was the program's end.
    async fn show(&mut self) -> Result<(), Over> {
        self.show_or_keep(self.manifest.ending.is_none()).await
    }

    async fn show_or_keep(&mut self, may_wait: bool) -> Result<(), Over> {
        // The manifest has it on disk, and so will the next.
        if self.term.rules().is_output_relayed && self.manifest.ending.is_none() && self.news()?.1 {
            return Ok(());
        }
        let term = self.term;
        let end = self.let_out(may_wait).await?;
        self.awaits_reader =
            end.is_none() && term.change(|state| !state.outlet.is_cut() && !state.owes_output())?;
        let end = match end {
            Some(end) => end,
            None if self.manifest.ending.is_none() => return Ok(()),
            None => {
                let ending = Ending { status: BROKEN_PIPE, reason: None };
                return term.change(|state| state.agreement.end(ending)).and(Err(Over));
            }
        };
        term.keep(Entry::Shown(end)).map_err(|what| term.stop(what))?;
        if !self.manifest.rewrites.is_empty() {
            term.rewrite(&std::mem::take(&mut self.manifest.rewrites))?;
        }
        let rest = unshown(&self.manifest.output, self.manifest.output_offset, end).to_vec();
        (self.manifest.output_offset, self.manifest.output) = (end, Arc::new(rest.into()));
        let Some(ending) = self.manifest.ending.clone() else { return Ok(()) };
        let ending = match term.change(|state| *state.agreement.repeats())? {
            bytes @ 1.. if ending.status == 0 => Ending::failed(format!(
                "the program has ended with 0, but up to {bytes} bytes of its output may have come twice"
            )),
            _ => ending,
        };
        term.change(|state| state.agreement.end(ending)).and(Err(Over))
    }

    fn next_id(&mut self) -> CheckpointId {
        self.attempts += 1;
        self.term.incarnation().attempt(self.attempts)
    }

    /// Makes a checkpoint the last, with the first `output` bytes of what is held back.
    async fn commit(&mut self, manifest: Manifest, output: usize) -> Result<(), Over> {
        let (mut kept, footprint, count) = (self.manifest.output.to_vec(), self.manifest.footprint, output);
        let taken = self.term.change(|state| {
            let later = state.run.output.split_off(output);
            std::mem::replace(&mut state.run.output, later)
        })?;
        append(&mut kept, taken);
        let waits = self.term.rules().needs_whole_lines && manifest.ending.is_none();
        let (unfinished, output) = (if waits { unfinished(&kept) } else { 0 }, Arc::new(kept.into()));
        let input = self.term.change(|state| state.input.digest(manifest.input_read))?;
        let (output_offset, output_file) = (self.manifest.output_offset, self.manifest.output_file.take());
        let mut rewrites = self.manifest.rewrites.to_vec();
        // The program may have ended since the cut.
        let is_covered = |it: &mut super::Rewrite| it.final_length.is_none() || manifest.ending.is_some();
        self.term.change(|state| rewrites.extend(state.run.rewrites.extract_if(.., is_covered)))?;
        let manifest = Manifest { rewrites: Arc::new(rewrites), ..manifest };
        self.manifest = Manifest { input, output, unfinished, output_offset, output_file, ..manifest };
        let extend = |state: &mut State| {
            footprint.extend(&state.heritage.as_ref().expect("it has one").undo, &self.manifest, count)
        };
        self.manifest.footprint = self.term.change(extend)?.map_err(|why| self.term.stop(why))?;
        self.manifest.note_output();
        self.manifest.filtered_at = self.term.change(|state| state.agreement.filtered_at())?;
        self.propose().await?;
        planted::bug!(OutputLetOutEarly => self.let_out(false).await?);
        let has_stashes =
            self.term.change(|state| state.heritage.iter().any(|it| !it.undo.stashes().is_empty()))?;
        self.ask(Order::Commit).await?.map_err(|what| self.term.stop(what))?;
        if has_stashes {
            let _ = self.ask(Order::Tidy).await?;
        }
        self.show().await
    }

    /// Closes the undo log, so that the answer stays true, and says why the job could not go back to its checkpoint.
    fn close_log(&self) -> Result<Option<String>, Over> {
        self.term.change(|state| {
            state.run.is_log_closed = true;
            let logged = state.heritage.as_ref()?.undo.irreversible().map(String::from);
            logged.or(state.run.irreversible.clone().filter(|it| it.0 >= self.manifest.id).map(|it| it.1))
        })
    }

    /// The members that are shutting down, if no other has had SIGTERM by the time that it would, and the job can do without them.
    async fn leavers(&self) -> Result<Vec<Peer>, Over> {
        let incarnation = self.term.incarnation();
        let (layout, kept) = (&self.layout, incarnation.changes.refusal.as_ref());
        let must_stop = |state: &mut State| {
            let all = &state.run.terminations;
            let is_leaving = |peer: &Peer| all.contains_key(peer);
            let are_needed = 2 * all.len() >= incarnation.members.len()
                || layout.iter().any(|holders| holders.iter().all(is_leaving))
                || kept.is_some_and(|it| it.0.iter().any(is_leaving));
            (are_needed || all.values().any(|&it| it == Termination::Command)).then_some(())
        };
        let must_stop = self.term.watch(SIGNALLING_TIME, must_stop).await?.is_some();
        let all = self.term.change(|state| state.run.terminations.clone())?;
        let goes_on = !must_stop && all.values().all(|&it| it == Termination::Machine);
        Ok(all.into_keys().filter(|_| goes_on).collect())
    }

    /// Ends the job at its last checkpoint, or has it go back to that without the machines that are shutting down. What
    /// the program has done or printed since then is void, unless it `is_lossless`, and there is none.
    async fn adjourn(&self, is_lossless: bool) -> Result<(), Over> {
        if let Some(what) = self.close_log()? {
            let ending = Ending::failed(format!(
                "stopped, and cannot be resumed: the program {what} since checkpoint {}, and no later one could be taken",
                self.manifest.cost.count
            ));
            return self.term.change(|state| state.agreement.end(ending));
        }
        let leavers = self.leavers().await?;
        if leavers.is_empty() {
            return self.stop_at_checkpoint("");
        }
        let _ = self.ask(Order::Part).await?;
        let hosts = Vec::from_iter(leavers.iter().map(|&it| self.term.host(it))).join(", ");
        let cause = format!("{hosts} had SIGTERM");
        self.term.change(|state| state.part_with(leavers, is_lossless, cause)).and(Err(Over))
    }

    /// Ends a job that SIGTERM has stopped, and that can be resumed. Its last words begin with `why`.
    fn stop_at_checkpoint(&self, why: &str) -> Result<(), Over> {
        let shown = self.term.change(|state| state.agreement.shown())?;
        let kept = unshown(&self.manifest.output, self.manifest.output_offset, shown).len() as u64;
        if kept > 0 {
            self.term.say(Remark::KeepsOutput(kept));
        }
        let reason = Some(format!(
            "{why}stopped at checkpoint {}; run the same command with --resume to go on{}{}",
            self.manifest.cost.count,
            if self.manifest.cost.count == 0 {
                " from its start, since none of its work is saved"
            } else {
                ""
            },
            if self.term.rules().empties_output { ", but send its output on with >>" } else { "" }
        ));
        self.term.change(|state| state.agreement.end(Ending { status: TERMINATED, reason }))
    }

    async fn finish(&mut self, ending: Ending) -> Result<(), Over> {
        let (term, count) = (self.term, self.manifest.cost.count);
        let synced = self.ask(Order::Finish).await?;
        let ending = term.change(|state| match state.heritage.as_ref().and_then(|it| it.undo.any_spared()) {
            Some(place) if ending.status == 0 => Ending::failed(format!(
                "going back could not remove {}, in which another program has files, and the program has not made it \
                 again, so it may have taken that work for done",
                place.path().display()
            )),
            _ => ending,
        })?;
        let is_resumable = term.rules().has_data && self.close_log()?.is_none();
        if is_resumable && is_terminated(&ending) {
            term.watch(SIGNALLING_TIME, |state| state.run.is_adjourning().then_some(())).await?;
        }
        // Even an exit with 0 may be the program's answer to the signal.
        if is_resumable && self.news()?.1 {
            return self.adjourn(false).await;
        }
        let signal = term.change(|state| state.heritage.as_ref()?.earlier_signal())?;
        if let Some(signal) = signal.filter(|_| is_resumable && ending.status != 0) {
            term.say(Remark::HasEarlier(signal));
        }
        if is_resumable && is_imposed(&ending) {
            let reason = ending.reason.map(|it| format!("{it}; --resume goes on from checkpoint {count}"));
            return term.change(|state| state.agreement.end(Ending { reason, ..ending }));
        }
        synced.map_err(|what| term.stop(what))?;
        let fallback = (is_resumable && ending.status != 0).then(|| Box::new(self.manifest.clone()));
        let (files, premises) = match term.rules().has_data && ending.status == 0 {
            true => sum_up(self.ask(Order::Account).await?.map_err(|what| term.stop(what))?),
            false => Default::default(),
        };
        let (id, ending, cost) = (self.next_id(), Some(ending), self.manifest.cost);
        let manifest = Manifest { id, ending, fallback, cost, files, premises, ..Manifest::default() };
        self.commit(manifest, term.change(|state| state.run.output.len())?).await
    }

    /// Tries to take a checkpoint. The user is warned of what is in its way, unless it `is_last` and will be tried again.
    async fn attempt(&mut self, is_last: bool) -> Result<Outcome<()>, Over> {
        match self.take_checkpoint(is_last, !is_last || !self.news()?.1).await {
            Ok(()) => self.note_attempt(None).map(Ok),
            Err(Failure::Over) => Err(Over),
            Err(Failure::Obstacle(what)) => {
                if is_last {
                    let _ = self.ask(Order::Go).await?;
                }
                let _ = self.ask(Order::Abandon).await?;
                self.note_attempt(Some(&what))?;
                if !is_last && self.news()? == (None, false) && what != HAS_ENDED {
                    self.warn(what.clone());
                }
                Ok(Err(what))
            }
        }
    }

    /// The workers go on after the cut, even if something was in its way. After the last they do not, since they might
    /// do what cannot be undone.
    async fn take_checkpoint(&mut self, is_last: bool, may_draft: bool) -> Result<(), Failure> {
        let start = self.term.now();
        let mut drafting = Duration::ZERO;
        let cut = self.cut(is_last, may_draft, &mut drafting).await;
        if !is_last {
            let _ = self.ask(Order::Go).await?;
        }
        self.pauses = [self.term.now() - start - drafting, self.pauses[0]];
        let ((manifest, output), pause, saved_at) = (cut?, self.pauses[0], self.term.now());
        let manifest = self.store(manifest, pause, is_last).await?;
        self.saved_at = saved_at;
        let Cost { count, bytes_sent, bytes_kept, .. } = manifest.cost;
        self.commit(manifest, output).await?;
        info!(count, ?pause, ?drafting, whole = ?(self.term.now() - start), bytes_sent, bytes_kept, "took a checkpoint");
        Ok(())
    }

    /// Has the shares made and sent, and completes their manifest. Some holder may have no room, or the program may end.
    async fn store(
        &mut self,
        manifest: Manifest,
        pause: Duration,
        is_last: bool,
    ) -> Result<Manifest, Failure> {
        let judge = |what: String| match what == HAS_ENDED
            || what.ends_with(HAS_SEEN_SIGTERM)
            || is_cancellation(&what)
        {
            true => Failure::Obstacle(what),
            false => self.term.stop(what).into(),
        };
        let reports = self.ask(Order::Compose).await?.map_err(judge)?;
        let (moves, bytes_sent) = place(&self.layout, &self.term.incarnation().members, &reports)
            .ok_or_else(|| Failure::Obstacle(IS_TOO_LARGE.into()))?;
        let bytes_kept = reports.iter().map(|it| it.bytes_kept).sum();
        let cost =
            Cost { count: self.manifest.cost.count + 1, pause, bytes_sent, bytes_kept, ..manifest.cost };
        let workers = reports.into_iter().flat_map(|it| it.workers).collect();
        self.ask_in_time(Order::Store(moves.clone()), is_last).await?.map_err(judge)?;
        moves.into_iter().for_each(|(share, holders)| self.layout[share] = holders);
        Ok(Manifest { cost, workers, ..manifest })
    }

    /// Stops the workers, and has all that they wrote published. Gives the start of a manifest, and the members' reports.
    async fn prepare(&mut self) -> Result<(Manifest, Vec<Report>), Failure> {
        let roster = self.pause().await?.roster;
        // A worker that prepares gives back the output's file, which another's child may still be writing to.
        if self.term.rules().is_best_effort && self.term.change(|state| state.is_barred())? {
            self.ask(Order::Probe).await?.map_err(Failure::Obstacle)?;
        }
        // Machines measure each other's files, so none may begin while a rank's second thread still runs anywhere.
        if matches!(self.term.rules().job.mode, Mode::Ranks(_)) {
            self.ask(Order::Halt).await?.map_err(Failure::Obstacle)?;
        }
        let (id, taken) = (self.next_id(), Some(self.term.date()));
        let reports = self.ask(Order::Prepare(id)).await?.map_err(Failure::Obstacle)?;
        Ok((Manifest { id, roster, cost: Cost { taken, ..Cost::default() }, ..Manifest::default() }, reports))
    }

    /// Stops the workers, and has each member read its local checkpoint. Gives the manifest, and how much output it covers.
    /// If it `may_draft`, the workers may run for some time in between, which is told in `drafting`.
    async fn cut(
        &mut self,
        is_last: bool,
        may_draft: bool,
        drafting: &mut Duration,
    ) -> Result<(Manifest, usize), Failure> {
        let (manifest, reports, dealt) = self.find_last_cut(is_last, may_draft, drafting).await?;
        let (output, input_read) = (self.term.change(|state| state.run.output.len())?, reports[0].input_read);
        let (files, premises) = sum_up(reports);
        let savers = self.layout.iter().map(|holders| holders[0]).collect();
        let manifest = Manifest { savers, input_read, files, premises, ..manifest };
        self.ask_in_time(Order::Save(dealt), is_last).await?.map_err(Failure::Obstacle)?;
        Ok((manifest, output))
    }

    async fn pause(&mut self) -> Result<Census, Failure> {
        let (rules, mut earlier) = (self.term.rules(), Census::default());
        let mut patience = Patience::new(self.term.now(), self.pause_patience, rules.job.failure_timeout);
        while !patience.has_run_out(self.term.now()) {
            // A worker that waits for this cannot stand still.
            self.gather().await?;
            // Nor can one whose first touch is held.
            self.make_room().await?;
            let reports = self.ask(Order::Pause).await?.map_err(Failure::Obstacle)?;
            let later = reports.into_iter().map(|it| it.census).fold(Census::default(), Census::join);
            if later.may_lack_arrival() {
                return Err(Failure::Obstacle("a rank has exited at a barrier that is still in use".into()));
            } else if is_consistent(&earlier, &later) {
                return Ok(later);
            }
            patience.handle_census(&later, self.term.now());
            earlier = later;
            if rules.has_data {
                let logged =
                    self.term.change(|state| state.heritage.as_ref().map_or(0, |it| it.undo.0.len()))?;
                patience.handle_log(logged, self.term.now());
            }
        }
        let who = earlier.straggler().map_or("the workers".into(), |it| self.term.rules().job.name_of(it));
        Err(Failure::Obstacle(format!("{who} did not stand still in time")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_on_the_wire_does_not_put_more_than_a_minute_at_risk() {
        let seconds = Duration::from_secs;
        for length in (1..=25).map(seconds) {
            assert!(2 * length + longest_run(length, Duration::from_millis(100), true) <= MOST_AT_RISK);
        }
        assert_eq!(longest_run(seconds(100), seconds(2), true), seconds(32));
        assert_eq!(longest_run(seconds(100), seconds(2), false), seconds(100));
    }

    #[test]
    fn only_the_last_piece_of_an_unfinished_line_waits() {
        let long = [&b"one\n"[..], &[b'x'; 2 * LINE_PIECE + 5]].concat();
        assert_eq!([&b""[..], b"one\n", b"one\ntw", b"one", &long].map(unfinished), [0, 0, 2, 3, 5]);
    }
}
