//! Ending the job with a message that names the thread.

use super::context::me;
use lockclock::runtime;
use lockclock_protocol::call::{Call, Question};
use lockclock_protocol::job::Ending;
use std::fmt::Arguments;

/// Ends the job, because the program has asked for something that cannot work.
pub fn stop(reason: Arguments) -> ! {
    stop_with(format!("{} {reason}", runtime::welcome().job.name_of(me())))
}

/// The same, for a reason that is no one worker's.
pub fn stop_with(reason: String) -> ! {
    let _ = runtime::call(Call::Ask(Question::End { status: Ending::FAILED, reason: Some(reason) }));
    unreachable!("the end of the job is never answered")
}
