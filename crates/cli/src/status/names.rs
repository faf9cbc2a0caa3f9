//! Names for shared addresses, in the program's own terms.

use crate::launch::setting::Setting;
use lockclock_memory::Address;
use lockclock_protocol::job::Mode;
use object::{Object, ObjectKind, ObjectSymbol, SymbolKind};
use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

/// Where Linux loads a position-independent program when addresses are not randomised.
const LOAD_ADDRESS: u64 = if cfg!(target_arch = "aarch64") { 0xAAAA_AAAA_0000 } else { 0x5555_5555_4000 };

/// Global variables, by address: each one's size and name.
type Variables = BTreeMap<u64, (u64, String)>;

/// Names addresses. The program's symbols are read when they are first needed.
pub struct Names {
    /// The program, if its globals are shared.
    program: Option<PathBuf>,
    variables: OnceCell<Variables>,
}

impl Names {
    pub fn new(setting: &Setting) -> Self {
        let program = lockclock_node::program::find_program(&setting.program[0]).ok();
        Self { program: program.filter(|_| setting.job.mode == Mode::Threads), variables: OnceCell::new() }
    }

    /// As in `queue_lock`, `tiles+640` or `0x200000001040`.
    pub fn of(&self, Address(address): Address) -> String {
        let variables =
            self.variables.get_or_init(|| self.program.as_deref().and_then(read).unwrap_or_default());
        match variables.range(..=address).next_back() {
            Some((&start, (_, name))) if address == start => name.clone(),
            Some((&start, (size, name))) if address - start < *size => format!("{name}+{}", address - start),
            _ => format!("{address:#x}"),
        }
    }
}

fn read(program: &Path) -> Option<Variables> {
    let bytes = std::fs::read(program).ok()?;
    let file = object::File::parse(&*bytes).ok()?;
    let base = if file.kind() == ObjectKind::Dynamic { LOAD_ADDRESS } else { 0 };
    let data = file.symbols().filter(|symbol| symbol.kind() == SymbolKind::Data && symbol.size() > 0);
    let variable = |symbol: object::Symbol| {
        let name = addr2line::demangle_auto(symbol.name().ok()?.into(), None).into_owned();
        Some((base + symbol.address(), (symbol.size(), name)))
    };
    Some(data.filter_map(variable).collect())
}
