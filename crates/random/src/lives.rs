//! Programs whose blocks, mappings and local arrays begin one new life after another. `lives.c` makes its own choices.

use crate::dice::Dice;
use crate::job::{Consistency, Job, Mode};

/// Each side of the sizes at which a block is kept whole, is discarded, and makes a large section.
const SIZES: [usize; 8] = [16, 40, 200, 200, 5000, 20_000, 70_000, 400_000];

/// Writes the header that says what the program is to be like.
pub fn generate(dice: &mut Dice, job: &Job) -> String {
    // With few sizes, a freed block is soon dealt again.
    let sizes = Vec::from_iter((0..dice.between(1, 3)).map(|_| dice.pick(&SIZES).to_string()));
    // There a block that is handed over within a section makes its taker wait for that section's end.
    let holds_back = job.mode == Mode::Continue && job.consistency == Consistency::Release;
    let choices = [
        ("SEED", dice.below(1 << 30).to_string()),
        ("THREADS", job.threads.clamp(2, 5).to_string()),
        ("ERAS", dice.between(1, 3).to_string()),
        ("STEPS", dice.pick(&[8, 16]).to_string()),
        ("SIZES", sizes.join(", ")),
        ("OUTER_PERCENT", (if holds_back { 0 } else { dice.pick(&[0, 10, 60]) }).to_string()),
        ("GARBAGE_PERCENT", dice.pick(&[0, 50, 90]).to_string()),
    ];
    choices.iter().map(|(name, value)| format!("#define {name} {value}\n")).collect()
}
