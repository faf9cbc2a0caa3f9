//! Programs with shared libraries, on four nodes, each compared with a native run.

use lockclock_tests::{Running, Sandbox, has_libraries, installed};
use std::fs;
use std::process::Command;

/// Builds the two libraries with these flags, and a program with its own.
fn compare(program: &str, library_flags: &[&str], program_flags: &[&str]) {
    if !installed(&["c++"]) {
        return;
    }
    let sandbox = Sandbox::new();
    for (source, name, needs) in [("base.c", "libbase.so", "-lc"), ("tally.cpp", "libtally.so", "-lbase")] {
        let flags = [&["-shared", "-fPIC", "-Wl,-rpath,$ORIGIN", needs], library_flags].concat();
        let built = sandbox.compile(&format!("tests/programs/libraries/{source}"), &flags);
        fs::rename(built, sandbox.path(name)).unwrap();
    }
    let path = sandbox.compile(&format!("tests/programs/libraries/{program}"), program_flags);
    // The command adds its own folder to the loader's, so it must not lie beside the libraries.
    let folder = Sandbox::new();
    let output = |command: &mut Command| {
        sandbox.shell("mkdir -p brief").finish().success();
        Running::start(command).finish().success()
    };
    let mut job = folder.lockclock("run --nodes 4 --count-main --");
    job.arg(&path).current_dir(sandbox.path(""));
    assert_eq!(output(&mut job), output(&mut sandbox.command(&path)));
}

#[test]
fn the_globals_of_linked_libraries_are_shared() {
    compare("linked.c", &[], &["-ltally", "-lbase", "-Wl,-rpath,$ORIGIN"]);
}

#[test]
fn a_loaded_library_reaches_threads_that_cannot_see_its_file() {
    compare("loaded.c", &[], &["-ldl", "-Wl,-rpath,$ORIGIN/brief"]);
}

#[test]
fn so_does_one_from_an_older_linker() {
    let flags = ["-Wl,-z,norelro,-z,max-page-size=0x200000,-z,noseparate-code,--hash-style=sysv"];
    compare("loaded.c", &flags, &["-ldl", "-Wl,-rpath,$ORIGIN/brief"]);
}

#[test]
fn a_linked_library_needs_no_relro() {
    for sealing in ["-Wl,-z,norelro", "-Wl,-z,norelro,-z,now"] {
        compare("linked.c", &[sealing], &["-ltally", "-lbase", "-Wl,-rpath,$ORIGIN"]);
    }
}

#[test]
fn loading_a_changed_library_again_stops_the_job() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/libraries/base.c", &["-shared", "-fPIC"]);
    sandbox.compile("tests/programs/libraries/reloaded.c", &["-ldl"]);
    let complaint = sandbox.run("run -- ./reloaded").failure();
    assert!(complaint.contains("loaded twice") && complaint.contains("after it had changed"), "{complaint}");
}

#[test]
fn a_library_that_is_closed_and_loaded_again_begins_anew() {
    let sandbox = Sandbox::new();
    let library = sandbox.compile("tests/programs/libraries/renewed.c", &["-shared", "-fPIC", "-DLIBRARY"]);
    fs::rename(library, sandbox.path("librenewed.so")).unwrap();
    sandbox.compile("tests/programs/libraries/renewed.c", &["-ldl"]);
    let others = "ln -s librenewed.so liblink.so && echo 'int add;' > other.c \
        && $CC -shared -fPIC other.c -o libnamesake.so \
        && $CC -shared -fPIC other.c -o libplugin.so -L. -Wl,--no-as-needed,-rpath,$PWD -lrenewed";
    sandbox.shell(others).finish().success();
    let going_on = (!lockclock_tests::builds_are_plain()).then_some(("--on-failure continue", ""));
    for (options, story) in
        [("", ""), ("", "kept"), ("", "closed"), ("", "helper")].into_iter().chain(going_on)
    {
        let native = sandbox.shell(&format!("./renewed {story}")).finish().success();
        assert_eq!(sandbox.run(&format!("run {options} -- ./renewed {story}")).success(), native);
    }
}

