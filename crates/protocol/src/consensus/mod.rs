//! Raft, from the library. Nodes agree by it on view changes, and wardens on the next incarnation.
//!
//! The log is in memory. That is safe because a process that starts again is another voter, with another id.

mod logger;

use protobuf::Message as _;
use raft::eraftpb::{
    ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, Entry, Message, MessageType,
};
use raft::storage::MemStorage;
use raft::{Config, RawNode};

/// Ticks without a leader after which the first voter starts an election. Each further voter waits one tick more.
/// Raft usually draws these timeouts at random; they are fixed here so that a run can be replayed.
const ELECTION_TICKS: usize = 6;

/// One voter's side. Ids begin at 1.
pub type Raft = RawNode<MemStorage>;

/// A voter with an empty log, whose messages take more than one entry only up to `message_bytes`.
pub fn start(id: u64, voters: impl Iterator<Item = u64>, message_bytes: usize) -> Raft {
    let config = Config {
        id,
        heartbeat_tick: 1,
        election_tick: ELECTION_TICKS,
        max_election_tick: u16::MAX.into(),
        pre_vote: true,
        check_quorum: true,
        max_size_per_msg: message_bytes as u64,
        max_inflight_msgs: 16,
        ..Config::default()
    };
    let log = MemStorage::new_with_conf_state((voters, []));
    RawNode::new(&config, log, &logger::logger()).expect("the configuration is valid")
}

/// The same among the voters from 1 to `count`. The library would add those one by one, in time that grows with their square.
pub fn start_among_many(id: u64, count: u64) -> Raft {
    let mut raft = start(id, [id].into_iter(), usize::MAX);
    let add =
        |node_id| ConfChangeSingle { change_type: ConfChangeType::AddNode, node_id, ..Default::default() };
    let changes = (1..=count).filter(|&it| it != id).map(add).collect();
    let enter = ConfChangeV2 { transition: ConfChangeTransition::Explicit, changes, ..Default::default() };
    // An empty change leaves the joint configuration.
    for change in [enter, ConfChangeV2::default()] {
        raft.apply_conf_change(&change).expect("the voters differ");
    }
    raft
}

/// Whether a message asks the leader to add to the log.
pub fn is_proposal(bytes: &[u8]) -> bool {
    Message::parse_from_bytes(bytes).is_ok_and(|it| it.msg_type == MessageType::MsgPropose)
}

/// Lets a tick pass at a voter that has `turn` others before it.
pub fn tick(raft: &mut Raft, turn: usize) {
    raft.raft.set_randomized_election_timeout(ELECTION_TICKS + turn);
    raft.tick();
}

/// The same at one that is not to start an election. If it is given a turn later, that counts from then.
pub fn tick_without_standing(raft: &mut Raft) {
    raft.raft.election_elapsed = raft.raft.election_elapsed.min(ELECTION_TICKS);
    tick(raft, 2);
}

pub fn handle_message(raft: &mut Raft, bytes: &[u8]) {
    if let Ok(message) = Message::parse_from_bytes(bytes) {
        // Raft rejects messages from voters that it has removed, which is harmless.
        raft.step(message).ok();
    }
}

/// Gives the entries that are newly committed, if Raft has done anything. Its messages go to `send`, each with its
/// receiver's id.
pub fn poll(raft: &mut Raft, mut send: impl FnMut(u64, Vec<u8>)) -> Option<Vec<Entry>> {
    if !raft.has_ready() {
        return None;
    }
    let mut ready = raft.ready();
    let mut messages = ready.take_messages();
    messages.extend(ready.take_persisted_messages());
    let mut log = raft.store().wl();
    log.append(ready.entries()).expect("memory takes any entry");
    if let Some(state) = ready.hs() {
        log.set_hardstate(state.clone());
    }
    drop(log);
    let mut committed = ready.take_committed_entries();
    let mut rest = raft.advance(ready);
    committed.extend(rest.take_committed_entries());
    raft.advance_apply();
    for message in messages.into_iter().chain(rest.take_messages()) {
        send(message.to, message.write_to_bytes().expect("Raft made it"));
    }
    Some(committed)
}
