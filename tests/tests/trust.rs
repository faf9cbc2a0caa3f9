//! Unknown code: when it makes a job strict, when it is refused, and what the doctor says of it.

use lockclock_tests::{Finished, Running, Sandbox, Signal, eventually, installed, repository, signal};
use std::fs;

const PYTHON: &str = "/usr/bin/python3";
const DOUBTS: &str = "tests/programs/trust/doubts.c";
const PLUGIN: &str = "tests/programs/trust/plugin.c";
const CALLER: &str = "tests/programs/trust/caller.c";
const SHARED: &[&str] = &["-shared", "-fPIC"];
const LINKED: &[&str] = &["-fopenmp", "-lplugin", "-Wl,-rpath,$ORIGIN"];
/// The two kinds of unknown code that the programs can call, each with its name for `--trust`.
const KINDS: [(&str, &str); 2] = [("library", "libplugin.so"), ("generated", "jit")];

/// A sandbox with two unknown copies of the plugin, one to be linked and one to be loaded.
fn with_plugins() -> Sandbox {
    let sandbox = Sandbox::new();
    for name in ["libplugin.so", "libloaded.so"] {
        fs::rename(sandbox.compile_plain(PLUGIN, SHARED), sandbox.path(name)).unwrap();
    }
    sandbox
}

fn with_caller() -> Sandbox {
    let sandbox = with_plugins();
    sandbox.compile_marked(CALLER, LINKED);
    sandbox
}

fn with_script(name: &str) -> Sandbox {
    let sandbox = with_plugins();
    fs::copy(repository().join("tests/programs/trust").join(name), sandbox.path(name)).unwrap();
    sandbox
}

#[track_caller]
fn assert_not_strict(job: Finished) {
    assert!(!job.stderr.contains("--trust"), "{}", job.stderr);
    assert_eq!(job.success(), "done\n");
}

/// The one line that gives both remedies for the code that `--trust` knows by this name.
#[track_caller]
fn line_about<'a>(job: &'a Finished, name: &str) -> &'a str {
    let lines: Vec<_> = job.stderr.lines().filter(|line| line.contains("--trust")).collect();
    let has_remedies =
        |line: &str| line.contains("`lockclock cc`") && line.contains(&format!("`--trust {name}`"));
    assert!(matches!(lines[..], [line] if has_remedies(line)), "{:?}: {}", job.status, job.stderr);
    lines[0]
}

#[track_caller]
fn assert_strict(job: Finished, name: &str) {
    assert!(line_about(&job, name).contains("the job is strict"));
    assert_eq!(job.success(), "done\n");
}

#[track_caller]
fn assert_refused(job: &Finished, name: &str) {
    assert!(line_about(job, name).contains("cannot run it"));
    assert_eq!((job.status.code(), &*job.stdout), (Some(70), ""));
}

#[test]
fn unknown_code_that_runs_beside_no_other_thread_makes_no_job_strict() {
    let sandbox = with_caller();
    for (kind, _) in KINDS {
        for scene in ["serial-phases", "exit-beside-a-thread", "in-a-child", "libc-loads"] {
            assert_not_strict(sandbox.run(&format!("run -- ./caller {kind} {scene}")));
        }
    }
}

#[test]
fn unknown_code_that_runs_beside_another_thread_makes_the_job_strict() {
    let sandbox = with_caller();
    for (kind, name) in KINDS {
        let scenes = ["beside-a-thread", "in-threads", "in-a-leader", "in-a-team", "in-a-handler"];
        for (scene, consistency) in
            scenes.into_iter().zip(["release", "release", "entry"].into_iter().cycle())
        {
            assert_strict(
                sandbox.run(&format!("run --consistency {consistency} -- ./caller {kind} {scene}")),
                name,
            );
        }
    }
}

#[test]
fn the_user_can_trust_code_by_an_option_or_a_variable() {
    let sandbox = with_caller();
    for (kind, name) in KINDS {
        let program = format!("-- ./caller {kind} in-threads");
        assert_not_strict(sandbox.run(&format!("run --trust other --trust {name} {program}")));
        assert_not_strict(sandbox.run(&format!("run --trust all {program}")));
        assert_not_strict(
            sandbox.shell(&format!("LOCKCLOCK_TRUST=other,{name} ./lockclock run {program}")).finish(),
        );
        assert_strict(sandbox.run(&format!("run --trust caller {program}")), name);
    }
}

