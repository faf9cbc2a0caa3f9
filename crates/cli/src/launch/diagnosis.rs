//! Why a job does not form, or cannot go on, in words that name the machine and the remedy.

use super::cluster::Role;
use super::setting::Setting;
use super::survey::Survey;
use lockclock_node::net::Contact;
use lockclock_protocol::Slot;
use std::collections::BTreeSet;
use std::net::{SocketAddr, TcpStream};
use std::thread;
use std::time::Duration;

/// How long a TCP connection may take, when it only serves to tell a firewall from an absent machine.
const KNOCK_PATIENCE: Duration = Duration::from_secs(1);
/// Hosts that a message names. It counts the rest.
const NAMED_HOSTS: usize = 4;

/// What keeps a job from forming.
pub enum Obstacle {
    /// Waiting will not help.
    Lasting(String),
    /// It may: a machine has not been started yet.
    Passing(String),
}

fn listens(address: SocketAddr) -> bool {
    TcpStream::connect_timeout(&address, KNOCK_PATIENCE).is_ok()
}

fn hosts(setting: &Setting, slots: &[Slot]) -> String {
    let mut names: Vec<_> = slots.iter().map(|&slot| setting.host(slot)).collect();
    names.dedup();
    match names.split_at_checked(NAMED_HOSTS) {
        Some((named, rest @ [_, ..])) => format!("{} and {} more", named.join(", "), rest.len()),
        _ => names.join(", "),
    }
}

/// Looks at what the launcher's own nodes have heard from each other machine.
pub fn why_unformed(setting: &Setting, addresses: &[SocketAddr], survey: &Survey) -> Option<Obstacle> {
    let firsts: Vec<_> =
        (0..setting.job.machines).map(|machine| Slot(setting.slots_of(machine).start)).collect();
    let troubles = survey.answers().filter(|snapshot| firsts.contains(&snapshot.slot)).map(|snapshot| {
        let heard =
            firsts.iter().filter_map(|&slot| Some((slot, *snapshot.contacts.get(usize::from(slot.0))?)));
        (
            snapshot.slot,
            heard.filter(|&(slot, contact)| slot != snapshot.slot && contact != Contact::Made).collect(),
        )
    });
    // The machine that reaches most others is the best witness.
    let troubles = troubles.filter(|(_, unmet): &(_, Vec<_>)| !unmet.is_empty());
    let (witness, unmet) = troubles.min_by_key(|(_, unmet)| unmet.len())?;
    let those = |wanted: &[Contact]| -> Option<Vec<Slot>> {
        let slots: Vec<_> =
            unmet.iter().filter(|(_, contact)| wanted.contains(contact)).map(|&(slot, _)| slot).collect();
        (!slots.is_empty()).then_some(slots)
    };
    let here = setting.host(witness);
    if let Some(slots) = those(&[Contact::OtherKey]) {
        let remedy = match setting.cluster.role {
            Role::Task(_) => "share the home directory, or give every machine the same --key-file",
            _ => "give every machine the same --key-file",
        };
        return Some(Obstacle::Lasting(format!(
            "wrong key: {here} and {} have different keys; {remedy}",
            hosts(setting, &slots)
        )));
    }
    if let Some(slots) = those(&[Contact::OtherJob]) {
        let others = hosts(setting, &slots);
        return Some(Obstacle::Lasting(format!(
            "{here} and {others} were started with different options or versions; run the same command everywhere"
        )));
    }
    let slots = those(&[Contact::Silent, Contact::Deaf])?;
    let (others, address) = (hosts(setting, &slots), addresses[usize::from(slots[0].0)]);
    let port = address.port();
    let blocked = || {
        Obstacle::Lasting(format!(
            "UDP does not get through between {here} and {others} on port {port}; \
             open that port in the firewall, or choose an open one with --port"
        ))
    };
    // A machine that was started a moment ago listens already, but cannot yet have been greeted.
    Some(match (setting.is_apart(), unmet.iter().any(|&(_, contact)| contact == Contact::Deaf)) {
        (false, _) => blocked(),
        (true, deaf) if deaf || listens(address) => blocked(),
        (true, _) => Obstacle::Passing(format!(
            "still waiting for {others}: nothing answers at {address}; \
             check that the same command runs there, and that no firewall is in the way"
        )),
    })
}

/// Says so if most voters' processes are known to be gone, with nobody to bring them back.
pub fn lost_majority(setting: &Setting, survey: &Survey) -> Option<String> {
    let status = &survey.best()?.status;
    let gone: Vec<_> = survey.own().filter(|(_, known)| known.gone.is_some()).map(|(slot, _)| slot).collect();
    let living: BTreeSet<_> =
        status.nodes.iter().filter(|node| !gone.contains(&node.slot)).map(|node| node.id).collect();
    let votes = status.voters.iter().filter(|voter| living.contains(voter)).count();
    let halted =
        survey.answers().count() == survey.living().len() && survey.answers().all(|one| !one.status.leased);
    (!setting.is_apart() && halted && !gone.is_empty() && votes * 2 <= status.voters.len()).then(|| {
        format!(
            "too many machines were lost at once ({}): those left are no majority, and memory that only \
             the lost ones held is gone; use more machines, and --copies 3",
            hosts(setting, &gone)
        )
    })
}

/// Whether some other machine's first node still listens, a moment after this machine has left.
pub fn others_go_on(setting: &Setting, addresses: &[SocketAddr]) -> bool {
    thread::sleep(KNOCK_PATIENCE);
    addresses.iter().step_by(setting.job.nodes_per_host.into()).any(|&address| listens(address))
}
