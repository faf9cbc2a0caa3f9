//! OpenMP's tasks: the [`Board`] on which a team's members offer them to each other.
//!
//! It lies in shared memory, under the team's lock, and zeroes are an empty one. A member that waits for something says what it
//! [wants](Want). It is then given a task that it may run meanwhile, or sleeps until another member is told to wake it.
//!
//! Why it is safe. A task is given out once, and only when its predecessors have left the board, which each does when it is over.
//! A member that waits within a task is given only that task's descendants, as OpenMP asks, so nothing beneath it on its stack can be
//! needed by them. It can always be given what it waits for, or what that waits for, so no wait depends on an idle member. After every
//! change, each sleeper is woken whose want is met, and one for each ready task that a sleeper may run.

mod roll_call;
#[cfg(test)]
mod tests;

pub use roll_call::RollCall;

use std::time::Duration;

/// A task's maker waits for any further predecessors before it offers it.
pub const MAX_PREDECESSORS: usize = 6;
/// A board has room for so many tasks for each member. The maker of a further one runs it at once.
pub const SLOTS_PER_MEMBER: usize = 16;
/// So many of one site's tasks are offered, for each member, before any has shown that it was worth that.
const TRIALS_PER_MEMBER: usize = 4;
/// A task pays for one offer with so many times as long as that took. It is also taken and reported, and its pages must move.
const PRICE_OF_AN_OFFER: u32 = 3;
/// It pays for so many at most. In a recursion, one long task says little of the next.
const MOST_PAID: u128 = 3;
/// A further site takes over the account that was opened first.
const ACCOUNTS: usize = 32;

/// Names a task that has been offered. The default names none.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Ticket {
    serial: u64,
    slot: usize,
}

/// What the board knows of a task.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Offer {
    /// The address of the rest.
    pub envelope: usize,
    /// The address of its code.
    pub site: usize,
    /// The name of the task that has made it.
    pub parent: u64,
    /// The name of the innermost `taskgroup` that waits for it, or 0.
    pub group: u64,
    /// Whether an explicit task has made it.
    pub is_nested: bool,
    /// Its nearest ancestor that was offered.
    pub ancestor: Ticket,
    /// The siblings that must be over before it begins.
    pub predecessors: [Ticket; MAX_PREDECESSORS],
    /// How long an offer takes its maker, in microseconds.
    pub cost: u32,
}

#[derive(Clone, Copy, Default, PartialEq)]
#[repr(u8)]
enum State {
    #[default]
    Waiting = 0,
    /// A member has been woken for it. Any may take it.
    Promised,
    Running,
}

/// Room for one task. Its serial is 0 while it is free.
#[derive(Clone, Copy, Default)]
pub struct Slot {
    serial: u64,
    state: State,
    offer: Offer,
}

/// What a member waits for the end of. All but the first begin with the name of the task that waits.
#[derive(Clone, Copy, Debug)]
#[repr(u8)]
pub enum Want {
    /// Every task, and every member's own work, until so many barriers have been reached.
    Barrier(u64) = 0,
    /// Its children.
    Children(u64),
    /// One of those.
    Child(u64, Ticket),
    /// The tasks of the group that has this name.
    Group(u64, u64),
}

/// One member's place.
#[derive(Clone, Copy)]
pub struct Seat {
    want: Want,
    is_asleep: bool,
    promised: Ticket,
}

/// How many more of a site's tasks have been offered than have been paid for.
#[derive(Clone, Copy, Default)]
struct Account {
    site: usize,
    debt: i64,
}

/// The part of a board whose size is fixed.
#[derive(Default)]
pub struct Head {
    offers: u64,
    /// All slots from this one on are free.
    used: usize,
    /// How many members have come to the next barrier, and how many barriers all have come to.
    arrived: usize,
    barriers: u64,
    accounts: [Account; ACCOUNTS],
    accounts_opened: usize,
}

/// What a member that waits is to do.
#[derive(Debug, PartialEq)]
pub enum Step {
    /// Run the task that has this envelope and this group, and [report](Board::finish) that.
    Run(Ticket, usize, u64),
    /// Ask again once it is woken.
    Sleep,
    /// Go on, since its want is met.
    Leave,
}

/// One team's tasks.
#[expect(missing_docs, reason = "their types say it")]
pub struct Board<'a> {
    pub head: &'a mut Head,
    pub seats: &'a mut [Seat],
    pub slots: &'a mut [Slot],
}

