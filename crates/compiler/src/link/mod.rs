//! The link: brings in libatomic, and writes the verdict on all that the linker took in.

mod binding;
mod comdat;
mod inputs;

use crate::step::{self, Step};
use crate::{notes, tally, text};
use anyhow::Context;
use lockclock_marking::note::{self, Unmarked};
use object::{Object, ObjectSection, ObjectSymbol, ReadCache, RelocationTarget};
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Stdio;

/// The runtime defines this, and GCC's marked code refers to it weakly, to know whether it need make its calls.
pub const RUNTIME_SYMBOL: &str = "__lockclock_serves_atomics";

/// The type of the verdict's note until the inputs have been checked, so that a link that is cut short is never marked.
const PENDING: u32 = 0;

/// What else the verdict's object must say, or the linker would make the stack executable, and drop control-flow protection.
const PROPERTIES: &str = r#"
	.section .note.GNU-stack,"",@progbits
	.section .note.gnu.property,"a",@note
	.balign 8
	.long 4, 16, 5
	.asciz "GNU"
	.long 0xc0000002, 4, 3, 0
"#;

/// Runs `linker`. `assembler` makes an object when it is given `SOURCE -o OBJECT`, and `library` is `liblockclock.so`.
/// If link-time optimisation would leave `volatile` plain, `volatile_switch` is the variable that tells it not to.
pub fn link(
    linker: &Step,
    assembler: &Step,
    library: Option<&Path>,
    volatile_switch: Option<&'static str>,
) -> anyhow::Result<()> {
    let scratch = step::scratch()?;
    let (source, object) = (scratch.path().join("verdict.s"), scratch.path().join("verdict.o"));
    let partial = ["-r", "-i", "-Ur", "--relocatable"].iter().any(|option| linker.has(option));
    // This lies in a section that linkers keep, so that `finds_runtime` can check any output. It follows `_init`, and must not run off
    // its end, or the runtime would take it for data. That of a partial link will lie within `_init`.
    let end = if partial { "" } else { "ret\n" };
    let reference = format!(
        ".weak {RUNTIME_SYMBOL}\n.section .init,\"ax\"\nmovq {RUNTIME_SYMBOL}@GOTPCREL(%rip), %rax\n{end}"
    );
    let blank_tally = if partial { notes::blank_tally() } else { String::new() };
    let assemble = |kind, parts: &[Unmarked]| {
        text::write(
            &source,
            &(notes::assembly(kind, &note::encode(parts)) + &blank_tally + &reference + PROPERTIES),
        )?;
        assembler.with([&source, Path::new("-o"), &object]).run()
    };
    let mut linker = linker.with([&object]).with_variable("TMPDIR", scratch.path());
    if !partial {
        // Beside libc, since the objects that come last end the tables that unwinders read.
        let place = linker.arguments.iter().rposition(|it| it == "-lc").unwrap_or(linker.arguments.len());
        linker
            .arguments
            .splice(place..place, ["--push-state", "--as-needed", "-latomic", "--pop-state"].map(Into::into));
    }
    if let Some(library) = library {
        // In a folder of its own, so that no other library is found that the compiler would not find.
        std::os::unix::fs::symlink(library, scratch.path().join("liblockclock.so"))?;
        linker = linker.with([Path::new("-L"), scratch.path()]);
    }

    assemble(PENDING, &[])?;
    let inputs = link_and_trace(&linker, scratch.path())?;
    if let Some(variable) = volatile_switch.filter(|_| inputs.ask_for_atomic_volatile()) {
        linker = linker.with_variable(variable, "true");
        link_again(&linker)?;
    }
    let mut unmarked = inputs.unmarked();
    let output = linker.value("-o").unwrap_or("a.out".as_ref());
    let Some((pending, obstacles)) = examine(output) else { return Ok(()) };
    unmarked.extend(obstacles);
    if !partial && finds_runtime(output) != Some(true) {
        let reason = "was linked statically, or without dynamic weak symbols".into();
        unmarked.push(Unmarked { input: text::file_name(output), reason });
    }
    unmarked.sort_by(|one, other| one.input.cmp(&other.input));
    unmarked.dedup_by(|one, other| one.input == other.input);

    let kind = if partial { note::OBJECT } else { note::VERDICT };
    let is_library = ["-shared", "--shared", "-Bshareable"].iter().any(|option| linker.has(option));
    let finish = || {
        if partial {
            tally::fill_in(Some(output))?;
        }
        if is_library { binding::bind_calls(output, &inputs) } else { Ok(()) }
    };
    if unmarked.is_empty() {
        finish()?;
        let file = File::options().write(true).open(output);
        let written = file.and_then(|file| file.write_all_at(&notes::bytes(kind, &[]), pending));
        return written.with_context(|| format!("cannot mark {}", output.display()));
    }
    // A longer note needs another link.
    assemble(kind, &unmarked)?;
    link_again(&linker)?;
    finish()
}

