//! The descriptors that go with messages on a socket.

use crate::base::system_call::SystemCall;
use libc::{c_int, cmsghdr};

/// Where the descriptors lie that go with a call's messages, or with the first `most` of a list. They need not be aligned.
pub fn descriptors_in(call: SystemCall, most: usize) -> Vec<*mut c_int> {
    let mut places = Vec::new();
    for message in call.messages(most).filter(|message| !message.msg_control.is_null()) {
        let (mut next, end) =
            (message.msg_control.addr(), message.msg_control.addr() + message.msg_controllen);
        while next + size_of::<cmsghdr>() <= end {
            // SAFETY: it lies within the message's control data.
            let header = unsafe { (next as *const cmsghdr).read_unaligned() };
            let data = next + size_of::<cmsghdr>()..end.min(next.saturating_add(header.cmsg_len));
            if (header.cmsg_level, header.cmsg_type) == (libc::SOL_SOCKET, libc::SCM_RIGHTS) {
                let whole =
                    (0..data.len() / size_of::<c_int>()).map(|it| data.start + it * size_of::<c_int>());
                places.extend(whole.map(|at| at as *mut c_int));
            }
            next += (data.end.max(data.start) - next).next_multiple_of(size_of::<usize>());
        }
    }
    places
}
