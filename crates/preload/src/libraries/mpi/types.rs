//! The types that a program derives, and the copy that a message to the rank itself comes to.
//!
//! `main`'s process keeps each one's [`Layout`], under the code that is part of its handle.

use super::abi::{Abi, Constant, Handle, SUCCESS, TYPE_CODES, abi, answer_with};
use super::layout::Layout;
use crate::base::context::{MAIN, ProcessWide};
use crate::base::stop;
use crate::remote;
use libc::c_int;

struct Derived {
    /// `None` if it is made of a type that is not known here. It then serves only where no byte is copied.
    layouts: Vec<Option<Layout>>,
    free_codes: Vec<usize>,
}

static DERIVED: ProcessWide<Derived> =
    ProcessWide::new(Derived { layouts: Vec::new(), free_codes: Vec::new() });

/// The address of the function with this name after `MPI_`.
pub fn named(name: &str) -> Option<usize> {
    let function: *const () = match name {
        "Type_contiguous" => contiguous as _,
        "Type_vector" => vector as _,
        "Type_create_hvector" => vector_in_bytes as _,
        "Type_indexed" => indexed as _,
        "Type_create_struct" => structure as _,
        "Type_create_subarray" => subarray as _,
        "Type_commit" => commit as _,
        "Type_free" => free as _,
        _ => return None,
    };
    Some(function.addr())
}

fn layout_of(kind: Handle) -> Option<Layout> {
    let find = |code: usize| DERIVED.with(|derived| derived.layouts.get(code).cloned().flatten());
    abi().plain_layout(kind).or_else(|| remote::ask(MAIN, find, abi().code_of(kind)).flatten())
}

fn length(count: c_int) -> usize {
    count.try_into().unwrap_or_else(|_| stop(format_args!("gave MPI a count of {count}")))
}

/// One side of a message.
pub struct Buffer {
    pub start: *mut u8,
    /// How many items after that it begins.
    pub index: c_int,
    pub count: c_int,
    pub kind: Handle,
}

impl Buffer {
    pub fn new(start: *mut u8, count: c_int, kind: Handle) -> Self {
        Self { start, index: 0, count, kind }
    }

    fn place(&self) -> (*mut u8, Layout) {
        let Some(item) = layout_of(self.kind) else {
            stop(format_args!(
                "had MPI copy items of a rare type, or of one derived from that, which lockclock's single rank cannot; use MPI_BYTE"
            ))
        };
        (self.start.wrapping_offset(self.index as isize * item.extent()), item.array(length(self.count)))
    }

    /// Gives the message's size. If either side is `MPI_IN_PLACE`, nothing else of it counts.
    ///
    /// # Safety
    /// Both must be as they say.
    pub unsafe fn send_to(&self, receiver: &Self) -> usize {
        if self.count == 0 || abi().is_in_place(self.start) || abi().is_in_place(receiver.start) {
            return 0;
        }
        let ((from, message), (to, room)) = (self.place(), receiver.place());
        if message.size > room.size {
            stop(format_args!(
                "had MPI pass {} bytes to a receive with room for {}",
                message.size, room.size
            ));
        }
        // SAFETY: the caller's promise.
        unsafe { message.copy(from, &room, to) };
        message.size
    }
}

/// # Safety
/// There must be room for a handle. Here and below, the program also owes arrays of the lengths that it gives.
unsafe fn derive(layout: Option<Layout>, new: *mut Handle) -> c_int {
    fn keep(layout: Option<Layout>) -> usize {
        DERIVED.with(|Derived { layouts, free_codes }| {
            let code = free_codes.pop().unwrap_or(layouts.len());
            layouts.resize(layouts.len().max(code + 1), None);
            layouts[code] = layout;
            code
        })
    }
    // MPICH pads only structs.
    let layout = if let Abi::Mpich = abi() { layout } else { layout.map(Layout::padded) };
    let Some(code) = remote::ask(MAIN, keep, layout).filter(|&code| code < TYPE_CODES) else {
        stop(format_args!("has derived over {TYPE_CODES} types of MPI's; give some to MPI_Type_free"))
    };
    // SAFETY: the caller's promise.
    unsafe { answer_with(new, abi().made(code)) }
}

unsafe extern "C" fn contiguous(count: c_int, kind: Handle, new: *mut Handle) -> c_int {
    // SAFETY: as above.
    unsafe { derive(layout_of(kind).map(|item| item.array(length(count))), new) }
}

unsafe extern "C" fn vector(
    count: c_int,
    block: c_int,
    stride: c_int,
    kind: Handle,
    new: *mut Handle,
) -> c_int {
    let extent = layout_of(kind).map_or(0, |item| item.extent());
    // SAFETY: as above.
    unsafe { vector_in_bytes(count, block, stride as isize * extent, kind, new) }
}

unsafe extern "C" fn vector_in_bytes(
    count: c_int,
    block: c_int,
    stride: isize,
    kind: Handle,
    new: *mut Handle,
) -> c_int {
    // SAFETY: as above.
    unsafe {
        derive(layout_of(kind).map(|item| item.array(length(block)).repeated(length(count), stride)), new)
    }
}

unsafe extern "C" fn indexed(
    count: c_int,
    blocks: *const c_int,
    starts: *const c_int,
    kind: Handle,
    new: *mut Handle,
) -> c_int {
    // SAFETY: as above.
    unsafe {
        let join = |item: Layout| {
            let part = |at| (*starts.add(at) as isize * item.extent(), item.array(length(*blocks.add(at))));
            Layout::joined((0..length(count)).map(part).collect())
        };
        derive(layout_of(kind).map(join), new)
    }
}

unsafe extern "C" fn structure(
    count: c_int,
    blocks: *const c_int,
    offsets: *const isize,
    kinds: *const Handle,
    new: *mut Handle,
) -> c_int {
    // SAFETY: as above.
    unsafe {
        let part = |at| {
            Some((*offsets.add(at), layout_of(abi().handle_at(kinds, at))?.array(length(*blocks.add(at)))))
        };
        let parts: Option<_> = (0..length(count)).map(part).collect();
        derive(parts.map(|parts| Layout::joined(parts).padded()), new)
    }
}

unsafe extern "C" fn subarray(
    dimensions: c_int,
    sides: *const c_int,
    counts: *const c_int,
    starts: *const c_int,
    order: c_int,
    kind: Handle,
    new: *mut Handle,
) -> c_int {
    let mut fastest_first = Vec::from_iter(0..length(dimensions));
    if order == abi().order_of_c() {
        fastest_first.reverse();
    }
    let slice = |item: Layout, at: usize| {
        // SAFETY: as above.
        let [side, count, start] = [sides, counts, starts].map(|list| length(unsafe { *list.add(at) }));
        if start + count > side {
            stop(format_args!("gave MPI_Type_create_subarray a part that reaches beyond its array"));
        }
        item.slice(side, start, count)
    };
    // SAFETY: as above.
    unsafe { derive(layout_of(kind).map(|item| fastest_first.into_iter().fold(item, slice)), new) }
}

extern "C" fn commit() -> c_int {
    SUCCESS
}

/// What was derived from it has a copy of its layout.
unsafe extern "C" fn free(kind: *mut Handle) -> c_int {
    fn forget(code: usize) {
        DERIVED.with(|derived| {
            if let Some(layout) = derived.layouts.get_mut(code) {
                *layout = None;
                derived.free_codes.push(code);
            }
        })
    }
    // SAFETY: as above.
    let freed = unsafe { abi().replace(kind, 0, abi().constant(Constant::NoType)) };
    remote::ask(MAIN, forget, abi().code_of(freed));
    SUCCESS
}
