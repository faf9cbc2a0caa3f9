//! Noting a checkpoint's [`Premises`], and refusing to resume it under others.
//!
//! A variable counts if the program has asked `getenv` for it. But an interpreter copies them all, so one also counts if the program or
//! one of its scripts has its name anywhere. None does that describes the session or the machine.
//!
//! An input that no argument names may be a program's parameters, or a list of work that others keep up. So it counts only if it
//! is the user's, is older than the job and stays as it is for as long as that runs. And it may grow.

use super::links::links_of;
use super::own::Own;
use super::versions::{SMALL_BYTES, begins_with, is_untouched, version_of};
use super::{FIRST_DIRECTORY, STARTED, TRUST_VARIABLE};
use lockclock_launch::nodes::environment;
use lockclock_launch::setting::Setting;
use lockclock_node::program::find_program_on;
use lockclock_node::seal::fingerprint;
use lockclock_protocol::restart::{Driver, Heritage, Peer, Place, Premises, Reading, Record, Version};
use lockclock_sys::warden::{is_installed, marks_of_variable};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::{fs, io, iter, path};

/// The variables that differ from one login or allocation to the next. A name that ends in `*` stands for all that begin so.
const OF_THE_SESSION: &str = "_ PATH LD_* HOME USER LOGNAME MAIL SHELL SHLVL PWD OLDPWD HOST HOSTNAME TMP TEMP TMPDIR \
    LANG LANGUAGE LC_* TERM* COLORTERM LINES COLUMNS DISPLAY PS1 STY WINDOW TMUX* SSH_* XDG_* DBUS_* KRB5* SUDO_* \
    ENVIRONMENT LOCKCLOCK_* OMP_* GOMP_* KMP_* SLURM* SRUN_* PMI* OMPI_* PBS_* LSB_* LSF_* SGE_* JOB_ID";
/// But these say which task of an array the job is.
const OF_THE_TASK: [&str; 5] =
    ["SLURM_ARRAY_TASK_ID", "PBS_ARRAYID", "PBS_ARRAY_INDEX", "LSB_JOBINDEX", "SGE_TASK_ID"];
/// How the names end by which libraries ask what the machines have, and may use.
const OF_THE_MACHINE: [&str; 6] =
    ["_THREADS", "_VISIBLE_DEVICES", "_TMPDIR", "_TMP", "SCRATCH", "_CACHE_DIR"];
/// The most letters of a name that is likely to be part of some word by chance.
const SHORT_NAME: usize = 3;
/// One member adds no input that no argument names to so many sources, each of which it looks at in every checkpoint.
const MAX_SOURCES: usize = 1000;

/// Such inputs that the program has read in two intervals. It will find a change to one by itself.
static REREAD: Mutex<BTreeSet<Place>> = Mutex::new(BTreeSet::new());

/// Where each of the names among the program's arguments leads, if it leads anywhere.
type Targets = BTreeMap<PathBuf, PathBuf>;

fn targets(setting: &Setting) -> Targets {
    let names = super::paths_in(setting.program[1..].iter().cloned());
    names.into_iter().filter_map(|name| Some((name.clone(), name.canonicalize().ok()?))).collect()
}

/// This member's part of the next checkpoint's: what it has seen read since the last, and what it `answers_for` of that one's.
pub fn gather(
    term: &impl Driver,
    setting: &Setting,
    Heritage { manifest, undo }: &Heritage,
    answers_for: impl Fn(&Place) -> bool,
) -> Premises {
    let (earlier, mut premises, now) = (&manifest.premises, Premises::default(), targets(setting));
    let own = Own::of(undo);
    if setting.variable(TRUST_VARIABLE).is_none() {
        let is_childs =
            |place: &Place| own.children.have_left(place.path()) && is_named(place.path(), earlier, &now);
        premises.sources = earlier.sources.clone();
        premises.sources.retain(|place, _| answers_for(place) || is_childs(place));
        let is_as_read =
            |path: &Path, then: &Version| fs::metadata(path).is_ok_and(|it| is_untouched(&it, then));
        premises
            .sources
            .retain(|place, then| is_named(place.path(), earlier, &now) || is_as_read(place.path(), then));
        add_sources(&mut premises, readings(undo.outstanding()), &now);
        for Reading { place, target, version, .. } in readings(undo.outstanding()) {
            let place = Place { disks: place.disks, path: target.clone() };
            let mut reread = REREAD.lock().expect("a panic aborts");
            if earlier.sources.contains_key(&place) && !is_named(place.path(), earlier, &now) {
                premises.sources.remove(&place);
                reread.insert(place);
            } else if premises.sources.len() < MAX_SOURCES
                && !reread.contains(&place)
                && version.stamp.1 < *STARTED
                && is_among_users_files(place.path())
                && answers_for(&place)
                && is_as_read(place.path(), version)
            {
                premises.add_source(place, *version);
            }
        }
        for (place, version) in premises.sources.iter_mut().filter(|it| is_childs(it.0)) {
            *version = version_of(place.path()).unwrap_or(*version);
        }
    }
    let asked =
        undo.outstanding().filter_map(|it| if let Record::Asked(marks) = it { Some(marks) } else { None });
    premises.asked = asked.flatten().chain(&earlier.asked).copied().collect();
    if term.place() == 0 {
        let read = BTreeMap::from_iter(readings(undo.outstanding()).map(|it| (it.place.path(), &it.target)));
        for (name, target) in now {
            let is_others = || !has_turned(&own, &name);
            let read = path::absolute(&name).ok().and_then(|it| read.get(&*it).copied());
            let old =
                read.or(earlier.targets.get(name.as_os_str())).filter(|&it| *it != target && is_others());
            let target = old.cloned().unwrap_or(target.into());
            premises.targets.insert(name.into(), target);
        }
        premises.variables = variables(setting);
    }
    premises
}

