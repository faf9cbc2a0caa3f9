//! Answering a worker's call that another program may forestall.
//!
//! Why it is safe. An attempt is among the warden's `unmade` ones from before its first record until the call may have changed something,
//! and the next incarnation withdraws those. It [waits](await_calls) for the calls that the warden makes itself, so a member knows all their outcomes.

use super::files::gates::{self, Owner};
use super::files::takings::{self, Call};
use super::files::{TRUST_VARIABLE, claims, resolve};
use super::logging::{await_lease, record};
use super::state::{Term, Warden};
use lockclock_protocol::WorkerId;
use lockclock_protocol::restart::{Attempt, Driver, Over, Record, Taking, UndoLog};
use lockclock_sys::warden::{Change, Name, ToWorker};
use rustix::io::Errno;

/// Logs what a worker's attempt needs, and makes it if it is the warden's to make.
pub fn answer(
    term: &Term,
    attempt: Attempt,
    (worker, pid): (WorkerId, u32),
    change: &Change,
    can_mark: bool,
    flags: Option<u32>,
) -> Result<ToWorker, Over> {
    let loses_setgid = matches!(change, Change::Directory(name) if resolve(pid, name).is_some_and(|it| claims::loses_setgid(&it)));
    let claimed = claims::name_claimed_by(pid, change);
    let (mut is_taken, mut is_marked, mut call, mut taking) = (false, false, None, None);
    term.warden.with(|state| state.logic.unmade.insert(attempt));
    record(term, |recorder| {
        let mut records = recorder.prepare_attempt(attempt, worker, pid, change.clone());
        is_taken = claimed.is_some_and(|path| recorder.has_found_taken(&path));
        call = recorder.prepare_taking((term.me().boot, attempt), pid, change, flags, &mut records);
        if let Some(Record::Taking(_, it)) = records.last() {
            taking = Some(it.clone());
        } else if can_mark && !loses_setgid {
            records.extend(recorder.mark(attempt).inspect(|_| is_marked = true));
        }
        records
    })?;
    if let Some(call) = call {
        let outcome = make(term, attempt, &call, taking)?;
        if takings::stands(outcome) {
            record(term, |recorder| recorder.keep(attempt))?;
            call.drop_receipt();
        } else {
            withdraw(term, attempt)?;
        }
        return Ok(ToWorker::Took(outcome.err().map(Errno::raw_os_error)));
    }
    let lease = await_lease(term)?;
    term.with(|state| state.logic.unmade.remove(&attempt))?;
    Ok(match (is_taken, is_marked) {
        (true, _) => ToWorker::Taken,
        (false, true) => ToWorker::Mark(lease),
        (false, false) => ToWorker::Lease(lease),
    })
}

fn make(
    term: &Term,
    attempt: Attempt,
    call: &Call,
    taking: Option<Box<Taking>>,
) -> Result<Result<(), Errno>, Over> {
    let note = |outcome: &Result<(), Errno>| {
        if takings::stands(*outcome) {
            term.warden.with(|state| state.logic.unmade.remove(&attempt));
        }
    };
    let calling = term.warden.calls.read().expect("a panic aborts");
    if call.way.is_some() {
        await_lease(term)?;
        let outcome = if call.receipt.is_some() {
            call.make_with_receipt()
        } else {
            Some(call.make(call.way.as_ref()))
        };
        if let Some(outcome) = outcome.filter(|&it| takings::stands(it) || !call.has_lost_way(it)) {
            note(&outcome);
            return Ok(outcome);
        }
        // The log must not rely on a receipt that is not made.
        let bare = taking.map(|it| Record::Taking(attempt, Taking { receipt: None, ..*it }.into()));
        record(term, |_| bare.into_iter().chain([Record::Unfenced(attempt, term.me().boot)]).collect())?;
    }
    await_lease(term)?;
    let outcome = call.make(None);
    note(&outcome);
    drop(calling);
    record(term, |recorder| recorder.note_returned(attempt)).map(|_| outcome)
}

/// Logs that an attempt has changed nothing, and tells whether the recorder is then settled.
pub fn withdraw(term: &Term, attempt: Attempt) -> Result<bool, Over> {
    term.warden.with(|state| state.logic.unmade.insert(attempt));
    let mut refused = None;
    let is_settled = record(term, |recorder| {
        let records = recorder.withdraw(attempt);
        refused = recorder.refused.take();
        records
    })?;
    if let Some(path) = refused
        .filter(|_| term.incarnation.number > 0 && term.warden.setting.variable(TRUST_VARIABLE).is_none())
    {
        let is_its = |it: &Record| matches!(it, Record::MayBeKept(its) if *its == path);
        if term.with(|state| state.logic.heritage.iter().any(|it| it.undo.records().any(is_its)))? {
            return Err(term.stop(format!(
                "the program has tried in vain to lock {}, and a machine that was lost may be what has that lock; if that machine is \
                 down, set {TRUST_VARIABLE}=1",
                path.display()
            )));
        }
    }
    term.with(|state| state.logic.unmade.remove(&attempt)).map(|_| is_settled)
}

/// The answer to a worker that is about to make a name, or to change its mode or times.
pub fn way_to(term: &Term, pid: u32, name: &Name) -> Result<ToWorker, Over> {
    let mut way = None;
    record(term, |recorder| {
        way = recorder.way_to(term.me().boot, pid, name);
        // A gate may be made next, and only the log says where to look for that.
        if way.as_ref().is_some_and(|it| !it.1) { recorder.take_records() } else { Vec::new() }
    })?;
    Ok(ToWorker::Way(way))
}

/// Returns once the warden makes no call for an earlier incarnation's worker.
pub fn await_calls(warden: &Warden) {
    drop(warden.calls.write().expect("a panic aborts"));
}

/// Closes the [`gates`] through which an earlier incarnation's calls may have gone, but for those of the other members, who close
/// their own. Gives the obstacle, if there is one that may pass.
pub fn close_gates(term: &Term, log: &UndoLog) -> Option<String> {
    for record in log.outstanding() {
        let Record::Bin(bin, boot) = record else { continue };
        let owner = match term.incarnation.members.iter().find(|it| it.boot == *boot) {
            Some(member) if *member != term.me() => continue,
            Some(_) => Owner::Living,
            None => Owner::Lost,
        };
        if let Err(error) = gates::close(bin.as_ref(), owner) {
            return Some(format!("{} cannot be emptied: {error}", bin.display()));
        }
    }
    None
}
