//! Solvers on a 3-D grid, as C source: a stencil, and in each step some of the loops that seismic codes have besides.
//!
//! A loop is free of races because iteration `i` writes only slice `i`, and reads other slices only of other arrays.
//! `grid.c` checks every read, and `source.rs` decides who runs which iteration.

mod source;
mod tails;

use crate::Feature;
use crate::dice::Dice;
use crate::job::Job;

const Z: usize = 0;
const Y: usize = 1;
const X: usize = 2;
const ARRAYS: usize = 5;

/// The roles of arrays. The first two or three take turns.
const NEXT: usize = 0;
const NOW: usize = 1;
const SPEED: usize = 3;
const WORK: usize = 4;

/// Sets of an axis's seven bands.
const ALL: u8 = 0b111_1111;
const INNER: u8 = 0b011_1110;
const WALLS: u8 = 0b100_0001;
const BY_WALLS: u8 = 0b010_0010;
const SPONGE: u8 = WALLS | BY_WALLS;
const THIN: u8 = 0b000_1000;

/// These types are those of `grid.h`.
#[derive(Clone, Copy, Default)]
struct Access {
    role: usize,
    bands: [u8; 3],
    reach: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum Effect {
    Look,
    Store,
    FreeAndCalloc,
    FreeAndMalloc,
}

#[derive(Clone, Copy)]
struct Steps {
    first: usize,
    last: usize,
    every: usize,
}

#[derive(Clone, Copy)]
struct Loop {
    name: &'static str,
    steps: Steps,
    axis: usize,
    drift: usize,
    is_backwards: bool,
    is_serial: bool,
    effect: Effect,
    target: Access,
    sources: [Access; 2],
}

struct Solver {
    cuts: [[usize; 8]; 3],
    cell_bytes: usize,
    rotating: usize,
    steps: usize,
    loops: Vec<Loop>,
}

/// Writes a program that is to be linked with `grid.c`.
pub fn generate(dice: &mut Dice, job: &Job, is_openmp: bool) -> String {
    let mut solver = Solver::choose(dice, job);
    if job.has_cache {
        // A loop over columns goes through its whole array hundreds of times, and would fetch it anew each time.
        solver
            .loops
            .iter_mut()
            .filter(|it| it.axis == X && it.effect == Effect::Store)
            .for_each(|it| it.axis = Y);
    }
    source::write(dice, job, is_openmp, &solver)
}

fn access(role: usize, bands: [u8; 3]) -> Access {
    Access { role, bands, reach: 0 }
}

impl Solver {
    fn choose(dice: &mut Dice, job: &Job) -> Self {
        let planes = dice.between(14, 70);
        let (rows, columns, cell_bytes) = match dice.below(24) {
            0..3 => (dice.between(7, 12), dice.between(7, 30), dice.pick(&[1, 2, 4])),
            3..6 => (16, dice.pick(&[64, 128]), 4),
            6..9 => (dice.between(7, 16), dice.between(300, 700), 4),
            9 if !job.has_cache => (dice.between(40, 80), dice.between(150, 250), 8),
            _ => (dice.between(9, 40), dice.between(20, 90), dice.pick(&[4, 4, 8])),
        };
        let cuts = [planes, rows, columns].map(|size| Self::cut(dice, size));
        let affordable = 24_000_000 / (planes * rows * columns * cell_bytes);
        let steps = dice.pick(&[6, 14, 25, 50]).min(affordable.max(10));
        let mut solver = Self { cuts, cell_bytes, rotating: dice.between(2, 3), steps, loops: Vec::new() };
        solver.fill(dice);
        solver.stencil(dice);
        for _ in 0..dice.pick(&[0, 1, 2, 3, 5, 7]) {
            solver.extra(dice);
        }
        solver
    }

    fn cut(dice: &mut Dice, size: usize) -> [usize; 8] {
        let wall = dice.between(1, ((size - 3) / 4).min(4));
        let thin = dice.between(2 * wall + 1, size - 2 * wall - 2);
        [0, wall, 2 * wall, thin, thin + 1, size - 2 * wall, size - wall, size]
    }

    fn always(&self) -> Steps {
        Steps { first: 0, last: self.steps - 1, every: 1 }
    }

    fn now_and_then(&self, dice: &mut Dice) -> Steps {
        let first = dice.below(self.steps);
        match dice.below(4) {
            0 => Steps { first, last: first, every: 1 },
            1 => Steps { first, last: dice.between(first, self.steps - 1), every: 1 },
            _ => Steps { first: first % 4, every: dice.between(2, 9), ..self.always() },
        }
    }

    /// A parallel loop over planes, in every step.
    fn plain(&self, name: &'static str, target: Option<Access>, sources: &[Access]) -> Loop {
        Loop {
            name,
            steps: self.always(),
            axis: Z,
            drift: 0,
            is_backwards: false,
            is_serial: false,
            effect: if target.is_some() { Effect::Store } else { Effect::Look },
            target: target.unwrap_or_default(),
            sources: [0, 1].map(|nth| sources.get(nth).copied().unwrap_or_default()),
        }
    }

