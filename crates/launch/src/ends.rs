//! Where a command's standard streams lead, which a job that restarts must know on every machine.

use super::pipeline::{PipedFile, written_file};
use super::shape::Shape;
use super::step_reports::{COMMAND, Streams, has_commands_streams};
use lockclock_node::claim;
use lockclock_node::seal::fingerprint;
use serde::{Deserialize, Serialize};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::time::SystemTime;

/// One command's.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ends {
    pub input: Option<InputFile>,
    /// Reading its input can only fail, as under `nohup`.
    pub is_write_only: bool,
    /// Its input is a terminal.
    pub is_typed: bool,
    /// The names of what takes its output and its errors.
    outputs: Vec<OsString>,
    /// The name of the file that takes its output, if it is one, and its length at the command's start. That may be by way of
    /// an `srun` on its machine.
    pub output_file: Option<(OsString, u64)>,
    /// Or else its output goes to another program, which may put it in a file.
    pub is_indirect: bool,
    /// With `--data`: that file, if a pipeline on this machine leads to it.
    pub piped_file: Option<PipedFile>,
    /// How its own output is, if that is a file.
    pub output_shape: Option<Shape>,
    /// The number under which an emulated machine's warden has that too, if it may lend it to a worker.
    pub heads_output: Option<std::os::fd::RawFd>,
    /// Its errors go to a file.
    pub errors_are_file: bool,
    /// They go where its output does.
    pub is_one_place: bool,
    /// That file was not open for appending, as after the shell's `>`, or it is hidden behind an `srun`.
    pub is_emptied: bool,
    /// Someone watches the output, and would rather see a line twice than wait for its checkpoint.
    pub is_terminal: bool,
    /// Its output goes to Slurm, and from there to an `srun` that is killed with its batch script. Slurm goes on taking
    /// bytes after that.
    pub is_relayed: bool,
    /// Its output goes to Slurm's process on this machine, which passes on only whole lines until the task ends.
    pub is_slurms: bool,
    /// They are those of the command that has started this task's step.
    pub are_commands: bool,
}

/// Whether the job's standard input and output are files, though a task of Slurm's may get them through pipes.
pub fn are_files() -> [bool; 2] {
    let own =
        || [0, 1].map(|number| fs::metadata(format!("/proc/self/fd/{number}")).is_ok_and(|it| it.is_file()));
    COMMAND.get().map_or_else(own, |it| it.are_files)
}

/// Whether this process's do.
pub fn errors_are_file() -> bool {
    fs::metadata("/proc/self/fd/2").is_ok_and(|it| it.is_file())
}

impl Ends {
    /// The job `adjourns` if SIGTERM has it take a last checkpoint.
    pub fn own(adjourns: bool) -> Self {
        let kind = rustix::fs::fstat(io::stdout()).map(|it| rustix::fs::FileType::from_raw_mode(it.st_mode));
        let outputs = ["/proc/self/fd/1", "/proc/self/fd/2"]
            .into_iter()
            .flat_map(fs::read_link)
            .map(Into::into)
            .collect();
        let (step, are_commands) = (super::slurm::Step::current(), has_commands_streams());
        // `srun --unbuffered` gives each task a terminal, which is nobody's controlling one, wherever the output leads.
        let is_direct = step.is_none() || are_commands;
        let is_terminal =
            io::stdout().is_terminal() && (is_direct || rustix::termios::tcgetsid(io::stdout()).is_ok());
        let is_piped =
            kind.is_ok_and(|it| it.is_fifo() || it.is_socket()) || io::stdout().is_terminal() && !is_terminal;
        let is_slurms = is_piped && !is_direct;
        let step = step.filter(|it| it.machine == 0 && is_piped);
        let printer = step.and_then(|step| match COMMAND.get().map(|it| it.streams) {
            Some(Streams::Commands(command)) => command,
            _ => step.local_printer(),
        });
        let (output_file, appends) =
            written_file(printer.map_or("self".into(), |pid| pid.to_string()), 1).unzip();
        let is_indirect = is_piped && output_file.is_none();
        let sources = [std::process::id()].into_iter().chain(printer);
        Self {
            output_file,
            is_indirect,
            piped_file: sources.filter(|_| is_indirect && adjourns).find_map(PipedFile::after),
            output_shape: Shape::own(),
            heads_output: None,
            errors_are_file: errors_are_file(),
            is_one_place: super::shape::is_one_place(),
            is_emptied: appends.map_or(is_slurms && printer.is_none(), |appends| !appends),
            input: InputFile::own(),
            is_write_only: super::stdin::is_write_only(),
            is_typed: io::stdin().is_terminal(),
            outputs,
            is_terminal,
            is_relayed: is_piped && !are_commands && adjourns && super::slurm::is_step_of_batch_job(),
            is_slurms,
            are_commands,
        }
    }

    /// Syncs the file to which a local `srun` or a pipeline has passed the output on. An error says why the job must stop.
    pub fn sync_indirect_output(&self) -> Result<(), String> {
        self.piped_file.iter().for_each(PipedFile::await_drained);
        let sruns = self.output_file.as_ref().filter(|_| self.is_slurms).map(|it| &it.0);
        // Its writer may have renamed it, or closed it to readers. What is missing at `--resume` is then found by its length.
        let file =
            sruns.or(self.piped_file.as_ref().map(|it| &it.name)).and_then(|name| File::open(name).ok());
        file.as_ref()
            .map_or(Ok(()), claim::sync)
            .map_err(|error| format!("the program's output cannot be synced to its disk: {error}"))
    }

    pub fn outputs(&self) -> Vec<PathBuf> {
        self.outputs.iter().map(PathBuf::from).collect()
    }
}

/// The file from which a command's standard input is redirected.
#[derive(Clone, Serialize, Deserialize)]
pub struct InputFile {
    #[serde(with = "lockclock_node::control::any_path")]
    path: PathBuf,
    pub length: u64,
    modified: SystemTime,
    /// How much of it the shell had read.
    pub start: u64,
}

impl InputFile {
    /// This process's.
    pub fn own() -> Option<Self> {
        const OWN: &str = "/proc/self/fd/0";
        let status = fs::metadata(OWN).ok().filter(|it| it.is_file())?;
        let start = rustix::fs::tell(io::stdin()).ok()?;
        Some(Self {
            path: fs::read_link(OWN).ok()?,
            length: status.len(),
            modified: status.modified().ok()?,
            start,
        })
    }

    /// Tells it from other files by its length and time, under whatever name.
    pub fn stamp(&self) -> u64 {
        let hash = fingerprint(format!("{} {:?}", self.length, self.modified).as_bytes());
        u64::from_le_bytes(*hash.first_chunk().expect("a hash is longer"))
    }

    /// Opens it, if this machine has the same.
    pub fn open(&self) -> Option<File> {
        let file = File::open(&self.path).ok()?;
        let status = file.metadata().ok()?;
        (status.len() == self.length && status.modified().ok()? == self.modified).then_some(file)
    }
}
