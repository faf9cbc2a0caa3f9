//! Changes of C++'s locales. The global one and those of the standard streams are [settings](crate::services::settings).

use crate::base::commons::Place;
use crate::base::context::{in_program, is_alone, is_child};
use crate::base::interposers::interposers;
use crate::base::iostreams::{self, library_function};
use crate::services::settings;
use crate::synchronisation;
use lockclock::interpose::Next;
use lockclock::runtime;
use std::mem::transmute;

fn has_threads() -> bool {
    in_program() && !is_child() && !is_alone()
}

interposers! {
    /// `std::locale::global`. Its atomics synchronise, but to follow another thread's change meanwhile would take the library's mutex twice.
    fn [_ZNSt6locale6globalERKS_](former: *mut usize, locale: *const usize) -> *mut usize => {
        static REAL: Next = Next::new("_ZNSt6locale6globalERKS_\0");
        let new = *locale;
        if has_threads() {
            iostreams::keep_locale(new);
        }
        settings::suspended(|| {
            transmute::<usize, unsafe extern "C" fn(*mut usize, *const usize)>(library_function(&REAL))(former, locale);
            iostreams::note_global_locale(new);
        });
        former
    };
    /// The constructor that copies the global locale, which it does under that mutex too.
    fn [_ZNSt6localeC1Ev, _ZNSt6localeC2Ev](locale: *mut usize) => {
        static REAL: Next = Next::new("_ZNSt6localeC1Ev\0");
        let copy = || transmute::<usize, unsafe extern "C" fn(*mut usize)>(library_function(&REAL))(locale);
        if iostreams::global_locale() != 0 && has_threads() { settings::suspended(copy) } else { copy() }
    };
    /// `ios_base::imbue`.
    fn [_ZNSt8ios_base5imbueERKSt6locale](former: *mut usize, ios: usize, locale: *const usize) -> *mut usize => {
        static REAL: Next = Next::new("_ZNSt8ios_base5imbueERKSt6locale\0");
        if has_threads() && iostreams::is_standard_stream(ios) {
            iostreams::keep_locale(*locale);
        }
        transmute::<usize, unsafe extern "C" fn(*mut usize, usize, *const usize)>(library_function(&REAL))(former, ios, locale);
        former
    };
    /// Gives a locale the cache for one of its facets, unless another thread has. The library's own mutex is each process's.
    fn [_ZNSt6locale5_Impl16_M_install_cacheEPKNS_5facetEm](locale: usize, cache: usize, index: usize) => {
        static REAL: Next = Next::new("_ZNSt6locale5_Impl16_M_install_cacheEPKNS_5facetEm\0");
        let install = || transmute::<usize, unsafe extern "C" fn(usize, usize, usize)>(library_function(&REAL))(locale, cache, index);
        if !has_threads() || !runtime::is_shared(locale) {
            return install();
        }
        let lock = Place::LocaleCaches.lock();
        synchronisation::locked(lock, || {
            install();
            synchronisation::publish_with(lock);
        })
    };
}
