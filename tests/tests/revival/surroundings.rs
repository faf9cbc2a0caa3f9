//! A worker that has gone back finds what it had around it, whichever machine it lands on.

use super::*;

const PROGRAM: &str = "tests/programs/brought_back.c";

/// Three machines, each of which has its own command in a shell of its own.
struct Machines {
    commands: Vec<Running>,
    sandbox: Sandbox,
}

impl Machines {
    /// Returns when the first machine's worker is at its gate. `first_input` is what comes before that machine's command.
    fn start(options: &str, scene: &str, first_input: &str) -> Self {
        let sandbox = stage_of(PROGRAM);
        sandbox.write_key("key", format!("the key of {}", sandbox.job_name()));
        sandbox.shell("mkdir marks").finish().success();
        let port = std::net::TcpListener::bind("127.0.98.1:0").unwrap().local_addr().unwrap().port();
        let run = format!(
            "./lockclock run --hosts 127.0.98.1,127.0.98.2,127.0.98.3 --port {port} --key-file key --name {} --workers-per-node 1 \
             --on-failure restart {options}",
            sandbox.job_name()
        );
        // A limit beyond 128 MB moves the libraries.
        let shells = [(0, "077", 200_000), (1, "027", 8000), (2, "022", 8000)];
        let commands = Vec::from_iter(shells.map(|(index, mask, stack)| {
            let input = if index == 0 { first_input } else { "" };
            let shell = format!("export MACHINE={index}; umask {mask}; ulimit -Ss {stack}");
            sandbox.shell(&format!("{shell}; exec {run} --host-index {index} -- ./relapses {scene} {input}"))
        }));
        await_words(&commands[0], "at one");
        Self { commands, sandbox }
    }

    /// Gives the other two.
    fn lose_the_first(mut self) -> (Vec<Running>, Sandbox) {
        drop(self.commands.remove(0));
        let is_told = || self.commands.iter().any(|it| it.stderr().contains("was lost")).then_some(());
        self.commands[0].eventually("the loss", is_told);
        (self.commands, self.sandbox)
    }

    /// What the workers have found, once the job has ended without its first machine.
    fn marks(self) -> String {
        let (others, sandbox) = self.lose_the_first();
        fs::write(sandbox.path("one"), "").unwrap();
        others.into_iter().for_each(|command| drop(command.finish().success()));
        sandbox.shell("ls marks").finish().success()
    }
}

#[test]
fn main_goes_back_to_the_start_with_its_variables_mask_and_limits() {
    assert_eq!(Machines::start(NEVER, "threads_mark", "").marks(), "0-077-200000\n");
}

#[test]
fn so_does_each_rank_with_its_own() {
    let machines = Machines::start(&format!("{NEVER} --ranks 3"), "mark", "");
    machines.commands.iter().for_each(|command| await_words(command, "at one"));
    assert_eq!(machines.marks(), "0-077-200000\n1-027-8000\n2-022-8000\n");
}

#[test]
fn a_checkpoint_comes_back_on_a_machine_that_has_another_limit_on_the_stack() {
    let machines = Machines::start(OFTEN, "threads_mark", "");
    await_checkpoint(&machines.sandbox);
    assert_eq!(machines.marks(), "0-077-200000\n");
}

#[test]
fn a_reader_of_dev_stdin_is_told_that_its_input_is_lost() {
    let (others, _sandbox) =
        Machines::start(OFTEN, "named_input", "< <(echo 1; exec tail -s 0.1 --pid $$ -f /dev/null)")
            .lose_the_first();
    let said = String::from_iter(others.into_iter().map(|command| command.finish().failure()));
    assert!(said.contains("standard input was lost"), "{said}");
}

#[test]
fn the_kernel_is_told_again_what_it_kept_for_the_process_and_each_thread() {
    for (options, scene) in [(OFTEN, "threads"), (RANK, "rank")] {
        let play = Play::on(stage_of("tests/programs/kernel_state.c"), options, scene);
        await_checkpoint(&play.sandbox);
        play.kill_a_node();
        await_words(&play.job, "back to checkpoint");
        fs::write(play.sandbox.path("one"), "").unwrap();
        assert_eq!(play.job.finish().success(), "done\n", "{scene}");
    }
}
