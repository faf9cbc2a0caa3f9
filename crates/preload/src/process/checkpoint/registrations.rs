//! The places in a thread's record that libc has told the kernel of, and to which the kernel writes by itself.
//!
//! A new process's first record need not lie where the checkpoint's did: the size of the loader's cache is enough to move
//! it. So the kernel must forget the new process's places before they are overwritten, and learn each thread's old ones.

use crate::base::image;
use crate::base::system_call::SystemCall;
use libc::*;
use std::io;
use std::sync::LazyLock;

/// What libc registers for restartable sequences: at least so many bytes, with this signature.
const SEQUENCE_BYTES: usize = 32;
const SEQUENCE_SIGNATURE: usize = 0x5305_3053;
const UNREGISTER: usize = 1;
const ROBUST_HEAD_BYTES: usize = 24;

/// The offset from a thread's record of its area for restartable sequences, and its length, if libc registers one.
/// It must be found before any pause.
pub static SEQUENCES: LazyLock<Option<(isize, usize)>> = LazyLock::new(|| {
    let loader = image::around(image::loaders_code().start)?;
    let (offset, size) = (loader.symbol(c"__rseq_offset")?, loader.symbol(c"__rseq_size")?);
    // SAFETY: these are the types of the two constants.
    let (offset, size) = unsafe { (*(offset as *const isize), *(size as *const c_uint) as usize) };
    (size > 0).then_some((offset, size.max(SEQUENCE_BYTES)))
});

fn call<const N: usize>(number: i64, arguments: [usize; N]) -> io::Result<()> {
    // SAFETY: each pointer is null, or leads to what libc had registered for the calling thread, or to a word to fill.
    Ok(unsafe { SystemCall::new(number, arguments) }.make_raw().map(drop)?)
}

fn register_sequences(record: usize, flags: usize) -> io::Result<()> {
    let Some((offset, length)) = *SEQUENCES else { return Ok(()) };
    call(SYS_rseq, [record.wrapping_add_signed(offset), length, flags, SEQUENCE_SIGNATURE])
}

/// Has the kernel forget those of the calling thread, whose record this is.
pub fn withdraw(record: usize) -> io::Result<()> {
    call(SYS_set_tid_address, [0])?;
    call(SYS_set_robust_list, [0, ROBUST_HEAD_BYTES])?;
    register_sequences(record, UNREGISTER)
}

/// One thread's.
pub struct Registrations {
    record: usize,
    robust_list: usize,
    /// The kernel clears this word when the thread ends, and wakes its joiner. From glibc 2.43 on it is not the one with the thread's id.
    exit_word: usize,
    /// False in a thread that has only just begun. libc is about to register them, and aborts if that has been done.
    has_sequences: bool,
}

impl Registrations {
    /// The calling thread's, whose record this is. A kernel that cannot tell its exit word is taken to have that `usual` one.
    pub fn capture(record: usize, usual: usize) -> Self {
        let mut exit_word = usual;
        let _ = call(SYS_prctl, [PR_GET_TID_ADDRESS as usize, (&raw mut exit_word) as usize]);
        let (mut robust_list, mut length) = (0_usize, 0_usize);
        // Where a container forbids the question, the copy has no list, which matters only between processes.
        let _ = call(SYS_get_robust_list, [0, (&raw mut robust_list) as usize, (&raw mut length) as usize]);
        // The kernel tells only by refusing a second registration.
        let has_sequences =
            register_sequences(record, 0).and_then(|()| register_sequences(record, UNREGISTER)).is_err();
        Self { record, robust_list, exit_word, has_sequences }
    }

    /// In the thread's copy.
    pub fn restore(&self) {
        call(SYS_set_tid_address, [self.exit_word]).expect("it never fails");
        // A kernel that lacks either call lacks it for every program, and libc does without.
        let _ = call(SYS_set_robust_list, [self.robust_list, ROBUST_HEAD_BYTES]);
        if self.has_sequences {
            let _ = register_sequences(self.record, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_whose_libc_has_yet_to_register_is_left_to_do_so() {
        // SAFETY: it takes no pointer.
        let record = unsafe { pthread_self() } as usize;
        let begun = Registrations::capture(record, 0);
        if SEQUENCES.is_some() {
            register_sequences(record, UNREGISTER).unwrap();
            Registrations::capture(record, 0).restore();
            register_sequences(record, 0).expect("nobody has registered");
            register_sequences(record, UNREGISTER).unwrap();
            begun.restore();
            assert!(register_sequences(record, 0).is_err());
        }
    }
}
