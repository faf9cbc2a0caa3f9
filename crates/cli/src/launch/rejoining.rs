//! With `--host-index`: only a command with `--rejoin` joins a job that is running. Any other waits for that job's end, to begin the next.
//!
//! Why it is safe. Such a command's nodes and warden refuse a place in a job that they have not founded, and a waiting command only
//! listens and enquires. Its [`Record`] spares it that first try, and gives it its [`Standing`] towards a job that has not formed.

use anyhow::Context;
use lockclock_launch::record::{self, Record};
use lockclock_launch::setting::Setting;
use lockclock_launch::terminal::say;
use lockclock_launch::threads;
use lockclock_launch::turns;
use lockclock_node::enquiry::Enquiry;
use lockclock_node::standing::Standing;
use lockclock_protocol::Slot;
use lockclock_protocol::job::Ending;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::{Duration, Instant, SystemTime};
use std::{env, thread};

/// The time between two enquiries, and the longest that a connection may take.
const GAP: Duration = Duration::from_millis(500);
/// For how long no machine may say that the job runs: if one says that the next is forming, and if none says anything.
/// The others wait a minute for this machine.
const QUIET_IF_FORMING: Duration = Duration::from_secs(2);
const QUIET: Duration = Duration::from_secs(30);

const WAITING: &str = "the job runs without this machine, so this command waits for its end, to begin the next; \
    with --rejoin it would join";

/// Asks the other machines once. Each answer says whether one of them is in a job that has formed.
type Enquirer = Box<dyn FnMut() -> io::Result<Vec<bool>>>;

/// Returns when this command may take `machine`'s place.
pub fn await_turn(setting: &Setting, machine: u16, rejoins: bool) -> anyhow::Result<Standing> {
    let name = format!("member{:016x}", turns::key_of(&(setting.plan()?.identity, machine)));
    let warn = |error: io::Error| {
        say(format_args!(
            "cannot keep a record in /tmp ({error}); in a loop of jobs, give each its own --name"
        ))
    };
    let Ok(folder) = turns::own_folder(true).map_err(warn) else {
        return Ok(if rejoins { Standing::Any } else { Standing::After(0) });
    };
    let last = Record::open(folder.join(name));
    if !rejoins && matches!(last, Some(Record::Running)) && await_end(setting, machine)? {
        // Only that closes the port at which it has listened.
        record::remove()?;
        return Err(run_anew());
    }
    let unformed = last.map_or(0, Record::unformed);
    // A second try stands for the command before it.
    let count = if rejoins { unformed.max(1) } else { unformed + 1 };
    Record::Forming(SystemTime::now(), count).write().unwrap_or_else(warn);
    Ok(if rejoins { Standing::Any } else { Standing::After(unformed) })
}

/// If this command has ended since it has found its job running, runs it anew, to wait for that job's end.
pub fn wait_if_early(ending: &Ending) -> anyhow::Result<()> {
    if ending.reason.as_deref() != Some(Ending::RUNS_ALREADY) {
        return Ok(());
    }
    Record::Running.write().context("cannot wait for that job's end without a record in /tmp")?;
    Err(run_anew())
}

fn run_anew() -> anyhow::Error {
    let mut words = env::args_os();
    let exec = |path| Command::new(path).arg0(words.next().unwrap_or_default()).args(words).exec();
    anyhow::Error::new(env::current_exe().map_or_else(|error| error, exec))
        .context("cannot begin the next job")
}

/// Waits until no job runs at this one's ports. Tells whether it has had to listen there.
fn await_end(setting: &Setting, machine: u16) -> anyhow::Result<bool> {
    let others = setting.others_addresses()?;
    let (mut enquirer, mut has_remarked) = (None::<Enquirer>, false);
    let (mut last_running, mut is_next_forming) = (Instant::now(), false);
    loop {
        let knocks = knock(&others);
        // A job that this machine cannot reach may be running.
        let reaches_half = 2 * knocks.iter().flatten().count() >= others.len();
        let is_quiet = last_running.elapsed() > if is_next_forming { QUIET_IF_FORMING } else { QUIET };
        if reaches_half && (is_quiet && enquirer.is_some() || !knocks.contains(&Some(true))) {
            return Ok(enquirer.is_some());
        }
        let formed = match &mut enquirer {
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
        is_next_forming |= formed.contains(&false);
        if formed.contains(&true) {
            (last_running, is_next_forming) = (Instant::now(), false);
            if !std::mem::replace(&mut has_remarked, true) {
                say(WAITING);
            }
        } else if is_quiet && !std::mem::replace(&mut has_remarked, true) {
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
    Ok(lockclock_warden::overhear(setting.clone(), machine)?.map(|beats| {
        Box::new(move || {
            thread::sleep(GAP);
            Ok(beats.try_iter().collect())
        }) as Enquirer
    }))
}
