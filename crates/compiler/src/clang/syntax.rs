//! The little of LLVM IR's syntax that has to be understood.

/// An instruction such as `%5 = load volatile i32, ptr %p, align 4`.
pub struct Instruction<'a> {
    pub result: Option<&'a str>,
    pub opcode: &'a str,
    /// Any of `atomic`, `weak` and `volatile`.
    pub modifiers: &'a str,
    pub operands: Vec<&'a str>,
}

impl<'a> Instruction<'a> {
    pub fn parse(line: &'a str) -> Option<Self> {
        let parts = regex!(r#"^  (?:(%[-\w.$]+|%"[^"]*") = )?(\w+) ((?:atomic |weak |volatile )*)"#)
            .captures(line)?;
        let part = |index| parts.get(index).map(|part| part.as_str());
        let operands = split_at_commas(&line[part(0)?.len()..]);
        Some(Self { result: part(1), opcode: part(2)?, modifiers: part(3)?, operands })
    }

    /// Which operand is the address that it accesses, if it accesses one.
    pub fn address_index(&self) -> Option<usize> {
        match self.opcode {
            "load" | "store" => Some(1),
            "atomicrmw" | "cmpxchg" => Some(0),
            _ => None,
        }
    }
}

/// Splits at the commas that are in no brackets or quotes.
pub fn split_at_commas(text: &str) -> Vec<&str> {
    let (mut depth, mut quoted) = (0, false);
    let parts = text.split(|letter| {
        quoted ^= letter == '"';
        if !quoted {
            depth += i32::from("([{<".contains(letter)) - i32::from(")]}>".contains(letter));
        }
        letter == ',' && depth == 0 && !quoted
    });
    parts.map(str::trim).collect()
}

/// The names of local values, and of types, in `text`.
pub fn names(text: &str) -> impl Iterator<Item = &str> {
    regex!(r#"%[-\w.$]+|%"[^"]*""#).find_iter(text).map(|name| name.as_str())
}

/// The type that the operand `value` begins with, given an operand that points to it.
pub fn type_of<'a>(value: &'a str, address: &str) -> Option<&'a str> {
    if address.starts_with("ptr ") {
        return regex!(r"^(<[^>]*>|\w+)").find(value).map(|found| found.as_str());
    }
    // Before LLVM 15 a pointer's type is that of its target, and a star.
    let common = value.bytes().zip(address.bytes()).take_while(|(one, other)| one == other).count();
    address[common..].starts_with('*').then(|| &value[..common])
}

/// The type of an address of this one. Later versions of LLVM read any such type as `ptr`, but refuse `ptr*`.
pub fn pointer_to(name: &str) -> String {
    if name == "ptr" { name.into() } else { format!("{name}*") }
}

/// The bytes that a load or store of this type touches.
pub fn size_of(name: &str) -> Option<usize> {
    match name {
        _ if name.ends_with('*') => Some(8),
        "half" | "bfloat" => Some(2),
        "float" => Some(4),
        "double" | "ptr" => Some(8),
        "x86_fp80" => Some(10),
        "fp128" => Some(16),
        _ => match name.strip_prefix('<').and_then(|vector| vector.strip_suffix('>')?.split_once(" x ")) {
            Some((lanes, element)) => Some(lanes.parse::<usize>().ok()? * size_of(element)?),
            None => name
                .strip_prefix('i')?
                .parse::<usize>()
                .ok()
                .filter(|bits| bits % 8 == 0)
                .map(|bits| bits / 8),
        },
    }
}
