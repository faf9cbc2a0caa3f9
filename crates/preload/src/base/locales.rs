//! A `locale_t` works from any thread, and so does a named `std::locale`, which is made of them.
//!
//! libc's own is a block of its private heap, which points to files that it has mapped wherever the kernel chose. So the program is given a
//! *replica* instead, at addresses that the job has dealt for that choice of names. It has a copy of libc's record, and of the files. Another
//! thread's first touch of it faults, and builds the same there from the names.
//!
//! Why it is safe. A locale never changes, so equal names can have one replica, which is never freed. Each pointer that leaves it leads back into
//! it, or to libc's own constants. Those that only libc follows lead to the process's own data.

use super::commons::{List, Place, Record};
use super::context::{ACTIVE, Solo, in_program, is_child, is_deputy};
use super::interposers::interposers;
use super::layout::{self, ATTACHMENTS};
use super::{own_addresses, stop};
use libc::{c_char, c_int};
use lockclock::{next, runtime};
use lockclock_memory::PAGE_SIZE;
use rustc_hash::FxBuildHasher;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{CStr, CString};
use std::hash::BuildHasher;
use std::ops::Range;
use std::ptr::null_mut;

/// With the place of `LC_ALL`, which is unused.
const CATEGORIES: usize = 13;
/// glibc refuses a longer name.
const NAME_BYTES: usize = 256;
const MAX_LOCALES: usize = 1 << 16;

/// glibc's `struct __locale_struct`, which its headers fix.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Locale {
    categories: [*const Category; CATEGORIES],
    /// For `isalpha_l`, `tolower_l` and `toupper_l`.
    tables: [usize; 3],
    names: [*const c_char; CATEGORIES],
}

/// The beginning of its `struct __locale_data`. The C locale's has no file.
#[repr(C)]
struct Category {
    _name: *const c_char,
    file: usize,
    file_bytes: usize,
}

type Names = [[u8; NAME_BYTES]; CATEGORIES];

/// The first page of a replica. The files follow.
#[repr(C)]
struct Replica {
    locale: Locale,
    names: Names,
}

const _: () = assert!(size_of::<Replica>() <= PAGE_SIZE);

#[derive(Clone, Copy)]
struct Listing {
    start: usize,
    bytes: usize,
    /// A hash of the files.
    contents: u64,
    names: Names,
}

// SAFETY: zeroes are an empty list.
static LISTINGS: Record<List<Listing, MAX_LOCALES>> = unsafe { Record::at(Place::Locales) };
/// The replicas that this process has built.
static BUILT: Solo<BTreeMap<Vec<CString>, usize>> = Solo::new();
/// The start of each. Two threads that make one locale at once may each have listed it.
static BUILT_AT: Solo<BTreeSet<usize>> = Solo::new();

fn categories() -> impl Iterator<Item = usize> {
    (0..CATEGORIES).filter(|&category| category != libc::LC_ALL as usize)
}

fn name_in(names: &Names, category: usize) -> &CStr {
    CStr::from_bytes_until_nul(&names[category]).expect("there is room for the zero")
}

impl Locale {
    fn name(&self, category: usize) -> &CStr {
        // SAFETY: each category has one.
        unsafe { CStr::from_ptr(self.names[category]) }
    }

    fn all_names(&self) -> Vec<CString> {
        categories().map(|category| self.name(category).into()).collect()
    }

    /// Each file, and where its copy lies from the start of a replica.
    fn files(&self) -> impl Iterator<Item = (&[u8], Range<usize>)> {
        // SAFETY: libc keeps a locale's data, and its files mapped.
        let data =
            categories().map(|category| unsafe { &*self.categories[category] }).filter(|it| it.file != 0);
        data.scan(PAGE_SIZE, |start, data| {
            let copy = *start..*start + data.file_bytes;
            *start = copy.end.next_multiple_of(PAGE_SIZE);
            // SAFETY: as above.
            Some((unsafe { std::slice::from_raw_parts(data.file as *const u8, data.file_bytes) }, copy))
        })
    }

    fn contents(&self) -> u64 {
        FxBuildHasher.hash_one(Vec::from_iter(self.files().map(|(file, _)| file)))
    }

    /// What stands for an address in its files, in the replica at `start`. Any other stands for itself.
    fn translate(&self, address: usize, start: usize) -> usize {
        let within = |(file, copy): (&[u8], Range<usize>)| {
            address
                .checked_sub(file.as_ptr().addr())
                .filter(|&offset| offset < file.len())
                .map(|it| start + copy.start + it)
        };
        self.files().find_map(within).unwrap_or(address)
    }

    /// Finds the job's replica of it, or deals addresses for one.
    fn list(&self) -> Listing {
        let mut names = [[0; NAME_BYTES]; CATEGORIES];
        for category in categories() {
            let name = self.name(category).to_bytes();
            names[category][..name.len()].copy_from_slice(name);
        }
        let bytes = self.files().last().map_or(PAGE_SIZE, |(_, copy)| copy.end.next_multiple_of(PAGE_SIZE));
        let contents = self.contents();
        let find = |listings: &[Listing]| {
            listings.iter().find(|it| it.contents == contents && it.names == names).copied()
        };
        LISTINGS.with(|listings| find(listings)).unwrap_or_else(|| {
            let start = own_addresses::for_attachment(bytes).expect("no file is so large");
            let listing = Listing { start, bytes, contents, names };
            if LISTINGS.with(|listings| listings.try_push(listing).is_err()) {
                stop(format_args!("has made more than {MAX_LOCALES} different locales"));
            }
            listing
        })
    }

