//! What MPI's functions come to when there is one rank. Each leaves out the last arguments, if it has no use for them.

use super::abi::{Constant, Handle, SUCCESS, abi, answer, answer_with};
use super::types::Buffer;
use crate::base::context::{MAIN, ProcessWide, me};
use crate::base::stop;
use crate::remote;
use libc::{c_char, c_int};
use lockclock_protocol::WorkerId;

/// The predefined communicators, types and requests.
const CLASSES: [&[Constant]; 3] = {
    use Constant::*;
    [&[World, Own, NoCommunicator], &[NoType], &[NoRequest, FinishedRequest]]
};
const UNDEFINED: c_int = -32766;
const THREAD_SINGLE: c_int = 0;
/// The lesser of the families' `MPI_MAX_PROCESSOR_NAME`.
const NAME_BYTES: usize = 128;

#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
struct Session {
    initialiser: WorkerId,
    level: c_int,
    is_over: bool,
}

/// In `main`'s process.
static SESSION: ProcessWide<Option<Session>> = ProcessWide::new(None);

/// The address of the function with this name after `MPI_`.
pub fn named(name: &str) -> Option<usize> {
    let function: *const () = match name {
        "Init" => init as _,
        "Init_thread" => init_thread as _,
        "Initialized" => initialized as _,
        "Query_thread" => query_thread as _,
        "Is_thread_main" => is_thread_main as _,
        "Finalize" => finalize as _,
        "Finalized" => finalized as _,
        "Abort" => abort as _,
        "Wtime" => time as _,
        "Wtick" => tick as _,
        "Get_processor_name" => processor_name as _,
        "Comm_rank" | "Comm_test_inter" => property::<0> as _,
        "Comm_size" => property::<1> as _,
        "Comm_dup" => duplicate as _,
        "Comm_split" => split as _,
        "Comm_split_type" => split_by_type as _,
        "Comm_free" => free as _,
        "Comm_f2c" => handle_of::<0> as _,
        "Comm_c2f" => number_of::<0> as _,
        "Type_f2c" => handle_of::<1> as _,
        "Type_c2f" => number_of::<1> as _,
        "Request_f2c" => handle_of::<2> as _,
        "Request_c2f" => number_of::<2> as _,
        // No call returns an error, and no operation is ever applied.
        "Barrier" | "Pcontrol" | "Comm_set_errhandler" | "Errhandler_f2c" | "Op_f2c" | "Info_f2c" => {
            nothing as _
        }
        "Bcast" => broadcast as _,
        "Allreduce" | "Scan" => reduce as _,
        "Reduce" => reduce_to_root as _,
        "Allgather" | "Alltoall" => copy as _,
        "Gather" | "Scatter" => copy_at_root as _,
        "Allgatherv" => gather_at as _,
        "Gatherv" => gather_at_root as _,
        "Scatterv" => scatter_from as _,
        "Alltoallv" => exchange as _,
        _ => return None,
    };
    Some(function.addr())
}

fn session() -> Option<Session> {
    remote::ask(MAIN, |()| SESSION.with(|session| *session), ())?
}

extern "C" fn nothing() -> c_int {
    SUCCESS
}

extern "C" fn init() -> c_int {
    init_thread(0, 0, THREAD_SINGLE, &mut 0)
}

extern "C" fn init_thread(_count: usize, _arguments: usize, level: c_int, provided: &mut c_int) -> c_int {
    let is_many = |variable| std::env::var(variable).is_ok_and(|size| size != "1");
    // Slurm sets the second too, but its tasks make one job.
    if is_many("OMPI_COMM_WORLD_SIZE") || is_many("PMI_SIZE") && std::env::var_os("MPI_LOCALNRANKS").is_some()
    {
        stop(format_args!(
            "called MPI_Init under mpirun, but a job is a single rank and can reach no other; leave mpirun out"
        ));
    }
    let session = Session { initialiser: me(), level, is_over: false };
    remote::ask(MAIN, |session| SESSION.with(|it| *it = Some(session)), session);
    answer(provided, level)
}

extern "C" fn initialized(flag: &mut c_int) -> c_int {
    answer(flag, session().is_some())
}

extern "C" fn query_thread(level: &mut c_int) -> c_int {
    answer(level, session().map_or(THREAD_SINGLE, |it| it.level))
}

extern "C" fn is_thread_main(flag: &mut c_int) -> c_int {
    answer(flag, session().is_some_and(|it| it.initialiser == me()))
}

extern "C" fn finalize() -> c_int {
    remote::ask(MAIN, |()| SESSION.with(|session| session.iter_mut().for_each(|it| it.is_over = true)), ());
    SUCCESS
}

extern "C" fn finalized(flag: &mut c_int) -> c_int {
    answer(flag, session().is_some_and(|it| it.is_over))
}

extern "C" fn abort(_: Handle, status: c_int) -> ! {
    // SAFETY: neither takes a pointer to anything.
    unsafe {
        libc::fflush(std::ptr::null_mut());
        libc::_exit(status)
    }
}

extern "C" fn time() -> f64 {
    let mut now = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: there is room for the time.
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut now) };
    now.tv_sec as f64 + now.tv_nsec as f64 * tick()
}

extern "C" fn tick() -> f64 {
    1e-9
}

