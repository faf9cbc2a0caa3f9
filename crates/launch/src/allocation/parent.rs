//! The command in a Slurm allocation. It starts one step, and stands for the job until that has ended.

use super::handover::{Handover, SOCKET_KIND, VARIABLE};
use crate::ends::{self, InputFile};
use crate::event::Interrupted;
use crate::nodes::console::write_output;
use crate::slurm::{self, Layout};
use crate::status::socket;
use crate::stdin::{self, Appetite};
use crate::step_reports::{Report, Sieve, atomic_pieces};
use crate::terminal::say;
use crate::threads;
use anyhow::Context;
use lockclock_node::seal::random;
use lockclock_sys::descriptor::{peers_process, send_file};
use lockclock_sys::user_signal::{self, DELAY, PASSED, UserSignal, is_ignored};
use rustix::process::{
    Pid, PidfdFlags, Signal, kill_process, pidfd_open, pidfd_send_signal, set_parent_process_death_signal,
};
use signal_hook::consts::{SIGHUP, SIGINT, SIGPIPE, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2};
use signal_hook::low_level::emulate_default_handler;
use std::collections::BTreeMap;
use std::io::{self, IsTerminal, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, ChildStderr, ChildStdin, ChildStdout, Command, Stdio};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{env, sync::mpsc};

/// One task on each machine, with all of its cores and this environment, in a step that outlives any of them. `srun` passes SIGINT on.
const STEP_OPTIONS: [&str; 10] = [
    "--disable-status",
    "--ntasks-per-node=1",
    "--whole",
    "--overlap",
    "--cpu-bind=none",
    "--export=ALL",
    "--no-kill",
    "--kill-on-bad-exit=0",
    "--wait=0",
    "--",
];
/// `srun` takes any of these for `--cpus-per-task`, and then gives each task only so many cores, in spite of `--whole`.
const CORE_VARIABLES: [&str; 3] = ["SLURM_CPUS_PER_TASK", "SRUN_CPUS_PER_TASK", "SLURM_TRES_PER_TASK"];
/// Slurm's signals to a script and to its step may come so far apart.
const SPREAD: Duration = Duration::from_secs(2);

/// What the tasks have reported.
#[derive(Default)]
struct Heard {
    step: Option<String>,
    adjourns: bool,
    is_asked_to_end: bool,
    /// The first task's process, if that runs on this machine.
    local_task: Option<OwnedFd>,
    /// When each signal last reached the step.
    signals: BTreeMap<i32, Instant>,
    /// The signal for which the step was given up before it had begun.
    interruption: Option<i32>,
    /// For each task that has seen the job's end: the status, and how many such tasks there should be.
    ends: Vec<(u8, Option<usize>)>,
}

impl Heard {
    /// The job's status, where `srun` has given the worst of its tasks'. A task that the job has outlived does not count.
    fn status(&self, sruns: u8) -> u8 {
        let is_whole =
            self.ends.iter().any(|(_, witnesses)| witnesses.is_some_and(|it| it <= self.ends.len()));
        match self.ends.iter().map(|&(status, _)| status).max() {
            Some(status) if status != 0 || is_whole => status,
            _ => sruns,
        }
    }
}

#[derive(Default)]
struct Shared {
    heard: Mutex<Heard>,
    changed: Condvar,
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Heard> {
        self.heard.lock().expect("a panic aborts")
    }
}

/// Runs this command on what is left of the allocation's `machines`, and gives the job's status.
pub fn run(machines: usize) -> anyhow::Result<u8> {
    let list = slurm::machines_left();
    let machines = list.as_deref().map(crate::hostlist::expand).transpose()?.map_or(machines, |it| it.len());
    let layout = list.as_deref().map(Layout::ask).unwrap_or_default();
    let signals = Vec::from_iter(PASSED.into_iter().chain([SIGQUIT]));
    user_signal::block_only(&signals);
    let shared = Arc::<Shared>::default();
    let handover = Handover {
        mark: format!("\u{1}{:032x}", u128::from_le_bytes(random())),
        socket: offer_streams(shared.clone())?,
        input: InputFile::own(),
        are_files: ends::are_files(),
        is_typed: io::stdin().is_terminal(),
        ignored_signals: signals.iter().copied().filter(|&it| is_ignored(it)).collect(),
        variables: CORE_VARIABLES.iter().filter_map(|&it| Some((it.into(), env::var(it).ok()?))).collect(),
        layout,
    };
    let mut srun = start(machines, &handover).with_context(|| {
        format!(
            "cannot run srun, to use the {machines} machines of this allocation; put srun in front of the container, \
             or give --nodes to emulate machines on this one"
        )
    })?;
    attend(signals, Pid::from_child(&srun), shared.clone());
    let (input, errors) = srun.stdin.take().zip(srun.stderr.take()).expect("both are pipes");
    let (output, pid, own) =
        (srun.stdout.take().expect("it is a pipe"), Pid::from_child(&srun), shared.clone());
    let shower = threads::spawn(move || show(output, pid, &own));
    follow(errors, input, Sieve::new(&handover.mark), &shared);
    let cut = shower.join().expect("a panic aborts");
    let status = srun.wait()?;
    let heard = shared.lock();
    if let (Some(signal), []) = (heard.interruption, &heard.ends[..]) {
        user_signal::block_only(&[]);
        emulate_default_handler(signal)?;
    }
    let status =
        heard.status(status.code().or(status.signal().map(|it| 128 + it)).expect("it has ended") as u8);
    Ok(if cut.is_some_and(|has_ended_step| has_ended_step || status == 0) {
        Interrupted(SIGPIPE).status() as u8
    } else {
        status
    })
}

