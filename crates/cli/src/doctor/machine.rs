//! The checks of one machine by itself.

use super::Finding;
use lockclock_launch::units::show_size;
use lockclock_node::program::find_library;
use lockclock_node::seal;
use lockclock_sys::channel::{VERSION, VERSION_SECTION};
use lockclock_sys::image::ImageFile;
use lockclock_sys::pages::{Mechanism, Pages};
use lockclock_sys::process::{Layout, Recipe};
use lockclock_sys::{address_space, platform};
use object::{Object, ObjectSection};
use rustix::process::{Resource, WaitOptions, getrlimit, waitpid};
use std::ffi::CString;
use std::os::unix::ffi::OsStringExt;
use std::path::Path;

/// Descriptors that a node of a large job needs: two connections for each peer, and one for each worker.
const AMPLE_DESCRIPTORS: u64 = 4096;
/// Processes that a machine of a large job runs.
const AMPLE_PROCESSES: u64 = 1024;
/// A UDP receive buffer that holds a burst from every peer.
const AMPLE_BUFFER: u64 = 2 << 20;
/// Bytes a second that AES-GCM reaches only with the processor's help.
const HARDWARE_SPEED: f64 = 3e8;

pub fn examine() -> Vec<Finding> {
    let limits = [
        limit("open files", Resource::Nofile, AMPLE_DESCRIPTORS, "-n"),
        limit("processes", Resource::Nproc, AMPLE_PROCESSES, "-u"),
    ];
    [library(), kernel(), libc(), processes(), image(), detection(), address_space(), buffers(), sealing()]
        .into_iter()
        .chain(limits)
        .collect()
}

fn setting(path: &str) -> Option<u64> {
    std::fs::read_to_string(path).ok()?.trim().parse().ok()
}

fn library() -> Finding {
    match find_library() {
        Ok(path) => match is_of_this_release(&path) {
            Ok(true) => Finding::fine("library", path.display()),
            Ok(false) => Finding::fatal(
                "library",
                format!("{} is of another release than the command; install lockclock again", path.display()),
            ),
            Err(error) => Finding::fatal("library", format!("cannot read {}: {error}", path.display())),
        },
        Err(error) => Finding::fatal("library", error),
    }
}

fn is_of_this_release(library: &Path) -> anyhow::Result<bool> {
    let bytes = object::ReadCache::new(std::fs::File::open(library)?);
    let file = object::File::parse(&bytes)?;
    Ok(file.section_by_name(VERSION_SECTION).is_some_and(|it| it.data() == Ok(&VERSION.to_ne_bytes())))
}

/// Starts a process as a node would start a thread's.
fn processes() -> Finding {
    let start = |layout| {
        let path = CString::new(std::env::current_exe()?.into_os_string().into_vec())?;
        let nothing = std::fs::File::open("/dev/null")?;
        let arguments = [path.clone(), c"examine".into()];
        let input = Some(std::os::fd::AsFd::as_fd(&nothing));
        let recipe = Recipe {
            blocks_user_signals: false,
            attributes: None,
            id: None,
            steering: None,
            path: &path,
            arguments: &arguments,
            environment: &[],
            input,
            lacks_input: false,
            inherited: &[],
            niceness: 0,
            layout,
        };
        std::io::Result::Ok(waitpid(Some(recipe.start()?.pid), WaitOptions::empty())?)
    };
    match (start(Layout::Random), start(Layout::Fixed)) {
        (Err(error), _) => Finding::fatal("workers", format!("cannot be started: {error}")),
        (_, Err(error)) => Finding::for_ranks(
            "workers",
            format!(
                "address randomisation cannot be turned off ({error}), so only --ranks works; let the container call personality()"
            ),
        ),
        _ => Finding::fine("workers", "can be started, with a fixed address layout"),
    }
}

fn detection() -> Finding {
    match Pages::new(Mechanism::Userfaultfd, false) {
        Ok(_) => Finding::fine("finding writes", "by userfaultfd"),
        Err(error) => Finding::poor(
            "finding writes",
            format!(
                "by mprotect, which is slower; for userfaultfd ({error}) use Linux 5.11 or later, and let the container call it"
            ),
        ),
    }
}

/// Features are tried, since vendors add them to older kernels and containers forbid them on newer ones.
fn kernel() -> Finding {
    let name = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap_or_default();
    match platform::try_dispatch() {
        Ok(()) => Finding::fine(
            "kernel",
            format!("Linux {} can trap system calls, as all from 5.11 on can", name.trim()),
        ),
        Err(error) => Finding::for_ranks(
            "kernel",
            format!(
                "cannot trap system calls ({error}); threads programs and --on-failure restart need Linux 5.11 or later"
            ),
        ),
    }
}

fn libc() -> Finding {
    const LEAST: [u32; 2] = [2, 34];
    let version = platform::libc_version();
    if version.split('.').map(|part| part.parse().unwrap_or(0)).ge(LEAST) {
        Finding::fine("glibc", format!("{version}, and the least is 2.34"))
    } else {
        Finding::for_ranks(
            "glibc",
            format!("is {version}; threads programs with libraries need 2.34 or later"),
        )
    }
}

fn address_space() -> Finding {
    if address_space::has_room_for_thread() {
        Finding::fine("address space", "can be reserved freely")
    } else {
        let need = "is too small for threads programs, and ranks need several times --memory";
        Finding::for_ranks("address space", format!("{need}{}", address_space::obstacle()))
    }
}

fn image() -> Finding {
    match ImageFile::create() {
        Ok(_) => Finding::fine("shared memory", "can be made"),
        Err(error) => Finding::fatal("shared memory", format!("cannot be made: {error}")),
    }
}

fn limit(subject: &str, resource: Resource, ample: u64, flag: &str) -> Finding {
    match getrlimit(resource).maximum {
        None => Finding::fine(subject, "have no limit"),
        Some(most) if most >= ample => Finding::fine(subject, format!("up to {most}")),
        Some(most) => Finding::poor(
            subject,
            format!("only {most}; large jobs need `ulimit -H {flag}` raised to {ample}"),
        ),
    }
}

fn buffers() -> Finding {
    match setting("/proc/sys/net/core/rmem_max") {
        Some(bytes) if bytes < AMPLE_BUFFER => Finding::poor(
            "UDP buffers",
            format!(
                "only {}, so bursts are lost and sent again; ask for net.core.rmem_max={AMPLE_BUFFER}",
                show_size(bytes as f64)
            ),
        ),
        Some(bytes) => Finding::fine("UDP buffers", format!("up to {}", show_size(bytes as f64))),
        None => Finding::fine("UDP buffers", "have no limit that this container shows"),
    }
}

fn sealing() -> Finding {
    const PACKET_BYTES: usize = 1400;
    let speed = PACKET_BYTES as f64 / seal::round_trip_cost(PACKET_BYTES).as_secs_f64();
    let text = format!("seals and opens {}/s on one core", show_size(speed));
    if speed >= HARDWARE_SPEED {
        Finding::fine("encryption", text)
    } else {
        Finding::poor("encryption", text + "; let virtual machines see the processor's AES instructions")
    }
}
