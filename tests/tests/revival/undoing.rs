//! A job, its children and another program use the same files, links and folders, and a node dies. A job that stops has changed
//! nothing. Any other ends as some native run does, in which the other program has done the same at some moment.

use super::*;
use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// What is in `work` at first.
const FILES: &str = "umask 22; mkdir work; cd work; mkdir d empty; echo 1 > a; seq 3000 > b; echo 3 > d/a; ln -s a l; ln -s d k";

/// Steps of `file_steps.c`. One that begins with `rival` is the other program's command.
struct Scene(Vec<String>);

#[derive(Debug, PartialEq)]
enum Ending {
    AsNative,
    Stopped(String),
}

/// Each name below a folder, with its mode and its bytes or its text, and with its inode and its time if it is to be `exact`.
fn tree(folder: &Path, is_exact: bool) -> BTreeMap<PathBuf, String> {
    let mut all = BTreeMap::new();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let (name, path, status) =
            (PathBuf::from(entry.file_name()), entry.path(), entry.metadata().unwrap());
        let contents = if status.is_dir() {
            all.extend(tree(&path, is_exact).into_iter().map(|(rest, it)| (name.join(rest), it)));
            String::new()
        } else if status.is_symlink() {
            format!("{:?}", fs::read_link(path).unwrap())
        } else {
            fs::read_to_string(path).unwrap().replace(&long_text(), "LONG")
        };
        // The test for room makes a file in a folder for a moment.
        let marks = is_exact.then(|| (status.ino(), status.modified().ok().filter(|_| !status.is_dir())));
        all.insert(name, format!("{:o} {contents} {marks:?}", status.mode()));
    }
    all
}

fn long_text() -> String {
    (1..=3000).map(|it| format!("{it}\n")).collect()
}

impl Scene {
    fn of(steps: &str) -> Self {
        Self(steps.split(" / ").map(Into::into).collect())
    }

    fn rival(&self) -> Option<(usize, &str)> {
        self.0.iter().enumerate().find_map(|(index, it)| Some((index, it.strip_prefix("rival ")?)))
    }

    /// The output and the files of a native run in which the other program comes before this step, unless it fails there.
    fn native(&self, program: &Path, moment: usize) -> Option<(String, BTreeMap<PathBuf, String>)> {
        let (folder, mut steps) = (tempfile::tempdir().unwrap(), self.0.clone());
        if let Some((index, _)) = self.rival() {
            let rival = steps.remove(index);
            steps.insert(moment, rival);
        }
        fs::write(folder.path().join("steps"), steps.join("\n")).unwrap();
        assert!(Command::new("sh").args(["-c", FILES]).current_dir(&folder).status().unwrap().success());
        let output = Command::new(program).current_dir(&folder).output().unwrap();
        let text = String::from_utf8(output.stdout).unwrap().replace(&long_text(), "LONG");
        output.status.success().then(|| (text, tree(&folder.path().join("work"), false)))
    }

    /// Plays it in a sandbox that has the program. The node dies after the last step.
    fn play(&self, sandbox: Sandbox) -> (Ending, Sandbox) {
        let steps = self.0.iter().map(|it| if it.starts_with("rival") { "at two" } else { it });
        fs::write(sandbox.path("steps"), Vec::from_iter(steps.chain(["at one"])).join("\n")).unwrap();
        sandbox.shell(&format!("rm -rf work one two .lockclock-aside-*; {FILES}")).finish().success();
        let run =
            format!("run --name {} {RESTART} {NEVER} --rerun-children -- ./relapses", sandbox.job_name());
        let (play, moments) = (Play { job: sandbox.start(&run), sandbox }, 0..self.0.len());
        let work = play.sandbox.path("work");
        if let Some((_, command)) = self.rival() {
            await_words(&play.job, "at two");
            play.sandbox.shell(&format!("cd work; {command}")).finish().success();
            play.open("two");
        }
        await_words(&play.job, "at one");
        let before = tree(&work, true);
        play.kill_a_node();
        play.await_times(" back to ", 1);
        play.open("one");
        let (finished, sandbox) = (play.job.finish(), play.sandbox);
        if let Some((_, reason)) = finished.stderr.split_once("cannot go back") {
            assert_eq!(
                (finished.status.code(), tree(&work, true)),
                (Some(70), before),
                "{:?}: {reason}",
                self.0
            );
            return (Ending::Stopped(reason.into()), sandbox);
        }
        let natives =
            BTreeSet::from_iter(moments.filter_map(|it| self.native(&sandbox.path("relapses"), it)));
        let said = finished.stderr.clone();
        let outcome = (finished.success().replace(&long_text(), "LONG"), tree(&work, false));
        assert!(natives.contains(&outcome), "{:?}\n{said}\n{outcome:?}\nnot in\n{natives:?}", self.0);
        (Ending::AsNative, sandbox)
    }
}

