//! Every interleaving of one lock's token among three nodes, any one of which may be dropped at any moment.
//!
//! The model follows `agent::token`, `home::locks` and the engine's fence, with the lock's bytes reduced to the list
//! of who released it. Each node runs one section. The chain is the first two members, and nodes hear of the new
//! epoch each in their own time. What a dropped node has sent may still arrive.

use stateright::{Checker, Model, Property};
use std::collections::VecDeque;

const NODES: usize = 3;

type Id = usize;
/// Who made each release, in clock order. Its length is the clock.
type Releases = Vec<u8>;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Message {
    Acquire,
    Follow(Id),
    Token(Releases),
    Return { clock: usize },
    Submit { after: usize, releases: Releases },
    Append { releases: Releases, releaser: Id },
    Saved { clock: usize },
    Holding,
    Reported,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Section {
    #[default]
    Before,
    Asked,
    Inside,
    Unlocking,
    Returned,
}

/// The primary's state, which lasts for one epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Line {
    unreported: usize,
    places: VecDeque<Id>,
    out: bool,
    due: usize,
    early: Vec<(usize, Releases, Id)>,
    parked: Vec<(Id, Message)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    epoch: u8,
    section: Section,
    successor: Option<Id>,
    shown: Releases,
    line: Line,
    log: Releases,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    nodes: [Node; NODES],
    links: [[VecDeque<(u8, Message)>; NODES]; NODES],
    dropped: Option<Id>,
    /// The longest list of releases whose unlock has returned.
    saved: Releases,
    forked: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Lock(Id),
    Unlock(Id),
    Deliver(Id, Id),
    Drop(Id),
    Enter(Id),
}

/// The protocol, less at most one of its rules, to show that the model would notice.
#[derive(Clone, Copy, PartialEq)]
enum Rules {
    All,
    WithoutFence,
    WithoutHolding,
    WithoutResubmitting,
    WithoutWaitingForReports,
}

impl State {
    fn members(&self, as_seen_by: Id) -> Vec<Id> {
        (0..NODES).filter(|&id| self.nodes[as_seen_by].epoch == 0 || self.dropped != Some(id)).collect()
    }

    fn living(&self) -> impl Iterator<Item = (Id, &Node)> {
        self.nodes.iter().enumerate().filter(|&(id, _)| self.dropped != Some(id))
    }

    fn send(&mut self, from: Id, to: Id, message: Message) {
        if self.dropped != Some(to) {
            self.links[from][to].push_back((self.nodes[from].epoch, message));
        }
    }

    fn tell_home(&mut self, from: Id, message: Message) {
        self.send(from, self.members(from)[0], message);
    }

    fn unlock(&mut self, me: Id) {
        let node = &mut self.nodes[me];
        node.section = Section::Unlocking;
        node.shown.push(me as u8);
        let (releases, successor) = (node.shown.clone(), node.successor.take());
        self.tell_home(me, Message::Submit { after: releases.len() - 1, releases: releases.clone() });
        match successor {
            Some(next) => self.send(me, next, Message::Token(releases)),
            None => self.tell_home(me, Message::Return { clock: releases.len() }),
        }
    }

    fn enter(&mut self, me: Id, rules: Rules) {
        let node = &mut self.nodes[me];
        let unreported = if rules == Rules::WithoutWaitingForReports { 0 } else { NODES - 1 };
        (node.epoch, node.successor, node.line) = (1, None, Line { unreported, ..Line::default() });
        let (section, shown) = (node.section, node.shown.clone());
        let unsaved = section == Section::Unlocking
            || (section == Section::Inside && rules != Rules::WithoutResubmitting);
        if unsaved {
            self.tell_home(me, Message::Submit { after: 0, releases: shown });
        }
        match section {
            Section::Inside if rules != Rules::WithoutHolding => self.tell_home(me, Message::Holding),
            Section::Asked => self.tell_home(me, Message::Acquire),
            _ => {}
        }
        self.tell_home(me, Message::Reported);
    }

    fn deliver(&mut self, from: Id, me: Id, rules: Rules) {
        let (epoch, message) = self.links[from][me].pop_front().expect("there is a message");
        if epoch == self.nodes[me].epoch || rules == Rules::WithoutFence {
            self.handle(from, me, message);
        }
    }

    fn handle(&mut self, from: Id, me: Id, message: Message) {
        let node = &mut self.nodes[me];
        match message {
            Message::Follow(next) if matches!(node.section, Section::Asked | Section::Inside) => {
                node.successor = Some(next)
            }
            Message::Token(releases) if node.section == Section::Asked => {
                self.forked |= !releases.starts_with(&self.saved);
                (node.section, node.shown) = (Section::Inside, releases);
            }
            Message::Saved { clock } if node.section == Section::Unlocking && clock >= node.shown.len() => {
                node.section = Section::Returned;
                self.forked |= !node.shown.starts_with(&self.saved) && !self.saved.starts_with(&node.shown);
                self.saved = self.saved.clone().max(node.shown.clone());
            }
            Message::Follow(_) | Message::Token(_) | Message::Saved { .. } => {}
            Message::Append { releases, releaser } => {
                let clock = releases.len();
                node.log = releases;
                self.send(me, releaser, Message::Saved { clock });
            }
            _ => self.handle_at_home(from, me, message),
        }
    }

