//! Keeps checkpoints from running a machine out of memory, which would kill its warden and lose what that keeps.

use lockclock_launch::units::show_size;
use lockclock_node::shortage::Gauge;
use lockclock_protocol::restart::IS_TOO_LARGE;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Pages that are read between two looks at the free memory.
const PAGES_PER_LOOK: usize = 4096;

/// What one machine's share may take as it is read.
pub struct Budget {
    gauge: Gauge,
    /// What must be left for the shares of other machines, which will probably be as large.
    reserve: u64,
    pages: AtomicUsize,
}

impl Budget {
    pub fn new(copies: u8) -> Self {
        let gauge = Gauge::of_warden();
        let spare = gauge.spare();
        Self { gauge, reserve: spare - spare / u64::from(copies), pages: AtomicUsize::new(0) }
    }

    /// To be told before so many pages are read.
    pub fn spend(&self, pages: usize) -> io::Result<()> {
        let is_due = self.pages.fetch_add(pages, Relaxed) % PAGES_PER_LOOK + pages >= PAGES_PER_LOOK;
        match is_due && self.gauge.spare() <= self.reserve {
            true => Err(io::Error::other(IS_TOO_LARGE)),
            false => Ok(()),
        }
    }
}

/// The bytes that this machine has to spare, once the warden has given back all that it has freed.
pub fn room() -> u64 {
    lockclock_launch::heap::trim();
    Gauge::of_warden().spare()
}

/// Refuses to take more than this machine has room for.
pub fn afford(bytes: u64, host: &str) -> Result<(), String> {
    let spare = Some(Gauge::of_warden().spare()).filter(|&spare| bytes <= spare).unwrap_or_else(room);
    if bytes <= spare {
        return Ok(());
    }
    let (bytes, spare) = (show_size(bytes as f64), show_size(spare as f64));
    Err(format!(
        "{host} needs {bytes} more of memory for its part of the checkpoint, and has {spare} to spare"
    ))
}
