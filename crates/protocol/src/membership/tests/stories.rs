//! Formation, leases and failures. All times here are the pretend network's.

use super::cluster::Cluster;
use crate::membership::Turn;
use crate::testing::{TIMEOUT, job};
use crate::types::job::Job;
use crate::{Epoch, NodeId};
use std::time::Duration;

fn why_ended(cluster: &mut Cluster, machine: u16) -> String {
    cluster.run_until(|cluster| cluster.on(machine).end.is_some());
    match cluster.on(machine).end.clone() {
        Some(Turn::Refused(reason) | Turn::Stranded(reason)) => reason,
        other => panic!("{other:?}"),
    }
}

#[test]
fn jobs_of_every_small_size_form_under_loss() {
    for machines in 1..=6 {
        let mut cluster =
            Cluster::empty(job(machines, 1 + machines % 2, machines.min(2) as u8), machines.into());
        (cluster.loss, cluster.jitter) = (20, 10);
        cluster.form();
        assert_eq!(cluster.configuration().view().epoch, Epoch::FIRST);
    }
}

#[test]
fn differing_settings_are_named_to_everyone() {
    let mut cluster = Cluster::empty(job(3, 1, 2), 0);
    cluster.start(0);
    cluster.start(1);
    cluster.start_as(2, &job(3, 1, 3));
    for machine in 0..3 {
        let reason = why_ended(&mut cluster, machine);
        assert!(
            reason.contains("machine 2") && reason.contains("--copies 3 instead of --copies 2"),
            "{reason}"
        );
    }
}

#[test]
fn a_machine_that_never_comes_is_named() {
    let mut cluster = Cluster::empty(job(3, 2, 2), 0);
    cluster.start(0);
    cluster.start(2);
    assert!(why_ended(&mut cluster, 0).contains("machine 1 did not check in"));
    assert!(why_ended(&mut cluster, 2).contains("did not form"));
}

#[test]
fn a_founder_that_never_heard_of_the_founding_is_expelled_like_any_other() {
    let mut cluster = Cluster::empty(job(4, 1, 2), 0);
    (0..4).for_each(|machine| cluster.start(machine));
    cluster.pause(1, true);
    cluster.run(TIMEOUT);
    cluster.isolate(&[3]);
    cluster.pause(1, false);
    cluster.run(TIMEOUT * 3);
    assert_eq!((cluster.machines(), cluster.on(3).id), (vec![0, 1, 2], None));
    cluster.cuts.clear();
    cluster.heal();
    assert_eq!(cluster.on(3).end, Some(Turn::Expelled));
}

#[test]
fn restarted_machines_never_form_the_job_anew() {
    let mut cluster = Cluster::formed(job(3, 1, 2));
    cluster.start(0);
    cluster.start(1);
    assert!(why_ended(&mut cluster, 2).contains("lost machines 0 and 1"));
    assert!(why_ended(&mut cluster, 0).contains("the job has ended"));
    assert_eq!((cluster.on(0).id, cluster.on(1).id), (None, None));
}

#[test]
fn the_first_machine_comes_back_as_another_node_and_votes_again() {
    let mut cluster = Cluster::formed(job(3, 2, 2));
    for generation in 1..=3 {
        cluster.start(0);
        cluster.heal();
        assert_eq!(cluster.on(0).id, Some(NodeId(6 * generation)));
        assert_eq!(cluster.configuration().voters().len(), 3);
    }
}

#[test]
fn thirteen_of_sixteen_die_and_each_is_dropped_promptly_though_it_led() {
    let mut cluster = Cluster::formed(job(16, 2, 2));
    for phase in 0..13 {
        cluster.run(Duration::from_millis(200 + 9 * phase));
        let (victim, epoch) = (cluster.leading_machine(), cluster.configuration().view().epoch);
        cluster.kill(victim);
        let took = cluster.run_until(|it| {
            it.living().all(|process| process.membership.configuration().view().epoch > epoch)
        });
        assert!((TIMEOUT..TIMEOUT * 13 / 10).contains(&took), "{took:?}");
        cluster.heal();
    }
    assert_eq!(cluster.machines().len(), 3);
}