/// For a job that is resumed: fails if what this member can see of them has changed.
pub fn check(term: &impl Driver, setting: &Setting, heritage: &Heritage) -> Result<(), String> {
    check_sources(heritage, term.me(), &term.incarnation().members, &targets(setting))?;
    // At the job's start there is no old value.
    if term.place() == 0 && heritage.manifest.roster.is_some() {
        check_variables(&heritage.manifest.premises, setting)?;
    }
    Ok(())
}

fn readings<'a>(records: impl Iterator<Item = &'a Record>) -> impl Iterator<Item = &'a Reading> {
    records.filter_map(|it| if let Record::Read(reading) = it { Some(reading) } else { None })
}

/// Those of this command that may be the program's parameters.
fn variables(setting: &Setting) -> BTreeMap<OsString, [u8; 32]> {
    let may_count = |name: &str| {
        let matches = |it: &str| it.strip_suffix('*').map_or(it == name, |start| name.starts_with(start));
        OF_THE_TASK.contains(&name) || !OF_THE_SESSION.split(' ').any(matches)
    };
    let all = environment(setting).into_iter().filter(|(name, _)| may_count(&name.to_string_lossy()));
    all.map(|(name, value)| (name, fingerprint(value.as_bytes()))).collect()
}

/// Whether the job itself, or a child of it, may have made a name lead elsewhere.
fn has_turned(own: &Own, name: &Path) -> bool {
    let Ok(name) = path::absolute(name) else { return false };
    let is_own = |it: &Path| own.has_logged(it) || own.children.have_made(it);
    is_own(&name) || links_of(&name).iter().any(|(link, _)| is_own(link.as_ref()))
}

fn add_sources<'a>(premises: &mut Premises, readings: impl Iterator<Item = &'a Reading>, named: &Targets) {
    let names = named.keys().flat_map(path::absolute);
    let named = BTreeSet::from_iter(names.chain(named.values().cloned()));
    for Reading { place, target, version, .. } in readings {
        let at = |path: &Path| Place { disks: place.disks, path: path.into() };
        let target = Path::new(target);
        if named.contains(target) || named.contains(place.path()) || is_own_module(target) {
            premises.add_source(at(target), *version);
        } else if let Some(module) = module_of(target).filter(|it| is_own_module(it))
            && let Some(version) = version_of(&module)
        {
            premises.add_source(at(&module), version);
        }
    }
}

/// Installed modules are like the system's libraries, of which each machine has its own.
fn is_own_module(path: &Path) -> bool {
    path.extension().is_some_and(|it| it == "py") && !is_pythons(path)
}

fn is_pythons(path: &Path) -> bool {
    path.ancestors().any(|it| {
        it.file_name().is_some_and(|name| name.as_bytes().starts_with(b"python"))
            && it.parent().is_some_and(|above| above.ends_with("lib") || above.ends_with("lib64"))
    })
}

/// Whether a source is a module, or one to which an argument leads or has led.
fn is_named(path: &Path, premises: &Premises, now: &Targets) -> bool {
    is_own_module(path) || premises.targets.values().any(|it| it == path) || now.values().any(|it| it == path)
}

