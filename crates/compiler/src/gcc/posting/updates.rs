//! Proves that a store in straight code is an update: what it stores is one operation on what was loaded from the same place.
//!
//! All that depends on such a load is *tainted*. The copy leaves it out, which is right if the only use of it is that store.

use super::Line;
use super::code::Code;
use super::rtl::{Effects, Expression, Register};
use crate::gcc::access::size_of_mode;
use crate::gcc::parts::Parts;
use lockclock_memory::Operation;
use std::collections::BTreeSet;

/// How far the making of an address is followed.
const DEPTH: usize = 12;
/// The room for each factor of a fused update. Longer vectors are posted in parts.
const FACTOR_BYTES: usize = crate::gcc::thunks::SECOND_FACTOR as usize;

/// A call of the runtime's for some words in a row.
pub struct Post {
    /// An operand in assembly, and how far into that they begin.
    pub target: (String, usize),
    pub operation: Operation,
    pub bytes: usize,
    pub lanes: usize,
    pub operands: Vec<Operand>,
    /// Whether the code round it has AVX's encoding.
    pub has_avx: bool,
}

/// Some bytes of a source.
pub struct Operand {
    pub source: Source,
    pub offset: usize,
    pub bytes: usize,
}

pub enum Source {
    /// By GCC's name for it.
    Register(String),
    Memory(String),
    Number(i64),
    /// Whichever of two operands in memory the target is not. The flags are free.
    OtherOf([String; 2]),
}

/// Some bytes of an expression, as the instruction at this place in the path evaluates it.
#[derive(Clone, Copy)]
pub struct Value<'e, 'a> {
    pub place: usize,
    pub expression: &'e Expression<'a>,
    pub offset: usize,
    pub bytes: usize,
}

impl<'e, 'a> Value<'e, 'a> {
    /// All of one.
    pub fn new(place: usize, expression: &'e Expression<'a>) -> Self {
        Self { place, expression, offset: 0, bytes: expression.bytes() }
    }

    /// All of one of its operands.
    pub fn operand(self, index: usize) -> Option<Self> {
        Some(Self::new(self.place, self.expression.operands.get(index)?))
    }

    /// The same bytes of one.
    fn beside(self, index: usize) -> Option<Self> {
        Some(Self { expression: self.expression.operands.get(index)?, ..self })
    }

    fn part(self, offset: usize, bytes: usize) -> Self {
        Self { offset, bytes, ..self }
    }

    /// Whether both are of one expression.
    pub fn is_same(self, other: Self) -> bool {
        std::ptr::eq(self.expression, other.expression)
    }

    /// The size of its lanes, or else its own.
    fn element(self) -> usize {
        let mode = self.expression.mode;
        size_of_mode(&mode[mode.len().saturating_sub(2)..])
    }

    /// The bytes that an expression which only moves them has taken these from.
    fn source(self) -> Option<Self> {
        let Expression { code, mode, atoms, operands, .. } = self.expression;
        let Self { offset, bytes, .. } = self;
        let lane =
            (offset % self.element().max(1) + bytes <= self.element()).then(|| offset / self.element());
        match *code {
            "zero_extend" | "sign_extend" if !mode.starts_with('V') => self.beside(0),
            "vec_merge" => self.beside(usize::from(operands[2].integer()? >> lane? & 1 == 0)),
            "vec_duplicate" => Some(self.beside(0)?.part(offset.checked_rem(operands[0].bytes())?, bytes)),
            "vec_concat" => {
                let half = self.expression.bytes() / 2;
                Some(self.beside(offset.checked_div(half)?)?.part(offset % half, bytes))
            }
            "vec_select" if operands[1].operands.len() * self.element() == self.expression.bytes() => {
                let chosen = operands[1].operands[lane?].integer()? as usize;
                Some(self.beside(0)?.part(chosen * self.element() + offset % self.element(), bytes))
            }
            // A compare-and-swap that succeeds gives what it has expected.
            "unspec_volatile" if atoms == &["UNSPECV_CMPXCHG"] => self.beside(1),
            _ => None,
        }
    }

