//! `lockclock attach`: becomes the head of a job that has lost its own.

use super::bookmark::{Bookmark, Counts};
use crate::attachment::{COMMAND, Call, Description};
use anyhow::{anyhow, ensure};
use lockclock_launch::cluster::Role;
use lockclock_launch::nodes::{logins, ssh};
use lockclock_launch::setting::Setting;
use lockclock_launch::surroundings::Surroundings;
use lockclock_node::control;
use std::io::Read;

/// A majority of the job's machines lives, so one of a few will answer.
const MOST_ASKED: usize = 8;

/// The arguments of `attach`.
#[derive(clap::Args)]
pub struct AttachOptions {
    /// The job's name
    #[arg(long, value_name = "JOB")]
    name: String,
    /// Any of its machines [default: as the command that was lost has noted on this machine]
    #[arg(long)]
    host: Option<String>,
}

/// What a new head begins with.
pub(crate) struct Inheritance {
    pub surroundings: Surroundings,
    pub members: Vec<u16>,
    /// As the wardens know it.
    pub shown: u64,
    /// If the last head has left them here.
    pub counts: Option<Counts>,
}

impl AttachOptions {
    /// Asks the job's machines in turn. It starts no thread.
    pub(crate) fn find(&self) -> anyhow::Result<(Setting, Inheritance)> {
        let bookmarks = Bookmark::find(&self.name);
        let hosts = match &self.host {
            Some(host) => vec![(host, None)],
            None => Vec::from_iter(bookmarks.iter().flat_map(|(it, _)| {
                it.hosts.iter().step_by(it.hosts.len().div_ceil(MOST_ASKED)).map(|host| (host, Some(it.job)))
            })),
        };
        ensure!(
            !hosts.is_empty(),
            "no job called {} was started over ssh from this machine, with restart; name one of its machines by --host",
            self.name
        );
        let mut first_failure = None;
        for (host, job) in hosts {
            match ask(host, &Call { name: self.name.clone(), job, machine: None }) {
                Err(error) => _ = first_failure.get_or_insert(anyhow!("cannot attach on {host}: {error:#}")),
                Ok(Description { start, members, shown }) => {
                    let (mut setting, surroundings) = (start.setting, start.surroundings);
                    setting.cluster.role = Role::Head;
                    // Another head may have come and gone since.
                    let own = bookmarks.iter().find(|it| it.0.job == setting.id() && it.1[1] >= shown);
                    return Ok((
                        setting,
                        Inheritance { surroundings, members, shown, counts: own.map(|it| it.1) },
                    ));
                }
            }
        }
        Err(first_failure.expect("some host has been asked"))
    }
}

fn ask(host: &str, call: &Call) -> anyhow::Result<Description> {
    let mut child = ssh::start(host, COMMAND, logins::PATIENCE)?;
    let (input, output) = child.stdin.take().zip(child.stdout.take()).expect("both are pipes");
    let description = control::send(input, call).ok().and_then(|()| ssh::messages(output).next());
    let mut complaints = String::new();
    child.stderr.take().expect("it is a pipe").read_to_string(&mut complaints)?;
    child.wait()?;
    description.ok_or_else(|| anyhow!(ssh::explain(host, &complaints)))
}
