//! Has a rank's files call other functions than those that the loader has bound them to.
//!
//! A library stands in for libc only if the loader searches it first. One that is loaded for another library's sake, or by
//! `dlopen`, comes later, and the locks in a region would then be libc's, which keep no other rank out.
//!
//! Why it is safe. Each stand-in hands private memory on to libc's own function, so it does not matter which of the two a
//! call has reached before there is a region. Code that is loaded later is found by `dlsym`, so that rebinds it first.

use crate::runtime::{fatal, inside, joined, privately};
use libc::{Elf64_Sym, c_char, c_int, c_void, dl_phdr_info};
use lockclock_memory::PAGE_SIZE;
use rustix::mm::{MprotectFlags, mprotect};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::CStr;
use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Mutex, OnceLock};

/// The tags of a file's dynamic entries.
const DT_PLTRELSZ: usize = 2;
const DT_STRTAB: usize = 5;
const DT_SYMTAB: usize = 6;
const DT_RELA: usize = 7;
const DT_RELASZ: usize = 8;
const DT_JMPREL: usize = 23;
/// The relocations that store a symbol's address: in a variable, in the global offset table, and in its part for calls.
const R_X86_64_64: u32 = 1;
const R_X86_64_GLOB_DAT: u32 = 6;
const R_X86_64_JUMP_SLOT: u32 = 7;

/// The addresses of a function, and of what stands in for it.
#[derive(Clone, Copy)]
pub struct StandIn {
    /// The one that the loader finds, or zero.
    pub real: usize,
    /// Ours.
    pub ours: usize,
}

/// Those, by name.
pub type StandIns = BTreeMap<&'static CStr, StandIn>;

#[repr(C)]
struct Relocation {
    offset: usize,
    kind: u32,
    symbol: u32,
    addend: isize,
}

static STAND_INS: OnceLock<StandIns> = OnceLock::new();
static ON_NEW_FILES: OnceLock<fn()> = OnceLock::new();
/// How many files had ever been loaded when all were last seen to.
static LOADS: AtomicU64 = AtomicU64::new(0);
/// How many have ever been unloaded, and the files that have been rebound since, by where their headers lie.
static REBOUND: Mutex<(u64, BTreeSet<usize>)> = Mutex::new((0, BTreeSet::new()));

/// Rebinds all that is loaded, now or later. Only the first caller gets to `choose` the functions.
pub fn install(choose: impl FnOnce() -> StandIns) {
    if STAND_INS.get().is_none() {
        // Outside the cell's lock, since a constructor may call this with the loader's lock, which `choose` needs.
        let chosen = privately(|| super::keeping_dlerror(choose));
        STAND_INS.get_or_init(|| chosen);
    }
    catch_up();
}

/// Has only the file whose code lies at `address` call `ours` in place of another file's function.
pub(crate) fn in_file_at(address: usize, name: &'static CStr, ours: usize) {
    privately(|| {
        each_file(&mut |file| {
            let is_it = segments(file, libc::PT_LOAD, 0).any(|it| it.contains(&address));
            if is_it {
                let _alone = REBOUND.lock().expect("never poisoned");
                // SAFETY: the caller has the address of some of its code, so it has been relocated.
                unsafe { rebind(file, &[(name, StandIn { real: 0, ours })].into()) };
            }
            !is_it
        })
    });
}

/// Has `see_to` run whenever `dlsym` finds that files have been loaded. To be called before [`install`].
pub fn on_new_files(see_to: fn()) {
    ON_NEW_FILES.get_or_init(|| see_to);
}

/// Whether [`on_new_files`] has been called.
pub fn awaits_new_files() -> bool {
    ON_NEW_FILES.get().is_some()
}

/// Rebinds the files that have been loaded since the last time, and has them seen to. Tells whether any were.
pub fn see_to_new_files() -> bool {
    let are_any = catch_up() && joined() && !inside();
    ON_NEW_FILES.get().filter(|_| are_any).inspect(|see_to| see_to());
    are_any
}

