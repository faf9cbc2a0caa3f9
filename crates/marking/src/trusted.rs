//! The libraries that hand nothing between workers by plain loads and stores, and why we believe that.
//!
//! To add one, search its sources for atomics, `volatile` and lazily initialised globals, and read each use.

use crate::names::{python_package, stem};
use crate::policy::Sharing;

/// When an entry's reason holds. Every reason holds for ranks, which share neither globals nor the heap.
#[derive(Clone, Copy)]
enum When {
    Always,
    /// As a shared library, of which each thread has its own globals. Linked statically, it shares them.
    Dynamic,
    /// Unless its real path names another maker's library of the same name.
    NotFrom(&'static str),
    /// Under `--consistency release`.
    MutexesPublish,
    InRanks,
}

struct Entry {
    /// Each is a file's [`stem`], `FOLDER/` for all the files in such a folder, or `py:PACKAGE`. A stem may end with `*`.
    names: &'static str,
    when: When,
    reason: &'static str,
}

const ENTRIES: &[Entry] = &[
    Entry { names: "liblockclock linux-vdso", when: When::Always, reason: "it is part of the runtime" },
    Entry {
        names: "ld libc libdl libpthread librt libutil libanl libnss_* gconv/",
        when: When::Dynamic,
        reason: "each worker has its own C library, and the runtime stands in for its locks",
    },
    Entry {
        names: "libgcc_s libstdc++ libgfortran",
        when: When::Dynamic,
        reason: "each worker has its own globals of it, and on shared objects it uses locks and read-modify-writes",
    },
    Entry { names: "libgomp libatomic", when: When::Dynamic, reason: "the runtime stands in for it" },
    Entry {
        names: "libm libmvec libquadmath",
        when: When::Always,
        reason: "its functions use only their arguments and constant tables",
    },
    Entry {
        names: "libfftw3 libfftw3f libfftw3l libfftw3q libfftw3_threads libfftw3f_threads libfftw3l_threads \
                libfftw3q_threads libfftw3_omp libfftw3f_omp libfftw3l_omp libfftw3q_omp",
        when: When::Always,
        reason: "only its planner has globals, which callers must lock, and its threads meet at semaphores",
    },
    Entry {
        names: "libblas libcblas liblapack liblapacke",
        when: When::NotFrom("blis mkl atlas flexiblas openblas"),
        reason: "it has no atomics, and no global that guards data",
    },
    Entry {
        names: "libopenblas* libscipy_openblas*",
        when: When::Dynamic,
        reason: "its spin locks guard a pool of which each worker has its own, and it may start no threads",
    },
    Entry {
        names: "libgsl libgslcblas",
        when: When::Always,
        reason: "it has no atomics and no lazy tables, and only its local variables are volatile",
    },
    Entry {
        names: "libz libaec libsz libsegyio",
        when: When::Always,
        reason: "all its state is in the caller's stream or file",
    },
    Entry {
        names: "libhdf5 libhdf5_hl libhdf5_cpp libhdf5_hl_cpp libhdf5_fortran libhdf5_hl_fortran libhdf5hl_fortran \
                libhdf5_serial*",
        when: When::Always,
        reason: "one mutex guards each call: its own in a thread-safe build, and otherwise the caller's",
    },
    Entry {
        names: "libnetcdf libnetcdff",
        when: When::Always,
        reason: "it is not thread-safe, so its callers lock it",
    },
    Entry {
        names: "libsqlite3",
        when: When::MutexesPublish,
        reason: "it uses mutexes, and full fences around its one flag",
    },
    Entry {
        names: "python python3 python3.* libpython3 libpython3.* lib-dynload/",
        when: When::Always,
        reason: "Python's threads take turns under one mutex, and its atomic flags carry no data",
    },
    Entry {
        names: "py:numpy",
        when: When::Always,
        reason: "it uses its atomic caches only under the interpreter's lock",
    },
    Entry { names: "libffi", when: When::Always, reason: "it has no atomics, and mutexes guard its globals" },
    // These were judged by their interfaces, and not read.
    Entry {
        names: "libbz2 liblzma libzstd libexpat libcrypto libssl libuuid libmpdec libresolv libreadline libtinfo \
                libncursesw py:scipy py:pandas py:matplotlib py:h5py py:netcdf4 py:cftime py:segyio py:_cffi_backend \
                py:pil py:pillow py:kiwisolver py:contourpy py:psutil py:yaml py:markupsafe py:charset_normalizer",
        when: When::InRanks,
        reason: "it takes only buffers of data, so all that it synchronises lies in the rank's own memory",
    },
];

/// Whether one of an entry's names fits a file.
fn fits(name: &str, path: &str) -> bool {
    if let Some(package) = name.strip_prefix("py:") {
        python_package(path).is_some_and(|own| own.eq_ignore_ascii_case(package))
    } else if let Some(folder) = name.strip_suffix('/') {
        path.rsplit('/').nth(1) == Some(folder)
    } else if let Some(start) = name.strip_suffix('*') {
        stem(path.as_bytes()).starts_with(start.as_bytes())
    } else {
        stem(path.as_bytes()) == name.as_bytes()
    }
}

fn is_dynamic(path: &str) -> bool {
    path.ends_with(".so") || path.contains(".so.")
}

/// Which of these `makers` the file's real name or folder has.
fn maker_of(path: &str, makers: &'static str) -> Option<&'static str> {
    // An archive is known only by its [name](name_of_input).
    let real = std::fs::canonicalize(path).unwrap_or_else(|_| path.into());
    makers
        .split(' ')
        .find(|maker| real.iter().rev().take(2).any(|part| part.to_string_lossy().contains(maker)))
}

fn entry_of(path: &str) -> Option<&'static Entry> {
    ENTRIES.iter().find(|entry| entry.names.split(' ').any(|name| fits(name, path)))
}

/// How a program's note names the linker's input at `path`: by its last part, after its maker if that matters.
pub fn name_of_input(path: &str) -> String {
    let name = path.rsplit('/').next().unwrap_or(path);
    match entry_of(path).map(|entry| entry.when) {
        Some(When::NotFrom(makers)) if let Some(maker) = maker_of(path, makers) => format!("{maker}/{name}"),
        _ => name.into(),
    }
}

impl When {
    fn holds(self, path: &str, sharing: Sharing) -> bool {
        match self {
            _ if sharing == Sharing::Regions => true,
            Self::Always => true,
            Self::Dynamic => is_dynamic(path),
            Self::NotFrom(makers) => {
                maker_of(path, makers).is_none_or(|it| it == "openblas" && is_dynamic(path))
            }
            Self::MutexesPublish => sharing == Sharing::Everything { mutexes_publish: true },
            Self::InRanks => false,
        }
    }
}

/// Why the file at `path` is trusted, if it is.
pub(crate) fn reason(path: &str, sharing: Sharing) -> Option<&'static str> {
    let entry = entry_of(path)?;
    entry.when.holds(path, sharing).then_some(entry.reason)
}

