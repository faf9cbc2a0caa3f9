//! What the other modules must do when the program synchronises.

use crate::base::context::in_program;
use crate::base::solitude;
use crate::serial;
use crate::services::{mappings, output, random, settings, streams, thread_locals};
use crate::{atomics, heap};
use lockclock::runtime::{self, Deadline};
use lockclock_protocol::call::{Call, Outcome};

/// Makes a call by which the program synchronises.
pub fn synchronise(call: Call) -> Outcome {
    synchronise_until(call, None)
}

pub fn synchronise_until(call: Call, deadline: Option<Deadline>) -> Outcome {
    serial::aside(call, |call| {
        solitude::elide(&call).unwrap_or_else(|| {
            before(&call);
            let outcome = runtime::call_until(call, deadline);
            after();
            outcome
        })
    })
}

/// To be told of each call that the program's synchronisation makes, before it is made.
pub fn before(call: &Call) {
    if in_program() {
        atomics::kept::give_up_for(call);
        output::before(call);
        settings::post_changes();
        random::give_back();
        mappings::transfers::refuse_handlers_writes();
        heap::before(call);
        mappings::unsaved::before(call);
        streams::discard_all();
        thread_locals::give_back();
        atomics::spinning::note_progress();
    }
}

/// To be called once such a call has been answered.
fn after() {
    settings::follow();
}
