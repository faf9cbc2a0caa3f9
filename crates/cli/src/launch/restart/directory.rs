//! The machines that have been added to the host list. Wardens tell each other of them ahead of any beat that could name one.

use crate::launch::cluster::Host;
use crate::launch::setting::Setting;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

/// By their numbers. An entry is never changed or freed.
#[derive(Clone, Default)]
pub struct Directory(Arc<Mutex<BTreeMap<u16, &'static Host>>>);

impl Directory {
    fn hosts(&self) -> MutexGuard<'_, BTreeMap<u16, &'static Host>> {
        self.0.lock().expect("a panic aborts")
    }

    pub fn add(&self, machine: u16, host: Host) {
        self.hosts().entry(machine).or_insert_with(|| Box::leak(host.into()));
    }

    pub fn count(&self) -> usize {
        self.hosts().len()
    }

    pub fn get(&self, machine: u16) -> Option<&'static Host> {
        self.hosts().get(&machine).copied()
    }

    pub fn entries(&self) -> Vec<(u16, Host)> {
        self.hosts().iter().map(|(&machine, &host)| (machine, host.clone())).collect()
    }

    /// The setting whose host list has them too. A number that nobody has taken gets a host without a name.
    pub fn complete(&self, setting: &Setting) -> Setting {
        let mut setting = setting.clone();
        for (machine, host) in self.entries() {
            let nameless = Host { name: String::new(), network_name: String::new(), ..host.clone() };
            setting.cluster.hosts.resize(machine.into(), nameless);
            setting.cluster.hosts.push(host);
        }
        setting
    }
}
