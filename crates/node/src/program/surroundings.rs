//! What a worker inherits from the shell that has started its job, and another machine's shell would not give it.

use lockclock_protocol::WorkerId;
use lockclock_sys::process::Attributes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::env;
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;

/// How the names begin of the variables that belong to a machine's own command and nodes.
const OWN_VARIABLES: &[u8] = b"LOCKCLOCK_";

/// One command's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Surroundings {
    /// The workers' environment.
    pub variables: Vec<(OsString, OsString)>,
    /// The rest.
    pub attributes: Attributes,
}

/// What the workers of a job that has gone back had in its earlier runs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Earlier {
    /// Other commands' surroundings, each with the workers that have first run in them. Every thread follows `main`.
    pub starts: Vec<(Surroundings, Vec<WorkerId>)>,
    /// The process id that a threads program has asked for.
    pub mains_id: Option<i32>,
}

impl Surroundings {
    /// This process's, with the workers' `variables`.
    pub fn own(variables: Vec<(OsString, OsString)>) -> Self {
        Self { variables, attributes: Attributes::own() }
    }

    /// Its variables, but with this process's in the place of lockclock's own.
    pub(super) fn variables_here(&self) -> BTreeMap<OsString, OsString> {
        let is_own = |(name, _): &(OsString, OsString)| name.as_bytes().starts_with(OWN_VARIABLES);
        self.variables.iter().filter(|it| !is_own(it)).cloned().chain(env::vars_os().filter(is_own)).collect()
    }
}
