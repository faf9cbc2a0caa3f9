//! A network of emulated machines that can be cut, made without privilege.
//!
//! Each machine is a network namespace, wired to a router in one more; all belong to one new user namespace. A cut
//! is a rule in the router, so packets vanish on the way and neither end is told. Each namespace is kept open by a
//! process that ends with ours.

use std::ffi::OsStr;
use std::io::{self, ErrorKind, Read};
use std::net::Ipv4Addr;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::process::{Child, Command, Stdio};
use std::rc::Rc;

/// Makes the command for a program. Tests use it to drop privilege.
pub type Starter = Rc<dyn Fn(&OsStr) -> Command>;

/// The most machines that can be told apart by one byte of their address.
pub const MOST_MACHINES: usize = 250;

/// Where emulated machines live.
pub struct Network {
    starter: Starter,
    addresses: Vec<Ipv4Addr>,
    namespaces: Option<Namespaces>,
    /// Keeps other networks off these loopback addresses.
    _claim: Option<UnixDatagram>,
}

struct Namespaces {
    router: Anchor,
    machines: Vec<Anchor>,
}

impl Network {
    /// Machines on loopback addresses, which cannot be cut off.
    pub fn loopback(machines: usize, starter: Starter) -> Self {
        let ([a, b], claim) = claim_subnet();
        let addresses = (1..=machines).map(|machine| Ipv4Addr::new(127, a, b, machine as u8)).collect();
        Self { starter, addresses, namespaces: None, _claim: Some(claim) }
    }

    /// Machines in namespaces. Fails if the kernel forbids them, or `unshare`, `nsenter` or `ip` is missing.
    pub fn isolated(machines: usize, starter: Starter) -> io::Result<Self> {
        let router = Anchor::start(starter("unshare".as_ref()).args(["--user", "--map-root-user", "--net"]))?;
        router.shell(&starter, "echo 1 > /proc/sys/net/ipv4/ip_forward")?;
        let mut anchors = Vec::new();
        for machine in 0..machines {
            let anchor = Anchor::start(router.enter(&starter, "unshare".as_ref()).arg("--net"))?;
            let (link, subnet, pid) = (format!("m{machine}"), format!("198.18.{machine}"), anchor.0.id());
            let plug = format!("ip link add {link} type veth peer name eth0 netns {pid}");
            let up = |link: &str, host: u8| {
                format!("ip addr add {subnet}.{host}/24 dev {link}; ip link set {link} up")
            };
            router.shell(&starter, &format!("{plug}; {}", up(&link, 1)))?;
            let route = format!("ip route add default via {subnet}.1");
            anchor.shell(&starter, &format!("ip link set lo up; {}; {route}", up("eth0", 2)))?;
            anchors.push(anchor);
        }
        let addresses = (0..machines).map(|machine| Ipv4Addr::new(198, 18, machine as u8, 2)).collect();
        Ok(Self {
            starter,
            addresses,
            namespaces: Some(Namespaces { router, machines: anchors }),
            _claim: None,
        })
    }

    /// The machines' addresses.
    pub fn addresses(&self) -> &[Ipv4Addr] {
        &self.addresses
    }

    /// Whether [`Self::cut`] can work.
    pub fn can_cut(&self) -> bool {
        self.namespaces.is_some()
    }

    /// The command that runs `program` on a machine.
    pub fn command(&self, machine: usize, program: &OsStr) -> Command {
        match &self.namespaces {
            Some(namespaces) => namespaces.machines[machine].enter(&self.starter, program),
            None => (self.starter)(program),
        }
    }

    /// Loses all packets from the first machine of each pair to the second, until [`Self::heal`].
    pub fn cut(&self, pairs: impl IntoIterator<Item = (usize, usize)>) -> io::Result<()> {
        let rule = |(from, to): (usize, usize)| {
            format!("rule add pref 100 from {} to {} blackhole\n", self.addresses[from], self.addresses[to])
        };
        self.in_router(&format!("ip -batch - <<END\n{}END", String::from_iter(pairs.into_iter().map(rule))))
    }

