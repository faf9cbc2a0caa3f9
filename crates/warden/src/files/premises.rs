//! Noting a checkpoint's [`Premises`], and refusing to resume it under others.
//!
//! A variable counts if the program has asked `getenv` for it. But an interpreter copies them all, so one also counts if the program or
//! one of its scripts has its name anywhere. None does that describes the session or the machine.
//!
//! Each file of the user's that the program has read is a premise, however often it has done so. One that no argument names may be a list of work
//! that others keep up. So it may grow, and it is a premise only until it is seen to change while the job runs, as it may natively.

use super::links::links_of;
use super::own::Own;
use super::versions::{SMALL_BYTES, begins_with, has_time_of, is_untouched, version_of};
use super::{FIRST_DIRECTORY, TRUST_VARIABLE, folders, look};
use lockclock_launch::nodes::environment;
use lockclock_launch::setting::Setting;
use lockclock_node::program::find_program_on;
use lockclock_node::seal::fingerprint;
use lockclock_protocol::restart::{
    Answer, Driver, Heritage, Place, Premises, Question, RAN_A_CHILD, Reading, Record, Seen, UndoLog, Version,
};
use lockclock_sys::warden::{is_installed, marks_of_variable};
use memchr::memmem;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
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
/// What a program has whose language keeps strings with no gap between them.
const PACKERS: [&str; 8] =
    ["/rustc/", "rust_panic", "libstdc++", "libc++", "_ZN", "fortran", "Fortran", "for_"];
/// The most sources for which one member answers, and the most names that its looks have. Each checkpoint's manifest has them all.
const MAX_SOURCES: usize = 100_000;
const MAX_LOOKS: usize = 20_000;
/// Of any further source it keeps only the folder, and so many of those.
const MAX_FOLDERS: usize = 100_000;
/// The most files that it remembers to be unsteady. Any other is a source again when it is next read.
const MAX_UNSTEADY: usize = 10_000;
/// It looks at so many sources in each checkpoint, in turns. A change that it misses can only have a resume refused.
const SOURCES_PER_CHECKPOINT: usize = 1000;
/// After a child that was not watched it looks at the others too, for at most so long.
const SEARCH_AFTER_CHILD: Duration = Duration::from_secs(1);
/// So many small inputs are searched for the names of variables, besides the scripts.
const SEARCHED_INPUTS: usize = 1000;
/// What tools keep for themselves. A name that ends in `*` stands for all that begin so.
const OF_TOOLS: &str = "__pycache__ .git .hg .svn .ssh .nv .conda .Xauthority .lockclock-* .nfs*";
/// The folders that tools share with a user's data, and what is theirs in those.
const SHARED_WITH_TOOLS: &str = ".cache .local";
const OF_TOOLS_IN_SHARED: &str = "lockclock* state pip uv conda ccache fontconfig matplotlib numba \
    Python* python* pytools pyopencl pycuda pocl mesa* nvidia torch_extensions";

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
    let is_unseen = |it: &Record| matches!(it, Record::Irreversible(_) | Record::TooManyReadings(_));
    premises.has_unknown_inputs = earlier.has_unknown_inputs || undo.outstanding().any(is_unseen);
    // What children have written is among no checkpoint's files.
    premises.has_unknown_inputs |=
        undo.outstanding().any(|it| matches!(it, Record::Childs(path, _) if may_be_input(path.as_ref())));
    let has_new_child = undo.outstanding().any(is_unwatched_child);
    premises.has_run_child = earlier.has_run_child || has_new_child;
    if setting.variable(TRUST_VARIABLE).is_some() {
        premises.has_unknown_inputs = true;
    } else {
        let mut gatherer = Gatherer {
            premises: &mut premises,
            earlier,
            now: &now,
            own: &own,
            answers_for,
            disks: term.me().disks,
        };
        gatherer.inherit();
        gatherer.add_readings(undo);
        let reread = gatherer.premises.sources.keys().filter(|it| own.has_logged(it.path()));
        gatherer.premises.reread = reread.chain(&earlier.reread).cloned().collect();
        gatherer.drop_unsteady(manifest.cost.count as usize, has_new_child);
        gatherer.add_looks(undo);
        gatherer.add_links(undo);
        premises.libraries = earlier.libraries.clone();
        premises.libraries.extend(libraries(setting, undo));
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
        premises.search_path = search_path(setting);
        premises.given = earlier.given.clone();
        premises.given.extend(super::given::versions(undo.records()));
    }
    premises
}

