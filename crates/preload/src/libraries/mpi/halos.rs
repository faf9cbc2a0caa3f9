//! What a stencil code calls even when it has no neighbour: Cartesian grids, and messages to `MPI_PROC_NULL`.
//!
//! Only `MPI_Sendrecv` may go to the rank itself, so no message ever waits, and every request is finished from the start.

use super::abi::{CODES, Constant, Handle, SUCCESS, abi, answer, answer_with};
use super::functions::refuse_other;
use super::types::Buffer;
use crate::base::stop;
use libc::c_int;

const ANY_TAG: c_int = -1;

/// The address of the function with this name after `MPI_`.
pub fn named(name: &str) -> Option<usize> {
    let function: *const () = match name {
        "Dims_create" => choose_sides as _,
        "Cart_create" => make_grid as _,
        "Cartdim_get" => count_sides as _,
        "Cart_get" => describe_grid as _,
        "Cart_coords" => coordinates as _,
        "Cart_rank" => rank_at as _,
        "Cart_shift" => neighbours as _,
        "Send" | "Ssend" => send as _,
        "Recv" => receive as _,
        "Isend" | "Issend" | "Irecv" => begin as _,
        "Sendrecv" => exchange as _,
        "Wait" => wait as _,
        "Waitall" => wait_for_all as _,
        "Status_c2f" => copy_status as _,
        _ => return None,
    };
    Some(function.addr())
}

/// # Safety
/// The array must have so many items.
unsafe fn fill(array: *mut c_int, count: c_int, item: impl Fn(usize) -> c_int) -> c_int {
    // SAFETY: the caller's promise.
    (0..count as usize).for_each(|index| unsafe { array.add(index).write(item(index)) });
    SUCCESS
}

unsafe extern "C" fn choose_sides(ranks: c_int, count: c_int, sides: *mut c_int) -> c_int {
    // SAFETY: here and below, the program owes arrays of the lengths that it gives, and room for each result.
    let ranks = (0..count as usize).map(|at| unsafe { *sides.add(at) }).fold(ranks, c_int::max);
    if ranks != 1 {
        stop(format_args!("called MPI_Dims_create for {ranks} ranks, but a job is a single one"));
    }
    // SAFETY: as above.
    unsafe { fill(sides, count, |_| 1) }
}

/// A grid's code has a bit for each dimension that is periodic, and one above those.
unsafe extern "C" fn make_grid(
    _: Handle,
    count: c_int,
    sides: *const c_int,
    periods: *const c_int,
    _reorder: c_int,
    new: *mut Handle,
) -> c_int {
    // SAFETY: as above.
    unsafe {
        if count as u32 >= CODES.ilog2() || (0..count as usize).any(|at| *sides.add(at) != 1) {
            stop(format_args!(
                "asked MPI for a grid of several ranks or of over 8 dimensions, but a job is a single rank"
            ));
        }
        let code =
            (0..count as usize).fold(1 << count, |code, at| code | usize::from(*periods.add(at) != 0) << at);
        answer_with(new, abi().made(code))
    }
}

fn dimensions(grid: Handle) -> c_int {
    match abi().code_of(grid) {
        code @ 1..CODES => code.ilog2() as c_int,
        _ => stop(format_args!("asked MPI about the grid of a communicator that has none")),
    }
}

fn is_periodic(grid: Handle, dimension: usize) -> bool {
    if dimension >= dimensions(grid) as usize {
        stop(format_args!(
            "asked MPI about dimension {} of a grid that has {}",
            dimension as c_int,
            dimensions(grid)
        ));
    }
    abi().code_of(grid) >> dimension & 1 == 1
}

extern "C" fn count_sides(grid: Handle, count: &mut c_int) -> c_int {
    answer(count, dimensions(grid))
}

unsafe extern "C" fn describe_grid(
    grid: Handle,
    room: c_int,
    sides: *mut c_int,
    periods: *mut c_int,
    own: *mut c_int,
) -> c_int {
    // SAFETY: as above.
    unsafe {
        fill(sides, room.min(dimensions(grid)), |_| 1);
        fill(periods, room.min(dimensions(grid)), |at| is_periodic(grid, at).into());
        coordinates(grid, 0, room, own)
    }
}