#[test]
fn a_library_with_thread_local_data_begins_anew_before_there_are_threads() {
    let sandbox = Sandbox::new();
    let source = "tests/programs/libraries/counted.c";
    for model in ["-ftls-model=global-dynamic", "-ftls-model=initial-exec", "-mtls-dialect=gnu2"] {
        let library = sandbox.compile(source, &["-shared", "-fPIC", "-DLIBRARY", model]);
        fs::rename(library, sandbox.path("libcounted.so")).unwrap();
        sandbox.compile(source, &["-ldl"]);
        let native = sandbox.shell("./counted").finish().success();
        assert_eq!(sandbox.run("run -- ./counted").success(), native, "{model}");
    }
}

#[test]
fn a_fortran_plugin_of_a_c_program_can_be_loaded_again() {
    if installed(&["gfortran"]) {
        let sandbox = Sandbox::new();
        let library = sandbox.compile("tests/programs/libraries/old_solver.f90", &["-shared", "-fPIC"]);
        fs::rename(library, sandbox.path("librenewed.so")).unwrap();
        sandbox.compile("tests/programs/libraries/renewed.c", &["-ldl"]);
        assert_eq!(sandbox.run("run -- ./renewed fortran").success(), "closed\nclosed\n");
    }
}

/// `own_data`, and the library that it loads.
fn with_own_data() -> Sandbox {
    let sandbox = Sandbox::new();
    let library = sandbox.compile("tests/programs/libraries/own_data.c", &["-fopenmp", "-shared", "-fPIC"]);
    fs::rename(library, sandbox.path("libown_data.so")).unwrap();
    sandbox.compile("tests/programs/libraries/own_data.c", &["-fopenmp", "-ldl"]);
    sandbox
}

#[test]
fn a_loaded_librarys_thread_local_data_is_each_threads_own_and_stops_the_job_if_another_uses_it() {
    let sandbox = with_own_data();
    assert_eq!(sandbox.run("run -- ./own_data").success(), "10\n");
    let complaint = sandbox.run("run -- ./own_data copy").failure();
    assert!(complaint.contains("thread-local data"), "{complaint}");
}

#[test]
fn a_thread_that_jumps_into_a_library_that_it_has_not_loaded_can_be_profiled() {
    let sandbox = with_own_data();
    assert_eq!(sandbox.run("run --profile -- ./own_data").success(), "10\n");
}

#[test]
fn the_build_of_openblas_for_openmp_runs_in_its_caller() {
    const FOLDER: &str = "/usr/lib/x86_64-linux-gnu/openblas-openmp";
    let libraries = ["libopenblas.so.0", "libblas.so.3"].map(|name| format!("{FOLDER}/{name}"));
    for library in libraries.into_iter().filter(|library| installed(&[library])) {
        let sandbox = Sandbox::new();
        sandbox.compile(
            "tests/programs/libraries/product.c",
            &["-fopenmp", &library, &format!("-Wl,-rpath,{FOLDER}")],
        );
        let job = sandbox.shell("OMP_NUM_THREADS=3 ./lockclock run -- ./product");
        assert_eq!(job.finish().success(), "RIGHT product\n");
    }
}

#[test]
fn openblas_is_known_under_the_name_of_any_blas() {
    const LIBRARY: &str = "/usr/lib/x86_64-linux-gnu/openblas-openmp/libopenblas.so.0";
    if installed(&[LIBRARY]) && has_libraries(&["blas"]) {
        let sandbox = Sandbox::new();
        sandbox.compile("tests/programs/libraries/own_products.c", &["-fopenmp", "-lblas"]);
        sandbox.shell(&format!("mkdir lib; ln -s {LIBRARY} lib/libblas.so.3")).finish().success();
        for _ in 0..5 {
            let job = sandbox.shell("LD_LIBRARY_PATH=$PWD/lib OMP_NUM_THREADS=6 ./lockclock run --workers-per-node 2 -- ./own_products");
            assert_eq!(job.finish().success(), "RIGHT 0 of 120 products are wrong\n");
        }
    }
}

#[test]
fn an_archive_of_that_name_is_trusted_only_if_it_is_no_other_makers() {
    for (maker, symbol, verdict) in [
        ("blas", "dgemm_", "trusted"),
        ("blas", "dot", "unknown"),
        ("openblas-openmp", "dgemm_", "unknown"),
        ("blis-serial", "dgemm_", "unknown"),
    ] {
        let script = format!(
            "mkdir {maker}; echo 'int {symbol}(void) {{ return 0; }}' | cc -c -xc - -o dot.o; ar rc {maker}/libblas.a dot.o
            ln -s {maker}/libblas.a; echo 'int {symbol}(void); int main(void) {{ return {symbol}(); }}' > user.c
            ./lockclock cc user.c libblas.a; ./lockclock doctor ./a.out"
        );
        let said = Sandbox::new().shell(&script).finish().success();
        assert!(
            said.lines().any(|line| line.trim().starts_with(verdict) && line.contains("a.out")),
            "{said}"
        );
    }
}

