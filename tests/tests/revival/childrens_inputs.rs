//! With `--rerun-children`, an input that has changed is not put down to a child.

use super::*;

fn play(options: &str, how: &str) -> Play {
    let sandbox = stage_of("tests/programs/tool_user.c");
    sandbox.shell("echo 1500 | tee model copy errors; mkdir inner").finish().success();
    Play::on(sandbox, &format!("{NEVER} --rerun-children {options}"), how)
}

fn finish(play: Play) -> lockclock_tests::Finished {
    play.go_back();
    play.open("end");
    play.job.finish()
}

#[test]
fn one_that_came_while_a_child_ran_is_not_read_again_once_it_is_edited() {
    let play = play("", "delivered");
    for (velocity, gate, next) in [("1500", "one", "at two"), ("3000", "two", "at the end")] {
        fs::write(play.sandbox.path("model"), velocity).unwrap();
        play.open(gate);
        await_words(&play.job, next);
    }
    play.assert_cannot_go_back("model has changed");
}

#[test]
fn one_that_a_child_makes_again_is() {
    assert_eq!(finish(play("", "remade")).success(), "1500\n");
}

#[test]
fn one_that_a_command_has_named_must_be_the_same() {
    let ways = ["popen", "system", "spawn", "fork"].map(|how| ("", how));
    for (options, how) in ways.into_iter().chain([("--ranks 1", "popen"), ("--ranks 1", "spawn")]) {
        let play = play(options, how);
        fs::write(play.sandbox.path("model"), "3000").unwrap();
        play.assert_cannot_go_back("model has changed");
    }
}

#[test]
fn a_commands_outputs_need_not_be() {
    let play = play("", "popen");
    play.sandbox.shell("echo more | tee -a copy errors").finish().success();
    assert_eq!(finish(play).success(), "1500\n");
}

fn play_commands(commands: &str) -> Play {
    let sandbox = stage_of("tests/programs/tool_user.c");
    fs::write(sandbox.path("commands"), commands).unwrap();
    let files = "echo 1500 | tee model copy; echo velocity=model > shot.par
        echo 'ls copy >/dev/null; . ./shot.par; grep -q 1500 $velocity' > find.sh";
    sandbox.shell(files).finish().success();
    Play::on(sandbox, &format!("{NEVER} --rerun-children"), "told")
}

fn edit(play: &Play, name: &str) {
    fs::write(play.sandbox.path(name), "3000").unwrap();
}

#[test]
fn so_must_one_that_a_child_has_read_by_a_pattern_a_script_or_a_long_command() {
    for command in ["grep -q 1500 mod*", "sh find.sh", &format!("{:5000}grep -q 1500 model", "")] {
        let play = play_commands(command);
        edit(&play, "model");
        play.assert_cannot_go_back("model has changed");
    }
}

#[test]
fn or_that_another_child_has_changed() {
    play_commands("sh find.sh\necho more >> model").assert_cannot_go_back("model has changed");
}

#[test]
fn but_not_one_that_it_has_only_passed_by() {
    for commands in ["sh find.sh", "grep -q 1500 mod* && ls cop* >&2"] {
        let play = play_commands(commands);
        edit(&play, "copy");
        assert_eq!(finish(play).success(), "1500\n");
    }
}
