//! Rank 1 exits with a guard, after a barrier has saved half of its section.

use lockclock::{Mutex, barrier, rank, shared};

fn main() {
    let accounts: &Mutex<[i64; 2]> = shared("accounts").expect("there is room");
    if rank() == 1 {
        let mut guard = accounts.lock();
        guard[0] -= 5;
        barrier().expect("no rank dies");
        std::process::exit(0);
    }
    (0..2).for_each(|_| barrier().expect("no rank dies"));
    println!("{:?}", accounts.try_lock().as_deref());
}
