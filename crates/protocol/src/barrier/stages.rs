//! Who tells whom in a dissemination barrier.
//!
//! The machines stand in a circle. In each stage, one signals those that are 1, 2, 3, ... strides ahead of it, and waits
//! for those that are as far behind. The strides are the powers of one radix, so every distance is a sum of one step from
//! each stage, and a machine that has heard its last stage has heard of all.
//!
//! A machine's first node speaks for it. Its other nodes signal that one beforehand, and are signalled afterwards.

use crate::NodeId;

/// The first stage in which machines signal each other.
pub(super) const ACROSS: u8 = 1;

/// One node's part in a stage.
#[derive(Default)]
pub(super) struct Stage {
    /// The nodes that it signals, and how many signals it then waits for.
    pub targets: Vec<NodeId>,
    pub sources: usize,
}

/// The stages of `me`, which is one of the nodes of these machines. Each signals fewer than `widest` other machines.
pub(super) fn stages(machines: &[&[NodeId]], me: NodeId, widest: usize) -> Vec<Stage> {
    let count = machines.len();
    let here = machines.iter().position(|nodes| nodes.contains(&me)).expect("it is on some machine");
    let (&first, others) = machines[here].split_first().expect("it is not empty");
    let depth = (0..).find(|&depth| widest.pow(depth) >= count).expect("powers grow");
    let radix = (1_usize..).find(|radix| radix.pow(depth) >= count).expect("powers grow");
    let across = |power| {
        let distances = (1..radix).map(|step| step * radix.pow(power)).filter(|&distance| distance < count);
        let targets: Vec<_> = distances.map(|distance| machines[(here + distance) % count][0]).collect();
        if me == first { Stage { sources: targets.len(), targets } } else { Stage::default() }
    };
    let (gather, release) = if me == first {
        (Stage { targets: Vec::new(), sources: others.len() }, Stage { targets: others.to_vec(), sources: 0 })
    } else {
        (Stage { targets: vec![first], sources: 0 }, Stage { targets: Vec::new(), sources: 1 })
    };
    // Neighbours come last, since their links have halos to carry first.
    [gather].into_iter().chain((0..depth).rev().map(across)).chain([release]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    /// Each node's stages.
    fn plans(count: u32, per_machine: usize, widest: usize) -> Vec<Vec<Stage>> {
        let nodes: Vec<_> = (0..count).map(NodeId).collect();
        let machines: Vec<_> = nodes.chunks(per_machine).collect();
        nodes.iter().map(|&node| stages(&machines, node, widest)).collect()
    }

    #[test]
    fn a_node_s_signals_reach_all_others_and_each_is_awaited() {
        for (count, per_machine, widest) in (2..=70).flat_map(|it| [(it, 1, 2), (it, 1, 16), (it, 3, 4)]) {
            let (plans, mut reached) = (plans(count, per_machine, widest), BTreeSet::from([1]));
            for stage in 0..plans[0].len() {
                let told = |node: usize| plans[node][stage].targets.iter().map(|target| target.0 as usize);
                reached.extend(reached.iter().copied().flat_map(told).collect::<Vec<_>>());
                for (node, plan) in plans.iter().enumerate() {
                    let signals = (0..plans.len()).flat_map(told).filter(|&target| target == node);
                    assert_eq!(signals.count(), plan[stage].sources);
                }
            }
            assert_eq!(reached.len(), plans.len());
        }
    }

    #[test]
    fn sixteen_machines_take_one_hop_and_256_take_two() {
        let widths = |count| -> Vec<_> {
            plans(count, 1, 16)[0].iter().map(|stage| stage.sources).filter(|&width| width > 0).collect()
        };
        assert_eq!([widths(16), widths(64), widths(256)], [vec![15], vec![7, 7], vec![15, 15]]);
    }
}
