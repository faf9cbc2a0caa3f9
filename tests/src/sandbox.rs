//! A scratch directory that holds the command, its library and a test's programs.

use crate::setting::{builds_are_plain, built};
use crate::{Finished, Running, Signal, eventually, signal};
use std::ffi::OsStr;
use std::io::{self, Write};
use std::os::unix::{fs::PermissionsExt, process::CommandExt};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{fs, thread};

/// The user and group `nobody`.
const NOBODY: u32 = 65534;
/// Gives a mode to the jobs that name none.
const MODE_VARIABLE: &str = "LOCKCLOCK_ON_FAILURE";

/// Whether `source` is listed as one whose `volatile` only forces plain accesses.
fn has_plain_volatile(source: &Path) -> bool {
    let programs = repository().join("tests/programs");
    include_str!("../programs/plain_volatile.txt").lines().any(|it| programs.join(it) == source)
}

/// The root of the source tree.
pub fn repository() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap()
}

/// Whether these programs are installed. A test that lacks one does nothing, except in CI, where it fails.
pub fn installed(programs: &[&str]) -> bool {
    let has =
        |program: &str| std::env::split_paths(&search_path()).any(|place| place.join(program).is_file());
    has_all(programs, has)
}

/// Likewise for libraries, by the names that follow `-l`.
pub fn has_libraries(libraries: &[&str]) -> bool {
    has_all(libraries, |library| {
        // The compiler gives the name back, with no folder, if it cannot find the file.
        let found = Command::new("cc").arg(format!("-print-file-name=lib{library}.so")).output();
        found.is_ok_and(|found| found.stdout.starts_with(b"/"))
    })
}

fn has_all(names: &[&str], has: impl Fn(&str) -> bool) -> bool {
    let missing: Vec<_> = names.iter().filter(|name| !has(name)).collect();
    if !missing.is_empty() {
        assert!(std::env::var_os("CI").is_none(), "{missing:?} must be installed: see .ci/run");
        // Not with `eprintln`, whose output is hidden for a test that passes.
        let _ = writeln!(
            io::stderr(),
            "{} is skipped, for want of {missing:?}",
            thread::current().name().unwrap_or("a test")
        );
    }
    missing.is_empty()
}

/// Daemons and network tools lie where an ordinary user's `PATH` does not look.
fn search_path() -> String {
    std::env::var("PATH").unwrap_or_default() + ":/usr/sbin:/sbin"
}

fn succeed(command: &mut Command) {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
}

/// The working directory of one test, which any user can reach. It is removed when dropped, unless the test has failed.
pub struct Sandbox(tempfile::TempDir);

impl Drop for Sandbox {
    fn drop(&mut self) {
        if thread::panicking() {
            self.0.disable_cleanup(true);
            eprintln!("the test's files are kept in {}", self.0.path().display());
        }
    }
}

impl Default for Sandbox {
    fn default() -> Self {
        Self::new()
    }
}

impl Sandbox {
    /// A directory with `lockclock` and `liblockclock.so` in it.
    pub fn new() -> Self {
        let sandbox = Self(tempfile::Builder::new().prefix("lockclock-").tempdir().unwrap());
        fs::set_permissions(sandbox.0.path(), fs::Permissions::from_mode(0o777)).unwrap();
        sandbox.install("lockclock");
        sandbox.install("liblockclock.so");
        sandbox
    }

    /// Brings in a file that the workspace builds.
    pub fn install(&self, name: &str) {
        let (from, to) = (built().join(name), self.0.path().join(Path::new(name).file_name().unwrap()));
        if fs::hard_link(&from, &to).is_err() {
            // Were this process to write the copy, another test's fork could keep it open and unrunnable.
            succeed(Command::new("cp").arg(from).arg(to));
        }
    }

    /// Brings in `lockclock-cc`, for a job that compiles and then goes back. The compiler is an input of such a job, and each hard
    /// link that another test makes to it counts as a change. So its files become copies.
    pub fn install_compiler(&self) {
        for name in ["lockclock-cc", "lockclock", "liblockclock.so"] {
            succeed(
                Command::new("cp").arg("--remove-destination").arg(built().join(name)).arg(self.path(name)),
            );
        }
    }

    /// The path of a file in the sandbox.
    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// Writes a key file, which only the user who runs the jobs may read.
    pub fn write_key(&self, name: &str, contents: impl AsRef<[u8]>) {
        fs::write(self.path(name), contents).unwrap();
        fs::set_permissions(self.path(name), fs::Permissions::from_mode(0o600)).unwrap();
        if rustix::process::geteuid().is_root() {
            std::os::unix::fs::chown(self.path(name), Some(NOBODY), Some(NOBODY)).unwrap();
        }
    }

    /// A job name that no other test has.
    pub fn job_name(&self) -> String {
        self.0.path().file_name().unwrap().to_string_lossy().into_owned()
    }

    /// Compiles a C, C++ or Fortran file, named from the repository's root, to `./STEM`. `flags` come last.
    ///
    /// The program is marked, unless [`builds_are_plain`] and it is not written for lockclock.
    pub fn compile(&self, source: &str, flags: &[&str]) -> PathBuf {
        self.build(source, flags, !builds_are_plain() || flags.contains(&"-llockclock"), &[])
    }

