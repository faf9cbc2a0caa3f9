//! The head's part in `drain` and `add`: it starts the machine's warden if need be, and passes the request to that.

use super::{Head, start};
use crate::launch::cluster::{Cluster, Host, Role};
use crate::launch::nodes;
use crate::launch::restart::pipes::Downlink;
use crate::launch::restart::requests::{Answer, Asker, Request};
use crate::launch::restart::streams::Down;
use crate::launch::surroundings::Surroundings;
use anyhow::ensure;
use std::sync::{Arc, Mutex, MutexGuard};

/// The way to each machine's warden.
#[derive(Clone)]
pub struct Wardens(Arc<Mutex<Links>>);

struct Links {
    all: Vec<Downlink>,
    /// All standard input so far, for those that come later.
    input: Vec<Down>,
}

impl Wardens {
    pub fn new(all: Vec<Downlink>) -> Self {
        Self(Arc::new(Links { all, input: Vec::new() }.into()))
    }

    fn links(&self) -> MutexGuard<'_, Links> {
        self.0.lock().expect("a panic aborts")
    }

    pub fn of(&self, machine: u16) -> Downlink {
        self.links().all[usize::from(machine)].clone()
    }

    /// A warden that is gone misses it.
    pub fn tell_all(&self, down: &Down) {
        let links = &mut *self.links();
        links.all.iter().for_each(|it| _ = it.send(down.clone()));
        links.input.extend(matches!(down, Down::Input(..)).then(|| down.clone()));
    }

    fn put(&self, machine: usize, link: Downlink) {
        let Links { all, input } = &mut *self.links();
        input.iter().for_each(|down| _ = link.send(down.clone()));
        all.splice(machine..all.len().min(machine + 1), [link]);
    }
}

impl Head<'_> {
    pub(super) fn handle_request(&mut self, asker: Asker) {
        let known = self.hosts.iter().position(|it| [&it.name, &it.network_name].contains(&&asker.host));
        let machine = match known.map(|it| it as u16) {
            Some(machine) if self.living.contains(&machine) => Ok(machine),
            _ if asker.request == Request::Drain => Err("the job does not run on it".into()),
            known => self.start_late(known, &asker.host).map_err(|error| format!("{error:#}")),
        };
        match machine {
            Ok(machine) => {
                // If the warden is gone, its end is the answer.
                let _ = self.wardens.of(machine).send(Down::Request(asker.request));
                self.askers.push((machine, asker));
            }
            Err(why) => asker.answer(&Err(why)),
        }
    }

    /// A drain is done only once the warden has exited, so that the machine can be added again at once.
    pub(super) fn handle_answer(&mut self, machine: u16, request: Request, answer: &Answer) {
        if request == Request::Drain && answer.is_ok() {
            self.drained.insert(machine);
        } else {
            let askers = self.askers.extract_if(.., |it| it.0 == machine && it.1.request == request);
            askers.for_each(|(_, asker)| asker.answer(answer));
        }
    }

    pub(super) fn handle_closed(&mut self, machine: u16) {
        self.open.remove(&machine);
        let is_drained = self.drained.remove(&machine);
        for (_, asker) in self.askers.extract_if(.., |it| it.0 == machine) {
            let answer = match asker.request {
                Request::Drain if is_drained => Ok(()),
                _ => Err("its warden has ended, or could not start; see the job's standard error".into()),
            };
            asker.answer(&answer);
        }
    }

    fn start_late(&mut self, known: Option<u16>, name: &str) -> anyhow::Result<u16> {
        ensure!(self.unheard.is_empty() && self.end.is_none(), "the job is still starting, or has ended");
        ensure!(self.report.is_some(), "only the command that started the job had the key for a new machine");
        let host = known.map_or_else(|| self.look_up(name), |it| Ok(self.hosts[usize::from(it)].clone()))?;
        let (machine, mut setting) = (known.unwrap_or(self.hosts.len() as u16), self.setting.clone());
        let hosts = (0..).zip(self.hosts.iter().cloned()).chain([(machine, host.clone())]);
        setting.added = hosts.filter(|it| it.0 >= setting.job.machines).collect();
        self.ticket.iter().try_for_each(|ticket| ticket.note_setting(&setting))?;
        let surroundings = Some(Surroundings::own(nodes::environment(&setting))?);
        let link = start(&setting, &surroundings, machine, self.events.clone())?;
        self.wardens.tell_all(&Down::Coming(machine, host.clone()));
        self.wardens.put(machine.into(), link);
        self.hosts.extend(known.is_none().then_some(host));
        self.living.insert(machine);
        self.open.insert(machine);
        Ok(machine)
    }

    fn look_up(&self, name: &str) -> anyhow::Result<Host> {
        let host = Cluster::addition(name, &self.hosts)?;
        ensure!(!self.setting.has_link(), "--link has no place for a machine that --nodes did not count");
        ensure!(
            self.setting.cluster.role != Role::Emulating || host.ip.is_loopback(),
            "the machines of --nodes are loopback addresses, such as 127.0.1.1"
        );
        Ok(host)
    }
}
