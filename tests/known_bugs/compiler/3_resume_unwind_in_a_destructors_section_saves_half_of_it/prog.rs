//! During a panic, a destructor of rank 0 begins a transfer, and leaves it halfway by `resume_unwind`. The control leaves it by `panic!`.
#![forbid(unsafe_code)]
use lockclock::{Mutex, barrier, rank, shared};
use std::panic::{catch_unwind, resume_unwind};

fn accounts() -> &'static Mutex<[i64; 2]> {
    shared("accounts").unwrap()
}

struct Transfer;

impl Drop for Transfer {
    fn drop(&mut self) {
        _ = catch_unwind(|| {
            let mut guard = accounts().lock();
            guard[0] -= 5;
            assert!(!std::env::args().any(|it| it == "control"));
            resume_unwind(Box::new(()))
        });
    }
}

fn main() {
    accounts();
    if rank() == 0 {
        _ = catch_unwind(|| {
            let _transfer = Transfer;
            panic!("outside any section")
        });
    }
    barrier().unwrap();
    let sum: i64 = accounts().lock().iter().sum();
    println!("{} the accounts add up to {sum}", if sum == 0 { "RIGHT" } else { "WRONG" });
}
