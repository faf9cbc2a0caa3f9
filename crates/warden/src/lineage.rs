//! Which processes have descended from the program. A signal names its sender by an id, and once that process has been
//! reaped, `/proc` cannot say whose it was.
//!
//! So each thread that starts a child is given a performance event which counts nothing. Its descendants inherit that, and
//! it tells of each process that they make. Where `perf_event_open` is forbidden, nothing is known.
//!
//! Why it is safe. A birth is in its ring before the new process runs, and so before any signal of that. A process is called
//! a stranger only if every such thread has been followed from its first child on, and no ring has ever been full.

use lockclock_launch::threads;
use lockclock_sys::warden::{COMMAND_VARIABLE, NODES_FILES};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use std::collections::BTreeMap;
use std::io;
use std::os::fd::{FromRawFd, OwnedFd};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use tracing::debug;

/// The most threads that are followed at once. Each takes two pages for each processor from what its user may lock.
const MAX_THREADS: usize = 16;
/// After this time an id may have been dealt again, to a stranger.
const MEMORY: Duration = Duration::from_secs(60);
/// A ring has a page that describes it, and one of records.
const PAGE_BYTES: usize = 4096;
const RECORD_BYTES: u64 = 32;
/// From `linux/perf_event.h`: where the first page says how far the kernel has written, and how far we have read.
const HEAD: usize = 1024;
const TAIL: usize = 1032;
const FORK: u32 = 7;

/// One machine's, in one incarnation.
#[derive(Clone, Default)]
pub struct Lineage(Arc<Mutex<Known>>);

#[derive(Default)]
struct Known {
    followed: BTreeMap<i32, Arc<[Ring]>>,
    born: BTreeMap<u32, Instant>,
    /// Some birth may have been missed.
    has_gap: bool,
}

/// What one thread and its descendants do on one processor.
struct Ring {
    event: OwnedFd,
    address: usize,
}

impl Lineage {
    fn known(&self) -> MutexGuard<'_, Known> {
        self.0.lock().expect("a panic aborts")
    }

    /// To be called before a thread starts a child.
    pub fn follow(&self, thread: i32) {
        let mut known = self.known();
        if known.has_gap || known.followed.contains_key(&thread) {
            return;
        }
        let has_room = known.followed.len() < MAX_THREADS;
        match if has_room { Ring::all_of(thread) } else { Err(io::ErrorKind::QuotaExceeded.into()) } {
            Ok(rings) => {
                known.followed.insert(thread, rings.clone());
                let lineage = self.clone();
                threads::spawn(move || lineage.keep_up(thread, &rings));
            }
            Err(error) => {
                debug!("the program's children are not followed: {error}");
                known.has_gap = true;
            }
        }
    }

    /// Whether the last process to have this id has descended from the program, if that is known.
    pub fn descends(&self, pid: u32) -> Option<bool> {
        let mut known = self.known();
        Vec::from_iter(known.followed.values().cloned()).iter().for_each(|rings| known.empty(rings));
        match known.born.get(&pid) {
            Some(time) => (time.elapsed() < MEMORY).then_some(true),
            None => (!known.has_gap).then_some(false),
        }
    }

    /// Returns when the thread and all its descendants have ended.
    fn keep_up(&self, thread: i32, rings: &[Ring]) {
        let mut open = Vec::from_iter(rings.iter().map(|it| PollFd::new(&it.event, PollFlags::IN)));
        while !open.is_empty() && rustix::io::retry_on_intr(|| poll(&mut open, None)).is_ok() {
            open.retain(|it| !it.revents().contains(PollFlags::HUP));
            self.known().empty(rings);
        }
        let mut known = self.known();
        known.has_gap |= !open.is_empty();
        known.followed.remove(&thread);
    }
}

impl Known {
    fn empty(&mut self, rings: &[Ring]) {
        for ring in rings {
            let (tail, head) = (ring.counter(TAIL).load(Relaxed), ring.counter(HEAD).load(Acquire));
            let births = (tail..head).step_by(RECORD_BYTES as usize).filter(|&at| ring.word(at) == FORK);
            self.born.extend(births.map(|at| (ring.word(at + 8), Instant::now())));
            ring.counter(TAIL).store(head, Release);
            // It may have filled while it was being read.
            self.has_gap |= ring.counter(HEAD).load(Acquire) - tail + 2 * RECORD_BYTES > PAGE_BYTES as u64;
        }
    }
}

