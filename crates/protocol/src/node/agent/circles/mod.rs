//! Circles: a small team that does nothing but step meets node to node, in two hops.
//!
//! Each arrival goes to every node of the circle with its writes, and they are merged into the pages there. They go
//! to their homes only when the circle *adjourns*: at the end of its term, or as soon as anything else happens.
//!
//! Why it is safe. A meeting is passed only when every node has every arrival, so its writes are on as many machines
//! as a page's are, and a node that adjourns stops all later meetings. Waiters then go to the registry, which rules
//! for all of them. Whatever else a member does waits until the circle is wound up, as for a pending request, and so does
//! any worker's lock call (`barrier::pledge`). In a new epoch each node takes home all that it was brought, before its home
//! counts as recovered. Until then the writes hold back the low watermark, and their pages are neither evicted nor claimed.

mod circle;
mod takings;

use super::Agent;
use super::client::Task;
use crate::barrier::charters::may_form_circle;
use crate::context::Context;
use crate::registry::CircleId;
use crate::types::call::{Answer, Barrier, Question};
use crate::wire::{Charter, Message, RequestId, Seat, ToCircle, ToCoordinator};
use crate::{NodeId, WorkerId};
use circle::Circle;
use lockclock_memory::{Changes, Stamp};
use std::collections::BTreeMap;

/// Pages that a member may bring to a meeting.
const MEETING_PAGES: usize = 32;
/// Such arrivals in a row, with no other call between them, after which a worker wishes for a circle.
const STEADY_ARRIVALS: u8 = 2;

#[derive(Default)]
pub(super) struct Circles {
    by_id: BTreeMap<CircleId, Circle>,
    /// Messages that came before their circle's charter.
    early: Vec<(NodeId, CircleId, ToCircle)>,
    /// Nodes that wait until no circle is left here.
    recessing: Vec<NodeId>,
}

impl Circles {
    /// No write that is not yet at home is earlier than this.
    pub fn oldest(&self) -> Option<Stamp> {
        self.by_id.values().filter_map(|circle| circle.takings.oldest()).min()
    }

    /// The circle that sent this publication.
    pub fn awaiting(&self, request_id: RequestId) -> Option<CircleId> {
        self.by_id.iter().find(|(_, circle)| circle.awaits(request_id)).map(|(&id, _)| id)
    }

    /// Whether a charter is for a new circle, of which only its own nodes have spoken.
    pub fn expects_charter(&self, charter: &Charter) -> bool {
        !self.by_id.contains_key(&charter.id)
            && self.early.iter().all(|(from, id, _)| *id != charter.id || charter.nodes.contains(from))
    }

    pub fn expects_word(&self, id: CircleId, from: NodeId) -> bool {
        self.by_id.get(&id).is_none_or(|circle| circle.has_peer(from))
    }

    fn get(&mut self, id: CircleId) -> &mut Circle {
        self.by_id.get_mut(&id).expect("the circle is not wound up")
    }
}

impl Agent {
    /// A worker arrives at a barrier: in its circle, if it can.
    pub(super) fn arrive(&mut self, worker: WorkerId, barrier: Barrier, changes: Changes, cx: &mut Context) {
        // A page that nobody else wants must go home, or it would never become exclusive.
        let is_step = changes.page_count() <= MEETING_PAGES
            && changes.pages().all(|page| self.pages.cache.is_shared(page));
        let client = self.clients.get_mut(&worker).expect("the worker is this node's");
        let before = client.habit.steps.filter(|&(at, _)| at == barrier).map_or(0, |(_, steps)| steps);
        client.habit.steps = is_step.then_some((barrier, before.saturating_add(1)));
        let circle = client.habit.circle.map(|id| self.circles.get(id));
        // A page that is valid here is exclusive to nobody.
        let fits = is_step
            && cx.pending.count(worker) == 0
            && changes.pages().all(|page| self.pages.cache.is_valid(page));
        if let Some(circle) = circle.filter(|it| fits && it.is_open() && it.charter.barrier == barrier) {
            client.task = Task::Meet;
            cx.counters.published_bytes += changes.len() as u64;
            circle.arrive(worker, changes, &mut self.pages.cache, cx);
            let id = circle.charter.id;
            return self.advance_circle(id, cx);
        }
        self.leave_circle(worker, cx);
        let client = self.client(worker);
        (client.bound_for, client.task) = (Some(Question::Barrier(barrier)), Task::Arrive(changes));
    }

    /// A worker does something other than step.
    pub(super) fn break_step(&mut self, worker: WorkerId, cx: &mut Context) {
        self.client(worker).habit.steps = None;
        self.leave_circle(worker, cx);
    }

    fn leave_circle(&mut self, worker: WorkerId, cx: &mut Context) {
        if let Some(id) = self.client(worker).habit.circle {
            self.adjourn(id, cx);
        }
    }

    /// Goes ahead of a worker's question.
    pub(super) fn wish(&mut self, worker: WorkerId, barrier: Barrier, cx: &mut Context) {
        let client = self.client(worker);
        let is_steady = client.habit.steps.is_some_and(|(_, steps)| steps >= STEADY_ARRIVALS);
        if is_steady && client.habit.meeting.is_none() && may_form_circle(barrier, cx) {
            client.habit.wished = Some(client.asked);
            cx.tell_coordinator(ToCoordinator::Wish(
                barrier,
                Seat { worker, node: cx.me, asked: client.asked },
            ));
        }
    }

