//! Granting and revoking [biases](crate::types::bias), with `--run-ahead`. A worker has at most one, and counts as its
//! lock's holder until it ends.
//!
//! Why it is safe. A biased lock goes to nobody else until the bias is revoked and every release that its word counted
//! is committed. A bias is revoked as soon as its lock is wanted, so it makes nobody wait for more than one section. It is
//! also revoked whenever an acquire would have something to show its worker, before every flush, and by any request of
//! its worker but a fault. So all else in the node can ignore biases.

use super::LockUser;
use crate::context::{Context, Event};
use crate::types::bias::{BiasState, BiasWord};
use crate::wire::request::Request;
use crate::{LockId, WorkerId};
use std::collections::BTreeMap;

struct Standing {
    lock: LockId,
    word: BiasWord,
    committed: u32,
    /// What its word said when it was revoked.
    revoked: Option<BiasState>,
}

#[derive(Default)]
pub(super) struct Biases {
    granted: BTreeMap<WorkerId, Standing>,
    /// The locks whose biases have ended, each with the workers whose tries fail since a section is open.
    ended: Vec<(LockId, Vec<WorkerId>)>,
    /// A flush waits for the biases to end, and no more are granted.
    is_flushing: bool,
}

fn word_of(worker: WorkerId, cx: &mut Context) -> Option<BiasWord> {
    if !cx.bias_words.contains_key(&worker) {
        let free = BiasWord::all().find(|word| cx.bias_words.values().all(|taken| taken != word))?;
        cx.bias_words.insert(worker, free);
    }
    cx.bias_words.get(&worker).copied()
}

impl LockUser {
    pub fn has_bias(&self, worker: WorkerId) -> bool {
        self.biases.granted.contains_key(&worker)
    }

    /// Biases a lock to the worker that has just been granted it, if that will probably want it next.
    pub fn grant_bias(&mut self, worker: WorkerId, lock: LockId, cx: &mut Context) -> Option<BiasWord> {
        if !cx.job.runs_ahead() || self.biases.is_flushing {
            return None;
        }
        let token = &self.tokens[&lock];
        let will_stay = token.is_unwanted() && (token.stays() || self.revisits.is_usual());
        if !will_stay || self.held_by(worker).count() != 1 {
            return None;
        }
        let word = word_of(worker, cx)?;
        word.grant(&*cx.image);
        self.token(lock).begin_bias();
        self.biases.granted.insert(worker, Standing { lock, word, committed: 0, revoked: None });
        Some(word)
    }

    /// Finds out whether a worker with a bias makes this request in a section. All that it posted before is committed.
    pub fn reconcile_bias(&mut self, worker: WorkerId, request: &Request, cx: &mut Context) {
        let Some(&Standing { lock, word, .. }) = self.biases.granted.get(&worker) else { return };
        match request {
            _ if request.is_posted() => self.resume_section(worker, lock, cx),
            Request::Fetch { .. } if word.is_held(&*cx.image) => self.resume_section(worker, lock, cx),
            Request::Fetch { .. } => {}
            _ if request.is_answered() => self.revoke_bias(worker, cx),
            _ => {}
        }
    }

    /// A worker has taken the lock that is biased to it.
    fn resume_section(&mut self, worker: WorkerId, lock: LockId, cx: &Context) {
        if !self.sections(worker).holds(lock) {
            let shown = self.token(lock).releases.clock();
            self.note_turn(lock, cx);
            self.sections(worker).begin(lock, Some(shown));
        }
    }

    /// So many releases that a worker posted have been committed.
    pub fn count_posted(&mut self, worker: WorkerId, count: u32, cx: &mut Context) {
        self.biases.granted.entry(worker).and_modify(|bias| bias.committed += count);
        self.end_bias_if_due(worker, cx);
    }

    pub fn revoke_bias(&mut self, worker: WorkerId, cx: &mut Context) {
        let Some(bias) = self.biases.granted.get_mut(&worker) else { return };
        if bias.revoked.is_none() && bias.revoked.insert(bias.word.revoke(&*cx.image)).posted > bias.committed
        {
            cx.emit(Event::Collect(worker));
        }
        self.end_bias_if_due(worker, cx);
    }

    pub fn revoke_biases(&mut self, cx: &mut Context) {
        for worker in Vec::from_iter(self.biases.granted.keys().copied()) {
            self.revoke_bias(worker, cx);
        }
    }

    fn end_bias_if_due(&mut self, worker: WorkerId, cx: &mut Context) {
        let Some(&Standing { lock, committed, revoked: Some(state), .. }) = self.biases.granted.get(&worker)
        else {
            return;
        };
        if committed < state.posted {
            return;
        }
        self.biases.granted.remove(&worker);
        if state.is_held && committed == state.posted {
            self.resume_section(worker, lock, cx);
        }
        let is_held = self.sections(worker).holds(lock);
        let refused = self.token(lock).end_bias(is_held);
        self.biases.ended.push((lock, refused));
        self.flush_if_due(cx);
    }

    /// A lock whose bias has ended, and that must be [advanced](Self::advance), with the workers whose tries have failed.
    pub fn take_unbiased(&mut self) -> Option<(LockId, Vec<WorkerId>)> {
        self.biases.ended.pop()
    }

    /// A round is about to begin, and needs every section whose unlock has returned.
    pub fn begin_flush(&mut self, cx: &mut Context) {
        planted::bug!(FlushMissesPostedReleases => return self.flush(cx));
        self.biases.is_flushing = true;
        self.revoke_biases(cx);
        self.flush_if_due(cx);
    }

    fn flush_if_due(&mut self, cx: &mut Context) {
        if self.biases.granted.is_empty() && std::mem::take(&mut self.biases.is_flushing) {
            self.flush(cx);
        }
    }

    /// The last epoch's flush is void, and pages may have become stale.
    pub(super) fn enter_biases(&mut self, cx: &mut Context) {
        self.biases.is_flushing = false;
        self.revoke_biases(cx);
    }
}
