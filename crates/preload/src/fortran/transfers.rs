//! `READ` and `WRITE`. A deputy holds the unit's lock from a statement's first call to its last, as the thread would.
//!
//! A `WRITE` is gathered, and goes in one errand. Each item of a `READ` is an errand, since the next may depend on it.

use super::items::{Item, Place, Shape};
use super::library::{self, Function, function, procedures};
use super::parameters::{Block, Common, Form, Parameters, Results};
use super::{ask, is_remote, is_thread, refuse_if_mapped};
use crate::base::context::Solo;
use crate::base::stop;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// A `WRITE` that has gathered this much sends it on.
const BATCH_BYTES: usize = 1 << 20;
const IS_INTERNAL: u32 = 1 << 14;
const IS_NAMELIST: u32 = 1 << 15;

/// The next part of a statement, which is named by the address of its block in the caller.
#[derive(Default, Serialize, Deserialize)]
struct Part {
    statement: usize,
    reads: bool,
    begins: Option<Parameters>,
    items: Vec<Item>,
    ends: bool,
}

#[derive(Serialize, Deserialize)]
struct Progress {
    /// The item of a `READ`.
    read: ByteBuf,
    /// The statement is over, perhaps early.
    results: Option<Results>,
}

/// A statement of this thread's that is made in `main`.
struct Remote {
    next: Part,
    gathered_bytes: usize,
    /// It has ended early, and the program's further calls do nothing.
    is_over: bool,
}

static STATEMENTS: Solo<BTreeMap<usize, Remote>> = Solo::new(BTreeMap::new());
/// How many procedures for derived types are running. Their statements are part of one that is made here.
static DERIVED_DEPTH: AtomicUsize = AtomicUsize::new(0);

/// A statement that a deputy has begun. It is ended if the caller dies.
struct Begun {
    block: Block,
    end: Option<library::Real>,
}

impl Begun {
    fn end(&mut self) {
        // SAFETY: the statement has begun, and ends once.
        self.end.take().map(|end| unsafe { end(self.block.address(), 0, 0, 0) });
    }
}

impl Drop for Begun {
    fn drop(&mut self) {
        self.end();
    }
}

thread_local! {
    static BEGUN: RefCell<BTreeMap<usize, Begun>> = const { RefCell::new(BTreeMap::new()) };
}

impl Part {
    /// For a deputy.
    fn run(mut self) -> Option<Progress> {
        let [begin, end] = match self.reads {
            true => [function!(_gfortran_st_read), function!(_gfortran_st_read_done)],
            false => [function!(_gfortran_st_write), function!(_gfortran_st_write_done)],
        };
        let mut begun = match self.begins {
            None => BEGUN.with_borrow_mut(|begun| begun.remove(&self.statement))?,
            Some(parameters) => {
                let (mut block, end) = (Block::of(parameters), end.reference().find());
                // SAFETY: the block is as the program made it, with copies of all that it points to.
                unsafe { begin.reference().find()?(block.address(), 0, 0, 0) };
                Begun { block, end }
            }
        };
        // SAFETY: the statement has begun.
        self.items.iter_mut().try_for_each(|item| unsafe { item.transfer(begun.block.address()) })?;
        let read = match self.items.pop() {
            Some(item) if self.reads => item.bytes,
            _ => ByteBuf::new(),
        };
        if self.ends || begun.block.has_failed() {
            begun.end();
            return Some(Progress { read, results: Some(begun.block.results()) });
        }
        BEGUN.with_borrow_mut(|others| others.insert(self.statement, begun));
        Some(Progress { read, results: None })
    }
}

/// Sends the next part of a statement, and stores what it has read in `place`.
unsafe fn send(block: *mut Common, place: Option<&Place>) {
    let part = with_remote(block, |remote| {
        remote.gathered_bytes = 0;
        let next = Part { statement: block.addr(), reads: remote.next.reads, ..Part::default() };
        std::mem::replace(&mut remote.next, next)
    });
    let Progress { read, results } = ask(Part::run, part.expect("the statement has begun"));
    // SAFETY: the caller's promise.
    unsafe {
        place.inspect(|place| place.store(&read));
        if let Some(results) = results {
            with_remote(block, |remote| remote.is_over = true);
            results.store(block, Form::Transfer);
        }
    }
}

fn with_remote<R>(block: *mut Common, work: impl FnOnce(&mut Remote) -> R) -> Option<R> {
    if is_thread() { STATEMENTS.with(|statements| statements.get_mut(&block.addr()).map(work)) } else { None }
}

