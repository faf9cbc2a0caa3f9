//! Devito's kernels, whose light loops ask for `schedule(static,1)`.
//!
//! That deals a grid's tiles round the threads, so every node would read and write every page. Devito's heavier loops over the same arrays
//! are `dynamic`, which the runtime turns into one block for each thread. So the light ones are compiled as `dynamic` too.
//!
//! Why it is safe. Devito proves such a loop's iterations independent, and picks one of those two clauses only by its count of operations.
//! This is what it writes with its own option `par-dynamic-work = 0`. The schedule of a loop that sums decides how it rounds, so a kernel
//! with such a loop is left alone. Any other program may rely on which thread runs an iteration.

use crate::step::Step;
use std::path::Path;

/// Devito writes each kernel to a folder whose name begins so.
const FOLDER: &str = "devito-jitcache-";

/// What to add to the options of a compiler. Macros are expanded in OpenMP's directives.
pub fn options(compiler: &Step) -> Option<&'static str> {
    let is_kernel = |path: &Path| {
        let folder = path.parent().and_then(Path::file_name);
        folder.is_some_and(|name| name.to_string_lossy().starts_with(FOLDER))
            && path.extension().is_some_and(|it| it == "c" || it == "cpp")
            && std::fs::read_to_string(path).is_ok_and(|source| has_no_use_for_its_schedule(&source))
    };
    let has_kernel = compiler.arguments.iter().any(|argument| is_kernel(argument.as_ref()));
    has_kernel.then_some("-Dschedule(kind,chunk)=schedule(dynamic,chunk)")
}

fn has_no_use_for_its_schedule(source: &str) -> bool {
    let sums = |region: &str| region.contains("reduction(") || region.contains("omp atomic");
    let mut regions = source.split("#pragma omp parallel");
    !source.contains("Backdoor edit") && !regions.any(|it| it.contains("schedule(static") && sums(it))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_kernel_keeps_its_schedules_if_a_static_loop_sums() {
        let light = "#pragma omp parallel\n#pragma omp for schedule(static,1)";
        let injection =
            "#pragma omp parallel\n#pragma omp for schedule(dynamic,size)\n#pragma omp atomic update";
        assert!(has_no_use_for_its_schedule(&format!("{light}\n{injection}\n{light}")));
        assert!(!has_no_use_for_its_schedule(&format!("{injection}\n{light} reduction(+:sum)")));
        assert!(!has_no_use_for_its_schedule(&format!("{light}\n#pragma omp atomic update\n{injection}")));
    }
}
