//! Passes signals on to `main`, or to each rank here.
//!
//! Going back undoes what the program has made of a signal, and nobody sends it again. So every warden keeps each one until a
//! checkpoint has it, and gives it to any worker that the [ledger](SignalLedger) does not list. It then waits until the program is
//! as ready for it as it had been, which the wardens know from the workers' [boards](super::boards).

use super::boards::{News, Past, Stances, Watched};
use super::lineage::bears_mark;
use super::logging::record;
use super::network::{Message, Taken};
use super::run::{Phase, WorkerState};
use super::state::{Term, Warden, complete};
use lockclock_launch::signals;
use lockclock_launch::threads;
use lockclock_node::sendings::{Claim, REPEAT, Sendings};
use lockclock_protocol::job::Mode;
use lockclock_protocol::restart::{
    CheckpointId, Driver, Failure, Heritage, MAX_KEPT_SIGNALS, Over, Record, SignalLedger,
};
use lockclock_protocol::{Slot, Time, WorkerId};
use lockclock_sys::signal_board::Steps;
use lockclock_sys::user_signal::{DELAY, Mark, PAIRING, PASSED, UserSignal};
use lockclock_sys::warden::since_boot;
use std::collections::{BTreeSet, VecDeque};
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

/// Signals are sent to the process, perhaps before it has a warden.
static KEPT: Mutex<VecDeque<Kept>> = Mutex::new(VecDeque::new());

/// To the thread that shares them with the other machines, if the warden has no head.
static SHARER: OnceLock<Sender<Word>> = OnceLock::new();

enum Word {
    Own(Claim),
    Others(u16, Claim, Time),
}

struct Kept {
    signal: UserSignal,
    /// Those under which other wardens may know it, and its own.
    ids: BTreeSet<u64>,
    came: Duration,
    /// The workers that it was sent to, if it was not sent to the command.
    only: Option<BTreeSet<WorkerId>>,
    /// The last checkpoint to have been attempted when it was last passed on.
    follows: Option<CheckpointId>,
    reached: BTreeSet<WorkerId>,
    /// Whether it was due in an earlier incarnation.
    is_replayed: bool,
}

fn kept() -> MutexGuard<'static, VecDeque<Kept>> {
    KEPT.lock().expect("a panic aborts")
}

/// Takes a signal that has reached a warden with no head. One that asks for an end is the program's only if other machines have had it too.
pub fn announce(signal: UserSignal) {
    if signal.is_decisive() {
        add(signal);
    }
    pass_word(Word::Own(Claim { signal, is_decisive: signal.is_decisive() }));
}

/// Takes another machine's word that it has had one.
pub fn hear(machine: u16, claim: Claim, name: Time) {
    pass_word(Word::Others(machine, claim, name));
}

fn pass_word(word: Word) {
    SHARER.get().inspect(|sharer| sharer.send(word).expect("its thread never ends"));
}

/// Has a thread tell the other wardens of this one's signals, and take those that are for the whole job. Nodes could not do that,
/// since they go as soon as the program has answered the signal.
pub fn start_sharing(warden: Arc<Warden>) {
    let (sharer, words) = mpsc::channel();
    SHARER.get_or_init(|| sharer);
    threads::spawn(move || {
        let (mut sendings, me) = (Sendings::default(), warden.me.machine);
        loop {
            let word = words.recv_timeout(if sendings.is_idle() { Duration::MAX } else { REPEAT });
            let now = Time(0) + warden.now();
            match word {
                Ok(Word::Own(claim)) => sendings.handle_own(Slot(me), claim, now),
                Ok(Word::Others(machine, claim, name)) => {
                    sendings.handle_others(Slot(machine), claim, name, now)
                }
                Err(_) => {}
            }
            let all = warden.setting.job.machines;
            for (claim, name) in sendings.poll_claims(now) {
                let others = (0..all).filter(|&it| it != me);
                others.for_each(|it| warden.network.send(it, Message::Signalled(me, claim, name)));
            }
            let members = warden.term().map_or(all.into(), |term| term.incarnation.members.len());
            let known = Vec::from_iter(sendings.ids().cloned());
            sendings.poll_due(Slot(me), members, now).into_iter().for_each(add);
            // It waits for longer than this before it is passed on.
            for it in kept().iter_mut() {
                it.ids.extend(known.iter().filter(|ids| ids.contains(&it.signal.id)).flatten());
            }
        }
    });
}

/// Takes a signal that is the program's.
pub fn add(signal: UserSignal) {
    signals::note_for_job(signal.number);
    keep(Kept {
        signal,
        ids: [signal.id].into(),
        came: since_boot(),
        is_replayed: false,
        only: None,
        follows: None,
        reached: BTreeSet::new(),
    });
}

/// Takes one that some workers have had without the command.
pub fn add_taken(Taken { signal, workers, follows }: Taken) {
    keep(Kept {
        signal,
        ids: BTreeSet::new(),
        came: since_boot(),
        is_replayed: false,
        only: Some(workers.clone()),
        follows: Some(follows),
        reached: workers,
    });
}

