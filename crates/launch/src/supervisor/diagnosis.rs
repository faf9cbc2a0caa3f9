//! What a launcher can tell of machines that are lost, and how it names them.

use super::survey::Survey;
use crate::setting::Setting;
use lockclock_protocol::Slot;
use std::collections::BTreeSet;
use std::net::{SocketAddr, TcpStream};
use std::thread;
use std::time::Duration;

/// How long a TCP connection may take, when it only serves to tell a firewall from an absent machine.
const KNOCK_PATIENCE: Duration = Duration::from_secs(1);
/// Hosts that a message names. It counts the rest.
const NAMED_HOSTS: usize = 4;

/// Whether anything takes TCP connections there.
pub fn listens(address: SocketAddr) -> bool {
    TcpStream::connect_timeout(&address, KNOCK_PATIENCE).is_ok()
}

/// The machines of these slots, for a message.
pub fn hosts(setting: &Setting, slots: &[Slot]) -> String {
    let mut names: Vec<_> = slots.iter().map(|&slot| setting.host(slot)).collect();
    names.dedup();
    match names.split_at_checked(NAMED_HOSTS) {
        Some((named, rest @ [_, ..])) => format!("{} and {} more", named.join(", "), rest.len()),
        _ => names.join(", "),
    }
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
            "too many machines were lost ({}): those left are no majority, so the job cannot go on and its data \
             is lost; surviving one loss takes three machines, and two at once takes five and --copies 3",
            hosts(setting, &gone)
        )
    })
}

/// Whether some other machine's first node still listens, a moment after this machine has left.
pub fn others_go_on(setting: &Setting, addresses: &[SocketAddr]) -> bool {
    thread::sleep(KNOCK_PATIENCE);
    addresses.iter().step_by(setting.job.nodes_per_host.into()).any(|&address| listens(address))
}

/// Whether every other machine answers, and says that no node listens there.
pub fn are_all_gone(setting: &Setting, addresses: &[SocketAddr]) -> bool {
    let is_refused = |address| {
        TcpStream::connect_timeout(address, KNOCK_PATIENCE)
            .is_err_and(|it| it.kind() == std::io::ErrorKind::ConnectionRefused)
    };
    let others = Vec::from_iter((0..).zip(addresses).filter(|(slot, _)| !setting.own_slots().contains(slot)));
    !others.is_empty() && others.into_iter().all(|(_, address)| is_refused(address))
}
