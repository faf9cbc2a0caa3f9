//! A job of puppets, one on each machine, whose every step the test dictates.

use lockclock_tests::{Sandbox, Signal, eventually, signal};
use lockclock_workloads::chaos::{Cluster, Network, Starter};
use std::fs::{self, Permissions};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::rc::Rc;
use std::time::Duration;

/// The failure timeout of most tests: long enough for a loaded machine.
pub const TIMEOUT: Duration = Duration::from_secs(2);
/// The options of a job that outlives failures, with that timeout.
pub const CONTINUE: &str = "--on-failure continue --failure-timeout 2s";
/// How long a puppet may take before that counts as a hang.
pub const HANG: Duration = Duration::from_secs(120);

pub const EBUSY: i64 = 16;
pub const EOWNERDEAD: i64 = 130;

/// One rank of `tests/programs/puppet.c`.
pub struct Puppet {
    line: UnixStream,
    pid: u32,
}

impl Puppet {
    /// Gives an order without waiting for the answer.
    pub fn tell(&self, order: &str) {
        let _ = (&self.line).write_all(format!("{order}\n").as_bytes());
    }

    /// The next answer, or nothing if the puppet dies first.
    #[track_caller]
    pub fn answer(&self) -> Option<i64> {
        self.answer_within(HANG).expect("the puppet hangs")
    }

    /// Whether it neither answers nor dies in this time.
    pub fn is_blocked_for(&self, span: Duration) -> bool {
        self.answer_within(span).is_err()
    }

    fn answer_within(&self, span: Duration) -> Result<Option<i64>, ErrorKind> {
        self.line.set_read_timeout(Some(span)).unwrap();
        let (mut text, mut byte) = (String::new(), [0]);
        loop {
            match (&self.line).read_exact(&mut byte).map_err(|error| error.kind()) {
                Ok(()) if byte == *b"\n" => return Ok(Some(text.parse().unwrap())),
                Ok(()) => text.push(byte[0].into()),
                Err(kind @ ErrorKind::WouldBlock) => return Err(kind),
                Err(_) => return Ok(None),
            }
        }
    }

    /// Gives orders, with commas between them, and returns the one answer that is not zero, if there is one.
    #[track_caller]
    pub fn ask(&self, orders: &str) -> i64 {
        let mut result = 0;
        for order in orders.split(", ") {
            self.tell(order);
            let Some(answer) = self.answer() else { panic!("the puppet died at {order:?}") };
            assert!(result == 0 || answer == 0, "{orders:?} gave both {result} and {answer}");
            result += answer;
        }
        result
    }

    /// Gives orders that must all succeed.
    #[track_caller]
    pub fn does(&self, orders: &str) {
        assert_eq!(self.ask(orders), 0, "{orders}");
    }

    /// Waits until it knows that `rank` is dead.
    pub fn mourns(&self, rank: usize) {
        eventually("the news of a death", || (self.ask(&format!("alive {rank}")) == 0).then_some(()));
    }

    pub fn kill(&self) {
        signal(self.pid, Signal::KILL);
    }
}

/// Has all these puppets obey one order at the same time, and asserts that each answers `expected`.
#[track_caller]
pub fn together<'a>(puppets: impl IntoIterator<Item = &'a Puppet> + Clone, order: &str, expected: i64) {
    puppets.clone().into_iter().for_each(|puppet| puppet.tell(order));
    for puppet in puppets {
        assert_eq!(puppet.answer(), Some(expected), "{order}");
    }
}

/// The machines under the puppets.
pub struct Stage {
    pub cluster: Cluster,
    door: UnixListener,
}

impl Stage {
    /// Starts a job with these options on `N` machines, with rank `i` on machine `i`.
    pub fn new<const N: usize>(options: &str) -> (Self, [Puppet; N]) {
        Self::on(|starter| Network::loopback(N, starter), options)
    }

    /// The same, on a network that can be cut.
    pub fn isolated<const N: usize>(options: &str) -> (Self, [Puppet; N]) {
        Self::on(|starter| Network::isolated(N, starter).expect("this test needs user namespaces"), options)
    }

    fn on<const N: usize>(network: impl Fn(Starter) -> Network, options: &str) -> (Self, [Puppet; N]) {
        let sandbox = Sandbox::new();
        sandbox.compile_ranks("tests/programs/puppet.c");
        let door = UnixListener::bind(sandbox.path("puppets")).unwrap();
        door.set_nonblocking(true).unwrap();
        fs::set_permissions(sandbox.path("puppets"), Permissions::from_mode(0o777)).unwrap();
        let (lockclock, folder) = (sandbox.path("lockclock"), sandbox.path(""));
        let network = Rc::new(network(Rc::new(move |program| sandbox.command(program))));
        let arguments =
            format!("{options} --ranks {N} -- ./puppet").split_whitespace().map(Into::into).collect();
        lockclock_tests::note_fault();
        let mut stage =
            Self { cluster: Cluster::start(network, &lockclock, &folder, arguments, false).unwrap(), door };
        let mut puppets = [(); N].map(|()| stage.greet());
        puppets.sort_by_key(|&(rank, _)| rank);
        stage.await_repair();
        (stage, puppets.map(|(_, puppet)| puppet))
    }

    fn greet(&mut self) -> (i64, Puppet) {
        let (line, _) = eventually("a puppet", || {
            assert!(!self.cluster.running().is_empty(), "the job ended at once");
            self.door.accept().ok()
        });
        let mut puppet = Puppet { line, pid: 0 };
        let rank = puppet.answer().unwrap();
        puppet.pid = puppet.answer().unwrap() as u32;
        (rank, puppet)
    }

    /// Whether some rank has been started a second time.
    pub fn has_newcomer(&self) -> bool {
        self.door.accept().is_ok()
    }

    /// Waits until the dead are dropped, the living are in, and every copy is made.
    pub fn await_repair(&mut self) {
        eventually("repair", || {
            assert!(!self.cluster.running().is_empty(), "the job ended");
            self.cluster.is_repaired().then_some(())
        });
    }

    /// Waits until a machine's command has failed, and gives what it printed.
    pub fn await_failure(&mut self, machine: usize) -> String {
        let status = eventually("the machine to stop", || self.cluster.exit_status(machine));
        assert!(!status.success(), "machine {machine} reported success");
        self.cluster.log(machine)
    }

    /// Cuts every path between these machines and the rest, both ways.
    pub fn cut_off(&self, machines: &[usize]) {
        let network = self.cluster.network();
        let rest = (0..network.addresses().len()).filter(|other| !machines.contains(other));
        network
            .cut(rest.flat_map(|far| machines.iter().flat_map(move |&near| [(near, far), (far, near)])))
            .unwrap();
    }

    pub fn heal(&self) {
        self.cluster.network().heal().unwrap();
    }
}

impl Drop for Stage {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for machine in 0..self.cluster.network().addresses().len() {
                eprintln!("machine {machine} said:\n{}", self.cluster.log(machine));
            }
        }
    }
}
