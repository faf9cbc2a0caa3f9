//! One RPC for many workers at once, which takes one round trip however many they are.

use super::caller::{Caller, INTERRUPT_POLL, Mortality, has_job_ended, locate};
use super::pieces::{Line, Message};
use super::{Carried, decode, encode_plain};
use crate::synchronisation;
use lockclock::runtime::{self, Deadline, mail};
use lockclock_protocol::WorkerId;
use lockclock_protocol::wire::Mail;
use serde_bytes::ByteBuf;
use std::collections::{BTreeMap, BTreeSet};

/// A response that has come already.
struct Arrived(Option<ByteBuf>);

impl Line for Arrived {
    fn send(&mut self, _: ByteBuf) {
        unreachable!("a short response is not acknowledged");
    }

    fn receive(&mut self) -> Option<ByteBuf> {
        Some(self.0.take().expect("the result is short"))
    }
}

/// Has each of some other workers call `work`, whose argument and result must be short. One that has ended gives `None`.
/// One that is left out has not answered by the deadline, and must not be asked again.
pub fn ask_all<A: Carried, R: Carried>(
    workers: BTreeSet<WorkerId>,
    work: fn(A) -> R,
    argument: A,
    deadline: Option<Deadline>,
) -> BTreeMap<WorkerId, Option<R>> {
    if workers.is_empty() {
        return BTreeMap::new();
    }
    synchronisation::before_rpc();
    let head = encode_plain(work, argument);
    let exchange = || {
        let peers = Vec::from_iter(workers.into_iter().map(|worker| (worker, locate(worker))));
        let mut results = BTreeMap::new();
        mail::expect(peers.iter().map(|&(worker, _)| worker).collect());
        for &(worker, peer) in &peers {
            if peer.and_then(|peer| Caller::beside_others(peer).send_whole(&head, &[])).is_none() {
                results.insert(worker, None);
            }
        }
        let mut mortality = Mortality::default();
        while results.len() < peers.len() {
            mortality.heed();
            match mail::response(Some(Deadline::after(INTERRUPT_POLL))) {
                Some((worker, Mail::Response(bytes))) => {
                    let result =
                        Arrived(Some(bytes)).receive_whole().map(|Message { head, .. }| decode(&head));
                    results.insert(worker, result);
                }
                Some((worker, _)) => _ = results.entry(worker).or_insert(None),
                None if has_job_ended() => {
                    peers.iter().for_each(|&(it, _)| _ = results.entry(it).or_insert(None))
                }
                None if deadline.is_some_and(Deadline::has_passed) => break,
                None => {}
            }
        }
        results
    };
    // A checkpoint has no mail in it.
    runtime::ordering::aside(|| runtime::privately(|| runtime::pause::forbidden(exchange)))
}
