//! The items of a `READ` or `WRITE`: where each lies in the caller, and its copy in `main`.

use super::library::Reference;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

const MAX_RANK: usize = 15;
/// The type of an array of strings, whose elements are as long as the call says.
const CHARACTER: u8 = 6;

/// gfortran's descriptor of an array. Only `rank` dimensions exist.
#[repr(C)]
pub struct Array<const RANK: usize> {
    start: *mut u8,
    offset: isize,
    element_bytes: usize,
    version: i32,
    rank: u8,
    kind: u8,
    attribute: i16,
    span: isize,
    dimensions: [Dimension; RANK],
}

#[derive(Clone, Copy)]
#[repr(C)]
struct Dimension {
    stride: isize,
    first: isize,
    last: isize,
}

impl Array<1> {
    /// Describes so many elements that lie end to end.
    pub fn of(start: *mut u8, kind: u8, element_bytes: usize, count: usize) -> Self {
        let (span, dimensions) =
            (element_bytes as isize, [Dimension { stride: 1, first: 1, last: count as isize }]);
        Self { start, offset: -1, element_bytes, version: 0, rank: 1, kind, attribute: 0, span, dimensions }
    }
}

/// How to tell an item's size from the two numbers that come with it.
#[derive(Clone, Copy)]
pub enum Shape {
    Number,
    Complex,
    Text,
    WideText,
    Array,
}

/// An item in the caller's memory: so many runs of so many bytes.
pub struct Place {
    starts: Vec<*mut u8>,
    run_bytes: usize,
    /// For an array: its type, the size of its elements, and how many there are.
    elements: Option<(u8, usize, usize)>,
}

/// A call that transfers an item, with a copy of that.
#[derive(Serialize, Deserialize)]
pub struct Item {
    function: Reference,
    numbers: [usize; 2],
    elements: Option<(u8, usize, usize)>,
    pub bytes: ByteBuf,
}

/// A real of kind 10 is stored in 16 bytes.
fn bytes_of(kind: usize) -> usize {
    (kind as u32).next_power_of_two() as usize
}

impl Place {
    /// # Safety
    /// The arguments must be those of a call that transfers an item of this shape, which must outlive the result.
    pub unsafe fn of(shape: Shape, item: *mut u8, [first, second]: [usize; 2]) -> Self {
        let run_bytes = match shape {
            Shape::Number => bytes_of(first),
            Shape::Complex => 2 * bytes_of(first),
            Shape::Text => first,
            Shape::WideText => first * bytes_of(second),
            // SAFETY: the caller's promise.
            Shape::Array => return unsafe { Self::of_array(item.cast(), bytes_of(first) * second) },
        };
        Self { starts: vec![item], run_bytes, elements: None }
    }

    unsafe fn of_array(array: *const Array<0>, text_bytes: usize) -> Self {
        // SAFETY: the caller's promise, and the dimensions follow the rest.
        let (array, dimensions) = unsafe {
            let rank = usize::from((*array).rank).min(MAX_RANK);
            (&*array, std::slice::from_raw_parts(array.add(1).cast::<Dimension>(), rank))
        };
        let size = if array.kind == CHARACTER { text_bytes } else { array.element_bytes };
        let (mut starts, mut run) = (vec![array.start], 1);
        for &Dimension { stride, first, last } in dimensions {
            let extent = (last - first + 1).max(0);
            if starts.len() == 1 && stride == run {
                run *= extent;
            } else {
                let step = stride * array.element_bytes as isize;
                let layer = |index| starts.iter().map(move |start| start.wrapping_offset(index * step));
                starts = (0..extent).flat_map(layer).collect();
            }
        }
        let elements = Some((array.kind, size, starts.len() * run as usize));
        Self { starts, run_bytes: run as usize * size, elements }
    }

    fn runs<'a>(&self) -> impl Iterator<Item = &'a mut [u8]> {
        // SAFETY: the item is still there.
        let run = |&start: &*mut u8| unsafe { std::slice::from_raw_parts_mut(start, self.run_bytes) };
        let starts = if self.run_bytes > 0 { &self.starts[..] } else { &[] };
        starts.iter().map(run)
    }

    /// A `READ` takes the item along too, since it may leave it as it is.
    pub fn copy(&self, function: Reference, numbers: [usize; 2]) -> Item {
        let mut bytes = ByteBuf::with_capacity(self.starts.len() * self.run_bytes);
        self.runs().for_each(|run| bytes.extend_from_slice(run));
        Item { function, numbers, elements: self.elements, bytes }
    }

    pub fn store(&self, bytes: &[u8]) {
        self.runs().zip(bytes.chunks(self.run_bytes.max(1))).for_each(|(run, new)| run.copy_from_slice(new));
    }
}

impl Item {
    /// For a deputy. The block must be that of a transfer that has begun.
    pub unsafe fn transfer(&mut self, block: usize) -> Option<()> {
        self.bytes.reserve(1);
        let (start, [first, second]) = (self.bytes.as_mut_ptr(), self.numbers);
        let array =
            self.elements.map(|(kind, element_bytes, count)| Array::of(start, kind, element_bytes, count));
        let item = array.as_ref().map_or(start.addr(), |array| std::ptr::from_ref(array).addr());
        // SAFETY: the caller's promise, and the copy is as large as the item.
        unsafe { self.function.find()?(block, item, first, second) };
        Some(())
    }
}
