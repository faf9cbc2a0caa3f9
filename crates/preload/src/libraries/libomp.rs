//! The functions of LLVM's and Intel's OpenMP that this library does not export. Later releases of those will have more.
//!
//! That runtime must never start in a thread. It would find no team there. And it registers itself under the process's id, which all threads
//! have in common, and aborts if it finds another's entry.

use super::first_calls;
use crate::base::image::{self, Definition, Object};
use crate::base::stop;
use libc::c_int;
use std::ffi::CStr;

/// Whether the program would call that runtime by this name, and so start it.
fn is_runtimes(name: &CStr, files: &[Object]) -> bool {
    let is_one = |file: &Object| {
        ["libomp", "libiomp5", "libomptarget"].map(str::as_bytes).contains(&image::stem(file.file_name()))
    };
    let text = name.to_str().unwrap_or_default();
    ["__kmpc_", "__tgt_", "kmp_", "kmpc_", "ompc_", "omp_", "GOMP_"]
        .iter()
        .any(|start| text.starts_with(start))
        && text.trim_end_matches('_') != "omp_get_wtime"
        && files.iter().find(|file| file.symbol(name).is_some()).is_some_and(is_one)
}

/// What is said where threads are not bound, and there is no device and no tool.
fn stand_in(name: &CStr) -> Option<usize> {
    extern "C" fn answer<const ANSWER: c_int>() -> c_int {
        ANSWER
    }
    extern "C" fn highest_priority() -> c_int {
        std::env::var("OMP_MAX_TASK_PRIORITY").ok().and_then(|text| text.trim().parse().ok()).unwrap_or(0)
    }
    extern "C" fn display_variables() -> c_int {
        let all =
            std::env::vars_os().map(|(name, value)| format!("  {}='{}'\n", name.display(), value.display()));
        let set = String::from_iter(all.filter(|line| line.starts_with("  OMP_")));
        eprint!(
            "\nOPENMP DISPLAY ENVIRONMENT BEGIN\n  _OPENMP='201811'\n{set}OPENMP DISPLAY ENVIRONMENT END\n"
        );
        0
    }
    extern "C" fn tick() -> f64 {
        1e-6
    }
    let function = match name.to_str().ok()?.trim_end_matches('_').strip_prefix("omp_")? {
        "get_proc_bind" | "get_num_places" | "get_place_num_procs" | "get_place_proc_ids" => answer::<0>,
        "get_partition_num_places" | "get_partition_place_nums" => answer::<0>,
        "get_num_devices" | "get_device_num" | "get_initial_device" | "get_default_device" => answer::<0>,
        "set_default_device" => answer::<0>,
        "display_env" => display_variables,
        "get_max_task_priority" => highest_priority,
        "get_wtick" => return Some((tick as *const ()).addr()),
        "is_initial_device" => answer::<1>,
        "get_place_num" => answer::<-1>,
        "control_tool" => answer::<-2>,
        _ => return None,
    };
    Some((function as *const ()).addr())
}

/// Binds such imports of a file of the program's. One that has no stand-in stops the job if it is ever called.
pub fn bind_unserved(file: &Object) {
    let files = image::objects();
    let is_imported = |(name, kind)| kind == Definition::None && is_runtimes(name, &files);
    if file.names().any(is_imported) {
        // The handles of allocators are variables.
        let is_function = |name| files.iter().any(|it| it.functions().any(|(defined, _)| defined == name));
        let find = |name| {
            (is_runtimes(name, &files) && is_function(name))
                .then(|| stand_in(name).unwrap_or_else(|| first_calls::stub(name, refuse)))
        };
        // SAFETY: a stand-in looks at no argument, and no call of a stub returns.
        unsafe { file.rebind(find) };
    }
}

fn refuse(name: &CStr) -> usize {
    stop(format_args!(
        "called {} of LLVM's or Intel's OpenMP runtime, which is not served; build it without that",
        name.to_string_lossy()
    ))
}
