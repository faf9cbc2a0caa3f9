//! No byte is lost that a program has written to a file, a mapping or its output, whichever thread wrote it and however the
//! program ends. Each story's status, output and files are compared with a native run's.

use super::Program;
use lockclock_tests::{Sandbox, installed};
use std::collections::BTreeMap;
use std::fs;

const ENDINGS: [&str; 7] = ["exit", "_exit", "quick_exit", "abort", "trap", "fault", "term"];

/// The output, followed by the status as a shell gives it, and the files of the folder `out`.
type Outcome = (String, BTreeMap<String, String>);

impl Program {
    /// The shell waits for all who have the pipe open, as the launcher does.
    pub(super) fn observe(&self, launcher: &str, arguments: &str) -> (Outcome, String) {
        let run = format!("{launcher} ./{} {arguments} <input", self.name);
        let script = format!("ulimit -c 0; seq 1000 >input; rm -rf out; ({run} || echo status $?) | cat -v");
        let finished = self.sandbox.shell(&script).finish();
        let entries = fs::read_dir(self.sandbox.path("out")).unwrap().map(|entry| entry.unwrap().path());
        let files = entries.filter(|path| path.is_file()).map(|path| {
            let contents = fs::read(&path).unwrap().escape_ascii().to_string();
            (path.file_name().unwrap().to_string_lossy().into(), contents)
        });
        ((finished.stdout, files.collect()), finished.stderr)
    }

    #[track_caller]
    pub(super) fn agrees(&self, options: &str, stories: &[&str]) {
        for story in stories {
            let (native, complaints) = self.observe("", story);
            assert!(!native.0.contains("status 99"), "{story}: {complaints}");
            let launcher = format!("./lockclock run --nodes 4 --count-main {options} --");
            let (job, complaints) = self.observe(&launcher, story);
            assert!(
                job == native,
                "{options} {story}: {complaints}\n{:.600}\n{:.600}",
                format!("{job:?}"),
                format!("{native:?}")
            );
        }
    }

    #[track_caller]
    fn agrees_at_every_ending(&self, options: &str, story: &str) {
        ENDINGS.iter().for_each(|ending| self.agrees(options, &[&format!("{story} {ending}")]));
    }
}

#[test]
fn every_ending_leaves_every_threads_stores_in_a_mapped_file() {
    let program = Program::new("last_words.c");
    program.agrees_at_every_ending("", "mapped");
    for options in ["", "--on-failure continue", "--on-failure restart"] {
        program.agrees(options, &["mapped exit", "mapped _exit"]);
    }
    program.agrees("", &["linked"]);
}

#[test]
fn every_ending_leaves_the_writes_and_the_flushed_output_that_had_returned() {
    let program = Program::new("last_words.c");
    program.agrees_at_every_ending("", "unfinished");
    program.agrees("--link 2ms", &["written trap"]);
}

#[test]
fn a_handler_that_ends_the_program_in_the_middle_of_a_wait_loses_no_store() {
    Program::new("last_words.c").agrees("", &["handler join", "handler condition", "handler barrier"]);
}

#[test]
fn exit_flushes_the_threads_that_run_whatever_the_program_has_done_to_its_output_and_signals() {
    let program = Program::new("last_words.c");
    for options in ["", "--on-failure restart --checkpoint-every 20ms"] {
        program.agrees(options, &["redirected", "defaults", "handlers"]);
    }
}

#[test]
fn exit_neither_repeats_nor_tears_the_lines_that_threads_are_still_writing() {
    let program = Program::new("last_words.c");
    for story in ["busy", "busy-locked"].repeat(5) {
        let ((output, files), complaints) = program.observe("./lockclock run --", story);
        assert_eq!((output + &complaints).as_str(), "");
        let mut counts = BTreeMap::<_, u64>::new();
        for line in files["log"].split_terminator("\\n") {
            let (thread, number) = line.split_once(' ').unwrap();
            let count = counts.entry(thread).or_default();
            assert_eq!(number, count.to_string(), "{story}");
            *count += 1;
        }
        assert!(counts.values().all(|&count| count > 100), "{story}: {counts:?}");
    }
}

#[test]
fn what_another_threads_exit_flushes_comes_after_the_stores_to_a_mapping() {
    let program = Program::new("last_words.c");
    for options in ["", "--on-failure continue", "--on-failure restart"] {
        program.agrees(options, &["header exit"]);
    }
}

