//! Records that straddle two pages.
//!
//! A section that waits for one of those pages would then wait for the other. So a node learns how near to a page's edge such
//! sections have first faulted, and a later fault that is as near has the neighbour fetched too.
//!
//! Why it is safe. This only chooses pages.

use super::PageUser;
use super::fault::Fault;
use crate::WorkerId;
use crate::context::Context;
use lockclock_memory::{Address, PAGE_SIZE, Page, PageSet};

/// A section that comes from further away is probably going through an array.
const FARTHEST: usize = PAGE_SIZE / 4;
/// After so many guesses the distance is learned afresh, since a guess that was right cannot be told from one that was not.
const MOST_GUESSES: u16 = 256;

/// How far from one edge of a page sections have begun that went on beyond it.
#[derive(Default)]
struct Reach {
    bytes: usize,
    guesses: u16,
}

impl Reach {
    /// Only a few of the distances that occur have been seen, so it allows for more.
    fn learn(&mut self, distance: usize) {
        if distance <= FARTHEST {
            self.bytes = self.bytes.max(distance + distance / 4);
        }
    }

    fn guess(&mut self, distance: usize) -> bool {
        let is_near = distance <= self.bytes;
        self.guesses += u16::from(is_near);
        if self.guesses == MOST_GUESSES {
            *self = Self::default();
        }
        is_near
    }
}

#[derive(Default)]
pub(super) struct Straddles {
    forward: Reach,
    backward: Reach,
}

/// The distances to the next page, and to the one before.
fn distances(address: Address) -> (usize, usize) {
    (PAGE_SIZE - address.offset(), address.offset() + 1)
}

impl PageUser {
    /// A section has to wait for a page. Sends for its neighbour, if the section will probably reach that too.
    pub fn bring_neighbour(&mut self, worker: WorkerId, fault: &Fault, cx: &mut Context) {
        planted::bug!(StraddlingRecordWaitsTwice => return);
        let (page, Straddles { forward, backward }) = (fault.page(), &mut self.straddles);
        match self.accounts.of(worker).last_wait.replace(fault.address) {
            Some(last) if last.page().next() == page => return forward.learn(distances(last).0),
            Some(last) if last.page() == page.next() => return backward.learn(distances(last).1),
            _ => {}
        }
        let neighbour = match distances(fault.address) {
            (ahead, _) if page.next() < Page::END && forward.guess(ahead) => page.next(),
            (_, behind) if page.0 > 0 && backward.guess(behind) => Page(page.0 - 1),
            _ => return,
        };
        // It is bound as its own fault would have had it, but tells nothing of what sections write.
        if cx.job.keeps_debts() {
            let stray = self.accounts.of(worker).stray;
            self.note_stray(worker, neighbour, fault.under, cx);
            self.accounts.of(worker).stray = stray;
        }
        self.bring_up_to_date([(neighbour.block(), PageSet::of(neighbour))].into_iter(), cx);
    }
}
