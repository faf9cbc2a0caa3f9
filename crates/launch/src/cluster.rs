//! The machines of a job, their addresses, and this command's part in starting them.

use super::{host_file, slurm};
use crate::options::RunOptions;
use crate::terminal::BadOption;
use crate::threads;
use anyhow::{Context, anyhow, ensure};
use lockclock_protocol::racks::Racks;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs, UdpSocket};

/// Machines emulated when neither `--nodes` nor `--hosts` is given.
const DEFAULT_MACHINES: u16 = 3;
/// The most names that are looked up at once, each by a thread.
const MOST_LOOKUPS: usize = 256;

/// Which nodes this command starts, and how.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// All of them, here.
    Emulating,
    /// All of them, over ssh.
    Head,
    /// Those of this machine. Something else starts the others, perhaps much later.
    Member(u16),
    /// Those of this machine, while Slurm starts the others.
    Task(slurm::Step),
}

/// One machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Host {
    /// As the user knows it, and as ssh is given it.
    pub name: String,
    /// What is resolved to its address. Hosts that share this take different ports.
    pub network_name: String,
    pub ip: IpAddr,
    /// As the host file or Slurm names it.
    pub rack: Option<String>,
}

/// The machines of a job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cluster {
    pub hosts: Vec<Host>,
    pub role: Role,
}

impl Cluster {
    /// The cluster that the options name, or else the Slurm step that this command is in, or else an emulated one.
    pub fn find(options: &RunOptions) -> anyhow::Result<Self> {
        if let Some(list) = &options.hosts {
            let cluster = Self::of_hosts(list, options.host_index.map_or(Role::Head, Role::Member))?;
            let last = cluster.hosts.len() - 1;
            ensure!(
                options.host_index.is_none_or(|index| usize::from(index) <= last),
                BadOption(anyhow!("--host-index must be from 0 to {last}, for the machines of --hosts"))
            );
            Ok(cluster)
        } else if let Some(step) = step_of(options) {
            let layout = step.layout();
            let mut hosts =
                resolve(step.names()?.into_iter().map(|it| (it.clone(), layout.address_of(&it))).collect())?;
            if options.racks.is_none() && hosts.iter().all(|it| layout.racks.contains_key(&it.name)) {
                hosts.iter_mut().for_each(|it| it.rack = layout.racks.get(&it.name).cloned());
            }
            Ok(Self { hosts, role: Role::Task(step) })
        } else {
            let emulate = |index: u16| {
                let ip = Ipv4Addr::from_bits(Ipv4Addr::LOCALHOST.to_bits() + u32::from(index));
                Host { name: ip.to_string(), network_name: ip.to_string(), ip: ip.into(), rack: None }
            };
            let hosts = (0..options.nodes.unwrap_or(DEFAULT_MACHINES)).map(emulate).collect();
            Ok(Self { hosts, role: Role::Emulating })
        }
    }

    /// The machines of a `--hosts` list.
    pub fn of_hosts(list: &str, role: Role) -> anyhow::Result<Self> {
        let without_user = |name: String| (name.rsplit('@').next().unwrap_or(&name).to_owned(), name);
        let entries = host_file::read(list)?;
        let names =
            entries.iter().map(|it| without_user(it.name.clone())).map(|(network, name)| (name, network));
        let mut hosts = resolve(names.collect())?;
        hosts.iter_mut().zip(entries).for_each(|(host, entry)| host.rack = entry.rack);
        if role == Role::Head {
            show_outward_address(&mut hosts);
        }
        // Host files often name a machine once for each core. Loopback addresses pose as machines on purpose.
        let mut seen = BTreeSet::new();
        let repeats =
            Vec::from_iter(hosts.extract_if(.., |host| !host.ip.is_loopback() && !seen.insert(host.ip)));
        if let (Some(host), Role::Member(_)) = (repeats.first(), &role) {
            anyhow::bail!(
                "--hosts names the machine {} twice, which would then hold both copies of some writes; name it once, and \
                 give --nodes-per-host for more nodes",
                host.name
            );
        }
        Ok(Self { hosts, role })
    }

    /// The racks that the hosts have been given, or else the `count` of `--racks`.
    pub fn racks(&self, count: Option<u16>) -> anyhow::Result<Racks> {
        let (placed, machines) = (self.hosts.iter().find(|it| it.rack.is_some()), self.hosts.len() as u16);
        match (placed, self.hosts.iter().find(|it| it.rack.is_none()), count) {
            (Some(_), _, Some(_)) => anyhow::bail!("--hosts names racks itself; leave out --racks"),
            (Some(one), Some(other), _) => {
                anyhow::bail!(
                    "--hosts names the rack of {} and not that of {}; name each host's",
                    one.name,
                    other.name
                )
            }
            (None, _, Some(count)) if machines % count == 0 => Ok(Racks::equal(machines, count)),
            (None, _, Some(count)) => anyhow::bail!(
                "{machines} machines do not fill {count} racks of equal size; write rack=NAME after each host in a host file"
            ),
            (.., None) => Ok(Racks::named(self.hosts.iter().map(|it| &it.rack))),
        }
    }

