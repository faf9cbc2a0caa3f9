//! Turns into calls what `-fno-inline-atomics` leaves in GCC's assembly: `volatile` accesses, a few atomic stores, and fences.
//!
//! With `-dP`, GCC prints each instruction's RTL in a comment before it. There all of these are `mem/v`, in every language.

use super::escapes::Escapes;
use super::thunks::{Access, Thunks};
use crate::{handwritten, notes, text};

/// The assembly of a marked object, given the `listing` that `-dP` made.
pub fn mark(listing: &str, escapes: &Escapes, atomic_volatile: bool) -> String {
    let mut marker = Marker {
        escapes,
        atomic_volatile,
        source: None,
        function: "",
        thunks: Thunks::new(listing),
        obstacle: None,
        output: String::with_capacity(listing.len() / 2),
    };
    let mut rest = listing;
    while !rest.is_empty() {
        let (part, after) = rest.split_at(first_part(rest));
        if part.starts_with("#APP\n") {
            marker.take_handwritten(part);
        } else if part.starts_with("#(") {
            marker.take_instruction(part);
        } else {
            marker.take_directive(part);
        }
        rest = after;
    }
    let (source, obstacle) = marker.obstacle.unzip();
    let source = text::file_name(source.flatten().or(marker.source).unwrap_or_default());
    marker.output + &marker.thunks.definitions() + &notes::for_object(&source, obstacle)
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
    escapes: &'a Escapes<'a>,
    atomic_volatile: bool,
    source: Option<&'a str>,
    function: &'a str,
    thunks: Thunks<'a>,
    /// The first reason why the object is not marked, after the file to blame if that is not `source`.
    obstacle: Option<(Option<&'a str>, String)>,
    output: String,
}

impl<'a> Marker<'a> {
    fn take_directive(&mut self, line: &'a str) {
        if let Some(name) = line.strip_prefix("\t.file\t\"") {
            self.source.get_or_insert(name.trim_end().trim_end_matches('"'));
        } else if let Some(name) =
            line.strip_prefix("\t.type\t").and_then(|it| it.strip_suffix(", @function\n"))
        {
            self.function = name;
        }
        self.thunks.follow(line.trim());
        self.output += line;
    }

    fn take_handwritten(&mut self, assembly: &'a str) {
        if let Some(reason) = handwritten::obstacle(assembly) {
            let file = regex!(r#"(?m)^# \d+ "(.+)" 1$"#).captures(assembly).and_then(|line| line.get(1));
            self.leave_unknown(file.map(|file| file.as_str()), reason);
        }
        self.output += assembly;
    }

    fn take_instruction(&mut self, part: &'a str) {
        let (rtl, code) = part.split_at(part.find("\n\t").map_or(part.len(), |end| end + 1));
        let code: Vec<&str> = code.lines().map(|line| line.split("\t#").next().unwrap_or(line)).collect();
        let replacement = if rtl.contains("(mem/v") { self.replace(rtl, &code) } else { None };
        match replacement {
            Some(calls) => self.output += &calls,
            None => self.output.extend(code.iter().flat_map(|line| [line, "\n"])),
        }
    }

    /// What takes the place of an instruction that has a `mem/v`, unless it stays.
    fn replace(&mut self, rtl: &'a str, code: &[&str]) -> Option<String> {
        let joined = regex!(r"\n#\s*").replace_all(rtl, " ");
        // What follows the pattern only describes it.
        let pattern = bracketed(&joined[joined[2..].find('(')? + 2..]);
        let calls = if pattern.contains("UNSPEC_MFENCE") {
            self.thunks.fence()
        } else {
            if code.iter().any(|line| line.starts_with("\tlock")) {
                // The runtime finds these in the machine code.
                return None;
            }
            match (self.shared_access(pattern)?, code) {
                (access, [instruction]) => self.thunks.access(instruction, access),
                _ => None,
            }
        };
        if calls.is_none() {
            let place = regex!(r#"\) "([^"]+)":(\d+)"#).captures(rtl).map(|place| place.extract().1);
            let at =
                place.map(|[file, line]| format!(" at {}:{line}", text::file_name(file))).unwrap_or_default();
            let reason = format!("has a volatile access or a fence{at} that cannot be made a call");
            self.leave_unknown(place.map(|[file, _]| file), reason);
        }
        calls
    }

    /// How an instruction's pattern uses volatile memory that other threads may reach, if it does.
    fn shared_access(&self, pattern: &str) -> Option<Access> {
        // The stack protector's canary is volatile too.
        if pattern.contains("UNSPEC_SP_") {
            return None;
        }
        let uses = regex!(r"\(mem/v[/\w]*:(\w+) ").captures_iter(pattern).filter_map(|head| {
            let (whole, mode) = (head.get_match(), &head[1]);
            let operand = &bracketed(&pattern[whole.start()..])[whole.len()..];
            // Their alias set is -1.
            let built_in = operand.contains(" [-1 ");
            // `BLK` is a barrier to the optimiser, or the copy of a whole array, which is never one access.
            (mode != "BLK"
                && !is_thread_local(operand)
                && (built_in || self.atomic_volatile && self.is_shared(operand)))
            .then(|| {
                let before = &pattern[..whole.start()];
                let replaces = before.ends_with("(set ");
                let changes = regex!(r"\(set \((zero_extract|strict_low_part)\S* $").is_match(before);
                Access { bytes: size_of_mode(mode), loads: !replaces, stores: replaces || changes, built_in }
            })
        });
        uses.reduce(|one, other| Access {
            loads: one.loads | other.loads,
            stores: one.stores | other.stores,
            ..one
        })
    }

    /// `operand` is an address, and then `[ALIAS_SET EXPRESSION+OFFSET SIZE ALIGNMENT ADDRESS_SPACE]`.
    fn is_shared(&self, operand: &str) -> bool {
        let (address, attributes) = operand.split_at(bracketed(operand).len());
        let in_frame = address.contains("(reg/f:DI 7 sp)") || address.contains("(reg/f:DI 6 bp)");
        let expression = attributes.trim_start().split_once(' ').unwrap_or_default().1;
        // A probe of the stack has no expression.
        !(in_frame && (expression.starts_with(' ') || self.escapes.is_private(self.function, expression)))
    }

    fn leave_unknown(&mut self, file: Option<&'a str>, reason: String) {
        // After link-time optimisation an object has many sources.
        let file = file.filter(|_| self.source == Some("<artificial>"));
        self.obstacle.get_or_insert((file, reason));
    }
}

fn is_thread_local(operand: &str) -> bool {
    operand.ends_with(" AS1])") || operand.contains("UNSPEC_TP)")
}

/// The expression in round brackets that `text` begins with.
fn bracketed(text: &str) -> &str {
    let mut depth = 0;
    let end = text.bytes().position(|byte| {
        depth += i32::from(byte == b'(') - i32::from(byte == b')');
        depth == 0
    });
    end.and_then(|end| text.get(..=end)).unwrap_or(text)
}

/// The bytes of one of GCC's machine modes, such as `SI` or `V4DF`; 0 if it is not known.
fn size_of_mode(mode: &str) -> usize {
    let (lanes, scalar) = mode.split_at(mode.len().saturating_sub(2));
    let bytes = match scalar {
        "QI" => 1,
        "HI" | "HF" | "BF" => 2,
        "SI" | "SF" | "SD" => 4,
        "DI" | "DF" | "DD" => 8,
        "TI" | "TF" | "TD" | "XF" => 16,
        "OI" => 32,
        "XI" => 64,
        _ => 0,
    };
    bytes * lanes.trim_start_matches('V').parse().unwrap_or(1)
}
