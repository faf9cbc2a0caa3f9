//! Race-free programs, which must get the bytes that they wrote.

use super::Program;
use lockclock_tests::{Running, eventually, installed};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::process::Command;

#[test]
fn by_default_a_mutex_passes_on_what_was_written_under_another() {
    let Program { sandbox, .. } = Program::new("memory/second_mutex.c");
    for options in ["", "--on-failure restart"] {
        for (story, answer) in [("load", "42\n42\n"), ("nested", "42\n42\n"), ("store", "7\n")] {
            // Not by `Sandbox::run`, which may name a consistency.
            let mut job = sandbox.command(sandbox.path("lockclock"));
            job.args(format!("run --count-main {options} -- ./second_mutex {story}").split_whitespace());
            assert_eq!(Running::start(&mut job).finish().success(), answer, "{story} {options}");
        }
    }
}

#[test]
fn an_array_that_grows_in_small_steps_is_seldom_copied() {
    Program::new("memory/growth.c").compare("--memory 640M", "").success();
}

#[test]
fn a_signal_with_no_mutex_held_passes_on_what_came_before_it() {
    Program::new("memory/flag_and_signal.c").compare("", "").success();
}

#[test]
fn a_local_static_that_is_built_in_a_section_passes_on_what_came_before_it() {
    if !installed(&["c++"]) {
        return;
    }
    let program = Program::new("memory/service.cpp");
    for story in ["mutex", "nested"] {
        program.compare("", story).success();
        program.compare(CONTINUE, story).success();
    }
}

/// Compares a program with its native run.
#[track_caller]
fn is_right(source: &str, jobs: &[&str], arguments: &str) {
    let Program { sandbox, name } = Program::new(&format!("memory/{source}"));
    let finish = |mut command: Command| Running::start(command.args(arguments.split_whitespace())).finish();
    let native = finish(sandbox.command(sandbox.path(&name))).success();
    for options in jobs {
        let job = finish(sandbox.lockclock(&format!("run {options} -- ./{name}")));
        assert_eq!(job.success(), native, "{options}");
    }
}

const CONTINUE: &str = "--on-failure continue --failure-timeout 60s";
const RESTART: &str = "--on-failure restart --failure-timeout 60s";
const ENTRY: &str = "--consistency entry";

#[test]
fn a_lazy_grant_carries_the_time_of_the_writes_that_it_leaves_out() {
    is_right("evicted_entries.c", &[CONTINUE], "3001");
}

#[test]
fn a_release_with_no_bytes_carries_its_workers_time() {
    is_right("boxed_entry.c", &[""], "");
}

#[test]
fn zeroes_that_are_stored_in_a_recycled_block_are_kept() {
    is_right("growing_array.c", &["", CONTINUE, ENTRY], "");
}

#[test]
fn a_new_mapping_is_zeroes_for_whoever_is_handed_it() {
    is_right("fresh_mapping.c", &[CONTINUE, ENTRY], "");
}

#[test]
fn an_outer_section_does_not_hide_the_next_life_of_a_block() {
    is_right("reply.c", &["", CONTINUE, ENTRY, "--run-ahead", "--workers-per-node 2"], "");
}

#[test]
fn an_outer_unlock_does_not_overwrite_the_next_life_of_a_block() {
    is_right("scratch.c", &["--workers-per-node 2", CONTINUE], "200");
    is_right("scratch.c", &[RESTART, CONTINUE], "9000000");
}

#[test]
fn frames_of_the_runtimes_own_sections_do_not_show_in_a_later_local_array() {
    is_right("requests.c", &["", RESTART, CONTINUE], "");
}

#[test]
fn frames_of_another_mutexs_section_do_not_show_in_a_later_local_array() {
    is_right("logged.c", &["", ENTRY, CONTINUE], "");
}

#[test]
fn frames_outside_any_section_do_not_show_in_a_later_local_array() {
    is_right("results.c", &[CONTINUE, &format!("{CONTINUE} {ENTRY}")], "");
}