#[test]
fn one_silent_node_takes_its_machine_along() {
    let mut cluster = Cluster::formed(job(4, 2, 2));
    cluster.processes[3] = None;
    assert!(cluster.run_until(|cluster| cluster.machines().len() == 3) < TIMEOUT * 13 / 10);
    cluster.heal();
    assert_eq!((cluster.machines(), &cluster.on(1).end), (vec![0, 2, 3], &Some(Turn::Expelled)));
}

#[test]
fn a_pause_or_cut_shorter_than_the_timeout_kills_nobody() {
    let mut cluster = Cluster::formed(job(5, 1, 2));
    for phase in 0..40 {
        cluster.run(Duration::from_millis(300 + 7 * phase));
        let machine = if phase % 4 < 2 { cluster.leading_machine() } else { phase as u16 % 5 };
        if phase % 2 == 0 {
            cluster.pause(machine, true)
        } else {
            cluster.isolate(&[machine])
        }
        cluster.chatter();
        cluster.run(TIMEOUT * 99 / 100);
        cluster.pause(machine, false);
        cluster.cuts.clear();
    }
    cluster.heal();
    assert_eq!(cluster.configuration().view().epoch, Epoch::FIRST);
}

#[test]
fn paused_observers_evict_nobody() {
    let mut cluster = Cluster::formed(job(7, 1, 2));
    for paused in [true, false] {
        (0..5).for_each(|machine| cluster.pause(machine, paused));
        cluster.chatter();
        cluster.run(TIMEOUT * 10);
    }
    cluster.heal();
    assert_eq!(cluster.configuration().view().epoch, Epoch::FIRST);
}

#[test]
fn a_busy_node_loses_its_lease_but_not_its_place() {
    let mut cluster = Cluster::formed(job(3, 1, 2));
    cluster.run(TIMEOUT * 2);
    cluster.pause(0, true);
    cluster.chatter();
    for _ in 0..100 {
        cluster.run(cluster.on(0).membership.heartbeat_interval());
        cluster.excuse(0);
    }
    assert!(!cluster.is_leased(cluster.on(0)));
    cluster.pause(0, false);
    cluster.run(TIMEOUT * 3);
    assert_eq!(cluster.configuration().view().epoch, Epoch::FIRST);
}

#[test]
fn a_machine_whose_heartbeats_queue_behind_bulk_loses_its_lease_but_not_its_place() {
    for flooded in [0, 6] {
        let mut cluster = Cluster::formed(job(7, 2, 2));
        cluster.run(TIMEOUT * 2);
        cluster.queues.insert(flooded, TIMEOUT * 2);
        cluster.chatter();
        cluster.haul(flooded, 5, TIMEOUT * 10);
        assert!(!cluster.is_leased(cluster.on(flooded)));
        cluster.queues.clear();
        cluster.haul(flooded, 5, TIMEOUT * 2);
        cluster.run(TIMEOUT * 3);
        assert_eq!(cluster.configuration().view().epoch, Epoch::FIRST);
    }
}

#[test]
fn its_neighbours_bulk_does_not_excuse_a_dead_node() {
    let mut cluster = Cluster::formed(job(4, 2, 2));
    cluster.processes[3] = None;
    cluster.haul(1, 2, TIMEOUT * 13 / 10);
    assert_eq!(cluster.machines(), [0, 2, 3]);
}

#[test]
fn a_long_pause_ends_in_expulsion() {
    let mut cluster = Cluster::formed(job(3, 1, 2));
    cluster.pause(0, true);
    cluster.run(TIMEOUT * 2);
    cluster.pause(0, false);
    cluster.heal();
    assert_eq!(cluster.on(0).end, Some(Turn::Expelled));
}

#[test]
fn a_minority_blocks_even_with_the_leader_and_learns_its_fate_later() {
    let mut cluster = Cluster::formed(job(7, 1, 3));
    let minority = [cluster.leading_machine(), 4];
    cluster.isolate(&minority);
    cluster.run(TIMEOUT * 5);
    for machine in minority {
        assert!(!cluster.is_leased(cluster.on(machine)));
        assert!(cluster.on(machine).membership.configuration().view_changes().is_empty());
    }
    cluster.cuts.clear();
    cluster.heal();
    assert_eq!(cluster.machines().len(), 5);
}

