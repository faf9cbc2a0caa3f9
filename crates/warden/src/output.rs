//! The file that takes the job's output: it has what a worker is about to look for, and a job that resumes has lost none of it.

use super::folder::Folder;
use super::keepers::{lacks, own_file};
use super::logging::record;
use super::run::{Measured, Phase};
use super::state::Term;
use super::streams::Streams;
use lockclock_launch::terminal::say;
use lockclock_protocol::WorkerId;
use lockclock_protocol::restart::{
    CheckpointId, Destination, Driver, Gathering, Heritage, Manifest, Over, Record, unshown,
};
use lockclock_sys::descriptor::send_file;
use lockclock_sys::warden::{self, Extent, Occasion, ToWorker, encode};
use rustix::fs::{OFlags, fcntl_getfl, fstat, tell};
use std::ffi::{OsStr, OsString};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;

/// The name of the file that takes the job's output, and its device and inode, if this machine has one of that name.
pub fn identity(term: &Term) -> Result<Option<(OsString, [u64; 2])>, Over> {
    let name = term.with(|state| state.logic.run.output_file.clone())?;
    Ok(name.and_then(|name| std::fs::metadata(&name).ok().map(|it| (name, [it.dev(), it.ino()]))))
}

/// Waits until the output has come as far as a worker's next step needs. Gives how much is held, unless the worker must ask again.
pub fn gather(term: &Term, worker: WorkerId, occasion: Occasion) -> Result<Option<u64>, Over> {
    let setting = &term.warden.setting;
    let (is_file, has_far_children) =
        term.with(|state| (state.logic.run.output_file.is_some(), state.logic.run.has_gathered_for_others))?;
    // Nobody sees what a child reads. The job cannot go back behind its start anyway, unless it may run twice.
    let may_run_twice = setting.checkpoints.is_some_and(|it| it.reruns_children);
    let how = match occasion {
        Occasion::Look => Gathering::Show,
        Occasion::Measure => Gathering::Measure,
        Occasion::Spawn if is_file && !may_run_twice => Gathering::Show,
        _ if setting.ends.is_terminal => return Ok(Some(0)),
        // A child here shares its pipe with `main`, which prints for all threads.
        Occasion::Spawn if term.place() == 0 => return Ok(Some(0)),
        Occasion::Wait if term.place() == 0 && !has_far_children => return Ok(Some(0)),
        Occasion::Spawn | Occasion::Wait => Gathering::Hold,
    };
    let answer = term.with(|state| state.logic.gather(how))?;
    term.wait(|state| {
        let is_running =
            state.run.workers.all.get(&worker).is_none_or(|it| matches!(it.phase, Phase::Running));
        let held = answer(&state.logic).or(state.logic.run.ending.as_ref().map(|_| 0));
        (held.is_some() || !is_running).then_some(held)
    })
}

/// The file that takes this machine's output, if the job would rather give up going back than stop for a spool's limits.
/// Under `--rerun-children`, which `stop` does not take, it would not.
fn file_to_lend(term: &Term) -> Option<BorrowedFd<'static>> {
    let setting = &term.warden.setting;
    let number = match term.warden.streams {
        Streams::Own => libc::STDOUT_FILENO,
        Streams::Heads => setting.ends.heads_output?,
    };
    let is_lent = setting.checkpoints.is_some_and(|it| it.is_best_effort && !it.reruns_children);
    // SAFETY: it stays open for as long as this process runs.
    is_lent.then(|| unsafe { BorrowedFd::borrow_raw(number) })
}

/// Gives a worker that file.
pub fn lend(term: &Term, worker: WorkerId, socket: &UnixStream) -> Result<(), Over> {
    let answer = |it| warden::send(socket, &encode(&it)).map_err(|_| Over);
    let Some(file) = file_to_lend(term) else { return answer(ToWorker::Gathered(Some(0))) };
    if gather(term, worker, Occasion::Look)?.is_none() {
        return answer(ToWorker::Gathered(None));
    }
    term.with(|state| state.run.nodes.measured = None)?;
    record(term, |_| {
        vec![Record::Irreversible("did more than append to the file that takes its output".into())]
    })?;
    answer(ToWorker::Lent)?;
    send_file(socket.as_fd(), file).map_err(|_| Over)
}

/// Tells a worker what it would find in that file if it were lent. Nothing is shown for that, so the job can still go back.
pub fn measure(term: &Term, worker: WorkerId) -> Result<ToWorker, Over> {
    let (refusal, again) = (ToWorker::Gathered(Some(0)), ToWorker::Gathered(None));
    let Some(file) = file_to_lend(term) else { return Ok(refusal) };
    let (spool, last) =
        term.with(|state| (state.run.nodes.spool.clone(), state.run.nodes.measured.take()))?;
    let sight = || Some((extent_with(file, 0).ok()?, fstat(spool.as_ref()?).ok()?.st_size as u64));
    let is_barred = || term.with(|it| it.logic.heritage.iter().any(|it| it.undo.irreversible().is_some()));
    // A round of the wardens is needless while the file stays as it was, and all that is held comes by way of this spool.
    let before = sight().filter(|_| !term.warden.setting.ends.is_one_place);
    let known = before.zip(last).filter(|((now, _), last)| *now == last.file);
    let held =
        match known.and_then(|((_, spooled), last)| Some(last.held + spooled.checked_sub(last.spooled)?)) {
            Some(held) => Some(held),
            None => gather(term, worker, Occasion::Measure)?,
        };
    let Some(held) = held else { return Ok(again) };
    let Ok(extent) = extent_with(file, held) else { return Ok(refusal) };
    let is_steady = sight() == before;
    // Output flows while the job is barred, and after a commit. What was counted as held may then be in the file too.
    if is_barred()? {
        let Some(held) = gather(term, worker, Occasion::Look)? else { return Ok(again) };
        return Ok(extent_with(file, held).map_or(refusal, ToWorker::Measured));
    } else if known.is_some() && !is_steady {
        return Ok(again);
    }
    let measured = before.filter(|_| is_steady).map(|(file, spooled)| Measured { held, file, spooled });
    term.with(|state| state.run.nodes.measured = measured)?;
    Ok(ToWorker::Measured(extent))
}

