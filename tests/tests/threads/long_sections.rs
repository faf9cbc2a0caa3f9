//! A section may be long in any way. The simulator's `long_sections` count the work, and here each would outlast the test's patience.

use super::Program;

fn ends(story: &str) {
    Program::new("long_sections.c").compare("", story);
}

fn ends_in_any_mode(story: &str) {
    ends(story);
    Program::new("long_sections.c").compare("--on-failure continue --failure-timeout 1h", story);
}

#[test]
fn it_adds_to_a_large_image() {
    ends("adds 160");
}

#[test]
fn beside_another_threads_atomics() {
    ends_in_any_mode("is-interrupted 24");
}

#[test]
fn it_stores_to_scattered_pages() {
    ends("scatters 40000");
}

#[test]
fn it_allocates_freed_blocks_again() {
    ends("refills 200000");
}

#[test]
fn it_frees_blocks_under_an_inner_lock() {
    ends("frees 30000");
}

#[test]
fn it_takes_all_of_a_tables_locks() {
    ends_in_any_mode("locks 8000");
    ends_in_any_mode("updates 2000");
    ends_in_any_mode("unwinds 2000");
}

#[test]
fn it_counts_its_progress_under_an_inner_lock_or_by_an_atomic() {
    ends_in_any_mode("counts 3000");
    ends_in_any_mode("logs 2000");
    ends_in_any_mode("ticks 2000");
}
