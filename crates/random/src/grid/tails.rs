//! Updates that OpenMP's threads make as the last thing before a barrier.
//!
//! The model is the same statements without their pragmas, run for one thread after another.

use crate::dice::Dice;

/// A thread's own variables: in registers, on its stack, in thread-local data, and behind a pointer.
const DECLARATIONS: &str = "long a = me * 7 + step + 1, array[3] = {a, step, me}, ticket = -1;
double b = a * 0.5;
own = a + 3;
";
const POINTERS: [&str; 4] = ["array", "hidden(array)", "hidden(&own)", "hidden(&it->slots[me])"];
const DIGEST: &str = "a + 3 * array[0] + 5 * array[me % 3] + 7 * (long)b + 11 * own";

/// Each is a pragma, if it needs one, and a statement.
const UPDATES: [(&str, &str); 16] = [
    ("atomic", "it->sum += a;"),
    ("atomic seq_cst", "it->sum += *pointer;"),
    ("atomic", "it->real += b;"),
    ("atomic", "it->single += me;"),
    ("atomic", "it->bits ^= array[me % 3];"),
    ("atomic capture", "ticket = it->tickets++;"),
    ("critical", "it->peak = a > it->peak ? a : it->peak;"),
    ("critical(bins)", "it->bins[a % 4] += *pointer;"),
    ("critical(bins)", "for (int k = 0; k < 3; k++) it->bins[k] += array[k];"),
    ("", "it->slots[me] += a;"),
    ("", "a = a * 3 + me;"),
    ("", "b += a;"),
    ("", "array[me % 3] += a;"),
    ("", "*pointer += step;"),
    ("", "own += 2;"),
    ("", "a += *pointer % 5;"),
];
const CONDITIONS: [&str; 5] =
    ["me % 2", "me != 0", "me == THREADS - 1", "(me + step) % 3 == 0", "step % 4 < 2"];

/// One thread waits for the others' updates, which must then not be put off until the barrier.
const POLLING: &str = "for (long seen = 0; me == WAITER && seen < (THREADS - 1) * (step + 1); usleep(200)) {
#pragma omp critical(arrivals)
seen = it->arrivals;
}
";
const ARRIVAL: (&str, &str) = ("critical(arrivals)", "it->arrivals++;");

/// Gives the globals of a stage, and the stage. In both, `@` stands for its number.
pub fn stage(dice: &mut Dice, is_in_region: bool) -> (String, String) {
    let declarations = format!("{DECLARATIONS}long *pointer = {};\n", dice.pick(&POINTERS));
    let (mut updates, mut model) = (String::new(), String::new());
    let mut add = |condition: Option<String>, (pragma, statement): (&str, &str)| {
        let (open, close) = condition.map_or((String::new(), ""), |it| (format!("if ({it}) {{\n"), "}\n"));
        let pragma = if pragma.is_empty() { String::new() } else { format!("#pragma omp {pragma}\n") };
        updates += &format!("{open}{pragma}{statement}\n{close}");
        model += &format!("{open}{statement}\n{close}");
    };
    for _ in 0..dice.pick(&[1, 2, 4, 8]) {
        add(dice.percent(30).then(|| dice.pick(&CONDITIONS).to_owned()), dice.pick(&UPDATES));
    }
    let mut polling = String::new();
    if dice.percent(5) {
        let waiter = dice.pick(&["0", "1"]);
        add(Some(format!("me != {waiter}")), ARRIVAL);
        polling = POLLING.replace("WAITER", waiter);
    }

    let globals = format!(
        "static Totals totals@;\nstatic long holders@[THREADS * 8];\n\n\
         static long model@(Totals *it, long me, int step) {{\n{declarations}{model}return {DIGEST};\n}}\n"
    );
    let body =
        format!("Totals *it = &totals@;\nlong me = omp_get_thread_num();\n{declarations}{polling}{updates}");
    let checks = format!(
        "if (ticket >= 0) holders@[ticket % (THREADS * 8)] = me;\n#pragma omp barrier\n\
         long digest = {DIGEST};\n\
         REQUIRE(ticket < 0 || holders@[ticket % (THREADS * 8)] == me, \"step %d: ticket %ld\", step, ticket);\n\
         expect_own(digest, model@, me, step);\nexpect_totals(&totals@, model@, step);\n"
    );
    let region = "#pragma omp parallel num_threads(THREADS)\n";
    let stage = match is_in_region {
        true => format!("{{\n{body}{checks}}}\n"),
        false if dice.percent(30) => format!("{region}{{\n{body}{checks}}}\n"),
        false => format!("{region}{{\n{body}}}\nexpect_totals(&totals@, model@, step);\n"),
    };
    (globals, stage)
}
