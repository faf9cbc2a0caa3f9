//! Rank 0 reads a file straight into a region, every rank capitalises its share without a lock, and the
//! last one writes the region out: `lockclock run --ranks 4 -- upcase IN OUT`.

use std::io::Read;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, input, output] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: upcase IN OUT".into());
    };
    let (rank, ranks) = (lockclock::rank() as usize, lockclock::ranks() as usize);
    let len = std::fs::metadata(input)?.len() as usize;
    let start = lockclock::region("text", len)?;
    // SAFETY: the region has `len` bytes, and between two barriers no two ranks use the same ones.
    let part =
        |from, to: usize| unsafe { std::slice::from_raw_parts_mut(start.add(from).as_ptr(), to - from) };

    if rank == 0 {
        std::fs::File::open(input)?.read_exact(part(0, len))?;
    }
    lockclock::barrier()?;
    part(len * rank / ranks, len * (rank + 1) / ranks).make_ascii_uppercase();
    lockclock::barrier()?;
    if rank == ranks - 1 {
        std::fs::write(output, part(0, len))?;
    }
    Ok(())
}
