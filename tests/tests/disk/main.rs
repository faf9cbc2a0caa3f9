//! `--data` and `--resume`, on real processes and real files.

mod bank;
mod refusals;
mod resuming;
mod running;
