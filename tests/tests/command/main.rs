//! The command as its users meet it: launching, watching and ending jobs, and what it says when it cannot.

mod answered_signals;
mod basics;
mod doctor;
mod ending_signals;
mod hostile;
mod hosts;
mod install;
mod link;
mod loops;
mod output_file;
mod placement;
mod profile;
mod refusals;
mod remote;
mod replayed_signals;
mod reports;
mod slurm;
mod ssh;
mod standard_files;
mod support;
mod surroundings;
mod trace;
mod user_signals;
mod watching;
