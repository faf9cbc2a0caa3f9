//! With `--host-index`: tells a command that is run again, to rejoin its job, from the next command of a loop.
//!
//! Their arguments may be the same to the letter. So each command records its [`Circumstances`], and removes that
//! record when it has seen its job's end. One that finds a record of other circumstances belongs to a later job, and waits until
//! the other machines have finished the one that this machine has left. If that one had not formed, its [`Standing`] ends it.
//!
//! Why it is safe. A job takes in no command that has not asked to join, and a waiting command only listens and enquires.

use super::circumstances::Circumstances;
use super::record::Record;
use super::setting::Setting;
use super::{restart, turns};
use crate::terminal::say;
use crate::threads;
use anyhow::Context;
use lockclock_node::enquiry::Enquiry;
use lockclock_node::standing::{Answer, Rewritten, Standing};
use lockclock_protocol::Slot;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

/// The time between two enquiries, and the longest that a connection may take.
const GAP: Duration = Duration::from_millis(500);
/// For how long no machine may say that the job runs: if one says that the next is forming, and if none says anything.
/// The others wait a minute for this machine.
const QUIET_IF_FORMING: Duration = Duration::from_secs(2);
const QUIET: Duration = Duration::from_secs(30);

/// Asks the other machines once.
type Enquirer = Box<dyn FnMut() -> io::Result<Vec<Answer>>>;

/// Returns when this command may take `machine`'s place.
pub fn await_turn(setting: &Setting, machine: u16) -> anyhow::Result<Standing> {
    let name = format!("member{:016x}", turns::key_of(&(setting.plan()?.identity, machine)));
    let warn = |error: io::Error| {
        say(format_args!(
            "cannot keep a record in /tmp ({error}); in a loop of jobs, give each its own --name"
        ))
    };
    let Ok(path) = turns::own_folder(true).map(|it| it.join(name)).map_err(warn) else {
        return Ok(Standing::default());
    };
    let mut last = Record::read(&path);
    let mut own = last
        .take_if(|it| it.is_own())
        .unwrap_or_else(|| Record::after(last.as_ref(), Circumstances::own(setting)));
    let why = |rewritten: &Rewritten| {
        own.circumstances.forget_changed_files();
        let difference = own
            .circumstances
            .differences(&last.as_ref()?.circumstances)
            .into_iter()
            .find(|it| !rewritten.contains(it))?;
        Some(format!(
            "this machine has left a job that still runs, and {difference} is not as it was then. So this command waits \
             for that job's end, to begin the next; to rejoin instead, remove {} and run it again",
            path.display()
        ))
    };
    let has_listened = await_end(setting, machine, why)?;
    let standing = own.standing();
    if own.keep(path.clone()).map_err(warn).is_err() && has_listened {
        fs::remove_file(path)?;
    }
    if has_listened {
        // Only that closes the port at which it has listened.
        let mut words = env::args_os();
        let error =
            Command::new(env::current_exe()?).arg0(words.next().unwrap_or_default()).args(words).exec();
        return Err(error).context("cannot begin the next job");
    }
    Ok(standing)
}

/// Waits until no job runs at this one's ports, or there is no reason `why` any more. Tells whether it has had to listen there.
fn await_end(
    setting: &Setting,
    machine: u16,
    mut why: impl FnMut(&Rewritten) -> Option<String>,
) -> anyhow::Result<bool> {
    let others = setting.others_addresses()?;
    let (mut enquirer, mut has_remarked) = (None::<Enquirer>, false);
    let (mut last_running, mut is_next_forming) = (Instant::now(), false);
    let mut rewritten = Rewritten::new();
    while why(&rewritten).is_some() {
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
        let mut formed = Vec::new();
        for answer in answers {
            match answer {
                Answer::Formed(is_so) => formed.push(is_so),
                Answer::Rewritten(files) => rewritten.extend(files),
            }
        }
        is_next_forming |= formed.contains(&false);
        if formed.contains(&true) {
            (last_running, is_next_forming) = (Instant::now(), false);
            if !std::mem::replace(&mut has_remarked, true) {
                why(&rewritten).into_iter().for_each(say);
            }
        } else if is_quiet && !std::mem::replace(&mut has_remarked, true) {
            say("waiting to reach the other machines, which may still run the job that this one has left");
        }
    }
    Ok(enquirer.is_some())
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
