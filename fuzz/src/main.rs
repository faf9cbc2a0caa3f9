//! Runs the target that `TARGET` names under libFuzzer. See `run.sh`.
#![no_main]

use lockclock_fuzz::{TARGETS, Target};
use std::sync::LazyLock;

static CHOSEN: LazyLock<Target> = LazyLock::new(|| {
    let wanted = std::env::var("TARGET").unwrap_or_default();
    TARGETS.into_iter().find(|&(name, _)| name == wanted).expect("TARGET names a target").1
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| CHOSEN(input));
