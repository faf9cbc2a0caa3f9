//! A Rust rank that takes a POSIX mutex, as C code within it would: a private one, and with an argument one in a region.

unsafe extern "C" {
    fn pthread_mutex_lock(mutex: *mut u8) -> i32;
}

fn main() -> Result<(), lockclock::Error> {
    let (shared, mut private) = (lockclock::region("mutex", 64)?, [0_u64; 8]);
    let mutex = if std::env::args().len() > 1 { shared.as_ptr() } else { private.as_mut_ptr().cast() };
    // SAFETY: zeroes are a mutex.
    println!("{}", unsafe { pthread_mutex_lock(mutex) });
    Ok(())
}
