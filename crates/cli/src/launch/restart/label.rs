//! What a checkpoint on disk depends on. A job that differs in any of it would print the answer of the one that it resumes.

use crate::launch::setting::Setting;
use lockclock_node::program::{find_library, find_program_on};
use lockclock_node::seal::fingerprint;
use lockclock_node::version::{Version, build_of};
use serde::{Deserialize, Serialize};

/// Each thing that must be the same, as a message names it, with its value.
#[derive(Serialize, Deserialize)]
pub struct Label(Vec<(String, String)>);

impl Label {
    pub fn of(setting: &Setting) -> Self {
        let (job, command) = (&setting.job, &setting.program);
        // Over ssh, this process has a bare login's PATH, and not the workers'.
        let search = setting.variable("PATH").unwrap_or_default();
        let [library, program] = [find_library(), find_program_on(&search, &command[0])]
            .map(|path| path.ok().map(|path| build_of(&path)));
        let items = [
            ("another build of lockclock", format!("{:?}", (Version::own(), library))),
            ("another program, or another build of it", format!("{program:?}")),
            ("other arguments", format!("{:?}", &command[1..])),
            ("another working directory", format!("{:?}", std::env::current_dir().ok())),
            ("other --ranks", format!("{:?}", job.mode)),
            ("another --consistency", format!("{:?}", job.consistency)),
            ("another --memory", job.memory.to_string()),
            ("other --nodes-per-host", job.nodes_per_host.to_string()),
            ("other --trust or --strict", setting.policy.encode()),
        ];
        Self(items.map(|(name, value)| (name.into(), value)).into())
    }

    /// A hash of the first two things, which a job's machines compare. Their working directories may differ.
    pub fn builds(&self) -> [u8; 32] {
        fingerprint(format!("{:?}", &self.0[..2]).as_bytes())
    }

    /// The first thing that is not the same.
    pub fn difference(&self, other: &Self) -> Option<&str> {
        self.0.iter().find(|item| !other.0.contains(item)).map(|(name, _)| &**name)
    }
}
