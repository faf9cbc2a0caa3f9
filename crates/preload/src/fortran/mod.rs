//! Fortran's units work from any thread. All of them are open in `main`'s copy of libgfortran, and other threads'
//! statements are RPCs there.
//!
//! gfortran turns a statement into a call with a block of `parameters`. A `READ` or `WRITE` goes on with a call for
//! each item, and one to end it (`transfers`). Internal units stay in their thread. So do the standard output and
//! error, unless the program opens or closes them: their descriptors lead to `main` anyway.

mod copies;
mod items;
mod library;
mod numerics;
mod options;
mod parameters;
mod random;
mod transfers;

pub use library::{close_units, flush_units, keep_units_open};
pub use options::Options;

use crate::base::commons::{Place, Record};
use crate::base::context::{MAIN, in_program, me};
use crate::base::interposers::routed;
use crate::base::program::first_variable;
use crate::base::stop;
use crate::remote::{self, Carried, mapped};
use crate::services::streams;
use crate::trap::place;
use libc::c_int;
use library::{Function, Reference, function, procedures};
use lockclock::runtime;
use numerics::{Modes, Traces};
use parameters::{Block, Form, Parameters, Results, Statement};
use std::ptr::from_mut;
use std::sync::OnceLock;

/// The units of the standard input, output and error. The library lets the environment choose others.
fn standard_units() -> [c_int; 3] {
    static UNITS: OnceLock<[c_int; 3]> = OnceLock::new();
    // A deputy may be the first to ask, and the present environment is shared.
    let chosen = |name: &str| {
        first_variable(name.as_bytes())?.to_str().ok().filter(|text| !text.starts_with('+'))?.parse().ok()
    };
    let usual = [("GFORTRAN_STDIN_UNIT", 5), ("GFORTRAN_STDOUT_UNIT", 6), ("GFORTRAN_STDERR_UNIT", 0)];
    *UNITS.get_or_init(|| runtime::privately(|| usual.map(|(name, unit)| chosen(name).unwrap_or(unit))))
}

/// 0 for the standard output, and 1 for the standard error.
fn standard_index(unit: c_int) -> Option<usize> {
    standard_units()[1..].iter().position(|&standard| standard == unit)
}

// SAFETY: zeroes mean that neither unit has been opened or closed.
static IS_REDIRECTED: Record<[bool; 2]> = unsafe { Record::at(Place::StandardUnits) };

/// For a deputy: makes a statement without items.
fn run_statement((function, parameters): (Reference, Parameters)) -> Option<Results> {
    let (function, mut block) = (function.find()?, Block::of(parameters));
    // SAFETY: the block is as the program made it, with copies of all that it points to.
    unsafe { function(block.address(), 0, 0, 0) };
    Some(block.results())
}

fn is_thread() -> bool {
    in_program() && me() != MAIN
}

/// Whether this thread's transfers on a unit are to be made in `main`.
fn is_remote(unit: c_int) -> bool {
    is_thread() && standard_index(unit).is_none_or(|index| IS_REDIRECTED.glance_at(|units| units[index]))
}

fn ask<A: Carried, R: Carried>(work: fn(A) -> Option<R>, argument: A) -> R {
    fn run<A, R>((work, modes, argument): (usize, Modes, A)) -> Option<(R, Traces)> {
        // SAFETY: it is the address of such a function, which is the same in every worker.
        let work = unsafe { std::mem::transmute::<usize, fn(A) -> Option<R>>(work) };
        let (result, traces) = modes.run(|| work(argument));
        Some((result?, traces))
    }
    let errno = numerics::errno();
    crate::services::mappings::signs::before_giving();
    let ask = || {
        place::tell_if_changed();
        remote::ask(MAIN, run::<A, R>, (work as usize, Modes::present(), argument))
    };
    let (result, traces) = runtime::pause::forbidden(ask).flatten().unwrap_or_else(|| {
        stop(format_args!(
            "used a Fortran unit, but main has not loaded libgfortran 5; link the program with it"
        ))
    });
    traces.leave(errno);
    result
}

fn descriptor_of(unit: c_int) -> c_int {
    let unit = [Some(unit as u64), None, None, None];
    ask(run_intrinsic, (function!(_gfortran_fnum_i4).reference(), unit)).0 as c_int
}

/// To be called before a statement on this unit is made in `main`.
fn refuse_if_mapped(unit: c_int, may_write: bool) {
    if mapped::are_any() {
        mapped::refuse_deputy(descriptor_of(unit), may_write, "main's Fortran unit");
    }
}

fn execute(statement: Statement) {
    let (form, unit) = (statement.form, statement.unit());
    if in_program() && statement.is_asynchronous() {
        stop(format_args!(
            "opened a Fortran unit with asynchronous='yes', but libgfortran's own thread cannot use shared memory; \
             open it without that"
        ));
    }
    if in_program()
        && matches!(form, Form::Open | Form::Close)
        && let Some(index) = standard_index(unit)
    {
        // Whoever prints after this has synchronised with this thread, and so sees the mark.
        IS_REDIRECTED.announce(|is_redirected| is_redirected[index] = true);
    }
    if !is_thread() || form == Form::Position && !is_remote(unit) {
        return statement.make_here();
    } else if matches!(form, Form::Position | Form::Close) {
        refuse_if_mapped(unit, true);
    } else if matches!(form, Form::Open | Form::Inquire) {
        place::tell_or_stop();
    }
    // No trap sees the deputy's seek.
    if unit == standard_units()[0] && statement.function.name == c"_gfortran_st_rewind" {
        streams::before_seek(descriptor_of(unit), 0, libc::SEEK_SET);
    }
    statement.store(ask(run_statement, (statement.function.reference(), statement.copy())));
}

