//! What a process may rely on of its processor, so that it is not brought back on one that lacks some of that.
//!
//! libc, the runtime and the program have chosen their instructions once. And each thread's registers lie on its stack as `xsave` has
//! stored them: from a frame that does not fit its processor, the kernel silently restores only those of SSE.

use std::arch::x86_64::__cpuid_count;
use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufRead, BufReader};

/// How the flags of `/proc/cpuinfo` begin by which code chooses instructions. The rest are the kernel's, or only tell of speed.
const INSTRUCTIONS: [&str; 24] = [
    "abm",
    "adx",
    "aes",
    "amx",
    "apx",
    "avx",
    "bmi",
    "f16c",
    "fma",
    "fsgsbase",
    "gfni",
    "movbe",
    "ospke",
    "pclmulqdq",
    "pni",
    "popcnt",
    "rdrand",
    "rdseed",
    "sha",
    "sse",
    "ssse3",
    "vaes",
    "vpclmulqdq",
    "xsavec",
];
/// The parts of what `xsave` stores whose place depends on the processor, by the flags that say that they are there.
const PARTS: [(&str, u32); 4] = [("avx512f", 5), ("ospke", 9), ("amx_tile", 17), ("apx", 19)];

/// This machine's. There are none if they cannot be read.
pub fn features() -> BTreeSet<String> {
    let lines = File::open("/proc/cpuinfo").into_iter().flat_map(|it| BufReader::new(it).lines());
    let line = lines.map_while(Result::ok).find(|line| line.starts_with("flags")).unwrap_or_default();
    let flags = line.split_whitespace().filter(|flag| INSTRUCTIONS.iter().any(|it| flag.starts_with(it)));
    let mut features = BTreeSet::from_iter(flags.map(String::from));
    for (flag, part) in PARTS.into_iter().filter(|it| line.split_whitespace().any(|flag| flag == it.0)) {
        features.insert(format!("{flag}'s registers at byte {}", __cpuid_count(0xD, part).ebx));
    }
    features
}

/// Fails if this machine lacks some of the features that a process was saved with.
pub fn check(saved: &BTreeSet<String>) -> Result<(), String> {
    let own = features();
    let lacking = Vec::from_iter(saved.difference(&own).map(String::as_str));
    match lacking.is_empty() || own.is_empty() {
        true => Ok(()),
        false => Err(format!("a worker's processor had {}, and there is no such one", lacking.join(", "))),
    }
}
