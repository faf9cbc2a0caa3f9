//! The handles of MPI's two families: Open MPI's are addresses of its globals, and MPICH's are numbers, as are Intel MPI's.

use super::layout::Layout;
use crate::base::image;
use libc::c_int;
use lockclock::runtime;
use std::ffi::{CStr, CString};
use std::sync::OnceLock;
use std::sync::atomic::AtomicU8;

/// A communicator or a type. MPICH's fill only the lower half.
pub type Handle = usize;

/// Open MPI's predefined types: the end of each one's name, its number in Fortran, and its size.
#[rustfmt::skip]
const TYPES: [(&str, c_int, usize); 51] = [
    ("byte", 1, 1), ("packed", 2, 1), ("character", 5, 1), ("logical", 6, 4), ("integer", 7, 4), ("integer1", 8, 1),
    ("integer2", 9, 2), ("integer4", 10, 4), ("integer8", 11, 8), ("real", 13, 4), ("real4", 14, 4), ("real8", 15, 8),
    ("dblprec", 17, 8), ("cplex", 18, 8), ("complex8", 19, 8), ("complex16", 20, 16), ("dblcplex", 22, 16), ("2real", 23, 8),
    ("2dblprec", 24, 16), ("2integer", 25, 8), ("char", 34, 1), ("unsigned_char", 35, 1), ("signed_char", 36, 1),
    ("short", 37, 2), ("unsigned_short", 38, 2), ("int", 39, 4), ("unsigned", 40, 4), ("long", 41, 8), ("unsigned_long", 42, 8),
    ("long_long_int", 43, 8), ("unsigned_long_long", 44, 8), ("float", 45, 4), ("double", 46, 8), ("long_double", 47, 16),
    ("float_int", 48, 8), ("double_int", 49, 12), ("long_int", 51, 12), ("2int", 52, 8), ("cxx_bool", 54, 1), ("cxx_cplex", 55, 8),
    ("cxx_dblcplex", 56, 16), ("int8_t", 58, 1), ("uint8_t", 59, 1), ("int32_t", 62, 4), ("uint32_t", 63, 4), ("int64_t", 64, 8),
    ("uint64_t", 65, 8), ("aint", 66, 8), ("c_bool", 68, 1), ("c_float_complex", 69, 8), ("c_double_complex", 70, 16),
];
/// Those of them that are two numbers, and so have half their size as their alignment.
#[rustfmt::skip]
const TWOFOLD: [&str; 13] = [
    "cplex", "complex8", "complex16", "dblcplex", "2real", "2dblprec", "2integer", "float_int", "2int", "cxx_cplex", "cxx_dblcplex",
    "c_float_complex", "c_double_complex",
];
/// Each [`Constant`]: its name in Open MPI, its number in that one's Fortran, and its value in MPICH.
const CONSTANTS: [(&CStr, c_int, Handle); 6] = [
    (c"ompi_mpi_comm_world", 0, 0x4400_0000),
    (c"ompi_mpi_comm_self", 1, 0x4400_0001),
    (c"ompi_mpi_comm_null", 2, 0x0400_0000),
    (c"ompi_mpi_datatype_null", 0, 0x0c00_0000),
    (c"ompi_request_null", 0, 0x2c00_0000),
    (c"ompi_request_empty", 1, 0x6c00_0010),
];
/// Each object that the program makes has a code, which is part of its handle. A grid has no other state.
pub const CODES: usize = 512;
pub const TYPE_CODES: usize = 1 << 20;
/// The number of the one with code 0.
const FIRST_MADE: u32 = 0x5a00_0000;
/// What Open MPI's handles for them point to, since its bindings for Fortran may look at an object's flags.
static BLANK: [AtomicU8; TYPE_CODES + CODES] = [const { AtomicU8::new(0) }; _];
pub const SUCCESS: c_int = 0;

