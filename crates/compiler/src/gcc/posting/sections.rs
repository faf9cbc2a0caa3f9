//! Additive sections: those of `critical`, and those in which the compiler merges reductions, if all that they do is update.
//!
//! Such a section runs without its lock, so it must not load what another section may have stored. A `critical` may load only constants,
//! its own frame and its region's fixed variables. A merge may also load what leads it to its arrays, and its operands, once those are
//! [proved](super::merges) to be the thread's private copies.
//!
//! Any other `critical` that only updates is a *reading* one. Its copy tells the runtime of each further load, and may be refused at its
//! end. So it must be able to begin again: it may not move the stack, or store to its frame but for the compiler's own spills.
//!
//! gfortran merges an allocatable array as it assigns to one. So it would allocate the array if need be, and reckons the address that
//! it stores to apart from the one that it loads. OpenMP has the array allocated, so that branch is left to the original code.

use super::code::{Code, Flow};
use super::rtl::Expression;
use super::updates::{Path, Update, Value};
use super::{Copy, Line, Section, merges};
use std::collections::{BTreeMap, BTreeSet};

const MOST_INSTRUCTIONS: usize = 2000;
/// The runtime has room for the notes of so many loads, and for so many words of spills.
const MOST_LOADS: usize = 256;
const MOST_SPILLS: usize = 100;
/// From a load to the branch that tests it.
const LONGEST_TEST: usize = 60;

/// A section's instructions, each with those that may follow it.
type Successors = BTreeMap<usize, Vec<usize>>;

/// The copy for the section that this part begins, if it does.
pub fn copy(code: &Code, call: usize) -> Option<Copy> {
    let name =
        callee(code, call).filter(|_| matches!(code.flow(call), Flow::Call))?.strip_suffix("_start")?;
    let section = match name {
        "GOMP_critical" => Section::Critical,
        "GOMP_critical_name" => Section::Named,
        "GOMP_atomic" => Section::Merge,
        _ => return None,
    };
    let first = code.next(call)?;
    let successors = explore(code, first, &format!("{name}_end"), section)?;
    (section != Section::Merge || is_plain_merge(code, call, &successors)).then_some(())?;
    let prove = |reads| prove(code, (first, &successors), section, reads);
    prove(false).or_else(|| (section != Section::Merge).then(|| prove(true))?)
}

/// Whether a merge changes nothing that it may load: no pointer, and no private copy.
fn is_plain_merge(code: &Code, call: usize, successors: &Successors) -> bool {
    let is_plain = |&at: &usize| {
        let may_be_loaded = |store: &Expression| store.has_flag('f') || code.is_in_frame(store, at);
        code.effects(at)
            .is_some_and(|it| it.stores.iter().all(|it| code.is_private(it.0, at) || !may_be_loaded(it.0)))
    };
    successors.keys().all(is_plain) && merges::have_private_operands(code.statements(call))
}

/// The copy for a section with this first instruction, as a reading one if it `reads`.
fn prove(
    code: &Code,
    (first, successors): (usize, &Successors),
    section: Section,
    reads: bool,
) -> Option<Copy> {
    let has_allocatable = successors.keys().any(|&at| if_unallocated(code, at, section).is_some());
    let prover = Prover { code, section, has_allocatable, reads };
    let copied = prover.needs_copy(successors)?;
    let spills = if reads { Some(prover.spills(&copied)?) } else { None };
    for &at in successors.keys().filter(|at| !copied.contains(at)) {
        let effects = code.effects(at).filter(|it| !it.is_strange)?;
        effects.loads().all(|load| is_no_load(load) || prover.may_load(load, at)).then_some(())?;
    }

    // A block begins wherever an instruction can be reached otherwise than from the one before.
    let leaps = successors.iter().filter(|it| !matches!(code.flow(*it.0), Flow::On)).flat_map(|it| it.1);
    let leaders = BTreeSet::from_iter(leaps.copied().chain([first]).filter(|at| copied.contains(at)));
    let mut lines = vec![Line::Jump("jmp".into(), first)];
    for &leader in &leaders {
        let follows = |&at: &usize| {
            let next = matches!(code.flow(at), Flow::On).then(|| code.next(at))??;
            (copied.contains(&next) && !leaders.contains(&next)).then_some(next)
        };
        let block = Vec::from_iter(std::iter::successors(Some(leader), follows));
        let following = &successors[block.last()?];
        // Every block's copy begins with the frame that the section began with.
        if following.iter().any(|it| copied.contains(it))
            && block.iter().any(|&at| code.effects(at).is_none_or(|it| it.moves_stack()))
        {
            return None;
        }
        lines.extend([Line::Label(leader), Line::Unwinding("\t.cfi_remember_state".into())]);
        lines.extend(prover.block(&block, following)?);
        lines.push(Line::Unwinding("\t.cfi_restore_state".into()));
    }
    let loads = lines.iter().filter(|line| matches!(line, Line::Load(..))).count();
    let has_update = lines.iter().any(|line| matches!(line, Line::Post(_)));
    (has_update && loads <= MOST_LOADS).then_some(Copy { section: Some(section), lines, spills })
}