#[test]
fn installed_libraries_share_their_globals_but_openblas_may_not_start_threads() {
    if !has_libraries(&["fftw3", "gsl", "openblas"]) {
        return;
    }
    let sandbox = Sandbox::new();
    let flags = ["-lfftw3_threads", "-lfftw3", "-lgsl", "-lopenblas"];
    let path = sandbox.compile("tests/programs/libraries/installed.c", &flags);
    let native = Running::start(&mut sandbox.command(path)).finish().success();
    assert_eq!(sandbox.run("run --nodes 4 -- ./installed").success(), native);
    let complaint = sandbox.run("run --nodes 4 -- ./installed 2").failure();
    assert!(complaint.contains("do not call openblas_set_num_threads"), "{complaint}");
}

#[test]
fn the_threads_of_tbb_stop_the_job() {
    if installed(&["c++"]) && has_libraries(&["tbb"]) {
        let sandbox = Sandbox::new();
        sandbox.compile("tests/programs/libraries/stealing.cpp", &["-ltbb"]);
        let complaint = sandbox.run("run -- ./stealing").failure();
        assert!(complaint.contains("had TBB start threads"), "{complaint}");
    }
}

/// Asserts that a job prints what its program does natively.
fn compare_in(sandbox: &Sandbox, program: &str) {
    let output = |launcher| sandbox.shell(&format!("{launcher} {program}")).finish().success();
    assert_eq!(output("./lockclock run --nodes 4 --count-main --"), output(""));
}

fn compare_extension(name: &str, manner: &str) {
    if installed(&["c++"]) {
        let sandbox = Sandbox::new();
        let built = sandbox.compile("tests/programs/libraries/extension.cpp", &["-shared", "-fPIC"]);
        fs::rename(built, sandbox.path(name)).unwrap();
        sandbox.compile("tests/programs/libraries/extended.c", &["-ldl"]);
        compare_in(&sandbox, &format!("./extended ./{name} {manner}"));
    }
}

#[test]
fn a_plugin_may_bring_the_first_cpp_into_a_program() {
    compare_extension("extension.so", "");
}

#[test]
fn a_plugin_that_looks_among_its_own_libraries_first_still_has_the_jobs_locks_and_heap() {
    compare_extension("extension.so", "deep");
}

#[test]
fn a_library_whose_name_only_begins_like_a_runtimes_is_shared() {
    compare_extension("libatomic-data.so", "");
    compare_extension("libopenblas-wrapper.so", "");
}

#[test]
fn a_fortran_library_keeps_the_systems_runtime_beside_a_wheels() {
    if installed(&["gfortran"]) {
        let sandbox = Sandbox::new();
        let stand_in = sandbox.compile("tests/programs/libraries/base.c", &["-shared", "-fPIC"]);
        fs::rename(stand_in, sandbox.path("libgfortran-040039e1.so.5")).unwrap();
        sandbox.compile("tests/programs/libraries/noise.f90", &["-shared", "-fPIC"]);
        sandbox.compile("tests/programs/libraries/wheel.c", &["-ldl"]);
        compare_in(&sandbox, "./wheel");
    }
}

#[test]
fn each_wheel_has_its_own_fortran_runtime() {
    if installed(&["gfortran"]) {
        let sandbox = Sandbox::new();
        sandbox.compile("tests/programs/libraries/own_state.f90", &["-shared", "-fPIC"]);
        let rename = "for n in 1 2; do cp own_state wheel$n.so
            cp -L $(gfortran -print-file-name=libgfortran.so.5) libgfortran-$n.so
            LC_ALL=C sed -i s/libgfortran.so.5/libgfortran-$n.so/g libgfortran-$n.so wheel$n.so; done";
        sandbox.shell(rename).finish().success();
        sandbox.compile(
            "tests/programs/libraries/wheels.c",
            &["-ldl", "-Wl,--disable-new-dtags,-rpath,$ORIGIN"],
        );
        compare_in(&sandbox, "./wheels");
    }
}

