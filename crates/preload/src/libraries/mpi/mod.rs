//! MPI for a hybrid program that runs as a single rank, so that its threads can be spread.
//!
//! The library itself would start a daemon and threads that poll, so the job would be strict and could take no checkpoint. With one rank
//! a collective is only a copy. So the program's imports are bound to these [`functions`], and the library is never initialised. Its
//! bindings for Fortran run as they are, and come here too. Any other function stops the job by its name.

mod abi;
mod functions;
mod halos;
mod layout;
mod types;

use super::first_calls;
use crate::base::image::{Definition, Object};
use crate::base::stop;
use abi::Abi;
use std::ffi::CStr;

/// How the names of the functions begin that a program may call without `MPI_Init`. They stay the library's.
const SELF_CONTAINED: [&str; 3] = ["Get_version", "Get_library_version", "T_"];

/// Binds a file of the program's, if it uses MPI. The libraries that it needs must be loaded.
pub fn bind(file: &Object) {
    let function = |name: &'static CStr| {
        let function = name.to_str().ok()?.trim_start_matches('P').strip_prefix("MPI_")?;
        // The names of variables are all in capitals.
        let is_ours = function.contains(char::is_lowercase)
            && !SELF_CONTAINED.iter().any(|it| function.starts_with(it));
        is_ours.then_some(function)
    };
    let imports = file.names().filter(|(name, kind)| *kind == Definition::None && function(name).is_some());
    let imports = Vec::from_iter(imports.map(|(name, _)| name));
    if !imports.is_empty() && Abi::find().is_some() {
        let find = |name| {
            let function = function(name).filter(|_| imports.contains(&name))?;
            Some(
                functions::named(function)
                    .or(halos::named(function))
                    .or(types::named(function))
                    .unwrap_or_else(|| first_calls::stub(name, refuse)),
            )
        };
        // SAFETY: each takes the arguments of the function of its name, or never returns.
        unsafe { file.rebind(find) };
    }
}

fn refuse(name: &CStr) -> usize {
    stop(format_args!(
        "called {}, which lockclock's single rank does not have; leave that call out when there is one rank",
        name.to_string_lossy().trim_start_matches('P')
    ))
}
