//! Commands that only start another program, as `time` does.
//!
//! A job's children run outside it. Were such a command the job, the program would run on one machine, and the others would stay idle.
//! So it is put in front of `lockclock run` where that means the same, and refused where it does not.

use crate::terminal::{Refused, say};
use anyhow::{Context, bail};
use lockclock_node::program::own_path;
use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

/// One that may as well run the whole job. Any other option of it is refused, as `env -i` must be.
struct Movable {
    name: &'static str,
    flags: &'static str,
    with_value: &'static str,
    /// How many other words come before the program.
    operands: usize,
}

const MOVABLE: [Movable; 5] = [
    Movable { name: "env", flags: "", with_value: "-u --unset", operands: 0 },
    Movable { name: "nice", flags: "", with_value: "-n --adjustment", operands: 0 },
    Movable { name: "nohup", flags: "", with_value: "", operands: 0 },
    Movable {
        name: "time",
        flags: "-a -p -q -v --append --portability --quiet --verbose",
        with_value: "-f -o --format --output",
        operands: 0,
    },
    Movable {
        name: "timeout",
        flags: "-v --foreground --preserve-status --verbose",
        with_value: "-k -s --kill-after --signal",
        operands: 1,
    },
];
/// These act on one process or one machine.
const LOCAL: &str =
    "chrt gdb ionice mpiexec mpirun numactl perf setarch setsid srun stdbuf strace taskset valgrind";
const SHELLS: &str = "bash csh dash ksh sh tcsh zsh";

fn is_among(names: &str, word: &str) -> bool {
    names.split_whitespace().any(|name| name == word)
}

impl Movable {
    /// Where the program is in a command that begins with this. `None` if it has an option that is not listed.
    fn program_in(&self, command: &[OsString]) -> Option<usize> {
        let mut at = 1;
        while let Some(word) = command.get(at).map(|it| it.to_string_lossy()).filter(|it| it.starts_with('-'))
        {
            let option = if word.starts_with("--") { word.split('=').next() } else { word.get(..2) }?;
            at += 1;
            match &*word {
                "--" => break,
                word if is_among(self.with_value, option) => at += usize::from(word == option),
                word if is_among(self.flags, word) => {}
                _ => return None,
            }
        }
        let is_setting = |word: &&OsString| self.name == "env" && word.as_encoded_bytes().contains(&b'=');
        Some(at + self.operands + command.iter().skip(at).take_while(is_setting).count())
    }
}

/// Returns only if this `command`, which ends the process's own, is to be run as a threads program as it is.
pub fn see_to(command: &[OsString]) -> anyhow::Result<()> {
    let path = Path::new(&command[0]);
    // `./time` is the user's own.
    let is_installed = path.parent().is_some_and(|it| it == "" || it.is_absolute() && it.ends_with("bin"));
    let name = path.file_name().and_then(|it| it.to_str()).filter(|_| is_installed).unwrap_or_default();
    let harm = format!("{name} would be the job, and any program that it starts would run on one machine");
    match MOVABLE.iter().find(|it| it.name == name).map(|it| it.program_in(command)) {
        Some(Some(at)) if at < command.len() => {
            let own = Vec::from_iter(std::env::args_os());
            let mut outer = Command::new(path);
            outer.args(&command[1..at]).arg(own_path()?).args(&own[1..own.len() - command.len()]);
            Err(outer.args(&command[at..]).exec()).with_context(|| format!("cannot run {name}"))?
        }
        Some(Some(_)) => {}
        _ if is_among(SHELLS, name) && command.iter().any(|word| word == "-c") => {
            say(format_args!(
                "{name} is the job, so any program that it starts runs on one machine; put `lockclock run` inside its command"
            ));
        }
        _ if is_among(SHELLS, name) => {
            bail!(Refused(format!("{harm}; put `lockclock run` inside the script")))
        }
        None if !is_among(LOCAL, name) => {}
        _ => bail!(Refused(format!("{harm}; leave it out, or put it in front of `lockclock run`"))),
    }
    Ok(())
}

#[test]
fn the_program_is_found_behind_a_wrappers_options() {
    let find = |command: &str| {
        let words = Vec::from_iter(command.split(' ').map(OsString::from));
        MOVABLE.iter().find(|it| words[0] == it.name).unwrap().program_in(&words)
    };
    assert_eq!(find("timeout -k 2 -sINT --signal=INT -v 50 ./solver -v"), Some(7));
    assert_eq!(find("time -o -v -- ./solver"), Some(4));
    assert_eq!(find("env -u A B=1 C=2 ./solver n=3"), Some(5));
    assert_eq!([find("env -i ./solver"), find("env - ./solver")], [None; 2]);
}