#[test]
fn what_a_thread_at_a_barrier_has_buffered_comes_after_its_stores_to_a_mapping() {
    let program = Program::new("last_words.c");
    for options in ["", "--on-failure continue", "--on-failure restart"] {
        program.agrees(options, &["at-barrier"]);
    }
}

#[test]
fn exit_in_a_thread_loses_nothing_to_the_slow_reader_of_mains_pipe() {
    let sandbox = Program::new("last_words.c").sandbox;
    let run = "./lockclock run --failure-timeout 20s -- ./last_words full-pipe";
    let script = format!("({run}; echo $?; touch out/returned) | cat");
    assert_eq!(sandbox.shell(&script).finish().success(), "0\n65540\n");
}

#[test]
fn an_flock_ends_with_its_mapping_whatever_record_locks_have_been_taken() {
    Program::new("one_stream.c").agrees("", &["flock-mapped"]);
}

#[test]
fn a_childs_stores_before_exec_reach_the_memory_that_it_shares() {
    let program = Program::new("heirs.c");
    for options in ["", "--on-failure continue", "--on-failure restart"] {
        program.agrees(options, &["stores"]);
    }
}

#[test]
fn a_child_of_vfork_allocates_in_its_parents_heap() {
    let program = Program::new("childs_blocks.c");
    for options in ["", "--on-failure continue", "--on-failure restart"] {
        program.agrees(options, &["blocks"]);
    }
}

#[test]
fn a_handlers_child_inherits_the_descriptors_of_all_threads() {
    let program = Program::new("handlers_child.c");
    for options in ["", "--on-failure continue", "--on-failure restart"] {
        program.agrees(options, &["raise", "mutex", "barrier", "join", "computing"]);
    }
}

#[test]
fn a_threads_child_inherits_mains_descriptors() {
    let program = Program::new("heirs.c");
    for options in ["", "--on-failure continue", "--on-failure restart"] {
        program.agrees(options, &["input", "redirected", "files", "unused-pipe"]);
    }
}

#[test]
fn a_thread_may_have_many_children_under_the_usual_limit_on_descriptors() {
    let sandbox = Program::new("heirs.c").sandbox;
    let job = sandbox.shell("ulimit -n 1024; ./lockclock run --nodes 3 -- ./heirs many </dev/null").finish();
    assert!(!job.stderr.contains("lacks the descriptors"), "{job:?}");
    job.success();
}

#[test]
fn a_child_inherits_the_files_of_many_threads_under_the_usual_limit_on_descriptors() {
    let sandbox = Program::new("many_owners.c").sandbox;
    let run = "./lockclock run --nodes 2 --workers-per-node 32 --count-main -- ./many_owners";
    let job = sandbox.shell(&format!("ulimit -n 1024; {run}")).finish();
    assert_eq!(job.stderr, "");
    assert_eq!(job.success(), format!("{}\n", "x".repeat(28)).repeat(2));
}

#[test]
fn a_script_that_outlasts_its_thread_signals_the_program_as_its_parent() {
    assert_eq!(Program::new("orphans_signal.c").compare("", "").success(), "signal 15\n");
}

#[test]
fn a_descriptor_that_cannot_get_to_where_it_is_used_stops_the_job() {
    for (story, reason) in
        [("pipe", "could not inherit"), ("missed", "meant to replace"), ("sent", "sent descriptor 3")]
    {
        Program::new("heirs.c").is_stopped(story, reason);
    }
}

#[test]
fn a_thread_may_close_and_redirect_the_standard_streams() {
    let program = Program::new("heirs.c");
    ["", "--on-failure restart"].iter().for_each(|options| program.agrees(options, &["redirect", "closed"]));
}

#[test]
fn a_descriptor_that_a_thread_receives_is_none_of_mains() {
    Program::new("heirs.c").agrees("", &["received"]);
}

#[test]
fn no_call_overtakes_an_unfinished_line() {
    let program = Program::new("heirs.c");
    ["", "--on-failure restart", "--ranks 1 --on-failure restart"]
        .iter()
        .for_each(|options| program.agrees(options, &["overtaking"]));
}

