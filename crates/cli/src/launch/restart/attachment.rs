//! How a warden does without its head, and takes another.
//!
//! The head speaks over the warden's standard streams. A later one runs an *usher* over ssh, which joins its own streams to a
//! socket of the warden's, and the warden makes those connections its streams.
//!
//! Why it is safe. Output that no head has acknowledged stays in the checkpoints, and each piece says where it belongs. So the next
//! head is sent all that may not have been shown, and skips what its ticket says has been.

use super::state::Warden;
use super::streams::{Up, repeat_unanswered, tell};
use crate::launch::nodes::ssh;
use crate::launch::nodes::tether::Tether;
use crate::launch::setting::Setting;
use crate::reactor::{Task, take_connections};
use crate::terminal::say;
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use rustix::net::sockopt::socket_peercred;
use rustix::stdio::{dup2_stderr, dup2_stdin, dup2_stdout};
use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

/// How long a job that has ended waits for a head to take its output and its status.
const LINGER: Duration = Duration::from_secs(7 * 24 * 3600);
/// The time between two looks at whether there is anything left to wait for.
const LOOK_GAP: Duration = Duration::from_millis(250);
/// The most of one machine's standard error that is kept for the next head.
const MAX_ERRORS: u64 = 4 << 20;

/// Where ushers find a warden.
pub struct Entrance {
    /// An usher's connection for messages, and that for errors.
    ushers: Receiver<[UnixStream; 2]>,
    _listening: Task,
}

fn address(setting: &Setting) -> io::Result<SocketAddr> {
    let machine = setting.cluster.own_machine().expect("a warden is one machine's");
    SocketAddr::from_abstract_name(format!("lockclock-head/{}/{machine}", setting.token()))
}

/// The process at the other end, if it is this user's.
fn own_peer(stream: &UnixStream) -> Option<rustix::process::Pid> {
    socket_peercred(stream).ok().filter(|peer| peer.uid == rustix::process::geteuid()).map(|peer| peer.pid)
}

impl Entrance {
    pub fn open(setting: &Setting) -> io::Result<Self> {
        let (listener, (sender, ushers)) = (UnixListener::bind_addr(&address(setting)?)?, mpsc::channel());
        let mut first = None;
        let _listening = Task::spawn(take_connections(listener, move |stream| {
            let Some(usher) = own_peer(&stream) else { return };
            match first.take() {
                Some((pid, messages)) if pid == usher => drop(sender.send([messages, stream])),
                _ => first = Some((usher, stream)),
            }
        }));
        Ok(Self { ushers, _listening })
    }

    /// For a warden whose head has hung up. Returns when it has another, and fails if it has no use for one.
    pub fn await_head(&self, warden: &Warden) -> io::Result<()> {
        let mut errors = keep_errors()?;
        redirect_output(&File::create("/dev/null")?)?;
        warden.with(|state| (state.logic.is_detached, state.has_lost_head) = (true, true));
        let [messages, later_errors] = self.await_usher(warden).ok_or(io::ErrorKind::NotConnected)?;
        dup2_stdin(&messages)?;
        dup2_stderr(later_errors)?;
        let kept = errors.stream_position()?;
        {
            let _first = io::stdout().lock();
            redirect_output(&messages)?;
            tell(&Up::Beat);
            // If this head is lost as well, the end of its input says so.
            let _ = errors.rewind().and_then(|()| io::copy(&mut errors.take(kept), &mut io::stderr()));
            repeat_unanswered();
        }
        if kept == MAX_ERRORS {
            say("a machine wrote more to standard error than is kept while the job has no command");
        }
        warden.with(|state| state.logic.is_detached = false);
        Ok(())
    }

    fn await_usher(&self, warden: &Warden) -> Option<[UnixStream; 2]> {
        let mut running = Instant::now();
        loop {
            let (is_needed, has_ended) = warden.with(|state| {
                let agreement = &state.logic.agreement;
                let is_member = agreement.current().is_some_and(|it| it.place_of(warden.me).is_some());
                // The others leave once a head has had the end. And `--resume` needs the folders.
                let has_news = agreement.hears_majority() && warden.folder.is_none();
                let has_ended = state.logic.heritage.iter().any(|it| it.manifest.ending.is_some());
                (
                    is_member && (agreement.ending().is_none() || has_news),
                    has_ended || agreement.ending().is_some(),
                )
            });
            if !has_ended {
                running = Instant::now();
            }
            if !is_needed || running.elapsed() > LINGER {
                return None;
            } else if let Ok(usher) = self.ushers.recv_timeout(LOOK_GAP) {
                return Some(usher);
            }
        }
    }
}

/// What is left in the buffer goes there too, so that must be nowhere after a failed write.
fn redirect_output(to: impl std::os::fd::AsFd) -> io::Result<()> {
    let mut output = io::stdout().lock();
    dup2_stdout(to)?;
    output.flush()
}

/// Sends standard error to a file in memory, which takes no more once it is full.
fn keep_errors() -> io::Result<File> {
    let file = File::from(memfd_create("standard error", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
    file.set_len(MAX_ERRORS)?;
    fcntl_add_seals(&file, SealFlags::GROW)?;
    dup2_stderr(&file)?;
    Ok(file)
}

/// Joins this process's standard streams to its machine's warden, until either end hangs up.
pub fn usher(setting: &Setting) -> io::Result<()> {
    let connect =
        || UnixStream::connect_addr(&address(setting).ok()?).ok().filter(|it| own_peer(it).is_some());
    let Some((mut messages, mut errors)) = connect().zip(connect()) else {
        tell(&Up::Absent);
        return Ok(());
    };
    let (mut down, tether) =
        (messages.try_clone()?, Tether::new(ssh::patience(setting.job.failure_timeout), || {}));
    thread::spawn(move || {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(count @ 1..) = io::stdin().read(&mut buffer) {
            tether.note_heard();
            // What a warden that has left has said must still be passed on.
            let _ = down.write_all(&buffer[..count]);
        }
        std::process::exit(1);
    });
    let errors = thread::spawn(move || pass_on(&mut errors, &mut io::stderr()));
    let mut output = File::from(rustix::io::dup(io::stdout())?);
    // A warden that leaves with messages unread resets the connection, after its last byte.
    let _ = pass_on(&mut messages, &mut output);
    errors.join().expect("a panic aborts")
}

/// `io::copy` would splice, and so keep a pipe locked against its reader for as long as it waits for more.
fn pass_on(from: &mut impl Read, to: &mut impl Write) -> io::Result<()> {
    let mut buffer = vec![0; 1 << 16];
    loop {
        match from.read(&mut buffer) {
            Ok(0) => return Ok(()),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            count => to.write_all(&buffer[..count?])?,
        }
    }
}
