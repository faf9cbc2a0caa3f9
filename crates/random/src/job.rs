//! The mode and the placement of a job.

use crate::Feature;
use crate::dice::Dice;
use std::fmt::{self, Display};
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mode {
    Stop,
    RunAhead,
    Restart,
    Continue,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Consistency {
    Entry,
    Release,
}

/// A node to be killed, so long after the program has begun.
#[derive(Clone, Copy, Debug)]
pub struct Kill {
    pub node: usize,
    pub delay: Duration,
}

/// It is displayed as the options of `lockclock run`.
pub struct Job {
    pub mode: Mode,
    pub consistency: Consistency,
    pub threads: usize,
    pub workers_per_node: usize,
    /// Whether `main` is the first of those threads.
    pub main_works: bool,
    pub has_cache: bool,
    pub marks_scratch: bool,
    pub kill: Option<Kill>,
    hosts: usize,
    nodes_per_host: usize,
    /// Options that no program needs to know of.
    others: Vec<String>,
}

impl Job {
    pub fn choose(dice: &mut Dice, is_openmp: bool) -> Self {
        let mut mode = dice.pick(&[Mode::Stop, Mode::Stop, Mode::RunAhead, Mode::Restart, Mode::Continue]);
        if mode == Mode::Continue && is_openmp || mode == Mode::Restart && !dice.allows(Feature::Restart) {
            mode = Mode::Stop;
        }
        let consistency = if dice.below(5) == 0 { Consistency::Entry } else { Consistency::Release };
        let (hosts, nodes_per_host) =
            dice.pick(&[(2, 1), (3, 1), (3, 1), (3, 1), (4, 1), (5, 1), (2, 2), (3, 2)]);
        let workers_per_node = dice.pick(&[1, 1, 2, 2, 2, 3, 4]);
        let places = hosts * nodes_per_host * workers_per_node;
        let threads = if dice.percent(70) { places.min(12) } else { dice.between(2, 10) };

        let mut others = Vec::new();
        if mode == Mode::Restart {
            others.push(format!("--checkpoint-every {}ms", dice.pick(&[20, 100, 300])));
        }
        if matches!(mode, Mode::Restart | Mode::Continue) {
            // The machine may be far too busy for the usual timeout.
            others.push("--failure-timeout 30s".into());
        }
        let is_shrunk = dice.percent(25) && dice.allows(Feature::ShrunkLimits);
        if is_shrunk {
            others.push("--shrunk-limits".into());
        }
        let has_cache = dice.percent(20) && mode != Mode::Restart && dice.allows(Feature::Cache);
        if has_cache {
            // Shrunk limits let a cache go down to one block, and a solver then thrashes for minutes.
            let least = if is_shrunk { "4M" } else { "1M" };
            others.push(format!("--cache {}", dice.pick(&[least, "4M", "32M"])));
        }
        if dice.percent(10) && hosts >= 3 && mode != Mode::Restart {
            others.push("--copies 3".into());
        }
        if dice.percent(12) {
            others.push(format!("--link {}", dice.pick(&["300us", "1ms,100M"])));
        }
        let main_works = !is_openmp && dice.percent(40);
        let marks_scratch = mode == Mode::Continue && dice.percent(60);
        let kill = Kill {
            node: dice.below(hosts * nodes_per_host),
            delay: Duration::from_millis(dice.up_to_one_of(&[100, 400, 1500]) as u64),
        };
        let kills = mode == Mode::Restart && hosts >= 3 && dice.percent(60) && dice.allows(Feature::Kills);
        Self {
            mode,
            consistency,
            threads,
            workers_per_node,
            main_works,
            has_cache,
            marks_scratch,
            kill: kills.then_some(kill),
            hosts,
            nodes_per_host,
            others,
        }
    }
}

impl Display for Job {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "--nodes {} --workers-per-node {}", self.hosts, self.workers_per_node)?;
        if self.nodes_per_host > 1 {
            write!(out, " --nodes-per-host {}", self.nodes_per_host)?;
        }
        if self.main_works {
            out.write_str(" --count-main")?;
        }
        out.write_str(match self.mode {
            Mode::Stop => " --on-failure stop",
            Mode::RunAhead => " --run-ahead",
            Mode::Restart => " --on-failure restart",
            Mode::Continue => " --on-failure continue",
        })?;
        out.write_str(match self.consistency {
            Consistency::Entry => " --consistency entry",
            Consistency::Release => "",
        })?;
        self.others.iter().try_for_each(|option| write!(out, " {option}"))
    }
}