    pub fn handle_charter(&mut self, charter: Charter, cx: &mut Context) {
        let (id, mut is_welcome) = (charter.id, true);
        for seat in charter.seats.iter().filter(|seat| seat.node == cx.me) {
            let client = self.client(seat.worker);
            let is_waiting = matches!(client.task, Task::Answer { .. }) && client.asked == seat.asked;
            if is_waiting && client.habit.wished.take() == Some(seat.asked) {
                client.habit.circle = Some(id);
            } else {
                is_welcome = false;
            }
        }
        self.circles.by_id.insert(id, Circle::new(charter, cx.me));
        if !is_welcome {
            self.adjourn(id, cx);
        }
        for (from, id, message) in std::mem::take(&mut self.circles.early) {
            self.handle_circle(from, id, message, cx);
        }
    }

    pub fn handle_circle(&mut self, from: NodeId, id: CircleId, message: ToCircle, cx: &mut Context) {
        let Some(circle) = self.circles.by_id.get_mut(&id) else {
            return self.circles.early.push((from, id, message));
        };
        match message {
            ToCircle::Arrived(changes) => circle.handle_arrived(&changes, &mut self.pages.cache, cx),
            ToCircle::Complete => circle.handle_complete(from),
            ToCircle::Adjourned => return self.adjourn(id, cx),
            ToCircle::Homed => circle.handle_homed(from),
        }
        self.advance_circle(id, cx);
    }

    pub(super) fn handle_homed(&mut self, id: CircleId, request_id: RequestId, cx: &mut Context) {
        self.circles.get(id).handle_published(request_id, cx);
        self.advance_circle(id, cx);
    }

    fn advance_circle(&mut self, id: CircleId, cx: &mut Context) {
        let circle = self.circles.get(id);
        if circle.pass() {
            let (first, is_last) = (circle.charter.seats[0].worker, circle.term_is_over(cx));
            for worker in circle.members_at(cx.me) {
                cx.counters.meetings += 1;
                self.resume(worker, Ok(Answer::Passed { serial: worker == first }), true, cx);
            }
            if is_last {
                self.adjourn(id, cx);
            }
        } else if circle.is_wound_up() {
            self.wind_up(id, cx);
        }
    }

    fn adjourn(&mut self, id: CircleId, cx: &mut Context) {
        if self.circles.by_id.get(&id).is_some_and(Circle::is_open) {
            self.send_home(id, cx);
            self.advance_circle(id, cx);
        }
    }

    /// Sends a circle's writes to their homes, and its waiters after them to the registry.
    fn send_home(&mut self, id: CircleId, cx: &mut Context) {
        let circle = self.circles.get(id);
        circle.adjourn(&mut self.pages.cache, cx);
        for worker in circle.members_at(cx.me) {
            let Some(client) = self.clients.get_mut(&worker) else { continue };
            if matches!(client.task, Task::Meet) && client.habit.circle == Some(id) {
                client.task = Task::Question(Question::Barrier(circle.charter.barrier));
                client.habit.meeting = Some(circle.next_meeting());
            }
        }
    }

    fn wind_up(&mut self, id: CircleId, cx: &mut Context) {
        let circle = self.circles.by_id.remove(&id).expect("a circle is wound up once");
        circle.takings.release(&mut self.pages.cache, cx);
        for worker in circle.members_at(cx.me) {
            if self.client(worker).habit.circle.take_if(|seated| *seated == id).is_some() {
                self.handle_answered(worker, cx);
            }
        }
        self.answer_recess(cx);
    }

    pub(super) fn adjourn_all(&mut self, cx: &mut Context) {
        for id in self.circles.by_id.keys().copied().collect::<Vec<_>>() {
            self.adjourn(id, cx);
        }
    }

    /// Another node has a lock call to make. Charters that are still on their way here are refused too.
    pub fn handle_recess(&mut self, from: NodeId, cx: &mut Context) {
        self.clients.values_mut().for_each(|client| client.habit.wished = None);
        self.circles.recessing.push(from);
        self.adjourn_all(cx);
        self.answer_recess(cx);
    }

    fn answer_recess(&mut self, cx: &mut Context) {
        if self.circles.by_id.is_empty() {
            self.circles.recessing.drain(..).for_each(|node| cx.send(node, Message::Recessed));
        }
    }

    pub fn handle_recessed(&mut self, cx: &mut Context) {
        self.barriers.pledge.handle_recessed();
        self.advance_all(cx);
    }

    pub fn handle_settled(&mut self, cx: &mut Context) {
        self.barriers.pledge.handle_settled();
        self.advance_all(cx);
    }

    pub fn has_open_circles(&self) -> bool {
        self.circles.by_id.values().any(Circle::is_open)
    }

    pub fn adjourn_idle_circles(&mut self, cx: &mut Context) {
        let idle =
            self.circles.by_id.iter_mut().filter_map(|(&id, circle)| circle.handle_tick().then_some(id));
        for id in idle.collect::<Vec<_>>() {
            self.adjourn(id, cx);
        }
    }

    pub(super) fn orphan_circles(&mut self, cx: &mut Context) {
        (self.circles.early, self.circles.recessing) = Default::default();

        for id in self.circles.by_id.keys().copied().collect::<Vec<_>>() {
            self.circles.get(id).orphan();
            self.send_home(id, cx);
            self.advance_circle(id, cx);
        }
    }

    /// Whether some circle of an earlier epoch still has writes on their way home.
    pub fn has_orphans(&self, cx: &Context) -> bool {
        self.circles.by_id.first_key_value().is_some_and(|(id, _)| id.0 < cx.view.epoch)
    }
}
