//! What a program inherits from the shell that starts it, and a login on another machine would not give it.

use crate::terminal::say;
use anyhow::Context;
use lockclock_sys::process::Attributes;
use lockclock_sys::user_signal::{PASSED, is_ignored};
use serde::{Deserialize, Serialize};
use std::env;
use std::ffi::OsString;

/// The head's, for the far end of a connection.
#[derive(Clone, Serialize, Deserialize)]
pub struct Surroundings {
    directory: OsString,
    environment: Vec<(OsString, OsString)>,
    attributes: Attributes,
    /// Those of the signals that are passed on which the head ignores, as under `nohup`.
    ignored: Vec<i32>,
}

impl Surroundings {
    /// This process's, with the workers' `environment`.
    pub fn own(environment: Vec<(OsString, OsString)>) -> anyhow::Result<Self> {
        Ok(Self {
            directory: env::current_dir().context("the working directory is gone")?.into(),
            environment,
            attributes: Attributes::own(),
            ignored: PASSED.into_iter().filter(|&signal| is_ignored(signal)).collect(),
        })
    }

    /// The working directory.
    pub fn directory(&self) -> &std::path::Path {
        self.directory.as_ref()
    }

    /// Makes them this process's, and gives the workers' environment.
    pub fn enter(self) -> anyhow::Result<Vec<(OsString, OsString)>> {
        env::set_current_dir(&self.directory).with_context(|| {
            let directory = self.directory.display();
            format!("the working directory must exist on every machine, and {directory} does not")
        })?;
        // SAFETY: that disposition runs no code.
        self.ignored.iter().for_each(|&signal| _ = unsafe { libc::signal(signal, libc::SIG_IGN) });
        if !self.attributes.adopt().context("cannot set `ulimit -s` and `ulimit -c`")? {
            say("a machine's hard limit on the stack is below your `ulimit -s`, and holds there");
        }
        Ok(self.environment)
    }
}
