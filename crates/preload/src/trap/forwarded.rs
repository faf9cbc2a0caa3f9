//! A system call as an RPC. Its [signature](SystemCall::signature) says which bytes go with it, and which come back.

use crate::base::signature::Argument;
use crate::base::stop;
use crate::base::system_call::{Operands, SystemCall};
use crate::remote::{self, coherence, descriptors};
use libc::{c_int, iovec};
use lockclock::interpose::{Stage, Use};
use lockclock_memory::PAGE_SIZE;
use lockclock_protocol::WorkerId;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

/// An argument that may be anything counts as a number up to here, below which nothing is mapped.
const LARGEST_NUMBER: usize = 1 << 20;

/// A system call that is about to be sent.
pub struct Forwarded {
    rpc: Rpc,
    /// Where the caller has each buffer.
    places: Vec<Vec<&'static mut [u8]>>,
    /// Of a shared buffer that the call updates, only what it writes is stored, since another thread may have changed the rest.
    stage: Stage,
}

/// Its buffers lie end to end in its bulk, in the order of their ways.
#[derive(Serialize, Deserialize)]
struct Rpc {
    call: Operands,
    buffers: Vec<Buffer>,
    /// The descriptors that it uses, which the receiver must own.
    descriptors: Vec<c_int>,
}

#[derive(Serialize, Deserialize)]
struct Buffer {
    way: Way,
    argument: usize,
    length: usize,
    /// Whether it stands for a list of `iovec`s, whose length is the next argument.
    is_list: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Way {
    There,
    Both,
    Back,
}

/// Whether this argument would change the mask of the thread that makes the call.
fn is_signal_mask(call: SystemCall, argument: usize) -> bool {
    [libc::SYS_epoll_pwait, libc::SYS_epoll_pwait2].contains(&call.number) && argument == 4
}

impl Forwarded {
    pub fn pack(call: SystemCall, descriptors: Vec<c_int>) -> Self {
        let (mut buffers, mut stage) = (Vec::new(), Stage::default());
        for (argument, (kind, value)) in call.described().enumerate() {
            let usage = match kind {
                Argument::Number | Argument::Descriptor => continue,
                Argument::Unknown if value <= LARGEST_NUMBER => continue,
                _ if value == 0 => continue,
                Argument::Pointer(usage) if !is_signal_mask(call, argument) => usage,
                _ => stop(format_args!(
                    "made system call {} on another thread's descriptor, with arguments that lockclock cannot carry \
                     there; make it in the thread that opened the descriptor",
                    call.number
                )),
            };
            let way = match usage {
                Use::Text | Use::Reads(_) | Use::Gathers(_) => Way::There,
                Use::Updates(..) => Way::Both,
                Use::Fills(_) | Use::Scatters(_) => Way::Back,
            };
            let mut lent = call;
            if way == Way::Both {
                // SAFETY: the copy is as long, and lasts until the call has been sent.
                lent = unsafe { call.with(argument, stage.lend(value as _, usage).addr()) };
            }
            let places: Vec<_> = lent.places(argument).collect();
            let is_list = matches!(usage, Use::Gathers(_) | Use::Scatters(_));
            buffers.push((
                Buffer { way, argument, length: places.iter().map(|it| it.len()).sum(), is_list },
                places,
            ));
        }
        buffers.sort_by_key(|(buffer, _)| buffer.way);
        let (buffers, places) = buffers.into_iter().unzip();
        Self { rpc: Rpc { call: *call, buffers, descriptors }, places, stage }
    }

    /// Has `owner` make the call, and stores what it wrote. `None` if the descriptors are not that worker's any more.
    pub fn send(self, owner: WorkerId, interrupts: impl Fn() -> bool) -> Option<Result<usize, Errno>> {
        let Self { rpc, mut places, stage } = self;
        let [first_returned, first_kept] =
            [Way::Both, Way::Back].map(|way| rpc.buffers.partition_point(|it| it.way < way));
        let bulk: Vec<&[u8]> = places[..first_kept].iter().flatten().map(|place| &**place).collect();
        let (result, returned) =
            remote::ask_with(owner, Rpc::run, rpc, &bulk, interrupts).unwrap_or_default();
        let mut rest = &returned[..];
        for place in places[first_returned..].iter_mut().flatten() {
            let now;
            (now, rest) = rest.split_at(place.len().min(rest.len()));
            place[..now.len()].copy_from_slice(now);
        }
        // SAFETY: the call's pointers are still good.
        unsafe { stage.finish(result.and_then(Result::ok).map_or(-1, |value| value as isize)) };
        Some(result?.map_err(Errno::from_raw_os_error))
    }
}

impl Rpc {
    fn bytes(&self, way: Way) -> usize {
        self.buffers.iter().filter(|buffer| buffer.way == way).map(|buffer| buffer.length).sum()
    }

    /// `None` if the descriptors are not this worker's.
    fn run(self, bulk: &mut Vec<u8>) -> Option<Result<usize, c_int>> {
        if !self.descriptors.iter().all(|&number| descriptors::is_own(number)) {
            bulk.clear();
            return None;
        }
        let (mut call, room) = (self.call, self.bytes(Way::Back));
        bulk.reserve_exact(room + PAGE_SIZE);
        // `O_DIRECT` needs a buffer to begin on a page.
        let padding = bulk.as_ptr().align_offset(PAGE_SIZE);
        bulk.splice(..0, std::iter::repeat_n(0, padding));
        let (mut next, mut lists) = (bulk.as_mut_ptr().wrapping_add(padding), [None; 6]);
        for &Buffer { argument, length, is_list, .. } in &self.buffers {
            call.arguments[argument] = next.addr();
            if is_list {
                let list = lists[argument].insert(iovec { iov_base: next.cast(), iov_len: length });
                call.arguments[argument..][..2]
                    .copy_from_slice(&[std::ptr::from_mut(list).expose_provenance(), 1]);
            }
            next = next.wrapping_add(length);
        }
        // SAFETY: every pointer leads to a copy that is as long as the original, and the call says how much it has filled.
        let result = unsafe {
            coherence::make(SystemCall::new(call.number, call.arguments), |it| {
                crate::services::output::real_file::before_deputys_call(it).unwrap_or_else(|| {
                    super::channels::note_lock(it);
                    remote::interruptibly(|| it.make())
                })
            })
            .inspect(|&filled| bulk.set_len(bulk.len() + filled.min(room)))
        };
        bulk.drain(..padding + self.bytes(Way::There));
        Some(result.map_err(Errno::raw_os_error))
    }
}
