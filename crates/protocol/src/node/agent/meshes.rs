//! Where meshes meet the workers that wait at them, and the updates that those have sent.

use super::Agent;
use super::client::{Client, Task};
use crate::NodeId;
use crate::barrier::{MeshEvent, Passage};
use crate::context::Context;
use crate::types::call::{Answer, Question};
use crate::wire::{Founding, MeshId, ToMesh};

impl Agent {
    pub fn found_mesh(&mut self, founding: Founding, cx: &mut Context) {
        let is_whole = founding.members.iter().all(|&member| self.clients.is_running(member));
        let id = founding.id;
        self.meshes.found(founding, cx);
        if !is_whole {
            self.meshes.close(id);
        }
    }

    pub fn close_mesh(&mut self, id: MeshId) {
        self.meshes.close(id);
    }

    pub fn handle_mesh_round(&mut self, id: MeshId) {
        self.meshes.handle_round_over(id);
    }

    pub fn handle_mesh(&mut self, from: NodeId, id: MeshId, message: ToMesh, cx: &mut Context) {
        self.meshes.handle_message(from, id, message, cx);
    }

    /// Does all that follows from what the meshes have heard.
    pub fn advance_meshes(&mut self, cx: &mut Context) {
        self.arrive_at_meshes(cx);
        while self.meshes.is_stirred() {
            while let Some(event) = self.meshes.poll(self.pages.last_request(), cx) {
                self.handle_mesh_event(event, cx);
            }
            self.pages.set_sealed(self.meshes.is_sealed());
            for worker in self.meshes.take_watchers() {
                self.advance(worker, cx);
            }
            self.arrive_at_meshes(cx);
        }
    }

    fn arrive_at_meshes(&mut self, cx: &mut Context) {
        if self.meshes.wants_to_arrive() {
            let is_awake = |client: &&Client| {
                client.exit.is_none()
                    && !matches!(client.task, Task::Answer { question: Question::Join(_), .. })
            };
            let awake = self.clients.iter().map(|(_, client)| client).filter(is_awake).count();
            self.meshes.arrive(self.pages.unacknowledged_updates(), awake, cx);
        }
    }

    fn handle_mesh_event(&mut self, event: MeshEvent, cx: &mut Context) {
        match event {
            MeshEvent::Passed { barrier, passage: Passage { members, is_double }, has_serial } => {
                cx.counters.mesh_meetings += u64::from(has_serial);
                let passed =
                    |(place, member)| (member, Ok(Answer::Passed { serial: has_serial && place == 0 }));
                let living = members.into_iter().enumerate().filter(|&(_, it)| self.clients.is_running(it));
                let answers = living.map(passed).collect();
                self.pass(barrier, answers, is_double, cx);
            }
            MeshEvent::Closed { barrier, waiting } => {
                for worker in waiting {
                    if self.clients.is_running(worker) {
                        let gathered = self.barriers.arrive(worker, barrier);
                        self.send_arrivals(gathered, cx);
                    }
                }
            }
        }
    }
}