fn is_unwatched_child(record: &Record) -> bool {
    matches!(record, Record::Irreversible(what) if what == RAN_A_CHILD)
}

/// The user's own, which the loader has mapped before any reading was recorded. The program and lockclock are compared elsewhere.
fn libraries(setting: &Setting, undo: &UndoLog) -> Vec<(Place, [u8; 32])> {
    let program = find_program_on(&setting.variable("PATH").unwrap_or_default(), &setting.program[0]);
    let program = program.ok().and_then(|it| it.canonicalize().ok());
    let counts = |it: &Path| is_users_code(it) && program.as_deref() != Some(it);
    let library = |record: &Record| match record {
        Record::Code(place, hash) if counts(place.path()) => Some((place.clone(), *hash)),
        _ => None,
    };
    undo.records().filter_map(library).collect()
}

pub(super) fn is_users_code(path: &Path) -> bool {
    may_be_input(path) && !path.file_name().is_some_and(|name| is_listed("liblockclock*", name.as_bytes()))
}

/// One member at one checkpoint.
struct Gatherer<'a, F> {
    premises: &'a mut Premises,
    earlier: &'a Premises,
    now: &'a Targets,
    own: &'a Own<'a>,
    answers_for: F,
    /// Its own. What has just been read or looked at here may not have reached the member that answers for it.
    disks: u64,
}