#[test]
fn the_standard_streams_are_what_the_command_was_given() {
    let sandbox = Program::new("heirs.c").sandbox;
    let run = |launcher: &str, words: &str| {
        let script =
            format!("rm -rf out; (echo before; {launcher} ./heirs {words}; echo after) >file; cat file");
        sandbox.shell(&script).finish().success()
    };
    for (options, words) in [
        ("", "offsets 2>&1"),
        ("--on-failure stop", "offsets 2>&1"),
        ("", "offsets 2>/dev/null"),
        ("", "no-input <&-"),
        ("--on-failure restart", "no-input <&-"),
    ] {
        assert_eq!(run(&format!("./lockclock run {options} --"), words), run("", words), "{options} {words}");
    }
}

#[test]
fn another_threads_atomic_cuts_no_transfer_short() {
    Program::new("heirs.c").agrees("", &["long-sendfile", "long-write"]);
}

#[test]
fn what_a_thread_has_flushed_is_in_the_file_behind_its_output() {
    let program = Program::new("heirs.c");
    program.agrees("", &["flushed"]);
}

#[test]
fn the_lock_of_an_open_file_guards_memory() {
    let program = Program::new("heirs.c");
    program.agrees("", &["counted"]);
}

#[test]
fn a_file_has_its_mappings_stores_before_it_is_dated_or_searched_for_holes() {
    Program::new("heirs.c").agrees("", &["dated"]);
}

#[test]
fn a_signalfd_for_every_signal_shows_none_of_the_runtimes() {
    let program = Program::new("last_words.c");
    for options in ["", "--on-failure restart --checkpoint-every 20ms"] {
        program.agrees(options, &["signal-file"]);
    }
}

#[test]
fn the_buffering_of_standard_output_is_the_whole_programs() {
    Program::new("buffering.c").agrees("", &["crash", "child", "late", "own"]);
}

#[test]
fn the_commands_of_a_program_with_its_own_unsetenv_are_no_part_of_the_job() {
    let sandbox = Sandbox::new();
    let job = sandbox.shell("exec ./lockclock run -- bash -c 'seq 2; seq 3 3; echo done'").finish();
    assert_eq!(job.success(), "1\n2\n3\ndone\n");
}

#[test]
fn a_crash_in_the_last_flush_is_the_jobs_status() {
    Program::new("last_words.c").agrees("", &["crashing-flush"]);
}

#[test]
fn quick_exit_runs_every_threads_handlers() {
    Program::new("last_words.c").agrees("", &["quick-handler quick_exit", "quick-handler exit"]);
}

#[test]
fn a_child_finishes_after_the_program_has_ended() {
    let program = Program::new("last_words.c");
    program.agrees("", &["child"]);
    program.agrees("--ranks 1", &["child"]);
}

#[test]
fn the_command_returns_while_a_child_lives_and_its_output_still_comes() {
    let sandbox = Program::new("last_words.c").sandbox;
    let script = "(./lockclock run -- ./last_words daemon; echo returned; touch out/returned) | cat";
    assert_eq!(sandbox.shell(script).finish().success(), "returned\nlater\n");
}

#[test]
fn a_fatal_signal_ends_a_thread_that_is_stuck_on_anothers_stream() {
    Program::new("last_words.c").agrees("", &["stuck"]);
}

#[test]
fn a_fatal_signal_at_a_teams_barrier_loses_no_store() {
    let sandbox = Program::with_flags("last_words.c", &["-fopenmp"]).sandbox;
    assert_eq!(sandbox.run("run -- ./last_words team").status.code(), Some(128 + 14));
    assert_eq!(fs::read(sandbox.path("out/mapped")).unwrap()[..4], [1, 1, 1, 0]);
}

#[test]
fn a_librarys_static_objects_outlast_its_destructor_function() {
    if installed(&["c++"]) {
        let (sandbox, source) = (Sandbox::new(), "tests/programs/threads/summary.cpp");
        fs::rename(sandbox.compile(source, &["-shared", "-fPIC"]), sandbox.path("libsummary.so")).unwrap();
        sandbox.compile(source, &["-DPROGRAM", "-lsummary", "-Wl,-rpath,$ORIGIN"]);
        Program { sandbox, name: "summary".into() }.agrees("", &[""]);
    }
}

