//! With `--host-index`: tells a command that is run again, to rejoin its job, from the next command of a loop.
//!
//! Their arguments may be the same to the letter. So each command records its directory, input and variables, and removes that
//! record when it has seen its job's end. One that finds a record of other circumstances belongs to a later job, and waits until
//! the other machines have finished the one that this machine has left.
//!
//! Why it is safe. A job takes in no command that has not asked to join, and a waiting command only listens and enquires.

use super::setting::Setting;
use super::{restart, turns};
use crate::terminal::say;
use crate::threads;
use anyhow::Context;
use lockclock_node::enquiry::Enquiry;
use lockclock_node::seal::fingerprint;
use lockclock_protocol::Slot;
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

/// How the names of the variables begin that differ between two logins, or between two commands of one shell.
const INCIDENTAL: [&str; 14] = [
    "SSH_",
    "XDG_",
    "DBUS_",
    "SUDO_",
    "SYSTEMD_",
    "INVOCATION_ID",
    "JOURNAL_STREAM",
    "KRB5CCNAME",
    "DISPLAY",
    "TERM",
    "TMUX",
    "HOSTNAME",
    "SHLVL",
    "OLDPWD",
];
/// The time between two enquiries, and the longest that a connection may take.
const GAP: Duration = Duration::from_millis(500);
/// For how long no machine may say that the job runs: if one says that the next is forming, and if none says anything.
/// The others wait a minute for this machine.
const QUIET_IF_FORMING: Duration = Duration::from_secs(2);
const QUIET: Duration = Duration::from_secs(30);

/// Asks the other machines once. Each answer says whether that one is in a job that has formed.
type Enquirer = Box<dyn FnMut() -> io::Result<Vec<bool>>>;

/// A hash of each thing besides its arguments that a command is given, by the words that name it.
type Circumstances = BTreeMap<String, [u8; 32]>;

/// The file that says that this command has yet to see its job's end.
pub struct Record(PathBuf);

impl Record {
    /// Returns when this command may take `machine`'s place.
    pub fn take(setting: &Setting, machine: u16) -> anyhow::Result<Option<Self>> {
        let name = format!("member{:016x}", turns::key_of(&(setting.plan()?.identity, machine)));
        let warn = |error: io::Error| {
            say(format_args!(
                "cannot keep a record in /tmp ({error}); in a loop of jobs, give each its own --name"
            ))
        };
        let Ok(path) = turns::own_folder(true).map(|it| it.join(name)).map_err(warn) else { return Ok(None) };
        let own = circumstances();
        let last: Option<Circumstances> = fs::read(&path).ok().and_then(|it| postcard::from_bytes(&it).ok());
        if let Some(last) = last
            && let Some(difference) = own.keys().chain(last.keys()).find(|&it| own.get(it) != last.get(it))
            && await_end(
                setting,
                machine,
                &format!(
                    "this machine has left a job that still runs, and {difference} is not as it was then. So this command waits \
                 for that job's end, to begin the next; to rejoin instead, remove {} and run it again",
                    path.display()
                ),
            )?
        {
            // Only that closes the port at which it has listened.
            fs::remove_file(&path)?;
            let mut words = env::args_os();
            let error =
                Command::new(env::current_exe()?).arg0(words.next().unwrap_or_default()).args(words).exec();
            return Err(error).context("cannot begin the next job");
        }
        Ok(fs::write(&path, postcard::to_stdvec(&own)?).map_err(warn).ok().map(|()| Self(path)))
    }

    /// Notes that the job is over on every machine.
    pub fn end(self) {
        fs::remove_file(self.0).unwrap_or_else(|error| {
            tracing::debug!("the next command will look whether this job still runs: {error}")
        });
    }
}

fn circumstances() -> Circumstances {
    let links = [("its directory", "/proc/self/cwd"), ("its input", "/proc/self/fd/0")];
    // A pipe's name, or a terminal's, says nothing of what comes through it.
    let target =
        |link| fs::canonicalize(link).ok().filter(|it| !it.starts_with("/dev") || it.starts_with("/dev/shm"));
    let places = links.into_iter().filter_map(|(what, link)| Some((what.into(), target(link)?.into())));
    let variables = env::vars_os().filter_map(|(name, value)| {
        let name = name.to_string_lossy();
        let is_incidental = name == "_" || INCIDENTAL.iter().any(|it| name.starts_with(it));
        (!is_incidental).then(|| (format!("the variable {name}"), value))
    });
    variables.chain(places).map(|(what, value)| (what, fingerprint(value.as_bytes()))).collect()
}

/// Waits until no job runs at this one's ports, and says `why` if one does. Tells whether it has had to listen there.
fn await_end(setting: &Setting, machine: u16, why: &str) -> anyhow::Result<bool> {
    let others = setting.others_addresses()?;
    let (mut enquirer, mut remark) = (None::<Enquirer>, Some(why));
    let (mut last_running, mut is_next_forming) = (Instant::now(), false);
    loop {
        let knocks = knock(&others);
        // A job that this machine cannot reach may be running.
        let reaches_half = 2 * knocks.iter().flatten().count() >= others.len();
        let is_quiet = last_running.elapsed() > if is_next_forming { QUIET_IF_FORMING } else { QUIET };
        if reaches_half && (is_quiet && enquirer.is_some() || !knocks.contains(&Some(true))) {
            return Ok(enquirer.is_some());
        }
        let answers = match &mut enquirer {
            Some(enquire) => enquire()?,
            None => {
                match listen(setting, machine)? {
                    Ok(enquire) => (enquirer, last_running) = (Some(enquire), Instant::now()),
                    // The last command's processes may have the port for a moment yet.
                    Err(_) if !is_quiet => thread::sleep(GAP),
                    Err(error) => return Err(error).context("cannot ask whether the last job still runs"),
                }
                continue;
            }
        };
        is_next_forming |= answers.contains(&false);
        if answers.contains(&true) {
            (last_running, is_next_forming) = (Instant::now(), false);
            remark.take().into_iter().for_each(say);
        } else if is_quiet && remark.take().is_some() {
            say("waiting to reach the other machines, which may still run the job that this one has left");
        }
    }
}

/// For each address, whether anything listens there, if its machine answers.
fn knock(addresses: &[SocketAddr]) -> Vec<Option<bool>> {
    let knock = |address| match TcpStream::connect_timeout(address, GAP) {
        Ok(_) => Some(true),
        Err(error) => (error.kind() == ErrorKind::ConnectionRefused).then_some(false),
    };
    threads::side_by_side(addresses, knock)
}

fn listen(setting: &Setting, machine: u16) -> anyhow::Result<io::Result<Enquirer>> {
    if setting.checkpoints.is_none() {
        let enquiry =
            Enquiry::new(Slot(setting.slots_of(machine).start), setting.plan()?, &setting.program[0]);
        return Ok(enquiry.map(|mut it| Box::new(move || it.ask(GAP)) as Enquirer));
    }
    Ok(restart::overhear(setting.clone(), machine)?.map(|beats| {
        Box::new(move || {
            thread::sleep(GAP);
            Ok(beats.try_iter().collect())
        }) as Enquirer
    }))
}