unsafe fn begin(function: &Function, reads: bool, block: *mut Common) {
    // SAFETY: the program has made such a block.
    unsafe {
        let Common { flags, unit, .. } = *block;
        if flags & IS_INTERNAL != 0 || DERIVED_DEPTH.load(Relaxed) > 0 || !is_remote(unit) {
            return function.call_on(block);
        } else if flags & IS_NAMELIST != 0 {
            refuse("a namelist");
        }
        refuse_if_mapped(unit, !reads);
        let begins = Some(Parameters::of(block, Form::Transfer));
        let next = Part { statement: block.addr(), reads, begins, ..Part::default() };
        STATEMENTS.with(|all| all.insert(block.addr(), Remote { next, gathered_bytes: 0, is_over: false }));
    }
}

unsafe fn transfer(
    function: &'static Function,
    shape: Shape,
    arguments @ [block, item, first, second]: [usize; 4],
) {
    let (block, numbers) = (block as *mut Common, [first, second]);
    // SAFETY: the program has passed such an item.
    unsafe {
        match with_remote(block, |remote| (remote.is_over, remote.next.reads)) {
            None => _ = function.call(arguments),
            Some((true, _)) => {}
            Some((false, reads)) => {
                let place = Place::of(shape, item as _, numbers);
                let item = place.copy(function.reference(), numbers);
                let gathered = with_remote(block, |remote| {
                    remote.gathered_bytes += size_of::<Item>() + item.bytes.len();
                    remote.next.items.push(item);
                    remote.gathered_bytes
                });
                if reads {
                    send(block, Some(&place));
                } else if gathered > Some(BATCH_BYTES) {
                    send(block, None);
                }
            }
        }
    }
}

unsafe fn end(function: &Function, block: *mut Common) {
    let is_over = with_remote(block, |remote| {
        remote.next.ends = true;
        remote.is_over
    });
    // SAFETY: the program has begun this statement.
    unsafe {
        match is_over {
            None => return function.call_on(block),
            Some(false) => send(block, None),
            Some(true) => {}
        }
    }
    STATEMENTS.with(|statements| statements.remove(&block.addr()));
}

fn refuse(what: &str) -> ! {
    stop(format_args!(
        "read or wrote {what} on a Fortran unit, which works only in main; use an internal unit"
    ))
}

procedures! {
    [_gfortran_st_read] -> () = |real, [block, ..]| begin(real, true, block as _);
    [_gfortran_st_write] -> () = |real, [block, ..]| begin(real, false, block as _);
    [_gfortran_st_read_done, _gfortran_st_write_done] -> () = |real, [block, ..]| end(real, block as _);
    [
        _gfortran_transfer_integer, _gfortran_transfer_integer_write, _gfortran_transfer_logical,
        _gfortran_transfer_logical_write, _gfortran_transfer_real, _gfortran_transfer_real_write,
        _gfortran_transfer_real128, _gfortran_transfer_real128_write, _gfortran_transfer_unsigned,
        _gfortran_transfer_unsigned_write
    ] -> () = |real, arguments| transfer(real, Shape::Number, arguments);
    [
        _gfortran_transfer_complex, _gfortran_transfer_complex_write, _gfortran_transfer_complex128,
        _gfortran_transfer_complex128_write
    ] -> () = |real, arguments| transfer(real, Shape::Complex, arguments);
    [_gfortran_transfer_character, _gfortran_transfer_character_write] -> () = |real, arguments| transfer(real, Shape::Text, arguments);
    [_gfortran_transfer_character_wide, _gfortran_transfer_character_wide_write] -> ()
        = |real, arguments| transfer(real, Shape::WideText, arguments);
    [_gfortran_transfer_array, _gfortran_transfer_array_write] -> () = |real, arguments| transfer(real, Shape::Array, arguments);
    [_gfortran_transfer_derived] -> () = |real, [block, item, procedure, _]| transfer_derived(real, block as _, item, procedure);
}

/// The library calls the program's procedure, which could not run in a deputy.
unsafe fn transfer_derived(function: &Function, block: *mut Common, item: usize, procedure: usize) {
    if with_remote(block, |_| ()).is_some() {
        refuse("a type with its own procedure for that");
    }
    DERIVED_DEPTH.fetch_add(1, Relaxed);
    // SAFETY: the caller's promise.
    unsafe { function.get()(block.addr(), item, procedure, 0) };
    DERIVED_DEPTH.fetch_sub(1, Relaxed);
}