#[test]
fn a_plain_program_is_strict_and_so_is_one_with_a_plain_object() {
    let sandbox = with_plugins();
    let run = |options| sandbox.run(&format!("run {options} -- ./caller library serial-phases"));
    sandbox.compile_plain(CALLER, LINKED);
    assert_strict(run(""), "caller");
    assert_not_strict(run("--trust ./caller"));
    assert_strict(sandbox.run("run -- ./caller library errors-to-output"), "caller");

    let object = sandbox.path("plugin.o");
    fs::rename(sandbox.compile_plain(PLUGIN, &["-c"]), &object).unwrap();
    sandbox.compile_marked(CALLER, &["-fopenmp", object.to_str().unwrap()]);
    assert_strict(run(""), "plugin.o");
    assert_not_strict(run("--trust plugin.o"));
}

#[test]
fn unknown_code_that_is_loaded_in_mid_run_passes_messages_in_order() {
    let sandbox = with_plugins();
    sandbox.compile_marked("tests/programs/trust/late_load.c", &[]);
    for options in ["", "--consistency entry --workers-per-node 2", "--on-failure restart"] {
        assert_strict(sandbox.run(&format!("run --nodes 4 {options} -- ./late_load")), "libloaded.so");
    }
    assert_not_strict(sandbox.run("run --nodes 4 --strict --trust all -- ./late_load"));
    assert_refused(
        &sandbox.run("run --on-failure continue --failure-timeout 60s -- ./late_load"),
        "libloaded.so",
    );
}

#[test]
fn a_pointer_to_a_trusted_copy_of_an_inline_function_makes_the_job_strict_only_if_that_has_atomics() {
    if !installed(&["c++"]) {
        return;
    }
    let (sandbox, source) = (Sandbox::new(), "tests/programs/trust/inline_copies.cpp");
    let trusted = sandbox.compile_plain(source, &[SHARED, &["-DTRUSTED"]].concat());
    fs::rename(trusted, sandbox.path("libtrusted.so")).unwrap();
    let run = |flags: &[&str]| {
        let marked = sandbox.compile_marked(source, &[SHARED, flags].concat());
        fs::rename(marked, sandbox.path("libmarked.so")).unwrap();
        sandbox.compile_marked(source, &["-ltrusted", "-lmarked", "-Wl,-rpath,$ORIGIN"]);
        sandbox.run("run --trust libtrusted.so -- ./inline_copies")
    };
    assert_not_strict(run(&["-DREAD=read_flag"]));
    assert_strict(run(&["-DREAD=opaque(read_flag)"]), "_Z9read_flagRSt6atomicIiE");
    assert_strict(run(&["-DREAD=in_data", "-DIN_DATA=relay"]), "_Z5relayRSt6atomicIiE");

    let offering = sandbox.compile_plain(source, &[SHARED, &["-DTRUSTED", "-DOFFERS"]].concat());
    fs::rename(offering, sandbox.path("libtrusted.so")).unwrap();
    assert_strict(run(&["-DREAD=read_flag"]), "_Z6thricei");
    for name in ["_Z6thricei", "inlines-of-libtrusted.so"] {
        assert_not_strict(sandbox.run(&format!("run --trust libtrusted.so,{name} -- ./inline_copies")));
    }
}

#[test]
fn trusted_generated_code_loses_no_atomic_addition() {
    let sandbox = Sandbox::new();
    sandbox.compile_marked("tests/programs/trust/generated_count.c", &[]);
    for (mode, status, stdout) in [("stop", 0, "30\n"), ("continue", 70, "")] {
        let job = sandbox
            .run(&format!("run --trust jit --on-failure {mode} --failure-timeout 1h -- ./generated_count"));
        assert_eq!((job.status.code(), &*job.stdout), (Some(status), stdout), "{job:?}");
        assert!(job.stderr.contains("generated code has an atomic instruction"), "{job:?}");
    }
}

#[test]
fn nor_one_that_is_added_to_a_page_that_has_run_and_variables_there_make_the_job_strict() {
    let sandbox = Sandbox::new();
    sandbox.compile_marked("tests/programs/trust/generated_later.c", &[]);
    for way in ["store", "read", "data"] {
        let job = sandbox.run(&format!(
            "run --trust jit --on-failure stop --failure-timeout 1h -- ./generated_later {way}"
        ));
        let reason = if way == "data" { "shares a page with variables" } else { "has an atomic instruction" };
        assert!(job.stderr.contains(&format!("generated code {reason}")), "{way}: {job:?}");
        assert_eq!(job.success(), "30\n", "{way}");
    }
}

