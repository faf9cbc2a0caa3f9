//! Programs end as they do natively on the oldest systems that are supported, on a newer glibc, and where a clock takes a system call.
//!
//! The kernel is posed by a filter. glibc 2.34 is conda-forge's build of RHEL 9's. `tests/kernels/run` boots a real old kernel.

use lockclock_tests::{Running, Sandbox, Signal, eventually, installed, signal};
use serde_json::Value;
use std::fs;
use std::path::PathBuf;

const RESTART: &str = "--on-failure restart --failure-timeout 2s --checkpoint-every 200ms";
const SURVEY: &str = "--width 128 --depth 96 --shots 8 --threads 4 --progress";

/// Where a test's programs are built and run.
struct System {
    sandbox: Sandbox,
    /// For the linker.
    flags: Vec<String>,
    /// The words before `lockclock`.
    launcher: String,
}

impl System {
    fn current() -> Self {
        Self { sandbox: Sandbox::new(), flags: Vec::new(), launcher: String::new() }
    }

    fn linux_5_11() -> Self {
        let system = Self { launcher: "./older_kernel".into(), ..Self::current() };
        system.sandbox.compile_plain("tests/programs/systems/older_kernel.c", &[]);
        system
    }

    /// The programs are linked to it, and the command is run by its loader once, to show that it needs nothing newer.
    fn glibc_2_34() -> Option<Self> {
        let root = PathBuf::from(std::env::var_os("OLD_GLIBC").unwrap_or("/opt/old-glibc".into()));
        let libc = root.join("x86_64-conda-linux-gnu/sysroot/lib64").display().to_string();
        let (loader, path) =
            (format!("{libc}/ld-linux-x86-64.so.2"), format!("{libc}:{}/lib", root.display()));
        installed(&[&loader]).then(|| {
            let flags = vec![format!("-Wl,--dynamic-linker={loader},--disable-new-dtags,-rpath,{path}")];
            let system = Self { flags, ..Self::current() };
            system
                .sandbox
                .shell(&format!("{loader} --library-path {path} ./lockclock --version"))
                .finish()
                .success();
            system
        })
    }

    /// `NEW_GLIBC` names an unpacked `libc6` of a newer Debian's. It is laid over the system's, in a namespace of the job's own.
    fn new_glibc() -> Option<Self> {
        let (root, own) = (std::env::var("NEW_GLIBC").ok()?, "/usr/lib/x86_64-linux-gnu");
        let mount = format!("mount -t overlay overlay -o lowerdir={root}{own}:{own} {own}");
        Some(Self {
            launcher: format!("unshare -cm --keep-caps sh -c '{mount} && exec \"$@\"' -"),
            ..Self::current()
        })
    }

    fn compile(&self, source: &str, flags: &[&str]) {
        let flags = Vec::from_iter(flags.iter().copied().chain(self.flags.iter().map(String::as_str)));
        self.sandbox.compile_marked(&format!("tests/programs/systems/{source}"), &flags);
    }

    fn start(&self, options: &str, program: &str) -> Running {
        let (launcher, name) = (&self.launcher, self.sandbox.job_name());
        self.sandbox.shell(&format!("exec {launcher} ./lockclock run --name {name} {options} -- {program}"))
    }

    /// What a run has printed, and has left in these files, which are removed.
    #[track_caller]
    fn outcome(&self, run: Running, files: &[&str]) -> (String, Vec<Vec<u8>>) {
        let printed = run.finish().success();
        let take = |name: &&str| {
            let bytes = fs::read(self.sandbox.path(name)).unwrap();
            fs::remove_file(self.sandbox.path(name)).unwrap();
            bytes
        };
        (printed, files.iter().map(take).collect())
    }

    #[track_caller]
    fn compare(&self, program: &str, files: &[&str]) {
        let native = self.outcome(self.sandbox.shell(program), files);
        for options in ["--on-failure stop", RESTART] {
            assert_eq!(self.outcome(self.start(options, program), files), native, "{options}");
        }
    }

    fn await_status(&self, job: &Running, what: &str, is_so: impl Fn(&Value) -> bool) -> Value {
        job.eventually(what, || self.sandbox.status().filter(&is_so))
    }

