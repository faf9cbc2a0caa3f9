//! The program that a node's workers run, and the surroundings that they run it in.

mod linked;
mod pinned;
mod surroundings;

pub use linked::{Linked, linked_libraries};
pub use surroundings::{Earlier, Surroundings};

use crate::version::build_of;
use lockclock_marking::policy::Policy;
use lockclock_protocol::WorkerId;
use lockclock_protocol::job::Mode;
use lockclock_sys::channel::Plug;
use lockclock_sys::loading::{self, Steering};
use lockclock_sys::process::{
    Attributes, GUARD_VARIABLE, LINKED_SEPARATOR, Layout, NO_INPUT_VARIABLE, Preamble, Process, Recipe,
    THREADS_VARIABLE,
};
use pinned::Pinned;
use rustix::fs::Access;
use std::collections::BTreeMap;
use std::env;
use std::ffi::{CString, OsStr, OsString};
use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

const LIBRARY: &str = "liblockclock.so";
const PRELOAD_VARIABLE: &str = "LD_PRELOAD";
/// Beside an installed library.
const OWN_FOLDER: &str = "lockclock";
/// OpenBLAS would start a thread for each core as soon as it is loaded, and those could not reach shared memory.
const BLAS_THREADS_VARIABLE: &str = "OPENBLAS_NUM_THREADS";
/// Each thread has its own libgfortran. On a file, each would buffer standard output and count its own offset.
const FORTRAN_STREAMS_VARIABLE: &str = "GFORTRAN_UNBUFFERED_PRECONNECTED";
/// How far workers stand back for their node, whose silence would look like a failure.
pub const NICENESS: i32 = 10;

/// Why a program cannot be run.
#[derive(Debug, thiserror::Error)]
pub enum ProgramError {
    /// No such file.
    #[error("cannot find the program {0}; give its path, and put it in the same place on every machine")]
    Missing(PathBuf),
    /// No permission, or no file.
    #[error("cannot run {0}: it is not an executable file")]
    NotExecutable(PathBuf),
    /// The installation is incomplete.
    #[error("cannot find {LIBRARY} beside the command or in ../lib; build it with `cargo build --release`")]
    NoLibrary,
    /// The loader would misread its path.
    #[error("cannot load {0}, since its path has one of `:;$`; install lockclock elsewhere")]
    Unloadable(PathBuf),
    /// The loader would pass it over, and run the program as it is.
    #[error("cannot load {0}, which is cut short or cannot be read; install lockclock again")]
    Damaged(PathBuf),
    /// Its loader has failed.
    #[error("cannot find the libraries of {0}: {1}")]
    Unlisted(PathBuf, io::Error),
}

/// The file that a shell would run for `name`.
pub fn find_program(name: &OsStr) -> Result<PathBuf, ProgramError> {
    find_program_on(&env::var_os("PATH").unwrap_or_default(), name)
}

/// The same, with this `PATH`.
pub fn find_program_on(search: &OsStr, name: &OsStr) -> Result<PathBuf, ProgramError> {
    let runnable = |path: &Path| path.is_file() && rustix::fs::access(path, Access::EXEC_OK).is_ok();
    let path = Path::new(name);
    if !name.as_bytes().contains(&b'/') {
        let found =
            env::split_paths(search).map(|directory| directory.join(name)).find(|path| runnable(path));
        found.ok_or_else(|| ProgramError::Missing(path.into()))
    } else if runnable(path) {
        Ok(path.into())
    } else if path.exists() {
        Err(ProgramError::NotExecutable(path.into()))
    } else {
        Err(ProgramError::Missing(path.into()))
    }
}

/// Where this command was started from, even if another file has taken its place.
pub fn own_path() -> io::Result<PathBuf> {
    let path = env::current_exe()?;
    let name = path.as_os_str().as_bytes().strip_suffix(b" (deleted)");
    Ok(name.map_or(path.clone(), |name| OsStr::from_bytes(name).into()))
}