impl<F: Fn(&Place) -> bool> Gatherer<'_, F> {
    fn is_named(&self, place: &Place) -> bool {
        is_named(place.path(), self.earlier, self.now)
    }

    /// Whether the job itself, or a child of it, has changed this since the last checkpoint.
    fn is_own(&self, place: &Place) -> bool {
        is_own(self.own, place.path())
    }

    fn was_known(&self, place: &Place) -> bool {
        self.earlier.sources.contains_key(place) || self.earlier.unsteady.contains(place)
    }

    fn inherit(&mut self) {
        let is_childs = |place: &Place| self.own.children.have_left(place.path()) && self.is_named(place);
        let sources = self.earlier.sources.iter().filter(|it| (self.answers_for)(it.0) || is_childs(it.0));
        let sources = sources.map(|(place, version)| (place.clone(), *version)).collect();
        self.premises.sources = sources;
        self.premises.unsteady =
            self.earlier.unsteady.iter().filter(|it| (self.answers_for)(it)).cloned().collect();
        self.premises.has_more_sources = self.earlier.has_more_sources;
        self.premises.after_child = self.earlier.after_child.clone();
        for (place, then) in self.earlier.folders.iter().filter(|it| (self.answers_for)(it.0)) {
            let is_here = place.disks.is_none_or(|it| it == self.disks);
            let now = is_here.then(|| folders::mark(place.path())).flatten();
            self.premises.folders.insert(place.clone(), now.unwrap_or(*then));
        }
    }

    fn note_unsteady(&mut self, place: &Place) {
        if self.premises.unsteady.len() < MAX_UNSTEADY && !self.is_own(place) {
            self.premises.unsteady.insert(place.clone());
        }
    }

    fn add(&mut self, place: Place, version: Version) {
        if self.premises.sources.get(&place).is_some_and(|then| !may_be_same(then, &version)) {
            self.note_unsteady(&place);
        }
        self.premises.add_source(place, version);
    }

    /// For an input that no argument names.
    fn add_unnamed(&mut self, place: Place, version: Version, seen: &Seen) {
        let is_ours = (self.answers_for)(&place) || seen.disks == self.disks && !self.was_known(&place);
        if !is_ours || !may_be_input(place.path()) {
            return;
        }
        if self.premises.sources.len() < MAX_SOURCES || self.premises.sources.contains_key(&place) {
            self.add(place, version);
        } else {
            self.add_folder_of(&place);
        }
    }

    fn add_folder_of(&mut self, place: &Place) {
        self.premises.has_unknown_inputs = true;
        let folder = Place { disks: place.disks, path: place.path().parent().unwrap_or(place.path()).into() };
        if self.premises.folders.contains_key(&folder) {
            return;
        }
        if self.premises.folders.len() >= MAX_FOLDERS {
            self.premises.has_more_sources = true;
        } else if let Some(mark) = folders::mark(folder.path()) {
            self.premises.folders.insert(folder, mark);
        }
    }

    fn add_readings(&mut self, undo: &UndoLog) {
        let names = self.now.keys().flat_map(path::absolute);
        let named = BTreeSet::from_iter(names.chain(self.now.values().cloned()));
        let mut follows_child = self.earlier.has_run_child;
        for record in undo.outstanding() {
            follows_child |= is_unwatched_child(record);
            let Record::Read(Reading { place, links, target, version, seen, .. }) = record else { continue };
            let (at, target) =
                (|path: &Path| Place { disks: place.disks, path: path.into() }, Path::new(target));
            if named.contains(target) || named.contains(place.path()) || is_own_module(target) {
                let source = at(target);
                if follows_child && !self.was_known(&source) && !self.premises.sources.contains_key(&source) {
                    self.premises.after_child.insert(source.clone());
                }
                self.add(source, *version);
            } else if let Some(module) = module_of(target).filter(|it| is_own_module(it)) {
                version_of(&module).into_iter().for_each(|version| self.add(at(&module), version));
            } else if may_be_input(target) {
                self.add_unnamed(at(target), *version, seen);
                // A link on the way may be turned.
                if !links.is_empty() {
                    self.add_unnamed(place.clone(), *version, seen);
                }
            }
        }
    }

    /// Takes out the sources that no argument names and that have changed. One that an argument names follows a child's changes.
    fn drop_unsteady(&mut self, turn: usize, has_new_child: bool) {
        let began = Instant::now();
        let mut sources = std::mem::take(&mut self.premises.sources);
        let (turns, mut index) = (sources.len().div_ceil(SOURCES_PER_CHECKPOINT), 0);
        sources.retain(|place, then| {
            index += 1;
            if self.is_named(place) {
                if self.own.children.have_left(place.path()) {
                    *then = version_of(place.path()).unwrap_or(*then);
                } else if has_new_child
                    && self.premises.after_child.contains(place)
                    && place.disks.is_none_or(|it| it == self.disks)
                    && !fs::metadata(place.path()).is_ok_and(|it| is_untouched(&it, then))
                {
                    *then = version_of(place.path()).filter(|now| !may_be_same(then, now)).unwrap_or(*then);
                }
                // The job may have used it up.
                return !(self.own.has_vacated(place.path()) && matches!(look(place.path()), Ok(None)));
            }
            let is_due = index % turns == turn % turns
                || self.own.has_logged(place.path())
                || has_new_child && began.elapsed() < SEARCH_AFTER_CHILD;
            if is_due && has_changed(place.path(), then) {
                self.note_unsteady(place);
                return false;
            }
            !self.premises.unsteady.contains(place)
        });
        self.premises.sources = sources;
    }

    /// A link that the job has changed itself is among its outputs.
    fn add_links(&mut self, undo: &UndoLog) {
        let new = undo.outstanding().filter_map(|record| match record {
            Record::Link(place, text, _) if may_be_input(place.path()) => Some((place, text)),
            _ => None,
        });
        for (place, text) in self.earlier.links.iter().chain(new) {
            if self.own.has_logged(place.path()) || self.own.children.have_left(place.path()) {
                continue;
            } else if self.premises.links.len() >= MAX_LOOKS {
                self.premises.has_unknown_inputs = true;
            } else if self.premises.links.entry(place.clone()).or_insert(text.clone()) != text {
                // The job has seen two, and a new run would not.
                self.premises.has_unknown_inputs = true;
            }
        }
    }

    fn add_looks(&mut self, undo: &UndoLog) {
        let earlier = self.earlier.looks.iter().map(|((place, question), answer)| (place, *question, answer));
        let new = undo.outstanding().filter_map(|record| match record {
            Record::Looked(it)
                if may_be_input(it.place.path())
                    && (it.seen.disks == self.disks || (self.answers_for)(&it.place)) =>
            {
                Some((&it.place, it.question, &it.answer))
            }
            _ => None,
        });
        for (place, question, answer) in earlier.filter(|it| (self.answers_for)(it.0)).chain(new) {
            if matches!(answer, Answer::Entries(_))
                || !self.own.has_logged(place.path()) && !self.own.children.have_left(place.path())
            {
                self.premises.looks.insert((place.clone(), question), answer.clone());
            }
        }
        // Another may deliver again what the job has used up.
        let mut freed = undo.places();
        freed.retain(|it| {
            (self.answers_for)(it) && may_be_input(it.path()) && matches!(look(it.path()), Ok(None))
        });
        self.premises.looks.extend(freed.into_iter().map(|it| ((it, Question::Name), Answer::Missing)));
        let size = |it: &Answer| if let Answer::Entries(all) = it { all.len() } else { 1 };
        self.premises.has_unknown_inputs |= self.premises.looks.values().map(size).sum::<usize>() > MAX_LOOKS;
        if self.premises.has_unknown_inputs {
            self.premises.looks.clear();
        }
    }
}

