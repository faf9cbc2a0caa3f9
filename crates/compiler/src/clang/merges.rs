//! Offers the runtime a reduction's scalars, so that they ride on the barrier that follows.
//!
//! # Why it is safe
//!
//! clang calls `__kmpc_reduce`, and merges its copies with the originals only if that says so. The offer comes just before that call,
//! which then says no if the offer was taken. It is made only if every instruction of the merge is understood, and nothing is
//! stored or called between that and a barrier.

use super::posting::{Helpers, bits, operation};
use super::syntax::Instruction;
use lockclock_memory::Operation;

/// How many blocks are followed on the way to a barrier.
const FURTHEST: usize = 16;

/// One variable's part. The addresses have their types.
struct Row<'a> {
    value_type: &'a str,
    original: &'a str,
    copy: &'a str,
    operation: Operation,
}

/// What is to take the place of some lines of the body of the function that has this `head`, by their indices.
pub fn find(head: &str, body: &[&str], helpers: &mut Helpers) -> Vec<(usize, String)> {
    let calls = body.iter().enumerate().filter(|(_, line)| line.contains(" = call i32 @__kmpc_reduce"));
    let read = |(at, line): (usize, &&str)| {
        let (_, [after]) =
            regex!(r"^  switch i32 \S+, label %(\S+) \[").captures(body.get(at + 1)?)?.extract();
        let rows = rows(from_label(body, body.get(at + 2)?.trim().strip_prefix("i32 1, label %")?)?)?;
        let call = Instruction { result: None, ..Instruction::parse(line)? };
        leads_to_barrier(head, body, after)?
            .then(|| (at, format!("{}\n{line}", call.replaced_by(&offer(&rows, helpers)))))
    };
    calls.filter_map(read).collect()
}

/// The instructions from a label on, in the order in which they are written.
fn from_label<'a>(body: &[&'a str], label: &str) -> Option<impl Iterator<Item = &'a str>> {
    let start =
        body.iter().position(|line| line.strip_prefix(label).is_some_and(|rest| rest.starts_with(':')))?;
    Some(body[start..].iter().copied().filter(|line| line.starts_with("  ")))
}

fn rows<'a>(merge: impl Iterator<Item = &'a str>) -> Option<Vec<Row<'a>>> {
    let merge = merge.take_while(|line| !line.contains(" @__kmpc_end_reduce")).map(Instruction::parse);
    merge.collect::<Option<Vec<_>>>()?.split_inclusive(|it| it.opcode == "store").map(row).collect()
}

/// Reads `original = original + copy`, or `original = original < copy ? original : copy`.
fn row<'a>(instructions: &[Instruction<'a>]) -> Option<Row<'a>> {
    let [old, own, combine, choice @ .., store] = instructions else { return None };
    let name = match combine.opcode {
        "icmp" | "fcmp" if choice.iter().all(|it| ["br", "load", "phi"].contains(&it.opcode)) => {
            combine.operands[0].rsplit(' ').nth(2)?
        }
        name if choice.is_empty() => name,
        _ => return None,
    };
    let (value_type, original, copy) = (old.operands[0], *old.operands.get(1)?, *own.operands.get(1)?);
    let is_plain = [old.opcode, own.opcode, store.opcode] == ["load", "load", "store"]
        && instructions.iter().all(|it| it.modifiers.is_empty())
        && [old.result, own.result] == [0, 1].map(|index| Some(combine.value(index)))
        && choice.last().unwrap_or(combine).result == Some(store.value(0))
        && store.operands.get(1) == Some(&original);
    is_plain.then_some(Row { value_type, original, copy, operation: operation(name, value_type)? })
}

/// Whether the code comes to a barrier from this label, or to the end of a region's body, with no effect on its way.
fn leads_to_barrier<'a>(head: &str, body: &[&'a str], mut label: &'a str) -> Option<bool> {
    let has_no_effect =
        regex!(r"^  %\S+ = (bitcast |load (i32|i32\*|ptr), )|^  call void @llvm\.(lifetime|dbg)\.|^ *#dbg_");
    for _ in 0..FURTHEST {
        let line = from_label(body, label)?.find(|line| !has_no_effect.is_match(line))?;
        let Some(target) = line.strip_prefix("  br label %") else {
            let ends_region = line.starts_with("  ret void") && head.contains(".omp_outlined");
            return Some(ends_region || line.starts_with("  call void @__kmpc_barrier("));
        };
        label = target.split(',').next()?;
    }
    None
}

/// A call that fills in the table for `__lockclock_merge`, and passes it.
fn offer(rows: &[Row], helpers: &mut Helpers) -> String {
    let mut job = String::new();
    for (index, Row { value_type: kind, operation, .. }) in rows.iter().enumerate() {
        let (address, operand) = (format!("%address{index}"), format!("%operand{index}"));
        job += &format!("{address} = ptrtoint {kind}* %{} to i64\n", 2 * index);
        job += &format!("%own{index} = load {kind}, {kind}* %{}\n", 2 * index + 1);
        job += &bits(&operand, &format!("{kind} %own{index}"), *operation);
        for (word, at) in [address, operand, operation.code().to_string()].into_iter().zip(3 * index..) {
            job += &format!(
                "%cell{at} = getelementptr i64, i64* %table, i64 {at}\nstore i64 {word}, i64* %cell{at}\n"
            );
        }
    }
    job += &format!("%rides = call zeroext i1 @__lockclock_merge(i64* %table, i64 {})\nret void", rows.len());
    let types = Vec::from_iter(rows.iter().flat_map(|row| vec![format!("{}*", row.value_type); 2]));
    let arguments = Vec::from_iter(rows.iter().flat_map(|row| [row.original, row.copy]));
    helpers.call(
        "void",
        &types,
        &arguments,
        [&format!("%table = alloca i64, i64 {}", 3 * rows.len()), &job, "ret void"],
    )
}
