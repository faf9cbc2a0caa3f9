//! The OpenMP runtime that a file of the program was linked with: GCC's, or else LLVM's or Intel's, which have one interface.

use crate::base::context::{ProcessWide, in_program};
use crate::base::image::{self, Object};
use crate::base::stop;
use libc::c_void;
use lockclock::interpose::Next;
use lockclock::runtime;
use std::cell::Cell;
use std::ffi::{CStr, CString};
use std::os::unix::ffi::OsStrExt;

/// How the names begin that only LLVM's interface has.
const LLVM_PREFIXES: [&[u8]; 3] = [b"__kmpc_", b"kmp_", b"kmpc_"];

/// The addresses of a file that calls the runtime.
#[derive(Clone, Copy)]
struct Client {
    start: usize,
    end: usize,
    uses_llvm: bool,
}

static CLIENTS: ProcessWide<Vec<Client>> = ProcessWide::new(Vec::new());

thread_local! {
    static LAST_CLIENT: Cell<Option<Client>> = const { Cell::new(None) };
}

impl Client {
    fn around(address: usize) -> Self {
        let is_it = move |client: &Self| (client.start..client.end).contains(&address);
        LAST_CLIENT.get().filter(is_it).unwrap_or_else(|| {
            let client = CLIENTS.with(|known| known.iter().copied().find(is_it)).unwrap_or_else(|| {
                let client = Self::examine(address);
                CLIENTS.with(|known| known.push(client));
                client
            });
            LAST_CLIENT.set(Some(client));
            client
        })
    }

    fn examine(address: usize) -> Self {
        let Some(file) = image::around(address) else {
            return Self { start: address, end: address + 1, uses_llvm: false };
        };
        let imports = Vec::from_iter(
            file.relocated_names().filter(|&name| is_llvms(name) && file.symbol(name).is_none()),
        );
        if in_program() {
            refuse_unserved(&file, &imports);
        }
        Self { start: file.extent().start, end: file.extent().end, uses_llvm: !imports.is_empty() }
    }
}

fn is_llvms(name: &CStr) -> bool {
    LLVM_PREFIXES.iter().any(|prefix| name.to_bytes().starts_with(prefix))
}

/// Such a call would go to a runtime that knows nothing of our teams.
fn refuse_unserved(file: &Object, imports: &[&CStr]) {
    let ours = image::objects().into_iter().find(Object::is_this_library).expect("it is loaded");
    if let Some(name) = imports.iter().find(|name| ours.symbol(name).is_none()) {
        stop(format_args!(
            "uses OpenMP in {}, which needs {name:?} of LLVM's or Intel's runtime, and that is not served; build it with gcc or \
             clang, and without that runtime's extensions",
            file.path().canonicalize().unwrap_or(file.path().into()).display()
        ));
    }
}

/// Stops the job if the file that holds this address imports a name of LLVM's interface that is not served.
pub fn admit(caller: usize) {
    Client::around(caller);
}

/// A function of the runtimes: GCC's, and LLVM's.
pub struct Original([Next; 2]);

impl Original {
    /// `name` ends with a zero byte.
    pub const fn new(name: &'static str) -> Self {
        Self([Next::new(name), Next::new(name)])
    }

    /// The one that the code at `caller` would have called without us.
    pub fn for_caller(&self, caller: usize) -> *mut c_void {
        self.in_runtime(is_llvms(self.0[0].name()) || Client::around(caller).uses_llvm)
    }

    /// That runtime may have been loaded for one library alone, or been left out by a linker that found every name in this library.
    pub fn in_runtime(&self, uses_llvm: bool) -> *mut c_void {
        // SAFETY: all the names are C strings.
        self.0[usize::from(uses_llvm)].found_by(|name| unsafe {
            let find = |library| Some(libc::dlsym(library, name.as_ptr())).filter(|it| !it.is_null());
            let load =
                |file: CString| Some(libc::dlopen(file.as_ptr(), libc::RTLD_NOW)).filter(|it| !it.is_null());
            let found =
                find(libc::RTLD_NEXT).or_else(|| files(uses_llvm).into_iter().find_map(|it| find(load(it)?)));
            found.unwrap_or_else(|| {
                let package = if uses_llvm { "libomp" } else { "libgomp" };
                runtime::fatal(format_args!("no OpenMP runtime here has {name:?}; install {package}"))
            })
        })
    }
}

/// Where to look for a runtime, in order.
fn files(uses_llvm: bool) -> Vec<CString> {
    if !uses_llvm {
        return vec![c"libgomp.so.1".into()];
    }
    let is_runtime = |file: &Object| !file.is_this_library() && file.symbol(c"__kmpc_fork_call").is_some();
    let loaded = image::objects().into_iter().filter(is_runtime);
    let paths = loaded.filter_map(|file| CString::new(file.path().as_os_str().as_bytes()).ok());
    paths.chain([c"libomp.so.5", c"libomp.so", c"libiomp5.so"].map(Into::into)).collect()
}
