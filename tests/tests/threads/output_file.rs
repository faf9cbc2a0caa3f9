//! What a program may do with an output that is a file, although that begins as a pipe. Each story is compared with a native run.

use super::Program;

const STOPS: &str = "./lockclock run --nodes 3 --count-main --";
const RESTARTS: &str = "./lockclock run --nodes 3 --count-main --on-failure restart --";

/// Runs each story, and then `judge`, natively and by each of the launchers.
#[track_caller]
fn agrees(launchers: &[&str], stories: &[&str], judge: &str) {
    let sandbox = Program::new("output_file.c").sandbox;
    for story in stories {
        let run = |launcher| {
            let job = format!("{launcher} ./output_file {story} <input >file 2>&1");
            let script =
                format!("rm -rf links results; seq 3 >input; {job} || tail -c 300 file >&2; {judge}");
            let finished = sandbox.shell(&script).finish();
            assert_eq!(finished.stderr, "", "{job}");
            finished.success()
        };
        let native = run("");
        launchers.iter().for_each(|launcher| assert_eq!(run(launcher), native, "{launcher} {story}"));
    }
}

#[test]
fn the_long_lines_of_children_stay_whole() {
    agrees(&[STOPS], &["writers", "writers in-thread"], "sed -n '1p;$p' file | cksum; sort file | cksum");
}

#[test]
fn sendfile_sends_what_its_source_holds_at_the_call() {
    agrees(&[STOPS, RESTARTS], &["sendfile", "sendfile in-thread"], "cksum file");
}

#[test]
fn the_output_can_be_written_at_an_offset_truncated_and_synced() {
    let stories =
        ["pwrite", "pwrite in-thread", "ftruncate", "ftruncate in-thread", "fsync", "fdatasync in-thread"];
    agrees(&[STOPS], &stories, "cat -v file");
}

#[test]
fn a_threads_link_to_a_standard_stream_means_mains() {
    agrees(&[STOPS], &["links in-thread"], "grep '' file results");
}

#[test]
fn a_log_on_dev_stdout_is_appended_to_after_a_seek() {
    agrees(&[RESTARTS], &["notes", "notes in-thread", "cut-notes", "cut-notes in-thread"], "cat -v file");
}
