//! The last step of the job's output where no head takes it, its gathering for workers, and the check that a job which resumes has lost none.
//!
//! Why it is safe. Bytes count as shown only once they have left this machine's care: they are in a pipe, in a synced file, or with
//! `srun`. The others stay in the manifest, from which the next initiator or the job that resumes shows them.

use super::relay::{self, Delivery, Relay};
use super::run::Phase;
use super::state::{Term, Warden};
use super::streams::Streams;
use crate::launch::event::Interrupted;
use crate::launch::nodes::console::{Cut, sync_output, write_output_in_steps};
use crate::terminal::say;
use lockclock_protocol::WorkerId;
use lockclock_protocol::job::Ending;
use lockclock_protocol::restart::{
    Destination, Driver, Gathering, Manifest, Note, Over, Termination, unshown,
};
use lockclock_sys::warden::Occasion;
use signal_hook::consts::SIGPIPE;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;

const NO_SRUN: &str = "the connection to srun has ended, so the job's output has nowhere to go";
const NO_DAEMON: &str = "Slurm's process on this machine has died, so the machine leaves the job";
/// How much of a file is searched at once.
const SEARCH_BYTES: u64 = 1 << 20;

/// Writes the output that begins at `offset` to this process's own, but for what has been shown.
pub fn show(term: &Term, offset: u64, output: &[u8]) {
    let warden = &term.warden;
    match warden.with(|state| (state.has_lost_srun, state.logic.is_output_cut)) {
        (true, _) => return adjourn(term),
        (_, true) => return,
        _ => {}
    }
    // The initiator of an earlier incarnation may still be writing the same bytes to a slow reader.
    let _turn = io::stdout().lock();
    let rest = unshown(output, offset, warden.with(|state| state.logic.agreement.shown()));
    let start = offset + (output.len() - rest.len()) as u64;
    // If this machine is lost, the others show again whatever they have not heard of.
    let relay = (warden.setting.ends.is_slurms && !rest.is_empty()).then(Relay::own).flatten();
    let note = |count: usize| {
        if relay.is_none() {
            warden.with(|state| state.logic.agreement.note_shown(start + count as u64));
        }
    };
    let is_stopping = || warden.with(|state| state.has_had_sigterm());
    let outcome = match write_output_in_steps(rest, note, is_stopping) {
        Err(Cut::Stalled(count)) => return term.cut_output(start + relay.map_or(count as u64, |_| 0)),
        Err(Cut::Broken) if is_stopping() => return warden.with(|state| state.logic.is_output_cut = true),
        Err(Cut::Broken) => Err(Ending { status: Interrupted(SIGPIPE).status(), reason: None }),
        Ok(()) if warden.folder.is_some() && !rest.is_empty() => sync_output().map_err(Ending::failed),
        Ok(()) => Ok(()),
    };
    if let (Some(relay), Ok(())) = (relay, &outcome) {
        let ends = &warden.setting.ends;
        let printer = (ends.is_relayed || ends.output_file.is_some()).then(relay::local_srun).flatten();
        match relay.await_delivery(printer, is_stopping) {
            Delivery::Done => {}
            Delivery::Unconfirmed => return term.cut_output(start),
            Delivery::NoSrun if warden.folder.is_some() => {
                say(NO_SRUN);
                term.cut_output(start);
                warden.with(|state| state.has_lost_srun = true);
                return adjourn(term);
            }
            Delivery::NoSrun => {
                let Over = term.stop(NO_SRUN.into());
                return;
            }
            Delivery::NoDaemon => {
                return warden.with(|state| state.logic.agreement.give_up(Ending::failed(NO_DAEMON.into())));
            }
        }
    }
    let filtered_at = relay.filter(|it| it.may_have_kept_some()).map(|_| warden.me);
    warden.with(|state| match outcome {
        Ok(()) => state.logic.agreement.note_filtered(offset + output.len() as u64, filtered_at),
        Err(ending) => state.logic.agreement.end(ending),
    });
}

/// Has a job that has lost `srun` stop at a last checkpoint, which keeps the output. Each incarnation must be asked anew.
fn adjourn(term: &Term) {
    // If this one is over, the next begins by showing.
    let _ = term.send(term.initiator(), Note::Adjourn(Termination::Command));
}

