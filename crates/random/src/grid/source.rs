//! Writes a solver as C: with a region for each loop, with one region around them all, or with POSIX threads.

use super::{ARRAYS, Access, Effect, Loop, Solver, tails};
use crate::Feature;
use crate::dice::Dice;
use crate::job::{Consistency, Job};

#[derive(Clone, Copy, PartialEq)]
enum Form {
    RegionForEachLoop,
    OneRegion,
    Posix,
}

/// A way to gather the weights of a loop's iterations. In each piece of C, `@` stands for the loop's number.
#[derive(Clone, Copy)]
struct Gathering {
    globals: &'static str,
    clauses: &'static str,
    /// What an iteration does with its `weight`.
    each: &'static str,
    /// What a thread does with its `part` after its last iteration.
    merge: &'static str,
    /// It runs once the loop is over.
    check: &'static str,
}

const NONE: Gathering = Gathering { globals: "", clauses: "", each: "(void)weight;", merge: "", check: "" };
const TRACES: Gathering = Gathering { each: "*trace(@, step, i) = weight;", ..NONE };
const SUM: Gathering = Gathering {
    globals: "static long sum@;",
    each: "sum@ += weight;",
    check: "expect_sum_so_far(@, step, sum@);",
    ..NONE
};
const PARTS: Gathering = Gathering { each: "part += weight;", ..SUM };

const WITH_OPENMP: [Gathering; 12] = [
    Gathering { clauses: " reduction(+ : sum@)", ..SUM },
    Gathering { globals: "static double sum@;", clauses: " reduction(+ : sum@)", ..SUM },
    Gathering {
        globals: "static long sum@, peak@;",
        clauses: " reduction(+ : sum@) reduction(max : peak@)",
        each: "sum@ += weight, peak@ = weight > peak@ ? weight : peak@;",
        check: "expect_sum_so_far(@, step, sum@), expect_last_weight(@, step, peak@);",
        ..NONE
    },
    Gathering {
        globals: "static long bins@[3];",
        clauses: " reduction(+ : bins@)",
        each: "bins@[i % 3] += weight;",
        check: "expect_sum_so_far(@, step, bins@[0] + bins@[1] + bins@[2]);",
        ..NONE
    },
    Gathering {
        globals: "static long last@;",
        clauses: " lastprivate(last@)",
        each: "last@ = weight;",
        check: "expect_last_weight(@, step, last@);",
        ..NONE
    },
    Gathering { each: "_Pragma(\"omp atomic\") sum@ += weight;", ..SUM },
    Gathering { globals: "static double sum@;", merge: "_Pragma(\"omp atomic\") sum@ += part;", ..PARTS },
    Gathering { merge: "_Pragma(\"omp critical(sum@)\") sum@ += part;", ..PARTS },
    Gathering { merge: "_Pragma(\"omp critical\") { stack_image(); sum@ += part; }", ..PARTS },
    Gathering { merge: "omp_set_lock(&lock), sum@ += part, omp_unset_lock(&lock);", ..PARTS },
    Gathering { clauses: " ordered", each: "_Pragma(\"omp ordered\") sum@ += weight;", ..SUM },
    TRACES,
];

/// Its combiner follows pointers to what other threads have written.
const USER_DEFINED: Gathering = Gathering {
    globals: "static long *best@;",
    clauses: " reduction(heaviest : best@)",
    each: "*trace(@, step, i) = weight, best@ = heavier(best@, trace(@, step, i));",
    check: "expect_last_weight(@, step, *best@);",
    ..NONE
};

const WITH_POSIX: [Gathering; 4] = [
    Gathering { merge: "pthread_mutex_lock(&mutex), sum@ += part, pthread_mutex_unlock(&mutex);", ..PARTS },
    Gathering {
        merge: "pthread_mutex_lock(&mutex), stack_image(), sum@ += part, pthread_mutex_unlock(&mutex);",
        ..PARTS
    },
    Gathering { merge: "__atomic_fetch_add(&sum@, part, __ATOMIC_SEQ_CST);", ..PARTS },
    TRACES,
];

const OPENMP_PRELUDE: &str = "#include \"tails.h\"
#include <omp.h>

static omp_lock_t lock;
static __thread volatile double spent;

static long *heavier(long *a, long *b) { return !a || (b && *b > *a) ? b : a; }
#pragma omp declare reduction(heaviest : long * : omp_out = heavier(omp_out, omp_in)) initializer(omp_priv = NULL)
";

