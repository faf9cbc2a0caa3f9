//! `lockclock chaos`: the fault test, its workload and its checker.

use clap::{Args, Subcommand};
use lockclock_workloads::chaos::check::{Records, check_folder};
use lockclock_workloads::chaos::{Chaos, Storm, Workload};
use std::path::PathBuf;

/// The whole test, or one of its pieces.
#[derive(Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct ChaosCommand {
    #[command(subcommand)]
    piece: Option<Piece>,
    #[command(flatten)]
    test: Chaos,
}

#[derive(Subcommand)]
enum Piece {
    /// The recording workload alone, as the program of `lockclock run --ranks N --on-failure continue`
    Worker(Workload),
    /// Run any program with --on-failure restart, and compare its output and files with a native run's
    Restart(Storm),
    /// Check the records of one job, gathered from all its machines
    Check {
        /// Where they are; folders inside it are searched too
        #[arg(value_name = "DIR")]
        folder: PathBuf,
        /// No record is missing or cut short, which allows a stricter check
        #[arg(long)]
        complete: bool,
    },
}

impl ChaosCommand {
    /// Gives the exit status: zero if all was well.
    pub fn execute(self) -> anyhow::Result<u8> {
        let passed = match self.piece {
            None => self.test.run(&std::env::current_exe()?)?,
            Some(Piece::Worker(workload)) => workload.work().map(|()| true)?,
            Some(Piece::Restart(storm)) => storm.run(&std::env::current_exe()?)?,
            Some(Piece::Check { folder, complete }) => {
                let verdict =
                    check_folder(&folder, if complete { Records::Complete } else { Records::MayBeCut })?;
                println!("{verdict}\n{}", if verdict.passed() { "PASSED" } else { "FAILED" });
                verdict.passed()
            }
        };
        Ok(if passed { 0 } else { lockclock_launch::terminal::FAILED })
    }
}
