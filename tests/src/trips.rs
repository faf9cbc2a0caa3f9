//! Counts the round trips that OpenMP's constructs take one after another.
//!
//! The programs are in `tests/programs/openmp/trips`. They call `lockclock_hops`, which gives the length of a chain of messages that
//! have caused each other. No time enters it. Load can only change which chain is the last to end, so a bound is asked of a construct's
//! best round.
//!
//! ```no_run
//! let program = lockclock_tests::Constructs::new("teams.c", &[]);
//! program.take_at_most(&[("empty_region", 1), ("ten_barriers", 6)]);
//! ```

use crate::{Running, Sandbox};
use std::collections::BTreeMap;
use std::path::PathBuf;

/// The hops of a round trip.
const HOPS: u32 = 2;
/// How many more trips a construct may take on four times as many nodes.
const GROWTH: u32 = 2;
/// The regime of `restart`, without its checkpoints.
const OPTIONS: &str = "--run-ahead --report report.json";
/// A link's delay makes threads meet at whatever they take turns at. It must exceed their waits for a core, which grow with the nodes.
const DELAY: &str = "4ms";
const DELAY_FOR_64: &str = "20ms";

/// A program whose constructs can be counted.
pub struct Constructs {
    /// Where it runs.
    pub sandbox: Sandbox,
    program: PathBuf,
}

/// What one job has counted.
#[derive(Debug)]
pub struct Counts {
    /// The hops of each round of each construct.
    pub hops: BTreeMap<String, Vec<u32>>,
    /// The job's report. Its counter `hops_to_end` is of the ending.
    pub report: serde_json::Value,
}

impl Counts {
    /// The trips of a construct's best round.
    pub fn least(&self, construct: &str) -> u32 {
        self.hops[construct].iter().min().expect("it has rounds").div_ceil(HOPS)
    }

    /// And of its worst.
    pub fn most(&self, construct: &str) -> u32 {
        self.hops[construct].iter().max().expect("it has rounds").div_ceil(HOPS)
    }
}

impl Constructs {
    /// Compiles a file of that folder, marked.
    pub fn new(source: &str, flags: &[&str]) -> Self {
        Self::built(Sandbox::compile_marked, source, flags)
    }

    /// The same with clang.
    pub fn by_clang(source: &str, flags: &[&str]) -> Self {
        Self::built(Sandbox::compile_by_clang, source, flags)
    }

    fn built(compile: fn(&Sandbox, &str, &[&str]) -> PathBuf, source: &str, flags: &[&str]) -> Self {
        let sandbox = Sandbox::new();
        let source = format!("tests/programs/openmp/trips/{source}");
        let program = compile(&sandbox, &source, &[&["-fopenmp"], flags].concat());
        Self { sandbox, program }
    }

    /// Runs these constructs with so many threads on each of so many nodes.
    pub fn count(&self, nodes: u32, threads: u32, constructs: &[&str]) -> Counts {
        self.count_with(DELAY, nodes, threads, constructs)
    }

    fn count_with(&self, delay: &str, nodes: u32, threads: u32, constructs: &[&str]) -> Counts {
        let run = format!("run --nodes {nodes} --workers-per-node {threads} --link {delay} {OPTIONS} --");
        let mut command = self.sandbox.lockclock(&run);
        command.arg(&self.program).args(constructs);
        command.env("OMP_NUM_THREADS", (nodes * threads).to_string()).env("OMP_STACKSIZE", "16M");
        let row = |line: &str| {
            let (name, hops) = line.split_once(' ').unwrap();
            (name.to_owned(), hops.split(' ').map(|it| it.parse().unwrap()).collect())
        };
        let hops = Running::start(&mut command).finish().success().lines().map(row).collect();
        let report =
            serde_json::from_slice(&std::fs::read(self.sandbox.path("report.json")).unwrap()).unwrap();
        Counts { hops, report }
    }

    /// Asserts that each construct takes at most two trips more on 64 nodes than on 16.
    #[track_caller]
    pub fn scale_to_64(&self, constructs: &[&str]) {
        let [few, many] = [16, 64].map(|nodes| self.count_with(DELAY_FOR_64, nodes, 1, constructs));
        for &construct in constructs {
            assert!(
                many.least(construct) <= few.most(construct) + GROWTH,
                "the hops of {construct} were {:?} on 16 nodes and {:?} on 64",
                few.hops[construct],
                many.hops[construct]
            );
        }
    }

    /// Asserts that each construct takes at most so many trips on 16 nodes, and at most two more than on 4.
    #[track_caller]
    pub fn take_at_most(&self, targets: &[(&str, u32)]) {
        let constructs: Vec<_> = targets.iter().map(|&(construct, _)| construct).collect();
        let [few, many] = [4, 16].map(|nodes| self.count(nodes, 1, &constructs));
        for &(construct, target) in targets {
            assert!(
                many.least(construct) <= target.min(few.most(construct) + GROWTH),
                "{construct} may take {target} trips, but its hops were {:?} on 4 nodes and {:?} on 16",
                few.hops[construct],
                many.hops[construct]
            );
        }
    }
}