    fn is_within(self) -> bool {
        self.bytes > 0 && self.offset + self.bytes <= self.expression.bytes()
    }
}

pub struct Update<'e, 'a> {
    /// Of two `mem`s.
    pub load: Value<'e, 'a>,
    pub store: Value<'e, 'a>,
    /// If only the run can tell which of two loads is of the target: the second. The other one is then the operand.
    pub rival: Option<Value<'e, 'a>>,
    /// They are all at the place of the arithmetic.
    pub operands: Vec<Value<'e, 'a>>,
    operation: Operation,
    /// The size of each of its words.
    bytes: usize,
}

impl<'e, 'a> Update<'e, 'a> {
    /// Those that the copy leaves out.
    pub fn loads(&self) -> impl Iterator<Item = Value<'e, 'a>> {
        self.rival.into_iter().chain([self.load])
    }
}

/// Instructions that run one after another.
pub struct Path<'e, 'a> {
    code: &'e Code<'a>,
    pub parts: Vec<usize>,
    pub effects: Vec<Effects<'e, 'a>>,
    /// Whether updates may have [rivals](Update::rival).
    pub admits_rivals: bool,
    /// The loads that its copy must tell the runtime of.
    pub noted: Vec<Value<'e, 'a>>,
}

impl<'e, 'a> Path<'e, 'a> {
    pub fn new(code: &'e Code<'a>, parts: Vec<usize>) -> Option<Self> {
        let effects = parts.iter().map(|&at| code.effects(at).filter(|it| !it.is_strange));
        Some(Self {
            code,
            effects: effects.collect::<Option<_>>()?,
            parts,
            admits_rivals: false,
            noted: Vec::new(),
        })
    }

    /// The last place before a value's at which its register is written.
    fn writer(&self, value: Value) -> Option<usize> {
        let register = value.expression.register()?;
        self.effects[..value.place].iter().rposition(|effects| effects.writes(register))
    }

    /// What the path has put in a register, if that is known.
    pub fn definition(&self, value: Value<'e, 'a>) -> Option<Value<'e, 'a>> {
        let (place, register) = (self.writer(value)?, value.expression.register());
        let &(_, expression) =
            self.effects[place].definitions.iter().find(|it| it.0.register() == register)?;
        Some(Value { place, expression, ..value })
    }

    /// Where a value comes from, through all that only moves it.
    pub fn origin(&self, value: Value<'e, 'a>) -> Option<Value<'e, 'a>> {
        let earlier = |&value: &Value<'e, 'a>| {
            self.definition(value).or_else(|| value.source()).filter(|it| it.is_within())
        };
        std::iter::successors(Some(value).filter(|it| it.is_within()), earlier).last()
    }

    /// A value as a sum of a number and of a text. Two that have the same are equal.
    pub fn sum(&self, value: Value<'e, 'a>, depth: usize) -> (String, i64) {
        let Expression { code, mode, operands, atoms, .. } = value.expression;
        let within = |index| self.sum(value.operand(index).expect("it has that operand"), depth + 1);
        if let Some(number) = value.expression.integer() {
            return (String::new(), number);
        } else if let Some(register) = value.expression.register() {
            return match self.definition(value).filter(|it| depth < DEPTH && it.expression.mode == *mode) {
                Some(definition) => self.sum(definition, depth + 1),
                None => (format!("%{}:{mode}@{:?}", register.name, self.writer(value)), 0),
            };
        }
        match (*code, *mode) {
            ("const", _) => within(0),
            ("plus", "DI") => {
                let mut terms = [within(0), within(1)];
                terms.sort();
                let [(first, one), (second, other)] = terms;
                (if first.is_empty() { second } else { format!("{first}+{second}") }, one.wrapping_add(other))
            }
            ("mem", _) => {
                let is_frames = |it: &&(&Expression, _)| self.code.is_in_frame(it.0, self.parts[0]);
                let stores = self.effects[..value.place].iter().flat_map(|it| &it.stores).filter(is_frames);
                (format!("%[{:?}:{mode}@{}]", within(0), stores.count()), 0)
            }
            _ => (format!("{code}:{mode}{atoms:?}{:?}", Vec::from_iter((0..operands.len()).map(within))), 0),
        }
    }

