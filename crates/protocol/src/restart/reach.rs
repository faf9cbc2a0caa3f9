//! For whom a record of the undo log waits. Every member gets every record, in the initiator's order.
//!
//! Why it is safe. A record that waits only for the [holders](super::tree) is one that no member reads until the job goes back, or until
//! an order has come, which follows it on the same path. Once workers may have run, only holders count as heirs of the log. Disks do not
//! say who was a holder, so with `--data` every record waits for all.

use super::{Incarnation, Record};
use serde::{Deserialize, Serialize};

/// Who must have a record before the change is made.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reach {
    /// The initiator and its children.
    Holders,
    /// Every member.
    All,
}

impl Reach {
    pub(super) fn of(records: &[Record], incarnation: &Incarnation, has_data: bool) -> Self {
        let is_only_for_going_back = |record: &Record| match record.unwrapped() {
            Record::Bytes(..) | Record::Grown(_) | Record::Writing(_) | Record::Wrote(_) => true,
            Record::Tally(_) | Record::Tallied(..) | Record::Warden(_) | Record::Workplace(..) => true,
            Record::Read(_) | Record::Link(..) | Record::Code(..) | Record::Given { .. } => true,
            // After going back, every member follows these, to know what its workers are to be shown of the past.
            Record::Name(..) | Record::Filled(_) | Record::Shareable(_) | Record::Looked(_) => {
                incarnation.number == 0
            }
            _ => false,
        };
        if !has_data && records.iter().all(is_only_for_going_back) { Self::Holders } else { Self::All }
    }
}
