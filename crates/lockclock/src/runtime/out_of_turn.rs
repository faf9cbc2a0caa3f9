//! Calls that any thread of a rank, or any handler, may make at any time: a publication, and a look for what others have published.
//!
//! They take no [turn](super::turns), since the thread that has it may be waiting for the caller, in a section or for another rank.
//!
//! Why it is safe. Neither call waits for a worker, and each is made without letting go of the driver, so no other thread finds it in
//! progress. A call that is in the way is finished first, or its wait is adjourned. A publication treats the open sections as
//! any other does, whichever thread they are of: it saves them so far, or holds their bytes back.

use super::driver::Driver;
use super::state::{may_fault, on_private_stack, with_driver};
use super::waiting::NEVER_UNDER;
use super::{exit, inside, ordering, pause, signals, space, turns};
use lockclock_protocol::call::Call;
use lockclock_sys::futex::Deadline;
use std::time::Duration;

/// How often it looks whether another thread has finished its atomic change.
const PACE: Duration = Duration::from_micros(200);

/// Makes such a call. It waits only for an atomic change, which must not be seen before the other ranks stand still.
pub(crate) fn make(call: &Call) {
    signals::refuse_unsafe_handler();
    make_unless(call, || {
        turns::stand_aside();
        false
    });
}

/// What makes a call worth its while.
#[derive(Clone, Copy)]
pub(crate) enum Need {
    Unpublished,
    News,
}

/// The same for a caller that may have nothing to do with any region, and so is neither stopped nor kept from a rank's end.
pub(crate) fn make_if(call: &Call, need: Need) {
    let is_needed = |driver: &mut Driver| match need {
        Need::Unpublished => driver.has_unpublished(),
        Need::News => driver.may_have_news(),
    };
    let is_hopeless = || turns::has_ender() || NEVER_UNDER.get().is_some_and(|&lock| turns::is_own(lock));
    if may_fault()
        && !signals::is_unsafe_handler()
        && on_private_stack(|| with_driver(is_needed))
        && !is_hopeless()
    {
        make_unless(call, is_hopeless);
    }
}

fn make_unless(call: &Call, gives_up: impl Fn() -> bool) {
    turns::enrol();
    let attempt = || {
        with_driver(|driver| {
            let is_in_atomic = NEVER_UNDER.get().is_some_and(|&lock| driver.worker().holds(lock));
            (!is_in_atomic && !turns::must_stand_aside()).then(|| driver.interpose(call.clone()))?
        })
    };
    let unpaused = || inside::holding_handlers(|| pause::forbidden_to_all(attempt)?);
    on_private_stack(|| {
        while ordering::aside(unpaused).map(|outcome| outcome.expect("neither call is refused")).is_none()
            && !gives_up()
        {
            Deadline::after(PACE).sleep();
        }
    });
}

/// Whether the caller is the program's code, in a rank that has a region.
pub(crate) fn is_possible() -> bool {
    space::has_region() && !pause::has_gone_deeper() && exit::is_worker()
}
