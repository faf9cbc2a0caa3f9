//! Jobs that are too large for every warden to hear every other.

use crate::crowd::{Counts, Crowd, TIMEOUT};
use lockclock_protocol::Limits;
use lockclock_protocol::racks::Racks;
use lockclock_protocol::restart::{Place, Record};
use std::collections::BTreeSet;
use std::time::Duration;

const MONITORS: usize = Limits::USUAL.monitors;
const LOG_HOLDERS: usize = Limits::USUAL.fan_out + 1;
const MACHINES: u16 = 40;

/// A record that only going back reads.
fn plain_record() -> Record {
    Record::Grown(Place { disks: None, path: "results".into() })
}

/// Any few machines may be lost.
fn crowd() -> Crowd {
    Crowd::start(MACHINES, |job| job.copies = 12)
}

#[track_caller]
fn assert_goes_on_without(mut crowd: Crowd, machines: &[u16]) {
    crowd.await_checkpoint_in(1);
    assert_eq!(
        crowd.left_out(),
        BTreeSet::from_iter(machines.iter().copied()),
        "the wrong machines are left out"
    );
    crowd.finish();
}

/// Cuts the paths between these machines and those, both ways.
fn between(these: &[u16], those: &[u16]) -> Box<dyn Fn(u16, u16) -> bool> {
    let (these, those) = (these.to_vec(), those.to_vec());
    Box::new(move |from, to| {
        [(from, to), (to, from)].iter().any(|it| these.contains(&it.0) && those.contains(&it.1))
    })
}

/// A job starts, takes checkpoints, logs a change, loses the first of its sixteen racks, goes back and finishes.
fn assert_bounded(machines: u16) {
    let mut crowd = Crowd::start(machines, |job| job.racks = Racks::equal(machines, 16));
    let mut monitors =
        BTreeSet::from_iter(crowd.ranking().into_iter().take(MONITORS).chain(0..MONITORS as u16));
    let is_logged = crowd.log(crowd.ranking()[usize::from(machines) - 1], plain_record());
    crowd.until("the record", |_| is_logged.get());
    let (rack, death) = (0..machines / 16, crowd.now());
    crowd.kill(rack.clone());
    crowd.until("a successor", |it| it.latest().is_some_and(|it| it.number > 0));
    assert!(crowd.now() - death < TIMEOUT * 5 / 4, "it took {:?}", crowd.now() - death);
    crowd.await_checkpoint_in(1);
    assert_eq!(crowd.left_out(), rack.collect());
    monitors.extend(crowd.ranking().into_iter().take(MONITORS));
    crowd.finish();

    let most = |count: fn(&Counts) -> usize, with_monitors: bool| {
        let all =
            (0..).zip(&crowd.counts).filter(|(machine, _)| with_monitors || !monitors.contains(machine));
        all.map(|(_, counts)| count(counts)).max().expect("there are some")
    };
    let (beats, beaten_to) = (most(|it| it.beats, false), most(|it| it.beaten_to.len(), false));
    let (letters, written_to) = (most(|it| it.letters, true), most(|it| it.written_to.len(), true));
    let per_second = |beats: usize| beats / crowd.now().as_secs() as usize;
    println!(
        "{machines}: {} beats a second to {beaten_to}, {letters} letters to {written_to}; a monitor: {} beats a second, {} kB; in all {} kB, {:?}",
        per_second(beats),
        per_second(most(|it| it.beats, true)),
        most(|it| it.bytes, true) / 1000,
        crowd.counts.iter().map(|it| it.bytes).sum::<usize>() / 1000,
        crowd.now()
    );
    // Those of the job's forming, and of two incarnations.
    assert!(beaten_to <= 3 * MONITORS && per_second(beats) <= 8 * MONITORS, "a member's beats grow");
    assert!(written_to <= 4 * LOG_HOLDERS, "a member has {written_to} connections for notes");
    assert!(letters <= 1200, "a member has sent {letters} letters");
    assert!(
        per_second(most(|it| it.beats, true)) <= 10 * usize::from(machines),
        "a monitor's beats grow faster than the job"
    );
}

#[test]
fn no_members_messages_or_connections_grow_with_the_job() {
    [64, 256].into_iter().for_each(assert_bounded);
}

#[test]
fn nor_among_a_thousand_machines() {
    assert_bounded(1024);
}

