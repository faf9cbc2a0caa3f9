//! All that is settled about a job before any process is started.

use super::cluster::{Cluster, Host, Role};
use super::ends::Ends;
use super::ports::Claim;
use super::replacements::Replacements;
use crate::options::{OnFailure, Resume, RunOptions};
use crate::terminal::BadOption;
use anyhow::{Context, anyhow, ensure};
use lockclock_marking::policy::Policy;
use lockclock_node::emulation::EmulatedNetwork;
use lockclock_node::plan::{Data, Plan};
use lockclock_node::program::Earlier;
use lockclock_node::seal::{JobKey, fingerprint, random};
use lockclock_node::standing::Standing;
use lockclock_protocol::job::{Job, Mode};
use lockclock_protocol::race::OnRace;
use lockclock_protocol::restart::Incarnation;
use lockclock_protocol::{Slot, WorkerId};
use serde::{Deserialize, Serialize};
use std::ffi::OsString;
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

/// What the user has asked of checkpoints.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Checkpoints {
    /// The time between them, unless that is to follow from their cost.
    pub every: Option<Duration>,
    /// Whether a program that the job has run may be run again.
    pub reruns_children: bool,
    /// Whether to resume from before a signal, and from which byte of the output.
    pub wants_earlier: bool,
    pub print_from: Option<u64>,
    /// As in [`RunOptions::is_best_effort`].
    pub is_best_effort: bool,
    /// As in [`RunOptions::patience`], or else the failure timeout.
    pub patience: Duration,
}

/// The ports that a job starts from when none is given: above well-known services, below the kernel's own.
pub const FIRST_PORTS: Range<u16> = 10_240..16_000;

/// A job's name, machines, settings and secret.
#[derive(Clone, Serialize, Deserialize)]
pub struct Setting {
    pub name: String,
    pub cluster: Cluster,
    pub replacements: Replacements,
    #[serde(with = "lockclock_protocol::job::with_racks")]
    pub job: Job,
    pub program: Vec<OsString>,
    pub policy: Policy,
    races: OnRace,
    pub allow_deadlock: bool,
    /// Whether the first machine must always know all nodes' figures, since it is to show them even if it is interrupted.
    pub is_watched: bool,
    /// With `--on-failure restart`.
    pub checkpoints: Option<Checkpoints>,
    pub tags_output: bool,
    /// Whether a signal can reach one machine's processes and not the command that the user has given.
    pub is_remote: bool,
    /// In a job that restarts: where the command's own streams lead.
    pub ends: Ends,
    pub standing: Standing,
    /// What workers get, if not this process's own.
    pub environment: Option<Vec<(OsString, OsString)>>,
    /// In a job that restarts: which incarnation this is, and where its nodes listen.
    incarnation: Option<(u32, Vec<SocketAddr>)>,
    earlier: Earlier,
    /// As in [`Plan::is_undersized`].
    #[serde(skip)]
    pub is_undersized: bool,
    fill_cores: bool,
    key: JobKey,
    /// Tells this job from any other with the same key file, where one command starts all its machines.
    salt: [u8; 16],
    /// In a Slurm step: how many jobs of this name it has had before.
    turn: usize,
    port: Option<u16>,
    mtu: Option<usize>,
    link: Option<EmulatedNetwork>,
    bind: Option<bool>,
    busy_nodes: bool,
    random_addresses: bool,
    keep_free: Option<u64>,
    checkpoint_copies: u8,
    trace: bool,
    profile: bool,
    pub data: Option<Data>,
}

impl Setting {
    /// A variable of the environment in which the user gave the command.
    pub fn variable(&self, name: &str) -> Option<OsString> {
        match &self.environment {
            Some(environment) => environment.iter().rfind(|it| it.0 == name).map(|it| it.1.clone()),
            None => std::env::var_os(name),
        }
    }

    /// The job's name, which is by default the program's.
    pub fn name_of(options: &RunOptions, program: &[OsString]) -> anyhow::Result<String> {
        let file = Path::new(&program[0]).file_name().context("the program's name is empty")?;
        Ok(options.name.clone().unwrap_or_else(|| file.to_string_lossy().into_owned()))
    }

