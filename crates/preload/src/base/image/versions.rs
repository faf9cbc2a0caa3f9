//! The versions of a loaded file's symbols, such as `GLIBC_2.2.5`.

use super::Object;
use libc::Elf64_Sym;
use object::elf::*;
use object::{NativeEndian, Pod};
use std::ffi::CStr;

impl Object {
    /// Where it has defined the function that the loader would give to `user` for this name. Only two versions that differ keep them apart.
    pub(super) fn function_for(&self, user: &Object, name: &CStr) -> Option<usize> {
        let asked = user.versioned(name).next().and_then(|(_, version)| version);
        let mut functions =
            self.versioned(name).filter(|(it, _)| it.st_shndx != 0 && it.st_info & 0xF == STT_FUNC);
        let (symbol, _) =
            functions.find(|&(_, version)| version.is_none() || asked.is_none() || version == asked)?;
        Some(self.base + symbol.st_value as usize)
    }

    /// The symbols of this name that it defines or uses, each with its version.
    fn versioned(&self, name: &CStr) -> impl Iterator<Item = (&Elf64_Sym, Option<&'static CStr>)> {
        let symbols = self.symbols().iter().enumerate();
        let named = symbols.filter(move |(_, symbol)| self.text(symbol.st_name as usize) == name);
        named.map(|(index, symbol)| (symbol, self.version_of(index)))
    }

    fn version_of(&self, symbol: usize) -> Option<&'static CStr> {
        let entry: &Versym<_> = self.record(self.address(DT_VERSYM)? + symbol * size_of::<u16>())?;
        let number = Some(entry.0.get(NativeEndian) & VERSYM_VERSION).filter(|&it| it > VER_NDX_GLOBAL)?;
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
