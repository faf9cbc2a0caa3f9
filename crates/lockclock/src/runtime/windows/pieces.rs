//! What one fault runs: stretches, and between them the few instructions that those cannot redirect. Such are string moves, and
//! operands that lie only partly in a window.

use super::stretch::{Exit, Stretches};
use super::views::{Lack, Views};
use crate::runtime::emulator::{self, Bus, DIRECTION_FLAG, Registers};
use crate::runtime::inside::unnoticed;
use crate::runtime::operands;
use iced_x86::{FlowControl, Instruction, Mnemonic, OpKind};
use libc::{REG_EFL, REG_RAX, REG_RCX, REG_RDI, REG_RIP, REG_RSI, ucontext_t};
use lockclock_memory::Address;
use lockclock_protocol::call::Access;
use std::ops::Range;

/// The thread then faults again, and its signals have their turn.
const MOST_PIECES: usize = 32;

/// How far a thread has got.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(in crate::runtime) enum Ending {
    /// By at least one instruction, or one element of a string.
    Advanced,
    /// Its instruction needs this byte too, which is in no window.
    Needs(Address, Access),
    /// Its instruction needs the page itself.
    Refused,
    /// Another thread's call has come in between.
    Overtaken,
}

pub(super) fn run(context: &mut ucontext_t, views: &Views, stretches: &mut Stretches) -> Ending {
    let mut has_advanced = false;
    for _ in 0..MOST_PIECES {
        let Some((has_moved, exit)) = stretches.run(context, views) else { break };
        has_advanced |= has_moved;
        let is_for_window = match exit {
            Exit::Fault(address) => views.have_page_of(address),
            Exit::String => true,
            Exit::Other => false,
        };
        if has_advanced && !is_for_window {
            break;
        }
        match unnoticed(|| run_one(context, views)) {
            Ok(FlowControl::Next) => has_advanced = true,
            // Only the processor can tell whether that code may be run.
            Ok(_) => return Ending::Advanced,
            Err(_) if has_advanced => break,
            Err(ending) => return ending,
        }
    }
    if has_advanced { Ending::Advanced } else { Ending::Refused }
}

fn needs((address, access): Lack) -> Ending {
    Ending::Needs(address, access)
}

/// Runs the next instruction, or changes nothing.
fn run_one(context: &mut ucontext_t, views: &Views) -> Result<FlowControl, Ending> {
    let instruction = operands::decode(context.uc_mcontext.gregs[REG_RIP as usize] as usize);
    if operands::is_locked(&instruction) {
        return Err(Ending::Refused);
    } else if !repeat(&instruction, context, views)? {
        let used = operands::within_mask(&instruction, context).unwrap_or(0..usize::MAX);
        let mut bus = Redirected { views, used, stores: Vec::new(), lack: None };
        let mut registers = Registers::of(context).ok_or(Ending::Refused)?;
        emulator::run(&instruction, &mut registers, &mut bus)
            .ok_or(bus.lack.map_or(Ending::Refused, needs))?;
        bus.commit().map_err(needs)?;
        registers.put_back(context);
    }
    Ok(instruction.flow_control())
}

/// Does as many elements of `rep movs` or `rep stos` as lie in one run. False if it is neither, or if one element is a run's last.
fn repeat(instruction: &Instruction, context: &mut ucontext_t, views: &Views) -> Result<bool, Ending> {
    use Mnemonic::{Stosb, Stosd, Stosq, Stosw};
    let registers = &mut context.uc_mcontext.gregs;
    let is_move = instruction.op1_kind() == OpKind::MemorySegRSI && !instruction.has_segment_prefix();
    let is_fill = matches!(instruction.mnemonic(), Stosb | Stosw | Stosd | Stosq);
    let is_forward = registers[REG_EFL as usize] as u64 & DIRECTION_FLAG == 0;
    let is_repeated = instruction.has_rep_prefix() && instruction.op0_kind() == OpKind::MemoryESRDI;
    if !(is_repeated && is_forward && (is_move || is_fill)) {
        return Ok(false);
    }
    let [source, target, count] = [REG_RSI, REG_RDI, REG_RCX].map(|it| registers[it as usize] as usize);
    let size = instruction.memory_size().size();
    let mut to = views.run_at(target, count.saturating_mul(size), Access::Write);
    let mut from =
        is_move.then(|| views.run_at(source, to.length.min(source.abs_diff(target)), Access::Read));
    let length = from.unwrap_or(to).length / size * size;
    if length == 0 {
        return Ok(false);
    }
    from.iter_mut().chain([&mut to]).for_each(|run| run.length = length);
    match from {
        // SAFETY: the program is about to move those bytes, and a window's do not fault.
        Some(from) if to.is_in_window() => unsafe { from.copy(from.place, to.place) }.map_err(needs)?,
        // SAFETY: as above.
        Some(from) if from.is_in_window() => unsafe { to.copy(from.place, to.place) }.map_err(needs)?,
        None if to.is_in_window() => {
            // SAFETY: those bytes of the buffer are ours for now.
            let elements = unsafe { std::slice::from_raw_parts_mut(to.place, length) }.chunks_exact_mut(size);
            elements.for_each(|it| it.copy_from_slice(&registers[REG_RAX as usize].to_ne_bytes()[..size]));
        }
        _ => return Err(Ending::Refused),
    }
    registers[REG_RSI as usize] += if is_move { length as i64 } else { 0 };
    registers[REG_RDI as usize] += length as i64;
    registers[REG_RCX as usize] -= (length / size) as i64;
    if length / size == count {
        registers[REG_RIP as usize] = instruction.next_ip() as i64;
    }
    Ok(true)
}

struct Redirected<'a> {
    views: &'a Views<'a>,
    /// A masked load uses no bytes beyond these.
    used: Range<usize>,
    stores: Vec<(usize, Vec<u8>)>,
    lack: Option<Lack>,
}

impl Bus for Redirected<'_> {
    fn load(&mut self, address: usize, bytes: &mut [u8]) -> Option<()> {
        let (start, end) =
            (address.max(self.used.start), address.checked_add(bytes.len())?.min(self.used.end));
        for (at, run) in self.views.runs(start, end.saturating_sub(start), Access::Read) {
            let part = &mut bytes[start - address + at..][..run.length];
            // SAFETY: the program is about to load them.
            unsafe { run.copy(run.place, part.as_mut_ptr()) }.map_err(|lack| self.lack = Some(lack)).ok()?;
        }
        Some(())
    }

    fn store(&mut self, address: usize, bytes: &[u8]) {
        self.stores.push((address, bytes.into()));
    }
}

impl Redirected<'_> {
    /// Makes all the stores or none. No page changes meanwhile, since this thread has the driver.
    fn commit(&self) -> Result<(), Lack> {
        let runs = || {
            self.stores.iter().flat_map(|(address, bytes)| {
                self.views.runs(*address, bytes.len(), Access::Write).map(|(at, run)| (&bytes[at..], run))
            })
        };
        // SAFETY: the program is about to store there, so nobody else uses those bytes.
        runs().try_for_each(|(_, run)| unsafe { run.copy(run.place, run.place) })?;
        // SAFETY: as above.
        runs().try_for_each(|(bytes, run)| unsafe { run.copy(bytes.as_ptr(), run.place) })
    }
}
