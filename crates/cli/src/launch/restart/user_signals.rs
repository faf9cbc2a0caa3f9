//! Passes signals on to `main`, or to each rank here.
//!
//! Going back undoes what the program has made of a signal, and nobody sends it again. So every warden keeps each one until a
//! later checkpoint is whole, and replays it in any incarnation that begins from an earlier one.

use super::network::Message;
use super::run::{Phase, WorkerState};
use super::state::{Term, Warden};
use crate::launch::signals;
use crate::threads;
use lockclock_node::sendings::{Claim, REPEAT, Sendings};
use lockclock_protocol::job::Mode;
use lockclock_protocol::restart::{CheckpointId, Driver, Over};
use lockclock_protocol::{Slot, Time, WorkerId};
use lockclock_sys::user_signal::{DELAY, Mark, UserSignal};
use lockclock_sys::warden::since_boot;
use std::collections::{BTreeSet, VecDeque};
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

/// Beyond this the oldest is forgotten, as the kernel forgets all but one of those that are pending.
const MAX_KEPT: usize = 64;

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
    pass_word(Word::Own(Claim { signal, is_decisive: !signal.asks_for_end() }));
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
        let (mut sendings, mut links, me) = (Sendings::default(), Vec::new(), warden.me.machine);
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
                if links.is_empty() {
                    links.extend((0..all).filter(|&it| it != me).map(|it| warden.network.beats_to(it)));
                }
                links.iter().for_each(|link| link.send(Message::Signalled(me, claim, name)));
            }
            let members = warden.term().map_or(all.into(), |term| term.incarnation.members.len());
            sendings.poll_due(Slot(me), members, now).into_iter().for_each(add);
            if sendings.is_idle() {
                links.clear();
            }
        }
    });
}

/// For a spare, which cannot tell for itself which signals a checkpoint has.
pub fn forget_oldest(number: i32) {
    let mut kept = kept();
    kept.iter().position(|it| it.signal.number == number).inspect(|&index| _ = kept.remove(index));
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
        // A program must not be spared an end for want of a handler. It may have been about to die when the job went back.
        // But many outlive a hangup, and must not die of it now that they are back before their handler.
        let is_past_hangup = it.signal.number == libc::SIGHUP && it.follows.is_some();
        if is_past_hangup || !it.signal.asks_for_end() {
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
    let last =
        term.wait(|state| Some(state.logic.heritage.as_ref().map(|it| it.manifest.id).unwrap_or_default()))?;
    let is_saved = |it: &Kept| it.follows.is_some_and(|checkpoint| checkpoint < last);
    let is_spare = |&machine: &u16| term.incarnation.members.iter().all(|it| it.machine != machine);
    let mut kept = kept();
    for saved in kept.iter().filter(|it| is_saved(it) && term.place() == 0) {
        let links =
            (0..term.warden.setting.job.machines).filter(is_spare).map(|it| term.warden.network.beats_to(it));
        links.for_each(|link| link.send(Message::SignalSaved(saved.signal.number)));
    }
    kept.retain(|it| !is_saved(it));
    Ok(kept.len())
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