/// Its warnings have been shown once.
fn link_again(linker: &Step) -> anyhow::Result<()> {
    let again = linker.output(Stdio::null(), Stdio::piped())?;
    if !again.status.success() {
        io::stderr().write_all(&again.stderr)?;
    }
    step::check(again.status)
}

/// Links, and gives what the linker took in.
fn link_and_trace<'a>(linker: &Step, scratch: &'a Path) -> anyhow::Result<inputs::Inputs<'a>> {
    // Given twice, it makes GNU ld name archives' members too.
    let traced = linker.with(["-t", "-t"]).output(Stdio::piped(), Stdio::inherit())?;
    let mut inputs = inputs::Inputs::new(scratch);
    for line in traced.stdout.split_inclusive(|&byte| byte == b'\n') {
        if !inputs.add_traced(line.trim_ascii_end()) || linker.has("-t") || linker.has("--trace") {
            io::stdout().write_all(line)?;
        }
    }
    step::check(traced.status)?;
    if let Some(resolutions) = linker.joined_value("-plugin-opt=-fresolution=") {
        inputs.add_resolved(resolutions)?;
    }
    let has_llvm_plugin = linker.value("-plugin").is_some_and(|plugin| plugin.ends_with("LLVMgold.so"));
    if has_llvm_plugin && is_gold(linker)? {
        inputs.doubt();
    }
    Ok(inputs)
}

fn is_gold(linker: &Step) -> anyhow::Result<bool> {
    let version = linker.with(["--version"]).output(Stdio::piped(), Stdio::null())?;
    Ok(version.stdout.starts_with(b"GNU gold"))
}

/// Whether the linker has left [`RUNTIME_SYMBOL`] to the loader. If it has not, the code would never make its calls.
fn finds_runtime(output: &Path) -> Option<bool> {
    let file = ReadCache::new(File::open(output).ok()?);
    let elf = object::File::parse(&file).ok()?;
    let symbol = elf.dynamic_symbols().find(|symbol| symbol.name() == Ok(RUNTIME_SYMBOL))?;
    Some(elf.dynamic_relocations()?.any(|(_, it)| it.target() == RelocationTarget::Symbol(symbol.index())))
}

/// Where the pending note lies in the linker's output, and what its objects' notes list.
///
/// `None` if there is nothing to mark, as after `-Wl,--version` or `-o /dev/null`.
fn examine(output: &Path) -> Option<(u64, Vec<Unmarked>)> {
    let file = ReadCache::new(output.is_file().then(|| File::open(output))?.ok()?);
    let pending = notes::bytes(PENDING, &[]);
    let elf = object::File::parse(&file).ok()?;
    let place = elf.sections().filter(|it| it.kind() == object::SectionKind::Note).find_map(|section| {
        let within = section.data().ok()?.windows(pending.len()).position(|bytes| bytes == pending)?;
        Some(section.file_range()?.0 + within as u64)
    })?;
    Some((place, note::of_objects(&file)?.concat()))
}