fn callee<'a>(code: &Code<'a>, at: usize) -> Option<&'a str> {
    let text = code.part(at).starts_with("#(call_insn").then(|| code.text(at))??;
    Some(regex!(r"^\t(?:call|jmp)\t(GOMP_\w+)").captures(text)?.get(1)?.as_str())
}

/// `vzeroupper` passes for a call.
fn is_no_load(memory: &Expression) -> bool {
    memory.operands[0].integer() == Some(0)
}

/// `None` if the section can be left otherwise than by a call of `end`.
fn explore(code: &Code, first: usize, end: &str, section: Section) -> Option<Successors> {
    let (mut successors, mut ahead) = (BTreeMap::new(), vec![first]);
    while let Some(at) = ahead.pop() {
        if successors.contains_key(&at) || callee(code, at) == Some(end) {
            continue;
        }
        let following = match code.flow(at) {
            _ if successors.len() > MOST_INSTRUCTIONS
                || regex!("mem/v|_volatile|asm_").is_match(code.part(at)) =>
            {
                return None;
            }
            Flow::On => vec![code.next(at)?],
            Flow::Jump(target) => vec![target],
            Flow::Branch(target) => vec![target, code.next(at)?],
            _ => return None,
        };
        let unallocated = if_unallocated(code, at, section);
        ahead.extend(following.iter().filter(|&&next| Some(next) != unallocated));
        successors.insert(at, following);
    }
    Some(successors)
}

/// Where a merge's branch leads if a whole variable has not been allocated, if that is what it asks.
fn if_unallocated(code: &Code, branch: usize, section: Section) -> Option<usize> {
    let (Flow::Branch(target), Section::Merge) = (code.flow(branch), section) else { return None };
    let path = Path::new(code, code.past(branch, LONGEST_TEST))?;
    let condition = Value::new(path.parts.len(), code.pattern(branch)?).operand(1)?.operand(0)?;
    let comparison = path.definition(condition.operand(0)?).filter(|it| it.expression.is("compare"))?;
    let name = path.origin(comparison.operand(0)?).filter(|it| it.expression.is("mem"))?.expression.name()?;
    let is_test = regex!(r"^\*?\w+(\.|->)data$").is_match(name) && code.is_fortran(branch);
    match (condition.expression.code, comparison.operand(1)?.expression.integer()) {
        ("eq", Some(0)) if is_test => Some(target),
        ("ne", Some(0)) if is_test => code.next(branch),
        _ => None,
    }
}

struct Prover<'e, 'a> {
    code: &'e Code<'a>,
    section: Section,
    has_allocatable: bool,
    reads: bool,
}

impl<'e, 'a> Prover<'e, 'a> {
    /// The instructions that are, or may be followed by, a store to what may be shared or a load that must be noted.
    fn needs_copy(&self, successors: &Successors) -> Option<BTreeSet<usize>> {
        let mut found = BTreeSet::new();
        for &at in successors.keys() {
            let effects = self.code.effects(at)?;
            let is_noted = self.reads && effects.loads().any(|it| !is_no_load(it) && !self.may_load(it, at));
            found.extend(
                (is_noted || effects.stores.iter().any(|it| !self.code.is_private(it.0, at))).then_some(at),
            );
        }
        loop {
            let count = found.len();
            for (&at, following) in successors.iter().rev() {
                if following.iter().any(|next| found.contains(next)) {
                    found.insert(at);
                }
            }
            if found.len() == count {
                return Some(found);
            }
        }
    }

    /// The words of the frame that these instructions store to, if that is all that must be put back to run them again.
    fn spills(&self, copied: &BTreeSet<usize>) -> Option<Vec<(String, usize)>> {
        let mut words = BTreeSet::new();
        for &at in copied {
            let effects = self.code.effects(at).filter(|it| !it.moves_stack())?;
            for &(store, _) in effects.stores.iter().filter(|it| self.code.is_private(it.0, at)) {
                let slot = regex!(r"^(-?\d*)(\(%r[sb]p\))$").captures(self.code.memory_operand(at)?)?;
                let (start, bytes) = (slot[1].parse().unwrap_or(0), store.bytes());
                (store.name() == Some("%sfp") && bytes.is_power_of_two()).then_some(())?;
                let word = |offset: isize| (format!("{}{}", start + offset, &slot[2]), bytes.min(8));
                words.extend((0..bytes as isize).step_by(8).map(word));
            }
        }
        (words.len() <= MOST_SPILLS).then(|| words.into_iter().collect())
    }

