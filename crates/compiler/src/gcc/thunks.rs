//! Calls of libatomic that can be made from anywhere in compiled code, because they keep the flags and all registers but `%rcx`.
//!
//! One function in each file, `thunk.s`, saves those, and calls back the stub that `%rcx` points to. The stub makes the access. It lies at
//! the site, so the runtime can name its source line. The site's stack pointer points to a buffer, then an address and an operand.

use super::access::{Access, Operation};

/// Where the address lies, after a buffer for the widest access.
pub const ADDRESS: isize = 64;
pub const OPERAND: isize = ADDRESS + 8;
/// Where in the buffer the second factor of a fused update lies.
pub const SECOND_FACTOR: isize = 16;
/// The runtime's functions for [posted updates](super::posting), to which code refers weakly.
pub const POST: &str = "__lockclock_post";
/// It takes most of them, and is called without the thunk.
pub const POST_QUICKLY: &str = "__lockclock_post_quickly";
pub const BEGIN_SECTION: &str = "__lockclock_post_section";
/// For a section that loads shared memory. The first is told of each load, and is called without the thunk.
pub const NOTE_LOAD: &str = "__lockclock_post_load";
pub const JUDGE: &str = "__lockclock_post_judge";
/// What the kind of such a section has besides.
pub const READS: u32 = 4;
/// Where the buffer lies, from the `%rbp` of `thunk.s`.
const BUFFER: isize = 16;

/// A processor's vector registers.
struct Vectors {
    /// The bits of `XCR0` that say it has them.
    enabled: u8,
    mover: &'static str,
    prefix: &'static str,
    count: usize,
    masks: usize,
}

const SSE: Vectors = Vectors { enabled: 0x2, mover: "movaps", prefix: "xmm", count: 16, masks: 0 };
const AVX: Vectors = Vectors { enabled: 0x4, mover: "vmovaps", prefix: "ymm", count: 16, masks: 0 };
const AVX512: Vectors = Vectors { enabled: 0xe0, mover: "vmovaps", prefix: "zmm", count: 32, masks: 8 };

impl Vectors {
    /// `body`, between saving these registers and restoring them.
    fn kept_around(&self, body: &str) -> String {
        let vectors = (0..self.count).map(|index| (self.mover, format!("%{}{index}", self.prefix)));
        let masks = (0..self.masks).map(|index| ("kmovq", format!("%k{index}")));
        let moves = vectors.chain(masks).zip((0..).step_by(64)).map(|((mover, register), at)| {
            (format!("\t{mover} {register}, {at}(%rsp)\n"), format!("\t{mover} {at}(%rsp), {register}\n"))
        });
        let (save, restore): (String, String) = moves.unzip();
        format!("\tsubq ${}, %rsp\n\tandq $-64, %rsp\n{save}{body}{restore}", 64 * (self.count + self.masks))
    }
}

/// The thunk for a file of `assembly`.
///
/// A caller may keep values in registers that its callee in the same file seems not to use. So all that the file names are
/// kept, if the processor has them: a file may hold versions of a function for several processors.
pub fn thunk(assembly: &str) -> String {
    const CALL: &str = "\tnotrack call *%rsi\n";
    let mut kept = String::new();
    for (vectors, names) in [(AVX512, regex!(r"%(zmm|k\d|[xy]mm(1[6-9]|[23]\d))")), (AVX, regex!("%[yz]mm"))]
    {
        if names.is_match(assembly) {
            let (enabled, call) = (vectors.enabled, vectors.kept_around(CALL));
            kept += &format!(
                "\txorl %ecx, %ecx\n\txgetbv\n\ttestb ${enabled}, %al\n\tjz 1f\n{call}\tjmp 2f\n1:\n"
            );
        }
    }
    format!(include_str!("thunk.s"), kept = kept + &SSE.kept_around(CALL))
}

/// A stub's calls. More than 8 bytes go word by word, as they may in hardware.
pub fn calls(Access { operation, bytes, order }: Access) -> String {
    let (size, address, operand) = (bytes.min(8), BUFFER + ADDRESS, format!("{}(%rbp)", BUFFER + OPERAND));
    // A callee may take a narrow argument to have been extended.
    let widen = |from: &str, to: &str| match size {
        1 => format!("movzbl {from}, %e{to}"),
        2 => format!("movzwl {from}, %e{to}"),
        4 => format!("movl {from}, %e{to}"),
        _ => format!("movq {from}, %r{to}"),
    };
    let word = |offset: usize| {
        let buffer = format!("{}(%rbp)", BUFFER + offset as isize);
        let call = match operation {
            Operation::Store => {
                format!("{}; movl ${order}, %edx; call __atomic_store_{size}@PLT", widen(&buffer, "si"))
            }
            Operation::Update(name) => format!(
                "{}; movl ${order}, %edx; call __atomic_{name}_{size}@PLT; movq %rax, {buffer}",
                widen(&operand, "si")
            ),
            Operation::CompareExchange => format!(
                "leaq {buffer}, %rsi; {}; movl ${order}, %ecx; movl %ecx, %r8d; \
                 call __atomic_compare_exchange_{size}@PLT",
                widen(&operand, "dx")
            ),
            Operation::EdgeOfBlock => format!(
                "movq %rdi, %rsi; movq %rdi, %rdx; xorl %edi, %edi; movl ${order}, %ecx; call __atomic_store@PLT"
            ),
            _ => format!("movl ${order}, %esi; call __atomic_load_{size}@PLT; movq %rax, {buffer}"),
        };
        format!("\tmovq {address}(%rbp), %rdi; addq ${offset}, %rdi\n\t{call}\n")
    };
    (0..bytes).step_by(8).map(word).collect()
}

/// The stub's call for a posted update, whose operands are in the buffer.
pub fn post(posting: u32) -> String {
    let address = BUFFER + ADDRESS;
    format!(
        "\tmovq {address}(%rbp), %rdi; leaq {BUFFER}(%rbp), %rsi; movl ${posting}, %edx\n\
         \tmovq {POST}@GOTPCREL(%rip), %rax; call *%rax\n"
    )
}

/// That which asks whether a section may be posted, and leaves the answer in the buffer. A name is still in `%rdi`.
pub fn begin_section(kind: u32) -> String {
    format!(
        "\tmovl ${kind}, %esi; movq {BEGIN_SECTION}@GOTPCREL(%rip), %rax; call *%rax; movq %rax, {BUFFER}(%rbp)\n"
    )
}

/// That which asks whether a section may go on, or end if it `is_over`. It leaves 0 in the buffer if so.
pub fn judge(is_over: bool) -> String {
    let is_over = u32::from(is_over);
    format!(
        "\tmovl ${is_over}, %edi; movq {JUDGE}@GOTPCREL(%rip), %rax; call *%rax; movq %rax, {BUFFER}(%rbp)\n"
    )
}