impl Board<'_> {
    /// Whether a task has yet to end.
    pub fn has(&self, ticket: Ticket) -> bool {
        ticket.serial != 0 && self.slots[ticket.slot].serial == ticket.serial
    }

    /// Adds a task, unless there is no room. It also tells whether more from the same site are welcome.
    pub fn offer(&mut self, offer: Offer) -> Option<(Ticket, bool)> {
        let slot = self.slots.iter().position(|it| it.serial == 0)?;
        self.head.offers += 1;
        self.head.used = self.head.used.max(slot + 1);
        self.slots[slot] = Slot { serial: self.head.offers, state: State::Waiting, offer };
        let limit = (TRIALS_PER_MEMBER * self.seats.len()) as i64;
        // Where every member has work of its own, a task would only come back to its maker.
        let has_taker = self.head.arrived > 0 || !offer.is_nested;
        let debt = self.debt_of(offer.site);
        *debt = limit.min(*debt + 1);
        let is_welcome = has_taker && *debt < limit;
        Some((Ticket { serial: self.head.offers, slot }, is_welcome))
    }

    /// Removes a task that has been run, and has `worked` for so long.
    pub fn finish(&mut self, ticket: Ticket, worked: Duration) {
        let Slot { state, offer, .. } = self.slots[ticket.slot];
        assert!(self.has(ticket) && state == State::Running, "only a task that is running can end");
        self.slots[ticket.slot].serial = 0;
        self.head.used =
            self.slots[..self.head.used].iter().rposition(|it| it.serial != 0).map_or(0, |last| last + 1);
        let most = self.slots.len() as i64;
        let paid = worked.as_micros() / u128::from(offer.cost.max(1)) / u128::from(PRICE_OF_AN_OFFER);
        let debt = self.debt_of(offer.site);
        *debt = (*debt - paid.min(MOST_PAID) as i64).max(-most);
    }

    /// For a member whose own work has come to a barrier.
    pub fn arrive(&mut self) -> Want {
        self.head.arrived += 1;
        Want::Barrier(self.head.barriers + 1)
    }

    /// What a member is to do next.
    pub fn poll(&mut self, member: u32, want: Want) -> Step {
        let promised = self.seats[member as usize].promised;
        if self.has(promised) && self.slots[promised.slot].state == State::Promised {
            self.slots[promised.slot].state = State::Waiting;
        }
        if self.head.arrived == self.seats.len() && self.head.used == 0 {
            (self.head.arrived, self.head.barriers) = (0, self.head.barriers + 1);
        }
        let runnable = self.tasks().filter(|(_, slot)| self.is_ready(slot) && self.allows(want, &slot.offer));
        let step = match runnable.min_by_key(|(ticket, _)| ticket.serial) {
            _ if self.meets(want) => Step::Leave,
            Some((ticket, slot)) => Step::Run(ticket, slot.offer.envelope, slot.offer.group),
            None => Step::Sleep,
        };
        if let Step::Run(ticket, ..) = step {
            self.slots[ticket.slot].state = State::Running;
        }
        self.seats[member as usize] =
            Seat { want, is_asleep: step == Step::Sleep, promised: Ticket::default() };
        step
    }

    /// The members that must now be woken. To be called after any change.
    pub fn poll_wakeups(&mut self) -> Vec<u32> {
        let is_unclaimed = |slot: &Slot| slot.state == State::Waiting && self.is_ready(slot);
        let mut ready = Vec::from_iter(self.tasks().filter(|(_, slot)| is_unclaimed(slot)).map(|(it, _)| it));
        let mut woken = Vec::new();
        for member in 0..self.seats.len() {
            let Seat { want, is_asleep: true, .. } = self.seats[member] else { continue };
            if !self.meets(want) {
                let Some(index) = ready.iter().position(|it| self.allows(want, &self.slots[it.slot].offer))
                else {
                    continue;
                };
                let promised = ready.remove(index);
                (self.seats[member].promised, self.slots[promised.slot].state) = (promised, State::Promised);
            }
            self.seats[member].is_asleep = false;
            woken.push(member as u32);
        }
        woken
    }

    fn tasks(&self) -> impl Iterator<Item = (Ticket, &Slot)> {
        let taken = self.slots[..self.head.used].iter().enumerate().filter(|(_, it)| it.serial != 0);
        taken.map(|(slot, it)| (Ticket { serial: it.serial, slot }, it))
    }

    fn is_ready(&self, slot: &Slot) -> bool {
        slot.state != State::Running && !slot.offer.predecessors.iter().any(|&it| self.has(it))
    }

    fn meets(&self, want: Want) -> bool {
        match want {
            Want::Barrier(count) => self.head.barriers >= count,
            Want::Children(parent) => self.tasks().all(|(_, it)| it.offer.parent != parent),
            Want::Child(_, ticket) => !self.has(ticket),
            Want::Group(_, group) => self.tasks().all(|(_, it)| it.offer.group != group),
        }
    }

    /// Whether a member may run a task while it has this want. A line of descent is lost where an ancestor is not on the board.
    fn allows(&self, want: Want, offer: &Offer) -> bool {
        match want {
            Want::Barrier(_) => true,
            Want::Group(_, group) if offer.group == group => true,
            Want::Children(waiter) | Want::Child(waiter, _) | Want::Group(waiter, _) => {
                let above = |it: &&Offer| self.has(it.ancestor).then(|| &self.slots[it.ancestor.slot].offer);
                std::iter::successors(Some(offer), above).any(|it| it.parent == waiter)
            }
        }
    }

    fn debt_of(&mut self, site: usize) -> &mut i64 {
        let Head { accounts, accounts_opened, .. } = self.head;
        let index = accounts.iter().position(|it| it.site == site).unwrap_or_else(|| {
            *accounts_opened += 1;
            accounts[*accounts_opened % ACCOUNTS] = Account { site, debt: 0 };
            *accounts_opened % ACCOUNTS
        });
        &mut accounts[index].debt
    }
}
