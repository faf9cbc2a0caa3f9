//! The hosts that `add` has brought into a running job, each in the place of one that is gone.

use super::cluster::Host;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, RwLock};

/// By their places in the host list. All clones have the same. A host is never freed, since any thread may be using its name.
#[derive(Clone, Default)]
pub struct Replacements(Arc<RwLock<BTreeMap<u16, &'static Host>>>);

impl Replacements {
    pub fn insert(&self, machine: u16, host: Host) {
        self.0.write().expect("a panic aborts").insert(machine, Box::leak(Box::new(host)));
    }

    pub fn get(&self, machine: u16) -> Option<&Host> {
        self.0.read().expect("a panic aborts").get(&machine).copied()
    }

    /// Where something of that place listens now, given where it did at first.
    pub fn redirect(&self, machine: u16, first: SocketAddr) -> SocketAddr {
        self.get(machine).map_or(first, |host| SocketAddr::new(host.ip, first.port()))
    }
}

impl Serialize for Replacements {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.read().expect("a panic aborts").serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Replacements {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let all = Self::default();
        BTreeMap::deserialize(deserializer)?
            .into_iter()
            .for_each(|(machine, host)| all.insert(machine, host));
        Ok(all)
    }
}
