//! A warden's answer to a worker that is about to look at a name, or to list a directory.

use super::files::{Recorder, looks};
use super::logging::record;
use super::state::Term;
use lockclock_protocol::WorkerId;
use lockclock_protocol::restart::{Answer, Difference, Driver, Over, Record, Stake, View};
use lockclock_sys::warden::{Contest, Inquiry, Manner, Measure, Showing};
use std::path::Path;

/// Decides what the worker is to find. That is recorded too, unless it is for the worker to tell.
pub fn answer(term: &Term, worker: WorkerId, inquiry: &Inquiry) -> Result<Showing, Over> {
    let (path, question) = (Path::new(&inquiry.path), looks::question_of(inquiry));
    let (is_concerned, is_over) = term.with(|state| {
        let past = &state.run.workers.past;
        (past.concerns(path, question), past.is_over())
    })?;
    let mut view = View::Present;
    if is_concerned {
        record(term, Recorder::settle)?;
        view = term.with(|state| {
            let log = &state.logic.heritage.as_ref().expect("it has been recovered").undo;
            state.run.workers.past.view(log, term.warden.now(), path, question)
        })?;
    }
    match view {
        View::Overdue => Err(term.stop(format!(
            "{} has changed since the program looked at it, and after going back it has come there too late to be shown what \
             it saw",
            path.display()
        ))),
        View::Past(answer, difference) => {
            let showing = describe(&answer, difference);
            let answer = match &showing {
                Showing::Entries(changes) => looks::list_with(path, changes).map_or(answer, Answer::Entries),
                _ => answer,
            };
            record(term, |recorder| {
                recorder.note_look(worker, inquiry, answer);
                recorder.settle()
            })?;
            Ok(showing)
        }
        View::Present | View::Claimed => {
            if view == View::Claimed {
                note_stake(term, Contest::Lasting)?;
            }
            // What cannot be listed by its name here cannot be compared later either.
            if let Some(Ok(entries)) = (inquiry.manner == Manner::List).then(|| looks::list(path)) {
                record(term, |recorder| {
                    recorder.note_look(worker, inquiry, Answer::Entries(entries.into()));
                    recorder.take_records()
                })?;
            }
            Ok(Showing::Present { is_for_good: is_over })
        }
    }
}

fn describe(answer: &Answer, difference: Difference) -> Showing {
    match (answer, difference) {
        (Answer::Entries(then), Difference::Entries(names)) => {
            Showing::Entries(names.into_iter().map(|name| (name.clone(), then.get(&name).copied())).collect())
        }
        (&Answer::Found { mode, length, modified }, _) => {
            Showing::Thing(Some(Measure { mode, length, modified }))
        }
        _ => Showing::Thing(None),
    }
}

/// Returns once every machine that needs to knows of it. Others may still have a past to show, though this one has none.
pub fn note_stake(term: &Term, contest: Contest) -> Result<Showing, Over> {
    let (has_past, may_be_anywhere) =
        term.with(|state| (!state.run.workers.past.is_over(), state.run.workers.past.may_be_anywhere()))?;
    if !may_be_anywhere {
        return Ok(Showing::Present { is_for_good: true });
    }
    let stake = match contest {
        Contest::Made(name) if has_past => Stake::Made(name),
        Contest::Refused(name) if has_past => Stake::Refused(name),
        Contest::Removed(name) if has_past => Stake::Removed(name),
        _ => Stake::Lasting,
    };
    let is_for_good = stake == Stake::Lasting;
    record(term, |_| vec![Record::Contending(stake)])?;
    Ok(Showing::Present { is_for_good })
}

/// Why no checkpoint may be taken yet.
pub fn obstacle(term: &Term) -> Result<Option<String>, Over> {
    term.with(|state| {
        let owed = state.run.workers.past.owed(&state.logic.heritage.as_ref()?.undo, term.warden.now())?;
        Some(format!("the program has yet to look again at {}, which has changed", owed.display()))
    })
}
