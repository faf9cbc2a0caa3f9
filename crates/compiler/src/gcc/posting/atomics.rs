//! Relaxed atomic updates whose results are unused: one locked instruction, or a loop of load, arithmetic and compare-and-swap.
//!
//! Such a loop may always succeed at its first try. So only that path need be understood, and its copy stands for the whole.

use super::code::{Code, Flow};
use super::rtl::{Effects, Expression};
use super::updates::{Path, Value};
use super::{Copy, Line};

/// The most instructions from a load to the branch after its compare-and-swap.
const LONGEST_PATH: usize = 40;
const LONGEST_PAST: usize = 12;

/// The copy for the update that begins with this part, if one does.
pub fn copy(code: &Code, at: usize) -> Option<Copy> {
    // That is the alias set of atomic built-in functions.
    if !code.part(at).contains("(mem/v") || !code.part(at).contains(" [-1 ") {
        return None;
    }
    let (mut lines, sequel) =
        if code.text(at)?.starts_with("\tlock ") { locked(code, at) } else { swapped(code, at) }?;
    lines.push(Line::Jump("jmp".into(), sequel));
    Some(Copy { section: None, lines, spills: None })
}

/// The operands of a relaxed atomic's `unspec`, which end with its order.
fn relaxed<'e, 'a>(value: Value<'e, 'a>, name: &str) -> Option<Value<'e, 'a>> {
    let Expression { atoms, operands, .. } = value.expression;
    (atoms == &[name] && operands.last()?.integer() == Some(0)).then_some(value)
}

fn locked(code: &Code, at: usize) -> Option<(Vec<Line>, usize)> {
    let path = Path::new(code, vec![at])?;
    let ([(store, value)], []) = (&path.effects[0].stores[..], &path.effects[0].definitions[..]) else {
        return None;
    };
    let [store, value] = [store, value].map(|expression| Value::new(0, expression));
    let update = path.update(store, relaxed(value, "UNSPECV_LOCK")?.operand(0)?)?;
    Some((path.copy(0, &[update])?.0, code.next(at)?))
}

fn swapped(code: &Code, load: usize) -> Option<(Vec<Line>, usize)> {
    // What comes before shows which registers have one address.
    let mut parts = code.past(load, LONGEST_PAST);
    let (first, mut at) = (parts.len(), load);
    let target = (0..LONGEST_PATH).find_map(|_| {
        at = match code.flow(at) {
            Flow::On => code.next(*parts.push_mut(at)).unwrap_or(at),
            Flow::Jump(target) => target,
            Flow::Branch(target) => return Some(Some(target)),
            _ => return Some(None),
        };
        None
    })??;
    let path = Path::new(code, parts)?;
    let mut volatile =
        (first + 1..path.parts.len()).filter(|&place| code.part(path.parts[place]).contains("(mem/v"));
    let (Some(place), None) = (volatile.next(), volatile.next()) else { return None };
    let ([(store, _)], [(_, swap), ..]) =
        (&path.effects[place].stores[..], &path.effects[place].definitions[..])
    else {
        return None;
    };
    let [store, swap] = [store, swap].map(|expression| Value::new(place, expression));
    let update = path.update(store, relaxed(swap, "UNSPECV_CMPXCHG")?.operand(2)?)?;
    let is_old = |value| path.old(value, store).is_some_and(|old| old.is_same(update.load));
    let stores_elsewhere = path
        .effects
        .iter()
        .enumerate()
        .filter(|it| it.0 != place && it.0 >= first)
        .flat_map(|it| &it.1.stores);
    if update.load.place != first
        || path.effects[first..].iter().any(Effects::moves_stack)
        || !is_old(swap.operand(1)?)
        || !stores_elsewhere.into_iter().all(|it| code.is_private(it.0, load))
    {
        return None;
    }

    // The branch must ask whether it has succeeded.
    let condition = Value::new(path.parts.len(), code.pattern(at)?).operand(1)?.operand(0)?;
    let flags = path.definition(condition.operand(0)?)?;
    let compares_old =
        flags.expression.is("compare") && is_old(flags.operand(0)?) && is_old(flags.operand(1)?);
    let sequel = match condition.expression.code {
        _ if flags.place != place && !compares_old => return None,
        "ne" => code.next(at)?,
        "eq" => target,
        _ => return None,
    };
    let (lines, tainted) = path.copy(first, &[update])?;
    tainted.into_iter().all(|register| code.is_dead(register, sequel)).then_some((lines, sequel))
}
