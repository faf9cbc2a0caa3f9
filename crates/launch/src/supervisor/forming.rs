//! Why a job does not form, in words that name the machine and the remedy.

use super::diagnosis::{are_all_gone, hosts, listens};
use super::survey::Survey;
use crate::cluster::Role;
use crate::setting::Setting;
use lockclock_node::net::Contact;
use lockclock_node::version::Version;
use lockclock_protocol::Slot;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// How long nodes may take to form the job, before the launcher looks for a reason.
const LATE: Duration = Duration::from_secs(3);
/// How long a reason must hold. A machine that has only just started looks as if its UDP were blocked.
const CONFIRMATION: Duration = Duration::from_secs(5);

/// What keeps a job from forming.
#[derive(Clone, PartialEq, Eq)]
pub enum Obstacle {
    /// Waiting will not help.
    Lasting(String),
    /// Nor here, but the job could form without some of its machines.
    Cut(String),
    /// It may.
    Passing(String),
}

/// Watches one survey after another, until the launcher's nodes are in the job.
pub struct Forming {
    started: Instant,
    suspected: Option<(Obstacle, Instant)>,
}

impl Forming {
    pub fn new() -> Self {
        Self { started: Instant::now(), suspected: None }
    }

    pub fn is_late(&self) -> bool {
        self.started.elapsed() >= LATE
    }

    /// The first nodes of the machines that the launcher's own has not met, if that seems to be why the job does not form.
    pub fn unmet(&self, setting: &Setting, survey: &Survey) -> Vec<Slot> {
        let is_cut = matches!(self.suspected, Some((Obstacle::Cut(_), _)));
        let own = survey.answers().find(|node| is_cut && node.slot.0 == setting.own_slots().start);
        let contacts = (0..).map(Slot).zip(own.iter().flat_map(|node| &node.contacts));
        let is_others_first = |Slot(slot)| {
            slot.is_multiple_of(setting.job.nodes_per_host) && !setting.own_slots().contains(&slot)
        };
        contacts.filter(|&(slot, &it)| is_others_first(slot) && it != Contact::Made).map(|it| it.0).collect()
    }

    /// Takes a round's answers, and gives the obstacle once it is certain.
    pub fn observe(
        &mut self,
        setting: &Setting,
        addresses: &[SocketAddr],
        survey: &Survey,
    ) -> Option<Obstacle> {
        let found = self.is_late().then(|| find(setting, addresses, survey)).flatten();
        let earlier = self.suspected.take_if(|(earlier, _)| Some(&*earlier) != found.as_ref());
        // The other side was sure a moment sooner, and has left.
        if let (
            Some((obstacle @ (Obstacle::Lasting(_) | Obstacle::Cut(_)), since)),
            Some(Obstacle::Passing(_)),
        ) = (earlier, &found)
            && since.elapsed() >= CONFIRMATION * 3 / 4
        {
            return Some(obstacle);
        }
        let (obstacle, since) = self.suspected.get_or_insert((found?, Instant::now()));
        (since.elapsed() >= CONFIRMATION).then(|| obstacle.clone())
    }
}

/// A machine that has not met all the others, and what it has heard from those.
/// The one that has met most is the best witness.
fn witness(setting: &Setting, survey: &Survey) -> Option<(Slot, Vec<(Slot, Contact)>)> {
    let is_first = |slot: Slot| slot.0.is_multiple_of(setting.job.nodes_per_host);
    // A node of this launcher's that answers no survey either is only slow.
    let is_slow = |slot: Slot| setting.own_slots().contains(&slot.0) && !survey.slots[slot.index()].answered;
    let accounts = survey.answers().filter(|node| is_first(node.slot)).map(|node| {
        let others =
            (0..).map(Slot).zip(node.contacts.iter().copied()).filter(|&(slot, _)| slot != node.slot);
        let unmet =
            others.filter(|&(slot, contact)| is_first(slot) && !is_slow(slot) && contact != Contact::Made);
        (node.slot, unmet.collect::<Vec<_>>())
    });
    accounts.filter(|(_, unmet)| !unmet.is_empty()).min_by_key(|(_, unmet)| unmet.len())
}

fn find(setting: &Setting, addresses: &[SocketAddr], survey: &Survey) -> Option<Obstacle> {
    if survey.answers().any(|node| node.status.id.is_some()) {
        let timeout = humantime::format_duration(setting.job.failure_timeout);
        return Some(Obstacle::Passing(format!(
            "waiting to rejoin: the job must first give up this machine's last run, after {timeout} of silence"
        )));
    }
    if let Some((slot, _)) = survey.own().find(|(_, known)| known.gone.is_some()) {
        return Some(Obstacle::Lasting(format!("the job cannot form without {}", setting.node(slot))));
    }
    let is_late = setting.checkpoints.is_none() && survey.answers().any(|node| node.status.has_seen_job);
    if is_late && are_all_gone(setting, addresses) {
        return Some(Obstacle::Lasting("the job has ended before this machine could rejoin it".into()));
    }
    let (witness, unmet) = witness(setting, survey)?;
    let &(slot, contact) = unmet.iter().max_by_key(|(_, contact)| contact)?;
    let alike: Vec<_> = unmet.iter().filter(|other| other.1 == contact).map(|&(slot, _)| slot).collect();
    let (here, others, address) = (setting.host(witness), hosts(setting, &alike), addresses[slot.index()]);
    Some(match mismatch(setting, contact, here, &others) {
        Some(reason) => Obstacle::Lasting(reason),
        None if contact == Contact::Silent && setting.is_apart() && !listens(address) => {
            Obstacle::Passing(format!(
                "still waiting for {others}: nothing answers at {address}; \
             check that the same command runs there, and that no firewall is in the way"
            ))
        }
        None => Obstacle::Cut(format!(
            "UDP does not get through between {here} and {others} on port {}; \
             open that port in the firewall, or choose an open one with --port",
            address.port()
        )),
    })
}

/// How the commands of some `others` differ from that of the machine `here`, if their hellos say so.
pub fn mismatch(setting: &Setting, contact: Contact, here: &str, others: &str) -> Option<String> {
    Some(match contact {
        Contact::OtherKey => {
            let sharing =
                if matches!(setting.cluster.role, Role::Task(_)) { "home directory or " } else { "" };
            format!(
                "wrong key: {here} and {others} have different keys; give every machine the same {sharing}--key-file"
            )
        }
        Contact::OtherJob => format!(
            "{here} and {others} were started with different options or arguments, or another build of the program or of \
             liblockclock.so; run the same command and files everywhere"
        ),
        Contact::OtherVersion(theirs) => format!(
            "different builds of lockclock: {here} has {}, and {others} {theirs}; install one build on every machine",
            Version::own()
        ),
        Contact::Silent | Contact::Deaf | Contact::Made => return None,
    })
}