#[test]
fn a_hybrid_program_runs_as_one_rank_of_mpi_and_stops_at_a_function_that_this_lacks() {
    if !installed(&["mpicc", "mpifort", "gfortran"]) {
        return;
    }
    let sandbox = Sandbox::new();
    // Natively it then starts no daemon, and opens no connection.
    let alone = "OMPI_MCA_ess_singleton_isolated=1 OMPI_MCA_btl=self OMPI_MCA_pml=ob1 HWLOC_COMPONENTS=-gl TMPDIR=$PWD";
    for (source, wrapper) in
        [("hybrid.c", "mpicc"), ("derived_types.c", "mpicc"), ("hybrid_fortran.f90", "mpifort")]
    {
        let flags =
            sandbox.shell(&format!("{wrapper} --showme:compile; {wrapper} --showme:link")).finish().success();
        let flags = Vec::from_iter(flags.split_whitespace().chain(["-fopenmp"]));
        let path = sandbox.compile_marked(&format!("tests/programs/libraries/{source}"), &flags);
        let run = |launcher: &str| {
            sandbox.shell(&format!("OMP_NUM_THREADS=3 {launcher} {}", path.display())).finish()
        };
        let job = run("./lockclock run --");
        assert!(!job.stderr.contains("strict"), "{job:?}");
        assert_eq!(job.success(), run(alone).success());
    }
    let job = sandbox.run("run -- ./hybrid sends");
    assert!(job.status.code() == Some(70) && job.stderr.contains("called MPI_Bsend"), "{job:?}");
    for (mistake, complaint) in [("room", "with room for 4"), ("root", "named rank 1")] {
        let job = sandbox.run(&format!("run -- ./derived_types {mistake}"));
        assert!(job.status.code() == Some(70) && job.stderr.contains(complaint), "{job:?}");
    }
    let job = sandbox.shell("OMPI_COMM_WORLD_SIZE=2 ./lockclock run -- ./hybrid").finish();
    assert!(job.status.code() == Some(70) && job.stderr.contains("leave mpirun out"), "{job:?}");
}

#[test]
fn one_thread_pins_another() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/libraries/pinned.c", &[]);
    compare_in(&sandbox, "./pinned");
}

#[test]
fn the_entries_that_libc_looks_up_can_be_handed_to_a_thread() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/libraries/static_results.c", &[]);
    compare_in(&sandbox, "./static_results");
}

#[test]
fn so_can_the_file_actions_of_a_child() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/libraries/prepared_spawn.c", &[]);
    compare_in(&sandbox, "./prepared_spawn");
}

/// A stand-in has the interpreter's two symbols, and the routine of its threads.
#[test]
fn a_thread_of_python_3_13_stops_the_job_with_the_reason() {
    let sandbox = Sandbox::new();
    let source = "void Py_Initialize(void) {} long begin_or_end(void) { return 0; } void *work(void *it) { return it; }";
    sandbox.compile("tests/programs/libraries/extended.c", &["-ldl"]);
    for (version, is_stopped) in [("0x030C00F0", false), ("0x030D00F0", true)] {
        let build =
            format!("echo '{source} long Py_Version = {version};' | $CC -shared -fPIC -xc - -o python.so");
        let job = sandbox.shell(&format!("{build}; ./lockclock run -- ./extended ./python.so")).finish();
        assert_eq!(
            (job.stderr.contains("Python 3.13"), job.status.success()),
            (is_stopped, !is_stopped),
            "{job:?}"
        );
    }
}

/// The stand-in's function is called by its address, as a callback or generated code would.
#[test]
fn so_does_another_thread_that_enters_it_unless_that_has_initialised_it() {
    let sandbox = Sandbox::new();
    let source = "void Py_Initialize(void) {} int PyGILState_Ensure(void) { return 7; } long PyGILState_GetThisThreadState(void) { return STATE; }";
    let program = "#include <pthread.h>
        int PyGILState_Ensure(void);
        static void *enter(void *it) { return (void *)(long)PyGILState_Ensure(); }
        int main(void) { pthread_t it; void *result; enter(0); pthread_create(&it, 0, enter, 0); pthread_join(it, &result); return (long)result; }";
    for (version, state, status) in [("0x030C00F0", 0, 7), ("0x030D00F0", 0, 70), ("0x030D00F0", 1, 7)] {
        let build = format!(
            "echo '{source} long Py_Version = {version};' | $CC -DSTATE={state} -shared -fPIC -xc - -o libpython3.so
            echo '{program}' | $CC -xc - -L. -lpython3 -Wl,-rpath,$PWD"
        );
        let job = sandbox.shell(&format!("{build}; ./lockclock run -- ./a.out")).finish();
        assert_eq!(
            (job.status.code(), job.stderr.contains("Python 3.13")),
            (Some(status), status == 70),
            "{job:?}"
        );
    }
}