    /// Whether several machines are only loopback addresses of this one.
    pub fn is_emulated(&self) -> bool {
        self.role == Role::Emulating
            || (self.hosts.len() > 1 && self.hosts.iter().all(|host| host.ip.is_loopback()))
    }

    /// This machine's place in the list, if each machine has a launcher of its own.
    pub fn own_machine(&self) -> Option<u16> {
        match &self.role {
            Role::Emulating | Role::Head => None,
            Role::Member(index) => Some(*index),
            Role::Task(step) => Some(step.machine),
        }
    }

    /// Every slot's address, when the first port is `port`.
    pub fn addresses(&self, nodes_per_host: u16, port: u16) -> anyhow::Result<Vec<SocketAddr>> {
        let mut addresses = Vec::new();
        for (index, host) in self.hosts.iter().enumerate() {
            let before = self.hosts[..index].iter().filter(|other| other.network_name == host.network_name);
            let first = usize::from(port) + before.count() * usize::from(nodes_per_host);
            for port in first..first + usize::from(nodes_per_host) {
                let port = port
                    .try_into()
                    .ok()
                    .context("the job's ports would pass 65535; choose a lower --port")?;
                addresses.push(SocketAddr::new(host.ip, port));
            }
        }
        Ok(addresses)
    }
}

/// The Slurm step whose machines are the job's, if the options name no others.
pub fn step_of(options: &RunOptions) -> Option<slurm::Step> {
    slurm::Step::current().filter(|_| options.hosts.is_none() && options.nodes.is_none())
}

/// Looks up pairs of a name and a network name, each network name once. IPv4 is preferred.
fn resolve(names: Vec<(String, String)>) -> anyhow::Result<Vec<Host>> {
    let look_up = |name: &str| {
        (name, 0)
            .to_socket_addrs()
            .into_iter()
            .flatten()
            .map(|address| address.ip())
            .min_by_key(IpAddr::is_ipv6)
    };
    let distinct = Vec::from_iter(BTreeSet::from_iter(names.iter().map(|(_, it)| it.as_str())));
    let found =
        distinct.chunks(MOST_LOOKUPS).flat_map(|some| threads::side_by_side(some.iter().copied(), look_up));
    let found = BTreeMap::from_iter(distinct.iter().copied().zip(found));
    let host = |(name, network_name): &(String, String)| {
        let ip = found[network_name.as_str()].with_context(|| {
            format!("cannot find the address of host {network_name}; check its name, or give its address")
        })?;
        Ok(Host { name: name.clone(), network_name: network_name.clone(), ip, rack: None })
    };
    let hosts = names.iter().map(host).collect::<anyhow::Result<Vec<Host>>>()?;
    let alike = hosts.iter().all(|host| host.ip.is_ipv4() == hosts[0].ip.is_ipv4());
    ensure!(alike, "some hosts have only IPv4 addresses and some only IPv6; name them all by one kind");
    Ok(hosts)
}

/// Where this machine's own name has resolved to loopback, puts the address by which it reaches the rest.
fn show_outward_address(hosts: &mut [Host]) {
    let outward = hosts.iter().find(|host| !host.ip.is_loopback()).and_then(|other| {
        let socket = UdpSocket::bind(if other.ip.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" }).ok()?;
        socket.connect((other.ip, 1)).and_then(|()| socket.local_addr()).ok()
    });
    for host in hosts.iter_mut().filter(|host| host.ip.is_loopback()) {
        host.ip = outward.map_or(host.ip, |address| address.ip());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_real_machine_that_is_named_twice_counts_once() {
        let list = "10.0.0.1, 10.0.0.2, me@10.0.0.1";
        assert_eq!(Cluster::of_hosts(list, Role::Head).unwrap().hosts.len(), 2);
        assert!(Cluster::of_hosts(list, Role::Member(0)).is_err());
    }

    #[test]
    fn a_host_named_twice_takes_further_ports() {
        let cluster =
            Cluster::of_hosts("127.0.0.1, me@127.0.0.2 127.0.0.1 # and a remark", Role::Head).unwrap();
        let addresses: Vec<_> = cluster.addresses(2, 9000).unwrap().iter().map(|a| a.to_string()).collect();
        let expected = ["1:9000", "1:9001", "2:9000", "2:9001", "1:9002", "1:9003"];
        assert_eq!(addresses, expected.map(|end| format!("127.0.0.{end}")));
        assert!(cluster.addresses(2, 65534).is_err());
    }
}
