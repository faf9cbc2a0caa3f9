//! The interface of LLVM's and Intel's runtimes, which clang's code and MKL call. Each function here only puts a call into the terms
//! of the core that also serves GCC's. A file that imports any other name of that interface is [refused](super::originals::admit).

mod atomics;
mod loops;
mod regions;
mod synchronisation;
mod task_reductions;
mod tasks;
mod threadprivate;

/// Most calls begin with a description of their place in the source, and the caller's number in the process. Neither is needed.
type Source = *const libc::c_void;
type Thread = i32;

fn own_thread() -> Thread {
    crate::base::context::me().0 as Thread
}