/// Of a sending to every process, only the command's copy is kept.
fn keep(new: Kept) {
    let mut kept = kept();
    kept.retain(|it| !it.is_copy_of(&new));
    if kept.iter().all(|it| !new.is_copy_of(it)) {
        if kept.len() == MAX_KEPT_SIGNALS {
            kept.pop_front();
        }
        kept.push_back(new);
    }
}

fn is_receiver(term: &Term, worker: WorkerId) -> bool {
    term.warden.setting.job.mode != Mode::Threads || worker == WorkerId(0)
}

/// Watches a new process's board. Gives the steps that its worker had taken before the job went back, and until when it may take them again.
pub fn greet(
    term: &Term,
    worker: WorkerId,
    pid: u32,
    address: u64,
) -> Result<([Steps; PASSED.len()], Duration), Over> {
    /// It may have only half of its machines left.
    const SLOWDOWN: u32 = 2;
    const SLACK: Duration = Duration::from_secs(10);
    if !is_receiver(term, worker) {
        return Ok(Default::default());
    }
    let (boards, past) = term.with(|state| {
        let heritage = state.logic.heritage.as_ref().expect("it has been recovered");
        let age = heritage.manifest.cost.taken.and_then(|it| it.elapsed().ok());
        let lost = age.unwrap_or(Duration::MAX).min(term.now());
        let records = heritage.undo.records_under(term.incarnation.founder.boot);
        (state.run.workers.boards.clone(), Past::new(records, worker, since_boot() + lost * SLOWDOWN + SLACK))
    })?;
    let answer = (past.steps, past.deadline);
    boards.add(worker, Watched::begin(pid, address, past));
    Ok(answer)
}

/// Has the other wardens hear of what is new on this machine's boards. That must be done before each checkpoint too, so that it is
/// known which signals that has.
pub fn read_boards(term: &Term) -> Result<(), Over> {
    let (boards, recorder) =
        term.wait(|state| Some((state.run.workers.boards.clone(), state.run.workers.recorder.clone())))?;
    if !boards.have_news() {
        return Ok(());
    }
    let recorder = recorder.lock().expect("a panic aborts");
    let News { mut records, direct } =
        boards.take_news(|sender| bears_mark(sender, term.incarnation.founder.boot));
    for (signal, workers) in direct {
        let taken = Taken { signal, workers, follows: recorder.interval };
        add_taken(taken.clone());
        records.extend(record_of(term, signal));
        // One that asks for an end may mean that this machine is shutting down, and is not to outlive it.
        if !signal.asks_for_end() && kept().iter().any(|it| it.only.is_some() && it.signal == signal) {
            let others = (0..term.warden.setting.job.machines).filter(|&it| it != term.me().machine);
            others.for_each(|it| term.warden.network.send(it, Message::SignalTaken(taken.clone())));
        }
    }
    complete(term.log(recorder.interval, records))
}

/// What has the checkpoint from before a signal kept on disk.
fn record_of(term: &Term, signal: UserSignal) -> Option<Record> {
    term.warden.folder.as_ref().map(|_| Record::Signalled(signal.number))
}

/// Fails if the last checkpoint would overtake a signal. No job that resumes would know of that.
pub fn check_passed_on(term: &Term) -> Result<(), Failure> {
    let is_on_its_way = |it: &Kept| {
        it.follows.is_none() && !it.signal.asks_for_end() && since_boot() < it.came + signals::PATIENCE
    };
    if term.with(|state| state.logic.run.is_adjourning())? && kept().iter().any(is_on_its_way) {
        return Err(Failure::Obstacle("a signal is on its way to the program".into()));
    }
    Ok(())
}

/// Passes signals on until the incarnation is over.
pub fn pass_on(term: &Term) -> Result<(), Over> {
    let (begun, mut saved) = (since_boot(), Saved::default());
    forget_saved(term, &mut saved)?;
    loop {
        std::thread::sleep(DELAY);
        // Whatever the program had done when a signal came is logged before it gets that.
        let due = since_boot().saturating_sub(DELAY);
        read_boards(term)?;
        let boards = term.wait(|state| Some(state.run.workers.boards.clone()))?;
        boards.settle();
        if forget_saved(term, &mut saved)? > 0 {
            let mut stances = boards.stances();
            let recorder = term.with(|state| state.run.workers.recorder.clone())?;
            let recorder = recorder.lock().expect("a panic aborts");
            let mut records = Vec::new();
            term.with(|state| {
                // A checkpoint that is being taken might have the signal or not. The last must have no answer to a request for an end.
                let (is_pausing, has_had_sigterm) = (state.run.workers.is_pausing, state.has_had_sigterm());
                let may_pass = |it: &&mut Kept| !(is_pausing || has_had_sigterm && it.signal.asks_for_end());
                for it in kept().iter_mut().filter(|it| it.came <= due).filter(may_pass) {
                    let is_early = it.came < begun && !it.signal.asks_for_end();
                    records.extend(it.deliver(
                        term,
                        &mut state.run.workers,
                        &mut stances,
                        is_early,
                        recorder.interval,
                    ));
                }
            })?;
            complete(term.log(recorder.interval, records))?;
        }
    }
}