    /// Gives all links jumbo frames, with which each new connection starts in a burst.
    pub fn use_jumbo_frames(&self) -> io::Result<()> {
        (0..self.addresses.len())
            .try_for_each(|machine| self.at_both_ends(machine, |link| format!("ip link set {link} mtu 9000")))
    }

    /// Limits a machine to so many megabits a second each way, behind queues that hold seconds of that.
    pub fn narrow(&self, machine: usize, megabits: u32) -> io::Result<()> {
        self.at_both_ends(machine, |link| {
            format!("tc qdisc add dev {link} root tbf rate {megabits}mbit burst 128k latency 4s")
        })
    }

    /// Ends all cuts.
    pub fn heal(&self) -> io::Result<()> {
        self.in_router("ip rule flush pref 100")
    }

    /// Runs a script for a machine's link, in the router and on the machine.
    fn at_both_ends(&self, machine: usize, script: impl Fn(&str) -> String) -> io::Result<()> {
        self.in_router(&script(&format!("m{machine}")))?;
        let namespaces = self.namespaces.as_ref().expect("there is a router");
        namespaces.machines[machine].shell(&self.starter, &script("eth0"))
    }

    fn in_router(&self, script: &str) -> io::Result<()> {
        let namespaces = self.namespaces.as_ref().ok_or(io::ErrorKind::Unsupported)?;
        namespaces.router.shell(&self.starter, script)
    }
}

/// Draws the middle bytes of a loopback subnet until it finds one that no other network has, in any process.
/// The claim is a name among the abstract sockets, which the kernel frees however its owner ends.
fn claim_subnet() -> ([u8; 2], UnixDatagram) {
    loop {
        let (a, b) = (fastrand::u8(1..=254), fastrand::u8(..));
        let name = SocketAddr::from_abstract_name(format!("lockclock-subnet-127.{a}.{b}"));
        match name.and_then(|name| UnixDatagram::bind_addr(&name)) {
            Err(error) if error.kind() == ErrorKind::AddrInUse => {}
            claim => return ([a, b], claim.expect("a socket can be made")),
        }
    }
}

/// A process that does nothing but keep its namespaces in being, until its input closes.
struct Anchor(Child);

impl Anchor {
    /// `unshare` is the command that makes the namespaces, still without a program to run in them.
    fn start(unshare: &mut Command) -> io::Result<Self> {
        unshare.args(["sh", "-c", "echo; exec cat"]);
        let mut child =
            unshare.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        if child.stdout.as_mut().expect("it was piped").read(&mut [0])? == 0 {
            return Err(complaint(&child.wait_with_output()?.stderr));
        }
        Ok(Self(child))
    }

    fn enter(&self, starter: &Starter, program: &OsStr) -> Command {
        let mut command = starter("nsenter".as_ref());
        command.args(["--user", "--net", "--preserve-credentials", "--target", &self.0.id().to_string()]);
        command.arg(program);
        command
    }

    fn shell(&self, starter: &Starter, script: &str) -> io::Result<()> {
        let script = format!("PATH=$PATH:/usr/sbin:/sbin; {script}");
        let output = self.enter(starter, "sh".as_ref()).args(["-ec", &script]).output()?;
        if output.status.success() { Ok(()) } else { Err(complaint(&output.stderr)) }
    }
}

impl Drop for Anchor {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn complaint(stderr: &[u8]) -> io::Error {
    io::Error::other(String::from_utf8_lossy(stderr).trim().to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_loopback_networks_that_draw_alike_still_get_different_addresses() {
        let draw = || {
            fastrand::seed(7);
            Network::loopback(4, Rc::new(|program| Command::new(program)))
        };
        let (first, second) = (draw(), draw());
        assert!(first.addresses().iter().all(|address| !second.addresses().contains(address)));
    }
}
