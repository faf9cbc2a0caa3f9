//! The doctor promises no job that `run` refuses.

use crate::support::*;
use lockclock_tests::Sandbox;

#[test]
fn a_soft_limit_on_addresses_is_lifted_and_a_hard_one_is_named_by_the_job_and_the_doctor() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/processes_of_team.c", &["-fopenmp"]);
    for letter in ['v', 'd'] {
        let run = |kind, command: &str| {
            let script = format!("ulimit {kind} -{letter} 64000000; OMP_NUM_THREADS=3 ./lockclock {command}");
            sandbox.shell(&script).finish()
        };
        let name = format!("`ulimit -{letter}`");
        assert_eq!(run("-S", "run -- ./processes_of_team").success(), "3 apart\n");
        let job = run("", "run -- ./processes_of_team");
        assert!(job.status.code() == Some(70) && job.stderr.contains(&name), "{job:?}");
        let doctor = run("", &format!("doctor --port {}", free_ports()));
        assert!(!doctor.status.success() && doctor.stdout.contains(&name), "{doctor:?}");
    }
}

#[test]
fn the_doctor_promises_no_job_on_an_older_kernel_or_with_a_limit_on_files() {
    let sandbox = Sandbox::new();
    sandbox.compile_plain("tests/programs/older_kernel.c", &[]);
    for (cause, words) in
        [("./older_kernel", "need Linux 5.11"), ("ulimit -f 1000000;", "ulimit -f unlimited")]
    {
        let doctor = sandbox.shell(&format!("{cause} ./lockclock doctor --port {}", free_ports())).finish();
        assert!(!doctor.status.success() && doctor.stdout.contains(words), "{doctor:?}");
        assert!(!doctor.stdout.contains("Jobs will run"), "{doctor:?}");
    }
}

#[test]
fn the_doctor_refuses_a_program_in_the_same_words_as_its_job() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/processes_of_team.c", &["-fopenmp", "-fsanitize=address"]);
    let refusal = sandbox.run("run -- ./processes_of_team").failure();
    assert!(refusal.contains("-fsanitize=address"), "{refusal}");
    assert_eq!(sandbox.run("doctor ./processes_of_team").failure(), refusal);
}

#[test]
fn the_doctor_refuses_the_library_of_another_release() {
    let sandbox = Sandbox::new();
    let older = "rm liblockclock.so; cc -shared -x c /dev/null -o liblockclock.so";
    let doctor = sandbox.shell(&format!("{older}; ./lockclock doctor --port {}", free_ports())).finish();
    assert!(!doctor.status.success() && doctor.stdout.contains("of another release"), "{doctor:?}");
}
