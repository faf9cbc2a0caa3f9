//! When checkpoints are taken.

use super::{Initiator, regroup};
use crate::restart::{Driver, HAS_ENDED, IS_TOO_LARGE, Order, Over, Report, State};
use lockclock_memory::PAGE_SIZE;
use std::time::Duration;

/// By default the job runs this many times as long as its last checkpoint took, and at least so long.
const RUN_PER_COST: u32 = 33;
const MIN_INTERVAL: Duration = Duration::from_secs(5);
/// The first has all that the program has set up, so it says little about the cost of the next, which comes sooner.
const RUN_PER_FIRST_COST: u32 = 8;
/// The first one's cost is guessed from the fullest machine's memory, at this many bytes a second.
const GUESSED_RATE: f64 = 200e6;
/// It is to be whole by this time, and begins at half of that if it cannot be.
const FIRST_DEADLINE: Duration = Duration::from_secs(55);
/// Output that is held back beyond this calls for a checkpoint as soon as the least interval has passed.
const MAX_HELD_OUTPUT: usize = 64 << 20;
/// Where checkpoints are optional, no more than this is held back.
const OUTPUT_FLOOD: usize = 256 << 20;
/// There, one that is put off is tried again after this time, and only then does the job do without.
const RETRY_GAP: Duration = Duration::from_secs(1);

/// What calls for the initiator before its next checkpoint is due.
enum Call {
    /// A checkpoint is needed now, or the job is ending.
    Urgent,
    /// A machine waits to go or to come.
    Regrouping,
    /// Too much output is held back.
    Flood,
    /// A machine is short of memory.
    Shortage,
    /// There is output that waits for no checkpoint.
    Output,
    /// A worker waits until all output has been shown.
    Onlooker,
    /// Another program may be waiting for that.
    Dialogue,
}

/// The job's memory.
struct Weight {
    /// The bytes of the master copies at each place.
    masters: Vec<u64>,
    /// The most bytes that any machine must move. What it has besides master copies may have to be published first, and counts twice.
    fullest: u64,
    /// Whether the machines have room for all copies of a checkpoint.
    fits: bool,
}

