//! Reductions with combiners of their own, as C source. Those read `omp_out`, follow its pointers, and give its fields any names.
//!
//! Every thread brings the same copy, so the order of the merges does not matter. The model calls the combiner once for each.

use crate::dice::Dice;
use crate::job::Job;

/// Most are those of a Fortran descriptor.
const NAMES: [&str; 9] = ["offset", "span", "data", "dim", "dtype", "lbound", "stride", "count", "next"];

/// `$A` and `$B` are numbers, `$V` is an array, `$P` points to a block, `$C` into that, and `$N` counts its entries.
const STATEMENTS: [&str; 14] = [
    "out->$A += in->$A;",
    "out->$B += in->$B;",
    "out->$A += out->$B;",
    "out->$B ^= in->$A + out->$A;",
    "if (in->$N % 2) out->$B += out->$A;",
    "out->$A += *out->$P;",
    "*out->$P += in->$B;",
    "in->$A += out->$B;\n    if (in->$N % 2) out->$B += in->$A;",
    "for (long i = 0; i < in->$N; i++) out->$P[out->$N + i] += in->$P[i];\n    out->$N += in->$N;",
    "for (long i = 0; i < in->$N; i++) out->$C[i] += in->$P[i];\n    out->$C += in->$N;",
    "for (long i = 0; i < in->$N; i++) out->$P[i] += in->$P[i];",
    "for (long i = 0; i < in->$N; i++) out->$V[i] += in->$V[i];",
    "for (long i = 0; i < in->$N; i++) out->$P[i] += out->$V[i];\n    for (long i = 0; i < in->$N; i++) out->$V[i] += in->$V[i];",
    "for (long i = 1; i < in->$N; i++) out->$V[i] += out->$V[i - 1];",
];

/// For a reduction of one number beside the struct.
const EXPRESSIONS: [&str; 3] =
    ["omp_out += omp_in", "omp_out += omp_in - omp_out * omp_in", "omp_out ^= omp_in + (omp_out >> 1)"];

const PROGRAM: &str = r#"#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { STEPS = 3, ROOM = 256 };
typedef unsigned long Number;
typedef struct { $FIELDS } Sums;

static void begin(Sums *it) {
    *it = (Sums){0};
    it->$C = it->$P = calloc(ROOM, sizeof(Number));
}

$HIDING static void fill(Sums *it, Number seed) {
    it->$A = seed * 7, it->$B = seed + 11, it->$N = 3 + seed % 3;
    for (int i = 0; i < 8; i++) it->$V[i] = seed + i, it->$P[i] = seed * i + 1;
}

static void combine(Sums *out, Sums *in) {
    $STATEMENTS
}

#pragma omp declare reduction($OPERATOR : Sums : combine(&omp_out, &omp_in)) initializer(begin(&omp_priv))
#pragma omp declare reduction(mix : Number : $EXPRESSION) initializer(omp_priv = 0)

int main(void) {
    $STORAGE Sums all;
    Sums model, part;
    Number number = 5, omp_out = 5;
    begin(&all), begin(&model), fill(&all, 40), fill(&model, 40);
    for (int step = 0; step < STEPS; step++) {
#pragma omp parallel num_threads($THREADS) reduction($OPERATOR : all)$CLAUSE
        {
            fill(&all, step + 1);
            $CONTRIBUTION
        }
        for (int thread = 0; thread < $THREADS; thread++) {
            begin(&part), fill(&part, step + 1), combine(&model, &part);
            $MODEL
        }
    }
    int is_right = all.$A == model.$A && all.$B == model.$B && all.$N == model.$N && number == omp_out &&
                   all.$C - all.$P == model.$C - model.$P && !memcmp(all.$V, model.$V, sizeof all.$V) &&
                   !memcmp(all.$P, model.$P, ROOM * sizeof(Number));
    puts(is_right ? "right" : "wrong");
}
"#;

/// A program has one reduction, since a merge that takes the lock keeps all later ones from being posted.
pub fn generate(dice: &mut Dice, job: &Job) -> String {
    let (mut statements, mut names) = (STATEMENTS, NAMES);
    let mut fields = ["Number $A;", "Number $B;", "long $N;", "Number $V[8];", "Number *$P;", "Number *$C;"];
    dice.shuffle(&mut statements);
    dice.shuffle(&mut names);
    dice.shuffle(&mut fields);
    let has_number = dice.percent(25);
    let if_number = |text| if has_number { text } else { "" };
    let (statements, fields) = (statements[..dice.between(1, 3)].join("\n    "), fields.join(" "));
    let threads = job.threads.to_string();
    let choices = [
        ("$STATEMENTS", &*statements),
        ("$FIELDS", &fields),
        ("$THREADS", &threads),
        ("$HIDING", dice.pick(&["", "__attribute__((noinline))"])),
        ("$STORAGE", dice.pick(&["", "static"])),
        ("$OPERATOR", dice.pick(&["join", "+", "max"])),
        ("$CLAUSE", if_number(" reduction(mix : number)")),
        ("$CONTRIBUTION", if_number("number = step + 2;")),
        ("$MODEL", if_number("Number omp_in = step + 2;\n            $EXPRESSION;")),
        ("$EXPRESSION", dice.pick(&EXPRESSIONS)),
    ];
    let fields = ["$A", "$B", "$N", "$V", "$P", "$C"].into_iter().zip(names);
    choices
        .into_iter()
        .chain(fields)
        .fold(PROGRAM.to_owned(), |text, (mark, choice)| text.replace(mark, choice))
}
