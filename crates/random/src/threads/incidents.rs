//! What breaks into a team's steps. Each incident works on the fields near one, so that they often share its page.

use super::model::{Field, Lock, Thread};
use super::script::Channel;
use super::{Author, CONTENDED};
use crate::Feature;
use crate::dice::Dice;

#[derive(Clone, Copy)]
pub enum Incident {
    Relay,
    Announce,
    Nest,
    Send,
    Churn,
    Delegate,
    MeetAside,
    Scramble,
    Work,
    Sleep,
}

/// The incidents of one program. Most leave some out, since one kind can put right what another would have shown wrong.
pub fn repertoire(dice: &mut Dice) -> Vec<Incident> {
    use Incident::*;
    let mut all = [
        Relay, Relay, Relay, Announce, Announce, Announce, Nest, Nest, Send, Send, Churn, Churn, Delegate,
        MeetAside, Scramble, Work, Sleep,
    ];
    dice.shuffle(&mut all);
    all[..dice.pick(&[1, 2, 4, all.len()])].to_vec()
}

impl Author<'_> {
    pub(super) fn incident(&mut self, thread: Thread, team: &[Thread], mut near: Field) {
        if self.dice.percent(self.temper.roaming) {
            near = self.layout.outpost(self.outposts);
            self.outposts += 1;
        }
        if self.dice.percent(self.temper.gathering) {
            self.script.meet(&self.crew);
        }
        match self.dice.pick(&self.temper.incidents) {
            Incident::Relay => self.relay(thread, near),
            Incident::Announce => self.announce(thread, team, near),
            Incident::Nest => self.nest(thread, near),
            Incident::Send => self.send(thread, near),
            Incident::Churn => self.churn(thread, near),
            Incident::Delegate => self.delegate(thread, near),
            Incident::MeetAside => self.meet_aside(thread, near),
            Incident::Scramble => self.scramble(near),
            Incident::Work => self.work(thread, near),
            Incident::Sleep => {
                let longest = if self.dice.percent(10) { 250_000 } else { 3000 };
                self.script.sleep(thread, self.dice.below(longest));
            }
        }
    }

    fn field_near(&mut self, near: Field) -> Field {
        (near + self.dice.below(5)).saturating_sub(2).min(self.fields() - 1)
    }

    fn any_lock(&mut self) -> Lock {
        self.dice.below(self.locks)
    }

    /// A few reads and writes, under whatever locks the thread holds.
    fn work(&mut self, thread: Thread, near: Field) {
        let most = self.dice.below(4);
        self.catch_up(thread, near, most);
        for _ in 0..self.dice.below(3) {
            let field = self.field_near(near);
            self.write(thread, field);
        }
    }

    fn section(&mut self, thread: Thread, lock: Lock, near: Field) {
        if self.script.is_free(lock) {
            self.script.lock(thread, lock);
            self.work(thread, near);
            self.script.unlock(thread, lock);
        }
    }

    /// Data goes from thread to thread through a chain of mutexes, and is worked on inside and outside them.
    fn relay(&mut self, mut thread: Thread, near: Field) {
        let (mut lock, outside) = (self.any_lock(), self.dice.pick(&[0, 50, 100]));
        for _ in 0..self.dice.between(1, 4) {
            if self.dice.percent(outside) {
                self.work(thread, near);
            }
            self.section(thread, lock, near);
            thread = self.anyone();
            self.section(thread, lock, near);
            if self.dice.percent(50) {
                lock = self.any_lock();
            }
        }
        self.work(thread, near);
    }

    /// A team's barriers publish a member's sections, and an outsider, which may have asked in vain, hears of
    /// that through another mutex.
    fn announce(&mut self, thread: Thread, team: &[Thread], near: Field) {
        let outsiders: Vec<_> = self.crew.iter().copied().filter(|other| !team.contains(other)).collect();
        let outsider = self.dice.pick(if outsiders.is_empty() { team } else { &outsiders });
        let lock = self.any_lock();
        let herald = (lock + self.dice.between(1, self.locks - 1)) % self.locks;
        let news = self.field_near(near);
        if self.dice.percent(15) {
            self.script.lock(outsider, herald);
            self.read(outsider, news);
            self.script.unlock(outsider, herald);
        }
        for _ in 0..self.dice.between(1, 4) {
            self.script.lock(thread, lock);
            self.write(thread, near);
            self.script.unlock(thread, lock);
            self.script.meet(team);
        }
        self.script.lock(thread, herald);
        self.write(thread, news);
        self.script.unlock(thread, herald);
        self.script.lock(outsider, herald);
        self.read(outsider, near);
        self.catch_up(outsider, near, 1);
        self.script.unlock(outsider, herald);
    }

    /// Nested mutexes, unlocked in any order, and then a look through one of them.
    fn nest(&mut self, thread: Thread, near: Field) {
        let mut locks: Vec<_> = (0..self.dice.between(2, 3)).map(|_| self.any_lock()).collect();
        for &lock in &locks {
            self.script.lock(thread, lock);
            self.work(thread, near);
        }
        match self.dice.below(10) {
            0 | 1 => self.send(thread, near),
            2 => self.delegate(thread, near),
            _ => {}
        }
        self.dice.shuffle(&mut locks);
        for &lock in &locks {
            self.script.unlock(thread, lock);
            if self.dice.percent(30) {
                let next = self.anyone();
                self.section(next, lock, near);
            }
            self.work(thread, near);
        }
        let (reader, lock) = (self.anyone(), self.dice.pick(&locks));
        self.section(reader, lock, near);
    }

    fn send(&mut self, thread: Thread, near: Field) {
        let receiver = self.anyone();
        let channel = self.dice.pick(&[Channel::Semaphore, Channel::ReadModifyWrite, Channel::StoreLoad]);
        if receiver != thread && (channel != Channel::StoreLoad || self.dice.allows(Feature::AtomicStores)) {
            self.work(thread, near);
            self.script.send(thread, receiver, channel);
            self.work(receiver, near);
        }
    }

    /// Blocks are freed and dealt again within one section, also across an inner one, and are read after it.
    fn churn(&mut self, thread: Thread, near: Field) {
        if !self.dice.allows(Feature::Free) {
            return;
        }
        let (lock, inner, reader) = (self.any_lock(), self.any_lock(), self.anyone());
        let (mut fields, count) = (self.script.replaceable_by(thread), self.dice.pick(&[2, 6, 20]));
        fields.sort_by_key(|field| field.abs_diff(near));
        fields.truncate(count);
        self.script.lock(thread, lock);
        for _ in 0..fields.len() * self.dice.between(1, 5) {
            let field = self.dice.pick(&fields);
            self.replace(thread, field);
            if inner != lock && self.dice.percent(15) {
                self.script.lock(thread, inner);
                self.script.unlock(thread, inner);
            }
        }
        self.script.unlock(thread, lock);
        fields.iter().for_each(|&field| self.read(thread, field));
        self.script.lock(reader, lock);
        fields.iter().for_each(|&field| self.read(reader, field));
        self.script.unlock(reader, lock);
    }

    fn delegate(&mut self, thread: Thread, near: Field) {
        let (child, lock) = (self.script.create(thread), self.any_lock());
        self.work(child, near);
        if self.dice.percent(50) {
            self.section(child, lock, near);
        }
        self.script.join(thread, child);
        self.work(thread, near);
    }

    /// A barrier of two, which one of them may enter inside a section.
    fn meet_aside(&mut self, thread: Thread, near: Field) {
        let (other, lock) = (self.anyone(), self.any_lock());
        if other == thread || !self.dice.allows(Feature::Teams) {
            return;
        }
        if self.dice.percent(25) {
            self.script.lock(thread, lock);
        }
        self.work(thread, near);
        self.script.meet(&[thread.min(other), thread.max(other)]);
        self.work(other, near);
        self.script.unlock(thread, lock);
    }

    /// Threads of any team contend for one mutex.
    fn scramble(&mut self, near: Field) {
        let (fields, nth) = ([near, self.field_near(near)], self.dice.below(CONTENDED));
        for _ in 0..self.dice.pick(&[3, 10, 25]) {
            let thread = self.anyone();
            self.script.add(thread, &fields, nth, self.dice.percent(10));
        }
    }
}
