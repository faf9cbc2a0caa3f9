//! What an update does to a word, in terms that the compiler's wrapper and the runtime share.

/// Declares the operations, and their list.
macro_rules! operations {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// How a word's new value follows from its old one and an operand. Compiled programs have these numbers, so new ones go last.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        #[repr(u8)]
        pub enum Operation {
            $($(#[$doc])* $name,)*
        }

        impl Operation {
            /// All, by their numbers.
            pub const ALL: &[Self] = &[$(Self::$name,)*];
        }
    };
}

operations! {
    /// Of integers, which wrap.
    Add,
    /// The operand from the word.
    Subtract,
    /// Of integers, which wrap.
    Multiply,
    /// Bit by bit.
    And,
    /// Bit by bit.
    Or,
    /// Bit by bit.
    Xor,
    /// Of signed integers.
    Min,
    /// Of signed integers.
    Max,
    /// Of unsigned ones.
    UnsignedMin,
    /// Of unsigned ones.
    UnsignedMax,
    /// Of floats or doubles, like all that follow.
    FloatAdd,
    /// The operand from the word.
    FloatSubtract,
    /// Their product.
    FloatMultiply,
    /// The operand, unless the word is less. So a NaN or a tie gives the operand.
    FloatMin,
    /// The operand, unless the word is greater.
    FloatMax,
    /// The word, unless the operand is less.
    FloatMinOrOld,
    /// The word, unless the operand is greater.
    FloatMaxOrOld,
    /// The word is a float, and the operand a double. The sum is rounded twice.
    WideAdd,
    /// The same for a difference.
    WideSubtract,
    /// The operand is two numbers, the first in its lower half. Their product is added, and only the sum is rounded.
    FusedAdd,
    /// The same for a difference.
    FusedSubtract,
}

impl Operation {
    /// Whether its words are floats.
    #[inline(always)]
    pub fn is_floating(self) -> bool {
        self as u8 >= Self::FloatAdd as u8
    }

    /// Whether its operand is two factors.
    #[inline(always)]
    pub fn is_fused(self) -> bool {
        matches!(self, Self::FusedAdd | Self::FusedSubtract)
    }

    /// The size of its operand, for a word of so many bytes.
    #[inline(always)]
    pub fn operand_bytes(self, word: usize) -> usize {
        if self as u8 >= Self::WideAdd as u8 { 2 * word } else { word }
    }

    /// The new value of a word of 1, 2, 4 or 8 bytes. Only the low bytes of the arguments and of the result count.
    #[inline(always)]
    pub fn apply(self, bytes: usize, old: u64, operand: u128) -> u64 {
        macro_rules! floating {
            ($float:ty, $bits:ty) => {{
                let [old, first, second] = [old.into(), operand, operand >> <$bits>::BITS]
                    .map(|bits: u128| <$float>::from_bits(bits as $bits));
                let wide = f64::from_bits(operand as u64);
                let new = match self {
                    Self::FloatAdd => old + first,
                    Self::FloatSubtract => old - first,
                    Self::FloatMultiply => old * first,
                    Self::FloatMin if old < first => old,
                    Self::FloatMax if old > first => old,
                    Self::FloatMin | Self::FloatMax => first,
                    Self::FloatMinOrOld if first < old => first,
                    Self::FloatMaxOrOld if first > old => first,
                    Self::WideAdd => (old as f64 + wide) as $float,
                    Self::WideSubtract => (old as f64 - wide) as $float,
                    Self::FusedAdd => first.mul_add(second, old),
                    Self::FusedSubtract => (-first).mul_add(second, old),
                    _ => old,
                };
                new.to_bits().into()
            }};
        }
        let (value, spare) = (operand as u64, 64 - 8 * bytes as u32);
        let (signed, unsigned) = (|it: &u64| (it << spare) as i64, |it: &u64| it << spare);
        match self {
            Self::Add => old.wrapping_add(value),
            Self::Subtract => old.wrapping_sub(value),
            Self::Multiply => old.wrapping_mul(value),
            Self::And => old & value,
            Self::Or => old | value,
            Self::Xor => old ^ value,
            Self::Min => std::cmp::min_by_key(old, value, signed),
            Self::Max => std::cmp::max_by_key(old, value, signed),
            Self::UnsignedMin => std::cmp::min_by_key(old, value, unsigned),
            Self::UnsignedMax => std::cmp::max_by_key(old, value, unsigned),
            _ if bytes == 4 => floating!(f32, u32),
            _ => floating!(f64, u64),
        }
    }
}

/// What a place in compiled code says of the updates that it posts. It passes that as one number, whose lower half is all for one lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Posting {
    /// What is done to each word.
    pub operation: Operation,
    /// The size of each.
    pub bytes: usize,
    /// How many lie in a row.
    pub lanes: usize,
    /// The compiler has been allowed to regroup sums of floats.
    pub is_associative: bool,
    /// The place is in an additive section. A signal's handler may interrupt that, and make other updates.
    pub is_in_section: bool,
}

impl From<Posting> for u32 {
    fn from(Posting { operation, bytes, lanes, is_associative, is_in_section }: Posting) -> Self {
        Self::from_le_bytes([
            operation as u8,
            bytes as u8 | u8::from(is_associative) << 7,
            lanes as u8 - 1,
            0,
        ]) | Self::from(is_in_section) << Posting::SECTION_BIT
    }
}

impl Posting {
    /// In the place of one: the code has found that what it took for an update is none.
    pub const REFUSED: u32 = u32::MAX;
    /// Which bit of the number is [`Self::is_in_section`].
    pub const SECTION_BIT: u32 = 14;

    /// `None` for that, or if a later release has written the number.
    #[inline(always)]
    pub fn decode(number: u32) -> Option<Self> {
        let [operation, size, more, _] = number.to_le_bytes().map(usize::from);
        let operation = *Operation::ALL.get(operation)?;
        let (is_associative, is_in_section) = (size >> 7 == 1, number >> Self::SECTION_BIT & 1 == 1);
        Some(Self { operation, bytes: size & 15, lanes: 1 + more, is_associative, is_in_section })
    }
}
