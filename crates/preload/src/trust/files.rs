//! Which of the loaded files are marked, trusted and unknown.

use super::inline_copies;
use crate::base::context::is_alone;
use crate::base::image::{self, Object};
use crate::base::program::first_argument;
use lockclock::runtime;
use lockclock_marking::class::{Class, Unknown, classify};
use lockclock_marking::note;
use lockclock_marking::policy::{Policy, Sharing};
use lockclock_memory::PAGE_SIZE;
use lockclock_protocol::job::{Consistency, Mode};
use std::cell::LazyCell;
use std::ffi::CStr;
use std::ops::Range;
use std::sync::LazyLock;

static POLICY: LazyLock<Policy> = LazyLock::new(|| {
    std::env::var(Policy::VARIABLE).ok().and_then(|value| Policy::decode(&value)).unwrap_or_default()
});

static EXECUTABLE: LazyLock<Class> = LazyLock::new(|| {
    // SAFETY: the kernel gives every process the name by which it was run.
    let run_as = unsafe { CStr::from_ptr(libc::getauxval(libc::AT_EXECFN) as _) };
    // A node runs a program that has been replaced by a descriptor's name, which says nothing.
    let alias =
        if run_as.to_bytes().starts_with(b"/proc/") { first_argument() } else { run_as }.to_string_lossy();
    let path = std::env::current_exe().map_or(alias.to_string(), |path| path.to_string_lossy().into());
    class_at(path.strip_suffix(" (deleted)").unwrap_or(&path), Some(&alias), &image::objects()[0])
});

/// `--strict` and `--trust`. The first call must come before the runtime's variables are hidden.
pub fn policy() -> &'static Policy {
    runtime::privately(|| &*POLICY)
}

fn class_of(file: &Object) -> Class {
    if file.name.is_empty() { EXECUTABLE.clone() } else { class_at(&file.name.to_string_lossy(), None, file) }
}

fn class_at(path: &str, alias: Option<&str>, file: &Object) -> Class {
    classify(path, alias, note::verdict_in_segments(file.notes()), &POLICY, sharing())
}

fn sharing() -> Sharing {
    let job = &runtime::welcome().job;
    match job.mode {
        Mode::Ranks(_) => Sharing::Regions,
        Mode::Threads => Sharing::Everything { mutexes_publish: job.consistency == Consistency::Release },
    }
}

/// Gives a function that says what is unknown of a file, among those that are loaded now.
fn judge() -> impl Fn(&Object) -> Option<Unknown> {
    let copies = LazyCell::new(inline_copies::called_by_marked_code);
    move |file| match class_of(file) {
        Class::Marked => None,
        Class::Unknown(code) => Some(code),
        Class::Trusted(_) => {
            let mut symbols = copies.iter().filter(|it| it.0 == file.base).map(|it| it.1.to_string_lossy());
            let symbol = symbols.find(|symbol| !is_trusted(symbol))?.into();
            let path = std::fs::canonicalize(file.path()).unwrap_or_else(|_| file.path().into());
            Some(Unknown::InlineCopy { path: path.to_string_lossy().into(), symbol })
        }
    }
}

/// In a rank, the runtime is marked by the Rust crate.
fn is_marked(file: &Object) -> bool {
    !file.is_this_library() && class_of(file) == Class::Marked
}

pub fn unknown_at(address: usize) -> Option<Unknown> {
    runtime::privately(|| judge()(&image::around(address)?))
}

/// Whether the file at this path is trusted.
pub fn is_trusted(path: &str) -> bool {
    matches!(classify(path, None, None, &POLICY, sharing()), Class::Trusted(_))
}

/// The whole pages that some bytes lie on.
pub fn pages_of(bytes: Range<usize>) -> Range<usize> {
    bytes.start / PAGE_SIZE * PAGE_SIZE..bytes.end.next_multiple_of(PAGE_SIZE)
}

pub fn is_marked_at(address: usize) -> bool {
    runtime::privately(|| image::around(address).is_some_and(|file| is_marked(&file)))
}

/// The unknown files, each with what is unknown of it. The marked ones are added if `has_marked`.
pub fn needing_gates(has_marked: bool) -> Vec<(Object, Option<Unknown>)> {
    runtime::privately(|| {
        let unknown = judge();
        let with_code = |file: Object| {
            let code = unknown(&file);
            (code.is_some() || has_marked && is_marked(&file)).then_some((file, code))
        };
        image::objects().into_iter().filter_map(with_code).collect()
    })
}

/// Unknown code that will run beside the worker that is about to start, so that no gate need find it. The executable will, if that worker
/// `is_programs` own.
pub fn sure_to_run(is_programs: bool) -> Option<Unknown> {
    runtime::privately(|| match &*EXECUTABLE {
        Class::Unknown(code) if is_programs => Some(code.clone()),
        _ if is_alone() => {
            let unknown = judge();
            image::objects().iter().find_map(|file| unknown(file).filter(|_| is_called_by_runtime(file)))
        }
        _ => None,
    })
}

/// Whether the runtime may call marked code, which then can have no gate.
pub fn runtime_calls_marked_code() -> bool {
    runtime::privately(|| image::objects().iter().any(|file| is_marked(file) && is_called_by_runtime(file)))
}

/// Whether the runtime's own threads may run it, where they could take no fault.
fn is_called_by_runtime(file: &Object) -> bool {
    image::objects().iter().any(|ours| ours.is_this_library() && file.is_called_by_runtime(ours))
}

/// The unknown files that the runtime does not call.
pub fn only_programs() -> Vec<(Object, Option<Unknown>)> {
    runtime::privately(|| {
        needing_gates(false).into_iter().filter(|(file, _)| !is_called_by_runtime(file)).collect()
    })
}