#[test]
pub fn nor_do_its_connections_when_every_machine_changes_a_file() {
    let mut crowd = Crowd::start(4 * MACHINES, |_| {});
    let answers = Vec::from_iter((0..4 * MACHINES).map(|machine| crowd.log(machine, plain_record())));
    crowd.until("the records", |_| answers.iter().all(|it| it.get()));
    let most = crowd.counts.iter().map(|it| it.written_to.len()).max();
    assert!(most <= Some(3 * LOG_HOLDERS), "a member has {most:?} connections for notes");
}

#[test]
pub fn a_job_outlives_the_death_of_all_its_monitors_and_the_next_in_line() {
    let mut crowd = crowd();
    let ranking = crowd.ranking();
    let (dead, distant) = (&ranking[..2 * MONITORS + 1], ranking[30]);
    crowd.kill(dead.iter().copied());
    // Its vote comes a little after those of a majority.
    crowd.cut = Box::new(move |from, _| from == distant);
    crowd.run_for(TIMEOUT * 5 / 2);
    crowd.cut = between(&[], &[]);
    assert_goes_on_without(crowd, dead);
}

#[test]
fn monitors_are_replaced_as_they_die() {
    let (mut crowd, mut dead) = (crowd(), Vec::new());
    for number in 1..=5 {
        dead.extend(&crowd.ranking()[..MONITORS - 1]);
        crowd.kill(dead.iter().copied());
        crowd.await_checkpoint_in(number);
    }
    assert_goes_on_without(crowd, &dead);
}

#[test]
pub fn an_outage_brings_no_beats_from_all_to_all_and_costs_no_machine() {
    let mut crowd = Crowd::start(4 * MACHINES, |_| {});
    crowd.cut = Box::new(|_, _| true);
    crowd.reset_counts();
    crowd.run_for(6 * TIMEOUT);
    let per_second = crowd.counts.iter().map(|it| it.beats).sum::<usize>() / (6 * TIMEOUT.as_secs() as usize);
    assert!(per_second < 30 * MONITORS * crowd.counts.len(), "{per_second} beats in an outage");
    crowd.cut = between(&[], &[]);
    assert_goes_on_without(crowd, &[]);
}

#[test]
pub fn a_monitor_that_is_cut_off_with_some_members_grants_them_no_more_than_it_has() {
    let mut crowd = crowd();
    let ranking = crowd.ranking();
    let side = [ranking[1], ranking[20], ranking[21]];
    side.iter().for_each(|&machine| crowd.slow_down(machine, TIMEOUT));
    crowd.cut = between(&side, &Vec::from_iter((0..MACHINES).filter(|it| !side.contains(it))));
    assert_goes_on_without(crowd, &side);
}

#[test]
pub fn a_member_that_one_monitor_misses_may_have_a_lease_from_another() {
    let mut crowd = crowd();
    let ranking = crowd.ranking();
    crowd.slow_down(ranking[30], TIMEOUT / 2);
    crowd.cut = between(&ranking[..1], &ranking[30..31]);
    assert_goes_on_without(crowd, &ranking[30..31]);
}

#[test]
pub fn members_that_only_one_monitor_each_can_hear_are_left_out() {
    let mut crowd = crowd();
    let ranking = crowd.ranking();
    let (first, second) = (
        between(&ranking[1..MONITORS], &ranking[30..31]),
        between(&ranking[..MONITORS - 1], &ranking[31..32]),
    );
    crowd.cut = Box::new(move |from, to| first(from, to) || second(from, to));
    assert_goes_on_without(crowd, &ranking[30..32]);
}

#[test]
pub fn many_members_with_bad_links_are_left_out_and_not_the_monitors() {
    let mut crowd = crowd();
    let ranking = crowd.ranking();
    crowd.cut = between(&ranking[1..MONITORS], &ranking[30..]);
    assert_goes_on_without(crowd, &ranking[30..]);
}

#[test]
fn a_monitor_with_a_few_bad_links_is_left_out_and_not_their_other_ends() {
    let mut crowd = crowd();
    let ranking = crowd.ranking();
    crowd.cut = between(&ranking[..1], &ranking[36..]);
    assert_goes_on_without(crowd, &ranking[..1]);
}

#[test]
pub fn a_cut_between_two_ordinary_members_costs_one_of_them() {
    cut_two_ordinary_members(2 * TIMEOUT);
}

#[test]
pub fn so_does_one_that_refuses_each_connection_at_once() {
    cut_two_ordinary_members(Duration::ZERO);
}

