//! Makes the locked instructions of a Rust rank trap, so that one on a region is seen even if its page is open.
//!
//! Each one's first byte becomes `hlt`, and the trap goes on in a copy of it. The runtime's own are among them, since it lies in the same
//! file. So [`at`] takes no lock and little stack, and the runtime must run none while it has faults blocked. Each of those traps only once.

use super::emulator::GENERAL;
use iced_x86::{Decoder, DecoderOptions, Instruction, Mnemonic, Register};
use libc::{REG_RIP, c_int, c_void, dl_phdr_info, ucontext_t};
use lockclock_marking::class::RUST_CODE;
use lockclock_marking::policy::Policy;
use lockclock_memory::PAGE_SIZE;
use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect};
use std::ops::Range;
use std::sync::atomic::{AtomicU8, Ordering::Release};
use std::sync::{Once, OnceLock};

const HLT: u8 = 0xF4;
/// Jumps to the address that follows it.
const JUMP: &[u8] = b"\xFF\x25\0\0\0\0";
/// Room for any instruction, and that.
const COPY_BYTES: usize = 32;

/// The instructions, in the order of their addresses, and where their copies begin.
static TRAPS: OnceLock<(Vec<Instruction>, usize)> = OnceLock::new();

/// An instruction that has trapped.
pub(super) struct Trap {
    /// The address that it is about to change.
    pub operand: usize,
    /// Where the thread can go on.
    pub copy: usize,
    site: usize,
}

impl Trap {
    /// Puts back an instruction that has turned out to be the runtime's. Without optimisation, the program may call the same one.
    pub fn remove(&self) {
        /// Set while a page can be written, so that no other thread takes that away.
        static IS_BUSY: AtomicU8 = AtomicU8::new(0);
        if cfg!(debug_assertions) {
            return;
        }
        let mut was_busy = 1_u8;
        // SAFETY: it swaps an atomic. An instruction that names a static directly never traps.
        unsafe { std::arch::asm!("xchg [rip + {}], {}", sym IS_BUSY, inout(reg_byte) was_busy) };
        if was_busy == 0 {
            let byte = self.site..self.site + 1;
            if protect_code(&byte, MprotectFlags::WRITE).is_some() {
                // SAFETY: the copy begins with the byte that was there.
                unsafe { (self.site as *mut u8).write_volatile(*(self.copy as *const u8)) };
                protect_code(&byte, MprotectFlags::empty());
            }
            IS_BUSY.store(0, Release);
        }
    }
}

/// Whether it changes memory atomically. The runtime opens a page for the kernel by an `or` of zero, which does not.
pub(super) fn is_update(instruction: &Instruction) -> bool {
    super::operands::is_locked(instruction)
        && !(instruction.mnemonic() == Mnemonic::Or
            && instruction.try_immediate(1).is_ok_and(|value| value == 0))
}

/// The trap at which a thread stands, if it is one of these.
pub(super) fn at(context: &ucontext_t) -> Option<Trap> {
    let ((instructions, copies), registers) = (TRAPS.get()?, &context.uc_mcontext.gregs);
    let index =
        instructions.binary_search_by_key(&(registers[REG_RIP as usize] as u64), Instruction::ip).ok()?;
    let value = |it: Register, _, _| {
        Some(if it.is_gpr() { registers[GENERAL[it.number()] as usize] as u64 } else { 0 })
    };
    Some(Trap {
        operand: instructions[index].virtual_address(0, 0, value)? as usize,
        copy: copies + index * COPY_BYTES,
        site: instructions[index].ip() as usize,
    })
}

/// Sets the traps in the executable, unless the user vouches for it, its code cannot be changed, or a thread would die of one.
pub(super) fn trap_all() {
    static ONCE: Once = Once::new();
    let policy = || std::env::var(Policy::VARIABLE).ok().and_then(|value| Policy::decode(&value));
    ONCE.call_once(|| {
        if !policy().is_some_and(|policy| policy.trusts(RUST_CODE)) {
            set_traps();
        }
    });
}

/// Whether this copy of the runtime is a part of the executable, which is then a Rust program.
pub(super) fn is_in_executable() -> bool {
    // SAFETY: it only reads what the kernel gave the process.
    let entry = unsafe { libc::getauxval(libc::AT_ENTRY) } as *const c_void;
    let file_of = |address| {
        let mut info = std::mem::MaybeUninit::<libc::Dl_info>::uninit();
        // SAFETY: it fills that in, if it finds the file.
        unsafe { (libc::dladdr(address, info.as_mut_ptr()) != 0).then(|| info.assume_init().dli_fbase) }
    };
    file_of(entry) == file_of(is_in_executable as *const c_void)
}

