//! Each machine remembers which names a folder has and lacks, and the attributes of what they lead to.
//!
//! One token stands for all of that. Whoever has changed a name takes it for writing before the call returns, and a lookup needs it
//! for reading. A process that has had to ask for it again renews each folder the first time that a path leads through it.

use super::caches::{Subject, machine};
use super::holder;
use super::messages::{Cache, Key, Want};
use crate::base::context::ProcessWide;
use crate::base::signature::Name;
use rustc_hash::FxBuildHasher;
use rustix::fs::readlinkat;
use std::collections::BTreeMap;
use std::ffi::CString;
use std::hash::BuildHasher;

/// No file has this inode, and no file system this device.
pub const INODE: u64 = 0;
const NO_DEVICE: u64 = 0;
/// Linux follows no more in one path.
const MAX_LINKS: usize = 40;
/// With more, all are forgotten.
const MAX_RENEWED: usize = 1 << 16;

/// How often this process has got the token back while other machines were changing names, and what that count was when each file was last renewed.
/// A name is listed by a hash of it and its folder.
static RENEWED: ProcessWide<(u64, BTreeMap<Key, u64>)> = ProcessWide::new((0, BTreeMap::new()));

/// A cache that conflicts with every real one. It stands for a child's, or any other program's.
pub fn outside() -> Cache {
    Cache { machine: machine(), device: NO_DEVICE }
}

pub fn acquire(cache: Cache, want: Want) {
    holder::acquire(Key { inode: INODE, cache }, want, None, |grant| {
        RENEWED.with(|(count, _)| *count += u64::from(grant.is_shared))
    });
}

/// To follow a change of names or attributes.
pub fn announce(cache: Cache) {
    acquire(cache, Want::Write);
}

/// Runs `renew`, if anything may have changed since that was last done for this key.
pub fn once_per_change(key: Key, renew: impl FnOnce()) {
    acquire(key.cache, Want::Read);
    let (now, then) = RENEWED.with(|(count, renewed)| (*count, renewed.get(&key).copied().unwrap_or(0)));
    if then < now {
        renew();
        RENEWED.with(|(_, renewed)| {
            if renewed.len() >= MAX_RENEWED {
                renewed.clear();
            }
            renewed.insert(key, now)
        });
    }
}

/// Has this machine know what the job has done to a name, and to the folders on the way. Gives the cache of the last of those
/// that exists, if each machine has one.
pub fn look_up(Subject(name, follows): Subject) -> Option<Cache> {
    let parts = |path: &[u8]| {
        Vec::from_iter(path.rsplit(|&byte| byte == b'/').filter(|it| !it.is_empty()).map(<[u8]>::to_vec))
    };
    let root = |path: &[u8]| path.starts_with(b"/").then(|| c"/".to_owned());
    let visit = |path: &CString| {
        let subject = Subject(Name { path, ..name }, false);
        subject.find().inspect(|found| {
            _ = found.key.inspect(|&key| once_per_change(key, || subject.renew_attributes()))
        })
    };
    let (mut ahead, mut links) = (parts(name.path.to_bytes()), 0);
    let mut reached = root(name.path.to_bytes()).unwrap_or_default();
    let mut last = visit(&reached)?;
    while let Some(part) = ahead.pop() {
        let gap: &[u8] = if reached.is_empty() { b"" } else { b"/" };
        let next = CString::new([reached.to_bytes(), gap, &part].concat()).expect("a path has no zero");
        if let Some(folder) = last.key {
            let entry = Key { inode: FxBuildHasher.hash_one((folder.inode, &part)), ..folder };
            once_per_change(entry, || Subject(Name { path: &next, ..name }, false).renew_name());
        }
        let Some(found) = visit(&next) else { break };
        if !found.kind.is_symlink() {
            (reached, last) = (next, found);
            continue;
        }
        let is_followed = links < MAX_LINKS && (follows || !ahead.is_empty());
        let Some(Ok(target)) = is_followed.then(|| readlinkat(name.start(), &next, Vec::new())) else {
            break;
        };
        links += 1;
        ahead.extend(parts(target.to_bytes()));
        if let Some(root) = root(target.to_bytes()) {
            (last, reached) = (visit(&root)?, root);
        }
    }
    last.key.map(|key| key.cache)
}
