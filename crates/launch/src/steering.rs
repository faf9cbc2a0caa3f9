//! `lockclock drain` and `add`, and the socket at which a job that restarts takes them.

use crate::status::socket;
use crate::threads;
use anyhow::{Context, anyhow, bail};
use lockclock_node::control;
use serde::{Deserialize, Serialize};
use std::io;
use std::os::unix::net::UnixStream;

/// How the names of such sockets begin.
const KIND: &str = "lockclock-steering";

/// What the user wants done with a host.
#[derive(Serialize, Deserialize)]
pub enum Request {
    Drain(String),
    Add(String),
}

/// It has been done, or why not.
pub type Answer = Result<(), String>;

/// A command that waits for one.
pub struct Asker(UnixStream);

impl Asker {
    pub fn answer(self, answer: Answer) {
        // The user may have given up waiting.
        let _is_heard = control::send(&self.0, &answer);
    }
}

/// Starts to hand each request for this job to `take`.
pub fn listen(job: &str, take: impl Fn(Request, Asker) + Clone + Send + 'static) -> io::Result<()> {
    let accept = move |mut stream: UnixStream| {
        let take = take.clone();
        threads::spawn(move || control::receive(&mut stream).map(|request| take(request, Asker(stream))));
    };
    socket::listen_as(KIND, job, accept).map(drop)
}

/// The arguments of both.
#[derive(clap::Args)]
pub struct SteeringOptions {
    /// The job's name [default: your only job on this machine]
    #[arg(long, value_name = "JOB")]
    name: Option<String>,
    /// The machine, by the name that the job knows, or by its address
    host: String,
}

impl SteeringOptions {
    pub fn drain(self) -> anyhow::Result<u8> {
        self.ask(Request::Drain(self.host.clone())).with_context(|| format!("cannot drain {}", self.host))
    }

    pub fn add(self) -> anyhow::Result<u8> {
        self.ask(Request::Add(self.host.clone())).with_context(|| format!("cannot add {}", self.host))
    }

    fn ask(&self, request: Request) -> anyhow::Result<u8> {
        // This tells apart two jobs of one name from two machines of one job.
        let picture = crate::status::Choice { name: self.name.clone() }.present_picture();
        let name = match picture {
            Err(error) if !error.is::<socket::Unsettled>() => return Err(error),
            picture => picture.ok().map(|it| it.name).or(self.name.clone()),
        };
        let own = rustix::process::geteuid().as_raw();
        let mut sockets = socket::find_as(KIND, name.as_deref())?;
        sockets.retain(|it| socket::owner(it) == Some(own));
        if name.is_none() && sockets.len() > 1 {
            bail!("say which job, with --name");
        }
        let mut stream = socket::connect_to_own(&sockets).next().context(
            "that needs a job of your own with --on-failure restart, and the machine on which you have started it",
        )?;
        control::send(&stream, &request)?;
        let answer: Answer = control::receive(&mut stream).context("the job has ended")?;
        answer.map(|()| 0).map_err(|why| anyhow!(why))
    }
}
