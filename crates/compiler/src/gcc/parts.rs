//! Instructions as GCC prints them.

/// An instruction in AT&T's syntax, cut round its operand in memory.
pub struct Parts<'a> {
    pub mnemonic: &'a str,
    pub before: &'a str,
    pub memory: &'a str,
    pub after: &'a str,
}

impl<'a> Parts<'a> {
    pub fn of(instruction: &'a str) -> Option<Self> {
        let (mnemonic, operands) = instruction.trim().trim_start_matches("lock ").split_once('\t')?;
        let all = regex!(r"\{[^}]*\}|(?:[^,({ ]|\([^)]*\))+").find_iter(operands);
        let mut in_memory = all.filter(|operand| !operand.as_str().starts_with(['%', '$', '{']));
        let (Some(memory), None) = (in_memory.next(), in_memory.next()) else { return None };
        let (before, after) = (&operands[..memory.start()], &operands[memory.end()..]);
        Some(Self { mnemonic, before, memory: memory.as_str(), after })
    }
}
