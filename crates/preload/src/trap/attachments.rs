//! Memory that the kernel shares with other processes: System V segments, named semaphores, devices. Executable
//! mappings are treated alike, since shared memory cannot be run.
//!
//! It exists on one machine, so only the thread that attached it can use it. Each attachment gets addresses that
//! no other worker ever maps. Another thread's use of it is then a fault that can be explained, and not a store
//! into whatever that thread happens to have there.

use crate::base::own_addresses::for_attachment;
use crate::base::system_call::{Emulated, SystemCall};
use crate::restart::{effects, files};
use libc::c_int;

/// Makes a call that attaches such memory, at an address of our choosing.
pub fn attach(call: SystemCall) -> Emulated {
    let [first, second, access, flags, ..] = call.arguments;
    let is_attachment = flags as c_int & libc::MAP_SHARED != 0 || access as c_int & libc::PROT_EXEC != 0;
    // SAFETY: neither call replaces anything.
    let placed = unsafe {
        match call.number {
            libc::SYS_mmap if first == 0 && is_attachment => {
                call.with(0, for_attachment(second)?).with(3, flags | libc::MAP_FIXED_NOREPLACE as usize)
            }
            libc::SYS_shmat if second == 0 => call.with(1, for_attachment(segment_bytes(first)?)?),
            _ => return None,
        }
    };
    effects::mapping(call).into_iter().for_each(files::before);
    Some(placed.make())
}

fn segment_bytes(segment: usize) -> Option<usize> {
    let mut status = std::mem::MaybeUninit::<libc::shmid_ds>::uninit();
    let arguments = [segment, libc::IPC_STAT as usize, status.as_mut_ptr().addr()];
    // SAFETY: the kernel fills the status, which is on the trap's private stack.
    unsafe {
        SystemCall::new(libc::SYS_shmctl, arguments).make().ok().map(|_| status.assume_init().shm_segsz)
    }
}