pub(super) fn write(dice: &mut Dice, job: &Job, is_openmp: bool, solver: &Solver) -> String {
    let form = if is_openmp { dice.pick(&[Form::RegionForEachLoop, Form::OneRegion]) } else { Form::Posix };
    let prelude = if is_openmp {
        OPENMP_PRELUDE.to_owned()
    } else {
        let is_hand_made = job.consistency != Consistency::Entry && dice.percent(15);
        format!("#define HAND_MADE {is_hand_made}\n#include \"team.h\"\n")
    };
    let tables = tables(dice, solver);
    let irregular = dice.pick(&[0, 0, 30, 100]);
    let mut writer = Writer { dice, solver, form, irregular, globals: String::new(), ending: String::new() };
    let mut step: String = (0..solver.loops.len()).map(|number| writer.stage(number)).collect();
    if is_openmp {
        step.extend((0..writer.dice.pick(&[0, 0, 1, 4])).map(|number| writer.tail(number)));
    }
    let steps = format!("for (int step = 0; step < {}; step++) {{\n{step}}}", solver.steps);
    let marks = if job.marks_scratch { "mark_arrays_as_scratch();\nmeet();\n" } else { "" };
    let (work, run) = match form {
        Form::RegionForEachLoop => (String::new(), format!("omp_init_lock(&lock);\n{steps}")),
        Form::OneRegion => (
            String::new(),
            format!("omp_init_lock(&lock);\n#pragma omp parallel num_threads(THREADS)\n{steps}"),
        ),
        Form::Posix => (
            format!(
                "static void *work(void *number) {{\nlong me = (long)number;\n{marks}{steps}\nreturn NULL;\n}}\n\n"
            ),
            format!("run_team(work, {});", job.main_works),
        ),
    };
    let (threads, Writer { globals, ending, .. }) = (job.threads, writer);
    indented(&format!(
        "#include \"grid.h\"\n#define THREADS {threads}\n{prelude}\n{tables}\n{globals}\n\
         {work}int main(void) {{\nset_up();\n{run}\n{ending}finish();\n}}\n"
    ))
}

/// The definitions that `grid.h` asks for.
fn tables(dice: &mut Dice, solver: &Solver) -> String {
    let Solver { cuts, cell_bytes, rotating, steps, loops } = solver;
    let bytes = cuts.iter().map(|axis| axis[7]).product::<usize>() * cell_bytes;
    let (pace, common) = (1 + bytes / (steps * loops.len()), dice.style());
    let pattern =
        |key| format!("{{{key}, {}, {pace}}}", if dice.percent(60) { common } else { dice.style() });
    let patterns = (0..ARRAYS).map(pattern).collect::<Vec<_>>().join(", ");
    let (skew, image) = (dice.pick(&[0, 0, 4, 1001]), dice.up_to_one_of(&[100, 20_000, 400_000]));
    let cuts = format!("{cuts:?}").replace('[', "{").replace(']', "}");
    let mut text = format!(
        "const Grid grid = {{{cuts}, {cell_bytes}, {rotating}, {skew}, {steps}, {image}, {{{patterns}}}}};\n"
    );
    text += &format!("const int loop_count = {};\nconst Loop loops[] = {{\n", loops.len());
    for it in loops {
        let Loop { name, steps, axis, drift, is_backwards, .. } = it;
        let [target, near, far] =
            [it.target, it.sources[0], it.sources[1]].map(|Access { role, bands: [z, y, x], reach }| {
                format!("{{{role}, {{{z:#x}, {y:#x}, {x:#x}}}, {reach}}}")
            });
        let (when, (first, count)) =
            (format!("{}, {}, {}", steps.first, steps.last, steps.every), solver.extent(it));
        text += &format!(
            "{{{when}, {}, {first}, {count}, {drift}, {is_backwards}, {}, {target}, {{{near}, {far}}}}}, /* {name} */\n",
            ["Z", "Y", "X"][*axis],
            ["LOOK", "STORE", "FREE_AND_CALLOC", "FREE_AND_MALLOC"][it.effect as usize],
        );
    }
    text + "};\n"
}

struct Writer<'a> {
    dice: &'a mut Dice,
    solver: &'a Solver,
    form: Form,
    /// The percentage of loops that are not dealt in plain slabs to the whole team.
    irregular: usize,
    globals: String,
    /// What `main` checks after the last step.
    ending: String,
}

