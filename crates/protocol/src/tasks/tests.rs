//! Teams that make random trees of tasks, and take turns at the board in a random order.

use super::*;

const MAX_TASKS: usize = 120;

struct Memory(Head, Vec<Seat>, Vec<Slot>);

impl Memory {
    fn new(members: usize) -> Self {
        let seat = Seat { want: Want::Barrier(0), is_asleep: false, promised: Ticket::default() };
        Self(Head::default(), vec![seat; members], vec![Slot::default(); members * SLOTS_PER_MEMBER])
    }

    fn board(&mut self) -> Board<'_> {
        Board { head: &mut self.0, seats: &mut self.1, slots: &mut self.2 }
    }
}

/// What is so of a task, whatever the board thinks. Its name is its index.
#[derive(Clone, Default)]
struct Fact {
    ancestors: Vec<usize>,
    groups: Vec<u64>,
    predecessors: Vec<usize>,
    ticket: Ticket,
    has_begun: bool,
    is_over: bool,
}

struct Frame {
    task: usize,
    own_group: Option<u64>,
    want: Option<Want>,
}

struct Team {
    memory: Memory,
    facts: Vec<Fact>,
    stacks: Vec<Vec<Frame>>,
    asleep: Vec<bool>,
    random: fastrand::Rng,
}

impl Team {
    fn make(&mut self, parent: usize, own_group: Option<u64>) {
        let Fact { mut ancestors, mut groups, ticket: ancestor, .. } = self.facts[parent].clone();
        ancestors.push(parent);
        groups.extend(own_group);
        let siblings = (0..self.facts.len()).filter(|&it| self.facts[it].ancestors == ancestors);
        let predecessors = Vec::from_iter(siblings.filter(|_| self.random.bool()).take(MAX_PREDECESSORS));
        let offer = Offer {
            envelope: self.facts.len(),
            parent: parent as u64,
            group: groups.last().copied().unwrap_or(0),
            ancestor,
            predecessors: std::array::from_fn(|at| {
                predecessors.get(at).map_or(Ticket::default(), |&it| self.facts[it].ticket)
            }),
            ..Offer::default()
        };
        if let Some((ticket, _)) = self.memory.board().offer(offer) {
            self.facts.push(Fact { ancestors, groups, predecessors, ticket, ..Fact::default() });
        }
    }

    fn wait(&mut self, member: usize, waiter: usize, want: Want) {
        match self.memory.board().poll(member as u32, want) {
            Step::Sleep => self.asleep[member] = true,
            Step::Run(_, task, _) => {
                let fact = &self.facts[task];
                assert!(!fact.has_begun && fact.predecessors.iter().all(|&it| self.facts[it].is_over));
                assert!(matches!(want, Want::Barrier(_)) || fact.ancestors.contains(&waiter));
                self.facts[task].has_begun = true;
                self.stacks[member].push(Frame { task, own_group: None, want: None });
            }
            Step::Leave => {
                let is_awaited = |fact: &&Fact| match want {
                    Want::Barrier(_) => true,
                    Want::Children(_) => fact.ancestors.last() == Some(&waiter),
                    Want::Child(_, ticket) => fact.ticket == ticket,
                    Want::Group(_, group) => fact.groups.contains(&group),
                };
                assert!(self.facts.iter().filter(is_awaited).all(|it| it.is_over), "{want:?}");
                self.stacks[member].last_mut().unwrap().want = None;
                self.stacks[member].pop_if(|_| matches!(want, Want::Barrier(_)));
            }
        }
    }

    fn step(&mut self, member: usize) {
        let frame = self.stacks[member].last_mut().unwrap();
        let Frame { task, own_group, want } = *frame;
        let child = self.facts.iter().rfind(|it| it.ancestors.last() == Some(&task));
        match (want, own_group, self.random.u8(..12)) {
            (Some(want), ..) => self.wait(member, task, want),
            (.., 0..6) if self.facts.len() < MAX_TASKS => self.make(task, own_group),
            (.., 6) => frame.want = Some(Want::Children(task as u64)),
            (.., 7) => frame.want = child.map(|it| Want::Child(task as u64, it.ticket)),
            (_, None, 8) => frame.own_group = Some(self.random.u64(1..)),
            (_, Some(group), _) => {
                (frame.own_group, frame.want) = (None, Some(Want::Group(task as u64, group)))
            }
            _ => {
                self.facts[task].is_over = true;
                if task == member {
                    frame.want = Some(self.memory.board().arrive());
                } else {
                    self.memory.board().finish(self.facts[task].ticket, Duration::ZERO);
                    self.stacks[member].pop();
                }
            }
        }
        self.memory.board().poll_wakeups().into_iter().for_each(|it| self.asleep[it as usize] = false);
    }

    /// An idle member sleeps only if another is on its way to each ready task.
    fn assert_no_lost_wakeup(&mut self) {
        let board = self.memory.board();
        if board.seats.iter().any(|it| it.is_asleep && matches!(it.want, Want::Barrier(_))) {
            let is_promised = |ticket| board.seats.iter().any(|it| !it.is_asleep && it.promised == ticket);
            assert!(board.tasks().all(|(ticket, slot)| !board.is_ready(slot) || is_promised(ticket)));
        }
    }
}

#[test]
fn every_task_runs_once_and_in_order_and_every_wait_ends_after_what_it_awaits() {
    for seed in 0..1000 {
        let members = 1 + seed as usize % 5;
        let mut team = Team {
            memory: Memory::new(members),
            facts: vec![Fact::default(); members],
            stacks: Vec::from_iter(
                (0..members).map(|task| vec![Frame { task, own_group: None, want: None }]),
            ),
            asleep: vec![false; members],
            random: fastrand::Rng::with_seed(seed),
        };
        while team.stacks.iter().any(|it| !it.is_empty()) {
            let awake =
                Vec::from_iter((0..members).filter(|&it| !team.asleep[it] && !team.stacks[it].is_empty()));
            let member = team.random.choice(awake).unwrap_or_else(|| panic!("all sleep, with seed {seed}"));
            team.step(member);
            team.assert_no_lost_wakeup();
        }
    }
}

#[test]
fn a_sites_tasks_are_welcome_for_as_long_as_they_pay_for_their_offers() {
    let mut memory = Memory::new(2);
    let mut is_welcome_after = |site, micros| {
        let mut board = memory.board();
        let (ticket, is_welcome) = board.offer(Offer { site, cost: 100, ..Offer::default() }).unwrap();
        assert_eq!(board.poll(0, Want::Barrier(1)), Step::Run(ticket, 0, 0));
        board.finish(ticket, Duration::from_micros(micros));
        is_welcome
    };
    assert_eq!((0..100).filter(|_| is_welcome_after(1, 100)).count(), 2 * TRIALS_PER_MEMBER - 1);
    assert!((0..100).all(|_| is_welcome_after(2, 1000)));
    assert!(!is_welcome_after(1, 10_000) && is_welcome_after(1, 0));
}

#[test]
fn a_roll_is_full_only_with_every_member_and_then_binds_all() {
    let mut roll = RollCall::default();
    assert_eq!(roll.answer(1, [0, 2], 5, false), None);
    assert_eq!(roll.answer(1, [2, 2], 5, true), Some(false));
    assert_eq!(roll.answer(1, [0, 3], 5, false), None);
    assert_eq!(roll.answer(1, [0, 2], 5, true), Some(true));
    assert_eq!(roll.answer(1, [3, 3], 5, true), Some(true));
    assert_eq!(roll.answer(4, [0, 4], 5, false), None);
}
