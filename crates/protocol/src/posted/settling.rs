//! A thread applies a log while others may be running.

use super::log::Record;
use super::{Log, Names, Thread};
use crate::LockId;
use crate::types::call::Call;
use lockclock_memory::PageMap;
use std::collections::BTreeSet;

/// What all the threads of a job have in common.
#[derive(Clone, Copy)]
pub struct Commons {
    /// The lock under which every atomic update is made.
    pub lock: LockId,
    /// The marks of other locks.
    pub names: Names,
}

/// Applies a log and empties it. All others can then see its updates.
pub async fn settle(log: &mut Log, commons: Commons, thread: &mut impl Thread) {
    thread.withhold_nothing().await;
    let records = log.records();
    let names = BTreeSet::from_iter(records.iter().filter_map(|record| record.name));
    for &name in &names {
        commons.names.mark_posted(name, thread).await;
    }
    let publishes = true;
    planted::bug!(UpdateOvertakesWrites => let publishes = false);
    if publishes {
        thread.call(Call::Publish).await;
    }
    thread.call(Call::Lock(commons.lock)).await;
    let mut has_taken_name = false;
    for &name in &names {
        has_taken_name |= commons.names.is_taken(name, thread).await;
    }
    if !has_taken_name {
        apply_and_unlock(&records, [commons.lock], thread).await;
    } else {
        // The holder of a name may be waiting for an earlier batch.
        thread.call(Call::UnlockOwn(commons.lock)).await;
        for batch in records.chunk_by(|one, other| one.batch == other.batch) {
            let locks = batch[0].name.into_iter().chain([commons.lock]);
            for lock in locks.clone() {
                thread.call(Call::Lock(lock)).await;
            }
            apply_and_unlock(batch, locks.rev(), thread).await;
        }
    }
    log.clear();
}

async fn apply_and_unlock(
    records: &[Record<'_>],
    locks: impl IntoIterator<Item = LockId>,
    thread: &mut impl Thread,
) {
    apply(records, thread).await;
    thread.call_unseen(locks.into_iter().map(Call::UnlockOwn).chain([Call::Publish]).collect()).await;
}

/// Applies records to pages that no other thread updates meanwhile.
pub(super) async fn apply(records: &[Record<'_>], thread: &mut impl Thread) {
    thread.call(Call::Foresee(PageMap::from_iter(records.iter().map(|record| record.page)))).await;
    for record in records {
        thread.apply(record.page, record.runs).await;
    }
}