fn cut_two_ordinary_members(link_patience: Duration) {
    // Ten restarts may fit into a long timeout.
    let mut crowd = Crowd::start(MACHINES, |job| {
        job.failure_timeout = TIMEOUT * if link_patience.is_zero() { 6 } else { 1 }
    });
    crowd.link_patience = link_patience;
    let monitors = Vec::from_iter(crowd.ranking().into_iter().take(MONITORS));
    let layout = crowd.latest().expect("it has formed").layout(2);
    let mut pairs = layout.iter().map(|holders| [0, 1].map(|it| holders[it].machine));
    let pair = pairs.find(|pair| pair.iter().all(|it| !monitors.contains(it))).expect("there are many");
    crowd.cut = between(&pair[..1], &pair[1..]);
    crowd.await_checkpoint_in(1);
    assert!(pair.iter().any(|&it| crowd.left_out() == [it].into()), "{:?} for {pair:?}", crowd.left_out());
    crowd.finish();
}

/// No letter reaches the last member of the tree.
fn crowd_with_a_straggler() -> (Crowd, u16) {
    let mut crowd = crowd();
    let ranking = crowd.ranking();
    let last = ranking[ranking.len() - 1];
    crowd.stalled = Box::new(move |_, to| to == last);
    (crowd, ranking[LOG_HOLDERS])
}

#[test]
pub fn only_a_record_that_members_read_waits_for_all_of_them() {
    let (mut crowd, writer) = crowd_with_a_straggler();
    let is_logged = crowd.log(writer, plain_record());
    crowd.until("the plain record", |_| is_logged.get());
    let is_logged = crowd.log(writer, Record::KnowsId(1));
    crowd.run_for(TIMEOUT);
    assert!(!is_logged.get(), "a change has not waited for a member that reads its record");
    crowd.stalled = between(&[], &[]);
    crowd.until("the other record", |_| is_logged.get());
}

#[test]
pub fn a_member_that_a_record_has_not_reached_goes_back_by_a_holders_log() {
    let (mut crowd, writer) = crowd_with_a_straggler();
    let is_logged = crowd.log(writer, plain_record());
    crowd.until("the record", |_| is_logged.get());
    crowd.fail(writer);
    crowd.until("a successor", |it| it.latest().is_some_and(|it| it.number > 0));
    crowd.stalled = between(&[], &[]);
    assert_goes_on_without(crowd, &[]);
}

#[test]
pub fn a_job_that_has_named_no_mode_outwaits_an_outage_and_a_silence_that_it_could_not_go_back_from() {
    let (mut crowd, patience) = (crowd(), 12 * TIMEOUT);
    crowd.be_patient(patience);
    let (monitor, all) = (crowd.ranking()[1], Vec::from_iter(0..MACHINES));
    let outwait = |crowd: &mut Crowd, these: &[u16]| {
        crowd.cut = between(these, &all);
        crowd.run_for(patience / 2);
        crowd.cut = between(&[], &[]);
        crowd.await_checkpoint_in(0);
        assert_eq!(crowd.latest().map(|it| it.number), Some(0), "the job has not waited");
    };
    outwait(&mut crowd, &all);
    let is_logged = crowd.log(0, Record::Irreversible("ran a child".into()));
    crowd.until("the record", |_| is_logged.get());
    outwait(&mut crowd, &[monitor]);
    crowd.kill([monitor]);
    crowd.until("a successor", |it| it.left_out().contains(&monitor));
}

#[test]
pub fn so_it_does_if_it_is_barred_while_a_member_with_others_below_it_is_silent() {
    let mut crowd = crowd();
    crowd.be_patient(12 * TIMEOUT);
    crowd.cut = between(&[crowd.ranking()[1]], &Vec::from_iter(0..MACHINES));
    crowd.run_for(TIMEOUT / 5);
    let is_logged = crowd.log(0, Record::Irreversible("used the network".into()));
    crowd.run_for(3 * TIMEOUT);
    crowd.cut = between(&[], &[]);
    crowd.run_for(3 * TIMEOUT);
    assert_eq!(crowd.latest().map(|it| it.number), Some(0), "the job has not waited");
    assert!(is_logged.get());
}

#[test]
fn but_goes_back_as_soon_as_ever_while_it_can() {
    let mut crowd = crowd();
    crowd.be_patient(12 * TIMEOUT);
    let (start, last) = (crowd.now(), crowd.ranking()[30]);
    crowd.kill([last]);
    crowd.until("a successor", |it| it.left_out().contains(&last));
    assert!(crowd.now() < start + 2 * TIMEOUT);
}