    pub fn new(options: &RunOptions, cluster: Cluster, program: &[OsString]) -> anyhow::Result<Self> {
        let job = options.job(cluster.hosts.len()).map_err(BadOption)?;
        let job = Job { racks: cluster.racks(options.racks).map_err(BadOption)?, ..job };
        let key = match (&options.key_file, &cluster.role) {
            (Some(path), _) => JobKey::from_contents(&super::key::read(path)?),
            (None, Role::Task(step)) => step.key()?,
            (None, _) => JobKey::fresh(),
        };
        let name = Self::name_of(options, program)?;
        let (port, mtu) = (options.port, options.mtu.map(usize::from));
        let path = options.data.as_ref().map(std::path::absolute).transpose().context("bad --data")?;
        let data = path.map(|path| Data {
            path,
            resume: options.resume.is_some(),
            may_be_new: options.resume == Some(Resume::IfAny),
            repair: options.repair,
        });
        ensure!(
            options.link.is_none() || cluster.role == Role::Emulating,
            BadOption(anyhow!(
                "--link is for emulated machines, and these have a network of their own; use it with --nodes"
            ))
        );
        ensure!(
            !options.random_addresses || options.on_failure() != OnFailure::Restart,
            BadOption(anyhow!(
                "--random-addresses cannot go with --on-failure restart, which brings workers back at their old addresses"
            ))
        );
        let copies = job.copies;
        let link = options.link.map(|speed| EmulatedNetwork::create(speed, job.machines));
        Ok(Self {
            name,
            checkpoints: (options.on_failure() == OnFailure::Restart).then_some(Checkpoints {
                every: options.checkpoint_every,
                reruns_children: options.rerun_children,
                wants_earlier: options.resume == Some(Resume::BeforeSignal),
                print_from: options.print_from,
                is_best_effort: options.is_best_effort(),
                patience: options.patience().unwrap_or(job.failure_timeout),
            }),
            tags_output: options.tag_output,
            is_remote: matches!(cluster.role, Role::Head | Role::Task(_)),
            ends: Ends::default(),
            standing: Standing::default(),
            environment: None,
            incarnation: None,
            earlier: Earlier::default(),
            is_undersized: false,
            fill_cores: options.workers_per_node.is_none() && !cluster.is_emulated(),
            salt: if cluster.own_machine().is_none() { random() } else { [0; 16] },
            cluster,
            replacements: Replacements::default(),
            job,
            program: program.into(),
            policy: crate::options::policy(options.strict, &options.trust),
            races: options.on_race(),
            allow_deadlock: options.allow_deadlock,
            is_watched: options.wants_summary() || options.profile,
            key,
            turn: 0,
            port,
            mtu,
            link: link.transpose().context("cannot set up --link")?,
            bind: options.bind,
            busy_nodes: options.busy_nodes,
            random_addresses: options.random_addresses,
            keep_free: options.keep_free,
            checkpoint_copies: if options.on_failure() == OnFailure::Restart { copies } else { 0 },
            trace: options.trace.is_some(),
            profile: options.profile,
            data,
        })
    }

    /// Whether the job restarts only for as long as that holds nothing up.
    pub fn is_best_effort(&self) -> bool {
        self.checkpoints.is_some_and(|it| it.is_best_effort)
    }

    /// The longest that a machine may be silent and stay in the job.
    pub fn patience(&self) -> Duration {
        self.checkpoints.map_or(self.job.failure_timeout, |it| it.patience)
    }

    /// Tells it from other jobs, where one command starts all its machines.
    pub fn id(&self) -> u128 {
        u128::from_le_bytes(self.salt)
    }

    /// Whether each machine has a launcher of its own.
    pub fn is_apart(&self) -> bool {
        self.cluster.own_machine().is_some()
    }

    /// Whether output counts as shown only once its file is synced. The job, or its checkpoint, may outlive the machine that writes it.
    pub fn syncs_output(&self) -> bool {
        self.data.is_some() || self.cluster.role != Role::Emulating
    }

    /// Whether another call of [`Self::plan`] gives other ports.
    pub fn can_change_ports(&self) -> bool {
        self.port.is_none() && !self.is_apart()
    }

