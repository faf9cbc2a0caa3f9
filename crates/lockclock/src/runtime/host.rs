//! A Rust program's calls, when `liblockclock.so` has joined the job in its place.
//!
//! Only the library can save a process for `--on-failure restart`, so there it is loaded into every rank. The program's
//! own copy of the runtime then stays idle. The two may come from different compilers, so calls cross over encoded.

use super::state::RUNTIME;
use super::{call_until, joined, privately};
use lockclock_protocol::LockId;
use lockclock_protocol::call::{Call, Outcome};
use lockclock_protocol::job::Welcome;
use lockclock_sys::channel::VERSION;
use lockclock_sys::clock;
use lockclock_sys::futex::Deadline;
use std::ffi::c_void;
use std::sync::OnceLock;

/// More than any answer takes, and any call but for a region's name.
const MESSAGE_BYTES: usize = 256;

/// Where an answer is put.
pub type Message = [u8; MESSAGE_BYTES];

#[derive(serde::Serialize, serde::Deserialize)]
enum Request {
    /// With the program's [`VERSION`]. The answer ends with the library's. Up to 0.3.1 neither had one.
    Welcome(usize),
    Call(Call, Option<Deadline>),
    /// The program has taken this lock.
    Held(LockId),
    WatchAtomics,
}

/// The library's `lockclock_serve`, which calls [`serve`].
type Serve = unsafe extern "C" fn(*const u8, usize, &mut Message) -> bool;

pub(super) struct Host {
    serve: Serve,
    pub welcome: Welcome,
}

/// The library, if it is this process's worker and the caller is not in it.
pub(super) fn find() -> Option<&'static Host> {
    static HOST: OnceLock<Option<Host>> = OnceLock::new();
    let look = || {
        // SAFETY: it is null, or that function.
        let serve = unsafe {
            std::mem::transmute::<*mut c_void, Option<Serve>>(libc::dlsym(
                libc::RTLD_NEXT,
                c"lockclock_serve".as_ptr(),
            ))
        }?;
        match postcard::from_bytes(&ask(serve, &Request::Welcome(VERSION))?) {
            Ok((welcome, VERSION)) => Some(Host { serve, welcome }),
            _ => refuse(),
        }
    };
    RUNTIME.get().is_none().then(|| privately(|| HOST.get_or_init(look).as_ref())).flatten()
}

fn refuse() -> ! {
    super::fatal(format_args!(
        "the program and the library come from different builds; build the program again"
    ))
}

/// A signal's handler may call, so this allocates only for a long name.
fn ask(serve: Serve, request: &Request) -> Option<Message> {
    let (mut short, mut answer) = ([0; MESSAGE_BYTES], [0; MESSAGE_BYTES]);
    let long;
    let request = match postcard::to_slice(request, &mut short) {
        Ok(bytes) => &*bytes,
        Err(_) => {
            long = postcard::to_stdvec(request).ok()?;
            &long
        }
    };
    // SAFETY: the request has that length.
    unsafe { serve(request.as_ptr(), request.len(), &mut answer) }.then_some(answer)
}

impl Host {
    pub fn call(&self, call: Call, deadline: Option<Deadline>) -> Outcome {
        self.ask(&Request::Call(call, deadline))
    }

    pub fn note_held(&self, lock: LockId) -> bool {
        self.ask(&Request::Held(lock))
    }

    pub fn watch_atomics(&self) {
        self.ask(&Request::WatchAtomics)
    }

    fn ask<T: serde::de::DeserializeOwned>(&self, request: &Request) -> T {
        ask(self.serve, request).and_then(|it| postcard::from_bytes(&it).ok()).unwrap_or_else(|| {
            super::fatal(format_args!(
                "this is a child made by fork, or was built with another version of lockclock"
            ))
        })
    }
}

/// In the library: answers a program's request. False if it cannot.
pub fn serve(request: &[u8], answer: &mut Message) -> bool {
    match postcard::from_bytes::<Request>(request) {
        Ok(Request::Held(lock)) if joined() => postcard::to_slice(&super::note_held(lock), answer).is_ok(),
        Ok(Request::WatchAtomics) if joined() => {
            super::fault::watch_atomics();
            true
        }
        Ok(Request::Welcome(VERSION)) if joined() => {
            postcard::to_slice(&(super::welcome(), VERSION), answer).is_ok()
        }
        Ok(Request::Welcome(_)) | Err(_) if joined() => refuse(),
        Ok(Request::Call(call, deadline)) if joined() => {
            // The program's copy of the runtime knows only the kernel's clock.
            let deadline = deadline.map(|deadline| match deadline {
                Deadline::Monotonic(moment) => Deadline::Monotonic(clock::from_kernels(moment)),
                other => other,
            });
            postcard::to_slice(&call_until(call, deadline), answer).is_ok()
        }
        _ => false,
    }
}