#[test]
fn trusted_generated_code_is_searched_past_data_and_is_not_strict_without_atomics() {
    let sandbox = Sandbox::new();
    sandbox.compile_marked(DOUBTS, &[]);
    assert_not_strict(sandbox.run("run --trust jit -- ./doubts generate_plain"));
    for way in ["generate_lock_after_data", "generate_later_exchange"] {
        let job = sandbox.run(&format!("run --trust jit -- ./doubts {way}"));
        assert!(job.stderr.contains("generated code has an atomic instruction"), "{way}: {job:?}");
        assert_eq!(job.success(), "done\n");
    }
}

#[test]
fn data_among_code_makes_the_job_strict_only_if_it_may_hide_an_atomic() {
    let sandbox = Sandbox::new();
    sandbox.compile_plain(DOUBTS, &["-DTABLE=\"6, 6, 6, 6\""]);
    assert_not_strict(sandbox.run("run --trust doubts -- ./doubts idle"));
    sandbox.compile_plain(DOUBTS, &["-DTABLE=\"6, 0xf0, 0xff, 0x07, 0xc3\""]);
    let job = sandbox.run("run --trust doubts -- ./doubts idle");
    assert!(
        job.stderr.contains("the job is strict") && job.stderr.contains("`--trust data-of-doubts`"),
        "{job:?}"
    );
    assert_eq!(job.success(), "done\n");
    assert_not_strict(sandbox.run("run --trust doubts,data-of-doubts -- ./doubts idle"));
}

#[test]
fn a_program_that_writes_over_its_own_code_is_stopped_before_its_first_thread() {
    let sandbox = Sandbox::new();
    sandbox.compile_marked(DOUBTS, &[]);
    let job = sandbox.run("run -- ./doubts rewrite");
    assert!(job.stderr.contains("doubts writable") && job.stderr.contains("`--trust jit`"), "{job:?}");
    assert_eq!((job.status.code(), &*job.stdout), (Some(70), ""));
    assert_not_strict(sandbox.run("run --trust jit -- ./doubts rewrite"));
}

#[test]
fn a_file_may_be_mapped_to_write_code_and_to_run_it_only_in_turn() {
    let sandbox = Sandbox::new();
    sandbox.compile_marked(DOUBTS, &[]);
    assert_not_strict(sandbox.run("run -- ./doubts map_in_turn"));
    for way in ["map_writable_first", "map_executable_first"] {
        let job = sandbox.run(&format!("run -- ./doubts {way}"));
        assert!(job.stderr.contains("the executable mapping would not show the stores"), "{way}: {job:?}");
        assert_eq!((job.status.code(), &*job.stdout), (Some(70), ""));
    }
}

#[test]
fn a_rank_is_refused_an_unknown_library_that_a_plugin_needs_if_that_could_find_a_region() {
    let sandbox = Sandbox::new();
    sandbox.compile_marked(DOUBTS, &["-DRANK", "-llockclock"]);
    let run = |body: &str| {
        let script = format!(
            "echo 'int lockclock_rank(void), it; __attribute__((constructor)) void begin(void) {{ {body}; }}' |
                 cc -shared -fPIC -xc - -o libneeded.so
             echo 'int unused;' | ./lockclock cc -shared -fPIC -xc - -o libplugin.so -Wl,--no-as-needed,-rpath,$PWD -L. -lneeded"
        );
        sandbox.shell(&script).finish().success();
        sandbox.run("run --ranks 2 -- ./doubts load")
    };
    assert_eq!(run("it = 1").success(), "done\n".repeat(2));
    let job = run("it = lockclock_rank()");
    assert!(job.stderr.contains("libneeded.so is neither marked nor trusted"), "{job:?}");
    assert_eq!((job.status.code(), &*job.stdout), (Some(70), ""));
}

/// Three ranks add to a count in this way.
fn count_unseen(sandbox: &Sandbox, options: &str, way: &str) -> Finished {
    sandbox.run(&format!("run --ranks 3 --failure-timeout 1h {options} -- ./unseen_rank {way}"))
}

const MODES: [&str; 3] = ["--on-failure stop", "--on-failure continue", "--on-failure restart"];
const UNSEEN: &str = "tests/programs/trust/unseen_rank.c";

#[test]
fn a_rank_is_refused_code_that_it_has_mapped_past_libcs_usual_functions() {
    let sandbox = Sandbox::new();
    sandbox.compile_marked(UNSEEN, &["-llockclock"]);
    for options in MODES {
        for way in ["raw-mmap", "raw-mprotect", "syscall", "pkey_mprotect"] {
            assert_refused(&count_unseen(&sandbox, options, way), "jit");
        }
        assert_eq!(count_unseen(&sandbox, options, "raw-others").success(), "3\n", "{options}");
    }
}