fn stage() -> Sandbox {
    stage_of("tests/programs/file_steps.c")
}

/// Each scene comes with the words of its refusal, or with none if the job must go back.
fn check(scenes: &[(&str, &str)]) {
    scenes.iter().fold(stage(), |sandbox, &(steps, words)| {
        let (ending, sandbox) = Scene::of(steps).play(sandbox);
        match &ending {
            Ending::Stopped(reason) => {
                assert!(!words.is_empty() && reason.contains(words), "{steps}: {reason}")
            }
            // A child's change to what the job has used asks for a checkpoint, which may come first.
            Ending::AsNative => assert!(words.is_empty() || steps.contains("run "), "{steps}"),
        }
        sandbox
    });
}

#[test]
fn a_result_that_another_program_has_taken_stops_the_job_before_any_other_is_undone() {
    check(&[
        ("write b 4 / write a 5 / rival mv a archived", "has moved or removed"),
        ("write b 4 / write t 5 / move t a / rival rm a", "has moved or removed"),
        ("write b 4 / write new 5 / rival mv new archived", "has moved or removed"),
        ("write b 4 / write a 5 / rival ln -sf b a", "has moved or removed"),
        ("write b 4 / run cp b a / rival mv a archived", "has moved or removed"),
        ("move d empty / rival mv empty/a archived", "has moved or removed"),
        ("write b 4 / remove a / rival mkdir a", "a cannot be put back"),
        ("write b 4 / remove l / rival ln -s b l", "l cannot be put back"),
        ("write b 4 / write a 5 / rival cp a archived", ""),
        ("write b 4 / write a 5 / write new 6 / run rm -f a b new", ""),
    ]);
}

#[test]
fn what_was_read_before_the_job_changed_a_name_must_be_what_comes_back() {
    let (file, link) = ("has changed since the program read it", "has changed since the program followed it");
    check(&[
        ("show a / rival echo 2 > t; mv t a / show a / move a done", file),
        ("show a / rival echo 2 > a / remove a", file),
        ("show b / rival echo 2 >> b / add b 3", file),
        ("show a / rival rm a / write a 3", file),
        ("show a / chmod a / rival echo 2 > a", file),
        ("show d/a / rival rm d/a / move d e", file),
        ("show l / remove l / rival echo 2 > a", file),
        ("show l / rival ln -sf b l / remove l", link),
        ("run sed -i s/1/11/ a / show a / write a 3", file),
        ("run mv a old / write a 3", file),
    ]);
}

#[test]
fn but_it_may_have_been_copied_again_or_have_been_seen_to_grow() {
    check(&[
        ("show b / rival cp b t; mv t b / move b done", ""),
        ("show b / rival touch b / add b 2", ""),
        ("show b / add b 2 / show b / chmod a / show a / remove a", ""),
        ("run echo 2 > a / show a / run echo 3 > a / move a done", ""),
    ]);
}

#[test]
fn a_look_by_way_of_what_the_job_had_taken_away_is_not_shown_to_an_earlier_call() {
    check(&[
        ("show l / move a used / look l", ""),
        ("show l / remove a / look l", ""),
        ("show k/a / move d e / look k/a", ""),
        ("show d/../a / move d e / look d/../a", ""),
    ]);
}

#[test]
fn a_folder_that_a_second_run_needs_must_be_there() {
    check(&[
        ("write empty/t 1 / show empty/t / run rm -rf empty", "empty has been moved or removed"),
        ("write empty/t 1 / run rm -rf empty / mkdir empty", "empty has been moved or removed"),
        ("write empty/t 1 / remove empty/t / rival rmdir empty", "empty has been moved or removed"),
        ("write b 4 / remove d/a / rival rmdir d", "d is gone"),
        ("run mv empty new / write new/t 1", "empty has been moved or removed"),
        ("write empty/t 1 / run rm -f empty/*", ""),
        ("run mkdir new / write new/t 1 / run rm -rf new", ""),
    ]);
}