impl<D: Driver> Initiator<'_, D> {
    /// Takes checkpoints until the program ends.
    pub(super) async fn run(&mut self) -> Result<(), Over> {
        let (term, rules) = (self.term, self.term.rules());
        let (mut interval, begun, mut was_put_off) = (rules.every.unwrap_or(MIN_INTERVAL), term.now(), false);
        loop {
            let is_urgent = self.await_turn(interval).await?;
            match self.news()? {
                (Some(ending), _) => return self.finish(ending).await,
                (None, true) if self.has_forgone()? => return self.adjourn().await,
                (None, true) => return self.take_last_checkpoint().await,
                (None, false) => {}
            }
            term.change(|state| state.run.has_many_readings = false)?;
            let had_none = self.manifest.cost.count == 0;
            // A job that has failed once does not wait, or failures could come faster than its first checkpoint.
            if had_none && !is_urgent && rules.every.is_none() && term.incarnation().number == 0 {
                let due = begun + self.first_interval().await?;
                if term.now() < due {
                    interval = RETRY_GAP.max(due.saturating_sub(term.now()));
                    continue;
                }
            }
            if self.has_forgone()? {
                interval = Duration::MAX;
                continue;
            }
            if !is_urgent {
                // The program may have ended, which the attempt will find.
                let _ = self.ask(Order::Stock(self.weigh().await?.masters)).await?;
            }
            let start = term.now();
            let obstacle = self.attempt(false).await?.err().filter(|what| what != HAS_ENDED);
            // Sending goes on beside the program, but one that needs the network itself then hardly moves.
            let cost = term.now() - start;
            let was_first = had_none && self.manifest.cost.count == 1;
            let run = cost * if was_first { RUN_PER_FIRST_COST } else { RUN_PER_COST };
            interval = rules.every.unwrap_or(MIN_INTERVAL.max(run));
            let is_second = std::mem::replace(&mut was_put_off, obstacle.is_some());
            match obstacle {
                None => {}
                Some(_) if self.news()?.0.is_some() => {}
                Some(what) if !rules.are_optional => self.warn(what),
                Some(what) if what.ends_with(IS_TOO_LARGE) => self.forgo(IS_TOO_LARGE).await?,
                Some(what) if is_second => self.stop_holding_output(&what)?,
                Some(_) => interval = interval.min(RETRY_GAP),
            }
        }
    }

    /// Lets the job run for so long, or until a checkpoint is urgent. Tells whether one is.
    async fn await_turn(&mut self, interval: Duration) -> Result<bool, Over> {
        let (term, start) = (self.term, self.term.now());
        let call = |state: &mut State| {
            let is_regrouping = regroup::is_wanted(state);
            let run = &mut state.run;
            let is_full = run.output.len() > MAX_HELD_OUTPUT && term.now() - start > MIN_INTERVAL;
            if run.has_many_readings || run.is_adjourning() || run.ending.is_some() {
                Some(Call::Urgent)
            } else if !run.onlookers.is_empty() {
                Some(Call::Onlooker)
            } else if is_regrouping {
                Some(Call::Regrouping)
            } else if std::mem::take(&mut run.is_short) && !run.has_forgone {
                Some(Call::Shortage)
            } else if run.does_output_flow {
                (!run.output.is_empty()).then_some(Call::Output)
            } else if run.output.len() > OUTPUT_FLOOD && term.rules().are_optional {
                Some(Call::Flood)
            } else if std::mem::take(&mut run.is_in_dialogue) && !run.output.is_empty() {
                Some(Call::Dialogue)
            } else {
                is_full.then_some(Call::Urgent)
            }
        };
        loop {
            if self.stragglers.due_in(term.now()).is_zero() {
                self.look_for_straggler().await?;
            }
            let unmeasured = self.stragglers.due_in(term.now());
            let left = interval.saturating_sub(term.now() - start);
            let is_due = |state: &mut State| call(state).map(Some).or((!state.run.is_still).then_some(None));
            let found = match term.watch(left.min(unmeasured), call).await? {
                None if unmeasured < left => continue,
                None => term.until(is_due).await?,
                found => found,
            };
            match found {
                None | Some(Call::Urgent) => return Ok(found.is_some()),
                Some(Call::Regrouping) => self.regroup().await?,
                Some(Call::Flood) => self.stop_holding_output("its output comes too fast to be held back")?,
                Some(Call::Shortage) => _ = self.weigh_or_forgo().await?,
                Some(Call::Onlooker) => self.reveal_output().await?,
                // What is in its way is left for the regular one to find.
                Some(Call::Dialogue) => _ = self.attempt(false).await?,
                Some(Call::Output) => self.let_output_flow().await?,
            }
            if left.is_zero() && !term.change(|state| state.run.is_still)? {
                return Ok(false);
            }
        }
    }

    /// How long the job is to run before its first checkpoint, if that had all that it has now.
    async fn first_interval(&mut self) -> Result<Duration, Over> {
        let cost = Duration::from_secs_f64(self.weigh_or_forgo().await? as f64 / GUESSED_RATE);
        Ok((FIRST_DEADLINE - cost.min(FIRST_DEADLINE / 2)).min(cost * RUN_PER_COST))
    }

    /// Gives the bytes of the fullest machine. Optional checkpoints are given up if they do not fit.
    async fn weigh_or_forgo(&mut self) -> Result<u64, Over> {
        let Weight { fullest, fits, .. } = self.weigh().await?;
        if !fits && self.term.rules().are_optional && !self.has_forgone()? {
            self.forgo("its machines have too little memory for them").await?;
        }
        Ok(fullest)
    }

    async fn weigh(&self) -> Result<Weight, Over> {
        let (rules, mut bytes) = (self.term.rules(), vec![0; self.term.incarnation().members.len()]);
        let reports = self.ask(Order::Weigh).await?.unwrap_or_default();
        for (machine, masters) in reports.iter().flat_map(|it| &it.masters) {
            bytes[usize::from(machine.0)] += (masters.len() * PAGE_SIZE) as u64;
        }
        let sharers = if rules.is_one_computer { reports.len() as u64 } else { 1 };
        let rooms = reports.iter().map(|it| u128::from(it.room / sharers) + u128::from(it.bytes_kept));
        let fits = u128::from(bytes.iter().sum::<u64>() * u64::from(rules.job.copies)) <= rooms.sum();
        let moved =
            |(report, &masters): (&Report, &u64)| masters + 2 * report.resident_bytes.saturating_sub(masters);
        let fullest = reports.iter().zip(&bytes).map(moved).max();
        Ok(Weight { fullest: fullest.unwrap_or(0), masters: bytes, fits })
    }
}
