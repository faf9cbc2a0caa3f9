//! `lockclock drain` and `lockclock add`, and the socket on which a head or a warden takes them.
//!
//! It is like [that of `status`](crate::status::socket), but only the job's own user may use it.

use crate::status::{Choice, socket};
use anyhow::{Context, anyhow, bail, ensure};
use lockclock_node::control;
use lockclock_node::seal::random;
use rustix::net::sockopt::socket_peercred;
use rustix::process::geteuid;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::{fs, io, thread};

/// The options of both commands.
#[derive(clap::Args)]
pub struct RequestOptions {
    #[command(flatten)]
    choice: Choice,
    /// The machine, as --hosts would name it. Those of --nodes are 127.0.0.1, 127.0.0.2 and so on
    host: String,
}

/// What is to become of a machine.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Request {
    Drain,
    Add,
}

/// That it is done, or why it is not.
pub type Answer = Result<(), String>;

/// A command that waits for its answer.
pub struct Asker {
    pub request: Request,
    pub host: String,
    stream: UnixStream,
}

impl Asker {
    pub fn answer(self, answer: &Answer) {
        // It may have been interrupted.
        let _ = control::send(self.stream, answer);
    }
}

fn prefix() -> String {
    format!("lockclock-requests/{}/", geteuid().as_raw())
}

fn is_own(stream: &UnixStream) -> bool {
    socket_peercred(stream).is_ok_and(|peer| peer.uid == geteuid())
}

/// Hands each asker to `accept`, on a thread of its own. A warden names its `host`, and a head none.
pub fn listen(job: &str, host: &str, accept: impl Fn(Asker) + Clone + Send + 'static) -> io::Result<()> {
    let [job, host] = [job, host].map(socket::label);
    let name = format!("{}{job}/{host}/{:016x}", prefix(), u64::from_le_bytes(random()));
    let listener = UnixListener::bind_addr(&SocketAddr::from_abstract_name(name)?)?;
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten().filter(is_own) {
            let accept = accept.clone();
            thread::spawn(move || {
                control::receive(&mut stream).map(|(request, host)| accept(Asker { request, host, stream }))
            });
        }
    });
    Ok(())
}

impl RequestOptions {
    /// Returns once the job runs without the machine, or with it.
    pub fn ask(&self, request: Request) -> anyhow::Result<u8> {
        let stream = socket::connect_to(&self.socket()?).filter(is_own);
        let mut stream = stream.context("the job does not answer; it may be stopped")?;
        control::send(&mut stream, &(request, &self.host))?;
        let answer: Answer = control::receive(&mut stream).unwrap_or(Err("the job has ended here".into()));
        let verb = if request == Request::Drain { "drain" } else { "add" };
        answer.map(|()| 0).map_err(|why| anyhow!("cannot {verb} {}: {why}", self.host))
    }

    /// That of the job's head, or of the machine's own warden, or else of any.
    fn socket(&self) -> anyhow::Result<String> {
        let table = String::from_utf8_lossy(&fs::read("/proc/net/unix")?).into_owned();
        let start = prefix() + &self.choice.name.as_deref().map(socket::label).unwrap_or_default();
        let names = table.lines().filter_map(|line| Some(line.split_once(" @")?.1));
        let names = BTreeSet::from_iter(names.filter(|name| name.starts_with(&start)));
        let kinds = |part| BTreeSet::from_iter(names.iter().map(|name| name.split('/').nth(part))).len();
        ensure!(
            kinds(2) <= 1 && kinds(3) == names.len(),
            "several jobs are running; give each its own --name, and choose one"
        );
        match names.iter().find(|name| name.contains(&socket::label(&self.host))).or(names.first()) {
            Some(&name) => Ok(name.into()),
            None => bail!("no such job of yours is running on this machine with --on-failure restart"),
        }
    }
}
