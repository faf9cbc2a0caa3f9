//! Worlds driven by hand: stories of failures, and golden traces of the common paths.

mod delegations;
mod detours;
mod failures;
mod found;
mod golden;
mod halos;
mod nested;
mod races;
mod spawns;
mod story;
mod tenure;
mod tries;
mod turns;
mod waiters;
