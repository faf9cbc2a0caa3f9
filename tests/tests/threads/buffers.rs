//! A stream's writes are cut where they would be natively.

use lockclock_tests::Sandbox;

#[test]
fn a_stream_has_the_buffer_that_setvbuf_gives_it() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/threads/buffered.c", &[]);
    assert_eq!(sandbox.run("run -- ./buffered").success(), "0 30000\n".repeat(3));
}