/// The last whole checkpoint, its receivers of signals, and what those had had.
#[derive(Default)]
struct Saved {
    checkpoint: CheckpointId,
    receivers: Vec<WorkerId>,
    ledger: SignalLedger,
}

impl Saved {
    fn refresh(&mut self, term: &Term) -> Result<(), Over> {
        term.wait(|state| {
            let is_new = |it: &&Heritage| it.manifest.id != self.checkpoint;
            if let Some(Heritage { manifest, undo }) = state.logic.heritage.as_ref().filter(is_new) {
                let receivers =
                    manifest.workers.keys().copied().filter(|&it| is_receiver(term, it)).collect();
                *self =
                    Self { checkpoint: manifest.id, receivers, ledger: SignalLedger::at(undo, manifest.id) };
            }
            Some(())
        })
    }

    /// A warden with only a part of the log may not know. It then keeps the signal, which does no harm.
    fn has(&self, kept: &Kept) -> bool {
        kept.follows.is_some_and(|it| it < self.checkpoint)
            && (kept.only.is_some() || self.receivers.iter().all(|&it| self.ledger.has(&kept.ids, it)))
    }
}

/// Logs which signals this machine's workers have had. They stand still, and a new interval has begun.
pub fn log_ledger(term: &Term) -> Result<(), Over> {
    let records = term.with(|state| {
        let WorkerState { signals, all, .. } = &mut state.run.workers;
        signals.cut(|worker| all.contains_key(&worker))
    })?;
    record(term, |_| records).map(drop)
}

/// Forgets those that the last whole checkpoint has, and counts the rest. Those of an earlier incarnation are due again.
fn forget_saved(term: &Term, saved: &mut Saved) -> Result<usize, Over> {
    if kept().is_empty() {
        return Ok(0);
    }
    saved.refresh(term)?;
    let mut kept = kept();
    kept.retain(|it| !saved.has(it));
    let is_undone = |it: &&mut Kept| it.follows.is_some_and(|it| it.incarnation < term.incarnation.number);
    kept.iter_mut()
        .filter(is_undone)
        .for_each(|it| (it.follows, it.reached, it.is_replayed) = (None, BTreeSet::new(), true));
    Ok(kept.len())
}

impl Kept {
    fn is_copy_of(&self, other: &Self) -> bool {
        (self.only.is_some() && other.only.is_none())
            && self.signal.number == other.signal.number
            && self.came.abs_diff(other.came) <= PAIRING
    }

    /// Gives what the log is to have of that.
    fn deliver(
        &mut self,
        term: &Term,
        workers: &mut WorkerState,
        stances: &mut Stances,
        is_early: bool,
        interval: CheckpointId,
    ) -> Vec<Record> {
        let (number, mut records) = (self.signal.number, Vec::new());
        self.follows.get_or_insert(interval);
        for (&id, worker) in workers.all.iter().filter(|&(&id, _)| is_receiver(term, id)) {
            // A program that has never begun may be waiting for a free process.
            let can_take =
                worker.thread.is_some() || term.incarnation.number == 0 && self.signal.asks_for_end();
            let has_had = self.reached.contains(&id) || workers.signals.has(&self.ids, id);
            let is_due = can_take && self.only.iter().all(|only| only.contains(&id)) && !has_had;
            let (Phase::Running, Some((pid, _)), true) = (&worker.phase, &worker.line, is_due) else {
                continue;
            };
            // It has begun since the boards were looked at, so nothing tells whether it is ready.
            if worker.thread.is_some() && !stances.contains_key(&(id, number)) {
                self.follows = self.follows.filter(|_| !self.reached.is_empty());
                continue;
            }
            let stance = stances.entry((id, number)).or_default();
            let outlived = stance.outlived.filter(|_| self.is_replayed);
            // A worker that dies just after it has had a warning directly leaves no record, but most likely had a handler.
            let is_old_warning = self.is_replayed && !self.signal.asks_for_end();
            let mark = if is_early || is_old_warning || outlived.is_some() {
                Mark::Harmless
            } else {
                Mark::Forwarded
            };
            // Its handler may have it ignored from then on.
            let is_ignored = self.signal.is_ignored_by(*pid as i32);
            if outlived == Some(true) {
                self.reached.insert(id);
            } else if is_ignored && stance.is_behind {
                // The kernel would discard it, as under `nohup`, before the worker could keep it.
                self.follows = None;
            } else if mark == Mark::Harmless && stance.is_waiting {
                // Those that had come one by one must not become one.
                self.follows = self.follows.filter(|_| !self.reached.is_empty());
            } else if self.signal.try_send(*pid as i32, mark, self.came) {
                stance.is_waiting = true;
                self.reached.insert(id);
                self.follows = Some(interval);
                records.extend(
                    (is_ignored || stance.is_ready).then_some(Record::Outlived(id, number, is_ignored)),
                );
                records.extend(record_of(term, self.signal).filter(|_| !is_ignored));
            }
            if self.only.is_none() && self.reached.contains(&id) {
                workers.signals.add(self.signal.id, id);
            }
        }
        records
    }
}