    /// The address of some bytes of a `mem`.
    pub fn address(&self, memory: Value<'e, 'a>) -> (String, i64) {
        let (base, number) = self.sum(memory.operand(0).expect("a mem has an address"), 0);
        (base, number.wrapping_add(memory.offset as i64))
    }

    /// The load that a value is, if that is of the same bytes as a store.
    pub fn old(&self, value: Value<'e, 'a>, store: Value<'e, 'a>) -> Option<Value<'e, 'a>> {
        let is_there =
            |load: &Value<'e, 'a>| load.expression.is("mem") && self.address(*load) == self.address(store);
        self.origin(value).filter(|load| load.bytes == store.bytes).filter(is_there)
    }

    /// The updates that a store of this value is. The compiler may have put the results of several into one vector.
    pub fn updates(&self, store: Value<'e, 'a>, value: Value<'e, 'a>) -> Option<Vec<Update<'e, 'a>>> {
        if let Some(update) = self.update(store, value.part(store.offset, store.bytes)) {
            return Some(vec![update]);
        }
        let half = Some(store.bytes / 2).filter(|&half| half > 0)?;
        let mut updates = self.updates(store.part(store.offset, half), value)?;
        updates.extend(self.updates(store.part(store.offset + half, half), value)?);
        Some(updates)
    }

    pub fn update(&self, store: Value<'e, 'a>, value: Value<'e, 'a>) -> Option<Update<'e, 'a>> {
        let stored = store.bytes;
        let mut arithmetic = self.origin(value)?;
        let is_wide =
            arithmetic.expression.is("float_truncate") && arithmetic.expression.mode == "SF" && stored == 4;
        if is_wide {
            arithmetic = self.origin(arithmetic.operand(0)?).filter(|it| it.expression.mode == "DF")?;
        }
        let old_at = |index| {
            let mut value = arithmetic.beside(index)?;
            if is_wide {
                value = self
                    .origin(value)
                    .filter(|it| it.expression.is("float_extend") && it.expression.mode == "DF")?
                    .operand(0)?;
            }
            self.old(value, store)
        };
        let (index, load, rival) = match (0..3).find_map(|index| Some((index, old_at(index)?))) {
            Some((index, load)) => (index, load, None),
            None if self.admits_rivals
                && ["plus", "mult"].contains(&arithmetic.expression.code)
                && !is_wide =>
            {
                let is_whole_load =
                    |it: &Value| it.expression.is("mem") && it.expression.bytes() == store.expression.bytes();
                let [load, rival] =
                    [0, 1].map(|index| self.origin(arithmetic.beside(index)?).filter(is_whole_load));
                (0, load.filter(|_| stored == store.expression.bytes())?, Some(rival?))
            }
            None => return None,
        };
        let (operation, operands) = self.operation(arithmetic, index, store)?;
        let operation = match operation {
            Operation::FloatAdd if is_wide => Operation::WideAdd,
            Operation::FloatSubtract if is_wide => Operation::WideSubtract,
            _ if is_wide => return None,
            _ => operation,
        };
        let element = Some(arithmetic.element()).filter(|it| (1..=8).contains(it))?;
        // The low bytes of these depend on no higher ones.
        let may_be_wider = is_wide || operation as u8 <= Operation::Xor as u8;
        let fits = arithmetic.offset.is_multiple_of(element) && (element <= stored || may_be_wider);
        let (has_room, bytes) = (operands.len() == 1 || stored <= FACTOR_BYTES, element.min(stored));
        let bits: usize = regex!(r" A(\d+)[ \]]").captures(store.expression.attributes())?[1].parse().ok()?;
        (fits && has_room && bits >= 8 * bytes).then_some(Update {
            load,
            store,
            rival,
            operands,
            operation,
            bytes,
        })
    }