/// Whether the job itself, or a child of it, has changed since the last checkpoint what a name leads to, or the way there.
fn is_own(own: &Own, path: &Path) -> bool {
    let has_changed = |it: &Path| own.has_logged(it) || own.children.have_left(it);
    has_changed(path)
        || path.canonicalize().is_ok_and(|it| it != path && (has_changed(&it) || has_turned(own, path)))
}

/// Whether nothing shows that they have other bytes.
pub(super) fn may_be_same(one: &Version, other: &Version) -> bool {
    (one.length, one.samples) == (other.length, other.samples)
        && one.whole.zip(other.whole).map_or(one.modified == other.modified, |(one, other)| one == other)
}

/// Whether a file is known to have changed, without reading all of it. The workers are standing still.
fn has_changed(path: &Path, then: &Version) -> bool {
    !fs::metadata(path).is_ok_and(|it| is_untouched(&it, then))
        && version_of(path).is_none_or(|now| (now.length, now.samples) != (then.length, then.samples))
}

/// For a job that is resumed: fails if what this member can see of them has changed.
pub fn check(term: &impl Driver, setting: &Setting, heritage: &Heritage) -> Result<(), String> {
    let remedy = format!("remove --data to start anew, or set {TRUST_VARIABLE}=1");
    let in_folder = || folders::changed_file(setting, heritage, |it| is_seen_by(term, it));
    if let Some(name) = changed_source(term, setting, heritage).or_else(in_folder) {
        return Err(format!(
            "{} has changed since the program read it, and the job would mix the old with the new; put that back, or {remedy}",
            name.display()
        ));
    } else if heritage.manifest.premises.has_more_sources {
        return Err(format!(
            "the program has read files in over {MAX_FOLDERS} folders, too many to tell whether any has changed; {remedy}"
        ));
    }
    // At the job's start there is no old value.
    match changed_variable(term, setting, heritage).filter(|_| heritage.manifest.roster.is_some()) {
        Some(name) => Err(format!(
            "the variable {} is not as it was, and the job would go on with the old value; give it that, or {remedy}",
            name.display()
        )),
        None => Ok(()),
    }
}

