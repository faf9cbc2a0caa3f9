//! A job that has ended with 0 is run anew by `--resume=if-any` if anything has changed, and otherwise not.

use lockclock_tests::{Finished, Sandbox};

struct Summer(Sandbox, &'static str);

impl Summer {
    /// One whose first run has summed to 4.
    fn finished(child: &'static str) -> Self {
        let this = Self(Sandbox::new(), child);
        this.0.compile("tests/programs/summer.c", &[]);
        this.shell("mkdir shots; echo 1 | tee parameters model original shots/a > input; touch variables; echo 0 > given");
        this.assert_runs(4);
        this
    }

    #[track_caller]
    fn shell(&self, script: &str) -> String {
        self.0.shell(script).finish().success()
    }

    fn run(&self, option: &str) -> Finished {
        let options = format!("--on-failure restart --failure-timeout 30s --data data {option}");
        let command = format!("./lockclock run {options} -- ./summer parameters {}", self.1);
        self.0.shell(&format!("exec env $(cat variables) {command} 3< given < input >> output")).finish()
    }

    #[track_caller]
    fn assert_runs(&self, sum: u32) {
        let finished = self.run("--resume=if-any");
        assert!(finished.stderr.contains("computing"), "{finished:?}");
        finished.success();
        assert_eq!(self.shell("cat result; tail -n 1 output"), format!("{sum}\nthe sum is {sum}\n"));
    }

    #[track_caller]
    fn assert_rests(&self, option: &str) {
        let (before, finished) = (self.shell("cat output"), self.run(option));
        assert!(
            finished.stderr.contains("had already ended with 0") && !finished.stderr.contains("computing"),
            "{finished:?}"
        );
        finished.success();
        assert_eq!(self.shell("cat output"), before);
    }

    /// Each change comes with the words that name it, and the sum after it.
    fn assert_notices(&self, changes: &[(&str, &str, u32)]) {
        for &(change, words, sum) in changes {
            self.shell(change);
            let state = || self.shell("find data -type f | sort | xargs md5sum");
            let (before, said) = (state(), self.run("--resume").failure());
            assert!(said.contains(words) && state() == before, "after {change}: {said}");
            self.assert_runs(sum);
            self.assert_rests("--resume=if-any");
        }
    }
}

#[test]
fn a_finished_job_runs_anew_once_an_input_has_changed() {
    let job = Summer::finished("");
    job.shell("touch parameters model; echo UNUSED_NAME=1 > variables");
    job.assert_rests("--resume");
    job.assert_notices(&[
        ("echo 2 > parameters", "parameters has changed", 5),
        ("echo 2 > model", "model has changed", 6),
        ("echo 7 >> model", "model has changed", 6),
        ("echo 1 > extra", "extra has changed", 7),
        ("echo 1 > shots/b", "shots has changed", 8),
        ("echo 2 > input", "another standard input", 9),
        ("echo ADDEND_1=1 > variables", "ADDEND_1 has changed", 10),
        ("echo 1 > given", "descriptor 3 has changed", 11),
        ("mv extra one; ln -s one extra; echo 2 > one; echo 3 > two", "extra has changed", 12),
        ("ln -sf two extra", "extra has changed", 13),
    ]);
    assert_eq!(job.shell("wc -l < output"), "11\n");
}

#[test]
fn or_an_output() {
    let job = Summer::finished("");
    job.shell("echo a later step >> output");
    job.assert_rests("--resume=if-any");
    job.assert_notices(&[
        ("rm result", "result has changed", 4),
        ("echo 5 > result", "result has changed", 4),
        (": > output", "output has lost its output", 4),
        ("mv output old", "output has lost its output", 4),
    ]);
}

#[test]
fn or_if_nobody_has_seen_what_its_children_have_read() {
    let job = Summer::finished("'cp original model'");
    job.assert_rests("--resume");
    job.shell("echo 2 > original");
    job.assert_runs(5);
}

#[test]
fn or_if_python_may_have_read_a_variable_that_has_changed() {
    if !lockclock_tests::installed(&["/usr/bin/python3"]) {
        return;
    }
    let sandbox = Sandbox::new();
    let run = |value: u32| {
        let options = "--on-failure restart --failure-timeout 30s --data data --resume=if-any";
        let script = "import os; print(os.environ['depth'.upper()])";
        sandbox
            .shell(&format!("DEPTH={value} ./lockclock run {options} -- /usr/bin/python3 -c \"{script}\""))
            .finish()
            .success()
    };
    assert_eq!([1, 1, 2].map(run), ["1\n", "", "2\n"]);
}
