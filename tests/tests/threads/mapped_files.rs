//! A mapped file is the kernel's, or the job's alone. Each story is compared with a native run.

use super::Program;
use lockclock_tests::{Sandbox, repository};

const MODES: [&str; 3] =
    ["--on-failure stop", "--on-failure restart", "--on-failure continue --failure-timeout 1h"];

fn agree_in_every_mode(source: &str, stories: &[&str]) {
    let program = Program::new(source);
    MODES.iter().for_each(|mode| program.agrees(mode, stories));
}

#[test]
fn threads_read_parts_of_a_mapped_file_of_100_gb() {
    agree_in_every_mode(
        "mapped_views.c",
        &["read vast", "read vast,private,each", "read vast,loader,renamed"],
    );
}

#[test]
fn threads_read_a_mapped_file_that_they_cannot_open() {
    let stories = ["read removed", "read loader,removed,private", "read vast,removed"];
    Program::new("mapped_views.c").agrees(MODES[0], &stories);
}

#[test]
fn a_mapping_for_reading_shows_each_thread_what_the_others_write() {
    agree_in_every_mode("mapped_views.c", &["written", "written removed"]);
    let program = Program::new("mapped_views.c");
    program.agrees(MODES[0], &["written vast,removed"]);
}

#[test]
fn a_system_call_or_a_child_may_be_the_first_to_use_a_mapping() {
    Program::new("mapped_views.c").agrees(MODES[0], &["buffers", "buffers removed", "buffers vast,removed"]);
}

#[test]
fn a_mapping_becomes_writable_while_threads_read_it() {
    agree_in_every_mode("mapped_views.c", &["protected", "protected private", "mapped-again"]);
}

#[test]
fn mappings_of_one_file_agree_however_it_grows() {
    Program::new("mapped_windows.c").agrees("", &["grown", "header"]);
}

#[test]
fn threads_map_and_unmap_overlapping_parts_at_once() {
    agree_in_every_mode("mapped_windows.c", &["shuffled"]);
}

#[test]
fn the_memory_of_an_unmapped_part_of_a_file_is_given_back() {
    Program::new("mapped_windows.c").agrees("--memory 64M", &["sliding"]);
}

#[test]
fn an_flock_ends_with_its_mapping_though_another_thread_has_the_file_mapped() {
    Program::new("mapped_windows.c").agrees("", &["flock", "flock-reading"]);
}

#[test]
fn a_mapping_for_reading_shows_whatever_a_child_does_to_its_file() {
    let program = Program::new("mapped_windows.c");
    program.agrees("", &["two-children", "in-memory", "locked", "unlocked"]);
    program.agrees("--on-failure restart", &["renamed"]);
}

#[test]
fn a_running_child_takes_turns_at_a_mapping_of_any_size() {
    Program::new("mapped_windows.c").agrees("", &["turns", "brief-turns"]);
}

#[test]
fn a_program_streams_from_and_to_children_beside_a_large_mapped_output() {
    Program::new("mapped_windows.c").agrees("", &["streams"]);
}

#[test]
fn a_child_that_begins_late_to_share_a_mapping_is_kept_in_step() {
    Program::new("mapped_windows.c").agrees("", &["late-turns", "late-brief-turns"]);
}

#[test]
fn a_child_that_has_inherited_a_large_file_writes_and_stores_to_it_amid_the_programs_write_backs() {
    Program::new("mapped_windows.c").agrees("", &["inherited", "inherited-in-memory"]);
}

#[test]
fn a_child_and_the_program_take_turns_by_the_names_of_files() {
    Program::new("mapped_windows.c").agrees("", &["cued"]);
}

#[test]
fn a_mapped_byte_that_a_child_has_changed_too_with_nothing_to_order_them_stops_the_job() {
    let ((output, _), complaints) = Program::new("mapped_windows.c").observe("./lockclock run --", "untold");
    assert!(output == "status 70\n" && complaints.contains("both changed byte 0"), "{output} {complaints}");
}

#[test]
fn a_library_that_finds_written_pages_by_protecting_them_stops_the_job_before_it_counts() {
    let (sandbox, sources) = (Sandbox::new(), repository().join("tests/programs/threads/memory"));
    let sources = sources.display();
    let build = format!(
        "$CC -shared -fPIC {sources}/page_tracker.c -o tracker.so && $CC {sources}/tracked.c $PWD/tracker.so -o tracked"
    );
    assert_eq!(sandbox.shell(&format!("{build} && ./tracked")).finish().success(), "3\n");
    let job = sandbox.run("run -- ./tracked");
    assert_eq!((job.status.code(), &*job.stdout), (Some(70), ""), "{job:?}");
    assert!(job.stderr.contains("handler for SIGSEGV"), "{job:?}");
}

#[test]
fn a_private_page_shows_its_file_until_the_first_store_though_that_changes_nothing() {
    agree_in_every_mode("mapped_privately.c", &["copy", "protected", "in-section", "populated", "placed"]);
}

#[test]
fn a_change_under_a_private_mapping_whose_stores_cannot_be_told_stops_the_job() {
    Program::new("mapped_privately.c").is_stopped("placed-for-writing", "cannot be told whether that page");
}

#[test]
fn a_program_that_has_a_file_open_finds_the_stores_though_that_was_mapped_without_a_name() {
    let sandbox = Program::new("mapped_privately.c").sandbox;
    let wait_for = |cue| format!("until [ -e out/{cue} ] || [ -e ended ]; do sleep 0.01; done");
    let (made, stored) = (wait_for("made"), wait_for("stored"));
    let reader = format!(
        "{made}; exec 3<out/model; mkdir out/opened; {stored}; head -c 1 <&3 >out/seen; mkdir out/read"
    );
    for story in ["removed", "linked"] {
        let job = format!("./lockclock run --on-failure stop -- ./mapped_privately {story}");
        let script = format!("rm -rf out ended; ({reader}) & {job}; : >ended; wait");
        assert_eq!(sandbox.shell(&script).finish().success(), "s", "{story}");
    }
}
