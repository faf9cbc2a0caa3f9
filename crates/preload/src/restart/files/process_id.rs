//! The process id of a threads program that has gone back. If any of its threads had asked for that, all keep the old one, since
//! files may be named after it. Otherwise they take the one that `main`'s process has now, by which other programs can reach it.
//!
//! `main`'s node asks the kernel for a kept id. If that is refused, other programs cannot use it.

use super::line::query;
use crate::base::context::{MAIN, is_rank, me};
use crate::base::signals::{self, HAS_FORMER_ID, KNOWS_ITS_ID};
use lockclock_sys::warden::{FromWorker, ToWorker};

/// To be called before a worker is saved, or leaves the job.
pub fn keep_if_known() {
    if !is_rank() && KNOWS_ITS_ID.replace(false) {
        query(&FromWorker::KnowsId(signals::mains_process()));
    }
}

/// To be called in a copy, before it waits for the others.
pub fn offer() {
    if !is_rank() && me() == MAIN {
        query(&FromWorker::OffersId(signals::own_process()));
    }
}

/// To be called after that.
pub fn adopt() {
    if !is_rank() {
        let ToWorker::Id(id) = query(&FromWorker::AskId) else { unreachable!("there is no other answer") };
        HAS_FORMER_ID.set(id.is_none());
        id.into_iter().for_each(signals::set_mains_process);
    }
}