    fn fill(&mut self, dice: &mut Dice) {
        let (chance, is_serial) = (dice.pick(&[0, 50, 100]), dice.percent(60));
        for role in (0..ARRAYS).filter(|_| dice.percent(chance)) {
            let fill = self.plain("fill", Some(access(role, [ALL; 3])), &[]);
            self.loops.push(Loop { steps: Steps { first: 0, last: 0, every: 1 }, is_serial, ..fill });
        }
    }

    fn stencil(&mut self, dice: &mut Dice) {
        let bands = dice.pick(&[[INNER; 3], [INNER, ALL, ALL], [ALL; 3]]);
        let around = Access { reach: dice.between(1, 4), ..access(NOW, [bands[Z], ALL, ALL]) };
        let beside = access(dice.pick(&[NEXT, 2, SPEED]), bands);
        let stencil = self.plain("stencil", Some(access(NEXT, bands)), &[around, beside]);
        self.loops.push(Loop { drift: dice.pick(&[0, 0, 0, 0, 1, 6]), ..stencil });
    }

    fn extra(&mut self, dice: &mut Dice) {
        let role = dice.pick(&[NEXT, NEXT, NEXT, NOW]);
        let update = |name, bands| self.plain(name, Some(access(role, bands)), &[access(role, bands)]);
        let look = |name, bands| self.plain(name, None, &[access(role, bands)]);
        let mut extra = match dice.below(13) {
            0 => Loop { is_serial: true, ..update("source", [THIN; 3]) },
            1 => update("sponge", dice.pick(&[[ALL, SPONGE, ALL], [ALL, ALL, SPONGE], [SPONGE, ALL, ALL]])),
            2 => {
                let (walls, within) = (access(role, [WALLS, ALL, ALL]), access(role, [BY_WALLS, ALL, ALL]));
                Loop { axis: dice.pick(&[Y, Y, X]), ..self.plain("mirror", Some(walls), &[within]) }
            }
            3 => Loop { axis: X, ..look("receivers", [dice.pick(&[THIN, 0b10]), THIN, ALL]) },
            4 | 5 => look("energy", [dice.pick(&[ALL, INNER]), ALL, ALL]),
            6 => {
                let bands = dice.pick(&[[ALL; 3], [ALL, THIN, ALL], [THIN, ALL, ALL]]);
                Loop { is_serial: true, steps: self.now_and_then(dice), ..look("snapshot", bands) }
            }
            7 => update("scale", [dice.pick(&[ALL, INNER, 0b111_1100]), ALL, ALL]),
            8 | 9 if dice.allows(Feature::Free) => return self.renew(dice),
            _ => self.anything(dice),
        };
        if dice.percent(25) {
            extra.steps = self.now_and_then(dice);
        }
        self.loops.push(extra);
    }

    fn anything(&self, dice: &mut Dice) -> Loop {
        let mut any = || {
            let mut bands = || if dice.percent(60) { ALL } else { dice.between(1, ALL.into()) as u8 };
            let bands = [bands(), bands(), bands()];
            access(dice.below(ARRAYS), bands)
        };
        let (target, mut source) = (any(), any());
        if source.role != target.role {
            source.reach = dice.pick(&[0, 1, 3, 11]);
        }
        Loop {
            axis: dice.pick(&[Z, Z, Z, Y, Y, X]),
            drift: dice.pick(&[0, 0, 1, 4]),
            is_backwards: dice.percent(25),
            is_serial: dice.percent(10),
            ..self.plain("anything", Some(target), &[source])
        }
    }

    /// An array is freed, and its new block is then read as zeroes, or filled.
    fn renew(&mut self, dice: &mut Dice) {
        let (steps, whole) = (self.now_and_then(dice), access(dice.pick(&[WORK, WORK, NEXT, NOW]), [ALL; 3]));
        let effect = dice.pick(&[Effect::FreeAndCalloc, Effect::FreeAndCalloc, Effect::FreeAndMalloc]);
        self.loops.push(Loop { steps, effect, is_serial: true, ..self.plain("renew", Some(whole), &[]) });
        let sources: &[_] = if effect == Effect::FreeAndCalloc { &[whole] } else { &[] };
        if sources.is_empty() || dice.percent(70) {
            self.loops.push(Loop {
                steps,
                is_serial: dice.percent(20),
                ..self.plain("refill", Some(whole), sources)
            });
        }
    }

    /// The first slice that a loop touches, and how many it goes through.
    fn extent(&self, it: &Loop) -> (usize, usize) {
        let bands =
            it.sources.iter().fold(it.target.bands[it.axis], |all, source| all | source.bands[it.axis]);
        let cuts = &self.cuts[it.axis];
        let first = cuts[bands.trailing_zeros() as usize];
        (first, cuts[8 - bands.leading_zeros() as usize] - first)
    }
}

impl Loop {
    /// Whether one of two loops writes an array that the other uses.
    fn conflicts_with(&self, other: &Self) -> bool {
        let writes_for = |writer: &Self, user: &Self| {
            let is_used = |access: &Access| access.bands != [0; 3] && access.role == writer.target.role;
            writer.effect != Effect::Look && (is_used(&user.target) || user.sources.iter().any(is_used))
        };
        writes_for(self, other) || writes_for(other, self)
    }
}