#[test]
fn a_fortran_stop_in_any_thread_closes_every_unit() {
    if installed(&["gfortran"]) {
        Program::with_flags("stopping.f90", &["-fopenmp"]).agrees("", &["", "second"]);
    }
}

#[test]
fn the_standard_streams_of_cxx_are_flushed_as_the_program_ends() {
    if installed(&["c++"]) {
        let program = Program::with_flags("standard_streams.cpp", &["-std=c++17"]);
        program.agrees("", &["to-a-file", "unsynced", "unsynced-thread", "unsynced-running"]);
    }
}

#[test]
fn the_standard_streams_of_cxx_have_one_state() {
    if installed(&["c++"]) {
        let program = Program::with_flags("standard_streams.cpp", &["-std=c++17"]);
        program.agrees("", &["unsynced-buffer", "wide", "exceptions", "unget", "indices"]);
    }
}

#[test]
fn a_write_to_another_threads_stream_is_there_when_it_returns() {
    Program::new("one_stream.c").agrees("", &["running", "signalled", "update"]);
}

#[test]
fn a_full_disk_fails_the_calls_that_it_fails_natively() {
    let program = Program::new("one_stream.c");
    for options in ["", "--on-failure continue"] {
        program.agrees(options, &["full", "full-ended", "full-all", "full-output", "full-output-flushed"]);
    }
    program.agrees("--strict", &["full-output", "full-output-flushed"]);
}

#[test]
fn threads_that_take_turns_print_one_line_in_order() {
    let program = Program::new("one_stream.c");
    program.agrees("", &["turns"]);
}

#[test]
fn a_fortran_statement_and_a_locked_report_on_standard_error_stay_whole() {
    Program::new("one_stream.c").agrees("", &["reports"]);
    if installed(&["gfortran"]) {
        Program::with_flags("tables.f90", &["-fopenmp"]).agrees("", &[""]);
    }
}

#[test]
fn a_stream_has_one_state() {
    let program = Program::new("one_stream.c");
    program.agrees(
        "",
        &[
            "piped",
            "input",
            "wide-input",
            "held",
            "named-input",
            "named-descriptor",
            "reopened",
            "reopened-stream",
            "folder",
            "numbers",
        ],
    );
    program.agrees("--run-ahead", &["by-lines"]);
}

#[test]
fn a_call_on_another_threads_descriptor_has_its_callers_directory_and_mask() {
    Program::new("one_stream.c").agrees("", &["moved"]);
}

#[test]
fn the_lock_of_a_stream_guards_memory() {
    let program = Program::new("one_stream.c");
    program.agrees("", &["locked", "locked-output"]);
}

#[test]
fn record_locks_are_the_whole_programs() {
    Program::new("one_stream.c")
        .agrees("", &["record-locks", "locks-mapped", "locks-replaced", "locks-closed"]);
}

#[test]
fn a_file_has_every_saved_store_once_it_is_synced() {
    let program = Program::new("mapped_rule.c");
    for options in ["--on-failure stop", "--on-failure continue"] {
        program.agrees(options, &["msync", "fsync"]);
    }
}

#[test]
fn a_mapping_shows_whatever_has_changed_its_file() {
    let program = Program::new("mapped_rule.c");
    program.agrees("", &["in-sections", "placed", "outside", "overlapping", "emptied", "appended"]);
    program.agrees("", &["in-sections", "written"]);
}

#[test]
fn a_mapping_agrees_with_threads_that_write_one_descriptor_at_once() {
    let program = Program::new("mapped_in_step.c");
    program.agrees("", &["appends", "pwrite-appends", "writes"]);
}

#[test]
fn threads_that_read_one_descriptor_at_once_find_the_stores_to_its_mapping() {
    let program = Program::new("mapped_in_step.c");
    program.agrees("", &["reads"]);
}

#[test]
fn a_mapping_shows_a_stream_that_its_own_thread_has_not_flushed() {
    Program::new("mapped_in_step.c").agrees("", &["thread-ends", "flushes-all"]);
}

#[test]
fn a_threads_mapping_for_reading_follows_its_file_under_any_name() {
    Program::new("mapped_in_step.c").agrees("", &["thread-maps"]);
}

#[test]
fn a_mapping_forgets_what_a_child_has_cut_off_its_file() {
    Program::new("mapped_in_step.c").agrees("", &["shortened"]);
}

