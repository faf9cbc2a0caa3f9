//! With `--host-index`: what a command may do if its machine's last one, which was the same, has left its job.
//!
//! It may be run again to bring the machine back. Or it may be the next of a loop, with other files, variables or input. Nothing
//! tells those apart, so nothing is guessed. Unless the user says which, by `--rejoin`, it joins a running job as a **guest**: it votes
//! and holds copies, but runs no worker.
//!
//! Why it is safe. Only workers see what a command was given, so a guest cannot change a job's answer. But if it was a loop's,
//! its machine is now one command ahead of the others. So no later command like it starts a worker there either.

use super::setting::Setting;
use super::turns;
use crate::terminal::say;
use lockclock_node::plan::Standing;
use std::fs::{self, File};
use std::io;
use std::path::PathBuf;

/// The file that says that a command has yet to see its job's end.
pub struct Record(PathBuf);

impl Record {
    /// Records this command, and settles its [`Setting::standing`]. One that the user `has_vouched` for may do anything.
    pub fn take(setting: &mut Setting, has_vouched: bool) -> Option<Self> {
        let mut take = || {
            let path = path_of(setting)?;
            let mark = path.with_extension(MARK);
            // The folders of `--data` say which job is resumed.
            let is_ahead = mark.exists() && !setting.data.as_ref().is_some_and(|it| it.resume);
            setting.standing = match (is_ahead, path.exists()) {
                _ if has_vouched => Standing::Known,
                (true, _) => Standing::Ahead(format!(
                    "{} has run this command twice in an earlier job, and so may be one job of a loop ahead of the other \
                     machines; give each job its own --name, or if there is no loop, remove {} there",
                    setting.host(lockclock_protocol::Slot(setting.own_slots().start)),
                    mark.display()
                )),
                (false, true) => Standing::Doubtful,
                (false, false) => Standing::Known,
            };
            File::create(&path).map(|_| Self(path))
        };
        take().map_err(warn).ok()
    }

    /// Notes that the job is over on every machine.
    pub fn end(self) {
        fs::remove_file(self.0).unwrap_or_else(|error| {
            tracing::debug!("the next command could rejoin only as a guest: {error}")
        });
    }
}

/// The extension of the file that says that a command has been a guest.
const MARK: &str = "guest";

/// To be called when a command finds that the job has begun without it.
pub fn note_return(setting: &Setting) {
    if setting.standing != Standing::Known {
        path_of(setting).and_then(|it| File::create(it.with_extension(MARK))).map_or_else(warn, drop);
        say(
            "this machine rejoins, but runs no part of the program, since this command may be the next of a loop; \
             if it is not, run it with --rejoin",
        );
    }
}

fn path_of(setting: &Setting) -> io::Result<PathBuf> {
    Ok(turns::own_folder(true)?.join(format!("member{:016x}", setting.command_key())))
}

fn warn(error: io::Error) {
    say(format_args!("cannot keep a record in /tmp ({error}); in a loop of jobs, give each its own --name"));
}
