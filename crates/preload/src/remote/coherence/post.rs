//! Carries the messages about tokens, as mail that nobody's deputy answers. So any thread of a process may send them.

use super::manager::{Manager, Order};
use super::messages::{Key, Message};
use crate::base::context::{Flag, MAIN, ProcessWide, me};
use crate::remote::caller::main;
use crate::remote::pieces::Kind;
use lockclock::runtime::mail;
use lockclock_protocol::WorkerId;
use lockclock_protocol::wire::{Mail, Peer};
use lockclock_sys::clock;
use std::collections::BTreeMap;

/// Whether the job has ended, so that nobody is left to ask.
pub static IS_OVER: Flag = Flag::new();
/// In `main`'s process: the manager and its living clients, since the process last moved.
#[derive(Default)]
struct Office {
    moves: u32,
    manager: Manager,
    clients: BTreeMap<WorkerId, Peer>,
}

static OFFICE: ProcessWide<Option<Office>> = ProcessWide::new(None);

pub fn send(to: Peer, key: Key, message: Message) {
    let bytes = postcard::to_stdvec(&(key, message)).expect("a message can be encoded");
    mail::send(to, Mail::Request(Kind::Token.with(bytes)));
}

pub fn decode(mail: &[u8]) -> (Key, Message) {
    postcard::from_bytes(mail).expect("the same library wrote it")
}

pub fn send_to_manager(key: Key, message: Message) {
    send(main(), key, message);
}

/// Runs `work` on the manager, and sends what follows. The lock keeps a recall from overtaking the grant that it takes back.
pub fn with_manager<R>(client: Option<Peer>, work: impl FnOnce(&mut Manager) -> R) -> R {
    assert_eq!(me(), MAIN);
    OFFICE.with(|office| {
        let office = office.get_or_insert_default();
        if office.moves != clock::moves() {
            *office =
                Office { moves: clock::moves(), manager: Manager::without_history(), ..Office::default() };
        }
        office.clients.extend(client.map(|client| (client.worker, client)));
        let result = work(&mut office.manager);
        for (worker, key, order) in office.manager.poll_orders() {
            let message = match order {
                Order::Grant(grant) => Message::Grant(grant),
                Order::Recall(recall) => Message::Recall(recall),
            };
            if let Some(&client) = office.clients.get(&worker) {
                send(client, key, message);
            }
        }
        result
    })
}

/// In `main`'s process: a worker has ended.
pub fn forget(worker: WorkerId) {
    if OFFICE.with(|office| office.as_mut().and_then(|it| it.clients.remove(&worker))).is_some() {
        with_manager(None, |manager| manager.handle_gone(worker));
    }
}