/// Shows the step's output, since `srun` would ignore a failure to. After one, tells whether it has ended the step for that.
/// It does not while the program may be saving its work.
fn show(mut output: ChildStdout, srun: Pid, shared: &Shared) -> Option<bool> {
    let (mut buffer, mut cut) = (vec![0; 1 << 16], None);
    while let Ok(count @ 1..) = output.read(&mut buffer) {
        if cut.is_none() && !atomic_pieces(&buffer[..count]).all(write_output) {
            cut = Some(!shared.lock().is_asked_to_end && kill_process(srun, Signal::TERM).is_ok());
        }
    }
    cut
}

/// Gives the standard streams to the task that asks at a socket, whose name it gives.
fn offer_streams(shared: Arc<Shared>) -> io::Result<String> {
    socket::listen_as(SOCKET_KIND, "", move |task| {
        shared.lock().local_task =
            peers_process(&task).and_then(|it| pidfd_open(it, PidfdFlags::empty()).ok());
        let streams = [rustix::stdio::stdin(), rustix::stdio::stdout(), rustix::stdio::stderr()];
        // The task says so itself if they have not come.
        let _are_sent = streams.into_iter().try_for_each(|it| send_file(task.as_fd(), it));
    })
}

fn start(machines: usize, handover: &Handover) -> anyhow::Result<Child> {
    let mut command = Command::new("srun");
    command.args([format!("--nodes={machines}"), format!("--ntasks={machines}")]).args(STEP_OPTIONS);
    command.arg(env::current_exe()?).args(env::args_os().skip(1));
    CORE_VARIABLES.iter().for_each(|it| _ = command.env_remove(it));
    // Its labels would stand before each report.
    command.env_remove("SLURM_LABELIO");
    command.env(VARIABLE, serde_json::to_string(handover)?);
    // In a group of its own, it gets no Ctrl-C and nothing from `timeout`.
    command.process_group(0).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    // SAFETY: between fork and exec it only makes system calls.
    unsafe {
        command.pre_exec(|| {
            user_signal::block_only(&[]);
            libc::signal(libc::SIGTERM, libc::SIG_DFL);
            // It then ends the step, so that no job outlives a command that has been killed.
            Ok(set_parent_process_death_signal(Some(Signal::TERM))?)
        })
    };
    Ok(command.spawn()?)
}

/// Shows the step's errors until they end, and acts on the reports among them.
fn follow(mut errors: ChildStderr, input: ChildStdin, mut sieve: Sieve, shared: &Shared) {
    let (mut buffer, mut input) = (vec![0; 1 << 16], Some(input));
    let (mut is_input_taken, mut used) = (false, None);
    while let Ok(count @ 1..) = errors.read(&mut buffer) {
        let mut rest = Vec::new();
        for report in sieve.sift(&buffer[..count], &mut rest) {
            match report {
                Report::Begun { step, adjourns } => {
                    let mut heard = shared.lock();
                    (heard.step, heard.adjourns) = (Some(step), adjourns);
                }
                Report::WantsInput(wants) => {
                    is_input_taken = wants;
                    input.take().filter(|_| wants).into_iter().for_each(pass_input);
                }
                Report::InputTaken => is_input_taken = true,
                Report::InputAt(offset) => used = Some(offset),
                Report::Signalled(number) => _ = shared.lock().signals.insert(number, Instant::now()),
                Report::Ended { status, witnesses } => shared.lock().ends.push((status, witnesses)),
            }
            shared.changed.notify_all();
        }
        // There is nowhere to tell of a failure to write errors.
        let _ = atomic_pieces(&rest).try_for_each(|it| io::stderr().write_all(it));
    }
    let _ = sieve.finish(io::stderr());
    if let Some(Err(error)) = used.filter(|_| !is_input_taken).map(stdin::move_on) {
        say(format_args!("cannot move on in standard input: {error}"));
    }
}