#[test]
fn when_no_side_has_a_majority_all_go_on_after_the_healing() {
    let mut cluster = Cluster::formed(job(6, 1, 2));
    cluster.isolate(&[0, 1]);
    cluster.isolate(&[2, 3]);
    cluster.chatter();
    cluster.run(TIMEOUT * 10);
    cluster.cuts.clear();
    cluster.run(TIMEOUT * 3);
    cluster.heal();
    assert_eq!(cluster.configuration().view().epoch, Epoch::FIRST);
}

#[test]
fn complaints_about_a_paused_voter_die_with_the_pause() {
    let mut cluster = Cluster::formed(job(4, 1, 2));
    cluster.run(TIMEOUT * 2);
    cluster.kill(1);
    cluster.pause(0, true);
    cluster.chatter();
    cluster.run(TIMEOUT * 3);
    cluster.pause(0, false);
    cluster.heal();
    assert_eq!(cluster.machines(), [0, 2, 3]);
}

#[test]
fn the_leader_may_die_at_any_point_of_a_change_of_voters() {
    for seed in 0..200 {
        let mut cluster = Cluster::empty(job(5, 1, 3), seed);
        (cluster.loss, cluster.jitter) = (10, 2);
        cluster.form();
        let leader = cluster.leading_machine();
        cluster.kill((leader + 1) % 5);
        cluster.run_until(|cluster| cluster.configuration().voters().len() < 5);
        cluster.run(Duration::from_millis(seed % 10 * 2));
        cluster.kill(leader);
        cluster.heal();
    }
}

#[test]
fn a_deaf_machine_is_dropped() {
    let mut cluster = Cluster::formed(job(4, 1, 2));
    cluster.cuts.extend([(0, 3), (1, 3), (2, 3)]);
    assert!(cluster.run_until(|cluster| cluster.machines() == [0, 1, 2]) < TIMEOUT * 3);
}

#[test]
fn of_two_machines_that_cannot_reach_each_other_one_is_dropped() {
    for (from, to) in [(0, 1), (1, 0), (5, 6), (0, 6), (6, 0)] {
        let mut cluster = Cluster::formed(job(7, 2, 2));
        cluster.cuts.insert((from, to));
        cluster.chatter();
        cluster.run(TIMEOUT * 4);
        cluster.heal();
        assert_eq!(cluster.machines(), (0..7).filter(|&machine| machine != from.max(to)).collect::<Vec<_>>());
    }
}

#[test]
fn the_machine_that_is_cut_from_most_is_the_one_dropped() {
    let mut cluster = Cluster::formed(job(8, 1, 2));
    cluster.cuts.extend([(1, 5), (1, 6), (1, 7)]);
    cluster.chatter();
    cluster.run(TIMEOUT * 8);
    cluster.heal();
    assert_eq!(cluster.machines(), [0, 2, 3, 4, 5, 6, 7]);
}

#[test]
fn a_machine_that_passes_no_large_packet_is_dropped_and_not_its_peer() {
    for (from, to) in [(0, 3), (3, 0)] {
        let mut cluster = Cluster::formed(job(5, 1, 2));
        cluster.bad_port = Some((0, 100, 1000));
        cluster.send_large(from, to);
        cluster.run(TIMEOUT * 6);
        assert_eq!(cluster.machines(), [1, 2, 3, 4]);
    }
}

#[test]
fn of_a_pair_that_is_cut_the_machine_that_loses_packets_is_dropped() {
    let mut cluster = Cluster::formed(job(6, 1, 2));
    cluster.bad_port = Some((0, 25, 0));
    cluster.run(TIMEOUT * 4);
    cluster.cuts.insert((5, 0));
    cluster.chatter();
    cluster.run_until(|cluster| cluster.machines().len() < 6);
    assert_eq!(cluster.machines(), [1, 2, 3, 4, 5]);
}

#[test]
fn a_machine_knows_that_it_is_cut_off_long_before_its_lease_ends() {
    let mut cluster = Cluster::formed(Job { failure_timeout: Duration::from_secs(60), ..job(3, 1, 2) });
    assert!(cluster.on(2).membership.is_in_touch());
    cluster.isolate(&[2]);
    cluster.run(Duration::from_secs(4));
    assert!(cluster.is_leased(cluster.on(2)) && !cluster.on(2).membership.is_in_touch());
    assert!(cluster.on(1).membership.is_in_touch());
}

