//! Standard output that reaches its file [through a socket](lockclock_sys::output_socket) can only be appended to.
//!
//! A program that asks is told that it is a file, so it does what it would do natively. If that takes an offset, the job stops:
//! programs seldom check a seek in what they know to be a file.

use crate::{next, runtime};
use libc::{c_int, off_t};
use lockclock_sys::output_socket::NAME;

/// Whether the program's descriptor is such a socket. It keeps `errno`, and is asked through libc, since the descriptor may be
/// another thread's.
pub fn is_behind_socket(descriptor: c_int) -> bool {
    // SAFETY: zeroes are an address, libc is told its size, and every thread has an `errno`.
    let address = unsafe {
        let (mut address, error) = (std::mem::zeroed::<libc::sockaddr_un>(), *libc::__errno_location());
        let mut length = size_of_val(&address) as libc::socklen_t;
        libc::getsockname(descriptor, (&raw mut address).cast(), &mut length);
        *libc::__errno_location() = error;
        address
    };
    let path = address.sun_path.map(|byte| byte as u8);
    c_int::from(address.sun_family) == libc::AF_UNIX && path[0] == 0 && path[1..].starts_with(NAME.as_bytes())
}

/// Whether a call has just failed only because that descriptor is such a socket.
pub fn has_hindered(descriptor: c_int) -> bool {
    matches!(std::io::Error::last_os_error().raw_os_error(), Some(libc::ESPIPE | libc::EINVAL))
        && !runtime::inside()
        && is_behind_socket(descriptor)
}

/// Stops the job for such a call.
pub fn refuse() -> ! {
    runtime::fatal(format_args!(
        "the program tried to seek in standard output, which reaches its file through a socket where there are several ranks or \
         tags; open the file by name, or pipe the output through cat"
    ))
}

/// Passes on the result of a call that needs a file.
pub(super) fn checked<T: PartialOrd + Default>(descriptor: c_int, result: T) -> T {
    if result < T::default() && has_hindered(descriptor) { refuse() } else { result }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn ftruncate(descriptor: c_int, length: off_t) -> c_int {
    // SAFETY: it takes no pointer.
    checked(descriptor, unsafe { next!(fn ftruncate(c_int, off_t) -> c_int)(descriptor, length) })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn ftruncate64(descriptor: c_int, length: off_t) -> c_int {
    // SAFETY: likewise.
    unsafe { ftruncate(descriptor, length) }
}