#[test]
fn a_mapping_shows_what_a_child_has_stored_to_its_own() {
    Program::new("mapped_in_step.c").agrees("", &["child-stores"]);
}

#[test]
fn a_mapping_leaves_alone_what_has_been_mapped_over_it() {
    Program::new("mapped_in_step.c").agrees("", &["patched"]);
}

#[test]
fn a_private_mapping_shows_writes_to_its_file_until_it_may_be_stored_to() {
    Program::new("mapped_in_step.c").agrees("", &["private"]);
}

#[test]
fn a_program_and_its_running_child_take_turns_at_a_mapping() {
    let program = Program::new("mapped_in_step.c");
    program.agrees("", &["pipes", "semaphores"]);
}

#[test]
fn a_thread_takes_turns_at_a_mapping_with_a_shell_that_another_has_started() {
    let program = Program::new("mapped_in_step.c");
    program.agrees("", &["popen", "system"]);
}

#[test]
fn a_program_and_another_that_is_not_its_child_take_turns_by_locking_a_mapped_file() {
    let program = Program::new("mapped_in_step.c");
    let stranger = "../mapped_in_step helper locks data";
    let strangers = format!(
        "until [ -d out/begun ]; do sleep 0.01; done; cd out; {stranger}; \
         until [ -d again ]; do sleep 0.01; done; rmdir added; {stranger}; mkdir over"
    );
    for options in ["", "--on-failure continue --failure-timeout 1h"] {
        let job = format!("./lockclock run --nodes 3 {options} -- ./mapped_in_step stranger");
        let both = program.sandbox.shell(&format!("rm -rf out; ({strangers}) & {job} && wait"));
        assert_eq!(both.finish().success(), "11\n41\n", "{options}");
    }
}

#[test]
fn a_large_mapping_is_kept_in_step_with_a_child_that_stores_to_it_too() {
    let program = Program::new("mapped_in_step.c");
    program.agrees("", &["large-pipes", "large-object"]);
}

#[test]
fn stores_reach_a_memfd_that_is_sealed_against_later_mappings() {
    Program::new("mapped_in_step.c").agrees("", &["sealed", "sealed-by-thread", "sealed-after"]);
}

#[test]
fn an_ended_threads_mapping_stays_tied_to_a_removed_file_that_is_still_open() {
    Program::new("mapped_in_step.c").agrees("--on-failure restart", &["still-open"]);
}

#[test]
fn a_mapping_for_reading_follows_a_rename_in_a_job_that_restarts() {
    Program::new("mapped_in_step.c").agrees("--on-failure restart", &["renamed"]);
}

#[test]
fn a_mapping_shows_what_a_thread_prints_to_its_file() {
    let program = Program::new("mapped_in_step.c");
    program.agrees("", &["printed"]);
}

#[test]
fn a_private_mapping_shows_what_is_written_through_another_threads_stream() {
    Program::new("mapped_in_step.c").agrees("", &["private-stream", "private-log"]);
}

#[test]
fn a_private_mapping_shows_what_a_child_has_written() {
    Program::new("mapped_in_step.c").agrees("", &["private-child"]);
}

#[test]
fn the_wait_for_a_child_opens_no_privately_mapped_file_that_is_unchanged() {
    Program::new("mapped_in_step.c").agrees("", &["private-unchanged"]);
}

#[test]
fn a_private_mapping_shows_a_childs_store_to_a_file_in_memory() {
    Program::new("mapped_in_step.c").agrees("", &["private-memory"]);
}

#[test]
fn a_private_mapping_of_a_locked_file_takes_none_of_the_programs_numbers() {
    let program = Program::new("mapped_in_step.c");
    for options in ["", "--on-failure restart"] {
        program.agrees(options, &["private-locked", "private-write-locked"]);
    }
}

#[test]
fn a_private_mapping_keeps_its_stores_after_pkey_mprotect() {
    Program::new("mapped_in_step.c").agrees("", &["private-keyless"]);
}

#[test]
fn a_memfd_that_is_unmapped_in_a_section_can_be_sealed_there() {
    Program::new("mapped_in_step.c").agrees("--on-failure continue", &["sealed-in-section"]);
}

#[test]
fn mremap_keeps_mappings_that_share_stores_together() {
    Program::new("mapped_in_step.c").agrees("", &["parted", "parted-later", "parted-readers", "not-parted"]);
}

