//! The paths that notes take among the members of one incarnation, so that none has many connections.
//!
//! The members form a tree, with the initiator at its root. Its children and it are the *holders* of the undo log: they also reach each
//! other directly, and a record may wait only for them. In a small job every member is one.
//!
//! Why it is safe. Each connection keeps its order, and each member passes letters on in the order in which they came. All that the
//! initiator sends to one member takes one path, whether it is for that member alone or for all. So does all that it is sent by one.

use super::{Incarnation, Note, Peer, Ranking};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// A note on its way.
#[derive(Clone, Serialize, Deserialize)]
pub struct Letter {
    pub(super) from: Peer,
    /// Its receiver, unless it is for all.
    pub(super) to: Option<Peer>,
    /// What it says.
    pub note: Note,
}

/// What a warden is to do next with a note.
pub enum Delivery {
    /// Have it handled. It is from this member.
    Here(Peer, Note),
    /// Send it to each of these.
    Away(Vec<Peer>, Letter),
}

/// As one member sees it. Members are numbered in the order of the [`Ranking`], level by level.
#[derive(Default)]
pub struct Tree {
    members: Vec<Peer>,
    numbers: BTreeMap<Peer, usize>,
    me: usize,
    fan_out: usize,
}

impl Tree {
    /// Nothing, for a spare.
    pub fn new(me: Peer, incarnation: &Incarnation, ranking: Ranking) -> Option<Self> {
        let members =
            Vec::from_iter(Ranking::places(incarnation).into_iter().map(|it| incarnation.members[it]));
        let numbers = BTreeMap::from_iter(members.iter().copied().zip(0..));
        Some(Self { me: *numbers.get(&me)?, members, numbers, fan_out: ranking.fan_out })
    }

    pub fn parent(&self) -> Option<Peer> {
        self.parent_of(self.me).map(|it| self.members[it])
    }

    pub fn children(&self) -> &[Peer] {
        &self.members[self.below(self.me..self.me + 1)]
    }

    /// This member and all below it.
    pub fn subtree_size(&self) -> usize {
        let levels =
            std::iter::successors(Some(self.me..self.me + 1), |level| Some(self.below(level.clone())));
        levels.map(|level| level.len()).take_while(|&count| count > 0).sum()
    }

    pub fn log_holders(&self) -> usize {
        self.members.len().min(self.fan_out + 1)
    }

    pub fn holds_log(&self) -> bool {
        self.me < self.log_holders()
    }

    /// Those to whom this member passes a letter on.
    pub fn next_hops(&self, letter: &Letter) -> Vec<Peer> {
        let Some(to) = letter.to else {
            let back = self.numbers.get(&letter.from).and_then(|&from| self.towards(from));
            let neighbours = self.parent_of(self.me).into_iter().chain(self.below(self.me..self.me + 1));
            return neighbours.filter(|&it| Some(it) != back).map(|it| self.members[it]).collect();
        };
        let Some(&number) = self.numbers.get(&to).filter(|&&it| it != self.me) else { return Vec::new() };
        planted::bug!(NotesTakeShortCuts => return vec![to]);
        let holder = self
            .path_up(number)
            .find(|&it| it < self.log_holders())
            .filter(|&it| self.holds_log() && it != self.me);
        match letter.note {
            // A share has few holders, and is too large to be passed on.
            Note::Piece(_) | Note::Taken => vec![to],
            _ => Vec::from_iter(holder.or(self.towards(number)).map(|it| self.members[it])),
        }
    }

    /// The neighbour on the way to another member.
    fn towards(&self, other: usize) -> Option<usize> {
        let child = self.path_up(other).find(|&it| self.parent_of(it) == Some(self.me));
        child.or(self.parent_of(self.me)).filter(|_| other != self.me)
    }

    fn path_up(&self, number: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(number), |&it| self.parent_of(it))
    }

    fn parent_of(&self, number: usize) -> Option<usize> {
        Some(number.checked_sub(1)? / self.fan_out)
    }

    /// The children of these.
    fn below(&self, level: Range<usize>) -> Range<usize> {
        let first_child = |number: usize| self.members.len().min(number * self.fan_out + 1);
        first_child(level.start)..first_child(level.end)
    }
}
