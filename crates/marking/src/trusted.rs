//! The libraries that hand nothing between workers by plain loads and stores, and why we believe that.
//!
//! To add one, search its sources for atomics, `volatile` and lazily initialised globals, and read each use.

use crate::names::{python_package, stem};
use crate::policy::Sharing;
use object::read::archive::ArchiveFile;

/// The folder by which a program's note says that an archive only has a trusted one's name.
const NAMESAKES: &str = "own/";

/// Tells whether a file has a symbol that a test accepts. That is given each name, and whether the file defines it.
pub type Symbols<'a> = &'a dyn Fn(&dyn Fn(&[u8], bool) -> bool) -> bool;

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
    /// A file must define a symbol that begins with one of these, or use one that follows `uses:`. Packages and folders need none.
    symbols: &'static str,
    when: When,
    reason: &'static str,
}

/// The globals on which these libraries race by themselves, to no harm. Every function of the reference CBLAS sets and clears these.
pub const RACING_GLOBALS: [&str; 2] = ["CBLAS_CallFromC", "RowMajorStrg"];

const ENTRIES: &[Entry] = &[
    Entry {
        names: "liblockclock linux-vdso",
        symbols: "lockclock_region __vdso_",
        when: When::Always,
        reason: "it is part of the runtime",
    },
    Entry {
        names: "ld libc libdl libpthread librt libutil libanl libnss_* gconv/",
        symbols: "GLIBC_ _nss_",
        when: When::Dynamic,
        reason: "each worker has its own C library, and the runtime stands in for its locks",
    },
    Entry {
        names: "libgcc_s libstdc++ libgfortran",
        symbols: "_Unwind_Backtrace _ZSt9terminatev _gfortran_st_write",
        when: When::Dynamic,
        reason: "each worker has its own globals of it, and on shared objects it uses locks and read-modify-writes",
    },
    Entry {
        names: "libgomp libomp libiomp5 libatomic",
        symbols: "GOMP_parallel __atomic_load",
        when: When::Dynamic,
        reason: "the runtime stands in for it",
    },
    Entry {
        names: "libm libmvec libquadmath",
        symbols: "__fpclassify _ZGVbN2v_ quadmath_snprintf",
        when: When::Always,
        reason: "its functions use only their arguments and constant tables",
    },
    Entry {
        names: "libfftw3 libfftw3f libfftw3l libfftw3q libfftw3_threads libfftw3f_threads libfftw3l_threads \
                libfftw3q_threads libfftw3_omp libfftw3f_omp libfftw3l_omp libfftw3q_omp",
        symbols: "fftw_plan_ fftwf_plan_ fftwl_plan_ fftwq_plan_",
        when: When::Always,
        reason: "only its planner has globals, which callers must lock, and its threads meet at semaphores",
    },
    Entry {
        names: "libblas libcblas liblapack liblapacke",
        symbols: "dgemm_ cblas_dgemm dgetrf_ LAPACKE_dgetrf",
        when: When::NotFrom("blis mkl atlas flexiblas openblas"),
        reason: "it has no atomics, and no global that guards data",
    },
    Entry {
        names: "libopenblas* libscipy_openblas*",
        symbols: "openblas_set_num_threads scipy_openblas_set_num_threads",
        when: When::Dynamic,
        reason: "its spin locks guard a pool of which each worker has its own, and it may start no threads",
    },
    // It has no sources to read, so its machine code was searched: see journal entry 3003.
    Entry {
        names: "libmkl_*",
        symbols: "mkl_ MKL_",
        when: When::Dynamic,
        reason: "each worker has its own globals of it, the runtime stands in for its spin locks, and it may start no threads",
    },
    Entry {
        names: "libmpi_mpifh libmpi_usempif08 libmpi_usempi_ignore_tkr libmpichfort",
        symbols: "mpi_ __mpi_",
        when: When::Always,
        reason: "it has no atomics, and only converts Fortran's arguments for calls that the runtime stands in for",
    },
    Entry {
        names: "libgsl libgslcblas",
        symbols: "gsl_strerror cblas_dgemm",
        when: When::Always,
        reason: "it has no atomics and no lazy tables, and only its local variables are volatile",
    },
    Entry {
        names: "libz libaec libsz libsegyio",
        symbols: "zlibVersion aec_decode SZ_BufftoBuffCompress segy_open",
        when: When::Always,
        reason: "all its state is in the caller's stream or file",
    },
    Entry {
        names: "libhdf5 libhdf5_hl libhdf5_cpp libhdf5_hl_cpp libhdf5_fortran libhdf5_hl_fortran libhdf5hl_fortran \
                libhdf5_serial*",
        symbols: "H5open H5LTmake_dataset _ZN2H59H5Library _ZN11PacketTable h5init_types_c __h5lib_MOD_ h5ltmake_dataset_c \
                  __h5lt_MOD_",
        when: When::Always,
        reason: "one mutex guards each call: its own in a thread-safe build, and otherwise the caller's",
    },
    Entry {
        names: "libnetcdf libnetcdff",
        symbols: "nc_open nf_open",
        when: When::Always,
        reason: "it is not thread-safe, so its callers lock it",
    },
    Entry {
        names: "libsqlite3",
        symbols: "sqlite3_open",
        when: When::MutexesPublish,
        reason: "it uses mutexes, and full fences around its one flag",
    },
    Entry {
        names: "python python3 python3.* libpython3 libpython3.* lib-dynload/",
        symbols: "Py_Initialize uses:Py_BytesMain uses:Py_Main",
        when: When::Always,
        reason: "Python's threads take turns under one mutex, and its atomic flags carry no data",
    },
    Entry {
        names: "py:numpy",
        symbols: "",
        when: When::Always,
        reason: "it uses its atomic caches only under the interpreter's lock",
    },
    Entry {
        names: "py:numba py:llvmlite",
        symbols: "",
        when: When::Always,
        reason: "it compiles under one lock, its atomics only count references, and its threads meet at mutexes or in OpenMP",
    },
    Entry {
        names: "py:numexpr",
        symbols: "",
        when: When::Always,
        reason: "it has no atomics, and its threads meet at mutexes and condition variables",
    },
    Entry {
        names: "libffi",
        symbols: "ffi_call",
        when: When::Always,
        reason: "it has no atomics, and mutexes guard its globals",
    },
    // These were judged by their interfaces, and not read.
    Entry {
        names: "libbz2 liblzma libzstd libexpat libcrypto libssl libuuid libmpdec libresolv libreadline libtinfo \
                libncursesw py:scipy py:pandas py:matplotlib py:h5py py:netcdf4 py:cftime py:segyio py:_cffi_backend \
                py:pil py:pillow py:kiwisolver py:contourpy py:psutil py:yaml py:markupsafe py:charset_normalizer",
        symbols: "BZ2_bzCompress lzma_code ZSTD_compress XML_Parse EVP_DigestInit SSL_new uuid_generate mpd_qadd GLIBC_ \
                  rl_initialize tgetent initscr",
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
    match entry_of(path) {
        Some(Entry { when: When::NotFrom(makers), .. }) if let Some(maker) = maker_of(path, makers) => {
            format!("{maker}/{name}")
        }
        Some(entry) if !entry.knows(path, &|test| archive_has(path, test)) => format!("{NAMESAKES}{name}"),
        _ => name.into(),
    }
}

fn archive_has(path: &str, test: &dyn Fn(&[u8], bool) -> bool) -> bool {
    let Ok(file) = std::fs::File::open(path).map(object::ReadCache::new) else { return false };
    let symbols = ArchiveFile::parse(&file).and_then(|archive| archive.symbols());
    symbols.into_iter().flatten().flatten().flatten().any(|symbol| test(symbol.name(), true))
}

impl Entry {
    /// Whether a file that has one of its names is that library.
    fn knows(&self, path: &str, symbols: Symbols) -> bool {
        let marks =
            Vec::from_iter(self.symbols.split_whitespace().map(|mark| match mark.strip_prefix("uses:") {
                Some(used) => (used.as_bytes(), false),
                None => (mark.as_bytes(), true),
            }));
        self.names.split(' ').any(|name| (name.starts_with("py:") || name.ends_with('/')) && fits(name, path))
            || symbols(&|name, is_defined| {
                marks.iter().any(|&(mark, must)| must == is_defined && name.starts_with(mark))
            })
    }
}

impl When {
    fn holds(self, path: &str, sharing: Sharing) -> bool {
        match self {
            _ if sharing == Sharing::Regions => true,
            Self::Always => true,
            Self::Dynamic => is_dynamic(path),
            Self::NotFrom(makers) => {
                maker_of(path, makers).is_none_or(|it| matches!(it, "openblas" | "mkl") && is_dynamic(path))
            }
            Self::MutexesPublish => sharing == Sharing::Everything { mutexes_publish: true },
            Self::InRanks => false,
        }
    }
}

/// Why the file at `path` is trusted, if it is. The `symbols` of a linker's input were [looked at](name_of_input) then.
pub(crate) fn reason(path: &str, symbols: Option<Symbols>, sharing: Sharing) -> Option<&'static str> {
    let entry = entry_of(path)?;
    let is_it = || symbols.map_or(!path.starts_with(NAMESAKES), |symbols| entry.knows(path, symbols));
    (entry.when.holds(path, sharing) && is_it()).then_some(entry.reason)
}

#[cfg(test)]
mod tests {
    use super::*;

    const THREADS: Sharing = Sharing::Everything { mutexes_publish: true };

    fn reason(path: &str, sharing: Sharing) -> Option<&'static str> {
        super::reason(path, None, sharing)
    }

    #[test]
    fn a_file_must_also_define_one_of_that_librarys_symbols() {
        let is_trusted = |path, symbol: &str, is_defined| {
            super::reason(path, Some(&|test| test(symbol.as_bytes(), is_defined)), THREADS).is_some()
        };
        assert!(is_trusted("libz.so.1", "zlibVersion", true));
        assert!(!is_trusted("libz.so.1", "zlibVersion", false));
        assert!(!is_trusted("libutil.so", "set_flag", true));
        assert!(is_trusted("/bin/python3", "Py_BytesMain", false));
        assert!(is_trusted("/site-packages/numpy/a.so", "any", true));
        assert!(is_trusted("/lib/gconv/libJIS.so", "any", true));
        assert_eq!(reason("own/libz.a", THREADS), None);
    }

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
