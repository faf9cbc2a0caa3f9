//! A system call as an errand. Its [`Signature`] says which bytes go with it, and which come back.

use crate::base::signature::{Argument, Signature};
use crate::base::stop;
use crate::base::system_call::{SystemCall, vectors};
use crate::remote::{self, Errand, descriptors};
use libc::{c_int, iovec};
use lockclock::interpose::Use;
use lockclock_memory::PAGE_SIZE;
use lockclock_protocol::WorkerId;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::ffi::CStr;

/// The most that Linux moves in one call.
const MAX_TRANSFER: usize = 0x7FFF_F000;
/// An argument that may be anything counts as a number up to here, below which nothing is mapped.
const LARGEST_NUMBER: usize = 1 << 20;

/// A system call, with copies of what it points to.
#[derive(Serialize, Deserialize)]
pub struct Forwarded {
    number: i64,
    arguments: [usize; 6],
    buffers: Vec<Buffer>,
    /// The descriptors that it uses, which the receiver must own.
    pub descriptors: Vec<c_int>,
}

#[derive(Serialize, Deserialize)]
struct Buffer {
    argument: usize,
    contents: ByteBuf,
    /// How many bytes the call may fill, if it has no contents.
    room: usize,
    is_updated: bool,
    /// Whether it stands for a list of `iovec`s, whose length is the next argument.
    is_list: bool,
}

/// What the call returned, and each of its buffers that it may have written.
#[derive(Serialize, Deserialize)]
pub struct Returned {
    pub result: Result<usize, c_int>,
    buffers: Vec<ByteBuf>,
}

pub fn descriptors_of(call: SystemCall, signature: Signature) -> impl Iterator<Item = c_int> {
    let arguments = signature.into_iter().zip(call.arguments);
    let numbers = arguments.filter(|(kind, _)| matches!(kind, Argument::Descriptor));
    numbers.map(|(_, number)| number as c_int).filter(|&number| number >= 0)
}

/// Whether this argument would change the mask of the thread that makes the call.
fn is_signal_mask(call: SystemCall, argument: usize) -> bool {
    [libc::SYS_epoll_pwait, libc::SYS_epoll_pwait2].contains(&call.number) && argument == 4
}

/// The places in the caller's memory that a pointer stands for.
unsafe fn places(pointer: usize, usage: Use) -> Vec<iovec> {
    let one = |length: usize| vec![iovec { iov_base: pointer as _, iov_len: length.min(MAX_TRANSFER) }];
    // SAFETY: the caller's promise.
    unsafe {
        match usage {
            Use::Text => one(CStr::from_ptr(pointer as _).count_bytes() + 1),
            Use::Reads(length) | Use::Fills(length) | Use::Updates(length) => one(length),
            Use::Gathers(count) | Use::Scatters(count) => vectors(pointer, count).collect(),
        }
    }
}

unsafe fn bytes<'a>(place: &iovec) -> &'a mut [u8] {
    match place.iov_len {
        0 => &mut [],
        // SAFETY: the caller's promise.
        length => unsafe { std::slice::from_raw_parts_mut(place.iov_base.cast(), length) },
    }
}

impl Forwarded {
    /// # Safety
    /// The call's pointers must be null or good.
    pub unsafe fn pack(call: SystemCall, signature: Signature) -> Self {
        let mut buffers = Vec::new();
        for (argument, (kind, value)) in signature.into_iter().zip(call.arguments).enumerate() {
            match kind {
                Argument::Number | Argument::Descriptor => {}
                Argument::Unknown if value <= LARGEST_NUMBER => {}
                _ if value == 0 => {}
                // SAFETY: the caller's promise.
                Argument::Pointer(usage) if !is_signal_mask(call, argument) => unsafe {
                    buffers.push(Buffer::pack(argument, &places(value, usage), usage));
                },
                _ => stop(format_args!(
                    "made system call {} on another thread's descriptor, with arguments that lockclock cannot carry \
                     there; make it in the thread that opened the descriptor",
                    call.number
                )),
            }
        }
        let descriptors = descriptors_of(call, signature).collect();
        Self { number: call.number, arguments: call.arguments, buffers, descriptors }
    }

