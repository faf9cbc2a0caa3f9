//! What a program inherits from the shell that starts it, and a login on another machine would not give it.

use crate::terminal::say;
use anyhow::Context;
use lockclock_sys::user_signal::{PASSED, is_ignored};
use rustix::fs::Mode;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit, umask};
use serde::{Deserialize, Serialize};
use std::env;
use std::ffi::OsString;

/// The limits that users set for their programs' sake, with `ulimit`'s letters. Those on memory, time and processes
/// are left out: a login node's are often small on purpose.
const LIMITS: [(Resource, char); 2] = [(Resource::Stack, 's'), (Resource::Core, 'c')];

/// The head's, for the far end of a connection.
#[derive(Clone, Serialize, Deserialize)]
pub struct Surroundings {
    directory: OsString,
    environment: Vec<(OsString, OsString)>,
    umask: u32,
    /// Those of the signals that are passed on which the head ignores, as under `nohup`.
    ignored: Vec<i32>,
    limits: [Option<u64>; LIMITS.len()],
}

impl Surroundings {
    /// This process's, with the workers' `environment`.
    pub fn own(environment: Vec<(OsString, OsString)>) -> anyhow::Result<Self> {
        // The mask can only be read by setting it. Nothing that is made meanwhile is open to others.
        let mask = umask(Mode::RWXG | Mode::RWXO);
        umask(mask);
        Ok(Self {
            directory: env::current_dir().context("the working directory is gone")?.into(),
            environment,
            umask: mask.bits(),
            ignored: PASSED.into_iter().filter(|&signal| is_ignored(signal)).collect(),
            limits: LIMITS.map(|(resource, _)| getrlimit(resource).current),
        })
    }

    /// Makes them this process's, and gives the workers' environment.
    pub fn enter(self) -> anyhow::Result<Vec<(OsString, OsString)>> {
        env::set_current_dir(&self.directory).with_context(|| {
            let directory = self.directory.display();
            format!("the working directory must exist on every machine, and {directory} does not")
        })?;
        umask(Mode::from_bits_truncate(self.umask));
        // SAFETY: that disposition runs no code.
        self.ignored.iter().for_each(|&signal| _ = unsafe { libc::signal(signal, libc::SIG_IGN) });
        for ((resource, letter), wanted) in LIMITS.into_iter().zip(self.limits) {
            let maximum = getrlimit(resource).maximum;
            let current = wanted.into_iter().chain(maximum).min();
            setrlimit(resource, Rlimit { current, maximum })
                .with_context(|| format!("cannot set `ulimit -{letter}`"))?;
            if resource == Resource::Stack && current != wanted {
                say("a machine's hard limit on the stack is below your `ulimit -s`, and holds there");
            }
        }
        Ok(self.environment)
    }
}