unsafe extern "C" fn processor_name(name: *mut c_char, length: &mut c_int) -> c_int {
    // SAFETY: the program owes that much room, which is more than any host's name takes.
    unsafe {
        libc::gethostname(name, NAME_BYTES);
        answer(length, libc::strlen(name) as c_int)
    }
}

extern "C" fn property<const VALUE: c_int>(communicator: Handle, place: &mut c_int) -> c_int {
    if communicator as u32 == abi().constant(Constant::NoCommunicator) as u32 {
        stop(format_args!("asked MPI about the ranks of MPI_COMM_NULL"));
    }
    answer(place, VALUE)
}

/// Without waiting messages or attributes, nothing tells two communicators apart.
unsafe extern "C" fn duplicate(communicator: Handle, new: *mut Handle) -> c_int {
    // SAFETY: the program owes room for it.
    unsafe { answer_with(new, communicator) }
}

unsafe extern "C" fn split(communicator: Handle, colour: c_int, _key: c_int, new: *mut Handle) -> c_int {
    // SAFETY: the same.
    unsafe { if colour == UNDEFINED { free(new) } else { duplicate(communicator, new) } }
}

unsafe extern "C" fn split_by_type(
    communicator: Handle,
    kind: c_int,
    key: c_int,
    _info: Handle,
    new: *mut Handle,
) -> c_int {
    // SAFETY: the same.
    unsafe { split(communicator, kind, key, new) }
}

unsafe extern "C" fn free(communicator: *mut Handle) -> c_int {
    // SAFETY: the same.
    unsafe { duplicate(abi().constant(Constant::NoCommunicator), communicator) }
}

extern "C" fn handle_of<const CLASS: usize>(number: c_int) -> Handle {
    abi().handle_of(CLASSES[CLASS], number)
}

extern "C" fn number_of<const CLASS: usize>(handle: Handle) -> c_int {
    abi().number_of(CLASSES[CLASS], handle)
}

pub fn refuse_other(rank: c_int) -> c_int {
    if rank != 0 {
        stop(format_args!("named rank {rank} to MPI, but a job is a single rank"));
    }
    SUCCESS
}

extern "C" fn broadcast(_buffer: usize, _count: c_int, _kind: Handle, root: c_int) -> c_int {
    refuse_other(root)
}

unsafe extern "C" fn copy(
    from: *mut u8,
    count: c_int,
    kind: Handle,
    to: *mut u8,
    room: c_int,
    to_kind: Handle,
) -> c_int {
    // SAFETY: the program owes two such buffers.
    unsafe { Buffer::new(from, count, kind).send_to(&Buffer::new(to, room, to_kind)) };
    SUCCESS
}

#[rustfmt::skip]
unsafe extern "C" fn copy_at_root(
    from: *mut u8, count: c_int, kind: Handle,
    to: *mut u8, room: c_int, to_kind: Handle, root: c_int,
) -> c_int {
    refuse_other(root);
    // SAFETY: as there.
    unsafe { copy(from, count, kind, to, room, to_kind) }
}

unsafe extern "C" fn reduce(from: *mut u8, to: *mut u8, count: c_int, kind: Handle) -> c_int {
    // SAFETY: as there.
    unsafe { copy(from, count, kind, to, count, kind) }
}

unsafe extern "C" fn reduce_to_root(
    from: *mut u8,
    to: *mut u8,
    count: c_int,
    kind: Handle,
    _operation: Handle,
    root: c_int,
) -> c_int {
    // SAFETY: as there.
    unsafe { copy_at_root(from, count, kind, to, count, kind, root) }
}

#[rustfmt::skip]
unsafe extern "C" fn gather_at(
    from: *mut u8, count: c_int, kind: Handle,
    to: *mut u8, room: &c_int, at: &c_int, to_kind: Handle,
) -> c_int {
    // SAFETY: as there.
    unsafe { Buffer::new(from, count, kind).send_to(&Buffer { index: *at, ..Buffer::new(to, *room, to_kind) }) };
    SUCCESS
}

#[rustfmt::skip]
unsafe extern "C" fn gather_at_root(
    from: *mut u8, count: c_int, kind: Handle,
    to: *mut u8, room: &c_int, at: &c_int, to_kind: Handle, root: c_int,
) -> c_int {
    refuse_other(root);
    // SAFETY: as there.
    unsafe { gather_at(from, count, kind, to, room, at, to_kind) }
}

#[rustfmt::skip]
unsafe extern "C" fn scatter_from(
    from: *mut u8, count: &c_int, at: &c_int, kind: Handle,
    to: *mut u8, room: c_int, to_kind: Handle, root: c_int,
) -> c_int {
    refuse_other(root);
    // SAFETY: as there.
    unsafe { Buffer { index: *at, ..Buffer::new(from, *count, kind) }.send_to(&Buffer::new(to, room, to_kind)) };
    SUCCESS
}

#[rustfmt::skip]
unsafe extern "C" fn exchange(
    from: *mut u8, count: *const c_int, from_at: *const c_int, kind: Handle,
    to: *mut u8, room: &c_int, at: &c_int, to_kind: Handle,
) -> c_int {
    if !abi().is_in_place(from) {
        let receiver = Buffer { index: *at, ..Buffer::new(to, *room, to_kind) };
        // SAFETY: as there. Only a call in place may leave the lists out.
        unsafe { Buffer { index: *from_at, ..Buffer::new(from, *count, kind) }.send_to(&receiver) };
    }
    SUCCESS
}
