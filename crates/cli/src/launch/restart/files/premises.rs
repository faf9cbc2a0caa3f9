//! Noting a checkpoint's [`Premises`], and refusing to resume it under others.
//!
//! Nothing shows which variables a program has used, since an interpreter copies them all. So one counts if the program or
//! one of its scripts has its name anywhere, unless it describes the session or the machine.

use super::TRUST_VARIABLE;
use super::own::Own;
use super::versions::{SMALL_BYTES, begins_with, is_untouched, version_of};
use crate::launch::nodes::environment;
use crate::launch::setting::Setting;
use lockclock_node::program::find_program_on;
use lockclock_node::seal::fingerprint;
use lockclock_protocol::restart::{Heritage, Peer, Place, Premises, Reading, Record, Version};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// The variables that differ from one login or allocation to the next. A name that ends in `*` stands for all that begin so.
const OF_THE_SESSION: &str = "_ PATH LD_* HOME USER LOGNAME MAIL SHELL SHLVL PWD OLDPWD HOST HOSTNAME TMP TEMP TMPDIR \
    LANG LANGUAGE LC_* TERM* COLORTERM LINES COLUMNS DISPLAY PS1 STY WINDOW TMUX* SSH_* XDG_* DBUS_* KRB5* SUDO_* \
    ENVIRONMENT LOCKCLOCK_* OMP_* GOMP_* KMP_* SLURM* SRUN_* PMI* OMPI_* PBS_* LSB_* LSF_* SGE_* JOB_ID";
/// But these say which task of an array the job is.
const OF_THE_TASK: [&str; 5] =
    ["SLURM_ARRAY_TASK_ID", "PBS_ARRAYID", "PBS_ARRAY_INDEX", "LSB_JOBINDEX", "SGE_TASK_ID"];

/// Those of this command that may be the program's parameters.
pub fn variables(setting: &Setting) -> BTreeMap<OsString, [u8; 32]> {
    let may_count = |name: &str| {
        let matches = |it: &str| it.strip_suffix('*').map_or(it == name, |start| name.starts_with(start));
        OF_THE_TASK.contains(&name) || !OF_THE_SESSION.split(' ').any(matches)
    };
    let all = environment(setting).into_iter().filter(|(name, _)| may_count(&name.to_string_lossy()));
    all.map(|(name, value)| (name, fingerprint(value.as_bytes()))).collect()
}

/// The sources among the files that have been read since the last checkpoint.
pub fn new_sources<'a>(readings: impl Iterator<Item = &'a Reading>, setting: &Setting) -> Premises {
    let named = super::paths_in(setting.program[1..].iter().cloned());
    let named = BTreeSet::from_iter(named.iter().flat_map(fs::canonicalize));
    let mut premises = Premises::default();
    for Reading { place, target, version, .. } in readings {
        let at = |path: &Path| Place { disks: place.disks, path: path.into() };
        let target = Path::new(target);
        if named.contains(target) || is_own_module(target) {
            premises.add_source(at(place.path()), *version);
        } else if let Some(module) = module_of(target).filter(|it| is_own_module(it))
            && let Some(version) = version_of(&module)
        {
            premises.add_source(at(&module), version);
        }
    }
    premises
}

/// Installed modules are like the system's libraries, of which each machine has its own.
fn is_own_module(path: &Path) -> bool {
    let is_installation = |it: &Path| {
        it.file_name().is_some_and(|name| name.as_bytes().starts_with(b"python"))
            && it.parent().is_some_and(|above| above.ends_with("lib") || above.ends_with("lib64"))
    };
    path.extension().is_some_and(|it| it == "py") && !path.ancestors().any(is_installation)
}

/// Python reads `__pycache__/NAME.TAG.pyc` in place of `NAME.py`.
fn module_of(cached: &Path) -> Option<PathBuf> {
    let folder = cached.parent().filter(|it| it.ends_with("__pycache__"))?.parent()?;
    Some(folder.join(cached.file_prefix()?).with_extension("py"))
}

fn differs(path: &Path, then: &Version) -> io::Result<bool> {
    let status = fs::metadata(path)?;
    Ok(status.is_file()
        && !is_untouched(&status, then)
        && (status.len() != then.length || begins_with(path, then)? == Some(false)))
}

/// Fails if a source has changed that is on this member's disks, or on those of no member.
pub fn check_sources(Heritage { manifest, undo }: &Heritage, me: Peer, members: &[Peer]) -> Result<(), String> {
    let own = Own::of(undo);
    // What the job has read or changed since the checkpoint is judged by the log.
    let read = undo.records().filter_map(|it| if let Record::Read(it) = it { Some(&it.place) } else { None });
    let read = BTreeSet::from_iter(read);
    for (place, version) in &manifest.premises.sources {
        let is_others = |disks| disks != me.disks && members.iter().any(|it| it.disks == disks);
        let is_excused = place.disks.is_some_and(is_others) || read.contains(place) || own.has_name(place.path());
        // One that is gone or closed, as a staged input may be, asks no other question.
        if !is_excused && differs(place.path(), version).unwrap_or(false) {
            return Err(format!(
                "{} has changed since the program read it, and the job would go on with the old one; put that back, or \
                 remove --data to start anew, or set {TRUST_VARIABLE}=1",
                place.path().display()
            ));
        }
    }
    Ok(())
}

/// Fails if this command has another value for a variable that the program names.
pub fn check_variables(then: &Premises, setting: &Setting) -> Result<(), String> {
    let now = variables(setting);
    let changed = now.keys().chain(then.variables.keys()).filter(|&it| now.get(it) != then.variables.get(it));
    let changed = Vec::from_iter(changed);
    if changed.is_empty() {
        return Ok(());
    }
    let program = find_program_on(&setting.variable("PATH").unwrap_or_default(), &setting.program[0]);
    let scripts = then.sources.iter().filter(|it| it.1.length <= SMALL_BYTES).map(|it| it.0.path());
    let texts = program.iter().map(PathBuf::as_path).chain(scripts).flat_map(fs::read);
    // The text of `python -c` is an argument.
    for text in texts.chain(setting.program[1..].iter().map(|it| it.as_bytes().to_vec())) {
        if let Some(name) = changed.iter().find(|it| memchr::memmem::find(&text, it.as_bytes()).is_some()) {
            return Err(format!(
                "the variable {} is not as it was, and the job would go on with the old value; give it that, or remove \
                 --data to start anew, or set {TRUST_VARIABLE}=1",
                name.display()
            ));
        }
    }
    Ok(())
}