#[test]
fn what_another_thread_left_unread_in_a_frame_does_not_show_in_the_next() {
    let jobs = ["--count-main", &format!("--count-main {CONTINUE}"), &format!("--count-main {ENTRY}")];
    is_right("unread_figures.c", &jobs, "");
}

#[test]
fn an_earlier_local_array_does_not_show_in_one_that_is_filled_under_another_mutex() {
    is_right(
        "two_desks.c",
        &["--count-main", &format!("--count-main {CONTINUE}"), &format!("--count-main {ENTRY}")],
        "",
    );
}

#[test]
fn a_mutex_passes_on_what_a_running_initialiser_has_written() {
    if installed(&["c++"]) {
        for way in ["static", "once"] {
            is_right("registry.cpp", &["", CONTINUE], way);
        }
    }
}

#[test]
fn data_may_change_its_lock_in_the_section_of_the_first_signal() {
    is_right("first_signal.c", &[""], "");
}

#[test]
fn data_may_change_its_lock_though_its_page_is_evicted() {
    is_right("handed_record.c", &["--cache 8M"], "");
}

#[test]
fn a_reader_sees_what_a_writer_found_that_an_earlier_reader_had_written() {
    is_right("readers_slot.c", &["--count-main"], "");
}

/// The words of a node's barriers once lay at the lowest addresses of its image, and this failed in one run of three.
#[test]
fn reading_ahead_towards_address_zero_disturbs_no_barrier() {
    let Program { sandbox, .. } = Program::with_flags("memory/backward_teams.c", &["-no-pie", "-fno-pie"]);
    for _ in 0..4 {
        let job = sandbox.run("run --nodes 2 --workers-per-node 2 -- ./backward_teams");
        assert_eq!(job.success(), "999000\n");
    }
}

#[test]
fn racing_atomic_stores_to_a_byte_have_one_winner() {
    is_right("racing_bytes.c", &["--nodes 4", "--nodes 2"], "");
}

#[test]
fn a_block_that_is_freed_under_a_mutex_is_given_back_at_the_unlock() {
    is_right("rounds.c", &["--memory 1G"], "");
}

#[test]
fn a_thread_that_ends_gives_back_every_block_that_it_has_freed() {
    is_right("tasks.c", &["--memory 4M", "--memory 2M"], "240");
}

#[test]
fn threads_do_not_hoard_freed_blocks_of_many_sizes() {
    is_right("buffers.c", &[""], "");
}

#[test]
fn the_shared_stack_of_a_thread_that_has_ended_takes_no_memory() {
    let Program { sandbox, .. } = Program::new("memory/shots.c");
    let job = sandbox.start(&format!("run --nodes 1 --copies 1 --name {} -- ./shots", sandbox.job_name()));
    job.await_output("done");
    let node = eventually("the status", || sandbox.status()?["nodes"][0]["pid"].as_u64());
    let is_image =
        |path: &_| fs::read_link(path).is_ok_and(|to| to.to_string_lossy().contains("lockclock-image"));
    let image = fs::read_dir(format!("/proc/{node}/fd"))
        .unwrap()
        .map(|it| it.unwrap().path())
        .find(is_image)
        .unwrap();
    eventually("the image to shrink", || {
        (fs::metadata(&image).unwrap().blocks() * 512 < 100 << 20).then_some(())
    });
    fs::write(sandbox.path("measured"), "").unwrap();
    job.finish().success();
}

#[test]
fn an_arena_is_dealt_again_once_its_threads_files_are_closed() {
    is_right("openers.c", &["--nodes 1 --run-ahead --shrunk-limits"], "4 280");
}

#[test]
fn the_first_thread_may_be_created_from_a_coroutine() {
    is_right("coroutine.c", &[""], "");
}

