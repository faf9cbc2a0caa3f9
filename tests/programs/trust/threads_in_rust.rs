//! A threads program that uses the crate.

fn main() {
    lockclock::handles_deaths();
    std::thread::spawn(|| println!("done")).join().unwrap();
}