    /// Kills the second node after a checkpoint that begins from now on, and waits until the job has gone back.
    fn go_back(&self, job: &Running, before_kill: impl FnOnce()) {
        let taken = |status: &Value| status["restart"]["checkpoints"].as_u64();
        let so_far = taken(&self.await_status(job, "a status", |it| taken(it).is_some())).unwrap();
        let status = self.await_status(job, "a checkpoint", |it| taken(it) >= Some(so_far + 2));
        before_kill();
        signal(status["nodes"][1]["pid"].as_u64().unwrap() as u32, Signal::KILL);
        self.await_status(job, "the job to go back", |it| it["restart"]["restarts"] == 1);
    }

    fn touch(&self, name: &str) {
        fs::write(self.sandbox.path(name), "").unwrap();
    }
}

fn runs_c(system: &System) {
    system.compile("first_file.c", &["-fopenmp"]);
    system.compare("./first_file w", &["lines"]);
    system.sandbox.shell("seq 20 > lines").finish().success();
    system.compare("./first_file r", &[]);
}

fn gets_the_newer_of_two_functions(system: &System) {
    system.compile("replaced_functions.c", &[]);
    system.compare("./replaced_functions", &[]);
}

fn runs_fortran(system: &System) {
    if installed(&["gfortran"]) {
        system.compile("stack_traces.f90", &["-fopenmp"]);
        system.compare("./stack_traces", &["traces", "log"]);
    }
}

fn runs_cxx(system: &System) {
    if installed(&["c++"]) {
        system.compile("shared_model.cpp", &[]);
        let job = system.start(RESTART, "./shared_model");
        system.go_back(&job, || ());
        system.touch("enough");
        let outcome = system.outcome(job, &["log"]);
        assert_eq!(outcome, system.outcome(system.sandbox.shell("./shared_model"), &["log"]));
        system.compare("./shared_model", &["log"]);
    }
}

/// A machine dies when half of the shots are done.
fn images_traces(system: &System) {
    let (program, files) = (format!("./migrate image {SURVEY}"), ["image", "rtm.png"]);
    system.compile("migrate.c", &["-fopenmp", "-lm"]);
    system.sandbox.shell(&format!("./migrate record {SURVEY}")).finish().success();
    // Another libm rounds differently.
    let native = system.outcome(system.sandbox.shell(&format!("{} {program}", system.launcher)), &files);
    system.touch("hold");
    let job = system.start(&format!("--nodes 4 {RESTART}"), &program);
    job.eventually("half of the shots", || job.stderr().contains("4/8 shots").then_some(()));
    system.go_back(&job, || ());
    fs::remove_file(system.sandbox.path("hold")).unwrap();
    assert!(system.outcome(job, &files) == native, "the images differ");
}

macro_rules! on_other_systems {
    ($($check:ident),*) => {
        mod linux_5_11 {
            $(#[test] fn $check() { super::$check(&super::System::linux_5_11()) })*
        }
        mod glibc_2_34 {
            $(#[test] fn $check() { super::System::glibc_2_34().inspect(super::$check); })*
        }
        mod new_glibc {
            $(#[test] fn $check() { super::System::new_glibc().inspect(super::$check); })*
        }
    };
}

on_other_systems!(runs_c, gets_the_newer_of_two_functions, runs_fortran, runs_cxx, images_traces);

/// There the vDSO's functions are system calls. The job has a mount namespace in which the kernel's release is a file of the test's.
#[test]
fn reductions_go_on_under_another_kernel() {
    let mount = "touch release && mount --bind release /proc/sys/kernel/osrelease";
    let launcher = format!("unshare -cm --keep-caps sh -c '{mount} && exec \"$@\"' -");
    let system = System { launcher, ..System::current() };
    system.compile("misfit.c", &["-fopenmp"]);
    let job = system.start(RESTART, "./misfit");
    eventually("the kernel's name", || system.sandbox.path("release").exists().then_some(()));
    system.go_back(&job, || fs::write(system.sandbox.path("release"), "another").unwrap());
    system.touch("enough");
    assert_eq!(job.finish().success(), "0 sums differ\n");
}
