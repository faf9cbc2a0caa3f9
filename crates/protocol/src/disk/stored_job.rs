//! A job as a label has it, in every format. [`Limits`] may change freely, since only those that are listed here are stored.

use crate::types::crews::Crews;
use crate::types::job::{Consistency, Job, Mode, Regime};
use crate::types::limits::Limits;
use crate::types::racks::Racks;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::num::NonZeroU16;
use std::time::Duration;

/// For `#[serde(with)]`.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Job")]
pub struct StoredJob {
    machines: u16,
    nodes_per_host: u16,
    workers_per_node: NonZeroU16,
    count_main: bool,
    copies: u8,
    mode: Mode,
    #[serde(serialize_with = "store_consistency", deserialize_with = "load_consistency")]
    consistency: Consistency,
    regime: Regime,
    failure_timeout: Duration,
    memory: u64,
    cache: Option<u64>,
    #[serde(serialize_with = "store_limits", deserialize_with = "load_limits")]
    limits: Limits,
    #[serde(skip)]
    racks: Racks,
    #[serde(skip)]
    crews: Crews,
}

/// Folders of formats up to 15 may have `auto`, which now means `release`.
#[derive(Serialize, Deserialize)]
enum StoredConsistency {
    Entry,
    Auto,
    Release,
}

fn store_consistency<S: Serializer>(consistency: &Consistency, serializer: S) -> Result<S::Ok, S::Error> {
    match consistency {
        Consistency::Entry => StoredConsistency::Entry.serialize(serializer),
        Consistency::Release => StoredConsistency::Release.serialize(serializer),
    }
}

fn load_consistency<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Consistency, D::Error> {
    Ok(match StoredConsistency::deserialize(deserializer)? {
        StoredConsistency::Entry => Consistency::Entry,
        StoredConsistency::Auto | StoredConsistency::Release => Consistency::Release,
    })
}

macro_rules! stored_limits {
    ($($name:ident: $type:ty,)*) => {
        #[derive(Serialize, Deserialize)]
        struct StoredLimits {
            $($name: $type,)*
        }

        fn store_limits<S: Serializer>(limits: &Limits, serializer: S) -> Result<S::Ok, S::Error> {
            StoredLimits { $($name: limits.$name,)* }.serialize(serializer)
        }

        fn load_limits<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Limits, D::Error> {
            let stored = StoredLimits::deserialize(deserializer)?;
            Ok(Limits { $($name: stored.$name,)* ..Limits::USUAL })
        }
    };
}

stored_limits! {
    turns_per_visit: u32, grants_to_keep: u8, unsaved_bytes: usize, locks_ahead: usize, bytes_ahead: usize,
    witnessed_releases: usize, revisit_sections: u64, guessed_tokens: u64, pushed_bytes: usize,
    pushed_half_sections: usize, write_back_window_bytes: usize, stamps_per_page: usize, least_blocks: usize,
    entry_bytes: u64, unspilled_blocks: usize, checkpoint_blocks: usize, read_ahead_pages: u64, lone_loads: u64,
    recent_bypasses: usize, relayed_pages: usize, trusted_changes: u16, wasted_bytes: usize, publishing_pages: usize,
    spilling_pages: usize, notified_peers: usize, idle_publications: u16, skips_per_comparison: u8, costly_pages: usize,
    posted_releases: u32, copies_between_sections: usize, repeated_bytes: usize, large_pages: usize, dense_bytes: usize,
    kept_copies: usize, copies_for_loads: usize, thread_arenas: usize, barriers_per_round: u32, widest_stage: usize,
    neighbourhood_bits: u8, shards_per_slot: usize, fewest_shards: usize, nodes_per_tick: usize, untold_saves: u32,
    fill_bytes: usize,
}
