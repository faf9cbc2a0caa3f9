//! For `--check`: tells the node of some of the program's stores, so that a race can be given its source lines.
//!
//! A fault tells its store for nothing, and then leaves the page open. So while that is affordable, the worker closes its pages after each
//! synchronisation, and again after each store, which it runs as a [step](super::step).

use super::driver::Driver;
use super::hints::is_checked;
use super::inside::privately;
use super::state::{on_private_stack, with_driver};
use super::{census, operands, pause};
use lockclock_memory::Address;
use lockclock_protocol::call::{Access, Call, Question};
use lockclock_protocol::request::Request;
use lockclock_protocol::wire::Store;
use lockclock_sys::caller::Code;
use lockclock_sys::channel::Mark;

/// Whether [`begin_interval`] is to follow this call.
pub(super) fn begins_interval(call: &Call) -> bool {
    is_checked()
        && matches!(
            call,
            Call::Lock(_)
                | Call::Unlock(_)
                | Call::Wait { .. }
                | Call::Ask(Question::Barrier(_) | Question::Spawn { .. } | Question::Join(_))
        )
}

pub(super) fn begin_interval() {
    on_private_stack(|| {
        with_driver(|driver| {
            let now = Mark::clock();
            if may_close(driver) && driver.allowance.begin_interval(now) {
                close_pages(driver);
            }
        })
    });
}

/// Follows a fault of the instruction at `site`, for which `code` is to blame. Tells whether to run that as a step.
pub(super) fn after_fault(address: Address, access: Access, site: usize, code: Option<Code>) -> bool {
    let instruction = privately(|| operands::decode(site));
    // The runtime opens pages for the kernel, and those must stay open. In a Rust program only its prefix tells that instruction.
    let may_step = !instruction.has_lock_prefix() && pause::forbidden(|| Code::at(site)).is_some();
    let is_plain = may_step && privately(|| operands::is_plain_store(&instruction));
    with_driver(|driver| {
        let Some(site) = driver.marks().and_then(|(marks, line)| marks.site_of(code, line)) else {
            return false;
        };
        if access == Access::Write {
            let bytes = instruction.memory_size().size().clamp(1, u8::MAX.into()) as u8;
            let is_plain = is_plain && !driver.memory().holes.contains(address);
            driver.post(&Request::Sampled { store: Store { address, bytes, site: site.into() }, is_plain });
        }
        // A load may make a private copy, to which the store that follows would not fault.
        let has_opened = access == Access::Write || driver.worker().has_copy(address.page());
        has_opened && may_step && may_close(driver) && driver.allowance.begin_step(site, Mark::clock())
    })
}

pub(super) fn after_step() {
    on_private_stack(|| with_driver(close_pages));
}

fn may_close(driver: &Driver) -> bool {
    !census::may_be_several() && !driver.worker().keeps_stores_private()
}

fn close_pages(driver: &mut Driver) {
    if driver.allowance.is_spending()
        && let Some((worker, memory)) = driver.between_calls()
    {
        worker.trap_stores(memory);
    }
    driver.allowance.end(Mark::clock());
}
