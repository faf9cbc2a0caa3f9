//! What is done with a system call that [the handler](crate::process::handler) has trapped: its pointers are staged in private
//! memory, its descriptors are given the job's numbers, and it is carried to the worker that has the file open.

mod asynchronous;
pub mod attachments;
pub mod channels;
pub mod confinement;
pub mod delivery;
pub mod dispatch;
pub mod dying;
pub mod first_id;
pub mod first_thread;
pub mod forward;
mod forwarded;
mod messages;
pub mod news;
pub mod numbers;
pub mod open_file_locks;
pub mod own_entry;
pub mod place;
pub mod pointers;
mod polling;
pub mod processor_timers;
pub mod record_locks;
pub mod sequel;
pub mod shared_actions;
pub mod shelter;
mod signal_waits;
pub mod signs;
pub mod strays;
pub mod thread_ids;
pub mod wrappers;
