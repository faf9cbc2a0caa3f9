//! One run of the simulator, named fully enough to be replayed.

use clap::ValueEnum;
use lockclock_sim::{Scale, Tally, Trial};
use std::cell::Cell;
use std::fmt::{self, Display, Formatter};
use std::panic;

/// All that decides how a run goes. It is displayed as the arguments of `replay`.
#[derive(Clone, Copy)]
pub struct Case {
    pub seed: u64,
    pub trial: Trial,
    pub scale: Scale,
    #[cfg(feature = "planted-bugs")]
    pub bug: Option<planted::Bug>,
}

thread_local! {
    /// The case that this thread is running, if its failure is to be printed.
    static REPORTED: Cell<Option<Case>> = const { Cell::new(None) };
}

impl Case {
    /// Runs it, and prints why if it fails.
    pub fn run(self) -> Result<Tally, String> {
        REPORTED.set(Some(self));
        let result = self.run_quietly();
        REPORTED.set(None);
        result
    }

    /// Runs it, and gives the reason if it fails.
    pub fn run_quietly(self) -> Result<Tally, String> {
        #[cfg(feature = "planted-bugs")]
        planted::switch_on(self.bug);
        panic::catch_unwind(|| lockclock_sim::run(self.seed, self.trial, self.scale)).map_err(|payload| {
            let text = payload.downcast_ref::<String>().map(String::as_str);
            text.or(payload.downcast_ref::<&str>().copied()).unwrap_or_default().to_owned()
        })
    }
}

/// Has each failure printed as it happens, since only the `sim` profile outlives one.
pub fn report_failures() {
    panic::set_hook(Box::new(|panic| {
        let Some(case) = REPORTED.get() else { return };
        let place = panic.location().map(ToString::to_string).unwrap_or_default();
        let what = panic.payload_as_str().unwrap_or_default();
        eprintln!("seed {} failed at {place}: {what}\n  to see why: lockclock-sim replay {case}", case.seed);
    }));
}

/// What the command line calls a value.
pub fn name_of(value: impl ValueEnum) -> String {
    value.to_possible_value().expect("no value is hidden").get_name().to_owned()
}

impl Display for Case {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        let trial = match self.trial {
            Trial::Noise => "",
            Trial::Faults => " --faults",
            Trial::Halos => " --halos",
            Trial::Teams => " --teams",
            Trial::Stacks => " --stacks",
            Trial::Ledgers => " --ledgers",
            Trial::Depots => " --depots",
            Trial::Reductions => " --reductions",
            Trial::Disks => " --disks",
            Trial::Restarts => " --restarts",
        };
        write!(out, "{}{trial}", self.seed)?;
        if self.scale != Scale::Usual {
            write!(out, " --limits {}", name_of(self.scale))?;
        }
        #[cfg(feature = "planted-bugs")]
        if let Some(bug) = self.bug {
            write!(out, " --bug {}", name_of(bug))?;
        }
        Ok(())
    }
}
