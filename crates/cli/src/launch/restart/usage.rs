//! How long this machine's workers have run, and waited for cores, by the kernel's scheduler statistics.

use lockclock_protocol::restart::Usage;
use std::collections::BTreeMap;
use std::time::Duration;
use std::{fs, thread};

/// The totals of each process and thread at the last reading.
#[derive(Default)]
pub struct Meter(BTreeMap<(u32, i32), Usage>);

fn total_of((pid, thread): (u32, i32)) -> Option<Usage> {
    let text = fs::read_to_string(format!("/proc/{pid}/task/{thread}/schedstat")).ok()?;
    let mut times = text.split_whitespace().filter_map(|it| it.parse().ok()).map(Duration::from_nanos);
    Some(Usage { ran: times.next()?, waited: times.next()? })
}

impl Meter {
    /// That of the busiest of these threads, since the last reading.
    pub fn read(&mut self, threads: Vec<(u32, i32)>) -> Usage {
        let totals = threads.into_iter().filter_map(|it| Some((it, total_of(it)?))).collect();
        let earlier = std::mem::replace(&mut self.0, totals);
        let usages = self.0.iter().map(|(thread, now)| {
            let then = earlier.get(thread).copied().unwrap_or_default();
            Usage { ran: now.ran.saturating_sub(then.ran), waited: now.waited.saturating_sub(then.waited) }
        });
        let busiest = usages.clone().max_by_key(|it| it.busy()).unwrap_or_default();
        let cores = thread::available_parallelism().map_or(1, |it| it.get() as u32);
        let for_neighbours = (usages.map(|it| it.ran).sum::<Duration>() / cores).saturating_sub(busiest.ran);
        Usage { waited: busiest.waited.saturating_sub(for_neighbours), ..busiest }
    }
}
