//! `lockclock doctor`: checks machines and the paths between them, or a [`program`], and says what to do about each fault.
//!
//! With `--hosts`, a copy of the command runs on each over ssh. Each examines its machine and listens;
//! then each tries the path to the next, so the cost grows only in step with the cluster.

mod machine;
mod path;
mod program;

use lockclock_launch::cluster::{Cluster, Role};
use lockclock_launch::nodes::relay::GREETING;
use lockclock_launch::nodes::{logins, ssh};
use lockclock_launch::options::{self, Consistency};
use lockclock_launch::setting::FIRST_PORTS;
use lockclock_launch::terminal::FAILED;
use lockclock_launch::threads;
use lockclock_marking::policy::Sharing;
use lockclock_node::control;
use lockclock_node::seal::random;
use serde::{Deserialize, Serialize};
use std::ffi::OsString;
use std::fmt::Display;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::process::Child;
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

/// The options of `doctor`.
#[derive(clap::Args)]
pub struct DoctorOptions {
    /// Check these machines over ssh: a list with commas, or @FILE [default: this machine alone]
    #[arg(long, value_name = "LIST")]
    hosts: Option<String>,
    /// The port to try [default: one of those that jobs choose from]
    #[arg(long, value_name = "P")]
    port: Option<u16>,
    /// Say instead which of this program's files are marked, trusted and unknown
    #[arg(conflicts_with_all = ["hosts", "port"])]
    program: Option<OsString>,
    /// As the program's job will have it
    #[arg(long, value_name = "NAME", requires = "program")]
    trust: Vec<String>,
    /// Likewise
    #[arg(long, value_name = "N", requires = "program")]
    ranks: Option<u32>,
    /// Likewise
    #[arg(long, value_enum, default_value_t = Consistency::Release, requires = "program")]
    consistency: Consistency,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Grade {
    Fine,
    /// Jobs run, but not the largest, or not well.
    Poor,
    /// Threads programs do not run.
    OnlyRanks,
    /// Jobs do not run.
    Fatal,
}

/// The outcome of one check. Unless it is fine, the text gives the remedy.
#[derive(Serialize, Deserialize)]
struct Finding {
    grade: Grade,
    subject: String,
    text: String,
}

impl Finding {
    fn fine(subject: &str, text: impl Display) -> Self {
        Self { grade: Grade::Fine, subject: subject.into(), text: text.to_string() }
    }

    fn poor(subject: &str, text: impl Display) -> Self {
        Self { grade: Grade::Poor, ..Self::fine(subject, text) }
    }

    fn for_ranks(subject: &str, text: impl Display) -> Self {
        Self { grade: Grade::OnlyRanks, ..Self::fine(subject, text) }
    }

    fn fatal(subject: &str, text: impl Display) -> Self {
        Self { grade: Grade::Fatal, ..Self::fine(subject, text) }
    }
}

/// What the copy on a machine is asked. Each is answered by a list of findings.
#[derive(Serialize, Deserialize)]
enum Task {
    Machine { address: SocketAddr, mark: path::Mark },
    Path { from: SocketAddr, to: SocketAddr, name: String, mark: path::Mark },
}

impl Task {
    fn perform(self) -> Vec<Finding> {
        match self {
            Self::Machine { address, mark } => {
                let port = match path::listen(address, mark) {
                    Ok(()) => Finding::fine("port", format!("{} is free", address.port())),
                    Err(error) => Finding::fatal(
                        "port",
                        format!(
                            "cannot listen at {address}, or on the next port: {error}; choose another --port"
                        ),
                    ),
                };
                machine::examine().into_iter().chain([port]).collect()
            }
            Self::Path { from, to, name, mark } => path::examine(from, to, &name, mark),
        }
    }
}

/// Performs the tasks that come on standard input.
pub fn serve() -> anyhow::Result<u8> {
    for (index, task) in control::messages::<Task>(io::stdin()).enumerate() {
        if index == 0 {
            io::stdout().write_all(GREETING.as_bytes())?;
        }
        control::send(io::stdout(), &task.perform())?;
    }
    Ok(0)
}

/// One machine under examination.
struct Examined {
    name: String,
    address: SocketAddr,
    ssh: Child,
    answers: Receiver<Vec<Finding>>,
    findings: Vec<Finding>,
}

impl Examined {
    fn admit(machine: u16, name: &str, address: SocketAddr) -> anyhow::Result<Self> {
        let login = logins::begin(machine, name);
        let mut ssh = ssh::start(name, "examine", ssh::patience(Duration::ZERO))?;
        let stdout = ssh.stdout.take().expect("it is a pipe");
        let (sender, answers) = mpsc::channel();
        threads::spawn(move || {
            let mut said = ssh::messages(stdout);
            drop(login);
            said.try_for_each(|findings| sender.send(findings)).is_ok()
        });
        Ok(Self { name: name.into(), address, ssh, answers, findings: Vec::new() })
    }

