//! The functions of LLVM's and Intel's OpenMP that this library does not stand in for. Later releases of those will have more.

use super::first_calls;
use crate::base::image::{self, Definition, Object};
use crate::base::stop;
use std::ffi::CStr;

/// Whether only LLVM's or Intel's runtime has a function of this name, which would find no team there.
fn is_unserved(name: &CStr, files: &[Object]) -> bool {
    let definer = || files.iter().find(|file| file.symbol(name).is_some());
    let is_runtimes = |file: &Object| {
        ["libomp", "libiomp5", "libomptarget"].map(str::as_bytes).contains(&image::stem(file.file_name()))
    };
    ["__kmpc_", "__tgt_", "kmp_", "kmpc_", "ompc_"]
        .iter()
        .any(|start| name.to_bytes().starts_with(start.as_bytes()))
        && definer().is_some_and(is_runtimes)
}

/// Has a file of the program's stop the job if it ever calls such a function.
pub fn bind_unserved(file: &Object) {
    let files = image::objects();
    if file.names().any(|(name, kind)| kind == Definition::None && is_unserved(name, &files)) {
        // SAFETY: no call of a stub returns.
        unsafe { file.rebind(|name| is_unserved(name, &files).then(|| first_calls::stub(name, refuse))) };
    }
}

fn refuse(name: &CStr) -> usize {
    stop(format_args!(
        "called {} of LLVM's or Intel's OpenMP runtime, which is not served; build it without that",
        name.to_string_lossy()
    ))
}
