//! Memory orders, as libatomic's functions take them.

pub const ACQUIRE: u32 = 2;
pub const RELEASE: u32 = 3;
pub const SEQ_CST: u32 = 5;

/// That of a `volatile` store: release, and a bit that libatomic ignores. It tells the runtime that the store belongs to the
/// critical section that it is made in, as an atomic's does not.
pub const VOLATILE_RELEASE: u32 = RELEASE | 0x100;

/// The order that LLVM calls `name`.
pub fn named(name: &str) -> Option<u32> {
    let orders =
        [("monotonic", 0), ("acquire", ACQUIRE), ("release", RELEASE), ("acq_rel", 4), ("seq_cst", SEQ_CST)];
    orders.into_iter().find(|order| order.0 == name).map(|order| order.1)
}