    /// It must never be freed afterwards, since the replica points to its data.
    fn build(&self, &Listing { start, bytes, names, .. }: &Listing) {
        if let Err(error) = layout::map_private(&(start..start + bytes)) {
            stop(format_args!("cannot map a locale ({error})"));
        }
        // SAFETY: the mapping is new, and has room for all this.
        unsafe {
            self.files().for_each(|(file, copy)| {
                file.as_ptr().copy_to_nonoverlapping((start + copy.start) as _, file.len())
            });
            let replica = &mut *(start as *mut Replica);
            *replica = Replica { locale: *self, names };
            replica.locale.tables = self.tables.map(|table| self.translate(table, start));
            // libc knows the C locale by the address of its name.
            for category in categories().filter(|&category| self.name(category) != c"C") {
                replica.locale.names[category] = replica.names[category].as_ptr().cast();
            }
        }
        BUILT.with(|built| built.insert(self.all_names(), start));
        BUILT_AT.with(|starts| starts.insert(start));
    }
}

/// Gives the replica of a locale that libc has just made. The C locale is one of its constants, and needs none.
///
/// # Safety
/// It must be null, or a locale that nothing else refers to.
unsafe fn replicate(own: *mut Locale) -> *mut Locale {
    if !in_program() || is_child() || layout::arena_use(own.addr()).is_none() {
        return own;
    }
    // SAFETY: the caller's promise.
    let locale = unsafe { &*own };
    if let Some(start) = BUILT.with(|built| built.get(&locale.all_names()).copied()) {
        // SAFETY: as above.
        unsafe { next!(fn freelocale(*mut Locale))(own) };
        return start as _;
    }
    runtime::holding_handlers(|| {
        let listing = locale.list();
        locale.build(&listing);
        listing.start as _
    })
}

fn is_replica(locale: *mut Locale) -> bool {
    ATTACHMENTS.contains(&locale.addr()) && (ACTIVE.get() || is_child())
}

/// Serves a fault in a replica that other threads have made. False if there is none at that address.
pub fn build_at(address: usize) -> bool {
    let find = |listings: &mut List<Listing, MAX_LOCALES>| {
        listings.iter().find(|it| (it.start..it.start + it.bytes).contains(&address)).copied()
    };
    let Some(listing) = ATTACHMENTS.contains(&address).then(|| LISTINGS.with(find)).flatten() else {
        return false;
    };
    if !listing.build() {
        stop(format_args!(
            "used a locale that its machine lacks, or has in another version; install the same locales on every machine"
        ));
    }
    true
}

/// Builds the replicas that this process lacks, since its child could not. One that cannot be built here is left for whoever uses it.
pub fn before_fork() {
    /// How many listings have been seen to.
    static SEEN: Solo<usize> = Solo::new();
    let seen = SEEN.with(|seen| *seen);
    if LISTINGS.glance_at(|listings| listings.len()) <= seen {
        return;
    }
    runtime::holding_handlers(|| {
        let new = LISTINGS.with(|listings| listings[seen..].to_vec());
        SEEN.with(|seen| *seen += new.len());
        for listing in new.iter().filter(|it| !BUILT_AT.with(|starts| starts.contains(&it.start))) {
            listing.build();
        }
    });
}

impl Listing {
    /// False if this machine does not have those very files.
    fn build(&self) -> bool {
        let add = |base, category: usize| {
            let real = next!(fn newlocale(c_int, *const c_char, *mut Locale) -> *mut Locale);
            // SAFETY: the name is a C string, and the base is null or libc's own.
            Some(unsafe { real(1 << category, name_in(&self.names, category).as_ptr(), base) })
                .filter(|it| !it.is_null())
        };
        runtime::privately(|| {
            // SAFETY: libc has just made it.
            let own = categories().try_fold(null_mut(), add).map(|own| unsafe { &*own });
            own.filter(|own| own.contents() == self.contents).map(|own| own.build(self)).is_some()
        })
    }
}

interposers! {
    /// libc's changes or frees its base, so that is given a copy.
    fn [newlocale, __newlocale](mask: c_int, name: *const c_char, base: *mut Locale) -> *mut Locale as real => {
        // Fortran's library would have libc read the environment, which is shared, to choose the language of a message.
        let name = if is_deputy() { c"C".as_ptr() } else { name };
        if !is_replica(base) {
            return replicate(real(mask, name, base));
        }
        base.cast::<u8>().read_volatile();
        let copy = next!(fn duplocale(*mut Locale) -> *mut Locale)(base);
        let made = if copy.is_null() { copy } else { real(mask, name, copy) };
        if made.is_null() && !copy.is_null() {
            freelocale(copy);
        }
        replicate(made)
    };
    fn [duplocale, __duplocale](locale: *mut Locale) -> *mut Locale as real
        => if is_replica(locale) { locale } else { replicate(real(locale)) };
    fn [freelocale, __freelocale](locale: *mut Locale) where is_replica(locale) => ();
    fn [nl_langinfo_l, __nl_langinfo_l](item: c_int, locale: *mut Locale) -> usize as real where is_replica(locale)
        => (*locale).translate(real(item, locale), locale.addr());
    fn [wctype_l, __wctype_l, wctrans_l, __wctrans_l](name: *const c_char, locale: *mut Locale) -> usize as real where is_replica(locale)
        => (*locale).translate(real(name, locale), locale.addr());
}
