//! GCC, whose driver runs each of its steps through this command when it is given `-wrapper`.

mod access;
mod dumps;
mod escapes;
mod exceptions;
mod fortran;
mod listing;
mod parts;
mod posting;
mod sites;
mod thunks;

use crate::step::{self, Step};
use crate::{handwritten, header, link, notes, text};
use anyhow::Context;
use dumps::Dump;
use lockclock_marking::note;
use std::ffi::OsString;
use std::io::{self, Write};
use std::path::Path;
use std::process::Stdio;
use std::{env, process};

/// The hidden subcommand that must call [`run_step`] with its arguments.
pub const STEP_COMMAND: &str = "compiler-step";

/// Tells the steps whether `volatile` accesses become atomic.
const VOLATILE_VARIABLE: &str = "LOCKCLOCK_WRAPPER_ATOMIC_VOLATILE";

/// Runs GCC's driver.
pub fn drive(mut call: Step, atomic_volatile: bool) -> anyhow::Result<()> {
    // Only the first step of a pipe would be wrapped.
    call.arguments.retain(|argument| argument != "-pipe");
    let command = own_command()?;
    let call = call.with(["-wrapper".into(), format!("{command},{STEP_COMMAND}")]);
    let call = call.with_variable(VOLATILE_VARIABLE, atomic_volatile.to_string());
    if !["-v", "--verbose", "-###"].iter().any(|option| call.has(option)) {
        return call.run();
    }
    // CMake and libtool learn the implicit libraries from the line that begins with the linker's name.
    let ended = call.output(Stdio::inherit(), Stdio::piped())?;
    let prefix = regex::Regex::new(&format!(r#" "?{}"? "?{STEP_COMMAND}"?"#, regex::escape(&command)))?;
    io::stderr().write_all(prefix.replace_all(&String::from_utf8_lossy(&ended.stderr), "").as_bytes())?;
    step::check(ended.status)
}

/// A path of this command that GCC does not split, for as long as this process lives.
fn own_command() -> io::Result<String> {
    let path = env::current_exe()?;
    let plain = path.to_str().filter(|name| !name.contains([',', '\'']) && path.exists());
    Ok(plain.map_or_else(|| format!("/proc/{}/exe", process::id()), str::to_owned))
}

/// Runs one step for GCC's driver, and gives its exit status. `library` is the path of `liblockclock.so`.
pub fn run_step(words: Vec<OsString>, library: Option<&Path>) -> anyhow::Result<u8> {
    let step = Step::from_words(words).context("the compiler named no step to run")?;
    step::exit_status(match text::file_name(&step.program).rsplit('-').next() {
        Some("cc1" | "cc1plus") => compile(&step, Input::C),
        Some("f951") => compile(&step, Input::Fortran),
        Some("lto1") => compile(&step, Input::Objects),
        Some("as") => handwritten::assemble(&step),
        Some("collect2" | "ld") => link(step, library),
        _ => step.run(),
    })
}

/// What a compiler proper reads.
#[derive(PartialEq)]
enum Input {
    /// Or C++.
    C,
    Fortran,
    /// Those of `-flto`.
    Objects,
}

fn is_volatile_atomic() -> bool {
    env::var_os(VOLATILE_VARIABLE).is_none_or(|value| value != "false")
}

fn compile(step: &Step, input: Input) -> anyhow::Result<()> {
    let scratch = step::scratch()?;
    // Intel's syntax is not rewritten, so GCC must make the calls.
    let mut step = step.with(step.has("-masm=intel").then_some("-fno-inline-atomics"));
    if input == Input::C {
        step = step.with(["-idirafter".into(), header::folder(scratch.path())?]);
    }
    let makes_no_code =
        step.has("-E") || step.has("-fsyntax-only") || step.joined_value("--output-pch").is_some();
    let Some(output) = step.value("-o").filter(|_| !makes_no_code) else { return step.run() };

    let (listing, atomic_volatile) = (scratch.path().join("listing.s"), is_volatile_atomic());
    let (late, late_option) = Dump::new(scratch.path(), "optimized-lineno");
    let (early, early_option) = Dump::new(scratch.path(), "ssa");
    let needs_early = atomic_volatile && (input == Input::Fortran || step.joined_value("-flto").is_some());
    let symbols = (atomic_volatile && input == Input::Fortran).then(|| fortran::symbols(&step));
    step.with_value("-o", &listing)
        .with(["-dP".into(), late_option])
        .with(needs_early.then_some(early_option))
        .run()?;
    if !listing.exists() {
        // It was only asked for help.
        return Ok(());
    }
    let (listing, early) = (text::read(&listing)?, early.read()?);
    let obstacle = symbols.and_then(|symbols| fortran::obstacle(symbols, &early));
    // Each function of an object keeps the options that it was compiled with, and neither the link's nor the dump tell those.
    let is_associative = input != Input::Objects && posting::is_associative(&step);
    let mut assembly = listing::mark(&listing, &late.read()?, atomic_volatile, is_associative, obstacle);
    let may_have_volatile = input == Input::Objects || dumps::volatile_accesses(&early).next().is_some();
    if atomic_volatile && may_have_volatile && listing.contains("\t.gnu.lto_") {
        assembly += &notes::assembly(note::ATOMIC_VOLATILE, &[]);
    }
    text::write(output, &assembly)
}

fn link(linker: Step, library: Option<&Path>) -> anyhow::Result<()> {
    let driver = env::var_os("COLLECT_GCC").context("only GCC's driver may ask for a link")?;
    // Link-time optimisation runs the driver again with these options, from which it has left ours out.
    let mut options = OsString::from(format!("'-wrapper' '{},{STEP_COMMAND}' ", own_command()?));
    options.extend(env::var_os("COLLECT_GCC_OPTIONS"));
    link::link(
        &linker.with_variable("COLLECT_GCC_OPTIONS", options),
        &Step::new(driver).with(["-c"]),
        library,
        (!is_volatile_atomic()).then_some(VOLATILE_VARIABLE),
    )
}
