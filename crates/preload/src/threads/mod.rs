//! Threads mode: an unmodified POSIX threads program, each of whose threads is a worker process.
//!
//! Every worker loads the same program at the same addresses. [`process::start`] shares its globals and the heap, and
//! runs `main`, or a thread's routine, in a second thread of the process: the *program's thread*. The first
//! thread only waits for it. All that the program does is then seen in one of three ways: as a fault, as a
//! call of one of our stand-ins, or as a system call in [`process::handler`].
//!
//! There are three layers. [`base`] has the address space and the kernel's interfaces, and [`process`] a worker's life.
//! The modules between them are the services that one process would have had: the heap, files, output, signals,
//! libraries and atomics. Those use each other, since each must act before the program synchronises ([`hooks`]), and may
//! itself synchronise or send an errand to do so.

pub(crate) mod atomics;
pub mod base;
mod dispositions;
mod fortran;
mod handles;
pub(crate) mod heap;
mod hooks;
mod iostreams;
mod join;
mod keys;
mod libraries;
mod mappings;
mod once;
mod output;
mod plots;
mod private_guard;
mod process;
mod random;
mod remote;
pub mod restart;
pub(crate) mod serial;
pub(crate) mod settings;
mod signals;
pub(crate) mod solitude;
mod spawn_texts;
mod stack;
mod stalled;
mod stop;
pub(crate) mod streams;
mod surroundings;
mod tokens;
mod trap;

pub(crate) use hooks::{after, before};
pub(crate) use libraries::{reach, refuse_private_routine};
pub(crate) use process::creation::spawn;
pub(crate) use stack::{is_still_private, thread_local_pages};
pub(crate) use stalled::{is_stalled, revive};
pub(crate) use stop::stop;
pub(crate) use surroundings::machines;

use base::context::{Solo, in_program, is_alone, me};
use base::{commons, layout};
