//! Who tells whom in a dissemination barrier.
//!
//! The nodes stand in a circle. In each stage, a node signals those that are 1, 2, 3, ... strides ahead of it, and waits
//! for those that are as far behind. The strides are the powers of one radix, so every distance is a sum of one step from
//! each stage, and a node that has heard its last stage has heard of all.

use crate::NodeId;

/// The nodes that one node signals in each stage. It hears from as many.
pub(super) fn stages(nodes: &[NodeId], me: usize, widest: usize) -> Vec<Vec<NodeId>> {
    let count = nodes.len();
    let depth = (1..).find(|&depth| widest.pow(depth) >= count).expect("powers grow");
    let radix = (2_usize..).find(|radix| radix.pow(depth) >= count).expect("powers grow");
    let targets = |stride: usize| {
        let distances = (1..radix).map(|step| step * stride).filter(|&distance| distance < count);
        distances.map(|distance| nodes[(me + distance) % count]).collect()
    };
    // Neighbours come last, since their links have halos to carry first.
    (0..depth).rev().map(|power| targets(radix.pow(power))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn a_node_s_signals_reach_all_others() {
        for (count, widest) in (2..=70).chain([256, 257]).flat_map(|count| [(count, 2), (count, 16)]) {
            let nodes: Vec<_> = (0..count).map(NodeId).collect();
            let mut reached = BTreeSet::from([NodeId(1)]);
            for stage in 0..stages(&nodes, 0, widest).len() {
                let told = |node: &NodeId| stages(&nodes, node.0 as usize, widest).swap_remove(stage);
                reached.extend(reached.iter().flat_map(told).collect::<Vec<_>>());
            }
            assert_eq!(reached.len(), nodes.len());
        }
    }

    #[test]
    fn sixteen_nodes_take_one_hop_and_256_take_two() {
        let widths = |count| -> Vec<_> {
            stages(&Vec::from_iter((0..count).map(NodeId)), 0, 16).iter().map(Vec::len).collect()
        };
        assert_eq!([widths(16), widths(64), widths(256)], [vec![15], vec![7, 7], vec![15, 15]]);
    }
}