    /// What some arithmetic does to the old value, which is its operand at this index, and with what.
    fn operation(
        &self,
        arithmetic: Value<'e, 'a>,
        index: usize,
        store: Value<'e, 'a>,
    ) -> Option<(Operation, Vec<Value<'e, 'a>>)> {
        let Expression { code, mode, atoms, .. } = arithmetic.expression;
        let is_float = mode.ends_with("SF") || mode.ends_with("DF");
        let code = match (*code, &atoms[..]) {
            ("unspec", ["UNSPEC_IEEE_MIN"]) => "smin",
            ("unspec", ["UNSPEC_IEEE_MAX"]) => "smax",
            (code, _) => code,
        };
        let operation = match (code, index) {
            ("and", _) => Operation::And,
            ("ior", _) => Operation::Or,
            ("xor", _) => Operation::Xor,
            ("fma", 2) if is_float => {
                let (first, second) = (arithmetic.beside(0)?, arithmetic.beside(1)?);
                return Some(match first.expression.code {
                    "neg" => (Operation::FusedSubtract, vec![first.beside(0)?, second]),
                    _ => (Operation::FusedAdd, vec![first, second]),
                });
            }
            ("plus", _) if is_float => Operation::FloatAdd,
            ("minus", 0) if is_float => Operation::FloatSubtract,
            ("mult", _) if is_float => Operation::FloatMultiply,
            // The instructions give their second operand, unless the first wins.
            ("smin", 0) if is_float => Operation::FloatMin,
            ("smax", 0) if is_float => Operation::FloatMax,
            ("smin", _) if is_float => Operation::FloatMinOrOld,
            ("smax", _) if is_float => Operation::FloatMaxOrOld,
            _ if !mode.ends_with('I') => return None,
            ("if_then_else", 1 | 2) => return self.choice(arithmetic, index, store),
            ("plus", _) => Operation::Add,
            ("minus", 0) => Operation::Subtract,
            ("mult", _) => Operation::Multiply,
            ("smin", _) => Operation::Min,
            ("smax", _) => Operation::Max,
            ("umin", _) => Operation::UnsignedMin,
            ("umax", _) => Operation::UnsignedMax,
            _ => return None,
        };
        Some((operation, vec![arithmetic.beside(1usize.checked_sub(index)?)?]))
    }

    /// The same for a conditional move, if that takes the greater or the lesser of the two integers that were compared.
    fn choice(
        &self,
        choice: Value<'e, 'a>,
        index: usize,
        store: Value<'e, 'a>,
    ) -> Option<(Operation, Vec<Value<'e, 'a>>)> {
        let (condition, other) = (choice.operand(0)?, choice.beside(3 - index)?);
        let comparison = self.definition(condition.operand(0)?).filter(|it| it.expression.is("compare"))?;
        let old_side =
            (0..2).find(|&side| comparison.operand(side).and_then(|it| self.old(it, store)).is_some())?;
        let [old, compared] = [old_side, 1 - old_side].map(|side| comparison.operand(side));
        let text = |value: Value<'e, 'a>| {
            let origin = self.origin(value).unwrap_or(value);
            (self.sum(origin, 0), origin.offset)
        };
        if choice.bytes != old?.bytes || text(compared?) != text(other) {
            return None;
        }
        let code = condition.expression.code;
        let takes_first = (old_side == 0) == (index == 1);
        let operation = match (code.strip_suffix('u').unwrap_or(code), takes_first, code.ends_with('u')) {
            ("ge" | "gt", true, false) | ("le" | "lt", false, false) => Operation::Max,
            ("ge" | "gt", false, false) | ("le" | "lt", true, false) => Operation::Min,
            ("ge" | "gt", true, true) | ("le" | "lt", false, true) => Operation::UnsignedMax,
            ("ge" | "gt", false, true) | ("le" | "lt", true, true) => Operation::UnsignedMin,
            _ => return None,
        };
        Some((operation, vec![other]))
    }

