//! Names for shared addresses and for places in the program, in the program's own terms.

use crate::setting::Setting;
use lockclock_memory::Address;
use lockclock_protocol::job::Mode;
use lockclock_sys::source::{Lines, demangled};
use object::{Object, ObjectKind, ObjectSymbol, ReadCache, SymbolKind};
use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::path::{Path, PathBuf};

/// Where Linux loads a position-independent program when addresses are not randomised.
const LOAD_ADDRESS: u64 = if cfg!(target_arch = "aarch64") { 0xAAAA_AAAA_0000 } else { 0x5555_5555_4000 };

/// What the program's symbol table says.
#[derive(Default)]
struct Symbols {
    entry: u64,
    /// Global variables, by their addresses in a threads program: each one's size and name.
    variables: BTreeMap<u64, (u64, String)>,
}

/// Gives names. Each part of the program's file is read when it is first needed.
pub struct Names {
    program: Option<PathBuf>,
    shares_globals: bool,
    symbols: OnceCell<Symbols>,
    lines: OnceCell<Option<Lines>>,
}

impl Names {
    pub fn new(setting: &Setting) -> Self {
        Self {
            program: lockclock_node::program::find_program(&setting.program[0]).ok(),
            shares_globals: setting.job.mode == Mode::Threads,
            symbols: OnceCell::new(),
            lines: OnceCell::new(),
        }
    }

    fn symbols(&self) -> &Symbols {
        self.symbols.get_or_init(|| self.program.as_deref().and_then(read).unwrap_or_default())
    }

    /// As in `queue_lock`, `tiles+640` or `0x200000001040`.
    pub fn of(&self, Address(address): Address) -> String {
        match self.variable_at(address) {
            Some((name, range)) if address == range.start => name.into(),
            Some((name, range)) => format!("{name}+{}", address - range.start),
            None => format!("{address:#x}"),
        }
    }

    /// The name and the addresses of the global that has this one.
    pub fn variable_at(&self, address: u64) -> Option<(&str, Range<u64>)> {
        if !self.shares_globals {
            return None;
        }
        let (&start, (size, name)) = self.symbols().variables.range(..=address).next_back()?;
        (address - start < *size).then_some((name, start..start + size))
    }

    /// A node's message, with names for the addresses in it: `at 0x555555558040` becomes `queue_lock`.
    pub fn within(&self, message: &str) -> String {
        let mut pieces = message.split("at 0x");
        let first = pieces.next().unwrap_or_default().to_owned();
        pieces.fold(first, |text, piece| {
            let rest = piece.trim_start_matches(|digit: char| digit.is_ascii_hexdigit());
            let address = u64::from_str_radix(&piece[..piece.len() - rest.len()], 16);
            match address.map(|address| self.of(Address(address))) {
                Ok(name) if !name.starts_with("0x") => format!("{text}`{name}`{rest}"),
                _ => format!("{text}at 0x{piece}"),
            }
        })
    }

    /// The source line, or else the function, of the call that returns to `site` bytes past the entry point.
    pub fn source_line(&self, site: i32) -> Option<String> {
        if site == 0 {
            return None;
        }
        let call = self.symbols().entry.checked_add_signed(i64::from(site) - 1)?;
        self.lines.get_or_init(|| Lines::of(self.program.as_ref()?)).as_ref()?.at(call)
    }
}

fn read(program: &Path) -> Option<Symbols> {
    let contents = ReadCache::new(File::open(program).ok()?);
    let file = object::File::parse(&contents).ok()?;
    let base = if file.kind() == ObjectKind::Dynamic { LOAD_ADDRESS } else { 0 };
    let data = file.symbols().filter(|symbol| symbol.kind() == SymbolKind::Data && symbol.size() > 0);
    let variables =
        data.filter_map(|one| Some((base + one.address(), (one.size(), demangled(one.name().ok()?)))));
    Some(Symbols { entry: file.entry(), variables: variables.collect() })
}