/// Whether it is neither installed nor among what tools keep for themselves. The working directory may lie in a hidden one.
fn is_among_users_files(path: &Path) -> bool {
    let is_tools = |part: &std::ffi::OsStr| part.as_bytes().starts_with(b".") || part == "__pycache__";
    let rest = FIRST_DIRECTORY.iter().flat_map(|it| it.ancestors()).find_map(|it| path.strip_prefix(it).ok());
    !rest.unwrap_or(path).iter().any(is_tools) && !is_pythons(path) && !is_installed(path)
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
fn check_sources(
    Heritage { manifest, undo }: &Heritage,
    me: Peer,
    members: &[Peer],
    now: &Targets,
) -> Result<(), String> {
    let own = Own::of(undo);
    // What the job has read or changed since the checkpoint is judged by the log.
    let read = BTreeSet::from_iter(readings(undo.records()).map(|it| &it.target));
    for (place, version) in &manifest.premises.sources {
        let is_others = |disks| disks != me.disks && members.iter().any(|it| it.disks == disks);
        let is_excused =
            place.disks.is_some_and(is_others) || read.contains(&place.path) || own.has_logged(place.path());
        let is_kept_up = |status: fs::Metadata| {
            own.has_linked(&status)
                || own.children.have_left(place.path())
                || status.len() > version.length
                    && begins_with(place.path(), version).is_ok_and(|it| it != Some(false))
        };
        let is_excused = is_excused
            || !is_named(place.path(), &manifest.premises, now)
                && fs::metadata(place.path()).is_ok_and(is_kept_up);
        let arguments = manifest.premises.targets.iter().filter(|it| *it.1 == place.path);
        let links = arguments.map(|it| PathBuf::from(it.0)).filter(|it| !has_turned(&own, it));
        let mut names = iter::once(place.path().to_owned()).chain(links);
        // One that is gone or closed, as a staged input may be, asks no other question.
        if !is_excused && let Some(name) = names.find(|it| differs(it, version).unwrap_or(false)) {
            return Err(format!(
                "{} has changed since the program read it, and the job would go on with the old one; put that back, or \
                 remove --data to start anew, or set {TRUST_VARIABLE}=1",
                name.display()
            ));
        }
    }
    Ok(())
}

/// Fails if this command has another value for a variable that the program names.
fn check_variables(then: &Premises, setting: &Setting) -> Result<(), String> {
    let now = variables(setting);
    let changed = now.keys().chain(then.variables.keys()).filter(|&it| now.get(it) != then.variables.get(it));
    let changed = Vec::from_iter(changed);
    if changed.is_empty() {
        return Ok(());
    }
    let refusal = |name: &OsString| {
        Err(format!(
            "the variable {} is not as it was, and the job would go on with the old value; give it that, or remove \
                 --data to start anew, or set {TRUST_VARIABLE}=1",
            name.display()
        ))
    };
    let is_asked_for = |name: &[u8]| {
        marks_of_variable(name).iter().all(|it| then.asked.contains(it))
            && !OF_THE_MACHINE.iter().any(|it| name.ends_with(it.as_bytes()))
    };
    if let Some(name) = changed.iter().find(|it| is_asked_for(it.as_bytes())) {
        return refusal(name);
    }
    let program = find_program_on(&setting.variable("PATH").unwrap_or_default(), &setting.program[0]);
    let scripts = then.sources.iter().filter(|it| it.1.length <= SMALL_BYTES).map(|it| it.0.path());
    let texts = program.iter().map(PathBuf::as_path).chain(scripts).flat_map(fs::read);
    // The text of `python -c` is an argument.
    for text in texts.chain(setting.program[1..].iter().map(|it| it.as_bytes().to_vec())) {
        // An interpreter has thousands of words, and reads none of them but its own.
        let start = if memchr::memmem::find(&text, b"\0Py_BytesMain\0").is_some() { "PYTHON" } else { "" };
        let mut candidates = changed.iter().filter(|it| it.as_bytes().starts_with(start.as_bytes()));
        if let Some(name) = candidates.find(|it| names(&text, it.as_bytes())) {
            return refusal(name);
        }
    }
    Ok(())
}

/// A linker may make a string the end of another, and Fortran's follow each other with no gap. But a name as short as `CC`
/// is part of too many words, so that must stand alone.
fn names(text: &[u8], name: &[u8]) -> bool {
    let stands_alone = |at: usize| {
        text[..at].last().is_some_and(|it| b"\0\"'${".contains(it))
            && text.get(at + name.len()).is_none_or(|it| !it.is_ascii_alphanumeric() && *it != b'_')
    };
    memchr::memmem::find_iter(text, name).any(|at| name.len() > SHORT_NAME || stands_alone(at))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_name_counts_only_where_it_stands_alone() {
        let text = b"GCC: 12\0NZ\0SNAPSHOT\0environ['NX'] $DT \"NYQUIST\"";
        let found = ["CC", "NZ", "SHOT", "NX", "DT", "NY"].map(|name| names(text, name.as_bytes()));
        assert_eq!(found, [false, true, true, true, true, false]);
    }
}
