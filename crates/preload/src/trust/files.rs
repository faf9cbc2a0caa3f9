//! Which of the loaded files are marked, trusted and unknown.

use super::inline_copies;
use crate::base::context::{ProcessWide, is_alone};
use crate::base::image::{self, Definition, Object};
use crate::base::program::first_argument;
use lockclock::runtime;
use lockclock_marking::class::{Class, Unknown, classify, name_for_data, name_for_inlines};
use lockclock_marking::names::python_package;
use lockclock_marking::policy::{Policy, Sharing};
use lockclock_marking::{Symbols, note};
use lockclock_memory::PAGE_SIZE;
use lockclock_protocol::job::{Consistency, Mode};
use std::cell::LazyCell;
use std::collections::BTreeSet;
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

/// Where the code of each file begins that may have an atomic instruction without a trap.
static HIDING_ATOMICS: ProcessWide<BTreeSet<usize>> = ProcessWide::new(BTreeSet::new());

/// To be told what the search for atomics has left in doubt, in the file whose code begins there, before that file is surveyed.
pub fn note_search(code: usize, may_hide_atomic: bool) {
    HIDING_ATOMICS.with(|files| if may_hide_atomic { files.insert(code) } else { files.remove(&code) });
}

/// `--strict` and `--trust`. The first call must come before the runtime's variables are hidden.
pub fn policy() -> &'static Policy {
    runtime::privately(|| &*POLICY)
}

pub fn class_of(file: &Object) -> Class {
    if file.name.is_empty() { EXECUTABLE.clone() } else { class_at(&file.name.to_string_lossy(), None, file) }
}

fn class_at(path: &str, alias: Option<&str>, file: &Object) -> Class {
    let symbols: Symbols =
        &|test| file.names().any(|(name, kind)| test(name.to_bytes(), kind != Definition::None));
    classify(path, alias, note::verdict_in_segments(file.notes()), symbols, &POLICY, sharing())
}

/// Whether a file is trusted by its name, and so has none of the program's globals. An executable that only `--trust` names has.
pub fn is_trusted_library(file: &Object) -> bool {
    let symbols: Symbols =
        &|test| file.names().any(|(name, kind)| test(name.to_bytes(), kind != Definition::None));
    let is_trusted = |path: &str, policy: &Policy| {
        matches!(
            classify(path, None, None, symbols, policy, sharing()),
            Class::Trusted(_) | Class::Vouched(_)
        )
    };
    if file.name.is_empty() {
        std::env::current_exe().is_ok_and(|path| is_trusted(&path.to_string_lossy(), &Policy::default()))
    } else {
        is_trusted(&file.name.to_string_lossy(), &POLICY)
    }
}

/// Whether a file is part of a Python package that is on the list.
pub fn is_trusted_package(file: &Object) -> bool {
    python_package(&file.name.to_string_lossy()).is_some() && matches!(class_of(file), Class::Trusted(_))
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
    let has_marked = LazyCell::new(|| image::objects().iter().any(is_marked));
    move |file| {
        let path = || {
            std::fs::canonicalize(file.path())
                .unwrap_or_else(|_| file.path().into())
                .to_string_lossy()
                .into_owned()
        };
        let inline_copy = |offered: Vec<&CStr>| {
            let called = copies.iter().filter(|it| it.0 == file.base).map(|it| it.1);
            let symbol =
                called.chain(offered).map(CStr::to_string_lossy).find(|symbol| !POLICY.trusts(symbol))?;
            let path = Some(path()).filter(|path| !POLICY.trusts(&name_for_inlines(path)))?;
            Some(Unknown::InlineCopy { path, symbol: symbol.into() })
        };
        let hidden_atomic = || {
            let path =
                HIDING_ATOMICS.with(|files| files.contains(&file.span(libc::PF_X).start)).then(path)?;
            (!POLICY.trusts(&name_for_data(&path))).then_some(Unknown::HiddenAtomic(path))
        };
        match class_of(file) {
            Class::Unknown(code) => Some(code),
            Class::Marked => hidden_atomic(),
            Class::Trusted(_) => inline_copy(Vec::new()),
            Class::Vouched(_) => {
                let offered = if *has_marked { inline_copies::offered_by(file) } else { Vec::new() };
                inline_copy(offered).or_else(hidden_atomic)
            }
        }
    }
}

