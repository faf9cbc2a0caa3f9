//! What one service must ask of another, or of the process. None may import those, so they are named here when a worker starts.

use libc::c_int;
use lockclock_sys::holds::Hold;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::OnceLock;

pub struct Neighbours {
    /// Runs some work that writes to these descriptors where no trap sees it, and has their mappings follow.
    pub around_unseen_writes: fn(&[c_int], &mut dyn FnMut()),
    /// Notes that such a write has been made to these offsets of an inode, from anywhere.
    pub note_unseen_write: fn(u64, Range<u64>),
    /// Has mappings follow those, if this is a place where they can.
    pub show_unseen_writes: fn(),
    /// Has mapped files get their stores, before a write that no trap sees and that another program may notice.
    pub before_sign: fn(),
    /// Has the thread's timer run, though the program may have no other thread yet.
    pub start_ticks: fn(),
    /// Whether a descriptor leads where standard output or error does.
    pub is_output: fn(c_int) -> bool,
    /// Sends on this thread's unfinished lines.
    pub flush_output: fn(),
    pub may_have_children: fn() -> bool,
    /// The inodes of the files that the program's descendants have. `None` if it has no descendant.
    pub childrens_holds: fn() -> Option<BTreeMap<u64, Hold>>,
}

/// As they are in a process that has no services.
const NONE: Neighbours = Neighbours {
    around_unseen_writes: |_, work| work(),
    note_unseen_write: |_, _| (),
    show_unseen_writes: || (),
    before_sign: || (),
    start_ticks: || (),
    is_output: |_| false,
    flush_output: || (),
    may_have_children: || false,
    childrens_holds: || None,
};

static NEIGHBOURS: OnceLock<Neighbours> = OnceLock::new();

pub fn introduce(neighbours: Neighbours) {
    NEIGHBOURS.get_or_init(|| neighbours);
}

pub fn neighbours() -> &'static Neighbours {
    NEIGHBOURS.get().unwrap_or(&NONE)
}