#[test]
fn a_stack_has_all_the_room_that_was_asked_for() {
    for (thread_local_bytes, stories) in [(1, &["raised", "deep", "file"][..]), (12 << 20, &["usual"])] {
        let size = format!("-DTHREAD_LOCAL_BYTES={thread_local_bytes}");
        let Program { sandbox, .. } =
            Program::with_flags("memory/stacks.c", &[&size, "-fno-stack-clash-protection"]);
        for story in stories {
            let run = |launcher| {
                sandbox.shell(&format!("ulimit -S -s 8192; {launcher} ./stacks {story}")).finish().success()
            };
            assert_eq!(run("./lockclock run --"), run(""), "{story}");
        }
    }
}

#[test]
fn what_libc_has_built_is_shared() {
    let program = Program::new("memory/libcs_blocks.c");
    for story in ["table", "large-table", "hsearch", "memstream"] {
        program.compare("", story).success();
    }
}

#[test]
fn another_threads_stack_mapping_stops_the_job() {
    Program::new("memory/mapped_stack.c").is_stopped("", "MAP_STACK");
}

#[test]
fn madvise_and_mremap_leave_the_bytes_that_linux_does() {
    let job = Program::new("memory/advice.c").run("", "");
    assert_eq!(job.success(), "dontneed:0,0 private-file:0,7 data:0,7 remove:0,0 locked:0,0 mremap:5\n");
}

#[test]
fn a_dropped_page_gets_its_first_bytes_though_its_file_is_removed_or_mapped_over() {
    let program = Program::new("memory/dropped_pages.c");
    assert_eq!(program.run("", "").success(), "7 0\n".repeat(4));
    assert_eq!(program.run("", "stored").success(), "7 0\n".repeat(4));
}

#[test]
fn a_mapping_by_a_raw_system_call_works_in_its_own_thread_and_stops_the_job_in_another() {
    let program = Program::new("memory/raw_mapping.c");
    program.compare("", "").success();
    program.is_stopped("hand-over", "raw system call");
}

#[test]
fn globals_keep_what_was_stored_before_the_constructors() {
    Program::new("memory/early_globals.c").compare("", "").success();
}

#[test]
fn mlockall_changes_nothing() {
    let program = Program::new("memory/locked.c");
    for flags in ["1", "2", "3"] {
        assert_eq!(program.run("", flags).success(), "43\n");
    }
}

#[test]
fn sections_all_over_a_table_do_not_use_up_the_kernels_mappings() {
    let Program { sandbox, .. } = Program::new("memory/scattered_table.c");
    assert_eq!(sandbox.run("run --nodes 1 --run-ahead -- ./scattered_table").success(), "262144\n");
}

#[test]
fn mains_frames_may_fill_the_jobs_memory_and_larger_ones_are_named_as_an_overflow() {
    if lockclock_tests::installed(&["gfortran"]) {
        let flags = ["-Ofast", "-fno-stack-clash-protection", "-fopenmp"];
        let Program { sandbox, .. } = Program::with_flags("memory/vast_frame.f90", &flags);
        let run = |size| {
            sandbox.shell(&format!("ulimit -s unlimited; ./lockclock run -- ./vast_frame {size}")).finish()
        };
        assert_eq!(run(20).success(), "RIGHT sum\n");
        assert!(run(100).failure().contains("no more than --memory"));
        assert!(run(2000).failure().contains("stack overflow"));
    }
}

#[test]
fn an_inner_section_saves_only_its_own_bytes_of_a_frame_or_the_outer_one_is_not_discarded() {
    for flags in [&[][..], &["-O0"]] {
        let program = Program::with_flags("memory/word_of_a_frame.c", flags);
        let run = |story| program.run("--on-failure continue --failure-timeout 1h", story);
        assert_eq!(run("").success(), "100000001 100 1 0\n");
        assert_eq!(run("apart").success(), "ffffffff 100 0 1\n");
        super::discarded::is_stopped_unanswered(run("long"));
    }
}
