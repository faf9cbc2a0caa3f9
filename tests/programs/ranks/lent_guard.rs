//! Safe Rust that lends a guard's data to scoped threads, and then makes a whole section during a panic.

use lockclock::{Mutex, barrier, rank, shared};

fn table() -> &'static Mutex<[u64; 1200]> {
    shared("table").expect("there is room")
}

fn main() {
    for _ in 0..10 {
        let mut guard = table().lock();
        std::thread::scope(|scope| guard.chunks_mut(600).for_each(|half| _ = scope.spawn(|| half[0] += 1)));
    }
    // It stands for a destructor, since this may be built to abort.
    std::panic::set_hook(Box::new(|_| {
        table().lock()[0] += 1;
        barrier().expect("no rank dies");
        let counts = table().lock().to_owned();
        if rank() == 0 {
            println!("{} {}", counts[0], counts[600]);
        }
        std::process::exit(0)
    }));
    panic!("outside any section");
}