/// For a first task that cannot have the input itself.
fn pass_input(mut srun: ChildStdin) {
    if !stdin::is_readable() {
        return;
    }
    threads::spawn(move || {
        let mut buffer = vec![0; 1 << 16];
        loop {
            match stdin::read(&mut buffer, Appetite::Eager) {
                Ok(count @ 1..) if srun.write_all(&buffer[..count]).is_ok() => {}
                Ok(_) => return,
                // Its end would pass for the input's.
                Err(error) => {
                    say(format_args!("cannot read standard input: {error}"));
                    std::process::exit(lockclock_protocol::job::Ending::FAILED);
                }
            }
        }
    });
}

/// Has threads take the signals, and pass them on in order.
fn attend(signals: Vec<i32>, srun: Pid, shared: Arc<Shared>) {
    let (sender, taken) = mpsc::channel();
    threads::spawn(move || while sender.send((UserSignal::wait(&signals), Instant::now())).is_ok() {});
    threads::spawn(move || {
        let mut last: Option<(UserSignal, Instant)> = None;
        for (signal, came) in taken {
            // `timeout` signals its child and then their group.
            let is_repeat = last
                .replace((signal, came))
                .is_some_and(|(it, then)| it.is_like(signal) && came < then + DELAY);
            let is_idle = [SIGHUP, SIGQUIT].contains(&signal.number) && is_ignored(signal.number);
            if !is_repeat && !is_idle {
                shared.lock().is_asked_to_end |= signal.asks_for_end();
                pass_on(signal, came, srun, &shared);
            }
        }
    });
}

/// A task on this machine passes it to the program alone. Otherwise it goes to every process of the step: through `srun`, or by
/// `scancel` if that would answer it by killing its tasks.
fn pass_on(signal: UserSignal, came: Instant, srun: Pid, shared: &Shared) {
    // At a time limit Slurm signals the step too, but not for `--signal=B:`.
    let patience = if slurm::is_step_daemon(signal.sender()) { SPREAD } else { Duration::ZERO };
    let lacks_it =
        |heard: &mut Heard| heard.signals.get(&signal.number).is_none_or(|&it| it + patience < came);
    let (heard, waited) =
        shared.changed.wait_timeout_while(shared.lock(), patience, lacks_it).expect("a panic aborts");
    if !patience.is_zero() && !waited.timed_out() {
        return;
    }
    let is_for_one =
        heard.step.is_some() && signal.number != SIGQUIT && !(heard.adjourns && signal.number == SIGTERM);
    let (task, named) = (
        heard.local_task.as_ref().filter(|_| is_for_one),
        Signal::from_named_raw(signal.number).expect("it is a named one"),
    );
    // Some releases of `scancel` send a signal twice while any job is pending, so that comes last.
    if task.is_some_and(|it| pidfd_send_signal(it, named).is_ok())
        || heard.step.is_some()
            && [SIGINT, SIGUSR1, SIGUSR2].contains(&signal.number)
            && kill_process(srun, named).is_ok()
    {
        return;
    }
    let step = heard.step.clone();
    drop(heard);
    match step.map(|step| slurm::signal_step(&step, signal.number)) {
        Some(Ok(())) => return,
        // The step has ended by itself, or Slurm is ending it.
        Some(Err(_)) if !shared.lock().ends.is_empty() || !patience.is_zero() => return,
        // It complains of any machine whose task has left.
        Some(Err(_)) if reaches_step(signal, came, shared) => return,
        Some(Err(why)) => say(format_args!("cannot pass signal {} on: {why}", signal.number)),
        None => shared.lock().interruption = Some(signal.number),
    }
    if signal.asks_for_end() || signal.number == SIGQUIT || shared.lock().interruption.is_some() {
        // If it has ended already, so will the command.
        let _is_told = kill_process(srun, Signal::TERM);
    }
}

/// Whether a task says in time that it has had a signal which came here at this time.
fn reaches_step(signal: UserSignal, came: Instant, shared: &Shared) -> bool {
    let lacks_it = |heard: &mut Heard| {
        heard.ends.is_empty() && heard.signals.get(&signal.number).is_none_or(|&it| it < came)
    };
    !shared
        .changed
        .wait_timeout_while(shared.lock(), crate::signals::PATIENCE, lacks_it)
        .expect("a panic aborts")
        .1
        .timed_out()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_task_fails_the_job_only_if_that_has_not_outlived_it() {
        let status =
            |ends: &[(u8, Option<usize>)]| Heard { ends: ends.into(), ..Heard::default() }.status(137);
        assert_eq!(status(&[(0, Some(2)), (0, Some(2))]), 0);
        assert_eq!(status(&[(0, Some(3)), (0, Some(3))]), 137);
        assert_eq!(status(&[(0, None), (0, None)]), 137);
        assert_eq!(status(&[(0, Some(1)), (70, Some(1))]), 70);
        assert_eq!(status(&[]), 137);
    }
}
