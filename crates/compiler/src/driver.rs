//! Finds the user's compiler, and runs it in the way of its family.

use crate::own_options::OwnOptions;
use crate::step::{self, Step};
use crate::{clang, devito, gcc};
use anyhow::{Context, bail};
use std::env;
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;

/// Counts the wrappers above a process, for the compiler that one runs may be a wrapper again.
const DEPTH_VARIABLE: &str = "LOCKCLOCK_WRAPPER_DEPTH";

/// Which of the user's compilers is wrapped.
#[derive(Clone, Copy)]
pub enum Language {
    /// `lockclock cc`
    C,
    /// `lockclock c++`
    Cxx,
    /// `lockclock fc`
    Fortran,
}

impl Language {
    /// The variable that names the compiler, the default, and GCC's own name for it.
    fn names(self) -> [&'static str; 3] {
        match self {
            Self::C => ["LOCKCLOCK_CC", "cc", "gcc"],
            Self::Cxx => ["LOCKCLOCK_CXX", "c++", "g++"],
            Self::Fortran => ["LOCKCLOCK_FC", "gfortran", "gfortran"],
        }
    }

    /// The compiler to run below `depth` wrappers. Each takes the next name, so that they never go round for ever.
    fn compiler(self, depth: usize) -> anyhow::Result<Step> {
        let [variable, default, gcc] = self.names();
        // GCC calls itself by the name that it was run by, and tools such as Devito know it only as `gcc`.
        let default = if found(default) == found(gcc) { gcc } else { default };
        let line = match depth {
            0 => env::var_os(variable).filter(|named| !named.is_empty()).unwrap_or(default.into()),
            1 => default.into(),
            2 => gcc.into(),
            _ => bail!("{gcc} leads back to this wrapper; set {variable} to the path of the real compiler"),
        };
        if Path::new(&line).is_file() {
            return Ok(Step::new(line));
        }
        Step::from_line(line.as_bytes()).with_context(|| format!("{variable} is not a command: {line:?}"))
    }
}

/// The file that a program's name leads to.
fn found(name: &str) -> Option<PathBuf> {
    env::split_paths(&env::var_os("PATH")?).find_map(|folder| folder.join(name).canonicalize().ok())
}

/// Runs the compiler with these arguments, and gives its exit status. `library` is the path of `liblockclock.so`.
pub fn wrap(language: Language, arguments: Vec<OsString>, library: Option<&Path>) -> anyhow::Result<u8> {
    let depth = env::var(DEPTH_VARIABLE).ok().and_then(|depth| depth.parse().ok()).unwrap_or(0);
    let mut compiler = language.compiler(depth)?.with_variable(DEPTH_VARIABLE, (depth + 1).to_string());
    if depth > 0 {
        return step::exit_status(compiler.with(arguments).run());
    }

    let mut own = OwnOptions::new();
    compiler.arguments = own.take(&compiler.arguments)?;
    let call = compiler.with(own.take(&arguments)?);
    // Only a call that goes through the PLT can be told from the taking of an address: see `link::binding`.
    let call = call.with(call.has("-fno-plt").then_some("-fplt"));
    let call = call.with(devito::options(&call));
    let atomic_volatile = own.atomic_volatile;

    let [variable, ..] = language.names();
    let version =
        compiler.with(["--version"]).with_variable("LC_ALL", "C").output(Stdio::piped(), Stdio::inherit());
    let version = version.with_context(|| format!("install a compiler, or name one in {variable}"))?;
    let said = String::from_utf8_lossy(&version.stdout);
    step::exit_status(step::check(version.status).and_then(|()| {
        if said.contains("Free Software Foundation") {
            gcc::drive(call, atomic_volatile)
        } else if said.contains("InstalledDir: ") {
            clang::drive(&compiler, &call, atomic_volatile, library)
        } else {
            bail!("{} is neither GCC nor clang; name one of those in {variable}", compiler.program.display())
        }
    }))
}
