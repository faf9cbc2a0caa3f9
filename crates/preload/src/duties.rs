//! All that a thread does when it synchronises, in order.
//!
//! Between synchronisations each service holds something back, which no other thread can know of yet. It is told here to
//! give that up, so no service needs to know of another.

use crate::base::{clock, outer_sections, single_thread, stack};
use crate::remote::{coherence, descriptors, sleepers};
use crate::services::{mappings, output, random, settings, streams, thread_locals};
use crate::synchronisation::Duties;
use crate::trap::delivery;
use crate::{atomics, heap, locks, restart};
use lockclock_protocol::call::Call;

pub const ALL: Duties = Duties {
    before,
    after,
    make: sleepers::make,
    told: streams::discard_all,
    in_passing: || {
        hand_over(&Call::Publish);
        atomics::posted::settle();
    },
    in_run: || pass_on(&Call::Publish),
    before_rpc: || {
        atomics::finish_quietly();
        sleepers::stop_relying();
    },
    before_brief_rpc: atomics::kept::give_up_quietly,
    before_company: || heap::before(&Call::Publish),
    before_free: atomics::posted::before_free,
    before_watch: |must_wait| {
        if atomics::kept::has_one() && atomics::is_worker() && must_wait() {
            atomics::kept::give_up_quietly();
        }
    },
    before_environment: settings::follow_after_interrupt,
};

pub fn before(call: &Call) {
    clock::before(call);
    atomics::finish();
    mappings::routine::before(call);
    hand_over(call);
    mappings::unsaved::before(call);
    mappings::transfers::note_call(call);
    descriptors::release_spare();
    thread_locals::give_back();
    atomics::spinning::note_progress();
    outer_sections::before(call);
    stack::before(call);
}

fn after() {
    thread_locals::give_back();
    settings::follow();
    mappings::deferred::after_call();
    mappings::take_back_the_deads();
    heap::after();
    delivery::echo();
}

/// The part that can be done in the middle of a function on a stream.
fn hand_over(call: &Call) {
    random::give_back();
    pass_on(call);
}

/// All of that but what another thread can recall when it needs it.
fn pass_on(call: &Call) {
    restart::files::before_publishing();
    coherence::before_publishing();
    streams::discard_all();
    output::before(call);
    mappings::unseen::show();
    settings::post_changes();
    mappings::transfers::refuse_handlers_writes();
    heap::fresh::forget_all();
    if !single_thread::RELIES.get() {
        heap::before(call);
    }
    locks::once::before(call);
}