/// The environment that has the old glibc has the newest libstdc++.
#[test]
fn threads_share_the_tables_that_libstdcxx_keeps_since_gcc_16() {
    let folder = format!("{}/lib", std::env::var("OLD_GLIBC").unwrap_or("/opt/old-glibc".into()));
    let library = format!("{folder}/libstdc++.so.6");
    if installed(&[&library]) {
        let sandbox = Sandbox::new();
        sandbox
            .compile("tests/programs/libraries/cxx_tables.c", &[&library, &format!("-Wl,-rpath,{folder}")]);
        compare_in(&sandbox, "./cxx_tables");
    }
}

#[test]
fn a_threads_fortran_unit_has_its_rounding_mode_flags_and_errno() {
    if installed(&["gfortran"]) {
        let sandbox = Sandbox::new();
        sandbox.compile("tests/programs/libraries/rounded_unit.f90", &["-fopenmp"]);
        compare_in(&sandbox, "./rounded_unit");
    }
}

#[test]
fn libc_may_block_all_signals_as_it_makes_a_threads_scratch_unit() {
    if installed(&["gfortran"]) {
        let sandbox = Sandbox::new();
        let names = sandbox.compile("tests/programs/libraries/scratch_names.c", &["-c"]);
        sandbox.compile(
            "tests/programs/libraries/scratch_unit.f90",
            &["-fopenmp", "-Wl,-z,now", names.to_str().unwrap()],
        );
        assert_eq!(sandbox.run("run --on-failure restart -- ./scratch_unit").success().trim(), "7");
    }
}

#[test]
fn a_thread_can_ask_about_a_terminal_as_a_current_glibc_does() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/libraries/terminal_request.c", &[]);
    compare_in(&sandbox, "./terminal_request");
}

#[test]
fn plugins_are_bound_alike_in_whatever_order_a_thread_uses_them() {
    if installed(&["c++"]) {
        let sandbox = Sandbox::new();
        for number in 1..=3 {
            let flags = ["-shared", "-fPIC", &format!("-DNUMBER={number}")];
            let built = sandbox.compile("tests/programs/libraries/numbers.cpp", &flags);
            fs::rename(built, sandbox.path(&format!("{number}.so"))).unwrap();
        }
        sandbox.compile("tests/programs/libraries/rivals.c", &["-ldl"]);
        compare_in(&sandbox, "./rivals");
    }
}

#[test]
fn constructors_run_in_the_loaders_order() {
    let sandbox = Sandbox::new();
    let build = r#"
        library() { echo "int puts(); __attribute__((constructor)) static void say(void) { puts(\"$1\"); }" |
            $CC -shared -fPIC -xc - -o lib$1.so -L. -Wl,--no-as-needed,-rpath,"$PWD" $2; }
        library third; library second; library first -lthird
        echo 'int main(void) {}' | $CC -xc - -o ordered -L. -Wl,--no-as-needed,-rpath,"$PWD" -lthird -lsecond -lfirst"#;
    sandbox.shell(build).finish().success();
    compare_in(&sandbox, "./ordered");
}

#[test]
fn asynchronous_reads_and_writes_of_a_file_give_their_native_results() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/libraries/background_writes.c", &["-fopenmp"]);
    let output =
        |prefix| sandbox.shell(&format!("OMP_NUM_THREADS=3 {prefix} ./background_writes")).finish().success();
    for job in ["./lockclock run --", "./lockclock run --on-failure restart --"] {
        assert_eq!(output(job), output(""));
    }
}

#[test]
fn a_linked_library_may_have_its_own_cpp_runtime() {
    if installed(&["c++"]) {
        let sandbox = Sandbox::new();
        let flags = ["-shared", "-fPIC", "-static-libstdc++"];
        let library = sandbox.compile("tests/programs/libraries/own_runtime.cpp", &flags);
        sandbox.compile("tests/programs/libraries/named_shots.c", &["-fopenmp", library.to_str().unwrap()]);
        compare_in(&sandbox, "./named_shots");
    }
}

