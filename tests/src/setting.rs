//! What a run of the tests tells each test, and what the test tells it.

use std::env;
use std::path::PathBuf;

/// The directory of the command and its library: `target/quick`, or that of `TESTED_PROFILE`.
pub fn built() -> PathBuf {
    let target = env::current_exe().unwrap().ancestors().nth(3).unwrap().to_owned();
    target.join(env::var_os("TESTED_PROFILE").unwrap_or("quick".into()))
}

/// Whether this is a suite's repeat with programs that the plain compilers build, so that their jobs are strict.
pub fn builds_are_plain() -> bool {
    env::current_exe().unwrap().file_name().unwrap().to_string_lossy().starts_with("plain_")
}

/// Whether this suite's jobs that name no mode get the product's default. In the others they get `stop`, which costs less.
pub(crate) fn has_default_mode() -> bool {
    let binary = env::current_exe().unwrap();
    let suite = binary.file_name().unwrap().to_str().unwrap().split('-').next();
    ["threads", "openmp", "libraries", "python", "fleet"].map(Some).contains(&suite)
}

/// The first seed of a random test: `TEST_SEED`, which `make test` derives from the code and `make soak` draws afresh.
pub fn seed() -> u64 {
    let seed = env::var("TEST_SEED").map_or(0, |it| it.parse().expect("TEST_SEED is a number"));
    println!("TEST_SEED={seed}");
    seed
}

/// Records that this test injects a fault, which keeps its repeats in `make test`.
pub fn note_fault() {
    if let Some(note) = env::var_os("TEST_FAULT_NOTE") {
        std::fs::write(note, "fault").unwrap();
    }
}
