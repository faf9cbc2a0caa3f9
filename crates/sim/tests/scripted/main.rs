//! Worlds driven by hand: stories of failures, and golden traces of the common paths.

mod circles;
mod delegations;
mod detours;
mod exclusive;
mod failures;
mod found;
mod golden;
mod halos;
mod nested;
mod races;
mod silent;
mod story;
mod tries;
mod turns;
mod waiters;