#[test]
fn fftws_own_threads_run_a_plan_with_two_parallel_levels() {
    if has_libraries(&["fftw3f", "fftw3f_threads"]) {
        let sandbox = Sandbox::new();
        sandbox.compile("tests/programs/libraries/fftws_threads.c", &["-lfftw3f_threads", "-lfftw3f", "-lm"]);
        assert_eq!(sandbox.run("run --workers-per-node 2 -- ./fftws_threads").success(), "RIGHT spectrum\n");
    }
}

#[test]
fn pythons_threads_and_children_call_each_others_callbacks() {
    let sandbox = Sandbox::new();
    std::fs::write(sandbox.path("callbacks.py"), include_str!("../programs/libraries/callbacks.py")).unwrap();
    // A thread of a later version stops the job.
    let find = "python3 -c 'import sys; print(sys.executable * (sys.version_info < (3, 13)))'";
    let python = sandbox.shell(find).finish().success();
    if installed(&[if python == "\n" { "a Python before 3.13" } else { "python3" }]) {
        let job = sandbox.run(&format!("run -- {} callbacks.py", python.trim()));
        assert_eq!(job.success(), "100\n200\n200\n300\n");
    }
}

#[test]
fn a_child_that_has_closed_all_descriptors_can_search_the_path() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/libraries/closing_children.c", &["-fopenmp"]);
    compare_in(&sandbox, "./closing_children");
    let stale = "mkdir old; echo '#!/absent' > old/true; chmod +x old/true; PATH=$PWD/old:$PATH";
    let job = sandbox.shell(&format!("{stale} ./lockclock run -- ./closing_children"));
    assert_eq!(job.finish().success(), "RIGHT 60 children succeeded\n");
}

#[test]
fn threads_start_though_the_loaders_cache_has_grown() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/libraries/later_threads.c", &["-Wl,--no-as-needed", "-lm", "-lresolv"]);
    grow_the_cache_between_threads(&sandbox);
}

#[test]
fn the_loaders_cache_moves_no_library_that_cannot_be_preloaded() {
    for (folder, tags) in [("my solver", "enable"), ("solver", "disable")] {
        let sandbox = Sandbox::new();
        let flags = format!("-Wl,--no-as-needed,--{tags}-new-dtags,-rpath,$PWD -lm -lresolv");
        let build =
            format!("mkdir '{folder}' && $CC -shared -xc /dev/null -o '{folder}/libsolver.so' {flags}");
        sandbox.shell(&build).finish().success();
        let search = format!("-Wl,--no-as-needed,-L,{0},-rpath,{0}", sandbox.path(folder).display());
        sandbox.compile("tests/programs/libraries/later_threads.c", &[&search, "-lsolver"]);
        grow_the_cache_between_threads(&sandbox);
    }
}

fn grow_the_cache_between_threads(sandbox: &Sandbox) {
    let mount = "cp /etc/ld.so.cache cache && mount --bind cache /etc/ld.so.cache";
    let job = sandbox.shell(&format!(
        "exec unshare -cm --keep-caps sh -c '{mount} && exec ./lockclock run -- ./later_threads'"
    ));
    lockclock_tests::eventually("the first thread", || sandbox.path("ready.cue").exists().then_some(()));
    sandbox.shell("head -c 3000000 /dev/zero >> cache; touch go.cue").finish().success();
    assert_eq!(job.finish().success(), "RIGHT 7 shots\n");
}

#[test]
fn a_library_inherits_the_rpath_of_the_one_that_needs_it_whatever_the_loader_is_called() {
    let sandbox = Sandbox::new();
    let build = r#"mkdir private; ln -s /lib64/ld-linux-x86-64.so.2 ld.so
        build() { echo "$1" | $CC -fPIC -xc - -Lprivate -L. "${@:2}"; }
        build 'int kernel(void) { return 0; }' -shared -o private/libkernel.so
        build 'int kernel(void); int core(void) { return kernel(); }' -shared -o private/libcore.so -lkernel
        build 'int core(void); int solve(void) { return core(); }' -shared -o libsolver.so -lcore -Wl,--disable-new-dtags,-rpath,$PWD/private
        build 'int solve(void); int main(void) { return solve(); }' -lsolver -Wl,-rpath,$PWD,-rpath-link,private,-dynamic-linker,$PWD/ld.so"#;
    sandbox.shell(build).finish().success();
    compare_in(&sandbox, "./a.out");
}

#[test]
fn the_signal_for_a_threads_asynchronous_write_has_its_native_code() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/libraries/announced_write.c", &[]);
    compare_in(&sandbox, "./announced_write");
}
