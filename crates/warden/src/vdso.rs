//! Bringing a worker back under another kernel than the one that it was saved under.
//!
//! A process has addresses within its kernel's vDSO in many places, and only that kernel can feed that code its clock. So
//! the code is saved with the process. Under another kernel it goes back to its old place as plain memory, and each of its
//! functions becomes the system call that it stands for. The kernel's data beside it becomes zeroes, which tell a
//! call that is under way to ask the kernel too.

use lockclock_sys::warden::{Backing, Blueprint, Mapping};
use object::read::elf::ElfFile64;
use object::{Endianness, Object, ObjectSymbol};
use rustix::mm::ProtFlags;
use std::fs;
use std::ops::Range;

const SYSTEM_CALLS: [(&str, i64); 6] = [
    ("__vdso_clock_gettime", libc::SYS_clock_gettime),
    ("__vdso_clock_getres", libc::SYS_clock_getres),
    ("__vdso_gettimeofday", libc::SYS_gettimeofday),
    ("__vdso_time", libc::SYS_time),
    ("__vdso_getcpu", libc::SYS_getcpu),
    ("__vdso_getrandom", libc::SYS_getrandom),
];

/// Names the build of the running kernel.
pub fn kernel() -> String {
    ["osrelease", "version"]
        .map(|it| fs::read_to_string(format!("/proc/sys/kernel/{it}")).unwrap_or_default())
        .concat()
}

/// Unless the new process has the blueprint's kernel at the same place, makes plain memory of that kernel's mappings.
/// `own` are the new process's, which can only be replaced whole. Gives the bytes that this adds to the blueprint's runs.
pub fn transplant(blueprint: &mut Blueprint, own: Vec<Range<usize>>) -> object::Result<Vec<u8>> {
    let is_kernels = |it: &Mapping| matches!(it.backing, Backing::Kernel { .. });
    let is_in_place = |it: &Mapping| match &it.backing {
        Backing::Kernel { build, .. } => *build == kernel() && own.contains(&it.range),
        _ => true,
    };
    let mut bytes = Vec::new();
    if blueprint.mappings.iter().any(is_kernels) && blueprint.mappings.iter().all(is_in_place) {
        return Ok(bytes);
    }
    for mut mapping in Vec::from_iter(blueprint.mappings.extract_if(.., |it| is_kernels(it))) {
        if let Backing::Kernel { mut code, .. } = std::mem::replace(&mut mapping.backing, Backing::Nothing)
            && !code.is_empty()
        {
            make_system_calls(&mut code)?;
            bytes.extend(code);
            mapping.runs.push(mapping.range.clone());
        }
        blueprint.mappings.push(mapping);
    }
    blueprint.mappings.splice(..0, own.into_iter().map(|range| Mapping::blank(range, ProtFlags::empty())));
    Ok(bytes)
}

/// Begins each function of a vDSO with its system call. None has more than three arguments, which are where the kernel
/// wants them.
fn make_system_calls(code: &mut [u8]) -> object::Result<()> {
    let library = ElfFile64::<Endianness>::parse(&*code)?;
    let mut entries = Vec::new();
    for symbol in library.dynamic_symbols() {
        if let Some(&(_, number)) = SYSTEM_CALLS.iter().find(|(name, _)| symbol.name() == Ok(name)) {
            entries.push((symbol.address() as usize, number as u32));
        }
    }
    for (offset, number) in entries {
        // mov eax, number; syscall; ret
        let [a, b, c, d] = number.to_le_bytes();
        code[offset..][..8].copy_from_slice(&[0xB8, a, b, c, d, 0x0F, 0x05, 0xC3]);
    }
    Ok(())
}
