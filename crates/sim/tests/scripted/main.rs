//! Worlds driven by hand: stories of failures, and golden traces of the common paths.

mod ahead;
mod conditions;
mod cuts;
mod detours;
mod discards;
mod disks;
mod failures;
mod found;
mod golden;
mod halos;
mod handovers;
mod held_back;
mod large;
mod loans;
mod meshes;
mod neighbours;
mod nested;
mod overtaking;
mod overwrites;
#[cfg(feature = "planted-bugs")]
mod planted_bugs;
mod promises;
mod races;
mod restarts;
mod seats;
mod sharing;
mod spawns;
mod spills;
mod story;
mod tallies;
mod teams;
mod tenure;
mod tries;
mod turns;
mod waiters;
mod witnesses;
