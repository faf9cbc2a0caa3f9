//! The first logins to a job's machines: how many are begun at once, and how long they are waited for.

use crate::stopwatch::Stopwatch;
use crate::terminal::say;
use std::collections::BTreeMap;
use std::process::{Command, Stdio};
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

/// Names another remote shell, with any options of its own.
pub(super) const SHELL_VARIABLE: &str = "LOCKCLOCK_SSH";
/// How long to wait for the next machine to answer. It is just longer than ssh itself tries.
pub const PATIENCE: Duration = Duration::from_secs(12);
/// By default a jump host's sshd turns connections away once ten have yet to log in.
const AT_ONCE_BY_JUMP_HOST: usize = 8;
/// More would wait for this machine's cores for longer than ssh waits for an answer.
const AT_ONCE: usize = 128;
/// ssh ends by itself if its host stops answering. So one that lives is waited for this long, if the job cannot start without it.
const LONG_PATIENCE: Duration = Duration::from_secs(300);
const LOOK_GAP: Duration = Duration::from_millis(5);

struct Logins {
    at_once: usize,
    /// False for a stand-in, which may hang on a machine that is down.
    is_ssh: bool,
    unfinished: usize,
    /// Those that have been begun, by machine, each with its host.
    pending: BTreeMap<u16, (String, Instant)>,
    slowest: Duration,
    /// Since one has last begun or finished.
    quiet: Stopwatch,
    has_remarked: bool,
}

static LOGINS: OnceLock<Mutex<Logins>> = OnceLock::new();
/// When the last has finished, or the rest were given up.
static END: OnceLock<Instant> = OnceLock::new();

fn logins() -> Option<MutexGuard<'static, Logins>> {
    LOGINS.get().map(|it| it.lock().expect("a panic aborts"))
}

/// ssh or its stand-in, with the user's options.
pub(super) fn shell() -> Command {
    let shell = std::env::var(SHELL_VARIABLE).unwrap_or_default();
    let mut words = shell.split_whitespace();
    let mut command = Command::new(words.next().unwrap_or("ssh"));
    command.args(words);
    command
}

/// Says that each of these hosts is about to be logged in to.
pub fn expect(hosts: &[&str]) {
    let is_ssh = shell().get_program().to_string_lossy().rsplit('/').next() == Some("ssh");
    let is_narrow = is_ssh
        && hosts.len() > AT_ONCE_BY_JUMP_HOST
        && [hosts[0], hosts[hosts.len() - 1]].into_iter().any(is_behind_jump_host);
    LOGINS.get_or_init(|| {
        Mutex::new(Logins {
            at_once: if is_narrow { AT_ONCE_BY_JUMP_HOST } else { AT_ONCE },
            is_ssh,
            unfinished: hosts.len(),
            pending: BTreeMap::new(),
            slowest: Duration::ZERO,
            quiet: Stopwatch::start(),
            has_remarked: false,
        })
    });
}

/// If ssh cannot tell, the login itself will say what is wrong.
fn is_behind_jump_host(host: &str) -> bool {
    let options = shell().args(["-G", "--", host]).stdin(Stdio::null()).output();
    let is_proxy = |line: &str| line.starts_with("proxyjump ") || line.starts_with("proxycommand ");
    options.is_ok_and(|it| String::from_utf8_lossy(&it.stdout).lines().any(is_proxy))
}

/// One that is under way. Drop it once the far end has greeted, or the connection has ended.
pub struct Login(u16);

/// Waits for this machine's turn. A login that has lasted long is past the jump host, or will never be.
pub fn begin(machine: u16, host: &str) -> Option<Login> {
    loop {
        let mut all = logins()?;
        if all.pending.values().filter(|it| it.1.elapsed() < PATIENCE).count() < all.at_once {
            all.pending.insert(machine, (host.into(), Instant::now()));
            all.quiet = Stopwatch::start();
            return Some(Login(machine));
        }
        drop(all);
        std::thread::sleep(LOOK_GAP);
    }
}

impl Drop for Login {
    fn drop(&mut self) {
        let mut all = logins().expect("it was begun");
        let lasted = all.pending.remove(&self.0).map_or(Duration::ZERO, |it| it.1.elapsed());
        (all.slowest, all.quiet) = (all.slowest.max(lasted), Stopwatch::start());
        all.unfinished -= 1;
        if all.unfinished == 0 {
            END.get_or_init(Instant::now);
        }
    }
}

/// Gives the rest up when that is due. To be called several times a second, once all are begun, with whether the job `may_lack` so many.
pub fn poll(may_lack: impl Fn(usize) -> bool) {
    let Some(mut all) = logins().filter(|_| !are_over()) else { return };
    let quiet = all.quiet.elapsed();
    // If none has finished, logins are slow here.
    if quiet <= PATIENCE.max(2 * all.slowest) {
    } else if !all.is_ssh && !all.slowest.is_zero() || may_lack(all.unfinished) || quiet > LONG_PATIENCE {
        END.get_or_init(Instant::now);
    } else if !std::mem::replace(&mut all.has_remarked, true) {
        let (count, host) = (all.unfinished, all.pending.values().next().map_or("", |it| &it.0));
        say(format_args!(
            "still logging in to {host}; {count} of the hosts are waited for, up to five minutes"
        ));
    }
}

/// Whether none is waited for, as also where there are none.
pub fn are_over() -> bool {
    LOGINS.get().is_none() || END.get().is_some()
}

/// Returns once they are.
pub fn await_end() {
    LOGINS.get().inspect(|_| _ = END.wait());
}

/// Whether to give up a machine that has not spoken, when none has for so long.
pub fn is_late(machine: u16, quiet: Duration) -> bool {
    let is_pending = || logins().is_some_and(|all| all.pending.contains_key(&machine));
    END.get().is_some_and(|end| quiet.min(end.elapsed()) > PATIENCE || is_pending())
}
