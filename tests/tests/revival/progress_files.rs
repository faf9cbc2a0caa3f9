//! Threads rewrite one short file with no lock.

use super::*;
use std::os::unix::fs::FileExt;

fn rewrite(scene: &str, is_older: bool) -> Play {
    let sandbox = stage_of("tests/programs/progress.c");
    if is_older {
        sandbox.shell("echo the last words of an earlier job, which are longer >progress").finish().success();
    }
    Play::on(sandbox, NEVER, scene)
}

#[test]
fn their_job_goes_back_while_they_are_at_it_or_afterwards() {
    for (scene, is_older) in
        [("numbered", false), ("equal", true), ("numbered,busy", true), ("equal,busy", false)]
    {
        let play = rewrite(scene, is_older);
        play.go_back();
        play.assert_right();
    }
}

/// The file's time is put back, so that only its bytes can tell.
#[test]
fn but_not_over_another_programs_byte() {
    let play = rewrite("numbered", true);
    let file = fs::File::options().write(true).open(play.sandbox.path("progress")).unwrap();
    let time = file.metadata().unwrap().modified().unwrap();
    file.write_all_at(b"S", 0).and_then(|()| file.set_modified(time)).unwrap();
    play.assert_cannot_go_back("another program has written to");
    assert_eq!(
        fs::read(format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&file))).unwrap()[0],
        b'S'
    );
}
