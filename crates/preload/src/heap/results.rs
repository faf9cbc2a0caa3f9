//! The functions of libc that allocate both for the program and for themselves. Their results are moved to the shared heap afterwards.

use super::{libcs, malloc, wrappers};
use crate::base::context::{ProcessWide, in_program};
use crate::base::interposers::{interposers, variadic};
use libc::{FILE, c_char, c_int, c_void};
use std::collections::BTreeMap;
use std::ffi::CStr;

type Text = *const c_char;

/// Where the registers for integers end, among those that a variadic function has saved.
const SAVED_INTEGER_BYTES: u32 = 48;

/// For each open stream of `open_memstream`, where the program is to be given its buffer.
static MEMORY_STREAMS: ProcessWide<BTreeMap<usize, usize>> = ProcessWide::new(BTreeMap::new());

/// A `wordexp_t`.
#[repr(C)]
pub struct Words {
    count: usize,
    list: *mut *mut c_char,
    /// How many null pointers come before the words.
    blanks: usize,
}

/// A `va_list`.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Values {
    integers_used: u32,
    _floats_used: u32,
    on_stack: *const *mut c_void,
    saved: *const *mut c_void,
}

impl Values {
    /// # Safety
    /// It must have that many values left, all pointers.
    unsafe fn pointer(&self, index: usize) -> *mut c_void {
        let used = self.integers_used as usize / size_of::<usize>();
        // SAFETY: the caller's promise.
        unsafe {
            match (used + index).checked_sub(SAVED_INTEGER_BYTES as usize / size_of::<usize>()) {
                Some(later) => *self.on_stack.add(later),
                None => *self.saved.add(used + index),
            }
        }
    }
}

/// Moves a block that libc has allocated for the program to the shared heap. It stays where it is if there is no room.
///
/// # Safety
/// It must be null or a block, to which the caller has the only pointer.
unsafe fn share<T>(place: *mut *mut T) {
    // SAFETY: the caller's promise.
    unsafe {
        let block: *mut c_void = place.read().cast();
        if block.is_null() || !malloc::is_libcs(block) {
            return;
        }
        let size = libcs::bytes_from(block.addr());
        let moved = wrappers::allocate_for_program(size);
        if !moved.is_null() {
            block.copy_to_nonoverlapping(moved, size);
            place.write(moved.cast());
            wrappers::free(block);
        }
    }
}

/// For each conversion of a `scanf` format that counts towards its result: the index of its argument, and whether it allocates.
fn conversions(mut format: &[u8]) -> impl Iterator<Item = (usize, bool)> {
    let mut next_index = 0;
    std::iter::from_fn(move || {
        loop {
            format = &format[format.iter().position(|&byte| byte == b'%')? + 1..];
            let modifiers =
                format.split_off(..format.iter().position(|it| !b"0123456789$*'ImhlLqjztw".contains(it))?)?;
            let letter = *format.split_off_first()?;
            if letter == b'[' {
                let first = usize::from(format.starts_with(b"^")) + 1;
                format = &format[first + format.get(first..)?.iter().position(|&byte| byte == b']')?..];
            }
            if letter == b'%' || modifiers.contains(&b'*') {
                continue;
            }
            let index = match modifiers.iter().position(|&byte| byte == b'$') {
                Some(end) => str::from_utf8(&modifiers[..end]).ok()?.parse::<usize>().ok()?.checked_sub(1)?,
                None => (next_index, next_index += 1).0,
            };
            if letter != b'n' {
                return Some((index, modifiers.contains(&b'm') && b"scSC[".contains(&letter)));
            }
        }
    })
}

/// Runs a function of `scanf`'s family, and shares what `%m` has had it allocate.
///
/// # Safety
/// These must be its format and its values.
pub unsafe fn scanning(format: Text, values: *mut Values, scan: impl FnOnce() -> c_int) -> c_int {
    // SAFETY: the caller's promise. Each conversion that has counted has stored its block.
    unsafe {
        if !in_program() || format.is_null() || !CStr::from_ptr(format).to_bytes().contains(&b'm') {
            return scan();
        }
        let (values, count) = (*values, scan());
        let made = conversions(CStr::from_ptr(format).to_bytes()).take(count.max(0) as usize);
        made.filter(|&(_, allocates)| allocates)
            .for_each(|(index, _)| share::<c_char>(values.pointer(index).cast()));
        count
    }
}

/// Runs `fclose`, and shares the buffer if the stream is one of `open_memstream`.
pub fn closing(stream: *mut FILE, close: impl FnOnce() -> c_int) -> c_int {
    let stream = stream.addr();
    let place = in_program().then(|| MEMORY_STREAMS.with(move |streams| streams.remove(&stream))).flatten();
    let result = close();
    // SAFETY: libc has just stored the block there.
    place.inspect(|&place| unsafe { share::<c_char>(place as _) });
    result
}

interposers! {
    /// It may look users up, and what libc keeps of that must stay private. So its result is moved afterwards.
    fn [wordexp](text: Text, words: *mut Words, flags: c_int) -> c_int as real where in_program() => {
        let error = real(text, words, flags);
        if let Words { count, list, blanks } = &mut *words && error == 0 {
            share(list);
            (*blanks..*blanks + *count).for_each(|index| share(list.add(index)));
        }
        error
    };
    fn [open_memstream, open_wmemstream](buffer: *mut *mut c_void, length: *mut usize) -> *mut FILE as real where in_program() => {
        let stream = real(buffer, length);
        let (address, place) = (stream.addr(), buffer.expose_provenance());
        if !stream.is_null() {
            MEMORY_STREAMS.with(move |streams| streams.insert(address, place));
        }
        stream
    };
    fn [vsscanf, __isoc99_vsscanf, __isoc23_vsscanf](text: Text, format: Text, values: *mut Values) -> c_int as real
        => scanning(format, values, || real(text, format, values));
}

variadic! {
    fn sscanf = vsscanf, 2, "rdx";
    fn __isoc99_sscanf = __isoc99_vsscanf, 2, "rdx";
    fn __isoc23_sscanf = __isoc23_vsscanf, 2, "rdx";
}