/// The library that belongs to this command: beside it, or in `../lib`.
pub fn find_library() -> Result<PathBuf, ProgramError> {
    let command = env::current_exe().map_err(|_| ProgramError::NoLibrary)?;
    let places = [command.with_file_name(LIBRARY), command.with_file_name("../lib").join(LIBRARY)];
    let found = places.into_iter().find(|path| path.is_file()).ok_or(ProgramError::NoLibrary)?;
    Ok(found
        .parent()
        .and_then(|directory| directory.canonicalize().ok())
        .map_or(found, |to| to.join(LIBRARY)))
}

/// Whether an ELF file reaches to the table of its sections, which comes last.
fn is_whole(library: &Path) -> io::Result<bool> {
    const SECTIONS_AT: u64 = 0x28;
    let (file, mut offset) = (File::open(library)?, [0; 8]);
    std::os::unix::fs::FileExt::read_exact_at(&file, &mut offset, SECTIONS_AT)?;
    Ok(u64::from_le_bytes(offset) < file.metadata()?.len())
}

/// The builds of the library and of a program of ranks, which must be the same on every machine. Each thread of a
/// threads program compares its own files with its creator's, and can name the one that differs.
pub(crate) fn builds(program: &OsStr, mode: Mode) -> [[u8; 8]; 2] {
    let program = if mode == Mode::Threads { None } else { find_program(program).ok() };
    [find_library().ok(), program].map(|path| path.map_or([0; 8], |path| build_of(&path)))
}

/// A command line, ready to be started many times.
pub struct Program {
    path: CString,
    arguments: Vec<CString>,
    environment: Environment,
    /// Those of the workers that have first run under other commands, with their other attributes.
    inherited: Vec<(Vec<WorkerId>, Environment, Attributes)>,
    mains_id: Option<i32>,
    layout: Layout,
    /// Of a threads program, whose workers start at any time.
    executable: Option<Pinned>,
    library: Option<Pinned>,
    pub(crate) is_rank: bool,
    /// Whether the first worker starts with its standard input closed. Where the library is preloaded, that closes it.
    lacks_input: bool,
}

/// A worker's variables, and the libraries that they lead to.
struct Environment {
    entries: Vec<CString>,
    libraries: Libraries,
}

/// Those that a threads program was linked with when this node started.
#[derive(Default)]
struct Libraries {
    files: Vec<Pinned>,
    /// Whether some are not preloaded, so that the loader's cache may move them.
    follow_cache: bool,
}

impl Libraries {
    /// What it takes for a new thread to have the same files as `main`, at the same addresses.
    fn steering(&self, Preamble { cache_bytes, .. }: Preamble) -> Steering {
        Steering {
            substitutes: self.files.iter().flat_map(Pinned::substitutes).collect(),
            cache_bytes: (self.follow_cache && cache_bytes != loading::cache_bytes()).then_some(cache_bytes),
        }
    }
}

fn c_string(text: impl AsRef<OsStr>) -> CString {
    CString::new(text.as_ref().as_bytes()).expect("arguments and variables hold no zero byte")
}

/// The loader splits `LD_PRELOAD` at spaces, and passes over what it cannot find, so the program would run natively.
/// It does not split `LD_LIBRARY_PATH` there.
fn name_to_preload(library: &Path) -> Result<&Path, ProgramError> {
    let path = library.as_os_str().as_bytes();
    if path.iter().any(|byte| b":;$".contains(byte)) {
        return Err(ProgramError::Unloadable(library.into()));
    }
    Ok(if path.contains(&b' ') { Path::new(LIBRARY) } else { library })
}

/// If this entry of an environment lists what is preloaded, has `library` take the first place's.
fn preload_instead(entry: &mut CString, library: &Path) {
    let name = format!("{PRELOAD_VARIABLE}=");
    if let Some(list) = entry.as_bytes().strip_prefix(name.as_bytes()) {
        let others = &list[list.iter().position(|&byte| byte == b':').unwrap_or(list.len())..];
        *entry =
            c_string(OsStr::from_bytes(&[name.as_bytes(), library.as_os_str().as_bytes(), others].concat()));
    }
}

