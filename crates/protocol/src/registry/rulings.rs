//! The registry's ruling on a circle's meeting that was cut short.
//!
//! Why it is safe. A node lets its members pass a meeting only when every node of the circle has had every arrival.
//! So one node's word is enough for a ruling: if it lacked an arrival, nobody has passed; if it had them all,
//! everybody may. The first word to be logged holds for all the members.

use super::Registry;
use crate::types::call::{Answer, Barrier};
use crate::{Epoch, WorkerId};
use serde::{Deserialize, Serialize};

/// Names a circle. Later circles have greater names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CircleId(pub Epoch, pub u64);

/// A meeting that a worker was waiting at when its node adjourned. The registry rules on it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Meeting {
    /// The circle, and which of its meetings.
    pub number: (CircleId, u32),
    /// The members, the serial one first.
    pub members: Vec<WorkerId>,
    /// The node had every arrival, and their writes are now at their homes.
    pub complete: bool,
}

impl Registry {
    /// A worker comes from a meeting that its circle did not finish.
    pub(super) fn resume(&mut self, worker: WorkerId, barrier: Barrier, meeting: &Meeting) {
        let met = match self.record(worker).ruling {
            // Somebody went on to a later meeting, and so has passed this one.
            Some((ruled, met)) if ruled >= meeting.number => met || ruled > meeting.number,
            _ => {
                for &member in &meeting.members {
                    self.record(member).ruling = Some((meeting.number, meeting.complete));
                }
                meeting.complete
            }
        };
        planted::bug!(MeetingNotRuled => let met = meeting.complete);
        if met {
            self.answer(
                worker,
                Ok(Answer::Passed { serial: meeting.members.first() == Some(&worker) }),
                true,
            );
        } else {
            self.arrive(worker, barrier);
        }
    }
}
