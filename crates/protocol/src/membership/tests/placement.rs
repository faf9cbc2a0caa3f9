//! Where shards are, through deaths and returns.

use crate::membership::configuration::{Configuration, ViewChange};
use crate::testing::{Dice, job};
use crate::types::view::View;
use crate::{Machine, NodeId, Slot};
use std::collections::{BTreeMap, BTreeSet};

fn view_change(configuration: &mut Configuration, view_change: ViewChange) {
    let before = (configuration.view().clone(), configuration.placement().chains().to_vec());
    configuration.learn(configuration.view_changes().len(), view_change);
    let (job, view) = (configuration.job(), configuration.view());
    if view.epoch == before.0.epoch {
        return;
    }
    for (shard, (chain, earlier)) in view.shards().zip(view.chains.iter().zip(&before.1)) {
        let machines: BTreeSet<_> = chain.copies.iter().map(|copy| job.machine_of_node(copy.node)).collect();
        assert_eq!(machines.len(), chain.copies.len(), "two copies share a machine");
        assert!(chain.copies.iter().all(|copy| view.has(copy.node)));
        let Some(primary) = chain.copies.first() else { continue };
        assert!(primary.filled);
        assert_eq!(chain.primary_since == view.epoch, primary.node != before.0.primary(shard));
        let mut in_order = earlier.copies.iter();
        assert!(chain.copies.iter().filter(|copy| copy.filled).all(|copy| in_order.any(|old| old == copy)));
    }
}

fn kill(configuration: &mut Configuration, machine: u16) {
    let nodes: Vec<_> = configuration.nodes_on(Machine(machine)).collect();
    view_change(configuration, ViewChange::Revoke(nodes.clone()));
    view_change(configuration, ViewChange::Drop(nodes));
}

fn admit(configuration: &mut Configuration, machine: u16) {
    let per_host = configuration.job().nodes_per_host;
    view_change(
        configuration,
        ViewChange::Admit((0..per_host).map(|k| (Slot(machine * per_host + k), 0)).collect()),
    );
}

fn repair(configuration: &mut Configuration) {
    let view = configuration.view();
    let copies =
        view.shards().flat_map(|shard| view.chain(shard).copies.iter().map(move |copy| (shard, copy.node)));
    let filled = ViewChange::Filled(copies.collect());
    view_change(configuration, filled);
    if configuration.placement().has_surplus() {
        view_change(configuration, ViewChange::Settle);
    }
}

/// The fewest and the most chains in which any member has this position.
fn spread(view: &View, position: usize) -> (usize, usize) {
    let mut loads: BTreeMap<NodeId, usize> = view.nodes().map(|node| (node, 0)).collect();
    view.chains.iter().for_each(|chain| *loads.get_mut(&chain.copies[position].node).unwrap() += 1);
    (*loads.values().min().unwrap(), *loads.values().max().unwrap())
}

fn lost(view: &View) -> usize {
    view.chains.iter().filter(|chain| chain.copies.is_empty()).count()
}

#[test]
fn the_first_view_is_even_and_has_a_machines_backups_on_three_others_far_away() {
    let job = job(64, 4, 2);
    let view = View::first(&job);
    assert_eq!((spread(&view, 0), spread(&view, 1)), ((8, 8), (8, 8)));
    let led = view.chains.iter().filter(|chain| job.machine_of_node(chain.copies[0].node) == Machine(5));
    let backups = BTreeSet::from_iter(led.map(|chain| job.machine_of_node(chain.copies[1].node)));
    assert_eq!(backups, [36, 37, 38].map(Machine).into());
}

#[test]
fn a_death_is_repaired_by_many_nodes_at_once() {
    let mut configuration = Configuration::new(&job(64, 4, 2));
    kill(&mut configuration, 9);
    let unfilled =
        configuration.view().chains.iter().flat_map(|chain| &chain.copies).filter(|copy| !copy.filled);
    assert_eq!(unfilled.map(|copy| copy.node).collect::<BTreeSet<_>>().len(), 64);
    assert_eq!(configuration.under_replicated(), 64);
    repair(&mut configuration);
    assert_eq!(configuration.under_replicated(), 0);
}

#[test]
fn a_machine_that_returns_gets_its_share_again() {
    for (machines, per_host) in [(3, 1), (8, 4), (64, 4)] {
        let mut configuration = Configuration::new(&job(machines, per_host, 2));
        let share = spread(configuration.view(), 0).0;
        kill(&mut configuration, 1);
        repair(&mut configuration);
        admit(&mut configuration, 1);
        assert_eq!(configuration.placement().under_replicated(), 0);
        repair(&mut configuration);
        for position in 0..2 {
            let (fewest, most) = spread(configuration.view(), position);
            // Of eight machines, the middle one of the dead one's partners is too near the other two to back them.
            let slack = if position == 0 { 2 } else { 3 };
            assert!(fewest + slack >= share && most <= share + 2, "{machines}: {fewest}..{most} of {share}");
            let (job, chains) = (configuration.job(), &configuration.view().chains);
            let own = chains.iter().filter(|it| job.machine_of_node(it.copies[position].node) == Machine(1));
            assert!(own.count() >= (share - 2) * usize::from(per_host));
        }
    }
}

#[test]
fn two_deaths_without_repair_lose_shards_unless_there_are_three_copies() {
    for copies in [2, 3] {
        let mut configuration = Configuration::new(&job(5, 1, copies));
        kill(&mut configuration, 3);
        kill(&mut configuration, 4);
        assert_eq!(lost(configuration.view()) > 0, copies == 2);
    }
}

#[test]
fn the_rules_hold_whenever_deaths_and_returns_interrupt_each_other() {
    for seed in 0..100 {
        let (mut dice, copies) = (Dice(seed), 2 + seed as u8 % 2);
        let mut configuration = Configuration::new(&job(6, 1 + seed as u16 % 3, copies));
        for _ in 0..30 {
            let machine = dice.below(6) as u16;
            if configuration.nodes_on(Machine(machine)).next().is_none() {
                admit(&mut configuration, machine);
            } else if configuration.voters_wanted() > 2
                && !configuration.placement().depends_on(Machine(machine))
            {
                kill(&mut configuration, machine);
            }
            if dice.chance(40) {
                repair(&mut configuration);
            }
            assert_eq!(lost(configuration.view()), 0);
        }
        repair(&mut configuration);
        let wanted = configuration.voters_wanted().min(copies.into());
        assert!(configuration.view().chains.iter().all(|chain| chain.copies.len() == wanted));
    }
}