#[cfg(test)]
mod tests {
    use super::*;

    const THREADS: Sharing = Sharing::Everything { mutexes_publish: true };

    #[test]
    fn a_library_is_known_by_its_whole_stem_its_folder_or_its_package() {
        for path in ["/lib/libfftw3f.so.3", "libz.a", "/py/lib-dynload/x.so", "/site-packages/numpy/a/b.so"] {
            assert!(reason(path, THREADS).is_some(), "{path}");
        }
        for path in ["libzmq.so.5", "libmine.so", "/libz.so/a.so", "pythonic", "/numpy/b.so", "libm.o"] {
            assert_eq!(reason(path, Sharing::Regions), None, "{path}");
        }
    }

    #[test]
    fn some_are_trusted_only_where_their_globals_are_private() {
        for path in ["libopenblas.a", "libstdc++.a", "libcrypto.so.3", "/usr/lib/blis-pthread/libblas.so.3"] {
            assert_eq!(reason(path, THREADS), None, "{path}");
            assert!(reason(path, Sharing::Regions).is_some(), "{path}");
        }
    }

    #[test]
    fn sqlite_needs_mutexes_that_publish() {
        assert!(reason("libsqlite3.so.0", THREADS).is_some());
        assert_eq!(reason("libsqlite3.so.0", Sharing::Everything { mutexes_publish: false }), None);
    }
}