/// The arguments of one of GNU Fortran's own procedures on units. Each is absent, or points to a few bytes.
type Values = [Option<u64>; 4];

/// For a deputy: gives what such a procedure returned, and what it has made of its arguments.
fn run_intrinsic((function, mut values): (Reference, Values)) -> Option<(usize, Values)> {
    let [first, second, third, fourth] =
        values.each_mut().map(|it| it.as_mut().map_or(0, |value| from_mut(value).expose_provenance()));
    // SAFETY: each pointer is null where the program's was, and otherwise leads to enough bytes.
    Some((unsafe { function.find()?(first, second, third, fourth) }, values))
}

/// `sizes` are those of what the arguments point to.
unsafe fn call_intrinsic(function: &'static Function, sizes: &[usize], pointers: [usize; 4]) -> usize {
    // SAFETY: the caller's promise.
    unsafe {
        if !is_thread() {
            return function.call(pointers);
        }
        let mut given = Values::default();
        for (index, &size) in sizes.iter().enumerate().filter(|&(index, _)| pointers[index] != 0) {
            from_mut(given[index].insert(0)).cast::<u8>().copy_from(pointers[index] as _, size);
        }
        let (result, values) = ask(run_intrinsic, (function.reference(), given));
        for index in (0..sizes.len()).filter(|&index| values[index] != given[index]) {
            (pointers[index] as *mut u8)
                .copy_from(values[index].unwrap_or(0).to_le_bytes().as_ptr(), sizes[index]);
        }
        result
    }
}

procedures! {
    [_gfortran_st_open] -> () = |real, [block, ..]| execute(Statement::new(real, Form::Open, block));
    [_gfortran_st_close] -> () = |real, [block, ..]| execute(Statement::new(real, Form::Close, block));
    [_gfortran_st_inquire] -> () = |real, [block, ..]| execute(Statement::new(real, Form::Inquire, block));
    [_gfortran_st_wait_async] -> () = |real, [block, ..]| execute(Statement::new(real, Form::Wait, block));
    [_gfortran_st_backspace, _gfortran_st_endfile, _gfortran_st_flush, _gfortran_st_rewind] -> ()
        = |real, [block, ..]| execute(Statement::new(real, Form::Position, block));

    [_gfortran_flush_i4, _gfortran_ftell, _gfortran_fnum_i4, _gfortran_isatty_l4] -> usize
        = |real, pointers| call_intrinsic(real, &[4], pointers);
    [_gfortran_flush_i8] -> usize = |real, pointers| call_intrinsic(real, &[8], pointers);
    [_gfortran_fseek_sub] -> usize = |real, pointers| call_intrinsic(real, &[4, 8, 4, 4], pointers);
    [_gfortran_ftell_i1_sub] -> usize = |real, pointers| call_intrinsic(real, &[4, 1], pointers);
    [_gfortran_ftell_i2_sub] -> usize = |real, pointers| call_intrinsic(real, &[4, 2], pointers);
    [_gfortran_ftell_i4_sub] -> usize = |real, pointers| call_intrinsic(real, &[4, 4], pointers);
    [_gfortran_ftell_i8_sub] -> usize = |real, pointers| call_intrinsic(real, &[4, 8], pointers);

    // In a thread, these would find no unit open, and say nothing of it.
    [
        _gfortran_fget, _gfortran_fget_i4_sub, _gfortran_fgetc, _gfortran_fgetc_i4_sub, _gfortran_fgetc_i8_sub, _gfortran_fputc,
        _gfortran_fputc_i4_sub, _gfortran_fputc_i8_sub, _gfortran_fnum_i8, _gfortran_isatty_l8, _gfortran_fstat_i4,
        _gfortran_fstat_i4_sub, _gfortran_fstat_i8, _gfortran_fstat_i8_sub,
    ] -> usize = |real, arguments| {
        if is_thread() {
            stop(format_args!("called {}, which works only in main; use READ, WRITE or INQUIRE", real.name.to_string_lossy()));
        }
        real.call(arguments)
    };
}

/// The library flushes all units before it runs another program, but a thread's copy has none open.
fn before_command(caller: usize, function: &'static Function) -> usize {
    copies::choose_for(caller);
    if is_thread() {
        ask(run_intrinsic, (function!(_gfortran_flush_i4).reference(), Values::default()));
    }
    function.get() as usize
}

routed! {
    _gfortran_system = |_, caller| before_command(caller, function!(_gfortran_system));
    _gfortran_system_sub = |_, caller| before_command(caller, function!(_gfortran_system_sub));
    _gfortran_execute_command_line_i4 = |_, caller| before_command(caller, function!(_gfortran_execute_command_line_i4));
    _gfortran_execute_command_line_i8 = |_, caller| before_command(caller, function!(_gfortran_execute_command_line_i8));
}
