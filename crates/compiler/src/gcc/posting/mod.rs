//! Finds the updates from which their thread learns nothing, so that the runtime may post them.
//!
//! They are [relaxed atomics](atomics) and [additive sections](sections). Each is proved on the RTL of the very instructions that run,
//! and gets a *copy* that is taken where the runtime is loaded. That lacks all that depends on the old value, and calls the runtime in
//! place of the arithmetic. Whatever is not proved stays as it is.

mod atomics;
mod code;
mod merges;
mod rtl;
mod sections;
mod updates;

pub use updates::{Operand, Post, Source};

use crate::step::Step;
use code::Code;
use std::collections::{BTreeMap, BTreeSet};

/// What runs in the place of some instructions.
pub struct Copy {
    /// If it is a section's, which the runtime must first agree to.
    pub section: Option<Section>,
    pub lines: Vec<Line>,
    /// If it loads shared memory, the runtime may have it run again. These are the words of the frame that it changes, with their sizes.
    pub spills: Option<Vec<(String, usize)>>,
}

/// A section's lock, by the number that the runtime knows it by.
#[derive(Clone, Copy, PartialEq)]
pub enum Section {
    Critical,
    /// That with which the compiler merges reductions.
    Merge,
    /// Its address is the first argument.
    Named,
}

pub enum Line {
    Instruction(String),
    Post(Post),
    /// Tells the runtime that so many bytes are about to be loaded from this operand.
    Load(String, usize),
    /// A directive that describes the frame.
    Unwinding(String),
    /// The copy of this part of the listing begins here.
    Label(usize),
    /// By this mnemonic: to the copy of a part if there is one, and otherwise back to the part itself.
    Jump(String, usize),
}

/// The copies for a listing, by the parts before which they branch off.
#[derive(Default)]
pub struct Copies {
    pub all: BTreeMap<usize, Copy>,
    /// The parts to which they may jump back.
    pub returns: BTreeSet<usize>,
    /// Whether sums of floats may be regrouped.
    pub is_associative: bool,
}

impl Copies {
    /// `dump` is that of the optimised functions.
    pub fn find(parts: &[&str], dump: &str, is_associative: bool) -> Self {
        let is_of_interest = |part: &&str| part.contains("\tlock ") || part.contains("\tcall\tGOMP_");
        if !parts.iter().any(is_of_interest) {
            return Self::default();
        }
        let statements = super::dumps::without_places(dump);
        let code = Code::new(parts, &statements);
        let copy_at = |at| Some((at, atomics::copy(&code, at).or_else(|| sections::copy(&code, at))?));
        let all = BTreeMap::from_iter((0..parts.len()).filter_map(copy_at));
        let target = |line: &Line| if let &Line::Jump(_, part) = line { Some(part) } else { None };
        let returns = all.values().flat_map(|copy| &copy.lines).filter_map(target).collect();
        // A function may have other options than its file.
        Self {
            all,
            returns,
            is_associative: is_associative && !regex!(r"__attribute__.*optimize").is_match(dump),
        }
    }
}

/// Whether the options of a compiler proper leave `-fassociative-math` on. One that names it outright beats those that imply it.
pub fn is_associative(compiler: &Step) -> bool {
    let last = |on: &[&str], off: &[&str]| {
        let options = compiler.arguments.iter().rev().filter_map(|it| it.to_str());
        options.filter(|it| on.contains(it) || off.contains(it)).map(|it| on.contains(&it)).next()
    };
    let named = last(&["-fassociative-math"], &["-fno-associative-math"]);
    let implied = last(
        &["-ffast-math", "-funsafe-math-optimizations", "-fassociative-math"],
        &["-fno-fast-math", "-fno-unsafe-math-optimizations"],
    );
    let level = compiler.arguments.iter().rev().filter_map(|it| it.to_str()).find(|it| it.starts_with("-O"));
    named != Some(false) && implied.unwrap_or(level == Some("-Ofast"))
}
