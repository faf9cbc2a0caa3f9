//! Looks in handwritten assembly for loads and stores by which threads could synchronise unseen.
//!
//! Locked instructions are no obstacle, since the runtime finds those in the machine code. What cannot be read here is one.

use crate::step::{self, Step};
use crate::{notes, tally, text};
use std::path::Path;

/// Instructions that old assemblers lacked, and that headers therefore give as bytes: `pause`, `rdtsc`, `rdtscp`, `cpuid`, `xgetbv`.
const HARMLESS_BYTES: [&str; 5] = ["0xf3,0x90", "0x0f,0x31", "0x0f,0x01,0xf9", "0x0f,0xa2", "0x0f,0x01,0xd0"];

/// Runs an assembler, whose last argument is its source, and gives the object a note if the source has none.
pub fn assemble(assembler: &Step) -> anyhow::Result<()> {
    assemble_with_note(assembler)?;
    tally::fill_in(assembler.value("-o"))
}

fn assemble_with_note(assembler: &Step) -> anyhow::Result<()> {
    let is_output = |path: &Path| assembler.value("-o") == Some(path);
    let last = assembler.arguments.last().map(Path::new);
    let Some(source) = last.filter(|&it| !is_output(it) && (it.is_file() || it == text::STANDARD_STREAM))
    else {
        return assembler.run();
    };
    let mut assembly = text::read(source)?;
    if !notes::is_in(&assembly) {
        // After the preprocessor, the first line names the real source.
        let named = regex!(r#"^# \d+ "(.*)""#).captures(&assembly).map(|line| text::file_name(&line[1]));
        let name = named.unwrap_or(text::file_name(source));
        let note = notes::for_object(&name, obstacle(&assembly), reads_exceptions(&assembly));
        assembly = format!("{note}# 1 {source:?}\n{assembly}");
    } else if source != text::STANDARD_STREAM {
        return assembler.run();
    }
    let scratch = step::scratch()?;
    let (mut assembler, copy) = (assembler.clone(), scratch.path().join("marked.s"));
    text::write(&copy, &assembly)?;
    assembler.arguments.pop();
    assembler.with([copy]).run()
}

/// Why code with this assembly cannot be marked, as a clause that follows the name of its file.
pub fn obstacle(assembly: &str) -> Option<String> {
    let without_comments =
        regex!(r#"(?s)("(?:[^"\\\n]|\\.)*")|/\*.*?\*/|#[^\n]*"#).replace_all(assembly, "$1");
    let joined = regex!(r"\b(?:lock|LOCK)[\s;]+").replace_all(&without_comments, "lock ");
    let mut sections = Sections::default();
    regex!(r#"(?:"(?:[^"\\\n]|\\.)*"|[^;\n])+"#).find_iter(&joined).find_map(|statement| {
        let unlabelled = regex!(r"^(\s*[\w.$]+:)*").replace(statement.as_str(), "");
        let words: Vec<&str> = unlabelled.split_whitespace().collect();
        let lowered = words.join(" ").to_ascii_lowercase();
        let bare = regex!(r"^((rep\w*|data16|rex\w*|notrack)\b ?)*").replace(&lowered, "");
        let (name, operands) = bare.split_once(' ').unwrap_or((&bare, ""));
        let operands = operands.replace(' ', "");
        let harmless = if name.starts_with('.') {
            sections.follow(name, &operands);
            is_harmless_directive(name, &operands, sections.in_data)
        } else {
            is_harmless_instruction(name, &operands)
        };
        (!harmless)
            .then(|| format!("has assembly that may load or store shared memory (`{}`)", words.join(" ")))
    })
}

/// Whether it has an instruction that gives the exception flags of MXCSR. What becomes of those is not followed here.
pub fn reads_exceptions(assembly: &str) -> bool {
    regex!(r"(?i)\b(v?stmxcsr|f?xsave\w*)\b").is_match(assembly)
}

fn is_harmless_directive(name: &str, operands: &str, in_data: bool) -> bool {
    let emits =
        regex!(r"^\.(\d?byte|h?word|short|value|int|long|quad|octa|asci[iz]|string|fill|incbin|insn|dc\b)");
    match name {
        ".include" => false,
        ".byte" if HARMLESS_BYTES.contains(&operands) => true,
        _ => in_data || !emits.is_match(name),
    }
}

fn is_harmless_instruction(name: &str, operands: &str) -> bool {
    let seen_or_no_data = regex!(
        r"^(lock|xchg[bwlq]?|lea[wlq]?|nop[wlq]?|prefetch\w*|clflush\w*|v?(ld|st)mxcsr|fn?st(cw|sw|env)|fld(cw|env))$"
    );
    let implicit = regex!(r"^((movs|stos|lods|cmps|scas)[bwlq]?|xlatb?|v?maskmov(q|dqu)|clzero)$");
    if seen_or_no_data.is_match(name) || operands.starts_with('=') {
        true
    } else if implicit.is_match(name)
        || operands.is_empty() && regex!(r"^(mov|sto|lod|cmp|sca)sd$").is_match(name)
    {
        false
    } else if regex!(r"^(j|call|loop)").is_match(name) {
        regex!(r"^(\*%\w+|[^*(\[]+)$").is_match(operands)
    } else {
        regex!(r"^((%st\(\d\)|%\w+(\{[^}]*\})*|%fs:[^,(]+|\$[^,]+)(,|$))*$").is_match(operands)
    }
}

/// Whether the assembler is in a section of data, where bytes are not instructions.
#[derive(Default)]
struct Sections {
    in_data: bool,
    previous: bool,
    pushed: Vec<(bool, bool)>,
}

impl Sections {
    fn follow(&mut self, directive: &str, operands: &str) {
        let Self { in_data, previous, .. } = *self;
        if directive == ".pushsection" {
            self.pushed.push((in_data, previous));
        }
        let code = regex!(r#"^"?\.(text|init\b|fini\b)|,"\w*x\w*""#);
        (self.in_data, self.previous) = match directive {
            ".text" => (false, in_data),
            ".data" | ".bss" => (true, in_data),
            ".section" | ".pushsection" => (!code.is_match(operands), in_data),
            ".previous" => (previous, in_data),
            ".popsection" => self.pushed.pop().unwrap_or_default(),
            _ => return,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::obstacle;

    #[test]
    fn what_ordinary_headers_hold_is_no_obstacle() {
        for assembly in [
            "",
            "rep; nop",
            "1: pause; dec %ecx; jnz 1b # movl $1, (%rax)",
            "rdtsc\n\tshl $32, %rdx",
            "xchgq %rbx, %rsi; cpuid",
            "lock; xaddl %eax, 8(%rdi)",
            "lock\n\tcmpxchgq %rdx, (%rdi)\n\tsete %al",
            "xchg %eax, (%rdi); mfence",
            "stmxcsr -4(%rsp); prefetcht0 64(%rdi,%rax,4)",
            "movq %fs:0, %rax",
            "movsd %xmm0, %xmm1",
            ".byte 0x0f, 0x01, 0xd0",
            ".symver old, new@V1",
            ".section .rodata\nname: .string \"a; mov (b)\"\n.incbin \"table\"\n.text\nret",
        ] {
            assert_eq!(obstacle(assembly), None, "{assembly}");
        }
    }

    #[test]
    fn any_way_to_write_a_plain_access_is_one() {
        for assembly in [
            "movl $1, (%rdi)",
            "movl flag(%rip), %eax",
            "movl $1, flag",
            "lock; incl (%rdi); again: MOVB $0, 4(%rdi)",
            "rep stosb",
            "rep; movsq",
            "call *8(%rdi)",
            ".intel_syntax noprefix\nmov dword ptr [rdi], 1",
            ".byte 0x89, 0x07",
            ".pushsection .data; .long 1; .popsection; .word 0x0789",
            ".section .hot,\"ax\"; .byte 0x89, 0x07",
            ".macro put to\nmovl $1, \\to\n.endm",
            ".include \"more.s\"",
        ] {
            assert!(obstacle(assembly).is_some(), "{assembly}");
        }
    }
}
