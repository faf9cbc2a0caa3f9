//! The thread that gives up exclusive pages while the program computes. It sleeps at all other times,
//! and a worker without such pages never has one.

use super::fatal::fatal;
use super::inside::privately;
use super::mask;
use super::state::with_driver;
use libc::{c_int, c_void, pthread_attr_t, pthread_t};
use std::ptr::{null, null_mut};

pub(super) fn start() {
    type Main = extern "C" fn(*mut c_void) -> *mut c_void;
    let create =
        crate::next!(fn pthread_create(*mut pthread_t, *const pthread_attr_t, Main, *mut c_void) -> c_int);
    let mut thread = 0;
    // SAFETY: `serve` takes no argument, and lives as long as the process.
    let error = mask::with_all_blocked(|| unsafe { create(&mut thread, null(), serve, null_mut()) });
    if error != 0 {
        fatal(format_args!("cannot start a thread: {}", std::io::Error::from_raw_os_error(error)));
    }
}

extern "C" fn serve(_: *mut c_void) -> *mut c_void {
    privately(|| {
        let (alarm, news) = with_driver(|driver| (driver.line().alarm(), driver.line().news()));
        loop {
            let mut ticket = alarm.ticket();
            while !with_driver(|driver| driver.serve_recalls()) {
                let room = news.ticket();
                if !with_driver(|driver| driver.serve_recalls()) {
                    room.wait(None);
                }
                ticket = alarm.ticket();
            }
            ticket.wait(None);
        }
    })
}