/// Builds a marked plugin that needs these libraries, whose constructors run from the last to the first. Each is marked or not, and does that.
fn with_needed(needed: &[(bool, &str)]) -> Sandbox {
    let (sandbox, source) = (Sandbox::new(), "tests/programs/trust/constructor.c");
    sandbox.compile_marked(UNSEEN, &["-llockclock"]);
    let mut libraries = Vec::new();
    for (index, (is_marked, deed)) in needed.iter().enumerate() {
        let deed = format!("-DDEED={deed}");
        let flags = [SHARED, &[&deed]].concat();
        let compile = if *is_marked { Sandbox::compile_marked } else { Sandbox::compile_plain };
        fs::rename(compile(&sandbox, source, &flags), sandbox.path(&format!("libneeded{index}.so"))).unwrap();
        libraries.push(format!("-lneeded{index}"));
    }
    let mut flags = [SHARED, &["-DDEED=idle", "-Wl,--no-as-needed,-rpath,$ORIGIN"]].concat();
    flags.extend(libraries.iter().map(String::as_str));
    fs::rename(sandbox.compile_marked(source, &flags), sandbox.path("libplugin.so")).unwrap();
    sandbox
}

#[test]
fn an_unknown_constructor_that_uses_a_region_is_refused_however_it_has_found_that() {
    for needed in [&[(false, "add")][..], &[(false, "copy")], &[(false, "add"), (true, "add")]] {
        let sandbox = with_needed(needed);
        for options in MODES {
            assert_refused(&count_unseen(&sandbox, options, "load"), "libneeded0.so");
        }
        assert_refused(&count_unseen(&sandbox, MODES[0], "load-beside-a-thread"), "libneeded0.so");
    }
    assert_refused(
        &count_unseen(&with_needed(&[(false, "store_in_thread")]), MODES[0], "load"),
        "libneeded0.so",
    );
}

#[test]
fn one_that_uses_none_runs_and_so_does_a_known_one_that_does() {
    let sandbox = with_needed(&[(true, "add"), (false, "idle")]);
    for options in MODES {
        assert_eq!(count_unseen(&sandbox, options, "load").success(), "3\n", "{options}");
    }
    assert_eq!(count_unseen(&sandbox, MODES[0], "load-beside-a-thread").success(), "3\n");
    let job = count_unseen(&with_needed(&[(false, "add")]), "--trust libneeded0.so", "load");
    assert_eq!(job.success(), "3\n");
}

#[test]
fn a_marked_constructor_may_wait_for_a_thread_that_uses_a_region() {
    assert_eq!(count_unseen(&with_needed(&[(true, "store_in_thread")]), MODES[0], "load").success(), "3\n");
}

/// Runs a scene that waits at a gate, and has it go back to a checkpoint that was taken there.
fn run_with_a_restart(options: &str, arguments: &str) -> Finished {
    let sandbox = with_caller();
    let restart = "--on-failure restart --failure-timeout 20s --checkpoint-every 100ms";
    let job = sandbox
        .start(&format!("run --name {} {restart} {options} -- ./caller {arguments}", sandbox.job_name()));
    let await_words =
        |job: &Running, words| job.eventually(words, || job.stderr().contains(words).then_some(()));
    let with_checkpoints = |least: u64| {
        let has_them = |status: &serde_json::Value| status["restart"]["checkpoints"].as_u64() >= Some(least);
        eventually("checkpoints", || {
            sandbox.status().filter(has_them).filter(|it| it["nodes"][1]["pid"].is_u64())
        })
    };
    await_words(&job, "at the gate");
    let status = with_checkpoints(with_checkpoints(0)["restart"]["checkpoints"].as_u64().unwrap() + 2);
    signal(status["nodes"][1]["pid"].as_u64().unwrap() as u32, Signal::KILL);
    await_words(&job, "restart 1:");
    fs::write(sandbox.path("gate"), "").unwrap();
    job.finish()
}

#[test]
fn unknown_code_is_still_found_after_going_back() {
    for (kind, name) in KINDS {
        assert_strict(run_with_a_restart("", &format!("{kind} late-beside-a-thread")), name);
    }
    assert_not_strict(run_with_a_restart("", "library late-alone"));
}

#[test]
fn a_job_is_resumed_only_with_the_trust_that_it_had() {
    let sandbox = with_caller();
    let start = |options| {
        let restart = "--on-failure restart --failure-timeout 60s --data saved";
        sandbox.start(&format!("run {restart} {options} -- ./caller library late-beside-a-thread"))
    };
    let job = start("--trust plugin");
    job.eventually("the gate", || job.stderr().contains("at the gate").then_some(()));
    signal(job.pid(), Signal::TERM);
    assert_eq!(job.finish().status.code(), Some(143));
    fs::write(sandbox.path("gate"), "").unwrap();
    assert!(start("--resume").finish().failure().contains("other --trust"));
    assert_not_strict(start("--resume --trust plugin").finish());
}