/// Where the loader is to look for the library. Whatever else lies there outranks the program's own libraries, so an
/// installation has a folder with nothing else in it.
fn folder_to_search(library: &Path) -> PathBuf {
    let own = library.with_file_name(OWN_FOLDER);
    if own.join(LIBRARY).is_file() {
        own
    } else {
        library.parent().expect("a file lies in a directory").into()
    }
}

fn has_other_libraries(folder: &Path) -> bool {
    let is_other = |name: OsString| name != LIBRARY && name.to_string_lossy().contains(".so");
    folder.read_dir().is_ok_and(|entries| entries.flatten().any(|entry| is_other(entry.file_name())))
}

/// Whether workers have the library loaded into them.
fn preloads(mode: Mode) -> bool {
    mode == Mode::Threads || env::var_os(lockclock_sys::warden::VARIABLE).is_some()
}

/// Has the program's libraries preloaded, in their usual order. The loader then maps them before its cache, whose length differs between
/// machines and grows with each package, and would move them.
fn preload_linked(
    program: &Path,
    variables: &mut BTreeMap<OsString, OsString>,
) -> Result<Libraries, ProgramError> {
    let libraries = linked_libraries(program, &*variables)
        .map_err(|error| ProgramError::Unlisted(program.into(), error))?;
    // The loader must search for one that cannot be named here, and so for all that follow it.
    let paths = Vec::from_iter(libraries.into_iter().map_while(|library| match library {
        Linked::Found(path) => Some(path),
        Linked::Missing(_) => None,
    }));
    let can_be_named =
        |path: &&PathBuf| !path.as_os_str().as_bytes().iter().any(|byte| b": $".contains(byte));
    let count = linked::count_independent(program, &paths[..paths.iter().take_while(can_be_named).count()]);
    let preloaded = Vec::from_iter(paths[..count].iter().map(|it| it.as_os_str()));
    let list = variables.entry(PRELOAD_VARIABLE.into()).or_default();
    list.extend([LINKED_SEPARATOR.into(), preloaded.join(OsStr::new(":"))]);
    Ok(Libraries {
        files: paths.iter().filter_map(|it| Pinned::open(it)).collect(),
        follow_cache: count < paths.len(),
    })
}

/// What a worker is given, if its user has these variables.
fn environment(
    program: &Path,
    mut variables: BTreeMap<OsString, OsString>,
    mode: Mode,
    policy: &Policy,
) -> Result<Environment, ProgramError> {
    let (threads, preloads) = (mode == Mode::Threads, preloads(mode));
    variables.insert(Policy::VARIABLE.into(), policy.encode().into());
    variables.retain(|name, _| threads || name != lockclock_sys::stand_in::DOOR_VARIABLE);
    let mut add = |name: &str, ours: &Path, is_first: bool| {
        let theirs = variables.remove(OsStr::new(name)).filter(|theirs| !theirs.is_empty());
        let mut list = Vec::from_iter(theirs);
        list.insert(if is_first { 0 } else { list.len() }, ours.into());
        variables.insert(name.into(), list.join(OsStr::new(":")));
    };
    match find_library() {
        Ok(library) => {
            if preloads && !is_whole(&library).unwrap_or(false) {
                return Err(ProgramError::Damaged(library));
            }
            let preloaded = preloads.then(|| name_to_preload(&library)).transpose()?;
            // A library that is preloaded by its path also serves a program that was linked with it, but not a
            // rank's child, which may load it too.
            if preloaded != Some(&library) || !threads {
                let folder = folder_to_search(&library);
                add("LD_LIBRARY_PATH", &folder, !has_other_libraries(&folder));
            }
            if let Some(name) = preloaded {
                add(PRELOAD_VARIABLE, name, true);
                variables.extend(threads.then(|| (THREADS_VARIABLE.into(), "1".into())));
                variables.insert(BLAS_THREADS_VARIABLE.into(), "1".into());
            }
        }
        // A Rust program of ranks carries the runtime inside it.
        Err(error) if preloads => return Err(error),
        Err(_) => {}
    }
    let libraries = if threads { preload_linked(program, &mut variables)? } else { Libraries::default() };
    if threads && std::fs::metadata("/proc/self/fd/1").is_ok_and(|it| it.is_file()) {
        variables.insert(FORTRAN_STREAMS_VARIABLE.into(), "y".into());
    }
    let entry = |(name, value)| c_string([name, value].join(OsStr::new("=")));
    Ok(Environment { entries: variables.into_iter().map(entry).collect(), libraries })
}

