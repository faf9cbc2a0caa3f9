//! Where shards are, through deaths and returns.

use crate::view::View;
use crate::view::roster::{Decree, Roster};
use crate::view::testing::{Dice, job};
use crate::{Machine, NodeId, Slot};
use std::collections::{BTreeMap, BTreeSet};

fn decree(roster: &mut Roster, decree: Decree) {
    let before = (roster.view().clone(), roster.placement().chains().to_vec());
    roster.learn(roster.decrees().len(), decree);
    let (job, view) = (roster.job(), roster.view());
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

fn kill(roster: &mut Roster, machine: u16) {
    let nodes: Vec<_> = roster.nodes_on(Machine(machine)).collect();
    decree(roster, Decree::Condemn(nodes.clone()));
    decree(roster, Decree::Drop(nodes));
}

fn admit(roster: &mut Roster, machine: u16) {
    let per_host = roster.job().nodes_per_host;
    decree(roster, Decree::Admit((0..per_host).map(|k| (Slot(machine * per_host + k), 0)).collect()));
}

fn repair(roster: &mut Roster) {
    let view = roster.view();
    let copies =
        view.shards().flat_map(|shard| view.chain(shard).copies.iter().map(move |copy| (shard, copy.node)));
    let filled = Decree::Filled(copies.collect());
    decree(roster, filled);
    if roster.placement().has_surplus() {
        decree(roster, Decree::Settle);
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
fn the_first_view_is_even_and_spreads_a_machines_backups_widely() {
    let job = job(64, 4, 2);
    let view = View::first(&job);
    assert_eq!((spread(&view, 0), spread(&view, 1)), ((8, 8), (8, 8)));
    let led = view.chains.iter().filter(|chain| job.machine_of_node(chain.copies[0].node) == Machine(5));
    assert_eq!(led.map(|chain| job.machine_of_node(chain.copies[1].node)).collect::<BTreeSet<_>>().len(), 32);
}

#[test]
fn a_death_is_repaired_by_many_nodes_at_once() {
    let mut roster = Roster::new(&job(64, 4, 2));
    kill(&mut roster, 9);
    let unfilled = roster.view().chains.iter().flat_map(|chain| &chain.copies).filter(|copy| !copy.filled);
    assert_eq!(unfilled.map(|copy| copy.node).collect::<BTreeSet<_>>().len(), 64);
    assert_eq!(roster.under_replicated(), 64);
    repair(&mut roster);
    assert_eq!(roster.under_replicated(), 0);
}

#[test]
fn a_machine_that_returns_gets_its_share_again() {
    for (machines, per_host) in [(3, 1), (8, 4), (64, 4)] {
        let mut roster = Roster::new(&job(machines, per_host, 2));
        let share = spread(roster.view(), 0).0;
        kill(&mut roster, 1);
        repair(&mut roster);
        admit(&mut roster, 1);
        assert_eq!(roster.placement().under_replicated(), 0);
        repair(&mut roster);
        for position in 0..2 {
            let (fewest, most) = spread(roster.view(), position);
            assert!(fewest + 2 >= share && most <= share + 2, "{machines}: {fewest}..{most} of {share}");
        }
    }
}

#[test]
fn two_deaths_without_repair_lose_shards_unless_there_are_three_copies() {
    for copies in [2, 3] {
        let mut roster = Roster::new(&job(5, 1, copies));
        kill(&mut roster, 3);
        kill(&mut roster, 4);
        assert_eq!(lost(roster.view()) > 0, copies == 2);
    }
}

#[test]
fn the_rules_hold_whenever_deaths_and_returns_interrupt_each_other() {
    for seed in 0..100 {
        let (mut dice, copies) = (Dice(seed), 2 + seed as u8 % 2);
        let mut roster = Roster::new(&job(6, 1 + seed as u16 % 3, copies));
        for _ in 0..30 {
            let machine = dice.below(6) as u16;
            if roster.nodes_on(Machine(machine)).next().is_none() {
                admit(&mut roster, machine);
            } else if roster.voters_wanted() > 2 && !roster.placement().depends_on(Machine(machine)) {
                kill(&mut roster, machine);
            }
            if dice.chance(40) {
                repair(&mut roster);
            }
            assert_eq!(lost(roster.view()), 0);
        }
        repair(&mut roster);
        let wanted = roster.voters_wanted().min(copies.into());
        assert!(roster.view().chains.iter().all(|chain| chain.copies.len() == wanted));
    }
}
