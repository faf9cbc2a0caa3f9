//! `--data` and `--resume`, on real processes and real files.

mod bank;
mod checkpoints;
mod finished;
mod locks;
mod premises;
mod producers;
mod readers;
mod refusals;
mod rejoining;
mod releases;
mod resuming;
mod running;
mod senders;
mod stoppable;
