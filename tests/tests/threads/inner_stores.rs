//! An inner unlock saves just the bytes that its section has stored, in whatever way, even where an outer section had stored the same.

use super::Program;

fn saves_its_bytes(program: &Program, ways: &[&str]) {
    for way in ways {
        let job = program.run("--on-failure continue --failure-timeout 1h --trust inner_stores", way);
        assert!(job.status.success(), "{way}: {}{}", job.stdout, job.stderr);
    }
}

#[test]
fn by_vectors() {
    saves_its_bytes(&Program::new("inner_stores.c"), &["masked", "scattered", "compressed", "bytes"]);
}

#[test]
fn by_string_instructions() {
    saves_its_bytes(&Program::new("inner_stores.c"), &["memset", "backwards", "overlapping"]);
}

#[test]
fn by_atomics() {
    for program in [Program::new("inner_stores.c"), Program::plain("inner_stores.c", &[])] {
        saves_its_bytes(&program, &["atomic", "or", "swap", "failed-swap"]);
    }
}

#[test]
fn by_the_kernel() {
    saves_its_bytes(&Program::new("inner_stores.c"), &["uname", "poll", "name"]);
}

#[test]
fn in_a_rank_with_one_thread_or_several() {
    let program = Program::with_flags("inner_stores.c", &["-DRANKS", "-llockclock"]);
    for way in ["masked", "scattered", "memset", "backwards", "overlapping", "swap", "failed-swap", "poll"] {
        for threads in ["", "several"] {
            let options = "--ranks 2 --on-failure continue --failure-timeout 1h --trust inner_stores";
            let job = program.run(options, &format!("{way} {threads}"));
            assert!(job.status.success(), "{way} {threads}: {}{}", job.stdout, job.stderr);
        }
    }
}