fn set_traps() -> Option<()> {
    // Statics and local variables lie in no region.
    let may_be_shared = |it: &Instruction| !matches!(it.memory_base(), Register::RIP | Register::RSP);
    let mut found = Vec::new();
    for function in functions()? {
        let decoder = Decoder::with_ip(64, function, function.as_ptr().addr() as u64, DecoderOptions::NONE);
        let notable = Vec::from_iter(
            decoder.into_iter().filter(|it| it.is_invalid() || is_update(it) && may_be_shared(it)),
        );
        // One with bytes that are no instruction holds data.
        if !notable.iter().any(Instruction::is_invalid) {
            found.extend(notable);
        }
    }
    let code = found.first()?.ip() as usize..found.last()?.next_ip() as usize;
    let copies = copy(&found).filter(|_| !are_faults_blocked())?;
    protect_code(&code, MprotectFlags::WRITE)?;
    for instruction in &TRAPS.get_or_init(|| (found, copies)).0 {
        // SAFETY: it is the first byte of an instruction that is now in the table.
        unsafe { (instruction.ip() as *mut u8).write_volatile(HLT) };
    }
    protect_code(&code, MprotectFlags::empty())
}

/// The code of those that the executable lists for unwinders, in order.
fn functions() -> Option<impl Iterator<Item = &'static [u8]>> {
    /// The version and the encodings with which every linker begins that index. The count follows in its third word.
    const HEAD: i32 = i32::from_le_bytes([1, 0x1B, 0x03, 0x3B]);
    unsafe extern "C" fn find_index(file: *mut dl_phdr_info, _: usize, index: *mut c_void) -> c_int {
        // SAFETY: the loader describes the executable first, and passes on our variable.
        unsafe {
            let headers = std::slice::from_raw_parts((*file).dlpi_phdr, (*file).dlpi_phnum.into());
            let header = headers.iter().find(|it| it.p_type == libc::PT_GNU_EH_FRAME);
            *index.cast::<Option<usize>>() = header.map(|it| ((*file).dlpi_addr + it.p_vaddr) as usize);
        }
        1
    }
    let mut index = None::<usize>;
    // SAFETY: `find_index` expects that variable.
    unsafe { libc::dl_iterate_phdr(Some(find_index), (&raw mut index).cast()) };
    // SAFETY: only the index is read, and the starts of the entries that it leads to.
    let word = |place: usize| unsafe { (place as *const i32).read_unaligned() };
    let index = index.filter(|&index| word(index) == HEAD)?;
    Some((0..word(index + 8) as usize).filter_map(move |row| {
        let [start, entry] =
            [12, 16].map(|at| index.wrapping_add_signed(word(index + at + 8 * row) as isize));
        // An entry has the start again, and then the length, in the same encoding.
        let is_understood = (entry + 8).wrapping_add_signed(word(entry + 8) as isize) == start;
        // SAFETY: it is code of the executable's.
        is_understood
            .then(|| unsafe { std::slice::from_raw_parts(start as *const u8, word(entry + 12) as usize) })
    }))
}

/// Gives the address of their copies, each of which jumps back to what followed it.
fn copy(instructions: &[Instruction]) -> Option<usize> {
    let (bytes, access) = (instructions.len() * COPY_BYTES, ProtFlags::READ | ProtFlags::WRITE);
    // SAFETY: the kernel picks a free address.
    let start =
        unsafe { mmap_anonymous(std::ptr::null_mut(), bytes, access, MapFlags::PRIVATE) }.ok()?.cast::<u8>();
    for (index, instruction) in instructions.iter().enumerate() {
        // SAFETY: it has just been decoded, and its copy has room.
        unsafe {
            let own = std::slice::from_raw_parts(instruction.ip() as *const u8, instruction.len());
            let copy = [own, JUMP, &instruction.next_ip().to_le_bytes()].concat();
            start.add(index * COPY_BYTES).copy_from(copy.as_ptr(), copy.len());
        }
    }
    protect_code(&(start.addr()..start.addr() + bytes), MprotectFlags::empty()).map(|()| start.addr())
}

/// Lets some code be read and run, and allows `more`.
fn protect_code(code: &Range<usize>, more: MprotectFlags) -> Option<()> {
    let start = code.start / PAGE_SIZE * PAGE_SIZE;
    // SAFETY: it can be read and run all the while.
    unsafe { mprotect(start as _, code.end - start, MprotectFlags::READ | MprotectFlags::EXEC | more) }.ok()
}

/// A thread may have blocked them before the rank joined the job. libc blocks its own signal too, and only around its own code.
fn are_faults_blocked() -> bool {
    const LIBCS: u64 = 1 << (32 - 1);
    const FAULT: u64 = 1 << (libc::SIGSEGV - 1);
    let blocked = |thread: std::fs::DirEntry| {
        let status = String::from_utf8_lossy(&std::fs::read(thread.path().join("status")).ok()?).into_owned();
        u64::from_str_radix(status.lines().find_map(|line| line.strip_prefix("SigBlk:"))?.trim(), 16).ok()
    };
    let threads = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    threads.filter_map(blocked).any(|signals| signals & (FAULT | LIBCS) == FAULT)
}
