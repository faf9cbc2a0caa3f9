//! What a node's sections usually do.

/// Whether something was true each of the last sixteen times.
#[derive(Default)]
pub(crate) struct Habit(u16);

impl Habit {
    pub fn note(&mut self, was_true: bool) {
        self.0 = self.0 << 1 | u16::from(was_true);
    }

    /// Whether it was true any of those times.
    pub fn is_recent(&self) -> bool {
        self.0 != 0
    }

    pub fn is_frequent(&self) -> bool {
        self.0.count_ones() > u16::BITS / 4
    }

    pub fn is_usual(&self) -> bool {
        self.0.count_ones() > u16::BITS / 2
    }
}
