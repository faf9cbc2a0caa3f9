//! Puts the runtime just in front of libc, and so behind every file of the program's that has one of libc's names.
//!
//! ISO C leaves names such as `read` and `close` to the program, and a tracing library wraps others. The loader gives such a *namesake* to
//! every file. libc never calls one, and no more must the runtime: it may do anything, and its globals are shared. Nor may a stand-in
//! here take the calls that are meant for a namesake.
//!
//! So this library's own calls are bound past them. And a stand-in that has a namesake moves from this library's table of
//! symbols to libc's. The loader then does the rest: lazy calls, later files and `dlsym` find the namesake, and whoever would have found
//! libc's function, by its version, its handle or `RTLD_NEXT`, finds the stand-in. Nothing has to tell a wrapper from a namesake.
//!
//! Allocators are left out, since a block must go back to the one that made it. So are sanitizers, which must see what is done here.

use super::versions::Wanted;
use super::{ALLOCATOR, Definition, Object, is_runtime, objects};
use libc::Elf64_Sym;
use lockclock::interpose::{BEYOND_NAMESAKES, hand_overs};
use lockclock_marking::{class, note};
use lockclock_memory::PAGE_SIZE;
use object::elf::{STB_LOCAL, STT_FUNC, STT_GNU_IFUNC};
use rustc_hash::FxHashSet;
use rustix::mm::{MprotectFlags, mprotect};
use std::ffi::CStr;

/// What else an allocator defines.
const WITH_ALLOCATOR: &str = "posix_memalign aligned_alloc memalign valloc pvalloc reallocarray malloc_usable_size mmap mmap64 \
                              munmap mremap sbrk";

/// To be called as this library is loaded, before any of its other code.
pub fn stand_before_libc() {
    let objects = objects();
    let own = objects.iter().position(Object::is_this_library).expect("this code is loaded");
    let Some(end) = objects.iter().position(|it| it.link_name() == b"libc.so.6") else { return };
    let (ours, libc) = (&objects[own], &objects[end]);
    let libcs: FxHashSet<_> =
        libc.symbols().iter().filter(|it| is_function(it)).map(|it| libc.name_of(it)).collect();
    // Behind libc, only a search from this library on could find one.
    let searched = if own < end { &objects[..end] } else { &objects };
    let namesakes =
        searched.iter().filter(|it| !is_runtime(it.file_name())).flat_map(|it| it.namesakes(&libcs));
    let in_libc = |name| Some((name, libc.resolve(name, Wanted::Newest)?));
    let beyond = BEYOND_NAMESAKES.get_or_init(|| namesakes.filter_map(in_libc).collect());
    if beyond.is_empty() {
        return;
    }
    // SAFETY: each is the function that this library was linked with.
    unsafe { ours.rebind(|name| beyond.get(name).map(|&libcs| ours.symbol(name).unwrap_or(libcs))) };
    if own > end {
        return;
    }
    let others = || objects.iter().filter(|it| !it.is_this_library());
    for (name, stand_in) in beyond.keys().filter_map(|&name| Some((name, ours.symbol(name)?))) {
        let for_libc = hand_overs::around(name, stand_in);
        // SAFETY: the process has only this thread, and a stand-in does what libc's function does.
        unsafe {
            ours.change_symbols(name, |it| it.st_info = STB_LOCAL << 4 | STT_FUNC);
            libc.change_symbols(name, |it| {
                (it.st_value, it.st_size) = (for_libc.wrapping_sub(libc.base) as u64, 0);
                it.st_info = it.st_info & 0xF0 | STT_FUNC;
            });
        }
        for user in others() {
            let meant = || others().skip(1).find_map(|it| it.resolve(name, user.wanted(name)));
            // SAFETY: that is what the loader would find now.
            unsafe { user.relocate_again(name, stand_in, || meant().unwrap_or(for_libc)) };
        }
    }
}

fn is_function(symbol: &Elf64_Sym) -> bool {
    symbol.st_shndx != 0 && [STT_FUNC, STT_GNU_IFUNC].contains(&(symbol.st_info & 0xF))
}

impl Object {
    /// Those of these names that it defines, as functions or as variables, and that the runtime is to pass by.
    fn namesakes(&self, libcs: &FxHashSet<&CStr>) -> Vec<&'static CStr> {
        let defined = self.names().filter(|(name, kind)| *kind != Definition::None && libcs.contains(name));
        let mut names: Vec<_> = defined.map(|(name, _)| name).collect();
        let is_allocator = names.iter().any(|name| ALLOCATOR.contains(name));
        let is_sanitizer = is_allocator && names.contains(&c"sigaction");
        let is_allocators = |name: &CStr| {
            ALLOCATOR.contains(&name) || WITH_ALLOCATOR.split(' ').any(|it| it.as_bytes() == name.to_bytes())
        };
        names
            .retain(|name| !(name.to_bytes().starts_with(b"__libc_") || is_allocator && is_allocators(name)));
        if is_sanitizer || self.has_own_runtime() { Vec::new() } else { names }
    }

    /// Whether it uses the Rust crate, whose stand-ins come before these.
    pub fn has_own_runtime(&self) -> bool {
        note::verdict_in_segments(self.notes()).is_some_and(|parts| parts.iter().any(class::is_crates))
    }

    /// Whether the runtime or libc may still run its code: as an allocator's, as the Rust crate's, or by way of its stubs.
    pub fn is_called_by_runtime(&self, ours: &Object) -> bool {
        let is_used = |stub| ours.names().any(|(name, _)| name == stub);
        ALLOCATOR.iter().any(|name| self.symbol(name).is_some())
            || self.has_own_runtime()
            || self.stubs().any(|(name, _)| is_used(name))
    }

    /// # Safety
    /// Nothing may be looking a symbol up, and what these then lead to must serve as well.
    unsafe fn change_symbols(&self, name: &CStr, change: impl Fn(&mut Elf64_Sym)) {
        let named = self.symbols().iter().filter(|it| is_function(it) && self.name_of(it) == name);
        for place in Vec::from_iter(named.map(|it| std::ptr::from_ref(it).expose_provenance())) {
            let (header, _) =
                self.segments(libc::PT_LOAD).find(|(_, it)| it.contains(&place)).expect("it is loaded");
            let mut usual = MprotectFlags::READ;
            usual.set(MprotectFlags::WRITE, header.p_flags & libc::PF_W != 0);
            usual.set(MprotectFlags::EXEC, header.p_flags & libc::PF_X != 0);
            let start = place / PAGE_SIZE * PAGE_SIZE;
            let allow = |access| {
                // SAFETY: the pages keep all their rights.
                unsafe { mprotect(start as _, place + size_of::<Elf64_Sym>() - start, access) }.unwrap_or_else(|error| {
                    lockclock::runtime::fatal(format_args!(
                        "cannot leave the name {name:?} to the file that defines it ({error}); rename it there"
                    ))
                });
            };
            allow(usual | MprotectFlags::WRITE);
            // SAFETY: it allows stores now, and the rest is the caller's promise.
            change(unsafe { &mut *(place as *mut Elf64_Sym) });
            allow(usual);
        }
    }
}