#[derive(Clone, Copy)]
pub enum Constant {
    World,
    Own,
    NoCommunicator,
    NoType,
    NoRequest,
    FinishedRequest,
}

/// The first byte of MPICH's plain types, whose third is their size.
const MPICHS_PLAIN: u8 = 0x4c;
/// And that of its pairs of a `float`, a `double` or a `long` with an `int`, which the last byte tells apart.
const MPICHS_PAIR: u8 = 0x8c;
/// The last bytes of its plain types that are two numbers.
const MPICHS_TWOFOLD: [u8; 15] =
    [0x16, 0x1e, 0x20, 0x21, 0x22, 0x23, 0x28, 0x2a, 0x2c, 0x34, 0x35, 0x36, 0x40, 0x41, 0x42];

pub enum Abi {
    /// In the order of the tables above.
    OpenMpi {
        constants: Vec<Handle>,
        types: Vec<Option<Handle>>,
    },
    Mpich,
}

static ABI: OnceLock<Abi> = OnceLock::new();

impl Abi {
    /// That of the library which is loaded. `None` for any other, such as the stubs that serial builds are linked with.
    pub fn find() -> Option<&'static Self> {
        ABI.get().or_else(|| runtime::privately(|| Self::of_loaded().map(|abi| ABI.get_or_init(|| abi))))
    }

    fn of_loaded() -> Option<Self> {
        let files = image::objects();
        let symbol = |name: &CStr| files.iter().find_map(|file| file.symbol(name));
        if symbol(c"MPIR_Dup_fn").is_some() {
            return Some(Self::Mpich);
        }
        let global = |name: &str| symbol(&CString::new(format!("ompi_mpi_{name}")).ok()?);
        let constants = CONSTANTS.iter().map(|it| symbol(it.0)).collect::<Option<_>>()?;
        Some(Self::OpenMpi { constants, types: TYPES.map(|it| global(it.0)).into() })
    }

    /// Whether a buffer is `MPI_IN_PLACE`.
    pub fn is_in_place(&self, buffer: *const u8) -> bool {
        buffer.addr() == if let Self::Mpich = self { usize::MAX } else { 1 }
    }

    /// `MPI_PROC_NULL` and `MPI_ANY_SOURCE`.
    pub fn nobody_and_anybody(&self) -> (c_int, c_int) {
        if let Self::Mpich = self { (-1, -2) } else { (-2, -1) }
    }

    /// `MPI_ORDER_C`.
    pub fn order_of_c(&self) -> c_int {
        if let Self::Mpich = self { 56 } else { 0 }
    }

    pub fn constant(&self, which: Constant) -> Handle {
        if let Self::OpenMpi { constants, .. } = self {
            constants[which as usize]
        } else {
            CONSTANTS[which as usize].2
        }
    }

    /// The handle of an object that the program has made.
    pub fn made(&self, code: usize) -> Handle {
        code + if let Self::Mpich = self { FIRST_MADE as Handle } else { BLANK.as_ptr().expose_provenance() }
    }

    pub fn code_of(&self, handle: Handle) -> usize {
        (handle as u32).wrapping_sub(self.made(0) as u32) as usize
    }

    /// # Safety
    /// The array must reach so far.
    pub unsafe fn handle_at(&self, array: *const Handle, index: usize) -> Handle {
        // SAFETY: the caller's promise.
        unsafe {
            if let Self::Mpich = self { *array.cast::<u32>().add(index) as Handle } else { *array.add(index) }
        }
    }

    /// Puts a handle at an index of an array, and gives the one that was there.
    ///
    /// # Safety
    /// The array must reach so far.
    pub unsafe fn replace(&self, array: *mut Handle, index: usize, handle: Handle) -> Handle {
        // SAFETY: the caller's promise.
        unsafe {
            match self {
                Self::Mpich => array.cast::<u32>().add(index).replace(handle as u32) as Handle,
                Self::OpenMpi { .. } => array.add(index).replace(handle),
            }
        }
    }

    pub fn status_fields(&self) -> usize {
        if let Self::Mpich = self { 5 } else { 6 }
    }

    /// Describes a message at an index of an array of statuses, unless the program ignores those. The field for errors stays as it is.
    ///
    /// # Safety
    /// The array must reach so far.
    pub unsafe fn describe(&self, array: *mut c_int, index: usize, source: c_int, tag: c_int, bytes: usize) {
        let (low, high) = (Some(bytes as c_int), (bytes >> 32) as c_int);
        let (ignored, fields): (usize, &[_]) = match self {
            Self::Mpich => (1, &[low, Some(high << 1), Some(source), Some(tag), None]),
            Self::OpenMpi { .. } => (0, &[Some(source), Some(tag), None, Some(0), low, Some(high)]),
        };
        for (at, field) in fields.iter().enumerate().filter(|_| array.addr() != ignored) {
            // SAFETY: the caller's promise.
            field.inspect(|&value| unsafe { array.add(index * fields.len() + at).write(value) });
        }
    }

    /// That of a predefined type, unless it is a rare one.
    pub fn plain_layout(&self, kind: Handle) -> Option<Layout> {
        let (size, is_twofold) = match (self, (kind as u32).to_be_bytes()) {
            (Self::OpenMpi { types, .. }, _) => {
                let (name, _, size) = TYPES[types.iter().position(|&it| it == Some(kind))?];
                (size, TWOFOLD.contains(&name))
            }
            (Self::Mpich, [MPICHS_PLAIN, _, size @ 1..=u8::MAX, which]) => {
                (size.into(), MPICHS_TWOFOLD.contains(&which))
            }
            (Self::Mpich, [MPICHS_PAIR, 0, 0, which]) => {
                *[(8, true), (12, false), (12, false)].get(usize::from(which))?
            }
            (Self::Mpich, _) => return None,
        };
        Some(Layout::plain(size, 1 << (size.ilog2() - u32::from(is_twofold))))
    }

    /// The numbers in Fortran and the handles of these constants, and of the plain types if the constants are types too.
    fn numbered(&self, constants: &[Constant]) -> impl Iterator<Item = (c_int, Handle)> {
        let (constants, types) = match (self, constants) {
            (Self::OpenMpi { types, .. }, [Constant::NoType]) => (constants, &types[..]),
            (Self::OpenMpi { .. }, _) => (constants, &[][..]),
            (Self::Mpich, _) => (&[][..], &[][..]),
        };
        let types = TYPES.iter().zip(types).filter_map(|(kind, &handle)| Some((kind.1, handle?)));
        constants.iter().map(|&it| (CONSTANTS[it as usize].1, self.constant(it))).chain(types)
    }

    /// The handle for Fortran's number of an object, which is of the same class as these constants.
    pub fn handle_of(&self, class: &[Constant], number: c_int) -> Handle {
        let made = (number as u32).checked_sub(FIRST_MADE).map(|code| self.made(code as usize));
        self.numbered(class).find(|it| it.0 == number).map(|it| it.1).or(made).unwrap_or(number as Handle)
    }

    pub fn number_of(&self, class: &[Constant], handle: Handle) -> c_int {
        let made = FIRST_MADE.wrapping_add(self.code_of(handle) as u32) as c_int;
        self.numbered(class).find(|it| it.1 == handle).map_or(made, |it| it.0)
    }
}

pub fn abi() -> &'static Abi {
    Abi::find().expect("nothing is bound without it")
}

/// Ends a function whose result is a number.
pub fn answer(place: &mut c_int, value: impl Into<c_int>) -> c_int {
    *place = value.into();
    SUCCESS
}

/// The same for a handle.
///
/// # Safety
/// There must be room for one.
pub unsafe fn answer_with(place: *mut Handle, handle: Handle) -> c_int {
    // SAFETY: the caller's promise.
    unsafe { abi().replace(place, 0, handle) };
    SUCCESS
}
