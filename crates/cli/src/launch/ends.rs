//! Where a command's standard streams lead, which a job that restarts must know on every machine.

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
    /// The name of the file that takes its output, if it is one.
    pub output_file: Option<OsString>,
    /// That file was empty and not open for appending, as the shell's `>` leaves it.
    pub is_emptied: bool,
    /// Someone watches the output, and would rather see a line twice than wait for its checkpoint.
    pub is_terminal: bool,
    /// Its output goes to Slurm, and from there to an `srun` that is killed with its batch script. Slurm goes on taking
    /// bytes after that.
    pub is_relayed: bool,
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
        let file = fs::metadata("/proc/self/fd/1").ok().filter(fs::Metadata::is_file);
        let appends =
            rustix::fs::fcntl_getfl(io::stdout()).is_ok_and(|it| it.contains(rustix::fs::OFlags::APPEND));
        Self {
            output_file: file.as_ref().and_then(|_| fs::read_link("/proc/self/fd/1").ok()).map(Into::into),
            is_emptied: file.is_some_and(|it| it.len() == 0) && !appends,
            input: InputFile::own(),
            is_write_only: super::stdin::is_write_only(),
            is_typed: io::stdin().is_terminal(),
            outputs,
            is_terminal: io::stdout().is_terminal(),
            is_relayed: kind.is_ok_and(|it| it.is_fifo() || it.is_socket())
                && adjourns
                && super::slurm::is_step_of_batch_job(),
        }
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
}

impl InputFile {
    /// This process's, unless the shell has read some of it already.
    fn own() -> Option<Self> {
        const OWN: &str = "/proc/self/fd/0";
        let status = fs::metadata(OWN).ok()?;
        if !status.is_file() || rustix::fs::tell(io::stdin()) != Ok(0) {
            return None;
        }
        Some(Self { path: fs::read_link(OWN).ok()?, length: status.len(), modified: status.modified().ok()? })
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