impl Writer<'_> {
    fn stage(&mut self, number: usize) -> String {
        let it = &self.solver.loops[number];
        let count = self.solver.extent(it).1;
        let text = match it.effect {
            Effect::FreeAndCalloc | Effect::FreeAndMalloc => self.serial("replace(@, step);"),
            _ if it.is_serial => {
                self.serial(&format!("for (long i = 0; i < {count}; i++) visit(@, step, i);"))
            }
            _ => {
                let gathering = self.gathering(number);
                let text = match self.form {
                    Form::Posix => self.posix_loop(count, gathering),
                    _ => self.openmp_loop(number, count, gathering),
                };
                text + gathering.check
            }
        };
        format!("if (is_due(@, step)) {{\n/* {} */\n{}\n}}\n", it.name, text.trim_end())
            .replace('@', &number.to_string())
    }

    fn tail(&mut self, number: usize) -> String {
        let (globals, stage) = tails::stage(self.dice, self.form == Form::OneRegion);
        self.globals += &globals.replace('@', &number.to_string());
        stage.replace('@', &number.to_string())
    }

    fn serial(&mut self, statement: &str) -> String {
        match self.form {
            Form::RegionForEachLoop => statement.to_owned(),
            Form::OneRegion if self.dice.percent(50) => format!("#pragma omp single\n{statement}"),
            Form::OneRegion => format!("#pragma omp master\n{statement}\n#pragma omp barrier"),
            Form::Posix => {
                format!("if (me == {}) {statement}\nmeet();", self.dice.pick(&["0", "0", "THREADS - 1"]))
            }
        }
    }

    /// The stencil gathers nothing and always ends with a barrier, which keeps each check apart from the next step's sum.
    fn gathering(&mut self, number: usize) -> Gathering {
        let gathering = match self.solver.loops[number].name {
            "stencil" | "fill" => NONE,
            "receivers" => TRACES,
            name if name != "energy" && self.dice.percent(70) => NONE,
            _ if self.form == Form::Posix => self.dice.pick(&WITH_POSIX),
            _ if self.dice.percent(12) && self.dice.allows(Feature::UserReductions) => USER_DEFINED,
            _ => self.dice.pick(&WITH_OPENMP),
        };
        if !gathering.globals.is_empty() {
            self.globals += &format!("{}\n", gathering.globals.replace('@', &number.to_string()));
        }
        if gathering.each == TRACES.each {
            self.ending += &format!("expect_traces({number});\n");
        }
        gathering
    }

    fn posix_loop(&mut self, count: usize, Gathering { each, merge, .. }: Gathering) -> String {
        let range = if self.dice.percent(self.irregular / 2) {
            format!("long i = me; i < {count}; i += THREADS")
        } else {
            format!("long i = me * {count} / THREADS; i < (me + 1) * {count} / THREADS; i++")
        };
        format!(
            "long part = 0;\nfor ({range}) {{\nlong weight = visit(@, step, i);\n{each}\n}}\n{merge}\nmeet();\n"
        )
    }

    fn openmp_loop(&mut self, number: usize, count: usize, gathering: Gathering) -> String {
        let Gathering { clauses, each, merge, .. } = gathering;
        let clauses = format!("{}{clauses}", self.schedule());
        let body =
            format!("for (long i = 0; i < {count}; i++) {{\nlong weight = visit(@, step, i);\n{each}\n}}\n");
        let merged = format!("long part = 0;\n#pragma omp for nowait{clauses}\n{body}{merge}\n");
        if self.form == Form::RegionForEachLoop {
            let team = if self.dice.percent(self.irregular / 4) { "THREADS / 2 + 1" } else { "THREADS" };
            return match merge {
                "" => format!("#pragma omp parallel for num_threads({team}){clauses}\n{body}"),
                _ => format!("#pragma omp parallel num_threads({team})\n{{\n{merged}}}\n"),
            };
        }
        if !merge.is_empty() {
            return merged + "#pragma omp barrier\n";
        }
        let nowait = if gathering.check.is_empty() && self.may_overlap_next(number) { " nowait" } else { "" };
        let text = format!("#pragma omp for{nowait}{clauses}\n{body}");
        if self.dice.percent(50) { self.timed(&text) } else { text }
    }

    fn schedule(&mut self) -> String {
        if !self.dice.percent(self.irregular) {
            return String::new();
        }
        let kind = self.dice.pick(&["static", "dynamic", "dynamic", "guided"]);
        let kind = if self.dice.allows(Feature::DynamicLoops) { kind } else { "static" };
        format!(" schedule({kind}, {})", self.dice.pick(&[1, 1, 2, 5]))
    }

    /// Only a loop with an odd number may, so the next one ends with a barrier.
    fn may_overlap_next(&self, number: usize) -> bool {
        let [it, next, ..] = &self.solver.loops[number..] else { return false };
        let is_always_due =
            (next.steps.first, next.steps.last, next.steps.every) == (0, self.solver.steps - 1, 1);
        number % 2 == 1 && it.name != "stencil" && is_always_due && !it.conflicts_with(next)
    }

    /// One thread times the loop now and then. An optimiser may give it a copy of the loop's calls.
    fn timed(&mut self, text: &str) -> String {
        format!(
            "bool is_timed = omp_get_thread_num() == {} && step % 2;\ndouble start = 0;\n\
             if (is_timed) start = omp_get_wtime();\n{text}if (is_timed) spent = omp_get_wtime() - start;\n",
            self.dice.pick(&["0", "1", "THREADS - 1"])
        )
    }
}

fn indented(source: &str) -> String {
    let (mut text, mut depth) = (String::new(), 0);
    for line in source.lines() {
        depth -= usize::from(line.starts_with('}'));
        let margin = if line.starts_with('#') || line.is_empty() { 0 } else { 4 * depth };
        text += &format!("{:margin$}{line}\n", "");
        depth += usize::from(line.ends_with('{'));
    }
    text
}