fn extent_with(file: BorrowedFd, held: u64) -> rustix::io::Result<Extent> {
    let length = fstat(file)?.st_size as u64;
    let is_appended = held > 0 && fcntl_getfl(file)?.contains(OFlags::APPEND);
    let offset = if is_appended { length } else { tell(file)? } + held;
    Ok(Extent { offset, length: if held > 0 { length.max(offset) } else { length } })
}

/// The file in which this command's output would go on, if that has lost what came before.
pub fn lost_file(term: &Term, heritage: &Heritage) -> Option<OsString> {
    let shown = term.warden.with(|it| it.logic.agreement.shown()).max(heritage.manifest.output_offset);
    cut_file(term, &heritage.manifest, shown).or_else(|| cut_keeper(term, heritage))
}

/// For a job that resumes: fails if there is such a file, or if that has more than a backup of `--data` knows of.
pub fn check_file(term: &Term, heritage: &Heritage) -> Result<(), String> {
    let shown = term.warden.with(|it| it.logic.agreement.shown()).max(heritage.manifest.output_offset);
    // Whatever has been shown is of an earlier run, which had ended.
    if heritage.manifest.id == CheckpointId::default() {
        term.warden.folder.iter().for_each(|it| it.search().earlier = Default::default());
        return Ok(());
    }
    // The file was measured when the command began, so it says nothing of what the job has shown since.
    if term.warden.with(|it| it.has_been_spare || it.logic.shown_at_first.is_some()) {
        return Ok(());
    }
    if let Some(name) = lost_file(term, heritage) {
        if !is_rotated(term, &heritage.manifest, &name, shown) {
            return Err(format!(
                "{} had the job's output so far, and has been emptied or cut; put it back, or do without it and set {}=1. \
                 To keep it, give >> in place of >, -a to tee, and --open-mode=append to sbatch",
                name.display(),
                super::files::TRUST_VARIABLE
            ));
        }
        term.warden.folder.iter().for_each(|it| it.search().forgive());
    }
    let manifest = &heritage.manifest;
    let unconfirmed = unshown(&manifest.output, manifest.output_offset, shown).len() as u64;
    let outgrown = |it: &Folder| it.search().outgrown(&term.warden.setting, shown, unconfirmed);
    if let Some(name) = term.warden.folder.as_ref().and_then(outgrown) {
        return Err(format!(
            "--data is a copy, and {} has grown since that was made, so output could come twice; put that file back as it was \
             then, or set {}=1",
            name.display(),
            super::files::TRUST_VARIABLE
        ));
    }
    term.warden.with(|it| it.logic.shown_at_first = Some(shown));
    if shown > 0 && term.me().machine == 0 && term.rules().is_output_hidden() {
        say(format_args!(
            "the output goes on after its first {shown} bytes; Slurm does not say which file srun prints to, and that has lost \
             those unless it was opened with >> or --open-mode=append"
        ));
    }
    Ok(())
}

/// Whether the file that had this name has all the output under another, and the one that has it now is no older copy of that.
fn is_rotated(term: &Term, manifest: &Manifest, name: &OsStr, shown: u64) -> bool {
    let (setting, file) = (&term.warden.setting, manifest.output_file.as_ref());
    let renamed = term.warden.folder.as_ref().and_then(|it| it.search().earlier.renamed(setting, name));
    let Some((old, length)) = renamed else { return false };
    let sample = file.and_then(|it| it.sample(shown));
    let is_cut = file
        .zip(term.rules().output_file)
        .is_some_and(|(file, own)| file.is_cut(Destination { length, ..own }, shown));
    let is_new = own_file(setting).is_some_and(|(own, length, _)| own == name && length == 0)
        || sample.is_some_and(|(line, _)| lacks(name, line, 0).unwrap_or(false));
    // Otherwise the old one may have more than the new one has been taken to show.
    let is_settled = shown >= manifest.output_offset + manifest.output.len() as u64
        || term.rules().wishes.print_from.is_some();
    is_new
        && is_settled
        && !is_cut
        && sample.is_none_or(|(line, start)| lacks(&old, line, start).is_ok_and(|it| !it))
}

fn cut_file(term: &Term, manifest: &Manifest, shown: u64) -> Option<OsString> {
    // The machine that sees the file of `srun` need not be the one that conducts.
    let own = term.rules().output_file.filter(|it| it.disks.is_none() || term.place() == 0)?;
    let file = manifest.output_file.as_ref()?;
    // A head's file may not be the one that this machine finds. One that cannot be read here is judged by its length alone.
    let is_here = file.is(own) && std::fs::metadata(own.name).is_ok_and(|it| it.len() >= own.length);
    let is_lost = |(line, start)| is_here && lacks(own.name, line, start).unwrap_or(false);
    (file.is_cut(own, shown) || file.sample(shown).is_some_and(is_lost)).then(|| own.name.into())
}

/// The program may write the same lines to a file of its own, which other checks look after.
fn cut_keeper(term: &Term, heritage: &Heritage) -> Option<OsString> {
    let (search, logged) = (term.warden.folder.as_ref()?.search(), heritage.undo.places());
    let is_programs = |name| heritage.manifest.files.keys().chain(&logged).any(|it| it.path == name);
    search.earlier.cut(&term.warden.setting).find(|&name| !is_programs(name)).map(Into::into)
}