    fn assign(&mut self, task: &Task) {
        let _ = control::send(self.ssh.stdin.as_ref().expect("it is a pipe"), task);
    }

    fn await_answer(&mut self, deadline: Instant) {
        let answer = self.answers.recv_timeout(deadline.saturating_duration_since(Instant::now()));
        self.findings.extend(answer.unwrap_or_else(|_| {
            let _ = self.ssh.kill();
            let complaints = self.ssh.stderr.take().and_then(|stderr| io::read_to_string(stderr).ok());
            vec![Finding::fatal("ssh", ssh::explain(&self.name, &complaints.unwrap_or_default()))]
        }));
    }

    fn listens(&self) -> bool {
        self.findings.iter().any(|finding| finding.subject == "port" && finding.grade == Grade::Fine)
    }
}

impl DoctorOptions {
    pub fn examine(&self) -> anyhow::Result<u8> {
        if let Some(program) = &self.program {
            let threads = Sharing::Everything { mutexes_publish: self.consistency == Consistency::Release };
            let sharing = self.ranks.map_or(threads, |_| Sharing::Regions);
            return program::examine(program, &options::policy(false, &self.trust), sharing);
        }
        let (mark, dice) = (random(), u16::from_le_bytes(random()));
        let port = self.port.unwrap_or(FIRST_PORTS.start + dice % FIRST_PORTS.len() as u16);
        let Some(list) = &self.hosts else {
            let findings = Task::Machine { address: ([127, 0, 0, 1], port).into(), mark }.perform();
            return Ok(conclude(&[("this machine".into(), findings)]));
        };
        let cluster = Cluster::of_hosts(list, Role::Head)?;
        logins::expect(&Vec::from_iter(cluster.hosts.iter().map(|it| &*it.name)));
        let places = (0..).zip(&cluster.hosts).zip(cluster.addresses(1, port)?);
        let mut patients = places
            .map(|((machine, host), address)| Examined::admit(machine, &host.name, address))
            .collect::<Result<Vec<_>, _>>()?;
        patients
            .iter_mut()
            .for_each(|patient| patient.assign(&Task::Machine { address: patient.address, mark }));
        let deadline = Instant::now() + ssh::PATIENCE * 2;
        patients.iter_mut().for_each(|patient| patient.await_answer(deadline));

        let mut ring: Vec<_> = patients.iter_mut().filter(|patient| patient.listens()).collect();
        for index in 0..ring.len() {
            let next = &ring[(index + 1) % ring.len()];
            let task =
                Task::Path { from: ring[index].address, to: next.address, name: next.name.clone(), mark };
            ring[index].assign(&task);
        }
        let deadline = Instant::now() + ssh::PATIENCE * 2;
        ring.into_iter().for_each(|patient| patient.await_answer(deadline));
        Ok(conclude(
            &patients.into_iter().map(|patient| (patient.name, patient.findings)).collect::<Vec<_>>(),
        ))
    }
}

/// Prints all findings of the first machine and the faults of the others, and gives the exit status.
fn conclude(machines: &[(String, Vec<Finding>)]) -> u8 {
    let mut text = String::new();
    for (index, (name, findings)) in machines.iter().enumerate() {
        let shown: Vec<_> =
            findings.iter().filter(|finding| index == 0 || finding.grade != Grade::Fine).collect();
        text += &format!("{name}{}\n", if shown.is_empty() { ": all is well" } else { "" });
        for Finding { grade, subject, text: said } in shown {
            let grade = ["ok", "note", "FAULT", "FAULT"][*grade as usize];
            text += &format!("  {grade:6}{subject}: {said}\n");
        }
    }
    let worst = machines.iter().flat_map(|(_, findings)| findings).map(|finding| finding.grade).max();
    let (conclusion, status) = match worst {
        Some(Grade::Fatal) => ("Jobs will not run until the faults are mended.\n", FAILED),
        Some(Grade::OnlyRanks) => (
            "No threads program will run until the faults are mended, though ranks that do not restart may.\n",
            FAILED,
        ),
        _ => ("Jobs will run.\n", 0),
    };
    lockclock_launch::terminal::print(&(text + conclusion));
    status
}