/// Tells whether there was any new file.
fn catch_up() -> bool {
    let is_needed = |stand_ins: &&StandIns| !stand_ins.is_empty() || ON_NEW_FILES.get().is_some();
    let Some(stand_ins) = STAND_INS.get().filter(is_needed) else { return false };
    privately(|| {
        let (mut loads, mut listed) = (0, BTreeSet::new());
        each_file(&mut |file| {
            loads = file.dlpi_adds;
            loads != LOADS.load(Acquire) && listed.insert(file.dlpi_phdr.addr())
        });
        if listed.is_empty() {
            return false;
        }
        // Another thread may still be relocating one of them. This takes the loader's lock, and so waits for that.
        // SAFETY: all zeroes is a description, which `dladdr` fills.
        unsafe { libc::dladdr(catch_up as *const c_void, &mut std::mem::zeroed()) };
        each_file(&mut |file| {
            let (unloads, rebound) = &mut *REBOUND.lock().expect("never poisoned");
            if std::mem::replace(unloads, file.dlpi_subs) != file.dlpi_subs {
                rebound.clear();
            }
            if listed.contains(&file.dlpi_phdr.addr()) && rebound.insert(file.dlpi_phdr.addr()) {
                // SAFETY: it has been relocated, and cannot be unloaded while the files are being listed.
                unsafe { rebind(file, stand_ins) };
            }
            true
        });
        LOADS.store(loads, Release);
        true
    })
}

/// Shows `look` the loaded files, for as long as it gives true.
fn each_file(mut look: &mut dyn FnMut(&dl_phdr_info) -> bool) {
    unsafe extern "C" fn visit(file: *mut dl_phdr_info, _: usize, look: *mut c_void) -> c_int {
        // SAFETY: the loader describes one of its files, and passes on our closure.
        unsafe { (!(*look.cast::<&mut dyn FnMut(&dl_phdr_info) -> bool>())(&*file)).into() }
    }
    // SAFETY: `visit` expects that closure.
    unsafe { libc::dl_iterate_phdr(Some(visit), (&raw mut look).cast()) };
}

/// # Safety
/// The file must be loaded and relocated.
unsafe fn rebind(file: &dl_phdr_info, stand_ins: &StandIns) {
    let base = file.dlpi_addr as usize;
    let segments = |kind, flags| segments(file, kind, flags);
    let Some(dynamic) = segments(libc::PT_DYNAMIC, 0).next() else { return };
    let count = dynamic.len() / size_of::<[usize; 2]>();
    // SAFETY: the segment is loaded, and holds tags and their values.
    let entries = unsafe { std::slice::from_raw_parts(dynamic.start as *const [usize; 2], count) };
    let entry = |tag| entries.iter().find(|it| it[0] == tag).map(|it| it[1]);
    // The loader has relocated some entries, and not others.
    let address = |tag| entry(tag).map(|value| if value < base { base + value } else { value });
    let (Some(symbols), Some(names)) = (address(DT_SYMTAB), address(DT_STRTAB)) else { return };
    let is_own = segments(libc::PT_LOAD, 0).any(|it| it.contains(&(look_up as *const ()).addr()));
    let sealed = sealed_pages(file);
    let tables = [(DT_RELA, DT_RELASZ), (DT_JMPREL, DT_PLTRELSZ)].into_iter().filter_map(|(start, bytes)| {
        let (start, count) = (address(start)?, entry(bytes)? / size_of::<Relocation>());
        // SAFETY: the two entries describe a loaded table of relocations.
        (count > 0).then(|| unsafe { std::slice::from_raw_parts(start as *const Relocation, count) })
    });
    let kinds = [R_X86_64_64, R_X86_64_GLOB_DAT, R_X86_64_JUMP_SLOT];
    for relocation in tables.flatten().filter(|it| kinds.contains(&it.kind) && it.addend == 0) {
        // SAFETY: a relocation names one of the file's symbols, and that one of its strings.
        let (symbol, name) = unsafe {
            let symbol = &*(symbols as *const Elf64_Sym).add(relocation.symbol as usize);
            (symbol, CStr::from_ptr((names + symbol.st_name as usize) as _))
        };
        let hook = || StandIn { real: real_dlsym(), ours: (look_up as *const ()).addr() };
        let stand_in = stand_ins.get(name).copied().or_else(|| (name == c"dlsym" && !is_own).then(hook));
        let place = base + relocation.offset;
        if let Some(StandIn { real, ours }) = stand_in
            && (symbol.st_shndx == 0 || is_own)
            && place.is_multiple_of(size_of::<usize>())
            && segments(libc::PT_LOAD, libc::PF_W).any(|it| it.contains(&place))
        {
            // SAFETY: the word is aligned and loaded. Other threads only load it, to make a call.
            let slot = unsafe { AtomicUsize::from_ptr(place as *mut usize) };
            // A variable may have been given another value since.
            if relocation.kind != R_X86_64_64 || slot.load(Relaxed) == real {
                store(slot, ours, sealed.contains(&(place / PAGE_SIZE)));
            }
        }
    }
}

