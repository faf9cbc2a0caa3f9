//! Passes signals on to `main`, or to each rank here.
//!
//! Going back undoes what the program has made of a signal, and nobody sends it again. So every warden keeps each one until a
//! later checkpoint is whole, and replays it in any incarnation that begins from an earlier one.

use super::run::{Phase, WorkerState};
use super::state::Term;
use crate::launch::event::Event;
use crate::launch::signals;
use lockclock_protocol::WorkerId;
use lockclock_protocol::job::Mode;
use lockclock_protocol::restart::{CheckpointId, Over};
use lockclock_sys::user_signal::{DELAY, Mark, UserSignal};
use lockclock_sys::warden::since_boot;
use std::collections::{BTreeSet, VecDeque};
use std::sync::mpsc::Sender;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

/// Beyond this the oldest is forgotten, as the kernel forgets all but one of those that are pending.
const MAX_KEPT: usize = 64;

/// Signals are sent to the process, perhaps before it has a warden.
static KEPT: Mutex<VecDeque<Kept>> = Mutex::new(VecDeque::new());

static SUPERVISOR: Mutex<Option<Sender<Event>>> = Mutex::new(None);

struct Kept {
    signal: UserSignal,
    mark: Mark,
    came: Duration,
    /// The last checkpoint to have been attempted when it was last passed on in this incarnation.
    follows: Option<CheckpointId>,
    reached: BTreeSet<WorkerId>,
}

fn kept() -> MutexGuard<'static, VecDeque<Kept>> {
    KEPT.lock().expect("a panic aborts")
}

/// Takes a signal that has reached a warden with no head. One that asks for an end is the program's only if other machines have had it too.
pub fn announce(signal: UserSignal) {
    if !signal.asks_for_end() {
        add(signal);
    }
    // Between incarnations there is nobody to tell.
    SUPERVISOR.lock().expect("a panic aborts").iter().for_each(|it| drop(it.send(Event::Forward(signal))));
}

/// Has this supervisor tell the other machines of those from now on.
pub fn announce_by(supervisor: Sender<Event>) {
    *SUPERVISOR.lock().expect("a panic aborts") = Some(supervisor);
}

/// Takes a signal that is the program's.
pub fn add(signal: UserSignal) {
    signals::note_for_job(signal.number);
    let mut kept = kept();
    if kept.len() == MAX_KEPT {
        kept.pop_front();
    }
    kept.push_back(Kept {
        signal,
        came: since_boot(),
        mark: Mark::Forwarded,
        follows: None,
        reached: BTreeSet::new(),
    });
}

/// Passes signals on until the incarnation is over.
pub fn pass_on(term: &Term) -> Result<(), Over> {
    forget_saved(term)?;
    for it in kept().iter_mut() {
        // A program that has not yet been asked for an end must not be spared that for want of a handler.
        if it.follows.is_some() || !it.signal.asks_for_end() {
            it.mark = Mark::Replayed;
        }
        (it.follows, it.reached) = (None, BTreeSet::new());
    }
    loop {
        std::thread::sleep(DELAY);
        if forget_saved(term)? > 0 {
            let recorder = term.with(|state| state.run.workers.recorder.clone())?;
            let recorder = recorder.lock().expect("a panic aborts");
            term.with(|state| deliver(&state.run.workers, term.warden.setting.job.mode, recorder.interval))?;
        }
    }
}

/// Forgets those that came before the last whole checkpoint, and counts the rest.
fn forget_saved(term: &Term) -> Result<usize, Over> {
    term.wait(|state| {
        let last = state.logic.heritage.as_ref().map(|it| it.manifest.id).unwrap_or_default();
        let mut kept = kept();
        kept.retain(|it| it.follows.is_none_or(|checkpoint| last <= checkpoint));
        Some(kept.len())
    })
}

fn deliver(workers: &WorkerState, mode: Mode, interval: CheckpointId) {
    // A checkpoint that is being taken might have the signal or not.
    if workers.is_pausing {
        return;
    }
    for kept in kept().iter_mut().filter(|it| since_boot() >= it.came + DELAY) {
        kept.follows.get_or_insert(interval);
        for (&id, worker) in workers.all.iter().filter(|&(&id, _)| mode != Mode::Threads || id == WorkerId(0))
        {
            if let (Phase::Running, Some((pid, _)), Some(_)) = (&worker.phase, &worker.line, worker.thread)
                && !kept.reached.contains(&id)
                && kept.signal.try_send(*pid as i32, kept.mark, kept.came)
            {
                kept.reached.insert(id);
                kept.follows = Some(interval);
            }
        }
    }
}
