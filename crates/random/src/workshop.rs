//! A folder in which cases are built and run. Those that fail stay there, with all that it takes to run them again.

use crate::case::Case;
use crate::running::{Outcome, Run};
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

const SOURCES: [(&str, &str); 8] = [
    ("pattern.h", include_str!("../c/pattern.h")),
    ("pattern.c", include_str!("../c/pattern.c")),
    ("player.c", include_str!("../c/player.c")),
    ("grid.h", include_str!("../c/grid.h")),
    ("grid.c", include_str!("../c/grid.c")),
    ("lives.c", include_str!("../c/lives.c")),
    ("tails.h", include_str!("../c/tails.h")),
    ("team.h", include_str!("../c/team.h")),
];

const BUILDS: [&str; 3] = [
    "-O3 -shared -fPIC -Wl,-soname,libpattern.so -o libpattern.so pattern.c",
    "-O2 -pthread -o player player.c libpattern.so -Wl,-rpath,$ORIGIN",
    "-O2 -c grid.c",
];

/// What runs the programs.
pub enum Runner {
    /// This command, with these options besides the job's own.
    Lockclock(PathBuf, String),
    /// One machine's own threads, under ThreadSanitizer unless they are OpenMP's, which it cannot follow.
    Native,
}

pub struct Workshop {
    folder: PathBuf,
    runner: Runner,
    patience: Duration,
}

impl Workshop {
    pub fn new(runner: Runner, patience: Duration) -> io::Result<Self> {
        let folder = tempfile::Builder::new().prefix("lockclock-random-").tempdir()?.keep();
        for (name, text) in SOURCES {
            fs::write(folder.join(name), text)?;
        }
        let workshop = Self { folder, runner, patience };
        for arguments in BUILDS {
            workshop.compile(&workshop.folder, arguments, false)?;
        }
        Ok(workshop)
    }

    /// Runs a case in a folder of this name. If it fails, this says how, and how to run it again.
    pub fn run(&self, name: &str, case: &Case) -> io::Result<Outcome> {
        let folder = self.folder.join(name);
        fs::create_dir(&folder)?;
        fs::write(folder.join(case.file.0), &case.file.1)?;
        if let Some(arguments) = &case.build {
            self.compile(&folder, arguments, case.is_clangs)?;
        }
        let job_name = format!("random-{}-{name}", std::process::id());
        let (job, start) = match &self.runner {
            Runner::Lockclock(path, options) => (
                Some((path.as_path(), job_name.as_str())),
                format!("{} run {} {options} --name {job_name} --", path.display(), case.job),
            ),
            Runner::Native => {
                // libomp would otherwise merge the threads' copies with one another, which the model does not.
                let reports = u8::from(!case.kind.is_openmp());
                (
                    None,
                    format!(
                        "env OMP_WAIT_POLICY=passive KMP_FORCE_REDUCTION=critical TSAN_OPTIONS=report_bugs={reports}:detect_deadlocks=0"
                    ),
                )
            }
        };
        let command = format!("{start} {}", case.program).replace("  ", " ");
        let run =
            Run { folder: &folder, command: &command, job, kill: case.job.kill, patience: self.patience };
        let fault = match run.watch()? {
            Outcome::Wrong(fault) => fault,
            right => return fs::remove_dir_all(folder).map(|()| right),
        };
        let build = case.build.as_ref().map_or(String::new(), |arguments| {
            format!("{} {arguments}\n", self.compiler(case.is_clangs).join(" "))
        });
        fs::write(folder.join("commands"), format!("{build}{command}\n"))?;
        let errors = String::from_utf8_lossy(&fs::read(folder.join("stderr"))?).into_owned();
        let errors: String = errors.lines().take(8).map(|line| format!("    {line}\n")).collect();
        Ok(Outcome::Wrong(format!("{fault}\n{errors}  cd {} && {command}", folder.display())))
    }

    pub fn remove(self) -> io::Result<()> {
        fs::remove_dir_all(self.folder)
    }

    fn compiler(&self, is_clangs: bool) -> Vec<String> {
        match &self.runner {
            // The programs use `volatile` only to force a plain load or store.
            Runner::Lockclock(path, _) => {
                let choice = if is_clangs { &["env", "LOCKCLOCK_CC=clang"][..] } else { &[] };
                let path = path.to_string_lossy();
                choice
                    .iter()
                    .chain(&[&*path, "cc", "-fno-atomic-volatile", "-g"])
                    .map(|&it| it.to_owned())
                    .collect()
            }
            Runner::Native if is_clangs => ["clang", "-g"].map(str::to_owned).into(),
            Runner::Native => ["cc", "-fsanitize=thread", "-g"].map(str::to_owned).into(),
        }
    }

    fn compile(&self, folder: &Path, arguments: &str, is_clangs: bool) -> io::Result<()> {
        let compiler = self.compiler(is_clangs);
        let mut command = Command::new(&compiler[0]);
        let output =
            command.args(&compiler[1..]).args(arguments.split_whitespace()).current_dir(folder).output()?;
        if output.status.success() {
            return Ok(());
        }
        let errors = String::from_utf8_lossy(&output.stderr);
        Err(io::Error::other(format!("cc {arguments} failed in {}:\n{errors}", folder.display())))
    }
}
