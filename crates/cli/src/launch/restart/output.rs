//! The file that takes the job's output: it has what a worker is about to look for, and a job that resumes has lost none of it.

use super::run::Phase;
use super::state::Term;
use crate::terminal::say;
use lockclock_protocol::WorkerId;
use lockclock_protocol::restart::{Destination, Driver, Gathering, Manifest, Over};
use lockclock_sys::warden::Occasion;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;

/// How much of a file is searched at once.
const SEARCH_BYTES: u64 = 1 << 20;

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