impl Program {
    /// Finds the program and, for threads or checkpoints, the library to load into it.
    pub fn new(
        command: &[OsString],
        mode: Mode,
        policy: &Policy,
        earlier: &Earlier,
    ) -> Result<Self, ProgramError> {
        let path = find_program(&command[0])?;
        let threads = mode == Mode::Threads;
        let inherit = |(surroundings, workers): &(Surroundings, Vec<WorkerId>)| {
            Ok((
                workers.clone(),
                environment(&path, surroundings.variables_here(), mode, policy)?,
                surroundings.attributes,
            ))
        };
        Ok(Self {
            executable: threads.then(|| Pinned::open(&path)).flatten(),
            library: find_library().ok().filter(|_| threads).and_then(|it| Pinned::open(&it)),
            path: c_string(&path),
            is_rank: !threads,
            lacks_input: !preloads(mode) && env::var_os(NO_INPUT_VARIABLE).is_some(),
            arguments: command.iter().map(c_string).collect(),
            environment: environment(&path, env::vars_os().collect(), mode, policy)?,
            inherited: earlier.starts.iter().map(inherit).collect::<Result<_, _>>()?,
            mains_id: earlier.mains_id,
            layout: if preloads(mode) { Layout::Fixed } else { Layout::Random },
        })
    }

    /// Gives all workers the same addresses, where that is allowed. The processor's predictions go by
    /// address, so what it learns from one worker then serves the next to get that core.
    pub(crate) fn lay_out_alike(&mut self) {
        self.layout = self.layout.max(Layout::FixedIfAllowed);
    }

    /// Starts one worker. Only the first gets the job's input.
    pub(crate) fn start(
        &self,
        worker: WorkerId,
        plug: &Plug,
        preamble: Option<Preamble>,
    ) -> io::Result<Process> {
        let model = if self.is_rank { worker } else { WorkerId(0) };
        let inherited = self.inherited.iter().find(|it| it.0.contains(&model));
        let Environment { entries, libraries } = inherited.map_or(&self.environment, |it| &it.1);
        let mut environment = [&entries[..], &[c_string(plug.variable())]].concat();
        let guard = preamble.map(|it| u64::from_le_bytes(it.pointer_guard));
        environment.extend(guard.map(|guard| c_string(format!("{GUARD_VARIABLE}={guard}"))));
        let substitute =
            |file: &Option<Pinned>| file.as_ref().filter(|_| worker != WorkerId(0))?.substitute();
        if let Some(library) = substitute(&self.library) {
            environment.iter_mut().for_each(|entry| preload_instead(entry, &library));
        }
        let executable = substitute(&self.executable).map(c_string);
        let nothing = File::open("/dev/null")?;
        let recipe = Recipe {
            path: executable.as_ref().unwrap_or(&self.path),
            arguments: &self.arguments,
            environment: &environment,
            input: (worker != WorkerId(0)).then(|| nothing.as_fd()),
            lacks_input: self.lacks_input && worker == WorkerId(0),
            inherited: &plug.descriptors(),
            niceness: NICENESS,
            layout: self.layout,
            attributes: inherited.map(|it| it.2),
            id: self.mains_id.filter(|_| worker == WorkerId(0)),
            steering: preamble.map(|it| libraries.steering(it)).filter(Steering::is_needed),
            // Until a thread has its creator's mask and handlers, one that is sent to every process would kill it.
            blocks_user_signals: !self.is_rank && worker != WorkerId(0),
        };
        recipe.start()
    }
}
