//! The expressions of GCC's RTL, as `-dP` prints them, and what an instruction's pattern reads and writes.

use crate::gcc::access::size_of_mode;

/// `(CODE/FLAGS:MODE ...)`.
pub struct Expression<'a> {
    pub code: &'a str,
    flags: &'a str,
    pub mode: &'a str,
    /// Its numbers, names and attributes in square brackets.
    pub atoms: Vec<&'a str>,
    /// The expressions within it, those of a vector among them.
    pub operands: Vec<Self>,
}

/// One of the processor's.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Register<'a> {
    number: u32,
    /// Such as `ax`, `r8`, `xmm3` or `flags`.
    pub name: &'a str,
}

impl Register<'_> {
    pub const FLAGS: Self = Self { number: 17, name: "flags" };
}

impl<'a> Expression<'a> {
    /// The pattern of the instruction whose comment this is.
    pub fn pattern(comment: &'a str) -> Option<Self> {
        Self::parse(&mut comment.get(2 + comment.get(2..)?.find('(')?..)?)
    }

    fn parse(text: &mut &'a str) -> Option<Self> {
        *text = text.strip_prefix('(')?;
        let head = token(text)?;
        let (name, mode) = head.split_once(':').filter(|_| !head.starts_with('"')).unwrap_or((head, ""));
        let (code, flags) = name.split_at(name.find('/').unwrap_or(name.len()));
        let mut expression = Self { code, flags, mode, atoms: Vec::new(), operands: Vec::new() };
        loop {
            *text = skip_blanks(text);
            match text.chars().next()? {
                '(' => expression.operands.push(Self::parse(text)?),
                ')' => break,
                ']' => *text = &text[1..],
                '[' if skip_blanks(&text[1..]).starts_with('(') => *text = &text[1..],
                _ => expression.atoms.push(token(text)?),
            }
        }
        *text = &text[1..];
        Some(expression)
    }

    pub fn is(&self, code: &str) -> bool {
        self.code == code
    }

    pub fn has_flag(&self, flag: char) -> bool {
        self.flags.contains(flag)
    }

    /// The size of its mode, or 0.
    pub fn bytes(&self) -> usize {
        size_of_mode(self.mode)
    }

    pub fn register(&self) -> Option<Register<'a>> {
        let [number, name, ..] = self.atoms[..] else { return None };
        self.is("reg").then_some(Register { number: number.parse().ok()?, name })
    }

    pub fn integer(&self) -> Option<i64> {
        self.atoms.first().filter(|_| self.is("const_int"))?.parse().ok()
    }

    /// Of a `mem`: `[ALIAS_SET EXPRESSION+OFFSET SIZE ALIGNMENT ADDRESS_SPACE]`.
    pub fn attributes(&self) -> &'a str {
        self.atoms.first().copied().unwrap_or_default()
    }

    /// What the source calls a `mem`.
    pub fn name(&self) -> Option<&'a str> {
        Some(regex!(r"^\[-?\d+ (.*)\+").captures(self.attributes())?.get(1)?.as_str())
    }

    /// It, and all that is within it.
    pub fn all(&self) -> Vec<&Self> {
        std::iter::once(self).chain(self.operands.iter().flat_map(Self::all)).collect()
    }

    /// Whether it names a register. A value of 16 bytes lies in two general ones.
    pub fn uses(&self, register: Register) -> bool {
        self.all().into_iter().filter_map(|it| Some((it.register()?, it.bytes()))).any(|(it, bytes)| {
            let is_pair = bytes > size_of::<u64>() && !it.name.starts_with("xmm");
            it.number == register.number || is_pair && it.number + 1 == register.number
        })
    }
}

fn skip_blanks(text: &str) -> &str {
    text.trim_start_matches([' ', '\n', '#'])
}

/// Takes a word, a string, or all that is in square or angle brackets.
fn token<'a>(text: &mut &'a str) -> Option<&'a str> {
    let mut depth = 0;
    let length = match text.chars().next()? {
        '"' => text[1..].find('"')? + 2,
        '<' => text.find(">)")? + 1,
        '[' => {
            1 + text.bytes().position(|byte| {
                depth += i32::from(byte == b'[') - i32::from(byte == b']');
                depth == 0
            })?
        }
        _ => text.find([' ', '\n', ')']).filter(|&length| length > 0)?,
    };
    let token;
    (token, *text) = text.split_at(length);
    Some(token)
}

/// What an instruction does.
#[derive(Default)]
pub struct Effects<'e, 'a> {
    /// The registers that it gives wholly new values, with those.
    pub definitions: Vec<(&'e Expression<'a>, &'e Expression<'a>)>,
    /// Those that it leaves undefined.
    pub clobbers: Vec<Register<'a>>,
    /// Those that it changes in another way.
    pub changes: Vec<Register<'a>>,
    /// Each `mem` with what is stored there.
    pub stores: Vec<(&'e Expression<'a>, &'e Expression<'a>)>,
    /// All that it evaluates: values, and the addresses of its stores.
    pub inputs: Vec<&'e Expression<'a>>,
    /// Whether it does anything to memory besides those loads and stores.
    pub is_strange: bool,
}

impl<'e, 'a> Effects<'e, 'a> {
    pub fn of(pattern: &'e Expression<'a>) -> Self {
        let mut effects = Self::default();
        let parts =
            if pattern.is("parallel") { &pattern.operands[..] } else { std::slice::from_ref(pattern) };
        for part in parts {
            match (part.code, &part.operands[..]) {
                ("set", [target, value]) => effects.set(target, value),
                ("clobber", [target]) => {
                    effects.clobbers.extend(target.register());
                    effects.is_strange |= target.is("mem") && !target.operands[0].is("scratch");
                }
                _ => effects.inputs.push(part),
            }
        }
        let steps = pattern
            .all()
            .into_iter()
            .filter(|it| it.code.starts_with("pre_") || it.code.starts_with("post_"));
        effects.changes.extend(steps.filter_map(|it| it.operands.first()?.register()));
        effects
    }

    fn set(&mut self, target: &'e Expression<'a>, value: &'e Expression<'a>) {
        self.inputs.push(value);
        match target.code {
            "reg" => self.definitions.push((target, value)),
            "pc" => {}
            "mem" => {
                self.stores.push((target, value));
                self.inputs.push(&target.operands[0]);
            }
            _ => {
                self.inputs.push(target);
                self.changes.extend(target.all().into_iter().filter_map(Expression::register));
                self.is_strange |= target.all().iter().any(|it| it.is("mem"));
            }
        }
    }

    pub fn reads(&self, register: Register) -> bool {
        self.inputs.iter().any(|input| input.uses(register))
    }

    /// Whether nothing is left of a register's old value.
    pub fn ends(&self, register: Register) -> bool {
        self.clobbers.contains(&register)
            || self.definitions.iter().any(|it| it.0.register() == Some(register))
    }

    pub fn writes(&self, register: Register) -> bool {
        self.clobbers.contains(&register)
            || self.changes.contains(&register)
            || self.definitions.iter().any(|it| it.0.uses(register))
    }

    pub fn moves_stack(&self) -> bool {
        let defined = self.definitions.iter().filter_map(|it| it.0.register());
        defined.chain(self.changes.iter().copied()).any(|register| register.name == "sp")
    }

    pub fn loads(&self) -> impl Iterator<Item = &'e Expression<'a>> {
        self.inputs.iter().flat_map(|input| input.all()).filter(|it| it.is("mem"))
    }
}
