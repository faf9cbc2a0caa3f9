//! Mail between workers. It shares the line with calls, but not their turn: any thread can send and receive it while
//! the program's thread computes, or sleeps in a call.

use super::state::{on_private_stack, runtime, with_driver};
use lockclock_protocol::WorkerId;
use lockclock_protocol::request::Request;
use lockclock_protocol::wire::{Mail, Peer};
use lockclock_sys::futex::Deadline;
use std::collections::BTreeSet;

/// Sends mail, and sleeps until all of it is on the line.
pub fn send(to: Peer, mail: Mail) {
    post(Request::Mail(to, mail));
}

pub(super) fn post(request: Request) {
    on_private_stack(move || {
        let mut is_sent = with_driver(|driver| driver.post(&request));
        while !is_sent {
            let room = runtime().news().ticket();
            is_sent = with_driver(|driver| driver.sort_mail());
            if !is_sent {
                room.wait(None);
            }
        }
    });
}

/// Has the responses of these workers kept for [`response`], and no longer those of any other.
pub fn expect(workers: BTreeSet<WorkerId>) {
    on_private_stack(move || with_driver(move |driver| driver.mailbox().expect(workers)));
}

/// The next [`Mail::Response`], or [`Mail::Gone`], and its sender. It may give up before the deadline, as for a signal.
pub fn response(deadline: Option<Deadline>) -> Option<(WorkerId, Mail)> {
    let take = || {
        with_driver(|driver| {
            driver.sort_mail();
            driver.mailbox().responses.pop_front()
        })
    };
    on_private_stack(move || {
        let ticket = runtime().news().ticket();
        take().or_else(|| {
            ticket.wait(deadline);
            take()
        })
    })
}

/// Sleeps until the interrupt that this worker has sent has reached all others.
pub(super) fn await_interrupted() {
    let is_over = || {
        with_driver(|driver| {
            driver.sort_mail();
            std::mem::take(&mut driver.mailbox().has_interrupted)
        })
    };
    on_private_stack(move || {
        while let (ticket, false) = (runtime().news().ticket(), is_over()) {
            ticket.wait(None);
        }
    });
}

/// Sleeps until a [`Mail::Request`] or a [`Mail::Gone`] comes. It is for one thread, whose stack is private.
pub fn next_request() -> (Peer, Mail) {
    loop {
        let (ticket, request) = with_driver(|driver| {
            let ticket = driver.alarm().ticket();
            driver.sort_mail();
            (ticket, driver.mailbox().requests.pop_front())
        });
        match request {
            Some(request) => return request,
            None => ticket.wait(None),
        }
    }
}