    /// The path's copy from this place on, and the registers that it leaves with other values than the path does.
    pub fn copy(
        &self,
        first: usize,
        updates: &[Update<'e, 'a>],
    ) -> Option<(Vec<Line>, BTreeSet<Register<'a>>)> {
        let (mut lines, mut tainted) = (Vec::new(), BTreeSet::new());
        for (place, effects) in self.effects.iter().enumerate().skip(first) {
            lines.extend(
                self.code
                    .unwinding_before(self.parts[place])
                    .filter(|_| place > first)
                    .map(|it| Line::Unwinding(it.into())),
            );
            for load in self.noted.iter().filter(|load| load.place == place) {
                lines.push(Line::Load(self.code.memory_operand(self.parts[place])?.into(), load.bytes));
            }
            for update in updates.iter().filter(|update| update.operands[0].place == place) {
                lines.push(Line::Post(self.post(update, &tainted)?));
            }
            let is_tainted = updates.iter().flat_map(Update::loads).any(|load| load.place == place)
                || tainted.iter().any(|&register| effects.reads(register));
            tainted.retain(|&register| !effects.ends(register));
            if !is_tainted {
                lines.push(Line::Instruction(self.code.text(self.parts[place])?.into()));
                continue;
            }
            let is_update = |it: &(&Expression, _)| {
                updates.iter().any(|update| std::ptr::eq(update.store.expression, it.0))
            };
            let is_pair = |it: &(&Expression, _)| {
                it.0.bytes() > 8 && it.0.register().is_some_and(|it| !it.name.starts_with("xmm"))
            };
            if !effects.stores.iter().all(is_update)
                || effects.moves_stack()
                || effects.definitions.iter().any(is_pair)
            {
                return None;
            }
            tainted.extend(
                effects.definitions.iter().filter_map(|it| it.0.register()).chain(effects.changes.clone()),
            );
        }
        Some((lines, tainted))
    }

    /// What stands for an update's arithmetic, before which these registers are tainted.
    fn post(&self, update: &Update<'e, 'a>, tainted: &BTreeSet<Register>) -> Option<Post> {
        let place = update.operands[0].place;
        let is_clean = |value: &Value| tainted.iter().all(|&register| !value.expression.uses(register));
        let in_assembly = |memory: Value| {
            let is_plain = !memory.expression.attributes().contains(" AS");
            Parts::of(self.code.text(self.parts[memory.place])?)
                .filter(|_| is_plain)
                .map(|it| it.memory.to_owned())
        };
        let is_still_good = |memory: &Value<'e, 'a>| {
            is_clean(memory) && self.address(Value { place, ..*memory }) == self.address(*memory)
        };
        let operand = |value: &Value| {
            let source = match value.expression.register() {
                _ if !is_clean(value) => return None,
                Some(Register { name, .. }) if regex!(r"^([abcd]x|[sd]i|bp|r\d+|xmm\d+)$").is_match(name) => {
                    Source::Register(name.into())
                }
                None if value.expression.is("mem") => Source::Memory(in_assembly(*value)?),
                _ => Source::Number(value.expression.integer()?),
            };
            let is_extractable = update.operands.len() == 1 || value.offset.is_multiple_of(FACTOR_BYTES);
            let is_in_lane = value.offset == 0 || value.expression.mode.starts_with('V') && is_extractable;
            is_in_lane.then_some(Operand { source, offset: value.offset, bytes: value.bytes })
        };
        let (target, operands) = match update.rival {
            None => (
                [update.store, update.load].into_iter().find(is_still_good)?,
                update.operands.iter().map(operand).collect::<Option<_>>()?,
            ),
            Some(rival) => {
                let [load, rival] =
                    [update.load, rival].map(|it| in_assembly(it).filter(|_| is_still_good(&it)));
                let are_flags_free = self.code.is_dead(Register::FLAGS, self.parts[place]);
                let operand = Operand {
                    source: Source::OtherOf([load?, rival?]),
                    offset: 0,
                    bytes: update.store.bytes,
                };
                (Some(update.store).filter(|it| are_flags_free && is_still_good(it))?, vec![operand])
            }
        };
        Some(Post {
            target: (in_assembly(target)?, target.offset),
            operation: update.operation,
            bytes: update.bytes,
            lanes: update.store.bytes / update.bytes,
            operands,
            has_avx: self.code.text(self.parts[place])?.starts_with("\tv"),
        })
    }
}