    /// The plan for the nodes. Launchers that are apart reach the same one without a word between them.
    pub fn plan(&self) -> anyhow::Result<Plan> {
        let names: Vec<_> = self.cluster.hosts.iter().map(|host| &host.network_name).collect();
        let step = if let Role::Task(step) = &self.cluster.role { step.id.as_str() } else { "" };
        // Not the addresses, since a machine may resolve its own name otherwise than the others do.
        let incarnation = self.incarnation.as_ref().map(|(number, _)| number);
        let description = format!("{:?}", (&self.name, step, names, self.port, incarnation));
        // The key, the build and the job's options do not choose the port, so that a mistake in them can be reported.
        let dice = if self.is_apart() { fingerprint(description.as_bytes()) } else { random() };
        // Jobs that follow each other take two sets of ports in turn.
        let shift = self.turn % 2 * FIRST_PORTS.len() / 2;
        let offset =
            ((usize::from(u16::from_le_bytes([dice[0], dice[1]])) + shift) % FIRST_PORTS.len()) as u16;
        let port = self.port.unwrap_or(FIRST_PORTS.start + offset);
        let options = (
            &self.job,
            self.fill_cores,
            self.data.is_some(),
            &self.program[1..],
            self.salt,
            self.turn,
            self.is_best_effort(),
        );
        Ok(Plan {
            job: self.job.clone(),
            policy: self.policy.clone(),
            races: self.races,
            fill_cores: self.fill_cores,
            key: self.key.clone(),
            identity: fingerprint(
                format!("{description} {options:?} {:?}", (&self.policy, self.races)).as_bytes(),
            ),
            addresses: match &self.incarnation {
                Some((_, addresses)) => addresses.clone(),
                None => self.cluster.addresses(self.job.nodes_per_host, port)?,
            },
            standing: if incarnation.is_none() { self.standing } else { Standing::default() },
            mtu: self.mtu,
            link: self.link.clone(),
            bind: self.bind,
            feigns_load: self.busy_nodes,
            random_addresses: self.random_addresses,
            keep_free: self.keep_free,
            checkpoint_copies: self.checkpoint_copies,
            is_best_effort: self.is_best_effort(),
            apart: self.is_apart(),
            trace: self.trace,
            profile: self.profile,
            data: self.data.clone(),
            earlier: self.earlier.clone(),
            is_undersized: self.is_undersized,
        })
    }

    /// A plan whose ports no other job has claimed, if there is a choice, and the claim to them.
    pub fn claimed_plan(&self) -> anyhow::Result<(Plan, Claim)> {
        for _ in FIRST_PORTS.take_while(|_| self.can_change_ports()) {
            let plan = self.plan()?;
            if let Some(claim) = Claim::of(&plan.addresses) {
                return Ok((plan, claim));
            }
        }
        Ok((self.plan()?, Claim::default()))
    }

    /// Settles the ports of a job that restarts, which must keep the claim to them. They are free at each of its
    /// addresses that is this machine's.
    pub fn fix_port(&mut self) -> anyhow::Result<Claim> {
        let (may_change, given) = (self.can_change_ports(), self.port);
        let is_taken = |&address: &SocketAddr| {
            TcpListener::bind(address)
                .and(UdpSocket::bind(address))
                .is_err_and(|error| error.kind() == std::io::ErrorKind::AddrInUse)
        };
        // Anyone can claim all ports, which must not keep a job from starting.
        for needs_claim in [true, false] {
            for _ in FIRST_PORTS {
                self.port = given;
                self.port = Some(self.plan()?.addresses[0].port());
                if !may_change {
                    return Ok(Claim::default());
                }
                let addresses = self.all_addresses()?;
                let claim = Claim::of(&addresses);
                if (claim.is_some() || !needs_claim) && !addresses.iter().any(is_taken) {
                    return Ok(claim.unwrap_or_default());
                }
            }
        }
        Ok(Claim::default())
    }

    /// Machine by machine, the addresses of the nodes and then of the warden.
    fn all_addresses(&self) -> anyhow::Result<Vec<SocketAddr>> {
        let each = self.job.nodes_per_host + 1;
        let first =
            self.cluster.addresses(each, self.port.expect("it has been fixed"))?.into_iter().enumerate();
        Ok(first
            .map(|(index, it)| self.replacements.redirect((index / usize::from(each)) as u16, it))
            .collect())
    }

    /// Where each machine's warden listens.
    pub fn wardens_addresses(&self) -> anyhow::Result<Vec<SocketAddr>> {
        let nodes = usize::from(self.job.nodes_per_host);
        Ok(self.all_addresses()?.into_iter().skip(nodes).step_by(nodes + 1).collect())
    }

    #[must_use]
    pub fn with_turn(self, turn: usize) -> Self {
        Self { turn, ..self }
    }

    /// Where the other machines of the step's last job of this name listen, if that was like this one. There is no such
    /// place with `--port`, since this job would be found there too.
    pub fn predecessors_addresses(&self) -> anyhow::Result<Vec<SocketAddr>> {
        let Some(turn) = self.turn.checked_sub(1).filter(|_| self.port.is_none()) else {
            return Ok(Vec::new());
        };
        self.clone().with_turn(turn).others_addresses()
    }