unsafe extern "C" fn coordinates(grid: Handle, rank: c_int, room: c_int, place: *mut c_int) -> c_int {
    refuse_other(rank);
    // SAFETY: as above.
    unsafe { fill(place, room.min(dimensions(grid)), |_| 0) }
}

unsafe extern "C" fn rank_at(grid: Handle, coordinates: *const c_int, rank: &mut c_int) -> c_int {
    // SAFETY: as above.
    if (0..dimensions(grid) as usize).any(|at| unsafe { *coordinates.add(at) } != 0 && !is_periodic(grid, at))
    {
        stop(format_args!("called MPI_Cart_rank for a place beyond the grid, which has a single rank"));
    }
    answer(rank, 0)
}

unsafe extern "C" fn neighbours(
    grid: Handle,
    dimension: c_int,
    distance: c_int,
    before: *mut c_int,
    after: *mut c_int,
) -> c_int {
    let rank = if is_periodic(grid, dimension as usize) || distance == 0 { 0 } else { nobody() };
    // SAFETY: as above.
    unsafe { (*before, *after) = (rank, rank) };
    SUCCESS
}

fn nobody() -> c_int {
    abi().nobody_and_anybody().0
}

extern "C" fn send(_buffer: usize, _count: c_int, _kind: Handle, peer: c_int) -> c_int {
    if peer != nobody() {
        stop(format_args!(
            "had MPI pass a message to or from rank {peer}, but a job is a single rank, which can reach itself only by one MPI_Sendrecv"
        ));
    }
    SUCCESS
}

unsafe extern "C" fn receive(
    _: usize,
    _: c_int,
    _: Handle,
    peer: c_int,
    _tag: c_int,
    _: Handle,
    status: *mut c_int,
) -> c_int {
    // SAFETY: as above.
    unsafe { abi().describe(status, 0, peer, ANY_TAG, 0) };
    send(0, 0, 0, peer)
}

unsafe extern "C" fn begin(
    _: usize,
    _: c_int,
    _: Handle,
    peer: c_int,
    _tag: c_int,
    _: Handle,
    request: *mut Handle,
) -> c_int {
    send(0, 0, 0, peer);
    // SAFETY: as above.
    unsafe { answer_with(request, abi().constant(Constant::FinishedRequest)) }
}

#[rustfmt::skip]
unsafe extern "C" fn exchange(
    from: *mut u8, count: c_int, kind: Handle, target: c_int, tag: c_int,
    to: *mut u8, room: c_int, to_kind: Handle, source: c_int, wanted_tag: c_int,
    _: Handle, status: *mut c_int,
) -> c_int {
    if target != 0 || ![0, abi().nobody_and_anybody().1].contains(&source) {
        send(0, 0, 0, target);
        // SAFETY: as above.
        return unsafe { receive(0, 0, 0, source, 0, 0, status) };
    }
    if ![tag, ANY_TAG].contains(&wanted_tag) {
        stop(format_args!("called MPI_Sendrecv with a message that does not fit its own receive"));
    }
    // SAFETY: as above.
    unsafe {
        let bytes = Buffer::new(from, count, kind).send_to(&Buffer::new(to, room, to_kind));
        abi().describe(status, 0, 0, tag, bytes);
    }
    SUCCESS
}

unsafe extern "C" fn wait(request: *mut Handle, status: *mut c_int) -> c_int {
    // SAFETY: as above.
    unsafe { wait_for_all(1, request, status) }
}

unsafe extern "C" fn wait_for_all(count: c_int, requests: *mut Handle, statuses: *mut c_int) -> c_int {
    let (none, (nobody, anybody)) = (abi().constant(Constant::NoRequest), abi().nobody_and_anybody());
    for index in 0..count as usize {
        // SAFETY: as above.
        unsafe {
            let source = if abi().replace(requests, index, none) == none { anybody } else { nobody };
            abi().describe(statuses, index, source, ANY_TAG, 0);
        }
    }
    SUCCESS
}

/// Fortran's has the same fields.
unsafe extern "C" fn copy_status(from: *const c_int, to: *mut c_int) -> c_int {
    // SAFETY: as above.
    unsafe { from.copy_to(to, abi().status_fields()) };
    SUCCESS
}
