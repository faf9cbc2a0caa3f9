//! `lockclock attach`: becomes the head of a job that has lost its own.

use super::bookmark::{Bookmark, Counts};
use crate::attachment::{COMMAND, Call, Description};
use anyhow::{anyhow, bail};
use lockclock_launch::cluster::Role;
use lockclock_launch::nodes::{logins, ssh};
use lockclock_launch::setting::Setting;
use lockclock_launch::surroundings::Surroundings;
use lockclock_node::control;
use std::ffi::OsStr;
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
    /// Which of several jobs that have this name, as the refusal lists them [default: the one started in this directory]
    #[arg(long, value_name = "ID", value_parser = |text: &str| u128::from_str_radix(text, 16))]
    job: Option<u128>,
}

/// What a new head begins with.
pub(crate) struct Inheritance {
    pub surroundings: Surroundings,
    pub members: Vec<u16>,
    pub drained: Vec<u16>,
    /// As the wardens know it.
    pub shown: u64,
    /// If the last head has left them here.
    pub counts: Option<Counts>,
}

impl AttachOptions {
    /// Finds the job, and takes its bookmark. It starts no thread.
    pub(crate) fn find(&self) -> anyhow::Result<(Setting, Inheritance)> {
        let Description { start, members, drained, shown } = self.choose(self.describe_all()?)?;
        let (mut setting, surroundings) = (start.setting, start.surroundings);
        setting.cluster.role = Role::Head;
        // Another head may have come and gone since.
        let counts = Bookmark::take(&setting).ok().flatten().filter(|it| it[1] >= shown);
        Ok((setting, Inheritance { surroundings, members, drained, shown, counts }))
    }

    /// The jobs of this name that lack a command, of which there is at least one. Each job's machines are asked in turn.
    fn describe_all(&self) -> anyhow::Result<Vec<Description>> {
        let bookmarks =
            Bookmark::find(&self.name).into_iter().filter(|it| self.job.is_none_or(|job| job == it.job));
        let places = match &self.host {
            Some(host) => vec![(vec![host.clone()], self.job)],
            None => Vec::from_iter(bookmarks.map(|it| (it.hosts, Some(it.job)))),
        };
        let (mut found, mut first_failure) = (Vec::new(), None);
        for (hosts, job) in places {
            for host in hosts.iter().step_by(hosts.len().div_ceil(MOST_ASKED)) {
                match ask(host, &Call { name: self.name.clone(), job, machine: None }) {
                    Err(error) => {
                        _ = first_failure.get_or_insert(anyhow!("cannot attach on {host}: {error:#}"))
                    }
                    Ok(descriptions) => {
                        found.extend(descriptions);
                        break;
                    }
                }
            }
        }
        let unknown = || {
            let name = &self.name;
            anyhow!(
                "no job called {name} was started over ssh from this machine, with restart; name one of its machines by --host"
            )
        };
        if found.is_empty() { Err(first_failure.unwrap_or_else(unknown)) } else { Ok(found) }
    }

    /// The only one, or else the only one that was started in this directory.
    fn choose(&self, mut all: Vec<Description>) -> anyhow::Result<Description> {
        let here = std::env::current_dir().ok();
        let is_meant =
            |it: &Description| all.len() == 1 || here.as_deref() == Some(it.start.surroundings.directory());
        if let [place] = Vec::from_iter((0..all.len()).filter(|&it| is_meant(&all[it])))[..] {
            return Ok(all.swap_remove(place));
        }
        let row = |Description { start, .. }: &Description| {
            let (id, command) = (start.setting.id(), start.setting.program.join(OsStr::new(" ")));
            format!(
                "\n  --job {id:x}: {}, in {}",
                command.display(),
                start.surroundings.directory().display()
            )
        };
        bail!(
            "{} jobs called {} have lost their commands; say which:{}",
            all.len(),
            self.name,
            String::from_iter(all.iter().map(row))
        )
    }
}

fn ask(host: &str, call: &Call) -> anyhow::Result<Vec<Description>> {
    let mut child = ssh::start(host, COMMAND, logins::PATIENCE)?;
    let (input, output) = child.stdin.take().zip(child.stdout.take()).expect("both are pipes");
    let descriptions = control::send(input, call).ok().map(|()| Vec::from_iter(ssh::messages(output)));
    let mut complaints = String::new();
    child.stderr.take().expect("it is a pipe").read_to_string(&mut complaints)?;
    child.wait()?;
    descriptions.filter(|it| !it.is_empty()).ok_or_else(|| anyhow!(ssh::explain(host, &complaints)))
}
