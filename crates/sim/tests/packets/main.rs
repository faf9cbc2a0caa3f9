//! What a saved section costs on the wire in a large job. `--nocapture` prints the figures.

mod rig;

use lockclock_protocol::Limits;
use rig::{Cost, Load, Rig};

const RECORDS: Load = Load {
    machines: 64,
    nodes_per_host: 1,
    workers: 8192,
    locks: 20_000,
    records_per_lock: 1,
    sections_per_s: 300_000.0,
    copies: 2,
    limits: Limits::USUAL,
};

/// Measures once the messages that wait longest have begun to leave.
fn stays_within(budget: Cost, load: Load) {
    let (mut rig, tenth_of_a_second) = (Rig::new(load), load.sections_per_s as u64 / 10);
    rig.run(4 * tenth_of_a_second);
    let cost = rig.run(tenth_of_a_second);
    println!("{cost:.2?}");
    let fits =
        cost.packets <= budget.packets && cost.wire_bytes <= budget.wire_bytes && cost.hops <= budget.hops;
    assert!(fits, "{cost:.2?} exceeds {budget:.2?}");
}

#[test]
fn records_on_64_machines() {
    stays_within(Cost { packets: 2.7, wire_bytes: 1700.0, hops: 4.8 }, RECORDS);
}

#[test]
fn scattered_writes() {
    let load =
        Load { machines: 16, workers: 512, sections_per_s: 40_000.0, records_per_lock: 10_000, ..RECORDS };
    stays_within(Cost { packets: 4.7, wire_bytes: 2000.0, hops: 7.0 }, load);
}

#[test]
fn three_copies() {
    let load = Load { machines: 16, workers: 512, sections_per_s: 75_000.0, copies: 3, ..RECORDS };
    stays_within(Cost { packets: 2.9, wire_bytes: 2500.0, hops: 4.8 }, load);
}
