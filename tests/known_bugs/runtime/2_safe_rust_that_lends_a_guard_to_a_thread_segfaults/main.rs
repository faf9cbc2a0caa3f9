//! Only safe code. With "control", the rank's one thread does the same work, and there is no panic.
#![forbid(unsafe_code)]
use lockclock::{Mutex, barrier, rank, shared};

struct CountOnDrop(&'static Mutex<[u64; 600]>);

impl Drop for CountOnDrop {
    fn drop(&mut self) {
        self.0.lock()[0] += 1;
    }
}

fn main() {
    let (case, control) = (std::env::args().nth(1).unwrap(), std::env::args().len() > 2);
    let table = shared::<Mutex<[u64; 600]>>("table").unwrap();
    if control {
        drop(CountOnDrop(table));
    } else if case == "scope" {
        let mut guard = table.lock();
        std::thread::scope(|scope| guard.chunks_mut(300).for_each(|half| _ = scope.spawn(|| half[0] += 1)));
    } else {
        _ = std::panic::catch_unwind(|| {
            let _count = CountOnDrop(shared("table").unwrap());
            panic!("a panic that is caught, outside any section");
        });
    }
    barrier().unwrap();
    if rank() == 0 {
        println!("counted {}", table.lock()[0]);
    }
}
