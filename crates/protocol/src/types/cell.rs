//! The *cells* of a *sealed* page, which has too many locks' bytes to tell every node of each [span](super::binding).
//!
//! A node takes no byte of such a page for unbound just because it knows of no cell there. So a new cell needs no notice: a worker's first
//! use *books* the bytes at their home, which answers with all the cells that its node has not yet heard of.
//!
//! A section may hold several locks, and nothing says which of them guards a byte. So a cell is bound to all of them, and each later use
//! narrows that *lockset* to the locks that it holds too, as in Eraser.
//!
//! Why it is safe. A cell is read only where all the tokens of its lockset are, and a store there is loose unless all those locks are
//! held, so that each of them carries it. A lockset only shrinks, and is never empty. So whatever two nodes have heard of one cell,
//! both include its last lock, whose token brings the one's stores to the other.

use super::binding::Span;
use crate::{LockId, NodeId};
use lockclock_memory::Page;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::collections::BTreeMap;

/// A lockset begins with at most so many of its section's innermost locks.
pub(crate) const MOST_LOCKS: usize = 8;

/// Some locks.
pub type Lockset = SmallVec<[LockId; 2]>;

/// Who may use a cell.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Users {
    /// A node that has the tokens of all these locks.
    Holders(Lockset),
    /// One node, with no lock. Its publications need no notice.
    Node(NodeId),
    /// Every node, as on a page that is not bound.
    All,
}

/// Some bytes of a sealed page. Its span never changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cell {
    /// Which.
    pub span: Span,
    /// Whose.
    pub users: Users,
}

/// A worker's wish to use some bytes of a sealed page.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Booking {
    /// The page.
    pub page: Page,
    /// The bytes.
    pub span: Span,
    /// The locks that it holds.
    pub held: Lockset,
}

/// A node's question about a block's sealed pages.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Inquiry {
    /// Counts the node's inquiries.
    pub number: u64,
    /// The pages, each with the version through which the node knows its cells.
    pub known: Vec<(Page, u64)>,
    /// This is made first.
    pub booking: Option<Booking>,
}

/// The answer for one of those pages, if it is still sealed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CellNews {
    /// The page.
    pub page: Page,
    /// After the first version, and through the second. Each change to a cell makes one.
    pub versions: (u64, u64),
    /// The cells that have changed.
    pub cells: Vec<Cell>,
}

/// The bytes that an instruction uses on a sealed page.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Operand {
    /// Which.
    pub span: Span,
    /// How often its worker has done anything that could show it another's writes.
    pub synchronisations: u64,
}

/// One page's, by their first bytes. None overlaps another, so there are no more than the page has bytes.
#[derive(Default)]
pub(crate) struct Cells(pub BTreeMap<u16, Cell>);

impl Cell {
    pub(crate) fn is_sound(&self) -> bool {
        self.span.is_sound()
            && !matches!(&self.users, Users::Holders(it) if !(1..=MOST_LOCKS).contains(&it.len()))
    }

    pub(crate) fn locks(&self) -> &[LockId] {
        if let Users::Holders(locks) = &self.users { locks } else { &[] }
    }
}

impl Cells {
    /// Those that have any of these bytes, the last first.
    pub fn meeting(&self, span: Span) -> impl Iterator<Item = &Cell> {
        self.0.range(..span.end).rev().map(|(_, cell)| cell).take_while(move |it| it.span.end > span.start)
    }

    /// Whether each of these bytes is in a cell that `is_fit`.
    pub fn cover(&self, span: Span, is_fit: impl Fn(&Cell) -> bool) -> bool {
        let lower = |end, cell: &Cell| (cell.span.end >= end && is_fit(cell)).then_some(cell.span.start);
        self.meeting(span).try_fold(span.end, lower).is_some_and(|start| start <= span.start)
    }

    /// The longest run of such bytes around these, if they are such themselves.
    pub fn run_around(&self, span: Span, is_fit: impl Fn(&Cell) -> bool) -> Option<Span> {
        if !self.cover(span, &is_fit) {
            return None;
        }
        let mut run = self.meeting(span).fold(span, |run, cell| run.hull(cell.span));
        let (earlier, later) = (self.0.range(..run.start).rev(), self.0.range(run.end..));
        for side in
            [&mut earlier.map(|it| it.1) as &mut dyn Iterator<Item = &Cell>, &mut later.map(|it| it.1)]
        {
            while let Some(cell) = side.next()
                && (cell.span.end == run.start || cell.span.start == run.end)
                && is_fit(cell)
            {
                run = run.hull(cell.span);
            }
        }
        Some(run)
    }

    /// The runs of these bytes that are in no cell.
    pub fn holes(&self, span: Span) -> Vec<Span> {
        let (mut holes, mut end) = (Vec::new(), span.end);
        for cell in self.meeting(span) {
            holes.push(Span { start: cell.span.end, end });
            end = cell.span.start;
        }
        holes.push(Span { start: span.start, end });
        holes.retain(|hole| hole.start < hole.end);
        holes
    }

    pub fn insert(&mut self, cell: Cell) {
        self.0.insert(cell.span.start, cell);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn span(start: u16, end: u16) -> Span {
        Span { start, end }
    }

    #[test]
    fn a_run_ends_at_a_hole_or_at_an_unfit_cell() {
        let mut cells = Cells::default();
        for (start, end) in [(0, 2), (2, 4), (4, 6), (6, 8), (8, 9), (10, 12)] {
            cells.insert(Cell { span: span(start, end), users: Users::All });
        }
        let around = |start, end| cells.run_around(span(start, end), |cell| cell.span.start != 2);
        assert_eq!(
            [around(7, 8), around(5, 9), around(0, 1)],
            [span(4, 9), span(4, 9), span(0, 2)].map(Some)
        );
        assert_eq!([around(3, 5), around(8, 11), around(9, 10), around(11, 13)], [None; 4]);
        assert_eq!(cells.holes(span(7, 14)), [span(12, 14), span(9, 10)]);
        assert_eq!(cells.holes(span(1, 5)), []);
    }
}
