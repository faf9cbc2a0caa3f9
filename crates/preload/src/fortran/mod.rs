//! Fortran's units work from any thread. All of them are open in `main`'s copy of libgfortran, and other threads'
//! statements are errands there.
//!
//! gfortran turns a statement into a call with a block of `parameters`. A `READ` or `WRITE` goes on with a call for
//! each item, and one to end it (`transfers`). Internal units stay in their thread. So do the standard output and
//! error, unless the program opens or closes them: their descriptors lead to `main` anyway.

mod items;
mod library;
mod options;
mod parameters;
mod random;
mod transfers;

pub use library::flush_units;
pub use options::Options;

use crate::base::commons::{Place, Record};
use crate::base::context::{MAIN, in_program, me};
use crate::base::stop;
use crate::remote::mapped;
use crate::remote::{self, Errand};
use libc::c_int;
use library::Function;
use parameters::{Block, Common, Form, Parameters, Results};
use serde::{Deserialize, Serialize};

const STANDARD_UNITS: [c_int; 2] = [0, 6];

// SAFETY: zeroes mean that neither unit has been opened or closed.
static IS_REDIRECTED: Record<[bool; 2]> = unsafe { Record::at(Place::StandardUnits) };

/// A statement without items.
#[derive(Serialize, Deserialize)]
struct Statement {
    function: String,
    parameters: Parameters,
}

impl Errand for Statement {
    type Outcome = Option<Results>;

    fn run(self) -> Self::Outcome {
        let (function, mut block) = (library::find(&self.function)?, Block::of(self.parameters));
        // SAFETY: the block is as the program made it, with copies of all that it points to.
        unsafe { function(block.address(), 0, 0, 0) };
        Some(block.results())
    }
}

fn is_thread() -> bool {
    in_program() && me() != MAIN
}

/// Whether this thread's transfers on a unit are to be made in `main`.
fn is_remote(unit: c_int) -> bool {
    let standard = STANDARD_UNITS.iter().position(|&standard| standard == unit);
    is_thread() && standard.is_none_or(|index| IS_REDIRECTED.glance()[index])
}

fn ask<E: Errand<Outcome = Option<T>>, T>(errand: &E) -> T {
    remote::ask(MAIN, errand).flatten().unwrap_or_else(|| {
        stop(format_args!(
            "used a Fortran unit, but main has not loaded libgfortran 5; link the program with it"
        ))
    })
}

/// To be called before a statement on this unit is made in `main`.
fn refuse_if_mapped(unit: c_int, may_write: bool) {
    if mapped::are_any() {
        let errand = Intrinsic { function: "_gfortran_fnum_i4".into(), arguments: vec![Some(unit as u64)] };
        mapped::refuse_deputy(ask(&errand).0 as c_int, may_write, "main's Fortran unit");
    }
}

unsafe fn execute(function: &Function, form: Form, block: *mut Common) {
    // SAFETY: the program has made such a block.
    unsafe {
        if form == Form::Open && in_program() && parameters::is_asynchronous(block) {
            stop(format_args!(
                "opened a Fortran unit with asynchronous='yes', but libgfortran's own thread cannot use shared memory; \
                 open it without that"
            ));
        }
        let standard = STANDARD_UNITS.iter().position(|&unit| unit == (*block).unit);
        if let Some(index) = standard
            && in_program()
            && matches!(form, Form::Open | Form::Close)
        {
            // Whoever prints after this has synchronised with this thread, and so sees the mark.
            IS_REDIRECTED.with(|is_redirected| is_redirected[index] = true);
        }
        if !is_thread() || form == Form::Position && !is_remote((*block).unit) {
            return function.call_on(block);
        }
        if matches!(form, Form::Position | Form::Close) {
            refuse_if_mapped((*block).unit, true);
        }
        ask(&Statement { function: function.name.into(), parameters: Parameters::of(block, form) })
            .store(block, form);
    }
}

macro_rules! statements {
    ($($name:ident: $form:ident;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(block: *mut Common) {
            static REAL: Function = Function::named(stringify!($name));
            // SAFETY: our caller has promised what libgfortran's function asks.
            unsafe { execute(&REAL, Form::$form, block) }
        }
    )*};
}

