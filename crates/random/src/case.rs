//! What one seed means: a job, a program, and the commands that build and run it.

use crate::dice::Dice;
use crate::job::Job;
use crate::{Feature, Kind, combiners, grid, lives, threads};

pub struct Case {
    pub kind: Kind,
    pub job: Job,
    /// The name and the text of the generated file.
    pub file: (&'static str, String),
    /// The compiler's arguments, if that file is C.
    pub build: Option<String>,
    pub is_clangs: bool,
    pub program: &'static str,
}

impl Case {
    pub fn kind(seed: u64) -> Kind {
        use Kind::*;
        [Threads, Openmp, Threads, Openmp, Threads, Stencil, Lives, Combiners][seed as usize % 8]
    }

    pub fn new(seed: u64, without: &[Feature]) -> Self {
        let dice = &mut Dice::new(seed, without);
        let kind = Self::kind(seed);
        let is_openmp = kind.is_openmp();
        let job = Job::choose(dice, is_openmp);
        if kind == Kind::Threads {
            let file = ("script", threads::generate(dice, &job));
            return Self { kind, job, file, build: None, is_clangs: false, program: "../player script" };
        }
        if kind == Kind::Lives {
            let (file, build) =
                (("choices.h", lives::generate(dice, &job)), "-O2 -pthread -I. -o lives ../lives.c");
            return Self { kind, job, file, build: Some(build.into()), is_clangs: false, program: "./lives" };
        }
        if kind == Kind::Combiners {
            let file = ("sums.c", combiners::generate(dice, &job));
            let level = dice.pick(&["-O1", "-O2", "-O2", "-O3 -march=native", "-Os"]);
            let build = Some(format!("{level} -fopenmp -o sums sums.c"));
            let is_clangs = dice.percent(40) && dice.allows(Feature::Clang);
            return Self { kind, job, file, build, is_clangs, program: "./sums" };
        }
        let file = ("solver.c", grid::generate(dice, &job, is_openmp));
        let level = dice.pick(&["-O0", "-O1", "-O2", "-O2", "-O3", "-Os"]);
        let threading = if is_openmp { "-fopenmp" } else { "-pthread" };
        let build =
            format!("{level} {threading} -I.. -o solver solver.c ../grid.o ../libpattern.so -Wl,-rpath,..");
        Self { kind, job, file, build: Some(build), is_clangs: false, program: "./solver" }
    }
}
