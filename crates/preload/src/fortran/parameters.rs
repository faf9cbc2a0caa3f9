//! The block of parameters that gfortran 8 or later makes for a statement, and how it is carried to `main` and back.
//!
//! A block has a field for each specifier that the statement could have, and a flag that says whether it does.

use super::library::{Function, function};
use Field::{Count, Integer, Length, Text, Value};
use libc::c_int;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::ffi::CString;

const WORD: usize = size_of::<usize>();
/// More than any block, with the library's own state at its end.
const BLOCK_WORDS: usize = 128;
const MESSAGE_BYTES: usize = 1024;
/// The flags of all statements: how it ended, and whether it has `IOSTAT` and `IOMSG`.
const ENDING: u32 = 0b11;
const HAS_STATUS: u32 = 1 << 5;
const HAS_MESSAGE: u32 = 1 << 6;

/// The number of the flag of an `OPEN` that has `ASYNCHRONOUS`.
const ASYNCHRONOUS: u8 = 22;

/// The start of every block.
#[repr(C)]
struct Common {
    flags: u32,
    unit: c_int,
    _source: [usize; 2],
    message_length: usize,
    message: *mut u8,
    status: *mut c_int,
}

/// Which statement.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Form {
    Open,
    Close,
    Inquire,
    /// `BACKSPACE`, `ENDFILE`, `FLUSH` or `REWIND`.
    Position,
    Wait,
    /// `READ` or `WRITE`.
    Transfer,
}

/// A field after the common ones, with the number of its flag.
#[derive(Clone, Copy)]
enum Field {
    /// A word that points to nothing that is needed.
    Value,
    /// Pointers to 4 bytes, and to 8.
    Integer(u8),
    Count(u8),
    /// A string: its pointer and then its length, or its length first.
    Text(u8),
    Length(u8),
}

#[rustfmt::skip]
impl Form {
    fn fields(self) -> &'static [Field] {
        match self {
            Self::Open => &[
                Value, Length(8), Text(9), Length(10), Text(11), Length(12), Text(13), Length(14), Text(15), Length(16),
                Text(17), Length(18), Text(19), Length(20), Text(21), Length(22), Integer(23), Value, Length(25), Text(26),
            ],
            Self::Close => &[Text(7)],
            Self::Inquire => &[
                Integer(7), Integer(8), Integer(9), Integer(10), Count(11), Count(12), Count(13), Text(14), Length(15),
                Text(16), Length(17), Text(18), Length(19), Text(20), Length(21), Text(22), Length(23), Text(24),
                Length(25), Text(26), Length(27), Text(28), Length(29), Text(30), Value, Text(32), Length(33), Text(34),
                Length(35), Text(36), Integer(37), Count(38), Integer(39), Text(40), Length(41), Text(42),
            ],
            Self::Position => &[],
            Self::Wait => &[Integer(7)],
            Self::Transfer => &[
                Value, Count(10), Count(11), Value, Text(12), Length(13), Text(14), Length(15), Integer(16), Value,
                Text(18), Length(19), Text(20), Length(21), Text(22), Length(23), Text(24),
            ],
        }
    }
}

impl Field {
    fn words(self) -> usize {
        if matches!(self, Text(_) | Length(_)) { 2 } else { 1 }
    }
}

impl Form {
    fn words(self) -> usize {
        size_of::<Common>() / WORD + self.fields().iter().map(|field| field.words()).sum::<usize>()
    }

    /// For each pointer that this block uses: its flag, which word it is, and how many bytes it points to.
    fn pointers(self, words: &[usize]) -> Vec<(u8, usize, usize)> {
        let (mut flags, mut at, mut found) = (words[0] as u32 as u64, size_of::<Common>() / WORD, Vec::new());
        for &field in self.fields() {
            let pointer = match field {
                // `INQUIRE` has more flags, if its last one says so.
                Value if self == Self::Inquire && flags >> 31 == 1 => {
                    (flags |= (words[at] as u64) << 32, None).1
                }
                Value => None,
                Integer(flag) => Some((flag, at, 4)),
                Count(flag) => Some((flag, at, 8)),
                Text(flag) => Some((flag, at, words[at + 1])),
                Length(flag) => Some((flag, at + 1, words[at])),
            };
            found.extend(pointer.filter(|(flag, ..)| flags >> flag & 1 == 1));
            at += field.words();
        }
        found
    }
}

/// A copy of a block, and of all that it points to.
#[derive(Clone, Serialize, Deserialize)]
pub struct Parameters {
    form: Form,
    words: Vec<usize>,
    contents: Vec<ByteBuf>,
}

/// A call that the program has made for a statement, with its block.
#[derive(Clone, Copy)]
pub struct Statement {
    pub function: &'static Function,
    pub form: Form,
    block: *mut Common,
}

