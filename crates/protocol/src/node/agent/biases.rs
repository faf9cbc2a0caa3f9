//! Granting and revoking [biases](crate::types::bias), with `--run-ahead`. A worker has at most one.
//!
//! Why it is safe. A biased lock goes to nobody else until the bias is revoked and every release that its word counted
//! is committed. A bias is revoked as soon as its lock is wanted, so it makes nobody wait for more than one section. It is
//! also revoked whenever an acquire would have something to show its worker, before every flush, and by any request of
//! its worker but a fault. So all else in the node can ignore biases.

use super::Agent;
use crate::context::{Context, Event};
use crate::types::bias::{Bias, BiasState, BiasWord};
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
    /// A flush waits for the biases to end, and no more are granted.
    is_flushing: bool,
}

impl Biases {
    pub fn lock_of(&self, worker: WorkerId) -> Option<LockId> {
        self.granted.get(&worker).map(|bias| bias.lock)
    }
}

fn word_of(worker: WorkerId, cx: &mut Context) -> Option<BiasWord> {
    if !cx.bias_words.contains_key(&worker) {
        let free = BiasWord::all().find(|word| cx.bias_words.values().all(|taken| taken != word))?;
        cx.bias_words.insert(worker, free);
    }
    cx.bias_words.get(&worker).copied()
}

impl Agent {
    /// Biases a lock that does not publish to the worker that has just been granted it, if that is likely to pay.
    pub(super) fn grant_bias(&mut self, worker: WorkerId, lock: LockId, cx: &mut Context) -> Option<Bias> {
        if !cx.job.runs_ahead() || self.biases.is_flushing || !self.locks.suits_bias(lock, worker) {
            return None;
        }
        let word = word_of(worker, cx)?;
        word.grant(&*cx.image);
        self.locks.begin_bias(lock);
        self.biases.granted.insert(worker, Standing { lock, word, committed: 0, revoked: None });
        let blocks = std::mem::take(&mut self.clients.of(worker).wrote_in);
        Some(Bias { word, owned: blocks.into_iter().map(|block| (block, self.pages.owned(block))).collect() })
    }

    /// Finds out whether a worker with a bias makes this request in a section. All that it posted before is committed.
    pub(super) fn reconcile_bias(&mut self, worker: WorkerId, request: &Request, cx: &mut Context) {
        let Some(&Standing { lock, word, .. }) = self.biases.granted.get(&worker) else { return };
        match request {
            Request::Release { is_posted: true, .. } => self.locks.resume_section(worker, lock, cx),
            Request::Fetch { .. } if word.is_held(&*cx.image) => self.locks.resume_section(worker, lock, cx),
            Request::Fetch { .. } => {}
            _ if request.is_answered() => self.revoke_bias(worker, cx),
            _ => {}
        }
    }

    /// So many releases that a worker posted have been committed.
    pub(super) fn count_posted(&mut self, worker: WorkerId, count: u32, cx: &mut Context) {
        self.biases.granted.entry(worker).and_modify(|bias| bias.committed += count);
        self.end_bias_if_due(worker, cx);
    }

    pub(super) fn revoke_bias(&mut self, worker: WorkerId, cx: &mut Context) {
        if let Some(bias) = self.biases.granted.get_mut(&worker) {
            if bias.revoked.is_none()
                && bias.revoked.insert(bias.word.revoke(&*cx.image)).posted > bias.committed
            {
                cx.emit(Event::Collect(worker));
            }
            self.end_bias_if_due(worker, cx);
        }
    }

    pub(super) fn revoke_biases(&mut self, cx: &mut Context) {
        for worker in self.biases.granted.keys().copied().collect::<Vec<_>>() {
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
            self.locks.resume_section(worker, lock, cx);
        }
        let refused = self.locks.end_bias(worker, lock);
        self.refuse(refused, cx);
        self.advance_lock(lock, cx);
        self.flush_if_due(cx);
    }

    /// A round is about to begin, and needs every section whose unlock has returned.
    pub fn begin_flush(&mut self, cx: &mut Context) {
        planted::bug!(FlushMissesPostedReleases => return self.locks.begin_flush(cx));
        self.biases.is_flushing = true;
        self.revoke_biases(cx);
        self.flush_if_due(cx);
    }

    fn flush_if_due(&mut self, cx: &mut Context) {
        if self.biases.granted.is_empty() && std::mem::take(&mut self.biases.is_flushing) {
            self.locks.begin_flush(cx);
        }
    }

    /// The last epoch's flush is void, and pages may have become stale.
    pub(super) fn enter_biases(&mut self, cx: &mut Context) {
        self.biases.is_flushing = false;
        self.revoke_biases(cx);
    }
}
