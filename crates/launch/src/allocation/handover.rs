//! What a command in an allocation tells the tasks of its step, in a variable.

use crate::ends::InputFile;
use crate::slurm::Layout;
use serde::{Deserialize, Serialize};

/// The variable, which no program inherits.
pub const VARIABLE: &str = "LOCKCLOCK_HANDOVER";
/// How the names of the sockets begin at which a command gives out its standard streams.
pub const SOCKET_KIND: &str = "lockclock-streams";

/// What every task is told.
#[derive(Serialize, Deserialize)]
pub struct Handover {
    /// How reports begin.
    pub mark: String,
    /// At this socket the first task takes the command's streams, if it runs on the same machine.
    pub socket: String,
    /// Otherwise it may find the file that the input is redirected from.
    pub input: Option<InputFile>,
    /// Whether the command's standard input and output are files.
    pub are_files: [bool; 2],
    /// A terminal stays with the command, which alone knows when it is in the foreground.
    pub is_typed: bool,
    pub ignored_signals: Vec<i32>,
    /// Those that were kept from `srun`, and that the program is to have.
    pub variables: Vec<(String, String)>,
    /// Slurm is asked once for all machines, so that they agree.
    pub layout: Layout,
}
