//! Whether a job that has ended with 0 would give the same again. Only then may its command end with 0 and run nothing.
//!
//! Why it is safe. To run the program anew is always right, since a native command would. So whatever it has read, looked for or written
//! counts, and whatever is in doubt has changed.

use super::given;
use super::looks::{answer_of, list};
use super::premises::{self, may_be_input};
use super::written::may_differ;
use crate::process::hash_of;
use lockclock_launch::nodes::environment;
use lockclock_launch::setting::Setting;
use lockclock_node::program::{Linked, find_program_on, linked_libraries};
use lockclock_protocol::restart::{Answer, Driver, Heritage, Length, Manifest, Place, Premises, Question};
use lockclock_sys::warden::Measure;
use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{self, File, Metadata};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// Something that has changed since, as far as this member can see.
pub fn change(term: &impl Driver, setting: &Setting, heritage: &Heritage) -> Option<String> {
    let Manifest { files, premises: then, .. } = &heritage.manifest;
    let is_here = |place: &Place| premises::is_seen_by(term, place);
    let mut outputs = files.iter().filter(|it| is_here(it.0));
    let is_changed = |place: &Place, length: &Length| match length.version {
        Some(version) => {
            may_differ(place.path(), &version).unwrap_or(true)
                || (length.is_own || then.reread.contains(place))
                    && fs::metadata(place.path()).is_ok_and(|it| it.len() > version.length)
        }
        None => place.path().symlink_metadata().is_err(),
    };
    let (ends, data) = (setting.ends.outputs(), setting.data.as_ref().map(|it| &*it.path));
    let own =
        BTreeSet::from_iter(files.keys().map(Place::path).chain(ends.iter().map(|it| &**it)).chain(data));
    let mut looks = then.looks.iter().filter(|((place, _), _)| is_here(place) && !own.contains(place.path()));
    let (machine, given) = (term.me().machine, given::versions(&given::describe(term.me().machine)));
    let is_same =
        |(key, then): &(&_, &_)| given.get(*key).is_some_and(|now| premises::may_be_same(then, now));
    if let Some(((_, number), _)) = then.given.iter().filter(|it| it.0.0 == machine).find(|it| !is_same(it)) {
        return Some(format!("what it is given as descriptor {number} has changed"));
    }
    let path = (then.unsteady.first().map(|it| it.path().into()))
        .or_else(|| premises::changed_source(term, setting, heritage))
        .or_else(|| lost_source(term, heritage))
        .or_else(|| {
            let mut libraries =
                then.libraries.iter().filter(|it| is_here(it.0) && !own.contains(it.0.path()));
            let found = libraries.find(|(place, then)| hash_of(&place.path).ok() != Some(**then));
            found.map(|it| it.0.path().into())
        })
        .or_else(|| (term.place() == 0).then(|| other_library(setting, then))?)
        .or_else(|| {
            let is_turned = |(place, text): &(&Place, &OsString)| {
                is_here(place) && !fs::read_link(place.path()).is_ok_and(|now| now == **text)
            };
            then.links.iter().find(is_turned).map(|it| it.0.path().into())
        })
        .or_else(|| outputs.find(|(place, it)| is_changed(place, it)).map(|it| it.0.path().into()))
        .or_else(|| {
            let found = looks.find(|((place, question), it)| differs(place.path(), *question, it, &own));
            found.map(|((place, _), _)| place.path().into())
        });
    match path {
        Some(path) => Some(format!("{} has changed", path.display())),
        None => premises::changed_variable(term, setting, heritage)
            .map(|name| format!("the variable {} has changed", name.display())),
    }
}

/// A library of the user's that the loader would take now and did not then, or the other way round.
fn other_library(setting: &Setting, then: &Premises) -> Option<PathBuf> {
    let program = find_program_on(&setting.variable("PATH").unwrap_or_default(), &setting.program[0]).ok()?;
    let paths =
        linked_libraries(&program, environment(setting)).ok()?.into_iter().filter_map(|it| match it {
            Linked::Found(path) => path.canonicalize().ok().filter(|it| premises::is_users_code(it)),
            Linked::Missing(_) => None,
        });
    let now = BTreeSet::from_iter(paths);
    now.symmetric_difference(&then.libraries.keys().map(|it| it.path().into()).collect()).next().cloned()
}

/// A source that cannot be read any more, or an argument that has led to one and leads nowhere.
fn lost_source(term: &impl Driver, heritage: &Heritage) -> Option<PathBuf> {
    let then = &heritage.manifest.premises;
    let sources = then.sources.keys().filter(|it| premises::is_seen_by(term, it));
    let sources = BTreeSet::from_iter(sources.map(Place::path));
    let arguments = then.targets.iter().filter(|it| term.place() == 0 && sources.contains(Path::new(it.1)));
    let mut all = sources.iter().copied().chain(arguments.map(|it| Path::new(it.0)));
    all.find(|it| !it.is_file() || File::open(it).is_err()).map(Into::into)
}

/// Why it may have changed all the same.
pub fn doubt(term: &impl Driver, setting: &Setting, heritage: &Heritage) -> Option<String> {
    if heritage.manifest.premises.has_unknown_inputs {
        return Some("not all of its inputs and outputs are known, such as those of its children".into());
    } else if term.place() == 0 && heritage.manifest.premises.search_path != premises::search_path(setting) {
        return Some("LD_LIBRARY_PATH has changed, and may lead it to another library".into());
    }
    let name = premises::changed_variable_of_interpreter(term, setting, heritage)?;
    Some(format!("the variable {} has changed, which it may have read", name.display()))
}

/// The kind of what was found, and the length of a file. To touch a file changes no input.
fn outline(answer: &Answer) -> Option<(u32, u64)> {
    let &Answer::Found { mode, length, .. } = answer else { return None };
    Some((mode & libc::S_IFMT, if mode & libc::S_IFMT == libc::S_IFREG { length } else { 0 }))
}

/// Whether a question has another answer now, but for the job's `own` files.
fn differs(path: &Path, question: Question, then: &Answer, own: &BTreeSet<&Path>) -> bool {
    if let Answer::Entries(then) = then {
        let Ok(now) = list(path) else { return true };
        let names = then.keys().chain(now.keys()).filter(|&it| then.contains_key(it) != now.contains_key(it));
        return names.map(|it| path.join(it)).any(|it| may_be_input(&it) && !own.contains(&*it));
    }
    let measure =
        |it: Metadata| Measure { mode: it.mode(), length: it.len(), modified: (it.mtime(), it.mtime_nsec()) };
    match if question == Question::Name { fs::symlink_metadata(path) } else { fs::metadata(path) } {
        Err(error) if ![ErrorKind::NotFound, ErrorKind::NotADirectory].contains(&error.kind()) => true,
        now => outline(then) != outline(&answer_of(now.ok().map(measure))),
    }
}
