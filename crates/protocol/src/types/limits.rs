//! The sizes and counts at which the protocol changes its course.
//!
//! A limit belongs here if a small program would never reach it. The simulator then runs with it shrunk, so that
//! its programs take the paths meant for large ones. No promise may depend on a limit's value.

use serde::{Deserialize, Serialize};

/// Declares each limit once, as `name: type = usual, shrunk;`.
macro_rules! limits {
    ($($(#[$doc:meta])* $name:ident: $type:ty = $usual:expr, $shrunk:expr;)*) => {
        /// A job's limits: the same on every node and in every worker.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, smart_default::SmartDefault)]
        pub struct Limits {
            $($(#[$doc])* #[default($usual)] pub $name: $type,)*
        }

        impl Limits {
            /// What real jobs run with.
            pub const USUAL: Self = Self { $($name: $usual,)* };
            /// So small that a program of a few pages reaches them.
            pub const SHRUNK: Self = Self { $($name: $shrunk,)* };
        }
    };
}

limits! {
    // Locks.

    /// Sections that a token serves in one visit, unless more workers were waiting for it, or it is to be kept and no other node has asked.
    turns_per_visit: u32 = 32, 2;
    /// Grants in a row to one node after which it keeps the token.
    grants_to_keep: u8 = 3, 2;
    /// Unsaved bytes that a token may carry on. With more it waits until they are saved.
    unsaved_bytes: usize = 16 << 10, 100;
    /// With `--run-ahead`, the locks that may have unsaved releases at one node. Beyond it, unlocks wait.
    locks_ahead: usize = 4096, 3;
    /// The same for the unsaved bytes of one lock.
    bytes_ahead: usize = 256 << 10, 200;
    /// Releases that a node's witness may keep for it. Beyond it, unlocks wait for their locks' homes.
    witnessed_releases: usize = 4096, 5;
    /// A node's first so many sections have a witness only if their tokens stay.
    sections_before_deposits: u64 = 64, 0;
    /// A lock that a node takes again within so many of its sections counts as revisited.
    revisit_sections: u64 = 1024, 4;
    /// The most tokens that are asked for ahead of a worker that takes locks at even distances.
    guessed_tokens: u64 = 16, 2;
    /// Saved bytes that a grant may always bring. See [`Self::push_limit`].
    pushed_bytes: usize = 1024, 8;
    /// What it may bring besides, in halves of what a section changes.
    pushed_half_sections: usize = 4, 1;
    /// Bytes that a lock's home writes back before it awaits their acknowledgements.
    write_back_window_bytes: usize = 4 << 20, 64;

    // Bindings.

    /// The most runs of bytes that a node proposes to bind when it pays one lock's debt.
    proposals_per_debt: usize = 64, 3;
    /// A node that has paid so many debts proposes to bind stray pages as its sections fetch them.
    debts_before_first_use: u64 = 16, 1;
    /// The most spans that are bound on one page.
    spans_per_page: usize = 128, 6;
    /// A binding and a breach each cost about as much as the write-backs of so many releases.
    releases_to_pay: u64 = 4, 1;
    /// Each breach that comes sooner has so many times as many proposals refused as the last.
    refusals_per_breach: u32 = 4, 1;

    // Pages.

    /// Stamps that a page may tell apart before those below the low watermark are merged.
    stamps_per_page: usize = 8, 1;
    /// Blocks that stay however small `--cache` is, so that the rows which one stencil reads are there together.
    least_blocks: usize = 16, 1;
    /// Without `--cache`, the bytes that a node may spend on locks and blocks that it has met.
    entry_bytes: u64 = 1 << 30, 64 << 10;
    /// The blocks that workers began to use last stay however short the machine is. They may still be filling them.
    unspilled_blocks: usize = 256, 1;
    /// The blocks that a machine reads for a checkpoint at one time. Its node has them too meanwhile.
    checkpoint_blocks: usize = 16, 2;
    /// If some machine has so many to read that no worker can write, all read those first, while the workers run.
    drafted_pages: usize = 16384, 3;
    /// A worker that has so many open closes them at a cut, so that the next has only those that it has come back to.
    pages_closed_at_cut: usize = 1024, 2;
    /// The most pages that are fetched ahead of one fault.
    read_ahead_pages: u64 = 8192, 3;
    /// The most of which it asks whether they are blank.
    probed_pages: u64 = 4096, 70;
    /// The most that are fetched on the strength of where in its allocation a worker is. Beyond so many, a run counts as long.
    streamed_pages: u64 = 2048, 2;
    /// A node that comes to write more pages of another's block is sent their diffs only once it has fetched them again.
    edge_pages: usize = 8, 1;
    /// A worker that opens more of other nodes' pages between two publications is filling or clearing an array, and wants no diffs of it.
    filled_pages: usize = 1024, 3;
    /// After so many faults for scattered loads, with no publication between, each brings its whole block.
    lone_loads: u64 = 256, 2;
    /// A page goes into the image if a section wants it, or its neighbour, within so many bypasses of the last time.
    recent_bypasses: usize = 64, 1;
    /// So many pages are worth asking another reader to pass on, which takes one hop more.
    relayed_pages: usize = 16, 1;
    /// The most changes, or publications, that pass before faults must prove again that a shared page is used.
    trusted_changes: u16 = 4096, 2;
    /// The bytes that may come for a page that is under such a test. A step may change it in several loops.
    wasted_bytes: usize = 4096, 300;
    /// Pages that a node may have on their way to their homes. Beyond it, publications wait.
    publishing_pages: usize = 2048, 3;
    /// The same for spills. Faults wait while the machine wants as many again.
    spilling_pages: usize = 8192, 3;
    /// With notices on their way to more nodes than this, further ones for the same nodes wait, and leave together.
    notified_peers: usize = 16, 1;
    /// Publications for which a homed page may be written without a change. By then, comparing has cost as much as a fault.
    idle_publications: u16 = 16, 2;
    /// So many publications that skip a block count as one of those.
    skips_per_comparison: u8 = 8, 2;
    /// Comparing so many pages of a block costs more than closing it and opening it again.
    costly_pages: usize = 16, 1;

    // Workers.

    /// Releases that a worker posts under one bias. The next is answered, so that the node never falls far behind.
    posted_releases: u32 = 256, 3;
    /// Pages that a worker writes in private copies between two sections, before it opens pages of the image.
    copies_between_sections: usize = 2, 1;
    /// If a worker's other sections would send a release's bytes again, and so many in all, it publishes them instead.
    repeated_bytes: usize = 1 << 20, 24;
    /// Where unlocks run ahead, a section that changes so many pages densely is stored in the image, and not released.
    large_pages: usize = 64, 2;
    /// A page is changed densely from so many bytes on. With fewer, its diff is far cheaper to send than the page.
    dense_bytes: usize = 256, 1;
    /// Private copies that a worker keeps from one section to the next.
    kept_copies: usize = 16, 3;
    /// Those that it keeps besides, of pages that can never be mapped.
    unshareable_copies: usize = 16, 0;
    /// Any more of those go after so many unlocks and publications without a change.
    unshareable_patience: u8 = 64, 2;
    /// With so many private copies, a section maps the pages that it reads.
    copies_for_loads: usize = 64, 2;
    /// Places for threads' stacks, after which they are dealt again. The address space holds no more than the usual.
    thread_arenas: usize = 34_800, 200;

    // Barriers.

    /// Barriers that pass without a round before one is run beside them, so that the low watermark moves on.
    barriers_per_round: u32 = 32, 2;
    /// So many machines of a mesh tell each other of their arrivals directly. More do so in stages, of a hop each.
    widest_stage: usize = 16, 2;

    // Posted updates.

    /// A thread settles its log when that has so many bytes. Each time, the pages cross the network.
    posted_bytes: usize = 64 << 20, 1500;
    /// A page's updates are summed in a shadow, if they may be, once they have so many.
    shadowed_bytes: usize = 2 << 10, 24;
    /// A team's parcels are applied in slices once they have so many in all.
    sliced_bytes: usize = 1 << 20, 300;
    /// So many pages in a row go to one member then.
    slice_pages: u64 = 64, 1;
    /// The meetings after a reduction at which a team expects another.
    expected_reductions: u64 = 64, 4;

    // Shards.

    /// Locks whose addresses differ only in so many low bits are in one shard.
    neighbourhood_bits: u8 = 10, 0;
    /// Shards that each node leads at first. More spread a repair wider; fewer batch better.
    shards_per_slot: usize = 8, 1;
    /// Shards that even the smallest job has.
    fewest_shards: usize = 64, 4;
    /// A backup's confirmation is a packet of its own, and the more nodes share the saves, the fewer it tells of. So it
    /// waits one tick for every so many nodes.
    nodes_per_tick: usize = 32, 2;
    /// But with so many saves to tell of, it waits for one tick only. Until it comes, each grant must merge them.
    untold_saves: u32 = 16, 3;
    /// Bytes of a shard that are on their way to a new copy at one time. It bounds what repair adds to a link.
    fill_bytes: usize = 512 << 10, 64;

    /// In a job of up to so many nodes, each meets every other at the start, and tells it of each epoch and of its end.
    acquainted_nodes: usize = 32, 2;

    // Wardens.

    /// The members that exchange beats with every machine.
    monitors: usize = 5, 3;
    /// The members to which one passes orders on.
    fan_out: usize = 16, 2;
}

impl Limits {
    /// The most debts that a token carries. With more it waits at the gate.
    pub(crate) fn carried_debts(&self) -> usize {
        self.locks_ahead.min(64)
    }

    /// The most blocks that such a debt names. A token waits for one that has changed more.
    pub(crate) fn blocks_per_debt(&self) -> usize {
        self.large_pages.min(16)
    }

    /// The most saved bytes that are pushed to an acquirer, for a lock whose sections change `section`.
    /// It will probably want about as many as a section changes, and a fault for them costs a round trip.
    pub(crate) fn push_limit(&self, section: usize) -> usize {
        self.pushed_bytes + section * self.pushed_half_sections / 2
    }
}