#[test]
fn a_shared_mapping_grows_with_its_file_by_mremap() {
    let program = Program::new("mapped_in_step.c");
    for options in ["", "--on-failure restart"] {
        program.agrees(options, &["extended", "extended-reading"]);
    }
}

#[test]
fn stores_reach_a_file_without_a_name_at_exit() {
    let program = Program::new("mapped_in_step.c");
    let run = format!("./lockclock run --nodes 2 -- ./{} inherited", program.name);
    let script = format!("printf stale >result; exec 3<>result; rm result; {run} && cat <&3");
    assert_eq!(program.sandbox.shell(&script).finish().stdout, "fresh");
}

#[test]
fn flushed_text_comes_before_a_write_to_a_duplicate_of_the_output() {
    Program::new("mapped_in_step.c").agrees("", &["duplicate"]);
}

#[test]
fn a_threads_unfinished_lines_keep_their_order_in_a_log_that_has_both_streams() {
    Program::new("mapped_in_step.c").agrees("", &["one-log"]);
}

#[test]
fn stores_reach_a_file_that_is_given_its_name_after_its_mapper_has_ended() {
    let program = Program::new("mapped_in_step.c");
    ["", "--on-failure restart"].iter().for_each(|options| program.agrees(options, &["named-later"]));
}

#[test]
fn a_name_leads_through_another_threads_descriptor_of_a_folder() {
    Program::new("mapped_in_step.c").agrees("", &["folder"]);
}

#[test]
fn asynchronous_io_that_cannot_reach_its_buffer_stops_the_job() {
    let program = Program::new("mapped_in_step.c");
    let ((output, _), complaints) =
        program.observe("./lockclock run --nodes 4 --count-main --", "asynchronous");
    assert!(output == "status 70\n" && complaints.contains("io_submit"), "{output} {complaints}");
}

#[test]
fn an_unmapped_range_can_be_mapped_again_and_has_no_block_of_mallocs() {
    let program = Program::new("mapped_again.c");
    ["", "--on-failure continue"].iter().for_each(|options| program.agrees(options, &["sizes"]));
}

#[test]
fn a_large_range_that_has_just_been_unmapped_has_no_block_of_mallocs() {
    let program = Program::new("mapped_again_large.c");
    ["", "--on-failure continue"].iter().for_each(|options| program.agrees(options, &["sizes"]));
}

#[test]
fn malloc_never_deals_a_range_that_has_been_unmapped() {
    let program = Program::new("mapped_over_block.c");
    assert_eq!(program.compare("", "block").success(), "0\n");
    // Natively the answer depends on where libc has put the block.
    assert_eq!(program.run("", "range").success(), "1\n");
    let program = Program::new("mapped_over_others_block.c");
    for way in ["given", "kept", "vast"] {
        assert_eq!(program.run("", way).success(), "no range was dealt again\n", "{way}");
    }
}

/// `RANDOM_FILES=FIRST,COUNT` chooses other seeds.
#[test]
fn random_calls_on_files_have_their_native_results_at_every_ending() {
    let chosen = std::env::var("RANDOM_FILES").unwrap_or("0,12".into());
    let (first, count) = chosen.split_once(',').unwrap();
    let (first, count): (usize, usize) = (first.parse().unwrap(), count.parse().unwrap());
    let modes = ["", "--run-ahead", "--on-failure restart", "--on-failure continue"];
    std::thread::scope(|scope| {
        for (index, options) in modes.into_iter().enumerate() {
            scope.spawn(move || {
                let program = Program::new("random_files.c");
                let crashers = if options.ends_with("continue") { "main" } else { "" };
                for seed in (first + index * count..).take(count) {
                    program.agrees(
                        &format!("{options} --failure-timeout 30s"),
                        &[&format!("{seed} {crashers}")],
                    );
                }
            });
        }
    });
}

#[test]
fn a_child_opens_the_jobs_streams_by_name() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/named_streams.c", &[]);
    for options in ["", "--on-failure restart"] {
        let finished = sandbox.run(&format!("run {options} -- ./named_streams"));
        assert_eq!(finished.stderr, "remark\n");
        assert_eq!(finished.success(), "first\nsecond\nthird\nfourth\n");
    }
}
