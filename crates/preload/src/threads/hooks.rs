//! What the other modules must do when the program synchronises.

use super::base::context::in_program;
use super::{atomics, heap, mappings, output, random, settings, streams};
use lockclock_protocol::call::Call;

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
        atomics::spinning::note_progress();
    }
}

/// To be called once such a call has been answered.
pub fn after() {
    settings::follow();
}
