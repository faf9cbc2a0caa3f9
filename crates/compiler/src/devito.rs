//! Devito gives each parallel loop `schedule(static,1)` or `schedule(dynamic,1)`, and its code is right with any. The first deals a grid's
//! rows round the team, and with the second threads steal blocks. Either moves pages between machines in every step. So its kernels are
//! compiled with plain `static`, which gives each thread the same slab in every loop (journal 1613).

use std::ffi::OsString;
use std::fs::File;
use std::io::Read;
use std::path::Path;

const BANNER: &[u8] = b"/* Devito generated code";
/// Macros are expanded in OpenMP's directives.
const STATIC_SCHEDULES: &str = "-Dschedule(...)=schedule(static)";

/// What to add to a compiler's arguments.
pub fn option_for(arguments: &[OsString]) -> Option<&'static str> {
    arguments.iter().map(Path::new).any(is_kernel).then_some(STATIC_SCHEDULES)
}

fn is_kernel(path: &Path) -> bool {
    let mut start = [0; BANNER.len()];
    path.extension().is_some_and(|it| it == "c" || it == "cpp")
        && path.is_file()
        && File::open(path).and_then(|mut file| file.read_exact(&mut start)).is_ok_and(|()| start == BANNER)
}