    fn handle_at_home(&mut self, from: Id, me: Id, message: Message) {
        let line = &mut self.nodes[me].line;
        match message {
            Message::Submit { after, releases } => line.early.push((after, releases, from)),
            Message::Holding => (line.places, line.out) = ([from].into(), true),
            Message::Reported => {
                line.unreported = line.unreported.saturating_sub(1);
                std::mem::take(&mut line.parked)
                    .into_iter()
                    .for_each(|(from, it)| self.handle_at_home(from, me, it));
            }
            _ if line.unreported > 0 => line.parked.push((from, message)),
            Message::Return { clock } => {
                line.places
                    .drain(..line.places.iter().position(|&id| id == from).map_or(0, |index| index + 1));
                (line.out, line.due) = (false, clock);
            }
            _ => {
                let last = line.places.back().copied();
                line.places.push_back(from);
                last.into_iter().for_each(|last| self.send(me, last, Message::Follow(from)));
            }
        }
        self.log_and_grant(me);
    }

    fn log_and_grant(&mut self, me: Id) {
        let backup = self.members(me)[1];
        while let Some(index) =
            self.nodes[me].line.early.iter().position(|it| it.0 <= self.nodes[me].log.len())
        {
            let Node { line, log, .. } = &mut self.nodes[me];
            let (_, releases, releaser) = line.early.remove(index);
            log.extend(releases.iter().skip(log.len()));
            let releases = log.clone();
            self.send(me, backup, Message::Append { releases, releaser });
        }
        let Node { line, log, .. } = &mut self.nodes[me];
        if let Some(&first) = line.places.front().filter(|_| !line.out && log.len() >= line.due) {
            line.out = true;
            let token = Message::Token(log.clone());
            self.send(me, first, token);
        }
    }

    /// All that can happen, short of a failure. A message of a later epoch waits until its receiver is in it.
    fn steps(&self) -> Vec<Action> {
        let mut steps = Vec::new();
        for (id, node) in self.living() {
            steps.extend((node.section == Section::Before).then_some(Action::Lock(id)));
            steps.extend((node.section == Section::Inside).then_some(Action::Unlock(id)));
            steps.extend((self.dropped.is_some() && node.epoch == 0).then_some(Action::Enter(id)));
            let ready =
                |&from: &Id| self.links[from][id].front().is_some_and(|(epoch, _)| *epoch <= node.epoch);
            steps.extend((0..NODES).filter(ready).map(|from| Action::Deliver(from, id)));
        }
        steps
    }
}

impl Model for Rules {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(state.steps());
        actions.extend((0..NODES).filter(|_| state.dropped.is_none()).map(Action::Drop));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Lock(id) => {
                state.nodes[id].section = Section::Asked;
                state.tell_home(id, Message::Acquire);
            }
            Action::Unlock(id) => state.unlock(id),
            Action::Deliver(from, to) => state.deliver(from, to, *self),
            Action::Enter(id) => state.enter(id, *self),
            Action::Drop(id) => {
                (state.dropped, state.nodes[id]) = (Some(id), Node::default());
                state.links.iter_mut().for_each(|links| links[id].clear());
            }
        }
        // A node handles what it tells itself before it hears from anyone else.
        while let Some(id) = (0..NODES).find(|&id| !state.links[id][id].is_empty()) {
            state.deliver(id, id, *self);
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("one holder", |_, state: &State| {
                state.living().filter(|(_, node)| node.section == Section::Inside).count() <= 1
            }),
            Property::always("every holder follows all saved releases", |_, state: &State| !state.forked),
            Property::always("every unlock returns", |_, state: &State| {
                !state.steps().is_empty() || state.living().all(|(_, node)| node.section == Section::Returned)
            }),
            Property::sometimes("a dead node's release is saved", |_, state: &State| {
                state.dropped.is_some_and(|dead| state.saved.len() == NODES && state.saved[0] == dead as u8)
            }),
        ]
    }
}

#[test]
fn token_passing_survives_any_one_failure() {
    let checker = Rules::All.checker().spawn_bfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

#[test]
fn each_rule_of_recovery_is_needed() {
    for (rules, broken) in [
        (Rules::WithoutFence, "one holder"),
        (Rules::WithoutHolding, "one holder"),
        (Rules::WithoutWaitingForReports, "one holder"),
        (Rules::WithoutResubmitting, "every unlock returns"),
    ] {
        rules.checker().spawn_bfs().join().assert_any_discovery(broken);
    }
}
