//! A node pins the waiters of a busy lock to cores for their turns, and no program can tell.

use lockclock_tests::Sandbox;

/// Each node has four cores at most, and too many workers for them to wait without sleeping.
fn is_right(flags: &[&str], options: &str) {
    let sandbox = Sandbox::new();
    sandbox.compile_marked("tests/programs/long_line.c", flags);
    let nodes = (std::thread::available_parallelism().unwrap().get() / 4).clamp(3, 8);
    let job = sandbox.run(&format!(
        "run --nodes {nodes} --workers-per-node 20 --failure-timeout 1h {options} -- ./long_line 40 100"
    ));
    assert_eq!(job.success(), "0 missing, 0 narrowed\n");
}

#[test]
fn ranks_keep_their_cores() {
    is_right(&["-DRANKS", "-llockclock"], "--ranks 40 --on-failure continue");
}

#[test]
fn so_do_threads() {
    is_right(&[], "--on-failure continue");
    is_right(&[], "--on-failure restart --checkpoint-every 300ms");
}