#[test]
fn ranks_refuse_unknown_code_when_it_is_about_to_run() {
    let (sandbox, source) = (with_plugins(), "tests/programs/trust/calling_rank.c");
    let flags = [LINKED, &["-llockclock", "-rdynamic"]].concat();
    let needed = sandbox.compile_plain(PLUGIN, &[SHARED, &["-Dtwice=loaded_twice"]].concat());
    fs::rename(needed, sandbox.path("libloaded.so")).unwrap();
    let needs = [SHARED, &["-lloaded", "-Wl,-rpath,$ORIGIN"]].concat();
    let registering = sandbox.compile_marked("tests/programs/trust/registering.c", &needs);
    fs::rename(registering, sandbox.path("libregistering.so")).unwrap();
    let run = |options: &str, kind| sandbox.run(&format!("run --ranks 3 {options} -- ./calling_rank {kind}"));
    sandbox.compile_marked(source, &flags);
    for options in ["", "--on-failure continue --failure-timeout 60s", "--on-failure restart"] {
        assert_not_strict(run(options, "nothing"));
        for (kind, name) in KINDS.into_iter().chain([("loaded", "libloaded.so"), ("needed", "libloaded.so")])
        {
            assert_refused(&run(options, kind), name);
            assert_not_strict(run(&format!("{options} --trust {name},plugin"), kind));
        }
    }
    sandbox.compile_plain(source, &flags);
    assert_refused(&run("--data saved", "nothing"), "calling_rank");
    assert_not_strict(run("--data saved --trust calling_rank", "nothing"));
    assert!(run("--strict", "nothing").failure().contains("--strict cannot go with --ranks"));
}

#[test]
fn a_thread_of_pythons_counts_once_it_has_left_trusted_code() {
    if installed(&[PYTHON]) {
        let sandbox = with_script("background.py");
        fs::rename(sandbox.compile_marked(PLUGIN, SHARED), sandbox.path("libmarked.so")).unwrap();
        let run = |kind| sandbox.run(&format!("run -- {PYTHON} background.py {kind}"));
        assert_not_strict(run("idle"));
        assert_strict(run("marked"), "libloaded.so");
        assert_strict(run("unknown"), "libloaded.so");
    }
}

#[test]
fn pythons_ranks_may_use_its_own_libraries_but_no_unknown_one() {
    if installed(&[PYTHON]) {
        let sandbox = with_script("rank.py");
        assert_not_strict(sandbox.run(&format!("run --ranks 2 -- {PYTHON} rank.py")));
        assert_refused(
            &sandbox.run(&format!("run --ranks 2 -- {PYTHON} rank.py ./libloaded.so")),
            "libloaded.so",
        );
    }
}

#[test]
fn the_rust_crate_marks_no_threads_program() {
    let sandbox = Sandbox::new();
    sandbox.install("examples/threads_in_rust");
    assert_strict(sandbox.run("run -- ./threads_in_rust"), "rust-code");
    assert_not_strict(sandbox.run("run --trust rust-code -- ./threads_in_rust"));
    assert!(sandbox.run("doctor ./threads_in_rust").success().contains("its Rust code is unknown"));
}

#[test]
fn the_doctor_says_what_each_file_is_and_what_follows() {
    let sandbox = with_caller();
    let examine = |arguments: &str| sandbox.run(&format!("doctor {arguments}")).success();
    let has = |report: &str, class, name| {
        report.lines().any(|it| it.trim().starts_with(class) && it.contains(name))
    };
    let report = examine("./caller");
    assert!(has(&report, "marked", "caller") && has(&report, "trusted", "libc.so"), "{report}");
    assert!(
        has(&report, "unknown", "--trust libplugin.so") && report.contains("turns strict if"),
        "{report}"
    );
    let report = examine("--trust plugin ./caller");
    assert!(has(&report, "trusted", "libplugin.so") && !report.contains("strict"), "{report}");

    sandbox.compile_plain(CALLER, LINKED);
    let report = examine("./caller");
    assert!(has(&report, "unknown", "--trust caller") && report.contains("will be strict"), "{report}");
    sandbox.install("examples/histogram");
    assert!(has(&examine("./histogram"), "marked", "histogram"));
    fs::remove_file(sandbox.path("libplugin.so")).unwrap();
    assert!(sandbox.run("doctor ./caller").failure().contains("libplugin.so"));
}
