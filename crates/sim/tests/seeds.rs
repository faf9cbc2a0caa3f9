//! A small share of the seeds, for every run of the tests. `lockclock-sim` runs as many as there is time for.

use lockclock_sim::{FIRST_SIGNALLED_SEED, Scale, Tally, Trial, run};
use std::panic::catch_unwind;

fn run_all(seeds: u64, trial: Trial) -> Tally {
    run_all_at(Scale::Usual, seeds, trial)
}

fn run_all_at(scale: Scale, seeds: u64, trial: Trial) -> Tally {
    sum(&run_each(scale, seeds, trial))
}

fn sum(jobs: &[Tally]) -> Tally {
    jobs.iter().fold(Tally::default(), |sum, job| sum + *job)
}

fn run_each(scale: Scale, seeds: u64, trial: Trial) -> Vec<Tally> {
    let one = |seed| {
        catch_unwind(|| run(seed, trial, scale))
            .unwrap_or_else(|_| panic!("seed {seed} fails with {trial:?}, {scale:?}"))
    };
    (0..seeds).map(one).collect()
}

#[test]
fn programs_are_right_under_noise() {
    let tally = run_all(500, Trial::Noise);
    assert_eq!((tally.finished, tally.views), (500, 0));
    assert!(tally.sections > 0 && tally.waits > 0 && tally.barriers > 0 && tally.recalls > 0, "{tally:?}");
    assert!(tally.blocks_forgotten > 0 && tally.locks_forgotten > 0, "{tally:?}");
    assert!(
        tally.meetings > 0 && tally.mesh_meetings > 0 && tally.pages_moved > 0 && tally.pages_lent > 0,
        "{tally:?}"
    );
}

#[test]
fn programs_are_right_under_faults() {
    let tally = run_all(500, Trial::Faults);
    assert!(
        tally.finished > 250 && tally.stopped > 0 && tally.views > 0 && tally.releases_lost > 0,
        "{tally:?}"
    );
}

#[test]
fn programs_are_right_though_handlers_adjourn_their_waits() {
    for trial in [Trial::Noise, Trial::Faults, Trial::Halos, Trial::Teams, Trial::Restarts] {
        let seeds = (FIRST_SIGNALLED_SEED..).take(15);
        let tally = sum(&Vec::from_iter(seeds.map(|seed| run(seed, trial, Scale::Usual))));
        assert!(tally.adjournments > 0, "{trial:?}: {tally:?}");
    }
}

#[test]
fn halos_outlive_their_machines() {
    let tally = run_all(100, Trial::Halos);
    assert!(tally.finished > 0 && tally.barriers > 0 && tally.views > 0, "{tally:?}");
}

#[test]
fn large_sections_are_right_whatever_else_is_done_with_their_pages() {
    let tally = run_all(20, Trial::Stacks) + run_all_at(Scale::Shrunk, 300, Trial::Stacks);
    assert!(tally.pages_stored > 0 && tally.pages_moved > 0 && tally.stopped > 0, "{tally:?}");
}

#[test]
fn records_are_right_without_their_locks_whatever_is_bound() {
    let tally = run_all(150, Trial::Ledgers) + run_all_at(Scale::Shrunk, 150, Trial::Ledgers);
    assert!(tally.finished > 200 && tally.breaches > 0 && tally.views > 0, "{tally:?}");
    assert!((1..tally.sections * 3 / 4).contains(&tally.loose_releases), "{tally:?}");
}

#[test]
fn cells_are_right_wherever_their_debts_are_carried() {
    let tally = run_all(90, Trial::Depots) + run_all_at(Scale::Shrunk, 90, Trial::Depots);
    assert!(tally.finished > 100 && tally.views > 0 && tally.restarts > 0, "{tally:?}");
    assert!(tally.debts_carried > tally.sections / 20, "{tally:?}");
}

#[test]
fn posted_updates_are_all_applied_once_and_in_time() {
    let tally = run_all(100, Trial::Reductions) + run_all_at(Scale::Shrunk, 400, Trial::Reductions);
    assert!(tally.finished > 100 && tally.views > 0 && tally.revived_waiting > 0, "{tally:?}");
}

#[test]
fn teams_on_a_node_each_see_all_that_happened_before() {
    let jobs = run_each(Scale::Usual, 2700, Trial::Teams);
    let tally = sum(&jobs[..1000]);
    assert!(tally.finished > 500 && tally.views > 0, "{tally:?}");
    // A team leaves its seat whenever a member has used a lock, so both ways to meet must be common. In a job that
    // outlives its workers, no writer takes a seat.
    let outliving = sum(&Vec::from_iter(jobs[..1000].iter().copied().filter(|job| job.outliving == 1)));
    let at_the_registry = outliving.barriers - outliving.meetings;
    assert!(outliving.meetings.min(at_the_registry) > outliving.barriers / 5, "{outliving:?}");
    let seated: Vec<_> = jobs.into_iter().filter(|job| job.outliving == 0).collect();
    assert!(seated.len() >= 1000, "{}", seated.len());
    let tally = sum(&seated);
    let at_the_registry = tally.barriers - tally.meetings;
    assert!(tally.meetings.min(at_the_registry) > tally.barriers / 4, "{tally:?}");
}

#[test]
fn saved_writes_outlive_jobs_and_disks() {
    let tally = run_all(200, Trial::Disks);
    assert!(
        tally.resumes > 200 && tally.refusals > 0 && tally.views > 0 && tally.releases_lost > 0,
        "{tally:?}"
    );
}

#[test]
fn programs_finish_from_their_checkpoints() {
    let tally = run_all(200, Trial::Restarts) + run_all_at(Scale::Shrunk, 50, Trial::Restarts);
    assert!(tally.finished > 200 && tally.checkpoints > 1000 && tally.restarts > 100, "{tally:?}");
    assert!(tally.resumes > 0 && tally.revived_holding > 0 && tally.revived_waiting > 0, "{tally:?}");
}

#[test]
fn programs_are_right_with_shrunk_limits() {
    for trial in [Trial::Noise, Trial::Faults, Trial::Disks] {
        assert!(run_all_at(Scale::Shrunk, 100, trial).finished > 50);
    }
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(run_all(30, Trial::Faults), run_all(30, Trial::Faults));
    assert_eq!(run_all(10, Trial::Restarts), run_all(10, Trial::Restarts));
}
