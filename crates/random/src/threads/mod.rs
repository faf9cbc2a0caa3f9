//! Threads programs: teams that step, and between their steps every other way of handing data on.
//!
//! The author proposes accesses freely, and the script keeps those that the model allows. The protocol changes its
//! ways when a pattern repeats, so each team has habits that it keeps for a while, and incidents break them.

mod incidents;
mod layout;
mod model;
mod script;
mod teams;

use crate::Feature;
use crate::dice::Dice;
use crate::job::{Consistency, Job, Mode};
use incidents::Incident;
use layout::{ARENAS, Layout};
use model::{Field, Passes, Thread};
use script::{Mutex, Replacement, Script, Waiting};

const MAIN: Thread = 0;

/// Mutexes that threads take in whatever order they come.
const CONTENDED: usize = 6;

/// Writes a script for `player.c`.
pub fn generate(dice: &mut Dice, job: &Job) -> String {
    let mutexes = choose_mutexes(dice, job);
    let locks = mutexes.len();
    let layout = Layout::choose(dice, locks + CONTENDED);
    let temper = Temper {
        is_quiet: dice.percent(35),
        incidents: incidents::repertoire(dice),
        roaming: dice.pick(&[0, 30, 90]),
        gathering: dice.pick(&[0, 0, 30, 100]),
        replacing: if dice.allows(Feature::Free) { dice.pick(&[0, 3, 25]) } else { 0 },
        growing: dice.pick(&[0, 3, 3, 30]),
    };
    let script = Script::new(&layout, mutexes, job.mode == Mode::Continue);
    let mut author = Author { dice, job, script, layout, locks, temper, outposts: 0, crew: Vec::new() };
    for _ in 0..author.dice.pick(&[1, 1, 1, 2]) {
        author.generation();
    }
    author.script.finish()
}

fn choose_mutexes(dice: &mut Dice, job: &Job) -> Vec<Mutex> {
    // Under `restart`, changing a file would make the job spend its time on being able to put it back.
    let plain =
        if job.mode != Mode::Restart && dice.percent(50) { Waiting::Prompted } else { Waiting::Polled };
    let (count, signalled) = (dice.pick(&[2, 4, 8, 20]), dice.pick(&[0, 0, 25, 100]));
    let mutex = |_| {
        let waiting = if dice.percent(signalled) { Waiting::Signalled } else { plain };
        let passes = match job.consistency {
            Consistency::Release => Passes::Everything,
            Consistency::Entry => Passes::Nothing,
        };
        Mutex { waiting, passes }
    };
    (0..count).map(mutex).collect()
}

/// What holds for a whole program.
struct Temper {
    /// Teams do nothing but meet and have incidents, so that little traffic comes by to refresh a stale page.
    is_quiet: bool,
    incidents: Vec<Incident>,
    /// The percentage of incidents that take place at an outpost.
    roaming: usize,
    /// The percentage before which the whole crew meets, so that those who take part come to it together.
    gathering: usize,
    /// The percentage of writes that first replace their field's block.
    replacing: usize,
    /// The percentage of new blocks that may be large enough to be discarded when they are freed.
    growing: usize,
}

struct Author<'a> {
    dice: &'a mut Dice,
    job: &'a Job,
    script: Script,
    layout: Layout,
    /// How many mutexes are taken in the script's order.
    locks: usize,
    temper: Temper,
    /// How many outposts have been used.
    outposts: usize,
    /// The threads that work now, in the order in which they were dealt to nodes.
    crew: Vec<Thread>,
}

impl Author<'_> {
    /// `main` fills some fields, starts a crew, joins it, and reads everything.
    fn generation(&mut self) {
        let filled = self.dice.pick(&[0, 30, 100]);
        for field in 0..self.layout.settled {
            if self.dice.percent(filled) {
                self.write(MAIN, field);
            }
        }
        self.crew = if self.job.main_works { vec![MAIN] } else { Vec::new() };
        while self.crew.len() < self.job.threads {
            self.crew.push(self.script.create(MAIN));
        }
        for arena in (0..ARENAS.len()).filter(|_| self.job.marks_scratch && self.dice.percent(80)) {
            self.crew.iter().for_each(|&thread| self.script.mark_scratch(thread, arena));
        }
        for _ in 0..self.dice.between(1, 4) {
            self.era();
        }
        for &thread in self.crew.iter().filter(|&&thread| thread != MAIN) {
            self.script.join(MAIN, thread);
        }
        for field in 0..self.fields() {
            self.script.read(MAIN, field, 0..self.script.length(field));
        }
    }

    fn fields(&self) -> usize {
        self.layout.fields.len()
    }

    fn anyone(&mut self) -> Thread {
        self.dice.pick(&self.crew)
    }

    fn read(&mut self, thread: Thread, field: Field) {
        let length = self.script.length(field);
        let from = if self.dice.percent(25) { self.dice.below(length) } else { 0 };
        let to = if from > 0 { length.min(from + 500) } else { length };
        self.script.read(thread, field, from..to);
    }

    fn write(&mut self, thread: Thread, field: Field) {
        if self.dice.percent(60) {
            self.read(thread, field);
        }
        if self.layout.fields[field].place.is_none() && self.dice.percent(self.temper.replacing) {
            self.replace(thread, field);
        } else {
            self.script.write(thread, field, self.dice.percent(25));
        }
    }

    fn replace(&mut self, thread: Thread, field: Field) {
        use Replacement::*;
        let how = self.dice.pick(&[Malloc, Malloc, Calloc, Calloc, Realloc, MallocFirst]);
        let length = match self.dice.below(100) {
            roll if roll < self.temper.growing => {
                self.dice.up_to_one_of(&[40_000, 400_000, 400_000, 1_500_000])
            }
            ..60 => self.dice.up_to_one_of(self.layout.lengths),
            _ => self.layout.fields[field].length,
        };
        self.script.replace(thread, field, how, length);
    }

    /// Reads, and perhaps rewrites, up to `most` fields that the thread has only lately become sure to see.
    fn catch_up(&mut self, thread: Thread, near: Field, most: usize) {
        let mut news: Vec<_> =
            (0..self.fields()).filter(|&field| self.script.is_news(thread, field)).collect();
        if self.dice.percent(60) {
            news.sort_by_key(|field| field.abs_diff(near));
        } else {
            self.dice.shuffle(&mut news);
        }
        for field in news.into_iter().take(most) {
            if self.dice.percent(20) {
                self.write(thread, field);
            } else {
                self.read(thread, field);
            }
        }
    }
}
