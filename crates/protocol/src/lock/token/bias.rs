//! A token whose lock is [biased](crate::types::bias) to its node, and serves [lazy sections](crate::worker).
//!
//! Why it is safe. The word is open only while nobody waits at the node, and is closed before the node gives a turn or moves the token.
//! So the lock has one holder. A lazy unlock leaves its writes in the image, unpublished. The token neither leaves nor serves an
//! ordinary section until a publication for all the node's workers is complete that began after the last lazy one had ended.

use super::Token;
use super::whereabouts::Usage;
use crate::context::Context;
use crate::types::bias::{Bias, BiasWord, User};
use crate::types::permit::PermitSlot;
use crate::wire::ToLockHome;
use crate::{LockId, WorkerId};
use smallvec::SmallVec;

#[derive(Default)]
pub(super) struct Lazy {
    word: Option<BiasWord>,
    /// The workers that know that word, by their numbers there.
    users: SmallVec<[WorkerId; 2]>,
    last_holder: Option<WorkerId>,
    /// The gate's publication that will find what they have written.
    publication: u64,
}

impl Token {
    /// Whether workers take the lock and let it go by themselves.
    pub fn is_open(&self) -> bool {
        self.whereabouts.stay().is_some_and(|stay| stay.usage == Usage::Open)
    }

    pub fn bias_word(&self) -> Option<BiasWord> {
        self.lazy.word
    }

    pub fn last_lazy_holder(&self) -> Option<WorkerId> {
        self.lazy.last_holder
    }

    pub fn is_biased_to(&self, worker: WorkerId) -> bool {
        self.lazy.users.contains(&worker)
    }

    /// Makes the turn that has just been given a lazy section.
    pub fn grant_bias(&mut self, lock: LockId, word: BiasWord, slot: PermitSlot, cx: &mut Context) -> Bias {
        let holder = self.holder().expect("a bias is granted with its lock");
        if !self.is_biased_to(holder) {
            self.lazy.users.push(holder);
        }
        let user = User(self.lazy.users.iter().take_while(|&&other| other != holder).count() as u32);
        let is_from_neighbour =
            self.lazy.last_holder.replace(holder) != Some(holder) && !self.is_published(cx);
        let is_open = self.is_unwanted();
        self.lazy.word.insert(word).grant(user, is_open, &*cx.image);
        if is_open {
            let stay = self.whereabouts.stay_mut();
            stay.usage = Usage::Open;
            if !std::mem::replace(&mut stay.is_kept, true) {
                cx.tell_lock_home(lock, ToLockHome::Keeping(stay.visit));
            }
        }
        let has_bytes = self.releases.clock() > self.releases.written_back();
        Bias { word, user, slot, is_from_neighbour, has_bytes }
    }

    /// Has the workers ask again, and finds out whether one of them holds the lock.
    pub fn close(&mut self, cx: &mut Context) {
        let Some(word) = self.lazy.word.filter(|_| self.is_open()) else { return };
        let (User(last), is_held) = word.close(&*cx.image);
        planted::bug!(ClosedWordHidesHolder => let is_held = false);
        self.lazy.last_holder = self.lazy.users.get(last as usize).copied();
        match self.lazy.last_holder {
            Some(holder) if is_held => self.whereabouts.stay_mut().usage = Usage::Held(holder),
            _ => self.end_lazy_section(cx),
        }
    }

    pub fn end_lazy_section(&mut self, cx: &mut Context) {
        self.end_section();
        self.lazy.publication = cx.gate.next_publication();
        planted::bug!(LazySectionHasNoTime => return);
        if cx.job.has_tags() {
            self.released = cx.time;
        }
    }

    /// Closes the word for good.
    pub fn end_bias(&mut self, cx: &mut Context) {
        self.close(cx);
        self.lazy.users.clear();
        self.lazy.word = None;
    }

    /// The holder has published what all earlier lazy sections have written.
    pub fn convert(&mut self, cx: &mut Context) {
        self.end_bias(cx);
        self.lazy = Lazy::default();
    }

    pub fn is_published(&self, cx: &Context) -> bool {
        cx.gate.is_published(self.lazy.publication)
    }

    /// Whether all that lazy sections have written is published. If not, the lock is let through the gate once it is.
    pub(super) fn await_publication(&mut self, lock: LockId, cx: &mut Context) -> bool {
        self.end_bias(cx);
        cx.gate.await_publication(lock, self.lazy.publication)
    }
}
