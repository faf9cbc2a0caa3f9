//! Turns the atomic and `volatile` accesses of GCC's assembly into calls.
//!
//! With `-dP`, GCC prints each instruction's RTL in a comment before it. There all of these are `mem/v`, in every language.
//! The code round them stays as the compiler made it. `-fno-inline-atomics` would have it plan for calls that spoil every
//! vector register, which slows down the other loops of the same function.

use super::access::Scope;
use super::escapes::Escapes;
use super::posting::Copies;
use super::sites::{self, Sites};
use super::{dumps, exceptions};
use crate::{handwritten, notes, text};

/// The assembly of a marked object, given the `listing` that `-dP` made, and the `dump` of its optimised functions, with their lines.
/// Its sums of floats may be regrouped if it `is_associative`. An `obstacle` may have been found already.
pub fn mark(
    listing: &str,
    dump: &str,
    atomic_volatile: bool,
    is_associative: bool,
    obstacle: Option<String>,
) -> String {
    let statements =
        dumps::volatile_accesses(dump).next().map(|_| dumps::without_places(dump)).unwrap_or_default();
    let escapes = &Escapes::new(&statements);
    let shared = escapes.shared_statements(dump, listing).into_iter();
    let volatile_places = &shared.clone().filter_map(dumps::place_of).collect();
    let result_places =
        &shared.filter(|it| dumps::is_made_in_place(it)).filter_map(dumps::place_of).collect();
    let mut marker = Marker {
        scope: Scope { function: "", escapes, volatile_places, result_places, atomic_volatile },
        source: None,
        sites: Sites::default(),
        obstacle: obstacle.map(|reason| (None, reason)),
        tests_exceptions: exceptions::are_tested(dump),
        output: String::with_capacity(listing.len() / 2),
    };
    let (mut parts, mut rest) = (Vec::new(), listing);
    while !rest.is_empty() {
        let (part, after) = rest.split_at(first_part(rest));
        parts.push(part);
        rest = after;
    }
    let copies = Copies::find(&parts, dump, is_associative);
    for (at, part) in parts.into_iter().enumerate() {
        if copies.returns.contains(&at) {
            marker.output += &format!("{}:\n", sites::return_label(at));
        }
        marker
            .output
            .extend(copies.all.get(&at).and_then(|it| marker.sites.branch_to(it, copies.is_associative)));
        if part.starts_with("#APP\n") {
            marker.take_handwritten(part);
        } else if part.starts_with("#(") {
            marker.take_instruction(part);
        } else {
            marker.take_directive(part);
        }
    }
    let (source, obstacle) = marker.obstacle.unzip();
    let source = text::file_name(source.flatten().or(marker.source).unwrap_or_default());
    let notes = notes::for_object(&source, obstacle, marker.tests_exceptions);
    marker.output + &marker.sites.definitions(listing) + &notes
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
    tests_exceptions: bool,
    output: String,
}

impl<'a> Marker<'a> {
    fn take_directive(&mut self, line: &'a str) {
        if let Some(name) = line.strip_prefix("\t.file\t\"") {
            self.source.get_or_insert(name.trim_end().trim_end_matches('"'));
        } else if let Some(name) =
            line.strip_prefix("\t.type\t").and_then(|it| it.strip_suffix(", @function\n"))
        {
            self.scope.function = name;
        }
        self.sites.follow(line.trim());
        self.output += line;
    }

    fn take_handwritten(&mut self, assembly: &'a str) {
        if let Some(reason) = handwritten::obstacle(assembly) {
            let file = regex!(r#"(?m)^# \d+ "(.+)" 1$"#).captures(assembly).and_then(|line| line.get(1));
            self.leave_unknown(file.map(|file| file.as_str()), reason);
        }
        self.tests_exceptions |= handwritten::reads_exceptions(assembly);
        self.output += assembly;
    }

    fn take_instruction(&mut self, part: &'a str) {
        let (rtl, code) = part.split_at(part.find("\n\t").map_or(part.len(), |end| end + 1));
        let code: Vec<&str> = code.lines().map(|line| line.split("\t#").next().unwrap_or(line)).collect();
        let first = code.first().unwrap_or(&"");
        let (access, block) = (self.scope.access(rtl, first), self.scope.stores_block(rtl, first));
        if access.is_some() || block.is_some() {
            if let [instruction] = code[..]
                && let Some(site) = match access {
                    Some(access) => self.sites.replace(instruction, access),
                    None => block.and_then(|afterwards| self.sites.surround(instruction, afterwards)),
                }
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
