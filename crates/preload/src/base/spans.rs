//! Which files, bytes and streams a system call uses. Each answer begins with the call's [deed](Deed), so none needs a list of calls.

use super::system_call::SystemCall;
use super::system_calls::{Deed, deeds};
use libc::*;
use std::ffi::CStr;

/// Some bytes of an open file.
#[derive(Clone, Copy)]
pub struct Span {
    pub descriptor: c_int,
    /// `None` for the descriptor's own.
    pub offset: Option<u64>,
    /// The most that there are, or [`TO_END`].
    pub length: u64,
}

pub const TO_END: u64 = u64::MAX;
/// The commands by which `fcntl` takes or gives up a lock.
const LOCKING: [c_int; 4] = [F_SETLK, F_SETLKW, F_OFD_SETLK, F_OFD_SETLKW];

fn span(descriptor: usize, offset: Option<u64>, length: u64) -> Option<Span> {
    Some(Span { descriptor: descriptor as c_int, offset, length })
}

impl SystemCall {
    pub fn deed(self) -> Deed {
        let [first, second, ..] = self.arguments.map(|argument| argument as c_int);
        match deeds::of(self.number) {
            Deed::Lock if self.number == SYS_fcntl && !LOCKING.contains(&second) => Deed::Nothing,
            Deed::Close(1) if first == second => Deed::Nothing,
            deed => deed,
        }
    }

    /// The flags with which it opens a file by name.
    pub fn open_flags(self) -> Option<c_int> {
        match self.number {
            SYS_open => Some(self.arguments[1] as c_int),
            SYS_openat => Some(self.arguments[2] as c_int),
            SYS_openat2 => self.words(2).map(|[flags]| flags as c_int),
            SYS_creat => Some(O_WRONLY | O_CREAT | O_TRUNC),
            _ => None,
        }
    }

    /// Whether it waits for descriptors or for a signal. The kernel makes no such call again after a handler.
    pub fn awaits_event(self) -> bool {
        self.deed() == Deed::AwaitEvent
    }

    /// Whether it does that, or waits for a time or a futex.
    pub fn sleeps(self) -> bool {
        matches!(self.deed(), Deed::AwaitEvent | Deed::Sleep)
    }

    /// What it reads, looks at, dates or puts on the disk.
    pub fn source(self) -> Option<Span> {
        let [a, b, c, ..] = self.arguments;
        match self.deed() {
            Deed::Read { is_positioned } => self.transferred(is_positioned),
            Deed::Copy => self.copied()[0],
            Deed::Sync => span(a, Some(0), TO_END),
            Deed::Seek if [SEEK_DATA, SEEK_HOLE].contains(&(c as c_int)) => span(a, Some(b as u64), TO_END),
            Deed::Date if self.last_name().is_none() => {
                span(self.descriptors().next()? as usize, Some(0), TO_END)
            }
            _ => None,
        }
    }

    /// What it changes.
    pub fn target(self) -> Option<Span> {
        let [a, b, c, ..] = self.arguments;
        match self.deed() {
            Deed::Write { is_positioned } => self.transferred(is_positioned),
            Deed::Copy => self.copied()[1],
            Deed::Resize if self.number == SYS_ftruncate => span(a, Some(b as u64), TO_END),
            Deed::Resize if self.number == SYS_truncate => None,
            Deed::Resize if b as c_int & !FALLOC_FL_KEEP_SIZE != 0 => span(a, Some(c as u64), TO_END),
            // It may make the file longer.
            Deed::Resize => span(a, Some(0), 0),
            _ => None,
        }
    }

    /// The descriptor from which it takes what comes next, as it can from a pipe or a socket.
    pub fn inlet(self) -> Option<c_int> {
        match self.deed() {
            Deed::Read { is_positioned } if self.position(is_positioned).is_some() => None,
            Deed::Read { .. } | Deed::Receive => Some(self.arguments[0] as c_int),
            Deed::Copy => self.source().filter(|it| it.offset.is_none()).map(|it| it.descriptor),
            _ => None,
        }
    }

    /// The same, if a result of 0 means that nothing more will come.
    pub fn taken_from(self) -> Option<c_int> {
        self.inlet().filter(|_| ![SYS_vmsplice, SYS_accept, SYS_accept4].contains(&self.number))
    }

    /// The descriptor to which it adds in the same way.
    pub fn outlet(self) -> Option<c_int> {
        match self.deed() {
            Deed::Write { is_positioned } if self.position(is_positioned).is_some() => None,
            Deed::Write { .. } | Deed::Send => Some(self.arguments[0] as c_int),
            Deed::Copy => self.target().filter(|it| it.offset.is_none()).map(|it| it.descriptor),
            _ => None,
        }
    }

    /// The descriptor that it closes or shuts down.
    pub fn ended(self) -> Option<c_int> {
        match self.deed() {
            Deed::Close(index) => Some(self.arguments[index] as c_int),
            Deed::Shutdown => Some(self.arguments[0] as c_int),
            _ => None,
        }
    }

    /// Whether it sends a signal that is meant for one thread, and names this process or no process.
    pub fn signals_own_thread(self) -> bool {
        let is_here = || self.arguments[0] as pid_t == super::signals::own_process();
        self.number == SYS_tkill || [SYS_tgkill, SYS_rt_tgsigqueueinfo].contains(&self.number) && is_here()
    }

