//! `--profile`: gathers the nodes' updates, and makes a `table` of them, with `advice`.

mod advice;
mod table;

pub use table::Table;

use super::setting::Setting;
use lockclock_node::profile::{Profile, Update};
use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Instant;

/// All that has been heard of a job's profile, in all its incarnations. Any thread may add to it.
pub struct Gatherer {
    started: Instant,
    heard: Mutex<Heard>,
}

#[derive(Default)]
struct Heard {
    ended: Profile,
    /// For each source, the number of its latest update, and the phases that were then under way.
    latest: BTreeMap<u64, (u64, Profile)>,
}

impl Gatherer {
    pub fn new() -> Self {
        Self { started: Instant::now(), heard: Mutex::default() }
    }

    /// Updates from other machines may come out of order, and a node's last may come twice.
    pub fn hear(&self, update: Update) {
        let Heard { ended, latest } = &mut *self.heard.lock().expect("a panic aborts");
        let latest = latest.entry(update.source).or_default();
        if update.number != latest.0 {
            ended.merge(update.ended);
        }
        if update.number > latest.0 {
            *latest = (update.number, update.under_way);
        }
    }

    /// The table of the job so far, unless nothing has been heard, as on a machine that leaves this to the first.
    pub fn finish(&self, setting: &Setting) -> Option<Table> {
        let Heard { mut ended, latest } = std::mem::take(&mut *self.heard.lock().expect("a panic aborts"));
        latest.into_values().for_each(|(_, under_way)| ended.merge(under_way));
        ended.settle_all();
        if ended.rows.is_empty() {
            return None;
        }
        let table = Table::new(ended, setting, self.started.elapsed().as_secs_f64());
        let advice = advice::for_rows(&table.rows, table.wall_s, setting.job.machines, setting.job.regime);
        Some(Table { advice, ..table })
    }
}