/// The file that takes this machine's output, if one is known to.
pub fn destination(warden: &Warden) -> Option<Destination<'_>> {
    let ends = &warden.setting.ends;
    let is_for_all = warden.streams == Streams::Heads || ends.is_slurms;
    let (name, length) = ends.output_file.as_ref()?;
    Some(Destination { name, length: *length, disks: (!is_for_all).then_some(warden.me.disks) })
}

/// The name of the file that takes the job's output, and its device and inode, if this machine has one of that name.
pub fn identity(term: &Term) -> Result<Option<(OsString, [u64; 2])>, Over> {
    let name = term.with(|state| state.logic.run.output_file.clone())?;
    Ok(name.and_then(|name| std::fs::metadata(&name).ok().map(|it| (name, [it.dev(), it.ino()]))))
}

/// Waits until the output has come as far as a worker's next step needs. Gives false if the worker must ask again.
pub fn gather(term: &Term, worker: WorkerId, occasion: Occasion) -> Result<bool, Over> {
    let setting = &term.warden.setting;
    let (is_file, has_far_children) =
        term.with(|state| (state.logic.run.output_file.is_some(), state.logic.run.has_gathered_for_others))?;
    // Nobody sees what a child reads. The job cannot go back behind its start anyway, unless it may run twice.
    let may_run_twice = setting.checkpoints.is_some_and(|it| it.reruns_children);
    let how = match occasion {
        Occasion::Look => Gathering::Show,
        Occasion::Spawn if is_file && !may_run_twice => Gathering::Show,
        _ if setting.ends.is_terminal => return Ok(true),
        // A child here shares its pipe with `main`, which prints for all threads.
        Occasion::Spawn if term.place() == 0 => return Ok(true),
        Occasion::Wait if term.place() == 0 && !has_far_children => return Ok(true),
        Occasion::Spawn | Occasion::Wait => Gathering::Hold,
    };
    let is_done = term.with(|state| state.logic.gather(how))?;
    term.wait(|state| {
        let is_running =
            state.run.workers.all.get(&worker).is_none_or(|it| matches!(it.phase, Phase::Running));
        let is_done = is_done(&state.logic) || state.logic.run.ending.is_some();
        (is_done || !is_running).then_some(is_done)
    })
}

/// For a job that resumes: fails if its output would go on in a file that has lost what came before.
pub fn check_file(term: &Term, manifest: &Manifest) -> Result<(), String> {
    let shown = term.warden.with(|it| it.logic.agreement.shown()).max(manifest.output_offset);
    // The machine that sees the file of `srun` need not be the one that conducts.
    let own = term.rules().output_file.filter(|it| it.disks.is_none() || term.place() == 0);
    if shown > 0 && term.me().machine == 0 && term.rules().is_output_hidden() {
        say(format_args!(
            "the output goes on after its first {shown} bytes; the file of srun cannot be seen from here, and has lost \
             those unless it was opened with >> or --open-mode=append"
        ));
    }
    let Some((own, file)) = own.zip(manifest.output_file.as_ref()) else { return Ok(()) };
    let sample = file.sample(shown).filter(|_| file.is(own));
    // A file that cannot be read here is judged by its length alone.
    if file.is_cut(own, shown) || sample.is_some_and(|(line, start)| lacks(own, line, start).unwrap_or(false))
    {
        return Err(format!(
            "{} had the job's output so far, and has been emptied or cut; put it back, or do without it and set {}=1. \
             To keep it, give >> in place of >, and give sbatch --open-mode=append",
            own.name.display(),
            super::files::TRUST_VARIABLE
        ));
    }
    Ok(())
}

/// Whether a file has these bytes nowhere from `start` on. A head's file may not be the one that this machine finds.
fn lacks(destination: Destination, line: &[u8], start: u64) -> io::Result<bool> {
    let mut file = File::open(destination.name)?;
    if file.metadata()?.len() < destination.length {
        return Ok(false);
    }
    file.seek(SeekFrom::Start(start))?;
    let mut bytes = Vec::new();
    while (&mut file).take(SEARCH_BYTES).read_to_end(&mut bytes)? > 0 {
        if bytes.windows(line.len()).any(|it| it == line) {
            return Ok(false);
        }
        bytes.drain(..bytes.len().saturating_sub(line.len()));
    }
    Ok(true)
}