statements! {
    _gfortran_st_open: Open;
    _gfortran_st_close: Close;
    _gfortran_st_inquire: Inquire;
    _gfortran_st_backspace: Position;
    _gfortran_st_endfile: Position;
    _gfortran_st_flush: Position;
    _gfortran_st_rewind: Position;
    _gfortran_st_wait_async: Wait;
}

/// A call of one of GNU Fortran's own procedures on units. Each argument is absent, or points to a few bytes.
#[derive(Serialize, Deserialize)]
struct Intrinsic {
    function: String,
    arguments: Vec<Option<u64>>,
}

impl Errand for Intrinsic {
    /// What it returned, and its arguments.
    type Outcome = Option<(usize, Vec<Option<u64>>)>;

    fn run(mut self) -> Self::Outcome {
        let mut at = |index: usize| {
            self.arguments
                .get_mut(index)
                .and_then(Option::as_mut)
                .map_or(0, |value| std::ptr::from_mut(value).addr())
        };
        // SAFETY: each pointer is null where the program's was, and otherwise leads to enough bytes.
        let result = unsafe { library::find(&self.function)?(at(0), at(1), at(2), at(3)) };
        Some((result, self.arguments))
    }
}

/// `sizes` are those of what the arguments point to.
unsafe fn call_intrinsic(function: &Function, sizes: &[usize], pointers: [usize; 4]) -> usize {
    // SAFETY: the caller's promise.
    unsafe {
        if !is_thread() {
            return function.call(pointers);
        }
        let load = |(&size, pointer): (&usize, usize)| {
            if pointer == 0 {
                return None;
            }
            let mut value = 0u64;
            (&raw mut value).cast::<u8>().copy_from(pointer as _, size);
            Some(value)
        };
        let errand = Intrinsic {
            function: function.name.into(),
            arguments: sizes.iter().zip(pointers).map(load).collect(),
        };
        let (result, values) = ask(&errand);
        for (index, value) in
            values.iter().enumerate().filter(|&(index, value)| *value != errand.arguments[index])
        {
            (pointers[index] as *mut u8).copy_from(value.unwrap_or(0).to_le_bytes().as_ptr(), sizes[index]);
        }
        result
    }
}

macro_rules! intrinsics {
    ($($name:ident $sizes:tt;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(first: usize, second: usize, third: usize, fourth: usize) -> usize {
            static REAL: Function = Function::named(stringify!($name));
            // SAFETY: our caller has promised what libgfortran's function asks.
            unsafe { call_intrinsic(&REAL, &$sizes, [first, second, third, fourth]) }
        }
    )*};
}

intrinsics! {
    _gfortran_flush_i4 [4];
    _gfortran_flush_i8 [8];
    _gfortran_fseek_sub [4, 8, 4, 4];
    _gfortran_ftell [4];
    _gfortran_ftell_i4_sub [4, 4];
    _gfortran_ftell_i8_sub [4, 8];
    _gfortran_fnum_i4 [4];
    _gfortran_isatty_l4 [4];
}

/// In a thread, these would find no unit open, and say nothing of it.
macro_rules! only_in_main {
    ($($name:ident),*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(first: usize, second: usize, third: usize, fourth: usize) -> usize {
            static REAL: Function = Function::named(stringify!($name));
            if is_thread() {
                stop(format_args!("called {}, which works only in main; use READ, WRITE or INQUIRE", REAL.name));
            }
            // SAFETY: our caller has promised what libgfortran's function asks.
            unsafe { REAL.call([first, second, third, fourth]) }
        }
    )*};
}

only_in_main!(
    _gfortran_fget,
    _gfortran_fget_i4_sub,
    _gfortran_fgetc,
    _gfortran_fgetc_i4_sub,
    _gfortran_fgetc_i8_sub
);
only_in_main!(
    _gfortran_fputc,
    _gfortran_fputc_i4_sub,
    _gfortran_fputc_i8_sub,
    _gfortran_fnum_i8,
    _gfortran_isatty_l8
);
only_in_main!(_gfortran_fstat_i4, _gfortran_fstat_i4_sub, _gfortran_fstat_i8, _gfortran_fstat_i8_sub);
