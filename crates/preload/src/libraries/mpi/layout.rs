//! Where the bytes of an item of a type lie, by the rules of MPI's chapter on datatypes.

use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The bytes that a message takes, in its order.
#[derive(Clone, Serialize, Deserialize)]
enum Shape {
    Run(usize),
    Repeated {
        count: usize,
        stride: isize,
        item: Box<Shape>,
    },
    /// Each has its displacement.
    Joined(Vec<(isize, Shape)>),
}

impl Shape {
    fn visit(&self, start: *mut u8, each_run: &mut impl FnMut(*mut u8, usize)) {
        match self {
            Self::Run(bytes) => each_run(start, *bytes),
            Self::Repeated { count, stride, item } => {
                (0..*count as isize).for_each(|at| item.visit(start.wrapping_offset(at * stride), each_run))
            }
            Self::Joined(parts) => {
                parts.iter().for_each(|(offset, part)| part.visit(start.wrapping_offset(*offset), each_run))
            }
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Layout {
    shape: Shape,
    /// How many bytes the shape has.
    pub size: usize,
    /// `None` if it has no part at all, and so no say in those of a type that is made from it.
    bounds: Option<Range<isize>>,
    /// Whether those are a whole array's, which take precedence over those of plain items, and are not padded.
    has_markers: bool,
    alignment: usize,
}

impl Layout {
    pub const EMPTY: Self =
        Self { shape: Shape::Run(0), size: 0, bounds: None, has_markers: false, alignment: 1 };

    pub fn plain(size: usize, alignment: usize) -> Self {
        Self { shape: Shape::Run(size), size, bounds: Some(0..size as isize), has_markers: false, alignment }
            .padded()
    }

    /// How many bytes an item takes in an array.
    pub fn extent(&self) -> isize {
        self.bounds.as_ref().map_or(0, |bounds| bounds.end - bounds.start)
    }

    /// With the room that a C compiler leaves after a struct.
    pub fn padded(mut self) -> Self {
        let padding = (-self.extent()).rem_euclid(self.alignment as isize);
        self.bounds.iter_mut().filter(|_| !self.has_markers).for_each(|bounds| bounds.end += padding);
        self
    }

    /// So many items, `stride` bytes apart.
    pub fn repeated(&self, count: usize, stride: isize) -> Self {
        let Some(bounds) = self.bounds.as_ref().filter(|_| count > 0) else { return Self::EMPTY };
        let last = (count as isize - 1) * stride;
        let shape = match self.shape {
            Shape::Run(bytes) if count == 1 || bytes as isize == stride => Shape::Run(bytes * count),
            _ => Shape::Repeated { count, stride, item: self.shape.clone().into() },
        };
        let bounds = Some(bounds.start + last.min(0)..bounds.end + last.max(0));
        Self { shape, size: self.size * count, bounds, ..*self }
    }

    pub fn array(&self, count: usize) -> Self {
        self.repeated(count, self.extent())
    }

    /// These parts, each at its displacement.
    pub fn joined(parts: Vec<(isize, Self)>) -> Self {
        let has_markers = parts.iter().any(|(_, part)| part.has_markers);
        let bounds = parts
            .iter()
            .filter(|(_, part)| part.has_markers == has_markers)
            .filter_map(|(offset, part)| part.bounds.as_ref().map(|it| offset + it.start..offset + it.end))
            .reduce(|all, next| all.start.min(next.start)..all.end.max(next.end));
        Self {
            size: parts.iter().map(|(_, part)| part.size).sum(),
            alignment: parts.iter().map(|(_, part)| part.alignment).fold(1, usize::max),
            shape: Shape::Joined(parts.into_iter().map(|(offset, part)| (offset, part.shape)).collect()),
            bounds,
            has_markers,
        }
    }

    /// Some items of an array of this length, with the whole array's extent.
    pub fn slice(&self, length: usize, start: usize, count: usize) -> Self {
        let part = Self::joined(vec![(start as isize * self.extent(), self.array(count))]);
        Self { bounds: Some(0..length as isize * self.extent()), has_markers: true, ..part }
    }

    /// Passes a message to a receive that has at least its size.
    ///
    /// # Safety
    /// Both buffers must have those layouts.
    pub unsafe fn copy(&self, from: *mut u8, room: &Self, to: *mut u8) {
        // SAFETY: the caller's promise.
        unsafe {
            match (&self.shape, &room.shape) {
                (Shape::Run(_), _) => room.unpack(from, self.size, to),
                (_, Shape::Run(_)) => self.pack(from, to),
                _ => {
                    let mut message = vec![0; self.size];
                    self.pack(from, message.as_mut_ptr());
                    room.unpack(message.as_ptr(), self.size, to);
                }
            }
        }
    }

    unsafe fn pack(&self, from: *mut u8, mut message: *mut u8) {
        self.shape.visit(from, &mut |run, bytes| {
            // SAFETY: as above, and the message has room for all runs.
            unsafe { run.copy_to(message, bytes) };
            message = message.wrapping_add(bytes);
        });
    }

    unsafe fn unpack(&self, mut message: *const u8, mut left: usize, to: *mut u8) {
        self.shape.visit(to, &mut |run, bytes| {
            let bytes = bytes.min(left);
            // SAFETY: as above, and the message has so many bytes left.
            unsafe { run.copy_from(message, bytes) };
            (message, left) = (message.wrapping_add(bytes), left - bytes);
        });
    }
}
