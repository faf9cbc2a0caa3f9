//! The job's standard input and output. If a head started the wardens, they are the head's, and travel in messages
//! over each warden's own.

use lockclock_launch::nodes::leftovers::Farewell;
use lockclock_launch::report::Progress;
use lockclock_launch::signals::Stage;
use lockclock_node::control;
use lockclock_protocol::job::Ending;
use lockclock_protocol::restart::{Rest, Rewrite};
use lockclock_sys::user_signal::UserSignal;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::io;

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
    /// The answer to [`Up::WantsInput`].
    MoreInput(Result<ByteBuf, String>),
    Shown(u64),
    /// The job had begun before this warden was started.
    Begun,
    /// The answer to this incarnation's [`Up::Rewrite`].
    Rewritten(u32),
    Adjourn,
    /// Since then, the output's reader has gone. This says whether it has been given no more than has been [shown](Self::Shown).
    OutputCut(bool),
    /// Or else it takes no more than so many bytes.
    OutputStalled(u64),
    /// For the program.
    Signal(UserSignal),
    /// Another warden has reported this end.
    End(Ending),
    /// The connection to this machine is lost, so the job must do without it.
    Shun(u16),
    /// This machine, which the job has started without, has answered after all.
    Admit(u16),
    /// Have your machine drained, or taken in, and answer with [`Up::Steered`].
    Leave,
    Join,
    /// This host has taken the place of one that is gone.
    Replace(u16, lockclock_launch::cluster::Host),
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
    /// Errors for a file, which no other machine's may come into.
    Errors(ByteBuf),
    /// Changes to the output's file, from this incarnation.
    Rewrite(u32, Rewrite),
    Progress(Progress),
    /// The program has come so far on this machine.
    Stage(u32, Stage),
    /// The program has read so many bytes of its input.
    InputUsed(u64),
    /// It has read more than is kept, and wants what follows this offset.
    WantsInput(usize),
    /// The program has ended, and has left children on this machine. [`Up::Left`] is to be waited for.
    HasChildren,
    /// The answer to [`Down::Query`], as JSON. It is empty if this warden has none.
    Picture(ByteBuf),
    Beat,
    Steered(lockclock_launch::steering::Answer),
    /// This machine has left in good order, and is not to be started again unasked.
    Dismissed,
    /// It is about to leave so.
    Leaving,
    /// This file is to be removed when the job has ended.
    Stash(std::ffi::OsString),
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
