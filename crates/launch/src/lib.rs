//! The parts of a launcher, which the `lockclock` command and its wardens share.
//!
//! A launcher is on the path of no lock and no page. It settles the job ([`setting`]), starts its [`nodes`], gets
//! them listening ([`startup`]), answers [`status`] until the job ends ([`supervisor`]), and leaves a [`report`],
//! and perhaps a `profile` and a [`trace`].

#![allow(missing_docs, reason = "only the command's own crates use this one")]

pub mod allocation;
pub mod cluster;
pub mod dismissals;
pub mod ends;
pub mod event;
pub mod heap;
mod host_file;
mod hostlist;
pub mod idle;
mod key;
pub mod logging;
mod names;
pub mod nearby;
pub mod nodes;
pub mod options;
pub mod pipeline;
mod ports;
pub mod preflight;
mod profile;
pub mod races;
pub mod record;
pub mod replacements;
pub mod report;
pub mod setting;
mod shape;
mod shortage;
pub mod signals;
pub mod slurm;
pub mod startup;
pub mod status;
pub mod stdin;
pub mod steering;
mod step_reports;
pub mod stopwatch;
pub mod supervisor;
pub mod surroundings;
pub mod terminal;
pub mod threads;
pub mod trace;
pub mod turns;
pub mod units;