    /// Likewise, always with `lockclock cc`.
    pub fn compile_marked(&self, source: &str, flags: &[&str]) -> PathBuf {
        self.build(source, flags, true, &[])
    }

    /// Likewise, with `lockclock cc` round clang.
    pub fn compile_by_clang(&self, source: &str, flags: &[&str]) -> PathBuf {
        self.build(source, flags, true, &[("LOCKCLOCK_CC", "clang"), ("LOCKCLOCK_CXX", "clang++")])
    }

    /// Likewise, always with the plain compiler.
    pub fn compile_plain(&self, source: &str, flags: &[&str]) -> PathBuf {
        self.build(source, flags, false, &[])
    }

    fn build(&self, source: &str, flags: &[&str], marked: bool, compilers: &[(&str, &str)]) -> PathBuf {
        let source = repository().join(source);
        let program = self.0.path().join(source.file_stem().unwrap());
        let (wrapper, plain) = match source.extension().and_then(OsStr::to_str) {
            Some("c") => ("cc", "cc"),
            Some("f90") => ("fc", "gfortran"),
            _ => ("c++", "c++"),
        };
        let mut command = Command::new(if marked { self.path("lockclock") } else { plain.into() });
        if marked {
            command.arg(wrapper).env("XDG_CACHE_HOME", built()).envs(compilers.iter().copied());
            command.args(has_plain_volatile(&source).then_some("-fno-atomic-volatile"));
        }
        let flags = flags.iter().filter(|&&flag| marked || flag != "-fatomic-volatile");
        command.args(["-O2", "-g", "-Wall", "-pthread", "-I"]).arg(repository().join("include"));
        succeed(command.arg(source).arg("-o").arg(&program).arg("-L").arg(self.0.path()).args(flags));
        program
    }

    /// Compiles a Rust file that needs only the standard library, likewise.
    pub fn compile_rust(&self, source: &str) -> PathBuf {
        let source = repository().join(source);
        let program = self.0.path().join(source.file_stem().unwrap());
        succeed(Command::new("rustc").args(["--edition", "2024", "-O"]).arg(source).arg("-o").arg(&program));
        program
    }

    /// Compiles a program that uses `lockclock.h`.
    pub fn compile_ranks(&self, source: &str) -> PathBuf {
        self.compile(source, &["-llockclock", "-lm"])
    }

    /// Any program, set to run here without privilege and with no input.
    pub fn command(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = Command::new(program);
        command.current_dir(self.0.path()).env("HOME", self.0.path()).env_remove("LD_LIBRARY_PATH");
        command.env("PATH", search_path()).stdin(Stdio::null()).env_remove(MODE_VARIABLE);
        if !crate::setting::has_default_mode() {
            command.env(MODE_VARIABLE, "stop");
        }
        if rustix::process::geteuid().is_root() {
            command.uid(NOBODY).gid(NOBODY);
        }
        command
    }

    /// Starts a shell script, in which `$CC` compiles as [`Self::compile`] does.
    pub fn shell(&self, script: &str) -> Running {
        let marked = format!("{} cc", self.path("lockclock").display());
        let compiler = if builds_are_plain() { "cc" } else { &marked };
        Running::start(self.command("bash").args(["-ec", script]).env("CC", compiler))
    }

    /// The processes that are running here, by their working directory.
    pub fn processes(&self) -> Vec<u32> {
        let pids =
            fs::read_dir("/proc").unwrap().filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
        pids.filter(|pid| fs::read_link(format!("/proc/{pid}/cwd")).is_ok_and(|cwd| cwd == self.0.path()))
            .collect()
    }

    /// `lockclock` with these arguments, which are split at spaces. More can be added.
    pub fn lockclock(&self, arguments: &str) -> Command {
        let mut command = self.command(self.path("lockclock"));
        command.args(arguments.split_whitespace());
        command
    }

    /// Starts `lockclock` with these arguments.
    pub fn start(&self, arguments: &str) -> Running {
        Running::start(&mut self.lockclock(arguments))
    }

    /// Runs `lockclock` with these arguments to its end.
    pub fn run(&self, arguments: &str) -> Finished {
        self.start(arguments).finish()
    }

    /// Kills every node of the job called [`Self::job_name`] so that none sees another die, and gives what is left.
    pub fn black_out(&self, job: Running) -> Finished {
        let nodes: Vec<u32> = eventually("every node to be known", || {
            let status = self.status()?;
            let running = status["nodes"].as_array()?.iter().filter(|node| node["state"] != "down");
            running.map(|node| Some(node["pid"].as_u64()? as u32)).collect()
        });
        for which in [Signal::STOP, Signal::KILL] {
            nodes.iter().for_each(|&node| signal(node, which));
        }
        job.finish()
    }

    /// The status of the job called [`Self::job_name`], if it is running.
    pub fn status(&self) -> Option<serde_json::Value> {
        serde_json::from_str(&self.run(&format!("status --json --name {}", self.job_name())).stdout).ok()
    }
}