/// Whether a name is on this member's disks, or on those of no member.
pub(super) fn is_seen_by(term: &impl Driver, place: &Place) -> bool {
    let is_others =
        |disks| disks != term.me().disks && term.incarnation().members.iter().any(|it| it.disks == disks);
    !place.disks.is_some_and(is_others)
}

fn readings<'a>(records: impl Iterator<Item = &'a Record>) -> impl Iterator<Item = &'a Reading> {
    records.filter_map(|it| if let Record::Read(reading) = it { Some(reading) } else { None })
}

/// Whether a `list` of words has this one. A word that ends in `*` stands for all that begin so.
fn is_listed(list: &str, name: &[u8]) -> bool {
    let matches = |it: &str| {
        it.strip_suffix('*').map_or(it.as_bytes() == name, |start| name.starts_with(start.as_bytes()))
    };
    list.split(' ').any(matches)
}

/// Those of this command that may be the program's parameters.
fn variables(setting: &Setting) -> BTreeMap<OsString, [u8; 32]> {
    let may_count = |name: &str| OF_THE_TASK.contains(&name) || !is_listed(OF_THE_SESSION, name.as_bytes());
    let all = environment(setting).into_iter().filter(|(name, _)| may_count(&name.to_string_lossy()));
    all.map(|(name, value)| (name, fingerprint(value.as_bytes()))).collect()
}

pub(super) fn search_path(setting: &Setting) -> Option<[u8; 32]> {
    setting.variable("LD_LIBRARY_PATH").map(|it| fingerprint(it.as_bytes()))
}

