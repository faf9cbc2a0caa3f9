//! Times one feature of ranks in Rust, or lists them. `benchmarks/features/table.py` runs it.

use lockclock::{Condvar, Mutex};
use std::hint::black_box;
use std::time::Instant;
use zerocopy::FromBytes;

#[derive(FromBytes)]
struct Shared {
    count: Mutex<u32>,
    changed: Condvar,
    seconds: Mutex<f64>,
}

fn main() -> Result<(), lockclock::Error> {
    let (me, shared) = (lockclock::rank(), lockclock::shared::<Shared>("shared")?);
    let own = lockclock::shared::<Mutex<u32>>(&format!("own{me}"))?;
    let meet = || lockclock::barrier().expect("no rank dies");
    let take_turn = || {
        let mut turn = shared.count.lock();
        while *turn % lockclock::ranks() != me {
            turn = shared.changed.wait(turn);
        }
        *turn += 1;
        shared.changed.notify_all();
    };
    let features: [(&str, &dyn Fn()); _] = [
        ("barrier", &meet),
        ("mutex", &|| *shared.count.lock() += 1),
        ("mutex_own", &|| *own.lock() += 1),
        ("condition", &take_turn),
        ("malloc_small", &|| drop(black_box(vec![1_u8; 256]))),
        ("print", &|| println!("worker {me} has {}", 0.5)),
    ];
    let Some(chosen) = std::env::args().nth(1) else {
        features.iter().filter(|_| me == 0).for_each(|(name, _)| println!("{name}"));
        return Ok(());
    };
    let Some((_, once)) = features.iter().find(|(name, _)| *name == chosen) else { return Ok(()) };
    for rounds in (0..).map(|power| 4_u32.pow(power)) {
        meet();
        let start = Instant::now();
        (0..rounds).for_each(|_| once());
        meet();
        if me == 0 {
            let took = start.elapsed();
            *shared.seconds.lock() = took.as_secs_f64();
        }
        meet();
        let seconds = *shared.seconds.lock();
        if seconds > 0.1 && rounds > 1 {
            if me == 0 {
                eprintln!("{} us", seconds / f64::from(rounds) * 1e6);
            }
            break;
        }
    }
    Ok(())
}
