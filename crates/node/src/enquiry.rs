//! Asks the nodes at a plan's ports whether they are members of a running job, without asking to join it.

use crate::clock::now;
use crate::net::Network;
use crate::out_of_band::OutOfBand;
use crate::plan::Plan;
use crate::seal::Lane;
use lockclock_protocol::Slot;
use mio::{Events, Poll};
use std::ffi::OsStr;
use std::io;
use std::time::Duration;

/// Listens in the place of one node.
pub struct Enquiry {
    poll: Poll,
    network: Network,
    others: Vec<Slot>,
}

impl Enquiry {
    /// For the node in `slot`, whose workers would run `program`.
    pub fn new(slot: Slot, mut plan: Plan, program: &OsStr) -> io::Result<Self> {
        crate::add_builds(&mut plan, program);
        let poll = Poll::new()?;
        let mut network = Network::bind(slot, &plan, poll.registry())?;
        network.watch()?;
        let firsts = (0..plan.job.slots()).step_by(plan.job.nodes_per_host.into()).map(Slot);
        Ok(Self { poll, network, others: firsts.filter(|&it| it != slot).collect() })
    }

    /// Asks each other machine, and gives the answers that come within `patience`: whether that is in a job that has formed.
    pub fn ask(&mut self, patience: Duration) -> io::Result<Vec<bool>> {
        let question = postcard::to_stdvec(&OutOfBand::Ask(0)).expect("it can be encoded");
        self.others.iter().for_each(|&to| self.network.send(to, Lane::OutOfBand, question.clone(), now()));
        let (end, mut events, mut answers) = (now() + patience, Events::with_capacity(64), Vec::new());
        while let time = now()
            && time < end
        {
            self.network.flush();
            match self.poll.poll(&mut events, Some(self.network.due().unwrap_or(end - time))) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                outcome => outcome?,
            }
            events.iter().for_each(|event| self.network.handle_event(event));
            self.network.receive(|lane, _, bytes, _| {
                let answer = postcard::from_bytes(bytes).ok().filter(|_| lane == Lane::OutOfBand);
                if let Some(OutOfBand::Tell(snapshot, _)) = answer {
                    answers.push(snapshot.status.id.is_some());
                }
            });
        }
        Ok(answers)
    }
}
