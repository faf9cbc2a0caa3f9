//! What the runtime does with each system call. One [table](table::ROWS) says so, for the handler of trapped calls, for `restart`,
//! and for the manual.

pub(super) mod deeds;
#[cfg(test)]
mod page;
mod table;

pub use deeds::Deed;

/// Higher than any call's number.
const NUMBERS: usize = 512;

/// Some calls that are treated alike.
pub struct Row {
    /// Each one's number and name.
    calls: &'static [(i64, &'static str)],
    pub support: Support,
    pub effect: Effect,
}

/// What becomes of a call in a threads program.
#[derive(Clone, Copy)]
pub enum Support {
    /// These see to it, in this order, until one has made it. Failing that, the kernel does.
    Supported(&'static [Service]),
    /// The kernel makes it in the thread's own process.
    Harmless,
    /// It fails with `ENOSYS`, as on an older kernel. Its callers expect that, and do without it.
    Absent,
    /// It stops the job. The words follow "which".
    Refused(&'static str),
}

/// A part of the runtime that sees to some calls.
#[derive(Clone, Copy, PartialEq)]
pub enum Service {
    Attachments,
    Clocks,
    Completions,
    Confinement,
    /// The descriptor may be another thread's. A path may name one that is, or the program's entry in `/proc`.
    Descriptors,
    DescriptorNumbers,
    Exit,
    Fences,
    /// An argument may be the id of the program's first thread.
    FirstThread,
    Futexes,
    Input,
    /// It has a set of signals, from which the runtime's own are taken.
    Masks,
    MemoryAdvice,
    MemoryLocking,
    NewProcesses,
    Output,
    OutputByName,
    OutputCopies,
    /// An argument may be the program's id.
    OwnProcess,
    PendingSignals,
    PrivateMappings,
    ProcessorTime,
    RecordLocks,
    Rights,
    Seals,
    Seeks,
    /// It changes something that all threads share.
    Settings,
    SignalsToProgram,
    SignalsToChildren,
    SignalDescriptors,
    SignalWaits,
    Sleeps,
    Timers,
    TimerMoments,
    WaitsForChildren,
}

/// What a call means for a job that may go back.
#[derive(Clone, Copy)]
pub enum Effect {
    /// Its effects end with the process, or a checkpoint keeps them, or a checkpoint is put off while they last.
    Repeatable,
    /// It changes files, in a way that is undone.
    Undone,
    /// It depends on the arguments.
    Judged,
    /// It changes the process, in a way that no checkpoint keeps.
    Confining,
    /// With the words that follow "the program".
    Irreversible(&'static str),
    Unknown,
}

/// For a call that is newer than the table, or obsolete. Ranks' calls are not refused, so its effect still counts.
const UNLISTED: Row = Row { calls: &[], support: Support::Absent, effect: Effect::Unknown };

static BY_NUMBER: [&Row; NUMBERS] = {
    let (mut rows, mut index) = ([&UNLISTED; NUMBERS], 0);
    while index < table::ROWS.len() {
        let (row, mut call) = (&table::ROWS[index], 0);
        while call < row.calls.len() {
            let number = row.calls[call].0 as usize;
            assert!(rows[number].calls.is_empty(), "a call has two rows");
            (rows[number], call) = (row, call + 1);
        }
        index += 1;
    }
    rows
};

pub fn row(number: i64) -> &'static Row {
    BY_NUMBER.get(number as usize).copied().unwrap_or(&UNLISTED)
}

impl Row {
    pub fn services(&self) -> &'static [Service] {
        if let Support::Supported(services) = self.support { services } else { &[] }
    }

    /// The name of one of its calls, as the manual pages have it.
    pub fn name_of(&self, number: i64) -> &'static str {
        let (_, name) = self.calls.iter().find(|call| call.0 == number).expect("the call is of this row");
        name.trim_start_matches("__NR_")
    }
}

#[test]
fn every_call_on_a_descriptor_or_a_path_can_reach_another_threads() {
    use super::signature::Argument::{Descriptor, Pointer};
    use lockclock::interpose::Use::Text;
    for number in (0..NUMBERS as i64).filter(|&it| it != libc::SYS_chroot) {
        // SAFETY: it is never made, and its pointers are null.
        let signature = unsafe { super::system_call::SystemCall::new(number, []) }.signature();
        let names_file = signature.iter().any(|argument| matches!(argument, Descriptor | Pointer(Text)));
        let is_served = row(number).services().contains(&Service::Descriptors);
        assert!(!names_file || is_served || matches!(row(number).support, Support::Absent), "call {number}");
    }
}
