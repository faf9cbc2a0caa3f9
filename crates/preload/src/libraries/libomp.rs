//! The functions of LLVM's and Intel's OpenMP that this library does not stand in for. Later releases of those will have more.

use super::is_programs;
use crate::base::image::{self, Definition, Object};
use crate::base::stop;
use lockclock::runtime;
use std::collections::BTreeSet;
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

fn unserved_imports<'a>(file: &'a Object, files: &'a [Object]) -> impl Iterator<Item = &'static CStr> + 'a {
    file.names()
        .filter(|&(name, kind)| kind == Definition::None && is_unserved(name, files))
        .map(|(name, _)| name)
}

/// Has a file of the program's stop the job if it ever calls such a function.
pub fn bind_unserved(file: &Object) {
    let files = image::objects();
    if unserved_imports(file, &files).next().is_some() {
        // SAFETY: it takes no argument, and does not return.
        unsafe { file.rebind(|name| is_unserved(name, &files).then_some((unserved as *const ()).addr())) };
    }
}

extern "C" fn unserved() {
    let files = runtime::privately(image::objects);
    let programs = files.iter().filter(|file| is_programs(file.extent().start));
    let names = BTreeSet::from_iter(
        programs.flat_map(|file| unserved_imports(file, &files)).map(CStr::to_string_lossy),
    );
    let names = Vec::from_iter(names).join(" or ");
    stop(format_args!(
        "called {names} of LLVM's or Intel's OpenMP runtime, which is not served; build it without that"
    ));
}