    /// The addresses to which it sends or connects, if it names any.
    pub fn destinations(self) -> impl Iterator<Item = &'static [u8]> {
        let sends = self.deed() == Deed::Send;
        let index = if self.number == SYS_sendto { 4 } else { 1 };
        // SAFETY: the call's pointers are null or good.
        let name_of = |message: &msghdr| unsafe {
            let length = (message.msg_namelen as usize).min(size_of::<sockaddr_storage>());
            message.msg_name.cast::<u8>().as_ref().map(|start| std::slice::from_raw_parts(start, length))
        };
        let named =
            move || self.places(index).map(|it| &*it).chain(self.messages(usize::MAX).filter_map(name_of));
        sends.then(named).into_iter().flatten()
    }

    /// The file that it cuts short by name, and the length that it leaves.
    pub fn named_truncation(self) -> Option<(c_int, &'static CStr, u64)> {
        let length = match self.deed() {
            Deed::Resize => self.arguments[1] as u64,
            Deed::Open if self.open_flags()? & O_TRUNC != 0 => 0,
            _ => return None,
        };
        self.last_name().map(|(folder, path)| (folder, path, length))
    }

    /// The file that it dates by name.
    pub fn named_dating(self) -> Option<(c_int, &'static CStr)> {
        (self.deed() == Deed::Date).then(|| self.last_name())?
    }

    /// The name that it gives to a file which had another.
    pub fn new_name(self) -> Option<(c_int, &'static CStr)> {
        (self.deed() == Deed::Rename).then(|| self.last_name())?
    }

    /// The name that it takes from whatever file has it now.
    pub fn lost_name(self) -> Option<(c_int, &'static CStr)> {
        matches!(self.deed(), Deed::Remove | Deed::Rename).then(|| self.last_name())?
    }

    /// Its folder and its path, unless that is empty.
    fn last_name(self) -> Option<(c_int, &'static CStr)> {
        self.names().last().filter(|name| !name.path.is_empty()).map(|name| (name.folder, name.path))
    }

    /// The source and the target of a [`Deed::Copy`].
    fn copied(self) -> [Option<Span>; 2] {
        let [a, b, c, d, e, _] = self.arguments;
        match self.number {
            SYS_sendfile => [span(b, self.offset_at(2), d as u64), span(a, None, d as u64)],
            SYS_tee => [span(a, None, c as u64), span(b, None, c as u64)],
            // Which of the two it is depends on the end of the pipe.
            SYS_vmsplice => [span(a, None, 0); 2],
            SYS_splice | SYS_copy_file_range => {
                [span(a, self.offset_at(1), e as u64), span(c, self.offset_at(3), e as u64)]
            }
            number => unreachable!("the ends of system call {number} are not known"),
        }
    }

    fn offset_at(self, index: usize) -> Option<u64> {
        self.words(index).map(|[offset]| offset)
    }

    /// An offset of -1 stands for the descriptor's own.
    fn position(self, is_positioned: bool) -> Option<u64> {
        Some(self.arguments[3] as u64).filter(|&offset| is_positioned && offset as i64 >= 0)
    }

    fn transferred(self, is_positioned: bool) -> Option<Span> {
        let length: usize = self.places(1).map(|place| place.len()).sum();
        span(self.arguments[0], self.position(is_positioned), length as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base::signature::Argument;

    /// Every call, with 3 for its descriptors and a name for its paths.
    fn all() -> impl Iterator<Item = SystemCall> {
        static HOW: [u64; 3] = [0; 3];
        // SAFETY: none is made, and the only pointers lead to those.
        (0..512).map(|number| unsafe {
            let value = |(index, argument)| match argument {
                Argument::Descriptor => 3,
                Argument::Pointer(lockclock::interpose::Use::Text) => c"name".as_ptr().expose_provenance(),
                _ if number == SYS_openat2 => {
                    [0, 0, HOW.as_ptr().expose_provenance(), size_of_val(&HOW), 0, 0][index]
                }
                _ => 0,
            };
            let signature = SystemCall::new(number, []).signature();
            SystemCall::new::<6>(number, std::array::from_fn(|index| value((index, signature[index]))))
        })
    }

    #[test]
    fn every_call_has_the_operands_that_its_deed_needs() {
        for call in all() {
            let (names, has_descriptor) = (call.names().count(), call.descriptors().next().is_some());
            let is_decoded = match call.deed() {
                Deed::Read { .. } => has_descriptor && call.source().is_some(),
                Deed::Write { .. } => has_descriptor && call.target().is_some(),
                Deed::Copy => has_descriptor && call.inlet().is_some() && call.outlet().is_some(),
                Deed::Receive
                | Deed::Send
                | Deed::Shutdown
                | Deed::Close(_)
                | Deed::Seek
                | Deed::Sync
                | Deed::Lock => has_descriptor,
                Deed::Resize => call.target().is_some() != call.named_truncation().is_some(),
                Deed::Open => names == 1 && call.open_flags().is_some(),
                Deed::Examine | Deed::Date | Deed::Alter => names == 1 || has_descriptor,
                Deed::Create | Deed::Remove => names > 0,
                Deed::Rename => names == 2,
                Deed::SyncAll
                | Deed::Meet
                | Deed::Signal
                | Deed::AwaitEvent
                | Deed::Sleep
                | Deed::Wait
                | Deed::Toil
                | Deed::Nothing => names == 0,
            };
            assert!(is_decoded, "call {}", call.number);
        }
    }

    #[test]
    fn no_call_that_changes_a_file_is_taken_to_be_repeatable() {
        use crate::base::system_calls::{Effect, row};
        use Deed::*;
        for call in all().filter(|call| matches!(row(call.number).effect, Effect::Repeatable)) {
            let changes = matches!(
                call.deed(),
                Write { .. } | Send | Resize | Open | Date | Alter | Create | Remove | Rename
            );
            assert!(!changes, "call {}", call.number);
        }
    }
}
