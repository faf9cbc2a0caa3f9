//! One program that a compiler's driver runs, such as the compiler proper, the assembler or the linker.

use anyhow::Context;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Output, Stdio};
use tempfile::TempDir;

/// A step has failed, and has said why itself.
#[derive(Debug, thiserror::Error)]
#[error("a step of the compiler ended with {0}")]
pub struct Failed(ExitStatus);

/// Makes an error of any status but success.
pub fn check(status: ExitStatus) -> anyhow::Result<()> {
    if status.success() { Ok(()) } else { Err(Failed(status).into()) }
}

/// The exit status for an outcome: that of the step that failed, if one did.
pub fn exit_status(outcome: anyhow::Result<()>) -> anyhow::Result<u8> {
    let Err(error) = outcome else { return Ok(0) };
    match error.downcast_ref() {
        Some(Failed(status)) if status.signal().is_none() => Ok(status.code().unwrap_or(1) as u8),
        _ => Err(error),
    }
}

/// A folder for a step's own files.
pub fn scratch() -> anyhow::Result<TempDir> {
    let make = |place: &Path| TempDir::with_prefix_in("lockclock-cc-", place);
    // Compilers pass over a `TMPDIR` that cannot be used.
    make(&std::env::temp_dir()).or_else(|_| make("/tmp".as_ref())).context("cannot make a temporary folder")
}

/// A program and its arguments.
#[derive(Clone)]
pub struct Step {
    pub program: PathBuf,
    pub arguments: Vec<OsString>,
    environment: Vec<(&'static str, OsString)>,
}

impl Step {
    pub fn new(program: impl Into<PathBuf>) -> Self {
        Self { program: program.into(), arguments: Vec::new(), environment: Vec::new() }
    }

    pub fn from_words(words: impl IntoIterator<Item = OsString>) -> Option<Self> {
        let mut words = words.into_iter();
        Some(Self::new(words.next()?).with(words))
    }

    /// From a line that is quoted as for a shell.
    pub fn from_line(line: &[u8]) -> Option<Self> {
        Self::from_words(shlex::bytes::split(line)?.into_iter().map(OsString::from_vec))
    }

    pub fn has(&self, option: &str) -> bool {
        self.arguments.iter().any(|argument| argument == option)
    }

    /// The argument after the last `option`.
    pub fn value(&self, option: &str) -> Option<&Path> {
        self.arguments.windows(2).rfind(|pair| pair[0] == option).map(|pair| Path::new(&pair[1]))
    }

    /// The rest of the last argument that begins with `prefix`.
    pub fn joined_value(&self, prefix: &str) -> Option<&Path> {
        let rest = self.arguments.iter().rev().find_map(|it| it.as_bytes().strip_prefix(prefix.as_bytes()));
        rest.map(|rest| OsStr::from_bytes(rest).as_ref())
    }

    /// The same step, with another argument after each `option`.
    pub fn with_value(&self, option: &str, value: impl AsRef<OsStr>) -> Self {
        let mut changed = self.clone();
        for index in (1..self.arguments.len()).filter(|index| self.arguments[index - 1] == option) {
            changed.arguments[index] = value.as_ref().into();
        }
        changed
    }

    /// The same step, with more arguments at its end.
    pub fn with(&self, more: impl IntoIterator<Item = impl Into<OsString>>) -> Self {
        let mut changed = self.clone();
        changed.arguments.extend(more.into_iter().map(Into::into));
        changed
    }

    /// The same step, with one more variable in its environment.
    pub fn with_variable(mut self, name: &'static str, value: impl Into<OsString>) -> Self {
        self.environment.push((name, value.into()));
        self
    }

    pub fn run(&self) -> anyhow::Result<()> {
        check(self.output(Stdio::inherit(), Stdio::inherit())?.status)
    }

    /// Runs it, and collects those of its streams that are pipes.
    pub fn output(&self, stdout: Stdio, stderr: Stdio) -> anyhow::Result<Output> {
        let mut command = Command::new(&self.program);
        command.args(&self.arguments).envs(self.environment.iter().cloned());
        let ended = command.stdin(Stdio::inherit()).stdout(stdout).stderr(stderr).output();
        ended.with_context(|| format!("cannot run {}", self.program.display()))
    }
}