impl Statement {
    /// # Safety
    /// The program must have given the function a block of that form, which outlives the result.
    pub unsafe fn new(function: &'static Function, form: Form, block: usize) -> Self {
        Self { function, form, block: block as _ }
    }

    pub fn address(self) -> usize {
        self.block.addr()
    }

    fn words(self) -> &'static [usize] {
        // SAFETY: the block has that form.
        unsafe { std::slice::from_raw_parts(self.block.cast(), self.form.words()) }
    }

    pub fn flags(self) -> u32 {
        self.words()[0] as u32
    }

    pub fn unit(self) -> c_int {
        (self.words()[0] >> u32::BITS) as c_int
    }

    /// What it points to, each with the number of its flag.
    fn places(self) -> impl Iterator<Item = (u8, &'static mut [u8])> {
        self.form.pointers(self.words()).into_iter().map(move |(flag, word, length)| match length {
            0 => (flag, &mut [][..]),
            // SAFETY: the flag says that it is there.
            _ => (flag, unsafe { std::slice::from_raw_parts_mut(self.words()[word] as _, length) }),
        })
    }

    /// Whether it is an `OPEN` that says `ASYNCHRONOUS='YES'`, in any case of letters.
    pub fn is_asynchronous(self) -> bool {
        self.form == Form::Open
            && self.places().any(|(flag, value)| {
                flag == ASYNCHRONOUS && value.trim_ascii_end().eq_ignore_ascii_case(b"yes")
            })
    }

    /// Hands it to this process's library.
    pub fn make_here(self) {
        // SAFETY: that is the call which the program made.
        unsafe { self.function.call([self.address(), 0, 0, 0]) };
    }

    pub fn copy(self) -> Parameters {
        let contents = self.places().map(|(_, bytes)| ByteBuf::from(bytes)).collect();
        Parameters { form: self.form, words: self.words().to_vec(), contents }
    }

    /// Gives the program what its copy has done. An error that it does not expect ends it, as it would have in one process.
    pub fn store(self, Results { changed, error }: Results) {
        for ((_, place), bytes) in self.places().zip(changed) {
            bytes.inspect(|bytes| place.copy_from_slice(bytes));
        }
        // SAFETY: the block is the program's, and the message a C string.
        unsafe {
            (*self.block).flags &= !ENDING;
            if let Some((status, message)) = error {
                let raise = function!(_gfortran_generate_error).get();
                raise(self.address(), status as usize, message.as_ptr().addr(), 0);
            }
        }
    }
}

/// A block in `main`. It always has `IOSTAT`, since an error must be reported by the thread that made it.
pub struct Block(Box<Laid>);

#[repr(C)]
struct Laid {
    words: [usize; BLOCK_WORDS],
    status: c_int,
    message: [u8; MESSAGE_BYTES],
    given: Parameters,
    contents: Vec<Vec<u8>>,
}

/// What a statement has done to its block.
#[derive(Serialize, Deserialize)]
pub struct Results {
    /// Each of the block's strings and numbers, if it has changed.
    changed: Vec<Option<ByteBuf>>,
    error: Option<(c_int, CString)>,
}

impl Block {
    pub fn of(given: Parameters) -> Self {
        // Even an empty string needs a real address.
        let contents = given.contents.iter().map(|bytes| [bytes, &[0][..]].concat()).collect();
        let mut laid = Box::new(Laid { words: [0; _], status: 0, message: [b' '; _], given, contents });
        let Laid { words, status, message, given, contents } = &mut *laid;
        words[..given.words.len()].copy_from_slice(&given.words);
        for ((_, word, _), bytes) in given.form.pointers(&given.words).into_iter().zip(contents) {
            words[word] = bytes.as_mut_ptr().addr();
        }
        // SAFETY: a block starts with those fields.
        let common = unsafe { &mut *words.as_mut_ptr().cast::<Common>() };
        common.flags = common.flags & !ENDING | HAS_STATUS | HAS_MESSAGE;
        (common.status, common.message, common.message_length) =
            (status, message.as_mut_ptr(), MESSAGE_BYTES);
        Self(laid)
    }

    pub fn address(&mut self) -> usize {
        std::ptr::from_mut(&mut *self.0).expose_provenance()
    }

    /// Whether the statement has met an error, or the end of its file or record.
    pub fn has_failed(&self) -> bool {
        self.0.words[0] as u32 & ENDING != 0
    }

    pub fn results(&self) -> Results {
        let Laid { status, message, given, contents, .. } = &*self.0;
        let changed = |(before, now): (&ByteBuf, &Vec<u8>)| {
            Some(&now[..before.len()]).filter(|now| *now != &before[..]).map(ByteBuf::from)
        };
        let error =
            self.has_failed().then(|| (*status, CString::new(message.trim_ascii_end()).unwrap_or_default()));
        Results { changed: given.contents.iter().zip(contents).map(changed).collect(), error }
    }
}
