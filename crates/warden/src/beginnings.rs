//! What a worker that starts or comes back is given of its earlier runs, whichever machine it lands on.
//!
//! Where each machine has its own command, each has its own variables, `umask` and limits. The first of those that a rank or `main` has had
//! are in the log before it runs. Without them, going back to the start would run it with another shell's variables, and a checkpoint
//! would not fit a process whose stack limit has placed the libraries elsewhere.

use super::logging::record;
use super::state::{State, Term};
use super::streams::Streams;
use lockclock_launch::nodes;
use lockclock_node::program::{Earlier, Surroundings};
use lockclock_protocol::WorkerId;
use lockclock_protocol::job::Mode;
use lockclock_protocol::restart::{Driver, Over, Peer, Record};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_bytes::ByteBuf;
use std::collections::BTreeMap;
use std::sync::Arc;

fn encode(value: &impl Serialize) -> Arc<ByteBuf> {
    Arc::new(postcard::to_stdvec(value).expect("it can be encoded").into())
}

fn decode<T: DeserializeOwned>(bytes: &ByteBuf) -> T {
    postcard::from_bytes(bytes).expect("the same build has logged it")
}

/// What the log says of the first starts: each worker's command, and each command's surroundings.
#[derive(Default)]
struct Starts {
    commands: BTreeMap<WorkerId, Peer>,
    surroundings: BTreeMap<u64, Arc<ByteBuf>>,
}

impl Starts {
    /// A job that is resumed before its first checkpoint runs anew, as its user now gives it.
    fn of(term: &Term, state: &State) -> Self {
        let mut starts = Self::default();
        let Some(heritage) = &state.logic.heritage else { return starts };
        let mut note = |record: &Record| match record {
            Record::Began(worker, command) => _ = starts.commands.insert(*worker, *command),
            Record::Surroundings(command, bytes) => _ = starts.surroundings.insert(*command, bytes.clone()),
            _ => {}
        };
        match heritage.manifest.roster {
            Some(_) => heritage.undo.records().for_each(&mut note),
            None => heritage.undo.records_under(term.incarnation.founder.boot).for_each(&mut note),
        }
        starts
    }
}

/// To be called before a worker that is no checkpoint's begins to run. A head gives all machines the same surroundings, but the one that
/// resumes its job may have others.
pub fn note_start(term: &Term, worker: WorkerId) -> Result<(), Over> {
    let (setting, command) = (&term.warden.setting, term.me().boot);
    let has_one_command = term.warden.streams == Streams::Heads && term.warden.folder.is_none();
    if has_one_command || setting.job.mode == Mode::Threads && worker != WorkerId(0) {
        return Ok(());
    }
    let mut outcome = Ok(());
    // The recorder's lock keeps this machine's other workers from logging the same.
    record(term, |_| match term.with(|state| Starts::of(term, state)) {
        Ok(starts) if !starts.commands.contains_key(&worker) => {
            let own =
                || Record::Surroundings(command, encode(&Surroundings::own(nodes::environment(setting))));
            let own = (!starts.surroundings.contains_key(&command)).then(own);
            own.into_iter().chain([Record::Began(worker, term.me())]).collect()
        }
        other => {
            outcome = other.map(drop);
            Vec::new()
        }
    })?;
    outcome
}

/// Whether a worker has first been started by another machine's own command.
pub fn has_moved(term: &Term, worker: WorkerId) -> Result<bool, Over> {
    let first = |state: &mut State| Starts::of(term, state).commands.get(&worker).copied();
    Ok(term.warden.streams == Streams::Own
        && term.with(first)?.is_some_and(|it| it.machine != term.me().machine))
}

/// What this incarnation's nodes must know to start their workers.
pub fn earlier(term: &Term) -> Earlier {
    let (Starts { commands, surroundings }, mains_id) = term.warden.with(|state| {
        (Starts::of(term, state), state.logic.heritage.as_ref().and_then(|it| it.undo.known_id()))
    });
    let workers_of = |command| commands.iter().filter(|it| it.1.boot == command).map(|it| *it.0).collect();
    let others = surroundings.iter().filter(|it| *it.0 != term.me().boot);
    Earlier {
        starts: others.map(|(&command, bytes)| (decode(bytes), workers_of(command))).collect(),
        mains_id,
    }
}