/// Whether the job itself, or a child of it, may have made a name lead elsewhere.
fn has_turned(own: &Own, name: &Path) -> bool {
    let Ok(name) = path::absolute(name) else { return false };
    let is_own = |it: &Path| own.has_logged(it) || own.children.have_made(it);
    is_own(&name) || links_of(&name).iter().any(|(link, _)| is_own(link.as_ref()))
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

/// Whether it is neither installed nor among what tools keep for themselves. The working directory may lie among those.
pub(super) fn may_be_input(path: &Path) -> bool {
    let is_tools_in_shared =
        |(folder, name)| is_listed(SHARED_WITH_TOOLS, folder) && is_listed(OF_TOOLS_IN_SHARED, name);
    !own_parts(path).any(|it| is_listed(OF_TOOLS, it))
        && !own_parts(path).zip(own_parts(path).skip(1)).any(is_tools_in_shared)
        && !is_pythons(path)
        && !is_installed(path)
}

/// Those that a path does not share with the working directory.
fn own_parts(path: &Path) -> impl Iterator<Item = &[u8]> {
    let rest = FIRST_DIRECTORY.iter().flat_map(|it| it.ancestors()).find_map(|it| path.strip_prefix(it).ok());
    rest.unwrap_or(path).iter().map(OsStrExt::as_bytes)
}

/// Python reads `__pycache__/NAME.TAG.pyc` in place of `NAME.py`.
fn module_of(cached: &Path) -> Option<PathBuf> {
    let folder = cached.parent().filter(|it| it.ends_with("__pycache__"))?.parent()?;
    Some(folder.join(cached.file_prefix()?).with_extension("py"))
}

/// A file that has no hash must have kept its time.
fn differs(path: &Path, then: &Version) -> io::Result<bool> {
    let status = fs::metadata(path)?;
    Ok(status.is_file()
        && !is_untouched(&status, then)
        && (status.len() != then.length || !begins_with(path, then)?.unwrap_or(has_time_of(&status, then)?)))
}

/// A source that has changed, among those that this member sees. Once the job has ended, none may grow.
pub(super) fn changed_source(
    term: &impl Driver,
    setting: &Setting,
    Heritage { manifest, undo }: &Heritage,
) -> Option<PathBuf> {
    let (own, now) = (Own::of(undo), targets(setting));
    let written = BTreeSet::from_iter(manifest.files.keys().map(Place::path));
    // What the job has read or changed since the checkpoint is judged by the log.
    let read = BTreeSet::from_iter(readings(undo.records()).flat_map(|it| [&it.target, &it.place.path]));
    manifest.premises.sources.iter().find_map(|(place, version)| {
        let is_kept_up = |status: fs::Metadata| {
            own.has_linked(&status)
                || is_own(&own, place.path())
                || place.path().canonicalize().is_ok_and(|it| written.contains(&*it))
                || status.len() > version.length
                    && manifest.ending.is_none()
                    && begins_with(place.path(), version).is_ok_and(|it| it != Some(false))
        };
        if !is_seen_by(term, place) || read.contains(&place.path) || own.has_logged(place.path()) {
            return None;
        }
        let arguments = manifest.premises.targets.iter().filter(|it| *it.1 == place.path);
        let links = arguments.map(|it| PathBuf::from(it.0)).filter(|it| !has_turned(&own, it));
        // One that is gone or closed, as a staged input may be, asks no other question.
        let changed =
            iter::once(place.path().to_owned()).chain(links).find(|it| differs(it, version).unwrap_or(false));
        changed.filter(|_| {
            is_named(place.path(), &manifest.premises, &now)
                || !fs::metadata(place.path()).is_ok_and(is_kept_up)
        })
    })
}

/// At the first member: the variables for which this command has another value.
fn changed_variables(term: &impl Driver, setting: &Setting, heritage: &Heritage) -> Vec<OsString> {
    let (then, now) = (&heritage.manifest.premises.variables, variables(setting));
    let changed = now.keys().chain(then.keys()).filter(|&it| now.get(it) != then.get(it));
    changed.filter(|_| term.place() == 0).cloned().collect()
}

fn is_interpreter(program: &[u8]) -> bool {
    memmem::find(program, b"\0Py_BytesMain\0").is_some()
}

/// Any of those, if the program is one that copies them all.
pub(super) fn changed_variable_of_interpreter(
    term: &impl Driver,
    setting: &Setting,
    heritage: &Heritage,
) -> Option<OsString> {
    let name = changed_variables(term, setting, heritage).into_iter().next()?;
    let program = find_program_on(&setting.variable("PATH").unwrap_or_default(), &setting.program[0]).ok()?;
    fs::read(program).is_ok_and(|it| is_interpreter(&it) || it.starts_with(b"#!")).then_some(name)
}

/// One that the program names, and for which this command has another value.
pub(super) fn changed_variable(
    term: &impl Driver,
    setting: &Setting,
    heritage: &Heritage,
) -> Option<OsString> {
    let (then, changed) = (&heritage.manifest.premises, changed_variables(term, setting, heritage));
    if changed.is_empty() {
        return None;
    }
    let is_asked_for = |name: &[u8]| {
        marks_of_variable(name).iter().all(|it| then.asked.contains(it))
            && !OF_THE_MACHINE.iter().any(|it| name.ends_with(it.as_bytes()))
    };
    if let Some(name) = changed.iter().find(|it| is_asked_for(it.as_bytes())) {
        return Some(name.clone());
    }
    let program = find_program_on(&setting.variable("PATH").unwrap_or_default(), &setting.program[0]);
    let small = then.sources.iter().filter(|it| it.1.length <= SMALL_BYTES).map(|it| it.0.path());
    let (scripts, others): (Vec<_>, Vec<_>) = small.partition(|it| is_named(it, then, &Targets::new()));
    let paths =
        program.iter().map(PathBuf::as_path).chain(scripts).chain(others.into_iter().take(SEARCHED_INPUTS));
    // The text of `python -c` is an argument.
    paths.flat_map(fs::read).chain(setting.program[1..].iter().map(|it| it.as_bytes().to_vec())).find_map(
        |text| {
            // An interpreter has thousands of words, and reads none of them but its own.
            let start = if is_interpreter(&text) { "PYTHON" } else { "" };
            let mut candidates = changed.iter().filter(|it| it.as_bytes().starts_with(start.as_bytes()));
            candidates.find(|it| names(&text, it.as_bytes()) || may_compute(&text, it.as_bytes())).cloned()
        },
    )
}

/// A script has whole words. In a program, a linker may make a string the end of another, and the strings of Rust, C++ and Fortran follow
/// each other with no gap. But a name as short as `CC` is part of too many words, so that must stand alone.
fn names(text: &[u8], name: &[u8]) -> bool {
    let is_program = text.starts_with(b"\x7fELF");
    let is_packed = || is_program && PACKERS.iter().any(|it| memmem::find(text, it.as_bytes()).is_some());
    let is_of_word = |byte: &u8| byte.is_ascii_alphanumeric() || *byte == b'_';
    memmem::find_iter(text, name).any(|at| {
        let (before, ends_word) = (text[..at].last(), !text.get(at + name.len()).is_some_and(is_of_word));
        if name.len() <= SHORT_NAME {
            return ends_word && before.is_some_and(|it| b"\0\"'${".contains(it));
        }
        ends_word && (is_program || !before.is_some_and(is_of_word)) || is_packed()
    })
}

/// Whether a script that reads variables has a string which begins as this name does, and goes on with what it computes.
fn may_compute(text: &[u8], name: &[u8]) -> bool {
    let has = |word: &[u8]| memmem::find(text, word).is_some();
    let is_stem = |&end: &usize| name[end - 1] == b'_' || name[end].is_ascii_digit();
    let is_begun = |end: usize| {
        memmem::find_iter(text, &name[..end]).any(|at| {
            text[..at].last().is_some_and(|it| b"\"'".contains(it))
                && text.get(at + end).is_some_and(|it| b"%{\"'".contains(it))
        })
    };
    !text.starts_with(b"\x7fELF")
        && (has(b"environ") || has(b"getenv"))
        && (SHORT_NAME..name.len()).filter(is_stem).any(is_begun)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_script_may_put_a_name_together_from_its_beginning() {
        let texts = [
            "environ['SHOT_%d' % 7]",
            "getenv(f\"SHOT_{i}\")",
            "environ['SHOT_' + it]",
            "open('SHOT_%d')",
            "environ['SHOT_8']",
        ];
        assert_eq!(texts.map(|it| may_compute(it.as_bytes(), b"SHOT_7")), [true, true, true, false, false]);
    }

    #[test]
    fn of_the_folders_that_tools_share_only_their_own_parts_are_no_inputs() {
        let names = [".local/share/model", ".cache/sets/model", ".cache/matplotlib/fonts", ".git/index"];
        assert_eq!(
            names.map(|it| may_be_input(&Path::new("/home/her").join(it))),
            [true, true, false, false]
        );
    }

    #[test]
    fn a_short_name_counts_only_where_it_stands_alone() {
        let text = b"\x7fELF GCC: 12\0NZ\0SNAPSHOT\0environ['NX'] $DT \"NYQUIST\"";
        let found = ["CC", "NZ", "SHOT", "NX", "DT", "NY"].map(|name| names(text, name.as_bytes()));
        assert_eq!(found, [false, true, true, true, true, false]);
    }

    #[test]
    fn a_longer_one_is_sought_within_words_only_where_strings_have_no_gaps() {
        let texts = ["print('UPDATED')", "UPDATE", "$DATE", "\x7fELF UPDATED\0", "\x7fELF /rustc/ UPDATED"];
        assert_eq!(texts.map(|it| names(it.as_bytes(), b"DATE")), [false, false, true, false, true]);
    }
}
