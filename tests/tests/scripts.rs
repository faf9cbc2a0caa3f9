//! Lists the checks that are programs of their own, so that they share one queue with all other tests.

use libtest_mimic::{Arguments, Failed, Trial};
use lockclock_tests::{built, repository};
use std::ffi::OsStr;
use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::{env, fs};

fn trial(name: &str, mut command: Command) -> Trial {
    command.current_dir(repository()).env("TESTED_PROFILE", built().file_name().unwrap());
    Trial::test(name, move || match command.status()? {
        status if status.success() => Ok(()),
        status => Err(Failed::from(format!("{command:?}: {status}"))),
    })
}

/// A script that needs root, which it gets through the words of `AS_ROOT` if we lack it.
fn privileged(name: &str, script: &str, arguments: &[&OsStr]) -> Trial {
    let prefix = env::var("AS_ROOT").unwrap_or_default();
    let mut command = Command::new("env");
    command.args(prefix.split_whitespace()).arg(script).args(arguments);
    trial(name, command).with_ignored_flag(prefix.is_empty() && !rustix::process::geteuid().is_root())
}

fn entries(folder: PathBuf) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).filter(|path| path.is_dir())
}

fn cases(folder: &str) -> impl Iterator<Item = Trial> {
    let cases = entries(repository().join("tests").join(folder)).flat_map(entries);
    cases.filter(|case| case.join("run").exists()).map(move |case| {
        let [area, name] = [case.parent().unwrap(), &case].map(|path| path.file_name().unwrap());
        let lockclock = built().join("lockclock");
        privileged(
            &format!("{folder}::{}::{}", area.display(), name.display()),
            "tests/scripts/cases.py",
            &[folder.as_ref(), lockclock.as_ref(), name],
        )
    })
}

fn main() -> ExitCode {
    // The tests' own build of the simulator has the planted bugs.
    let mut hunt =
        Command::new(env::current_exe().unwrap().ancestors().nth(2).unwrap().join("lockclock-sim"));
    hunt.args(["bugs", "--threads", "4"]);
    let mut boot = Command::new("tests/kernels/run");
    boot.arg(built().join("lockclock"));
    let mut independent = Command::new("tests/independent/run.py");
    independent.env("LOCKCLOCK_ON_FAILURE", "stop");
    let mut trials = vec![
        trial("kernels::imaging_on_linux_6_1", boot),
        trial("independent_check", independent),
        trial("planted_bugs_are_caught", hunt),
    ];
    trials.extend(cases("privileged").chain(cases("known_bugs")));
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}
