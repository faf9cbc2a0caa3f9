//! The tasks that a job has taken from a folder come back whole and once, though another program takes each as it appears.

use super::*;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Sender, TryRecvError, channel};
use std::thread::JoinHandle;

const TASKS: usize = 600;
const PLAIN: &str = "--nodes 3 --checkpoint-every 1h";

fn start(options: &str) -> Play {
    let sandbox = stage_of("tests/programs/task_queue.c");
    let fill = format!(
        "mkdir -p queue/{{todo,taken,done,rivals}}; cd queue/todo; mkdir $(seq 7 8 {TASKS})
        for ((shot = 0; shot < {TASKS}; shot++)); do
            if [ -d $shot ]; then printf $shot > $shot/shot; else printf $shot > $shot; fi
        done"
    );
    sandbox.shell(&fill).finish().success();
    let run =
        format!("run --name {} --on-failure restart {options} -- ./relapses {TASKS}", sandbox.job_name());
    let job = sandbox.start(&run);
    await_words(&job, "at one");
    Play { job, sandbox }
}

fn entries(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path()).collect()
}

/// Another worker of the queue, and what it has found in its tasks.
struct Rival(Sender<()>, JoinHandle<Vec<String>>);

impl Rival {
    /// It calls `at_each_look` with the queue's folder, and with the number of its tasks.
    fn start(play: &Play, mut at_each_look: impl FnMut(&Path, usize) + Send + 'static) -> Self {
        let ((sender, receiver), queue) = (channel(), play.sandbox.path("queue"));
        let work = move || {
            let mut shots = Vec::new();
            while receiver.try_recv() == Err(TryRecvError::Empty) {
                let is_task = |it: &PathBuf| !it.file_name().unwrap().as_encoded_bytes().starts_with(b".");
                let own = queue.join(format!("rivals/{}", shots.len()));
                if let Some(task) = entries(&queue.join("todo")).into_iter().find(is_task)
                    && fs::rename(task, &own).is_ok()
                {
                    shots
                        .push(fs::read_to_string(if own.is_dir() { own.join("shot") } else { own }).unwrap());
                }
                at_each_look(&queue, shots.len());
                std::thread::yield_now();
            }
            shots
        };
        Self(sender, std::thread::spawn(work))
    }

    fn assert_each_is_done_once(self, play: Play) {
        play.open("one");
        let own = play.job.finish().success();
        drop(self.0);
        let rivals = self.1.join().unwrap();
        let mut shots =
            Vec::from_iter(own.lines().chain(rivals.iter().map(|it| &**it)).map(|it| it.parse().ok()));
        shots.sort();
        assert_eq!(shots, Vec::from_iter((0..TASKS).map(Some)));
        assert_eq!(entries(&play.sandbox.path("queue")).len(), 4);
    }
}

fn has_any_in_a_wing(queue: &Path) -> bool {
    entries(queue)
        .iter()
        .any(|it| it.to_string_lossy().contains(".lockclock-back-") && !entries(it).is_empty())
}

#[test]
fn a_rival_takes_tasks_as_they_come_back() {
    let play = start(PLAIN);
    let rival = Rival::start(&play, |_, _| {});
    play.go_back();
    rival.assert_each_is_done_once(play);
}

/// Kills the machine that puts the tasks back, as soon as that `is_due`.
fn interrupt(is_due: fn(&Path, usize) -> bool) {
    let play = start(PLAIN);
    let mut victim = Some(warden(&await_restart_status(&play.sandbox, |_| true), 0));
    let rival = Rival::start(&play, move |queue, count| {
        victim.take_if(|_| is_due(queue, count)).into_iter().for_each(|it| signal(it, Signal::KILL))
    });
    play.kill_a_node();
    await_words(&play.job, "restart 2:");
    rival.assert_each_is_done_once(play);
}

#[test]
fn a_machine_dies_while_it_completes_them() {
    interrupt(|queue, count| count > 0 || has_any_in_a_wing(queue));
}

#[test]
fn a_machine_dies_when_the_rival_has_the_first() {
    interrupt(|_, count| count > 0);
}

#[test]
fn the_job_stops_if_a_machine_freezes_while_it_completes_them() {
    // The machine may have finished by the time that it stands still.
    let is_caught = || {
        let play = start(PLAIN);
        let victim = warden(&await_restart_status(&play.sandbox, |_| true), 0);
        let has_flag = |folder: PathBuf| entries(&folder).iter().any(|it| is_flag_of(it, victim));
        let has_flag = || play.sandbox.path(".").ancestors().any(|it| has_flag(it.into()));
        play.kill_a_node();
        while !has_flag() && !play.job.stderr().contains("restart 1:") {}
        signal(victim, Signal::STOP);
        eventually("the warden to stop", || has_only_stopped_threads(victim).then_some(()));
        let is_caught = has_flag();
        if is_caught {
            await_words(&play.job, "has fallen silent as it put files back");
        }
        signal(victim, Signal::CONT);
        is_caught.then(|| {
            let end = play.job.finish();
            assert_eq!(end.status.code(), Some(70));
            let flag = end.stderr.split("or remove ").nth(1).unwrap().lines().next().unwrap();
            assert!(fs::remove_file(flag).is_ok() || !Path::new(flag).exists());
        })
    };
    eventually("a machine that is caught in the act", is_caught);
}

/// A flag ends with its warden's process id, in groups of seven bits.
fn is_flag_of(path: &Path, warden: u32) -> bool {
    let groups = (u32::BITS - warden.leading_zeros()).div_ceil(7);
    let id = Vec::from_iter(
        (0..groups).map(|it| (warden >> (7 * it)) as u8 & 0x7f | u8::from(it + 1 < groups) << 7),
    );
    path.to_string_lossy().ends_with("-restores") && fs::read(path).is_ok_and(|it| it.ends_with(&id))
}

fn stage_with_one_task() -> Sandbox {
    let sandbox = stage_of("tests/programs/task_queue.c");
    sandbox.shell("mkdir -p queue/todo; touch queue/todo/0").finish().success();
    sandbox
}

#[test]
fn a_watcher_is_told_of_a_removal() {
    use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
    let sandbox = stage_with_one_task();
    let events = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).unwrap();
    inotify::add_watch(&events, sandbox.path("queue/todo"), WatchFlags::DELETE).unwrap();
    let play = Play::on(sandbox, NEVER, "1");
    let mut buffer = [std::mem::MaybeUninit::uninit(); 512];
    assert_eq!(inotify::Reader::new(events, &mut buffer).next().unwrap().file_name(), Some(c"0"));
    play.go_back();
    play.open("one");
    assert_eq!(play.job.finish().success(), "0\n");
}

#[test]
fn a_task_that_the_job_was_not_allowed_to_take_does_not_come_back() {
    let sandbox = stage_with_one_task();
    sandbox.shell("chmod a-w queue/todo").finish().success();
    let play = Play::on(sandbox, NEVER, "1");
    play.sandbox.shell("chmod u+w queue/todo; rm queue/todo/0").finish().success();
    play.go_back();
    play.open("one");
    assert_eq!(play.job.finish().success(), "");
}
