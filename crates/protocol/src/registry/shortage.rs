//! What the user is told when a machine is out of memory.

use crate::NodeId;
use std::num::NonZeroU64;

/// The program has allocated `bytes`, and a machine like the node's holds `capacity` of them.
pub(super) fn reason(NodeId(node): NodeId, bytes: u64, capacity: NonZeroU64, machines: u16) -> String {
    let amount = match bytes.div_ceil(1_000_000) {
        megabytes @ ..1000 => format!("{megabytes} MB"),
        _ => format!("{:.1} GB", bytes as f64 / 1e9),
    };
    let need = match bytes.div_ceil(capacity.get()) {
        0 | 1 => format!(
            "only {amount} of shared memory, for which such a machine has room; look at what its workers \
             keep to themselves, and at what else runs there"
        ),
        filled => {
            format!("{amount} so far, which would fill {filled} such machines, and the job has {machines}")
        }
    };
    format!("node {node}'s machine is out of memory. The program has allocated {need}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_program_that_outgrows_a_machine_is_told_how_many_it_needs() {
        let said = |bytes| reason(NodeId(1), bytes, NonZeroU64::new(8_000_000_000).unwrap(), 2);
        assert!(said(0).contains("only 0 MB of shared memory"));
        assert!(said(4096).contains("only 1 MB of shared memory"));
        assert!(said(20_000_000_000).contains("20.0 GB so far, which would fill 3 such machines"));
    }
}
