//! `READ` and `WRITE`. A deputy holds the unit's lock from a statement's first call to its last, as the thread would.
//!
//! A `WRITE` is gathered, and goes in one RPC. Each item of a `READ` is an RPC, since the next may depend on it.

use super::copies;
use super::items::{Item, Place, Shape};
use super::library::{self, Function, function, procedures};
use super::parameters::{Block, Form, Parameters, Results, Statement};
use super::{ask, is_remote, is_thread, refuse_if_mapped};
use crate::base::context::{Solo, in_program, is_alone};
use crate::base::stop;
use crate::services::output;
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
    /// Where the caller's copy of the library is loaded.
    copy: Option<usize>,
    statement: usize,
    reads: bool,
    begins: Option<Parameters>,
    items: Vec<Item>,
    ends: bool,
}

/// A statement of this thread's that is made in `main`.
struct Remote {
    statement: Statement,
    next: Part,
    gathered_bytes: usize,
    /// It has ended early, and the program's further calls do nothing.
    is_over: bool,
}

static STATEMENTS: Solo<BTreeMap<usize, Remote>> = Solo::new();
/// The statements in progress on the standard output or error, each with the number by which [`output`] knows that.
static PRINTING: Solo<BTreeMap<usize, usize>> = Solo::new();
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
    /// For a deputy. Gives the item of a `READ`, and the results if the statement is over, perhaps early.
    fn run(mut self) -> Option<(ByteBuf, Option<Results>)> {
        copies::choose_at(self.copy);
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
            return Some((read, Some(begun.block.results())));
        }
        BEGUN.with_borrow_mut(|others| others.insert(self.statement, begun));
        Some((read, None))
    }
}

impl Remote {
    /// Takes it out of the list, since sending a part may run the program's exit handlers. `None` if it is made here.
    fn take(block: usize) -> Option<Self> {
        if is_thread() { STATEMENTS.with(|statements| statements.remove(&block)) } else { None }
    }

    fn put_back(self) {
        STATEMENTS.with(|statements| statements.insert(self.statement.address(), self));
    }

    /// Sends its next part, and stores what that has read in `place`.
    fn send(&mut self, place: Option<&Place>) {
        let next = Part { statement: self.next.statement, reads: self.next.reads, ..Part::default() };
        self.next.copy = copies::chosen_base();
        let (read, results) = ask(Part::run, std::mem::replace(&mut self.next, next));
        (self.gathered_bytes, self.is_over) = (0, results.is_some());
        place.inspect(|place| place.store(&read));
        results.into_iter().for_each(|results| self.statement.store(results));
    }
}

fn begin(statement: Statement, reads: bool) {
    if statement.flags() & IS_INTERNAL != 0 || DERIVED_DEPTH.load(Relaxed) > 0 || !is_remote(statement.unit())
    {
        if !reads && statement.flags() & IS_INTERNAL == 0 {
            begin_printing(&statement);
        }
        return statement.make_here();
    } else if statement.flags() & IS_NAMELIST != 0 {
        refuse("a namelist");
    }
    refuse_if_mapped(statement.unit(), !reads);
    let next =
        Part { statement: statement.address(), reads, begins: Some(statement.copy()), ..Part::default() };
    Remote { statement, next, gathered_bytes: 0, is_over: false }.put_back();
}

unsafe fn transfer(function: &'static Function, shape: Shape, arguments: [usize; 4]) {
    let [block, item, first, second] = arguments;
    let Some(mut remote) = Remote::take(block) else {
        // SAFETY: that is the call which the program made.
        unsafe { function.call(arguments) };
        return;
    };
    if !remote.is_over {
        // SAFETY: the program has passed such an item.
        let place = unsafe { Place::of(shape, item as _, [first, second]) };
        let item = place.copy(function.reference(), [first, second]);
        remote.gathered_bytes += size_of::<Item>() + item.bytes.len();
        remote.next.items.push(item);
        if remote.next.reads {
            remote.send(Some(&place));
        } else if remote.gathered_bytes > BATCH_BYTES {
            remote.send(None);
        }
    }
    remote.put_back();
}

fn end(statement: Statement) {
    let Some(mut remote) = Remote::take(statement.address()) else {
        let address = statement.address();
        statement.make_here();
        return end_printing(address);
    };
    remote.next.ends = true;
    if !remote.is_over {
        remote.send(None);
    }
}

/// The library writes each record by itself, and would hold the unit's lock in between. So a statement is one call.
fn begin_printing(statement: &Statement) {
    if in_program()
        && !is_alone()
        && let Some(index) = super::standard_index(statement.unit())
    {
        PRINTING.with(|printing| printing.insert(statement.address(), index));
        output::begin_call(index);
    }
}

fn end_printing(statement: usize) {
    if let Some(index) = in_program().then(|| PRINTING.with(|printing| printing.remove(&statement))).flatten()
    {
        output::end_call(index);
    }
}

fn refuse(what: &str) -> ! {
    stop(format_args!(
        "read or wrote {what} on a Fortran unit, which works only in main; use an internal unit"
    ))
}

procedures! {
    [_gfortran_st_read] -> () = |real, [block, ..]| begin(Statement::new(real, Form::Transfer, block), true);
    [_gfortran_st_write] -> () = |real, [block, ..]| begin(Statement::new(real, Form::Transfer, block), false);
    [_gfortran_st_read_done, _gfortran_st_write_done] -> () = |real, [block, ..]| end(Statement::new(real, Form::Transfer, block));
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
    [_gfortran_transfer_derived] -> () = |real, [block, item, procedure, _]| transfer_derived(real, block, item, procedure);
}

/// The library calls the program's procedure, which could not run in a deputy.
unsafe fn transfer_derived(function: &Function, block: usize, item: usize, procedure: usize) {
    if Remote::take(block).is_some() {
        refuse("a type with its own procedure for that");
    }
    DERIVED_DEPTH.fetch_add(1, Relaxed);
    // SAFETY: the caller's promise.
    unsafe { function.get()(block, item, procedure, 0) };
    DERIVED_DEPTH.fetch_sub(1, Relaxed);
}
