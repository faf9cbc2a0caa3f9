//! What can be told of a program before it starts: whether it can run at all.

use crate::terminal::Refused;
use anyhow::{Context, bail, ensure};
use lockclock_marking::class::{Class, classify_file};
use lockclock_marking::policy::{Policy, Sharing};
use lockclock_node::program::find_program;
use lockclock_protocol::job::OnFailure;
use object::elf::PT_INTERP;
use object::read::elf::{ElfFile64, ProgramHeader};
use object::{Architecture, Object, ObjectSymbol};
use std::ffi::OsString;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

/// The mode bits with which the loader ignores preloaded libraries.
const SET_ID: u32 = 0o6000;
/// The OpenMP that is not served: how its entry points begin, and why.
const FOREIGN_OPENMP: [(&str, &str); 3] = [
    ("GOMP_target_ext", HAS_TARGET),
    ("__tgt_target", HAS_TARGET),
    ("GOMP_parallel_end", "has OpenMP that was compiled before GCC 4.9; build it with a newer one"),
];
const HAS_TARGET: &str =
    "has OpenMP `target` regions, but a device cannot use shared memory; build it without them";
/// How the symbols of the sanitizers begin that take over `malloc`, `mmap` and threads, as lockclock does, with the name of each.
const SANITIZERS: [(&str, &str); 3] = [("__asan_", "address"), ("__tsan_", "thread"), ("__lsan_", "leak")];
const C11_IMPORTS: [&str; 3] = ["thrd_create", "mtx_lock", "call_once"];

type Program<'a> = ElfFile64<'a>;

/// Refuses a program to which the loader will not add the library, and gives the bytes of any other.
pub fn read_loadable(path: &Path) -> anyhow::Result<Vec<u8>> {
    let name = path.display();
    let mode = path.metadata().with_context(|| format!("cannot find {name}"))?.permissions().mode();
    ensure!(
        mode & SET_ID == 0,
        "{name} is setuid or setgid, so the loader will not add lockclock to it; run a copy without that bit \
         (chmod ug-s)"
    );
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {name}"))?;
    let Some(program) = Program::parse(&*bytes).ok().filter(|it| it.architecture() == Architecture::X86_64)
    else {
        bail!("{name} is not an x86-64 executable; if it is a script, put `lockclock run` inside it instead");
    };
    ensure!(
        program.elf_program_headers().iter().any(|header| header.p_type(program.endian()) == PT_INTERP),
        "{name} is statically linked, so its threads cannot be taken over; link it again without -static"
    );
    Ok(bytes)
}

/// Refuses a program that cannot run as threads.
pub fn inspect(path: &Path, on_failure: OnFailure) -> anyhow::Result<()> {
    let (name, bytes) = (path.display(), read_loadable(path)?);
    let program = Program::parse(&*bytes)?;
    if let Some(reason) = objection_to_openmp(&program, on_failure) {
        bail!("{name} {reason}");
    }
    if let Some(kind) = sanitizer_of(&program) {
        bail!(
            "{name} is built with the {kind} sanitizer, whose memory cannot be shared; build it without -fsanitize={kind}"
        );
    }
    ensure!(
        !imports(&program).any(|import| C11_IMPORTS.contains(&import)),
        "{name} uses <threads.h>, which libc serves by itself; use the same functions of <pthread.h>"
    );
    ensure!(
        !is_of_ranks(&bytes)?,
        "{name} uses lockclock.h, so it runs as ranks; say how many with --ranks N"
    );
    Ok(())
}

/// Whether this program can make no thread, but can start one that its `arguments` name, as `time` does.
pub fn is_wrapper(path: &Path, arguments: &[OsString]) -> anyhow::Result<bool> {
    let bytes = read_loadable(path)?;
    let program = Program::parse(&*bytes)?;
    let makes_threads = |import: &object::Import| {
        [&b"pthread_create"[..], b"dlopen"].contains(&import.name())
            || !import.library().starts_with(b"libc.")
                && !import.name().starts_with(b"_ITM_")
                && import.name() != b"__gmon_start__"
    };
    Ok(imports(&program).any(|import| import.starts_with("execv"))
        && !program.imports()?.iter().any(makes_threads)
        && arguments.iter().any(|word| find_program(word).is_ok()))
}

/// Whether the program with these bytes calls functions that only ranks have.
pub fn is_of_ranks(bytes: &[u8]) -> anyhow::Result<bool> {
    const FOR_THREADS: [&str; 3] = ["lockclock_handles_deaths", "lockclock_mark_scratch", "lockclock_hops"];
    let program = Program::parse(bytes)?;
    Ok(imports(&program).any(|import| import.starts_with("lockclock_") && !FOR_THREADS.contains(&import)))
}

/// Refuses an unknown program of ranks that uses regions. The ranks would too, but by then `--data` has a job in it.
pub fn refuse_unknown_ranks(path: &Path, policy: &Policy) -> anyhow::Result<()> {
    // It may be a script, or a program that can only be executed.
    let Ok(bytes) = std::fs::read(path) else { return Ok(()) };
    if Program::parse(&*bytes)
        .is_ok_and(|program| imports(&program).any(|import| import == "lockclock_region"))
        && let Class::Unknown(code) = classify_file(
            &path.canonicalize()?.to_string_lossy(),
            path.to_str(),
            &*bytes,
            policy,
            Sharing::Regions,
        )
    {
        bail!(Refused(code.refusal()));
    }
    Ok(())
}

fn objection_to_openmp(program: &Program, on_failure: OnFailure) -> Option<&'static str> {
    let uses = |start| imports(program).any(|import| import.starts_with(start));
    let is_linked_in = program
        .symbols()
        .any(|it| it.is_definition() && matches!(it.name(), Ok("GOMP_parallel" | "__kmpc_fork_call")));
    match FOREIGN_OPENMP.into_iter().find(|&(start, _)| uses(start)) {
        Some((_, reason)) => Some(reason),
        None if is_linked_in => Some(
            "has its own copy of OpenMP's runtime, which cannot be replaced; link it with -fopenmp alone",
        ),
        None if (uses("GOMP_") || uses("__kmpc_")) && on_failure == OnFailure::Continue => Some(
            "uses OpenMP, whose teams cannot go on without one of their threads; run it without --on-failure continue",
        ),
        None => None,
    }
}

/// A weak symbol does not count: libraries use those to tell a sanitizer of their memory, if there is one.
fn sanitizer_of(program: &Program) -> Option<&'static str> {
    let has = |start: &str| {
        let mut symbols = program.dynamic_symbols().chain(program.symbols());
        symbols
            .any(|it| !it.is_weak() && it.name().is_ok_and(|name| name.strip_prefix(start) == Some("init")))
    };
    SANITIZERS.into_iter().find(|&(start, _)| has(start)).map(|(_, kind)| kind)
}

fn imports<'a>(program: &'a Program) -> impl Iterator<Item = &'a str> {
    program.dynamic_symbols().filter(ObjectSymbol::is_undefined).filter_map(|symbol| symbol.name().ok())
}