#[test]
fn what_a_child_has_given_a_new_name_is_not_set_aside_once_it_lacks_its_old_one() {
    check(&[
        ("run ln a d/new && rm a", "a has changed"),
        ("run cp -al d e && rm -r d", "a has changed"),
        ("run mv none a / run mv a new", "a has changed"),
        ("run mv -n b a / run mv a new", "a has changed"),
        ("run mv l new", "l has changed"),
        ("run ln a d/new / show d/new", ""),
    ]);
}

/// Some steps of the job's, of which some are its children's, and one command of another program's in most.
fn random_scene(dice: &mut fastrand::Rng) -> Scene {
    const NAMES: [&str; 9] = ["a", "b", "new", "d/a", "d/new", "e/a", "empty/a", "l", "k/a"];
    const FOLDERS: [&str; 4] = ["d", "e", "empty", "k"];
    const OWN: [&str; 14] = [
        "show X",
        "show X",
        "show X",
        "look X",
        "write X N",
        "write X N",
        "add X N",
        "chmod X",
        "move X Y",
        "remove X",
        "remove F",
        "move F G",
        "mkdir F",
        "link b X",
    ];
    const CHILDS: [&str; 7] =
        ["echo N > X", "cp X Y", "rm -f X", "mv X Y", "ln X Y && rm X", "rm -rf F", "sed -i s/$/N/ X"];
    const RIVALS: [&str; 9] = [
        "echo N > X",
        "echo N >> X",
        "echo N > t && mv t X",
        "rm X",
        "mv X taken",
        "cp X t && mv t X",
        "ln -sf b X",
        "mv F taken",
        "rm -r F",
    ];
    let step = |dice: &mut fastrand::Rng, doer: &str, patterns: &[&str]| {
        let mut step = dice.choice(patterns).unwrap().replace('N', &dice.u32(10..100).to_string());
        for (letter, names) in [('X', &NAMES[..]), ('Y', &NAMES), ('F', &FOLDERS), ('G', &FOLDERS)] {
            // The first names come most often, so that steps meet.
            step = step.replace(letter, names[dice.usize(..names.len()).min(dice.usize(..names.len()))]);
        }
        format!("{doer}{step}")
    };
    let has_children = dice.bool();
    let mut steps = Vec::from_iter((0..dice.usize(3..9)).map(|_| match has_children && dice.u8(..4) == 0 {
        true => step(dice, "run ", &CHILDS),
        // A call that has found a name taken is not shown that again once a child has removed it.
        false => step(dice, "", &OWN[..OWN.len() - 2 * usize::from(has_children)]),
    }));
    if dice.u8(..4) > 0 {
        let rival = step(dice, "rival ", &RIVALS);
        // A link or a folder that another program has taken or replaced is made again, as a lock's is. It has no bytes.
        let has_only_a_name = |it: &&String| {
            let words = Vec::from_iter(it.split(' '));
            ["link", "mkdir"].contains(&words[0])
                || words.contains(&"l")
                || words.iter().any(|it| FOLDERS.contains(it))
        };
        let names =
            Vec::from_iter(steps.iter().filter(has_only_a_name).filter_map(|it| it.split(' ').next_back()));
        if !rival.split(' ').any(|word| names.contains(&word)) {
            steps.insert(dice.usize(1..=steps.len()), rival);
        }
    }
    Scene(steps)
}

#[test]
fn random_scenes_end_as_natively_or_stop_with_no_file_changed() {
    let (mut sandbox, first) = (stage(), lockclock_tests::seed());
    for seed in (0..30).map(|it| first.wrapping_add(it)) {
        let scene = random_scene(&mut fastrand::Rng::with_seed(seed));
        if scene.rival().is_some_and(|it| scene.native(&sandbox.path("relapses"), it.0).is_none()) {
            continue;
        }
        println!("seed {seed}: {}", scene.0.join(" / "));
        let ending;
        (ending, sandbox) = scene.play(sandbox);
        println!("{ending:?}");
        let is_alone = scene.rival().is_none() && !scene.0.iter().any(|it| it.starts_with("run "));
        assert!(!is_alone || ending == Ending::AsNative);
    }
}
