//! What a checkpoint on disk depends on. A job that differs in any of it would print the answer of the one that it resumes.

use lockclock_launch::setting::Setting;
use lockclock_node::program::{find_library, find_program_on};
use lockclock_node::seal::fingerprint;
use lockclock_node::version::{Version, build_of};
use serde::{Deserialize, Serialize};
use std::path::Path;

const BUILD: &str = "another build of lockclock";
/// Later releases look for this name, so it must never change.
const RELEASE: &str = "another release of lockclock";
/// The releases whose labels had only the version of their protocol, with which the value of [`BUILD`] began.
const UNNAMED_RELEASES: [(&str, &str); 3] = [
    ("(Version { protocol: 3,", "0.3.0"),
    ("(Version { protocol: 4,", "0.3.1"),
    ("(Version { protocol: 5,", "0.3.1"),
];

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
            (BUILD, format!("{:?}", (Version::own(), library))),
            ("another program, or another build of it", format!("{program:?}")),
            ("other arguments", format!("{:?}", &command[1..])),
            ("another working directory", format!("{:?}", std::env::current_dir().ok())),
            ("other --ranks", format!("{:?}", job.mode)),
            ("another --consistency", format!("{:?}", job.consistency)),
            ("another --memory", job.memory.to_string()),
            ("other --nodes-per-host", job.nodes_per_host.to_string()),
            ("other --trust or --strict", setting.policy.encode()),
            (RELEASE, env!("CARGO_PKG_VERSION").into()),
        ];
        Self(items.map(|(name, value)| (name.into(), value)).into())
    }

    /// A hash of the first two things, which a job's machines compare. Their working directories may differ.
    pub fn builds(&self) -> [u8; 32] {
        fingerprint(format!("{:?}", &self.0[..2]).as_bytes())
    }

    /// Why this job cannot use a `folder` that has the `saved` label, if it cannot.
    pub fn objection(&self, saved: &Self, folder: &Path) -> Option<String> {
        let (what, _) = self.0.iter().find(|item| !saved.0.contains(item))?;
        let remedy = saved.release().filter(|_| what == BUILD).map(|release| {
            format!(
                "; it is a checkpoint of lockclock {release}, and only the build that took it can resume it"
            )
        });
        Some(format!(
            "--data holds a job that had {what}, in {}{}",
            folder.display(),
            remedy.unwrap_or_default()
        ))
    }

    fn release(&self) -> Option<&str> {
        let value = |name| self.0.iter().find(|item| item.0 == name).map(|item| &*item.1);
        let unnamed =
            UNNAMED_RELEASES.iter().find(|it| value(BUILD).is_some_and(|build| build.starts_with(it.0)));
        value(RELEASE).or(unnamed.map(|it| it.1))
    }
}