    /// Where each other machine listens for as long as it is in the job.
    pub fn others_addresses(&self) -> anyhow::Result<Vec<SocketAddr>> {
        let addresses = if self.checkpoints.is_some() {
            let mut fixed = self.clone();
            fixed.fix_port()?;
            fixed.wardens_addresses()?
        } else {
            self.plan()?.addresses.into_iter().step_by(self.job.nodes_per_host.into()).collect()
        };
        let others = (0..).zip(addresses).filter(|&(machine, _)| Some(machine) != self.cluster.own_machine());
        Ok(others.map(|(_, address)| address).collect())
    }

    #[must_use]
    pub fn with_environment(self, environment: Vec<(OsString, OsString)>) -> Self {
        Self { environment: Some(environment), ..self }
    }

    #[must_use]
    pub fn with_earlier(self, earlier: Earlier) -> Self {
        Self { earlier, ..self }
    }

    /// The ordinary job that is one incarnation, for the member in this place. Any failure ends that, so its saved
    /// writes need no second copy.
    pub fn for_incarnation(&self, incarnation: &Incarnation, place: usize) -> anyhow::Result<Self> {
        let (all, nodes) = (self.all_addresses()?, usize::from(self.job.nodes_per_host));
        let machines = || incarnation.members.iter().map(|member| usize::from(member.machine));
        let addresses =
            machines().flat_map(|machine| &all[machine * (nodes + 1)..][..nodes]).copied().collect();
        let hosts = machines().map(|machine| self.machine(machine as u16).clone()).collect();
        Ok(Self {
            cluster: Cluster { hosts, role: Role::Member(place as u16) },
            replacements: Replacements::default(),
            job: Job { failure_timeout: self.patience(), ..incarnation.job(&self.job) },
            incarnation: Some((incarnation.number, addresses)),
            data: None,
            ..self.clone()
        })
    }

    /// The host that has this place in the list now.
    pub fn machine(&self, machine: u16) -> &Host {
        self.replacements.get(machine).unwrap_or(&self.cluster.hosts[usize::from(machine)])
    }

    /// The number of that host's rack. One that has come without a rack's name is taken to stand where its place was.
    pub fn rack_of(&self, machine: u16) -> u16 {
        let (hosts, rack) = (&self.cluster.hosts, &self.machine(machine).rack);
        let of_place = |place| self.job.racks.of(lockclock_protocol::Machine(place));
        if rack.is_none() || hosts[0].rack.is_none() || !self.job.racks.are_known() {
            return of_place(machine);
        }
        // Each machine must find the same number for a rack that the job began without. If two share one, they count as one rack.
        let unknown = || {
            0x8000
                | rack
                    .iter()
                    .flat_map(|it| it.bytes())
                    .fold(0, |sum: u16, it| sum.wrapping_mul(31) ^ u16::from(it))
        };
        hosts.iter().position(|it| it.rack == *rack).map_or_else(unknown, |place| of_place(place as u16))
    }

    /// The place of the host that has this name or address.
    pub fn machine_named(&self, name: &str) -> Result<u16, String> {
        let is_it =
            |host: &Host| host.name == name || host.network_name == name || name.parse() == Ok(host.ip);
        (0..self.job.machines)
            .find(|&it| is_it(self.machine(it)))
            .ok_or_else(|| "the job has no such machine".into())
    }

    /// The slots of one machine.
    pub fn slots_of(&self, machine: u16) -> Range<u16> {
        machine * self.job.nodes_per_host..(machine + 1) * self.job.nodes_per_host
    }

    /// The slots whose nodes this launcher starts.
    pub fn own_slots(&self) -> Range<u16> {
        self.cluster.own_machine().map_or(0..self.job.slots(), |machine| self.slots_of(machine))
    }

    /// The name of a slot's machine.
    pub fn host(&self, slot: Slot) -> &str {
        &self.cluster.hosts[usize::from(self.job.machine_of(slot).0)].name
    }

    /// How messages name a node.
    pub fn node(&self, slot: Slot) -> String {
        format!("node {} on {}", slot.0, self.host(slot))
    }

    /// How messages name a worker.
    pub fn worker(&self, WorkerId(id): WorkerId) -> String {
        match self.job.mode {
            Mode::Ranks(_) => format!("rank {id}"),
            Mode::Threads if id == 0 => "main".into(),
            Mode::Threads => format!("thread {id}"),
        }
    }
}
