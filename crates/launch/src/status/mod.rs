//! `lockclock status`: a running job's nodes, and who holds and who waits for what.

mod http;
pub mod metrics;
pub mod picture;
pub mod socket;
mod text;

use crate::terminal::print;
use crate::threads;
use anyhow::bail;
use picture::{Picture, State};
use socket::Unsettled;
use std::collections::BTreeMap;
use std::sync::mpsc;
use std::time::{Duration, Instant};

/// Once one launcher has answered, how long the others get. They may be stopped.
const STRAGGLER_PATIENCE: Duration = Duration::from_millis(700);

/// Which running job.
#[derive(clap::Args)]
pub struct Choice {
    /// The job's name [default: your only job on this machine]
    #[arg(long, value_name = "JOB")]
    pub name: Option<String>,
}

/// The options of `status`.
#[derive(clap::Args)]
pub struct StatusOptions {
    #[command(flatten)]
    choice: Choice,
    /// Print everything, as JSON
    #[arg(long)]
    json: bool,
}

impl Choice {
    /// The sockets to ask, which are all one user's. Any user can give a job any name, so root's own come first.
    fn sockets(&self) -> anyhow::Result<Vec<String>> {
        let mut by_owner = BTreeMap::<_, Vec<_>>::new();
        for name in socket::find(self.name.as_deref())? {
            by_owner.entry(socket::owner(&name)).or_default().push(name);
        }
        if let Some(own) = by_owner.remove(&Some(rustix::process::geteuid().as_raw())) {
            return Ok(own);
        }
        if by_owner.len() > 1 {
            bail!(
                "{} users have such a job on this machine; ask as the one whose job you mean",
                by_owner.len()
            );
        }
        Ok(by_owner.into_values().flatten().collect())
    }

    /// The job's picture, for which it waits a while if the job is [`Unsettled`].
    pub fn picture(&self) -> anyhow::Result<Picture> {
        const GAP: Duration = Duration::from_millis(50);
        let start = Instant::now();
        loop {
            match self.present_picture() {
                Err(error) if error.is::<Unsettled>() && start.elapsed() < 2 * socket::PATIENCE => {
                    std::thread::sleep(GAP)
                }
                outcome => return outcome,
            }
        }
    }

    /// Asks every launcher of the job on this machine, and gives the best-informed one's picture.
    pub fn present_picture(&self) -> anyhow::Result<Picture> {
        let (sender, answers) = mpsc::channel();
        for name in self.sockets()? {
            let sender = sender.clone();
            threads::spawn(move || socket::ask(&name).map(|picture| sender.send(picture).is_ok()));
        }
        drop(sender);
        let mut jobs = BTreeMap::<_, Vec<Picture>>::new();
        let (mut patience, mut is_unsettled) = (2 * socket::PATIENCE, false);
        while let Ok(answer) = answers.recv_timeout(patience) {
            is_unsettled |= answer.is_err();
            if let Ok(picture) = answer {
                jobs.entry((picture.name.clone(), picture.job.clone())).or_default().push(picture);
                patience = STRAGGLER_PATIENCE;
            }
        }
        match (jobs.len(), &self.name) {
            (0, _) if is_unsettled => bail!(Unsettled),
            (1, _) => Ok(merge(jobs.into_values().flatten().collect())),
            (0, Some(name)) => bail!("no job of yours called {name} is running on this machine"),
            (0, None) => bail!("no job of yours is running on this machine"),
            (count, Some(name)) => bail!("{count} jobs are called {name}; give each its own --name"),
            (count, None) => {
                let names: Vec<_> = jobs.into_keys().map(|(name, _)| name).collect();
                bail!("{count} jobs are running ({}); choose one with --name", names.join(", "))
            }
        }
    }
}

/// The picture with the newest view, with process ids that only other launchers know.
fn merge(mut pictures: Vec<Picture>) -> Picture {
    pictures.sort_by_key(|picture| (picture.epoch, picture.nodes_reporting, picture.failures.len()));
    let mut best = pictures.pop().expect("some launcher answered");
    for (node, other) in
        pictures.iter().flat_map(|picture| &picture.nodes).map(|node| (usize::from(node.slot), node))
    {
        if let Some(node) = best.nodes.get_mut(node).filter(|node| node.pid.is_none() && other.pid.is_some())
        {
            node.pid = other.pid;
            if node.state != State::Down {
                node.workers.extend(&other.workers);
            }
        }
    }
    best
}

impl StatusOptions {
    pub fn show(&self) -> anyhow::Result<u8> {
        let picture = self.choice.picture()?;
        Ok(print(&if self.json { serde_json::to_string(&picture)? + "\n" } else { picture.to_string() }))
    }
}
