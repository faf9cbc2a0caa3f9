//! Staging for `sendmsg`, `recvmsg` and their kin, whose pointers lead to more pointers.

use super::{Stage, Use, Written};
use libc::{mmsghdr, msghdr};

/// Private copies of the headers of a socket's messages, and of all that they point to.
pub struct Messages {
    /// A `msghdr` is the start of an `mmsghdr`.
    originals: *mut mmsghdr,
    headers: Vec<mmsghdr>,
    stages: Vec<Stage>,
    is_list: bool,
    receives: bool,
}

impl Messages {
    /// Copies a list of `count` `mmsghdr`s, or with no count one `msghdr`.
    ///
    /// # Safety
    /// The headers and all that they point to must be good until [`Messages::finish`].
    pub unsafe fn lend(start: *mut msghdr, count: Option<usize>, receives: bool) -> Self {
        type Usage = fn(usize) -> Use;
        let (data, rest): (Usage, Usage) = if receives {
            (Use::Scatters, |length| Use::Updates(length, Written::Nothing))
        } else {
            (Use::Gathers, Use::Reads)
        };
        let originals = start.cast::<mmsghdr>();
        // SAFETY: the caller's promise covers the headers and all that they point to.
        let lend_one = |index| unsafe {
            let (mut stage, mut header) = (Stage::default(), originals.add(index).cast::<msghdr>().read());
            header.msg_iov = stage.lend(header.msg_iov.cast(), data(header.msg_iovlen)).cast();
            header.msg_name = stage.lend(header.msg_name.cast(), rest(header.msg_namelen as usize)).cast();
            header.msg_control = stage.lend(header.msg_control.cast(), rest(header.msg_controllen)).cast();
            (mmsghdr { msg_hdr: header, msg_len: 0 }, stage)
        };
        let (headers, stages) = (0..count.unwrap_or(1).min(libc::UIO_MAXIOV as usize)).map(lend_one).unzip();
        Self { originals, headers, stages, is_list: count.is_some(), receives }
    }

    /// What the kernel is to be given.
    pub fn pointer(&mut self) -> *mut msghdr {
        self.headers.as_mut_ptr().cast()
    }

    /// Copies back what the call wrote, given what it returned.
    ///
    /// # Safety
    /// As for [`Messages::lend`].
    pub unsafe fn finish(self, result: isize) {
        for (index, (header, mut stage)) in self.headers.into_iter().zip(self.stages).enumerate() {
            let length = match usize::try_from(result) {
                Ok(length) if !self.is_list => Some(length),
                Ok(done) if index < done => Some(header.msg_len as usize),
                _ => None,
            };
            if length.is_some() {
                stage.note_written(header.msg_hdr.msg_name.cast(), header.msg_hdr.msg_namelen as usize);
                stage.note_written(header.msg_hdr.msg_control.cast(), header.msg_hdr.msg_controllen);
            }
            // SAFETY: as for `lend`.
            unsafe {
                stage.finish(length.unwrap_or(0) as isize);
                let original = self.originals.add(index);
                if length.is_some() && self.receives {
                    let msghdr { msg_namelen, msg_controllen, msg_flags, .. } = header.msg_hdr;
                    let original = original.cast::<msghdr>();
                    *original = msghdr { msg_namelen, msg_controllen, msg_flags, ..*original };
                }
                if length.is_some() && self.is_list {
                    (*original).msg_len = header.msg_len;
                }
            }
        }
    }
}