    /// Whether no section can change a `mem`.
    fn may_load(&self, memory: &Expression, at: usize) -> bool {
        memory.has_flag('u')
            || self.code.is_private(memory, at)
            || self.code.is_fixed_for_region(memory, at)
            || self.section == Section::Merge && self.leads_to_array(memory, at)
    }

    /// Whether a `mem` is a descriptor's, or a pointer that no update can change unseen, as one of several fields could be.
    fn leads_to_array(&self, memory: &Expression, at: usize) -> bool {
        let name = memory.name().unwrap_or_default();
        let is_whole = regex!(r"^(\w+(\.\d+)?|\*?\.omp_data_i\w*\(D\)(\.|->)[\w.]+)$").is_match(name);
        // Fortran has no arithmetic of pointers.
        memory.has_flag('f') && (is_whole || self.code.is_fortran(at))
            || merges::is_descriptors(name, self.code.statements(at))
    }

    /// The copy of a block, which these instructions may follow.
    fn block(&self, block: &[usize], following: &[usize]) -> Option<Vec<Line>> {
        let (code, last) = (self.code, *block.last()?);
        let is_jump = !matches!(code.flow(last), Flow::On);
        let mut path = Path::new(code, block[..block.len() - usize::from(is_jump)].to_vec())?;
        path.admits_rivals = self.has_allocatable;
        let (mut updates, mut noted) = (Vec::new(), Vec::new());
        for (place, effects) in path.effects.iter().enumerate() {
            for &(store, value) in effects.stores.iter().filter(|it| !code.is_private(it.0, last)) {
                let [store, value] = [store, value].map(|expression| Value::new(place, expression));
                updates.extend(path.updates(store, value)?);
            }
        }
        for (place, effects) in path.effects.iter().enumerate() {
            for expression in effects.loads().filter(|load| !is_no_load(load)) {
                let load = Value::new(place, expression);
                self.admits(load, &path, &updates).then_some(())?;
                let is_old = updates.iter().flat_map(Update::loads).any(|its| its.is_same(load));
                if self.reads && !is_old && !self.may_load(expression, path.parts[place]) {
                    noted.push(
                        Some(load).filter(|it| it.bytes > 0 && !expression.attributes().contains(" AS"))?,
                    );
                }
            }
        }
        path.noted = noted;
        for update in &updates {
            let is_between =
                |other: &&Update| (update.load.place..update.store.place).contains(&other.store.place);
            updates
                .iter()
                .filter(is_between)
                .all(|other| self.are_apart(&path, update.store, other.store))
                .then_some(())?;
        }

        let (mut lines, tainted) = path.copy(0, &updates)?;
        let sequel = if is_jump { last } else { following[0] };
        tainted.into_iter().all(|register| code.is_dead(register, sequel)).then_some(())?;
        if let [target, _] = following[..] {
            lines.push(Line::Jump(code.text(last)?.trim().split('\t').next()?.into(), target));
        }
        lines.push(Line::Jump("jmp".into(), *following.last()?));
        Some(lines)
    }

    fn admits(&self, load: Value<'e, 'a>, path: &Path<'e, 'a>, updates: &[Update<'e, 'a>]) -> bool {
        let is_operand = |update: &Update<'e, 'a>| {
            let origin = path.origin(update.operands[0]);
            update.operands.len() == 1 && origin.is_some_and(|origin| origin.is_same(load))
        };
        let is_allowed = self.reads
            || self.may_load(load.expression, path.parts[load.place])
            // A private copy has no symbol, whatever it is called.
            || self.section == Section::Merge && path.address(load).0.contains('%') && updates.iter().any(is_operand);
        let may_be_target = |update: &Update<'e, 'a>| overlap(path, update.store, load) == Some(true);
        updates.iter().flat_map(Update::loads).any(|its| its.is_same(load))
            || is_allowed && !updates.iter().any(may_be_target)
    }

    /// Whether two targets cannot overlap.
    fn are_apart(&self, path: &Path<'e, 'a>, one: Value<'e, 'a>, other: Value<'e, 'a>) -> bool {
        let has_own_symbol = |memory| {
            let (base, _) = path.address(memory);
            !base.contains('%') && !self.code.may_be_alias(&base)
        };
        match overlap(path, one, other) {
            Some(overlaps) => !overlaps,
            None => has_own_symbol(one) && has_own_symbol(other),
        }
    }
}

/// Whether two `mem`s overlap, if they lie at a known distance.
fn overlap<'e, 'a>(path: &Path<'e, 'a>, one: Value<'e, 'a>, other: Value<'e, 'a>) -> Option<bool> {
    let ((base, start), (others_base, others_start)) = (path.address(one), path.address(other));
    let near = 1 - other.bytes as i64..one.bytes as i64;
    (base == others_base).then(|| near.contains(&others_start.wrapping_sub(start)))
}