impl Ring {
    fn all_of(thread: i32) -> io::Result<Arc<[Self]>> {
        // SAFETY: it takes no pointer.
        let processors = unsafe { libc::sysconf(libc::_SC_NPROCESSORS_CONF) };
        let is_offline =
            |it: &io::Result<Self>| it.as_ref().is_err_and(|it| it.raw_os_error() == Some(libc::ENODEV));
        (0..processors).map(|processor| Self::open(thread, processor)).filter(|it| !is_offline(it)).collect()
    }

    fn open(thread: i32, processor: i64) -> io::Result<Self> {
        const SOFTWARE: u64 = 1;
        const DUMMY: u64 = 9;
        /// `inherit`, `exclude_kernel`, `exclude_hv`, `task` and `watermark`.
        const FLAGS: u64 = 1 << 1 | 1 << 5 | 1 << 6 | 1 << 13 | 1 << 14;
        const CLOSE_AT_EXEC: u64 = 8;
        // The first version of `perf_event_attr`, with its size. It wakes its reader when the ring is an eighth full.
        let attributes = [SOFTWARE | 64 << 32, DUMMY, 0, 0, 0, FLAGS, PAGE_BYTES as u64 / 8, 0];
        // SAFETY: the attributes outlive the call, nothing else knows of the descriptor, and the kernel picks a free address.
        unsafe {
            let number = libc::syscall(
                libc::SYS_perf_event_open,
                attributes.as_ptr(),
                thread,
                processor,
                -1,
                CLOSE_AT_EXEC,
            );
            let event = if number < 0 {
                return Err(io::Error::last_os_error());
            } else {
                OwnedFd::from_raw_fd(number as i32)
            };
            let access = ProtFlags::READ | ProtFlags::WRITE;
            let start = mmap(std::ptr::null_mut(), 2 * PAGE_BYTES, access, MapFlags::SHARED, &event, 0)?;
            Ok(Self { event, address: start.expose_provenance() })
        }
    }

    fn counter(&self, offset: usize) -> &AtomicU64 {
        // SAFETY: it is an aligned word of the mapping, which lasts as long as the ring.
        unsafe { AtomicU64::from_ptr((self.address + offset) as *mut u64) }
    }

    fn word(&self, position: u64) -> u32 {
        // SAFETY: likewise. The kernel writes nothing between the tail and the head.
        unsafe {
            ((self.address + PAGE_BYTES + position as usize % PAGE_BYTES) as *const u32).read_volatile()
        }
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        // SAFETY: nothing borrows from it any more.
        unsafe { munmap(self.address as *mut _, 2 * PAGE_BYTES) }.expect("it is mapped");
    }
}

/// Whether a process was started as a node or worker of the job that has this `founder`, by any warden under this kernel.
///
/// A worker that has been brought back has its checkpoint's variables, which may be an earlier command's. It is known by its node.
pub fn bears_mark(pid: u32, founder: u64) -> bool {
    let parent = || {
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        status.lines().find_map(|line| line.strip_prefix("PPid:")?.trim().parse().ok())
    };
    // A node also adopts the orphans among the program's children.
    let is_nodes = |it: std::fs::DirEntry| {
        std::fs::read_link(it.path())
            .is_ok_and(|it| it.as_os_str().as_encoded_bytes().starts_with(NODES_FILES.as_bytes()))
    };
    has_variable(pid, founder)
        || parent().is_some_and(|it| has_variable(it, founder))
            && std::fs::read_dir(format!("/proc/{pid}/fd")).is_ok_and(|all| all.flatten().any(is_nodes))
}

fn has_variable(pid: u32, founder: u64) -> bool {
    let (start, end) = (format!("{}=", COMMAND_VARIABLE), format!(" {founder}"));
    let is_mark =
        |variable: &[u8]| variable.starts_with(start.as_bytes()) && variable.ends_with(end.as_bytes());
    std::fs::read(format!("/proc/{pid}/environ")).is_ok_and(|all| all.split(|&byte| byte == 0).any(is_mark))
}
