//! Bringing what a machine's recorder finds into the undo log.

use super::files::{Recorder, silence, stash};
use super::state::{Term, complete};
use lockclock_protocol::restart::{Driver, Over, Record};
use std::sync::Mutex;
use std::time::Duration;

/// Returns once every member has what the recorder `finds`, and tells whether that is then settled.
pub fn record(term: &Term, finds: impl FnOnce(&mut Recorder) -> Vec<Record>) -> Result<bool, Over> {
    let recorder = term.with(|state| state.run.workers.recorder.clone())?;
    let mut recorder = recorder.lock().expect("a panic aborts");
    let uncopied = term.with(|state| std::mem::take(&mut state.logic.run.uncopied))?;
    uncopied.into_iter().for_each(|file| recorder.uncopied.add(file));
    let mut records = finds(&mut recorder);
    if !records.is_empty() && !std::mem::replace(&mut recorder.is_introduced, true) {
        records.insert(0, Record::Warden(silence::own_process(term.me())));
    }
    if let Some(reason) = &recorder.objection {
        return Err(term.stop(reason.clone()));
    }
    for path in recorder.stashes.take_new() {
        term.warden.note_stash(recorder.interval, path);
    }
    let is_final = records.iter().any(|it| matches!(it, Record::Irreversible(_)));
    complete(term.log(recorder.interval, records))?;
    // Nothing will be put back from these any more, and the reason may be a child that would find them.
    if is_final {
        let stashes = term.with(|state| state.logic.heritage.as_ref().map(|it| it.undo.stashes()))?;
        stash::remove(stashes.iter().flatten());
    }
    Ok(recorder.is_settled())
}

/// Logs the readings that are waiting, since someone may be about to hear of them by a way that the warden does not see.
///
/// With `--data` they are logged [in advance](Record::Advance), which spares a sync on every machine for each file that is read.
pub fn hasten_readings(term: &Term, recorder: &Mutex<Recorder>) -> Result<(), Over> {
    if recorder.lock().expect("a panic aborts").has_unsent_readings() {
        record(
            term,
            if term.warden.folder.is_some() { Recorder::advance_readings } else { Recorder::flush_readings },
        )?;
    }
    Ok(())
}

/// Waits until the warden has a lease, and gives its end on the workers' clock.
pub fn await_lease(term: &Term) -> Result<Duration, Over> {
    // That clock is read first, so that a freeze between the two readings can only shorten the lease.
    term.wait(|state| {
        Some(lockclock_sys::warden::since_boot() + state.logic.agreement.lease_left(term.warden.now())?)
    })
}