/// In a rank, the runtime is marked by the Rust crate.
fn is_marked(file: &Object) -> bool {
    !file.is_this_library() && class_of(file) == Class::Marked
}

pub fn unknown_at(address: usize) -> Option<Unknown> {
    runtime::privately(|| image::while_kept(|| judge()(&image::around(address)?)))
}

/// What is unknown of the files after the first `old`.
pub fn unknown_after(old: usize) -> Option<Unknown> {
    runtime::privately(|| image::while_kept(|| image::objects().iter().skip(old).find_map(judge())))
}

/// Whether a file may run, and has code of the user's own.
pub fn is_users(file: &Object) -> bool {
    match class_of(file) {
        Class::Marked | Class::Vouched(_) => true,
        Class::Trusted(_) => note::verdict_in_segments(file.notes()).is_some(),
        Class::Unknown(_) => false,
    }
}

/// Whether a file at this path would be trusted.
pub fn has_trusted_name(path: &str) -> bool {
    !matches!(classify(path, None, None, &|_| true, &POLICY, sharing()), Class::Unknown(_))
}

/// What is unknown of the files after the first `old`, among those that could find a region by themselves: `root`, and any that uses a
/// symbol of the executable's, of a marked file's or of `lockclock.h`.
pub fn unknown_among_new(old: usize, root: usize) -> Option<Unknown> {
    runtime::privately(|| {
        let (files, unknown) = (image::objects(), judge());
        let programs = Vec::from_iter(files.iter().filter(|it| it.name.is_empty() || is_marked(it)));
        // The executable has room for variables such as `stderr`.
        let is_runtimes =
            |name| files.iter().any(|it| image::is_runtime(it.file_name()) && it.symbol(name).is_some());
        let leads_to_region = |(name, kind): (&'static CStr, Definition)| {
            kind == Definition::None
                && (name.to_bytes().starts_with(b"lockclock_")
                    || programs.iter().any(|it| it.symbol(name).is_some()) && !is_runtimes(name))
        };
        let of_needed = |file: &Object| unknown(file).filter(|_| file.names().any(leads_to_region));
        image::around(root).and_then(|it| unknown(&it)).or_else(|| files.iter().skip(old).find_map(of_needed))
    })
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
            let (unknown, will_run) =
                (judge(), |file: &Object| is_programs && file.name.is_empty() || is_called_by_runtime(file));
            image::objects().iter().find_map(|file| unknown(file).filter(|_| will_run(file)))
        }
        _ => None,
    })
}

/// Whether marked code that is loaded has OpenMP's regions.
pub fn may_have_teams() -> bool {
    let has_regions =
        |file: &Object| [c"GOMP_parallel", c"__kmpc_fork_call"].iter().any(|it| file.imports(it));
    runtime::privately(|| image::objects().iter().any(|file| has_regions(file) && is_marked(file)))
}

/// Whether the runtime may call marked code, which then can have no gate.
pub fn runtime_calls_marked_code() -> bool {
    runtime::privately(|| image::objects().iter().any(|file| is_marked(file) && is_called_by_runtime(file)))
}

/// Whether the runtime's own threads may run it, where they could take no fault.
fn is_called_by_runtime(file: &Object) -> bool {
    image::objects().iter().any(|ours| ours.is_this_library() && file.is_called_by_runtime(ours))
}

/// The unknown files of a threads program that the runtime's own threads do not run. Those take no fault, so they already pass by the
/// allocator and the stubs of every file whose globals are shared.
pub fn only_programs() -> Vec<(Object, Option<Unknown>)> {
    let is_passed_by = |file: &Object| {
        let Range { start, end } = file.extent();
        runtime::overlaps_shared(start, end - start) && !file.has_own_runtime()
    };
    runtime::privately(|| {
        let is_only_programs = |(file, _): &(Object, _)| is_passed_by(file) || !is_called_by_runtime(file);
        needing_gates(false).into_iter().filter(is_only_programs).collect()
    })
}