/// Replaces a pointer in a table of some loaded file's.
pub(super) fn replace(slot: &AtomicUsize, value: usize) {
    let page = slot.as_ptr().addr() / PAGE_SIZE;
    let mut is_sealed = false;
    each_file(&mut |file| {
        is_sealed = sealed_pages(file).contains(&page);
        !is_sealed
    });
    let _alone = REBOUND.lock().expect("never poisoned");
    store(slot, value, is_sealed);
}

/// Where a file's segments of one kind lie, if they have all these flags.
fn segments(file: &dl_phdr_info, kind: u32, flags: u32) -> impl Iterator<Item = Range<usize>> {
    let base = file.dlpi_addr as usize;
    // SAFETY: the loader says that it has so many.
    let headers = unsafe { std::slice::from_raw_parts(file.dlpi_phdr, file.dlpi_phnum.into()) };
    let chosen = headers.iter().filter(move |it| it.p_type == kind && it.p_flags & flags == flags);
    chosen.map(move |it| base + it.p_vaddr as usize..base + (it.p_vaddr + it.p_memsz) as usize)
}

fn sealed_pages(file: &dl_phdr_info) -> Range<usize> {
    let sealed = segments(file, libc::PT_GNU_RELRO, 0).next().unwrap_or_default();
    sealed.start / PAGE_SIZE..sealed.end / PAGE_SIZE
}

/// A page `is_sealed` if the loader has made it read-only.
fn store(slot: &AtomicUsize, value: usize, is_sealed: bool) {
    let protect = |more| {
        let page = slot.as_ptr().addr() / PAGE_SIZE * PAGE_SIZE;
        // SAFETY: it stays readable, and ends as it began.
        if is_sealed && let Err(error) = unsafe { mprotect(page as _, PAGE_SIZE, MprotectFlags::READ | more) }
        {
            fatal(format_args!(
                "cannot put the job's locks in the place of libc's ({error}); link the program itself with \
                 -Wl,--no-as-needed -llockclock"
            ));
        }
    };
    protect(MprotectFlags::WRITE);
    slot.store(value, Relaxed);
    protect(MprotectFlags::empty());
}

fn real_dlsym() -> usize {
    (libc::dlsym as *const ()).addr()
}

/// Stands in for `dlsym`. It jumps to that, which must see who has called it.
#[unsafe(naked)]
unsafe extern "C" fn look_up() {
    std::arch::naked_asm!(
        "push rdi", "push rsi", "push rax",
        "call {substitute}",
        "pop rsi", "pop rsi", "pop rdi",
        "test rax, rax", "jnz 2f",
        "jmp qword ptr [rip + {real}@GOTPCREL]",
        "2:", "ret",
        substitute = sym substitute,
        real = sym libc::dlsym,
    )
}

/// What stands in for the function that `dlsym` would give, or zero. Python's `ctypes` finds libc's locks in this way.
unsafe extern "C" fn substitute(handle: *mut c_void, name: *const c_char) -> usize {
    see_to_new_files();
    // SAFETY: the caller owes `dlsym` a handle and a C string.
    unsafe {
        let stand_in = STAND_INS.get().and_then(|all| all.get(CStr::from_ptr(name)));
        let is_found = |it: &&StandIn| {
            it.real != 0 && handle != libc::RTLD_NEXT && libc::dlsym(handle, name).addr() == it.real
        };
        stand_in.filter(is_found).map_or(0, |it| it.ours)
    }
}
