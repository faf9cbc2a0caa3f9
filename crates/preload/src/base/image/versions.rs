//! The versions of a loaded file's symbols, such as `GLIBC_2.2.5`.

use super::Object;
use libc::Elf64_Sym;
use object::elf::*;
use object::{NativeEndian, Pod};
use std::ffi::CStr;

/// Which of a file's definitions of one name is meant.
#[derive(Clone, Copy)]
pub(super) enum Wanted {
    Version(&'static CStr),
    /// That of a file which was linked before there were versions.
    Oldest,
    /// What `dlsym` gives.
    Newest,
}

impl Object {
    /// Which definition its uses of this name ask for.
    pub(super) fn wanted(&self, name: &CStr) -> Wanted {
        let version = self.versioned(name).next().and_then(|(_, index)| self.version_of(index));
        version.map_or(Wanted::Oldest, Wanted::Version)
    }

    /// The address that the loader would take from this file for a name, by the loader's rules.
    pub(super) fn resolve(&self, name: &CStr, wanted: Wanted) -> Option<usize> {
        const FIRST_VERSION: u16 = VER_NDX_GLOBAL + 1;
        let defined = || self.versioned(name).filter(|(symbol, _)| symbol.st_shndx != 0);
        let default = || defined().find(|&(_, index)| self.number_of(index) & VERSYM_HIDDEN == 0);
        let (symbol, _) = match wanted {
            Wanted::Version(asked) => {
                defined().find(|&(_, index)| self.version_of(index).is_none_or(|version| version == asked))
            }
            Wanted::Oldest => defined()
                .find(|&(_, index)| self.number_of(index) & VERSYM_VERSION <= FIRST_VERSION)
                .or_else(default),
            Wanted::Newest => default(),
        }?;
        let address = self.base.wrapping_add(symbol.st_value as usize);
        Some(match symbol.st_info & 0xF {
            // SAFETY: that function chooses the one that suits the processor, and its file has been relocated.
            STT_GNU_IFUNC => unsafe { std::mem::transmute::<usize, extern "C" fn() -> usize>(address)() },
            _ => address,
        })
    }

    /// The symbols of this name that it defines or uses, each with its index.
    fn versioned(&self, name: &CStr) -> impl Iterator<Item = (&Elf64_Sym, usize)> {
        self.symbols().iter().zip(0..).filter(move |(symbol, _)| self.name_of(symbol) == name)
    }

    fn number_of(&self, symbol: usize) -> u16 {
        let entry = |table| self.record::<Versym<_>>(table + symbol * size_of::<u16>());
        self.address(DT_VERSYM).and_then(entry).map_or(VER_NDX_GLOBAL, |it| it.0.get(NativeEndian))
    }

    fn version_of(&self, symbol: usize) -> Option<&'static CStr> {
        let number = Some(self.number_of(symbol) & VERSYM_VERSION).filter(|&it| it > VER_NDX_GLOBAL)?;
        let name = self.defined_version(number).or_else(|| self.needed_version(number))?;
        Some(self.text(name as usize))
    }

    /// Where its strings have the name of the version with this number.
    fn defined_version(&self, number: u16) -> Option<u32> {
        let mut versions =
            self.chain(self.address(DT_VERDEF)?, |it: &Verdef<_>| it.vd_next.get(NativeEndian));
        let (place, version) =
            versions.find(|(_, it)| it.vd_ndx.get(NativeEndian) & VERSYM_VERSION == number)?;
        let name: &Verdaux<_> = self.record(place + version.vd_aux.get(NativeEndian) as usize)?;
        Some(name.vda_name.get(NativeEndian))
    }

    /// The same for a version of another file's.
    fn needed_version(&self, number: u16) -> Option<u32> {
        let files = self.chain(self.address(DT_VERNEED)?, |it: &Verneed<_>| it.vn_next.get(NativeEndian));
        let mut versions = files.flat_map(|(place, file)| {
            let first = place + file.vn_aux.get(NativeEndian) as usize;
            self.chain(first, |it: &Vernaux<_>| it.vna_next.get(NativeEndian))
        });
        let (_, version) =
            versions.find(|(_, it)| it.vna_other.get(NativeEndian) & VERSYM_VERSION == number)?;
        Some(version.vna_name.get(NativeEndian))
    }

    /// Records, with their addresses, of which each gives the distance to the next, and the last gives 0.
    fn chain<T: Pod>(
        &self,
        first: usize,
        distance: fn(&T) -> u32,
    ) -> impl Iterator<Item = (usize, &'static T)> {
        let at = |place| Some((place, self.record(place)?));
        std::iter::successors(at(first), move |&(place, record)| match distance(record) {
            0 => None,
            bytes => at(place + bytes as usize),
        })
    }

    fn record<T: Pod>(&self, place: usize) -> Option<&'static T> {
        object::from_bytes(self.loaded_from(place)?).ok().map(|(record, _)| record)
    }
}