#[test]
fn a_machine_that_starts_again_at_once_outwaits_a_long_timeout() {
    let mut cluster = Cluster::formed(Job { failure_timeout: Duration::from_secs(60), ..job(3, 1, 2) });
    cluster.kill(2);
    cluster.start(2);
    cluster.run(Duration::from_secs(70));
    cluster.heal();
    assert_eq!(cluster.machines(), [0, 1, 2]);
}

#[test]
fn a_machine_does_not_give_up_while_bulk_still_reaches_it() {
    let mut cluster = Cluster::formed(job(4, 1, 2));
    let both_ways = |cluster: &mut Cluster, span: Duration| {
        let turn = TIMEOUT / 20;
        for _ in 0..span.div_duration_f32(turn * 2) as u32 {
            cluster.haul(0, 3, turn);
            cluster.haul(3, 0, turn);
        }
    };
    cluster.run(TIMEOUT * 2);
    cluster.queues.insert(3, TIMEOUT * 2);
    both_ways(&mut cluster, Duration::from_secs(45));
    cluster.queues.clear();
    both_ways(&mut cluster, TIMEOUT * 2);
    cluster.heal();
    assert_eq!(cluster.machines(), [0, 1, 2, 3]);
}

/// A deep queue has built in front of machine 3, and the last bulk has come out of it.
fn after_a_flood() -> Cluster {
    let mut cluster = Cluster::formed(job(4, 1, 2));
    cluster.run(TIMEOUT * 2);
    cluster.inward_queues.insert(3, TIMEOUT * 5);
    cluster.haul(0, 3, TIMEOUT * 8);
    cluster
}

#[test]
fn a_flooded_machine_is_kept_while_only_repeats_come_out_of_its_queue() {
    let mut cluster = after_a_flood();
    cluster.cuts.extend((0..3).map(|other| (other, 3)));
    cluster.run(TIMEOUT * 3);
    cluster.cuts.clear();
    cluster.run(TIMEOUT * 6);
    cluster.inward_queues.clear();
    cluster.run(TIMEOUT * 6);
    cluster.heal();
    assert_eq!(cluster.machines(), [0, 1, 2, 3]);
}

#[test]
fn a_flooded_machine_that_dies_or_turns_deaf_is_still_dropped() {
    let mut cluster = after_a_flood();
    cluster.kill(3);
    cluster.run(TIMEOUT * 13 / 10);
    assert_eq!(cluster.machines(), [0, 1, 2]);

    let mut cluster = after_a_flood();
    cluster.cuts.extend((0..3).map(|other| (other, 3)));
    cluster.run(TIMEOUT * 13);
    assert_eq!(cluster.machines(), [0, 1, 2]);
}

/// Any number of faults at once may cost the job its life, but never break a lease or the agreement.
#[test]
fn leases_hold_through_storms() {
    for seed in 0..150 {
        let machines = 3 + seed as u16 % 5;
        let mut cluster = Cluster::empty(job(machines, 1, 3), seed);
        cluster.drift = 10;
        cluster.form();
        (cluster.loss, cluster.jitter) = (seed % 3 * 10, seed % 4 * 20);
        for _ in 0..25 {
            let [one, other] = [(); 2].map(|()| cluster.dice.below(machines.into()) as u16);
            match cluster.dice.below(9) {
                0 if one != 0 => cluster.start(one),
                1 => cluster.pause(one, true),
                2 => cluster.isolate(&[one]),
                3..=5 if one != other => cluster.cuts.extend([(one, other)]),
                _ => {
                    cluster.cuts.clear();
                    (0..machines).for_each(|machine| cluster.pause(machine, false));
                    (0..machines)
                        .filter(|&it| cluster.on(it).end.is_some())
                        .collect::<Vec<_>>()
                        .into_iter()
                        .for_each(|it| cluster.start(it));
                }
            }
            cluster.chatter();
            let span = Duration::from_millis(cluster.dice.below(2_000));
            cluster.run(span);
        }
    }
}
