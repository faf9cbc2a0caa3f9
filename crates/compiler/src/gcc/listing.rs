//! Turns the atomic and `volatile` accesses of GCC's assembly into calls.
//!
//! With `-dP`, GCC prints each instruction's RTL in a comment before it. There all of these are `mem/v`, in every language.
//! The code round them stays as the compiler made it. `-fno-inline-atomics` would have it plan for calls that spoil every
//! vector register, which slows down the other loops of the same function.

use super::access::{Access, Operation, Scope};
use super::escapes::Escapes;
use super::loops;
use super::posting::{self, Part};
use super::sites::Sites;
use crate::orders::RELEASE;
use crate::{handwritten, notes, text};
use std::collections::HashSet;

/// The assembly of a marked object, given the `listing` that `-dP` made.
pub fn mark(listing: &str, escapes: &Escapes, atomic_volatile: bool) -> String {
    let scope = Scope { function: "", escapes, atomic_volatile };
    let mut marker = Marker {
        scope,
        source: None,
        sites: Sites::default(),
        obstacle: None,
        output: String::with_capacity(listing.len() / 2),
    };
    let parts = parts(listing);
    let (posted, merges) = (posting::find(&parts, scope), posting::find_merges(&parts));
    let ends = HashSet::<usize>::from_iter(merges.values().filter_map(|(_, end)| *end));
    let label_after = |end| format!(".Llockclock.merged{end}");
    for (at, &Part { function, rtl, code }) in parts.iter().enumerate() {
        marker.scope.function = function;
        if let Some((merge, end)) = merges.get(&at) {
            marker.output += &marker.sites.before_merge(merge, end.map(label_after));
        }
        if code.starts_with("#APP\n") {
            marker.take_handwritten(code);
        } else if rtl.is_empty() {
            marker.take_directive(code);
        } else {
            marker.take_instruction(rtl, code, posted.get(&at).copied());
        }
        if ends.contains(&at) {
            marker.output += &format!("{}:\n", label_after(at));
        }
    }
    let (source, obstacle) = marker.obstacle.unzip();
    let source = text::file_name(source.flatten().or(marker.source).unwrap_or_default());
    marker.output + &marker.sites.definitions(listing) + &notes::for_object(&source, obstacle)
}

fn parts(mut listing: &str) -> Vec<Part<'_>> {
    let (mut parts, mut function) = (Vec::new(), "");
    while !listing.is_empty() {
        let part;
        (part, listing) = listing.split_at(first_part(listing));
        function = part
            .strip_prefix("\t.type\t")
            .and_then(|it| it.strip_suffix(", @function\n"))
            .unwrap_or(function);
        let end_of_rtl = || part.find("\n\t").map_or(part.len(), |end| end + 1);
        let (rtl, code) = part.split_at(if part.starts_with("#(") { end_of_rtl() } else { 0 });
        parts.push(Part { function, rtl, code });
    }
    parts
}

/// The length of what `text` begins with: a run of inline assembly, an instruction with its RTL, or any other line.
fn first_part(text: &str) -> usize {
    let mut lines = text.split_inclusive('\n').peekable();
    let mut length = lines.next().map_or(0, str::len);
    let mut take = |wanted: fn(&str) -> bool| {
        length += std::iter::from_fn(|| lines.next_if(|line| wanted(line))).map(str::len).sum::<usize>();
    };
    if text.starts_with("#APP\n") {
        take(|line| line != "#NO_APP\n");
    } else if text.starts_with("#(") {
        take(|line| line.starts_with("# "));
        take(|line| line.starts_with('\t') && !line.starts_with("\t."));
    }
    length
}

struct Marker<'a> {
    scope: Scope<'a>,
    source: Option<&'a str>,
    sites: Sites,
    /// The first reason why the object is not marked, after the file to blame if that is not `source`.
    obstacle: Option<(Option<&'a str>, String)>,
    output: String,
}

impl<'a> Marker<'a> {
    fn take_directive(&mut self, line: &'a str) {
        if let Some(name) = line.strip_prefix("\t.file\t\"") {
            self.source.get_or_insert(name.trim_end().trim_end_matches('"'));
        }
        self.sites.follow(line.trim());
        self.output += line;
    }

    fn take_handwritten(&mut self, assembly: &'a str) {
        if let Some(reason) = handwritten::obstacle(assembly) {
            let file = regex!(r#"(?m)^# \d+ "(.+)" 1$"#).captures(assembly).and_then(|line| line.get(1));
            self.leave_unknown(file.map(|file| file.as_str()), reason);
        }
        self.output += assembly;
    }

    fn take_instruction(&mut self, rtl: &'a str, code: &'a str, posted: Option<Access>) {
        // Prologues have the same RTL as a weak fence, so the dump must say whether it can be one.
        if rtl.contains("{*memory_blockage}")
            && self.scope.escapes.text_of(self.scope.function).is_some_and(loops::has_weak_release)
            && let Some(site) =
                self.sites.replace("", Access { operation: Operation::Fence, bytes: 0, order: RELEASE })
        {
            return self.output += &site;
        }
        let code: Vec<&str> = code.lines().map(|line| line.split("\t#").next().unwrap_or(line)).collect();
        if let Some(access) = posted.or_else(|| self.scope.access(rtl, code.first().unwrap_or(&""))) {
            if let [instruction] = code[..]
                && let Some(site) = self.sites.replace(instruction, access)
            {
                return self.output += &site;
            }
            let place = regex!(r#" "([^"]+)":(\d+)"#).captures(rtl).map(|place| place.extract().1);
            let at =
                place.map(|[file, line]| format!(" at {}:{line}", text::file_name(file))).unwrap_or_default();
            let reason = format!("has an atomic or volatile access{at} that cannot be made a call");
            self.leave_unknown(place.map(|[file, _]| file), reason);
        }
        self.output.extend(code.iter().flat_map(|line| [line, "\n"]));
    }

    fn leave_unknown(&mut self, file: Option<&'a str>, reason: String) {
        // After link-time optimisation an object has many sources.
        let file = file.filter(|_| self.source == Some("<artificial>"));
        self.obstacle.get_or_insert((file, reason));
    }
}
