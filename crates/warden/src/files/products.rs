//! The names that were free at the checkpoint, and under which children have put something since. A job that has gone back would take
//! that for finished work, so it is [set aside](super::aside) once all the job's own changes have been undone.
//!
//! Why it is safe. Nothing is removed. The job stops if another program has written to a file since its child's last write. A thing stays
//! where it is if another has changed it otherwise, has it locked or is writing to it. The log is read from the checkpoint on, so an attempt that is cut short is completed by the next.

use super::aliases::Aliases;
use super::aside::Aside;
use super::children::trace_of;
use super::names::place_of;
use super::own::Own;
use super::users::Users;
use super::{caches, look, versions};
use lockclock_protocol::restart::{ChildsDeed, Peer, Record, Seen, Trace, UndoLog};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::Metadata;
use std::io;
use std::path::Path;
use std::time::Duration;

/// A file's times may be so much behind the clock.
pub(super) const COARSEST_TICK: Duration = Duration::from_secs(2);

struct Product {
    /// Where and when a child last found its name free.
    made: Seen,
    /// Each way in which children have left it. Going back restores an early one if the program had gone on to change that.
    traces: Vec<Trace>,
    is_unfinished: bool,
}

fn products(log: &UndoLog) -> BTreeMap<&Path, Product> {
    let (mut all, mut named) = (BTreeMap::<_, Product>::new(), BTreeSet::new());
    for record in log.records() {
        match record {
            Record::Name(place, _) => _ = named.insert(place.path()),
            Record::Childs(path, deed) => {
                match (named.insert(Path::new(path)), all.get_mut(Path::new(path)), *deed) {
                    (true, _, ChildsDeed::Makes(made)) => {
                        all.insert(
                            Path::new(path),
                            Product { made, traces: Vec::new(), is_unfinished: true },
                        );
                    }
                    (_, None, _) => {}
                    (_, Some(it), ChildsDeed::Makes(made)) => (it.made, it.is_unfinished) = (made, true),
                    (_, Some(it), ChildsDeed::Replaces | ChildsDeed::Alters) => it.is_unfinished = true,
                    (_, Some(it), ChildsDeed::Leaves(trace)) => {
                        it.traces.push(trace);
                        it.is_unfinished = false;
                    }
                }
            }
            // What has such a name now is not the work of a child that was cut short before.
            Record::HandedBack => all.values_mut().for_each(|it| it.is_unfinished = false),
            _ => {}
        }
    }
    all
}

impl Product {
    /// What is under its name, if that falls to this member. Of a lost machine's disks it may see the same files, or older namesakes of its own.
    fn found_by(&self, path: &Path, me: Peer, members: &[Peer]) -> Option<Metadata> {
        let first_with =
            |disks: Option<u64>| members.iter().find(|it| disks.is_none_or(|its| its == it.disks));
        let now = look(path).ok()??;
        let is_new = || versions::stamp_of(&now).1 + COARSEST_TICK >= self.made.time;
        let owner = first_with(place_of(path, self.made.disks).disks);
        (owner.or_else(|| first_with(Some(me.disks)).filter(|_| is_new())) == Some(&me)).then_some(now)
    }

    /// Whether a file has been written to since children last left it. One that has lost their writes to a power cut has not.
    fn is_outgrown_by(&self, now: Trace) -> bool {
        let age = |it: &Trace| if let Trace::File(length, time) = *it { Some((time, length)) } else { None };
        !self.is_unfinished
            && matches!(self.traces.last(), Some(Trace::File(..)))
            && self.traces.iter().all(|it| age(it) < age(&now))
    }
}

/// Fails if another program has written to one that falls to this member. Those bytes could neither stay nor go.
pub fn check(log: &UndoLog, me: Peer, members: &[Peer]) -> Result<(), String> {
    let (all, own) = (products(log), Own::of(log));
    caches::renew(all.keys().copied());
    let is_shared = |(path, product): &(&Path, Product)| {
        !own.has_logged(path)
            && product.is_outgrown_by(trace_of(path))
            && product.found_by(path, me, members).is_some()
    };
    all.into_iter().find(is_shared).map_or(Ok(()), |(path, _)| {
        Err(format!(
            "another program has written to {} since a child made it, and going back would erase that; the files are left as they are",
            path.display()
        ))
    })
}

/// Whether the log shows that another program has changed what children have left under this name.
pub fn has_others_change(log: &UndoLog, path: &Path) -> bool {
    let deed = |record: &Record| match record {
        Record::Childs(its, deed) if its == path => Some(*deed),
        _ => None,
    };
    let (last, now) = (log.records().rev().find_map(deed), trace_of(path));
    matches!((last, now), (Some(ChildsDeed::Leaves(left @ Trace::File(..))), Trace::File(..)) if left != now)
        && !Own::of(log).has_logged(path)
}

/// Sets aside those that fall to this member.
pub fn set_aside(log: &UndoLog, me: Peer, members: &[Peer], users: &Users, aside: &Aside) -> io::Result<()> {
    let all = products(log);
    caches::renew(all.keys().copied());
    let is_childs = |path: &Path| {
        let Some(product) = all.get(path) else { return false };
        product.found_by(path, me, members).is_some_and(|now| {
            (product.is_unfinished || product.traces.contains(&trace_of(path)))
                && !(now.is_file() && users.has_other(path, &now, false))
        })
    };
    let tops = all.keys().filter(|path| !path.ancestors().skip(1).any(|it| all.contains_key(it)));
    let tops = tops.filter(|it| it.symlink_metadata().is_ok()).map(|it| it.to_path_buf());
    aside.take_among(tops.collect(), &is_childs, &Aliases::default())
}
