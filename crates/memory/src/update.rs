//! Atomic updates that commute, and so can be posted. The compiler wrapper names them to the runtime by their codes.

/// What an update does to its word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
#[expect(missing_docs, reason = "the names say it")]
pub enum Operator {
    Add = 1,
    And,
    Or,
    Xor,
    SignedMin,
    SignedMax,
    UnsignedMin,
    UnsignedMax,
    FloatAdd,
    FloatMultiply,
    FloatMin,
    FloatMax,
}

/// An operator on words of 4 or 8 bytes. Values are given by their bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub struct Operation {
    /// What it does.
    pub operator: Operator,
    /// Whether the word has 8 bytes.
    pub is_wide: bool,
}

impl Operation {
    /// Is added to a code if the thread will come to OpenMP's next barrier before it uses memory again.
    pub const IS_LAST: u32 = 0x100;

    /// Its number, which is never 0. Marked programs have these in them, so they must not change.
    #[inline]
    pub const fn code(self) -> u8 {
        (self.operator as u8) << 1 | self.is_wide as u8
    }

    /// The one that has this code.
    #[inline]
    pub fn from_code(code: u8) -> Option<Self> {
        use Operator::*;
        const ALL: [Operator; 12] = [
            Add,
            And,
            Or,
            Xor,
            SignedMin,
            SignedMax,
            UnsignedMin,
            UnsignedMax,
            FloatAdd,
            FloatMultiply,
            FloatMin,
            FloatMax,
        ];
        Some(Self { operator: *ALL.get(usize::from(code >> 1).checked_sub(1)?)?, is_wide: code & 1 == 1 })
    }

    /// The size of its word.
    #[inline]
    pub fn bytes(self) -> usize {
        if self.is_wide { 8 } else { 4 }
    }

    /// Whether several operands may be combined before they meet the word. That would round a product differently, and only sums may be.
    #[inline]
    pub fn may_group(self) -> bool {
        self.operator != Operator::FloatMultiply
    }

    /// The value that any operand replaces by itself.
    #[inline]
    pub fn identity(self) -> u64 {
        let ones = u64::MAX >> (64 - 8 * self.bytes());
        let float =
            |value: f32| if self.is_wide { f64::from(value).to_bits() } else { value.to_bits().into() };
        match self.operator {
            Operator::Add | Operator::Or | Operator::Xor | Operator::UnsignedMax => 0,
            Operator::And | Operator::UnsignedMin => ones,
            Operator::SignedMin => ones >> 1,
            Operator::SignedMax => ones ^ ones >> 1,
            Operator::FloatAdd => float(-0.0),
            Operator::FloatMultiply => float(1.0),
            Operator::FloatMin => float(f32::INFINITY),
            Operator::FloatMax => float(f32::NEG_INFINITY),
        }
    }

    /// The new value of a word.
    #[inline(always)]
    pub fn apply(self, old: u64, operand: u64) -> u64 {
        macro_rules! in_types {
            ($unsigned:ty, $signed:ty, $float:ty) => {{
                let (old, operand) = (old as $unsigned, operand as $unsigned);
                let (x, y) = (<$float>::from_bits(old), <$float>::from_bits(operand));
                u64::from(match self.operator {
                    Operator::Add => old.wrapping_add(operand),
                    Operator::And => old & operand,
                    Operator::Or => old | operand,
                    Operator::Xor => old ^ operand,
                    Operator::SignedMin => (old as $signed).min(operand as $signed) as $unsigned,
                    Operator::SignedMax => (old as $signed).max(operand as $signed) as $unsigned,
                    Operator::UnsignedMin => old.min(operand),
                    Operator::UnsignedMax => old.max(operand),
                    Operator::FloatAdd => (x + y).to_bits(),
                    Operator::FloatMultiply => (x * y).to_bits(),
                    // An operand is NaN only if the program's own instruction would pass that on.
                    Operator::FloatMin => {
                        if x < y {
                            old
                        } else {
                            operand
                        }
                    }
                    Operator::FloatMax => {
                        if x > y {
                            old
                        } else {
                            operand
                        }
                    }
                })
            }};
        }
        if self.is_wide { in_types!(u64, i64, f64) } else { in_types!(u32, i32, f32) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_code_names_an_operation_whose_identity_changes_no_operand() {
        let all = Vec::from_iter((0..=u8::MAX).filter_map(|code| Some((code, Operation::from_code(code)?))));
        assert_eq!(all.len(), 24);
        for (code, operation) in all {
            assert_eq!(operation.code(), code);
            for value in [0.0, -0.0, 1.5, -3e30, f32::INFINITY, f32::NEG_INFINITY] {
                let bits =
                    if operation.is_wide { f64::from(value).to_bits() } else { value.to_bits().into() };
                assert_eq!(operation.apply(operation.identity(), bits), bits, "{operation:?} of {value}");
            }
        }
    }
}
