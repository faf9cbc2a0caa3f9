//! The job's list of what has been loaded with `dlopen`. It only grows, so each worker keeps what it has read.

use crate::base::commons::{List, Place, Record};
use crate::base::context::Solo;
use crate::base::stop;
use crate::{heap, synchronisation};
use lockclock::runtime;
use lockclock_protocol::WorkerId;
use serde::{Deserialize, Serialize};
use std::ffi::{CStr, CString, OsStr};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;

const MAX_LOADS: usize = 1 << 20;

/// The arguments of a `dlopen`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Request {
    pub name: Option<CString>,
    pub mode: libc::c_int,
    /// Where it was called from, which decides the folders that are searched.
    pub caller: usize,
}

/// One call of `dlopen` that changed something.
#[derive(Clone, Serialize, Deserialize)]
pub struct Load {
    pub request: Request,
    pub maker: WorkerId,
    /// The files that it brought in.
    pub files: Vec<File>,
    /// The earlier loads without which it would mean something else.
    pub needs: Vec<usize>,
}

/// A library that was not loaded at the start.
#[derive(Clone, Serialize, Deserialize)]
pub struct File {
    /// As the loader found it.
    pub path: CString,
    /// With every link followed, on the machine where it was found.
    pub real_path: Option<CString>,
    /// What other libraries call it.
    pub link_name: Vec<u8>,
    pub place: Range<usize>,
    pub contents: Stored,
}

/// Bytes in the shared heap that never change, and are never freed.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Stored {
    start: usize,
    length: usize,
}

impl Stored {
    pub fn copy_of(bytes: &[u8]) -> Self {
        Self { start: heap::copy_of(bytes).addr(), length: bytes.len() }
    }

    pub fn bytes(self) -> &'static [u8] {
        // SAFETY: they were published before they were listed.
        unsafe { std::slice::from_raw_parts(self.start as *const u8, self.length) }
    }
}

// SAFETY: zeroes are an empty list.
static LOADS: Record<List<Stored, MAX_LOADS>> = unsafe { Record::at(Place::Loads) };
static KNOWN: Solo<Vec<Load>> = Solo::new();

/// Lists a load, and gives its index.
pub fn add(load: &Load) -> usize {
    let stored = Stored::copy_of(&postcard::to_stdvec(load).expect("a load can be encoded"));
    synchronisation::publish_with(Place::Loading.lock());
    let Ok(index) = LOADS.with(|loads| loads.try_push(stored).map(|()| loads.len() - 1)) else {
        stop(format_args!("has loaded more than {MAX_LOADS} libraries"));
    };
    refresh();
    index
}

/// Reads what has been listed since the last time.
fn refresh() {
    KNOWN.with(|known| {
        let news = LOADS.with(|loads| loads[known.len()..].to_vec());
        let decode = |stored: Stored| postcard::from_bytes::<Load>(stored.bytes());
        known.extend(news.into_iter().map(|stored| decode(stored).expect("the same library wrote it")));
    });
}

/// Takes no lock unless a load has been published that this worker has not read.
pub fn refresh_if_outgrown() {
    if LOADS.glance_at(List::len) > KNOWN.with(|known| known.len()) {
        refresh();
    }
}

pub fn get(index: usize) -> Load {
    if KNOWN.with(|known| known.len()) <= index {
        refresh();
    }
    KNOWN.with(|known| known[index].clone())
}

/// The indices of some of the loads that this worker knows of.
pub fn find_all(is_wanted: impl Fn(&Load) -> bool) -> Vec<usize> {
    KNOWN.with(|known| (0..known.len()).filter(|&index| is_wanted(&known[index])).collect())
}

/// The load that put a file at `address`.
pub fn load_around(address: usize) -> Option<usize> {
    let find = || KNOWN.with(|known| known.iter().position(|load| load.covers(address)));
    find().or_else(|| {
        refresh();
        find()
    })
}

/// The file that others need by this name.
pub fn file_called(name: &[u8]) -> Option<File> {
    KNOWN.with(|known| known.iter().flat_map(|load| &load.files).find(|it| it.link_name == name).cloned())
}

/// The file that was found at `path`, or that lies at `real_path`, and the worker that loaded it.
pub fn file_at(path: &CStr, real_path: Option<&CStr>) -> Option<(WorkerId, File)> {
    let is_it =
        |file: &&File| *file.path == *path || real_path.is_some() && file.real_path.as_deref() == real_path;
    let find = |load: &Load| Some((load.maker, load.files.iter().find(is_it)?.clone()));
    KNOWN.with(|known| known.iter().find_map(find))
}

impl File {
    /// Nothing is ever unloaded, so a program that has built a library anew would go on with the old code.
    pub fn refuse_if_changed(&self) {
        let read = || std::fs::read(OsStr::from_bytes(self.path.to_bytes()));
        if runtime::privately(|| read().is_ok_and(|now| !now.starts_with(self.contents.bytes()))) {
            stop(format_args!(
                "loaded {:?} again after it had changed, but a library is never unloaded; give each build its own name",
                self.path
            ));
        }
    }
}

impl Load {
    pub fn is_global(&self) -> bool {
        self.request.mode & libc::RTLD_GLOBAL != 0
    }

    pub fn covers(&self, address: usize) -> bool {
        self.files.iter().any(|file| file.place.contains(&address))
    }
}
