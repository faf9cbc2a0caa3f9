//! `liblockclock.so`: the functions of `lockclock.h`, and interposers for those of libc that must know about
//! shared memory. Every interposer asks of its caller what libc's function asks, and hands private memory on to that function.
//!
//! Ranks use only [`api`], [`locks`] and [`stdlib`]. The rest runs an unmodified POSIX threads program, each of whose threads
//! is a worker process. Every worker loads the same program at the same addresses. [`process::start`] shares its globals
//! and the heap, and runs `main`, or a thread's routine, in a second thread of the process: the *program's thread*. The first
//! thread only waits for it. All that the program does is then seen in one of three ways: as a fault, as a
//! call of one of our interposers, or as a system call in [`process::handler`].
#![allow(
    non_upper_case_globals,
    reason = "libc's numbers of system calls, such as `SYS_read`, are used as patterns"
)]

mod api;
mod atomics;
mod base;
mod duties;
mod fortran;
mod heap;
mod libraries;
mod locks;
mod openmp;
mod process;
mod rank;
mod remote;
mod restart;
mod services;
mod stand_ins;
mod stdlib;
mod synchronisation;
mod threads;
mod trap;
mod trust;

#[global_allocator]
static HEAP: lockclock::Heap = lockclock::Heap;
