//! The job's standard input and output. If a head started the wardens, they are the head's, and travel in messages
//! over each warden's own.

use super::state::{Term, Warden};
use crate::launch::nodes::leftovers::Farewell;
use crate::launch::nodes::{console, rewrites};
use crate::launch::report::Progress;
use lockclock_node::control;
use lockclock_protocol::job::Ending;
use lockclock_protocol::restart::{Driver, Entry, Over, Rest, Rewrite};
use lockclock_sys::user_signal::UserSignal;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::io;
use std::sync::Arc;

/// The most input or output in one message.
pub const PIECE_BYTES: usize = 1 << 20;

/// Whose standard input and output are the job's.
#[derive(Clone, Copy, PartialEq)]
pub enum Streams {
    /// The input of the first machine's first warden, and the output of whichever warden conducts.
    Own,
    /// Those of the head, which speaks over this warden's.
    Heads,
}

/// From the head to a warden, once that has started.
#[derive(Clone, Serialize, Deserialize)]
pub enum Down {
    Input(usize, ByteBuf, Rest),
    Shown(u64),
    /// The answer to this incarnation's [`Up::Rewrite`].
    Rewritten(u32),
    Adjourn,
    /// Since then, the output's reader has gone.
    OutputCut,
    /// Or else it takes no more than so many bytes.
    OutputStalled(u64),
    /// For the program.
    Signal(UserSignal),
    /// Another warden has reported this end.
    End(Ending),
    /// The connection to this machine is lost, so the job must do without it.
    Shun(u16),
    /// Someone on the head's machine wants a picture of the job.
    Query,
    Beat,
}

/// From a warden to the head.
#[derive(Serialize, Deserialize)]
pub enum Up {
    /// Output, from this offset on.
    Output(u64, ByteBuf),
    /// Output for a terminal, which has waited for no checkpoint.
    Unheld(ByteBuf),
    /// Changes to the output's file, from this incarnation.
    Rewrite(u32, Rewrite),
    Progress(Progress),
    /// The program has read so many bytes of its input.
    InputUsed(u64),
    /// The program has ended, and has left children on this machine. [`Up::Left`] is to be waited for.
    HasChildren,
    /// The answer to [`Down::Query`], as JSON. It is empty if this warden has none.
    Picture(ByteBuf),
    Beat,
    /// The machines of the last incarnation, whose last errors may still be on their way.
    Members(Vec<u16>),
    /// With the job's last picture, as JSON.
    Ended(Ending, Option<String>),
    /// The last message of a warden that leaves the program's children running.
    Left(Farewell),
}

/// Tells the head something.
pub fn tell(message: &Up) {
    let _ = control::send(io::stdout().lock(), message);
}

/// Returns once the file that takes the job's output has been changed so.
pub fn rewrite(term: &Term, all: &[Rewrite]) -> Result<(), Over> {
    for rewrite in rewrites::in_pieces(all) {
        if term.warden.streams == Streams::Own {
            apply(&rewrite, term.warden.folder.is_some()).map_err(|why| term.stop(why))?;
        } else {
            tell(&Up::Rewrite(term.incarnation.number, rewrite));
            term.wait(|state| std::mem::take(&mut state.run.nodes.is_rewritten).then_some(()))?;
        }
    }
    Ok(())
}

/// Changes this process's own standard output. An error says why the job must stop.
pub fn apply(rewrite: &Rewrite, is_durable: bool) -> Result<(), String> {
    rewrites::apply(rewrite)?;
    if is_durable { console::sync_output() } else { Ok(()) }
}

/// Keeps all output beyond what has been `shown` for the job that resumes.
pub fn cut_output(term: &Term, shown: u64) {
    if let Err(why) = term.keep(Entry::Shown(shown)) {
        let Over = term.stop(why);
    }
    term.warden.with(|state| {
        state.logic.agreement.note_shown(shown);
        state.logic.is_output_cut = true;
    });
}

/// The same, for a caller that has the warden's lock.
pub fn handle_stall(warden: &Arc<Warden>, shown: u64) {
    let warden = warden.clone();
    std::thread::spawn(move || warden.term().inspect(|term| cut_output(term, shown)));
}
