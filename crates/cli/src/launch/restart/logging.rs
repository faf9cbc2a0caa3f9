//! Bringing what a machine's recorder finds into the undo log.

use super::files::Recorder;
use super::state::{State, Term, complete};
use lockclock_protocol::restart::{Driver, Over, Record};
use std::time::Duration;

/// How long deferred changes are left to gather, so that they share a round.
const DEFERRAL_TIME: Duration = Duration::from_millis(4);

/// Returns once every member has what the recorder `finds`, and tells whether that is then settled.
pub fn record(term: &Term, finds: impl FnOnce(&mut Recorder) -> Vec<Record>) -> Result<bool, Over> {
    with_recorder(term, |recorder| {
        let records = finds(recorder);
        log(term, recorder, records)
    })
}

/// The same, but it does not wait for records that can be [deferred](super::files::deferral).
pub fn record_or_defer(term: &Term, finds: impl FnOnce(&mut Recorder) -> Vec<Record>) -> Result<bool, Over> {
    with_recorder(term, |recorder| {
        let mut records = finds(recorder);
        if !records.is_empty()
            && let Some(position) =
                term.look(|state| may_defer(term, state).then(|| state.logic.position()))?
        {
            let was_idle = recorder.deferral.is_logged();
            records = recorder.defer(position, records);
            if was_idle && records.is_empty() {
                term.with(|state| state.run.workers.has_deferred = true)?;
            }
        }
        if records.is_empty() { Ok(()) } else { log(term, recorder, records) }
    })
}

/// With `--data`, a record must be on every disk. After going back, others show their workers the past by what the log has.
fn may_defer(term: &Term, state: &State) -> bool {
    let is_present =
        state.logic.heritage.iter().all(|it| it.manifest.id.incarnation == term.incarnation.number);
    term.warden.folder.is_none() && is_present
}

fn with_recorder(term: &Term, work: impl FnOnce(&mut Recorder) -> Result<(), Over>) -> Result<bool, Over> {
    let recorder = term.look(|state| state.run.workers.recorder.clone())?;
    let mut recorder = recorder.lock().expect("a panic aborts");
    let uncopied = term.look(|state| std::mem::take(&mut state.logic.run.uncopied))?;
    uncopied.into_iter().for_each(|file| recorder.uncopied.add(file));
    if term.look(|state| state.logic.run.has_forgone)? {
        recorder.keep_no_bytes();
    }
    work(&mut recorder)?;
    recorder.note_logged();
    Ok(recorder.is_settled())
}

/// Returns once every member has these records, and all that the recorder has deferred.
pub fn log(term: &Term, recorder: &mut Recorder, records: Vec<Record>) -> Result<(), Over> {
    for path in recorder.stashes.take_new() {
        term.warden.note_stash(recorder.interval, path);
    }
    let (has_deferred, count) = (!recorder.deferral.is_logged(), send_deferred(term, recorder)?);
    if !records.is_empty() {
        tracing::debug!("waiting for the undo log");
    }
    complete(term.log(recorder.interval, records))?;
    if has_deferred {
        complete(term.await_logged())?;
        recorder.deferral.note_logged(count);
    }
    Ok(())
}

fn send_deferred(term: &Term, recorder: &mut Recorder) -> Result<u64, Over> {
    let (unsent, count) = recorder.deferral.take_unsent();
    if !unsent.is_empty() {
        term.begin_logging(recorder.interval, unsent)?;
    }
    Ok(count)
}

/// Logs what has been deferred, beside the program, until the incarnation is over.
pub fn log_deferred(term: &Term) -> Result<(), Over> {
    loop {
        let recorder = term.wait(|State { run, .. }| {
            std::mem::take(&mut run.workers.has_deferred).then(|| run.workers.recorder.clone())
        })?;
        let recorder = || recorder.lock().expect("a panic aborts");
        while !recorder().deferral.is_logged() {
            std::thread::sleep(DEFERRAL_TIME);
            let count = send_deferred(term, &mut recorder())?;
            complete(term.await_logged())?;
            recorder().deferral.note_logged(count);
        }
    }
}