    /// How many bytes go with it.
    pub fn carried_bytes(&self) -> usize {
        self.buffers.iter().map(|buffer| buffer.contents.len()).sum()
    }

    /// Has `owner` make the call, and stores what it wrote. `None` if the descriptors are not that worker's any more.
    ///
    /// # Safety
    /// It must have been packed from this call.
    pub unsafe fn send(
        &self,
        owner: WorkerId,
        call: SystemCall,
        signature: Signature,
        interrupts: impl Fn() -> bool,
    ) -> Option<Result<usize, Errno>> {
        let Returned { result, buffers } = remote::ask_until(owner, self, interrupts)??;
        for (sent, returned) in self.buffers.iter().zip(buffers) {
            let Argument::Pointer(usage) = signature[sent.argument] else { unreachable!("it was packed") };
            // SAFETY: the caller's promise.
            unsafe { sent.unpack(&places(call.arguments[sent.argument], usage), &returned) };
        }
        Some(result.map_err(Errno::from_raw_os_error))
    }
}

impl Buffer {
    unsafe fn pack(argument: usize, places: &[iovec], usage: Use) -> Self {
        let (mut contents, mut room) = (ByteBuf::new(), 0);
        for place in places {
            match usage {
                Use::Fills(_) | Use::Scatters(_) => room += place.iov_len,
                // SAFETY: the caller's promise.
                _ => contents.extend_from_slice(unsafe { bytes(place) }),
            }
        }
        let is_list = matches!(usage, Use::Gathers(_) | Use::Scatters(_));
        Self { argument, contents, room, is_updated: matches!(usage, Use::Updates(_)), is_list }
    }

    /// Bytes that the call left as they were are not stored, since another thread may have changed them.
    unsafe fn unpack(&self, places: &[iovec], mut returned: &[u8]) {
        for place in places {
            let (now, rest) = returned.split_at(place.iov_len.min(returned.len()));
            // SAFETY: the caller's promise.
            let place = unsafe { &mut bytes(place)[..now.len()] };
            if self.is_updated {
                (0..now.len()).filter(|&at| now[at] != self.contents[at]).for_each(|at| place[at] = now[at]);
            } else {
                place.copy_from_slice(now);
            }
            returned = rest;
        }
    }
}

impl Errand for Forwarded {
    /// `None` if the descriptors are not this worker's.
    type Outcome = Option<Returned>;

    fn run(self) -> Self::Outcome {
        if !self.descriptors.iter().all(|&number| descriptors::is_own(number)) {
            return None;
        }
        let mut call = SystemCall { number: self.number, arguments: self.arguments };
        let mut stores: Vec<_> = self
            .buffers
            .iter()
            .map(|buffer| vec![0; buffer.contents.len() + buffer.room + PAGE_SIZE])
            .collect();
        let lent: Vec<_> =
            self.buffers.iter().zip(&mut stores).map(|(it, store)| it.lay_out(store)).collect();
        for (buffer, place) in self.buffers.iter().zip(&lent) {
            call.arguments[buffer.argument] = place.iov_base.addr();
            if buffer.is_list {
                call.arguments[buffer.argument..][..2]
                    .copy_from_slice(&[std::ptr::from_ref(place).addr(), 1]);
            }
        }
        // SAFETY: every pointer leads to a copy that is as long as the original.
        let result = remote::interruptibly(|| unsafe { call.make() });
        let written = |(buffer, place): (&Buffer, &iovec)| {
            let length = if buffer.is_updated { place.iov_len } else { result.unwrap_or(0).min(buffer.room) };
            // SAFETY: it lies in its store.
            ByteBuf::from(unsafe { &bytes(place)[..length] })
        };
        let buffers = self.buffers.iter().zip(&lent).map(written).collect();
        Some(Returned { result: result.map_err(Errno::raw_os_error), buffers })
    }
}

impl Buffer {
    /// Puts it at the start of a page in `store`, as `O_DIRECT` needs it.
    fn lay_out(&self, store: &mut [u8]) -> iovec {
        let start = store.as_ptr().align_offset(PAGE_SIZE);
        let place = &mut store[start..][..self.contents.len() + self.room];
        place[..self.contents.len()].copy_from_slice(&self.contents);
        iovec { iov_base: place.as_mut_ptr().cast(), iov_len: place.len() }
    }
}
