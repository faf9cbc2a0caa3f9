//! What happens when workers and machines fail, on real processes.

mod busy;
mod chaos;
mod cuts;
mod errands;
mod load;
mod machines;
mod silence;
mod stage;
mod workers;
