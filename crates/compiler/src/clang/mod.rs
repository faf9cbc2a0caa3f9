//! clang, whose driver prints its steps when it is given `-###`. They are run here, and each compilation is cut in two, so
//! that its LLVM IR can be rewritten before it is optimised.

mod calls;
mod escapes;
mod ir;
mod posting;
mod syntax;

use crate::step::{self, Step};
use crate::{handwritten, header, link, tally, text};
use anyhow::{Context, ensure};
use std::io::{self, Write};
use std::path::Path;
use std::process::Stdio;

/// The options by which the driver asks for code of some kind.
const EMITTERS: [&str; 4] = ["-emit-obj", "-S", "-emit-llvm", "-emit-llvm-bc"];

/// Runs the steps of `call`, which is `compiler` with the user's arguments.
pub fn drive(
    compiler: &Step,
    call: &Step,
    atomic_volatile: bool,
    library: Option<&Path>,
) -> anyhow::Result<()> {
    let scratch = step::scratch()?;
    let plan =
        call.with(["-###"]).with_variable("TMPDIR", scratch.path()).output(Stdio::null(), Stdio::piped())?;
    let lines = || plan.stderr.split_inclusive(|&byte| byte == b'\n');
    let is_step = |line: &[u8]| line.starts_with(b" \"");
    let says = |line: &[u8], word| !is_step(line) && String::from_utf8_lossy(line).contains(word);
    if call.has("-###") || !lines().any(is_step) || lines().any(|line| says(line, "error: ")) {
        // It will build nothing.
        return call.run();
    }
    for line in lines() {
        if call.has("-v") || call.has("--verbose") || says(line, "warning: ") {
            io::stderr().write_all(line)?;
        }
        if !is_step(line) {
            continue;
        }
        let step = Step::from_line(line).context("cannot read the steps that clang plans")?;
        let name = text::file_name(&step.program);
        if step.has("-cc1") {
            ensure!(
                step.has("-fopenmp") || !asks_for_libgomp(call),
                "with -fopenmp=libgomp clang ignores all OpenMP directives, so one thread would run; give plain -fopenmp"
            );
            compile(&step, scratch.path(), atomic_volatile)?;
        } else if step.has("-cc1as") || regex!(r"(^|-)as$").is_match(&name) {
            handwritten::assemble(&step)?;
        } else if regex!(r"(^|-)(l?ld|mold)\b").is_match(&name) {
            link::link(&step, &compiler.with(["-c", "-Qunused-arguments"]), library, None)?;
        } else {
            step.run()?;
        }
    }
    Ok(())
}

fn asks_for_libgomp(call: &Step) -> bool {
    let mut options = call.arguments.iter().filter_map(|it| it.to_str());
    options.rfind(|it| regex!("^-f(no-)?openmp(=|$)").is_match(it)) == Some("-fopenmp=libgomp")
}

fn compile(step: &Step, scratch: &Path, atomic_volatile: bool) -> anyhow::Result<()> {
    let mut front = step.with(["-idirafter".into(), header::folder(scratch)?]);
    if !EMITTERS.iter().any(|option| step.has(option)) {
        return front.run();
    }
    let module = scratch.join("module.ll");
    front.arguments.retain(|argument| !EMITTERS.iter().any(|option| argument == option));
    front.with_value("-o", &module).with(["-emit-llvm", "-disable-llvm-passes"]).run()?;

    if let Some(marked) = posting::callees::mark(&text::read(&module)?) {
        let (input, triple) =
            (scratch.join("calls.ll"), step.value("-triple").context("clang names no target")?);
        text::write(&input, &marked)?;
        let inliner =
            Step::new(&step.program).with(["-cc1", "-w", "-O0", "-emit-llvm", "-x", "ir", "-triple"]);
        inliner.with([triple, &input, Path::new("-o"), &module]).run()?;
    }
    text::write(&module, &ir::mark(&text::read(&module)?, atomic_volatile, step.has("-mreassociate")))?;

    let mut back = step.with_value("-x", "ir").with_value("-dependency-file", "/dev/null");
    back.arguments.retain(|argument| argument != "-discard-value-names");
    back.arguments.pop();
    back.with([module]).run()?;
    tally::fill_in(step.value("-o"))
}
