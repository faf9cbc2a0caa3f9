//! What a thread has printed and not yet sent, and the places at which that may be cut.

use lockclock_protocol::call::Call;

/// No more is held back than this, unless it is all of one call.
const MAX_BYTES: usize = 1 << 20;

pub struct Held {
    text: Vec<u8>,
    /// How much of it has been taken from libc at the ends of calls, and can be sent in the middle of another.
    pub finished: usize,
    /// Whether some of it was written since the last lock was taken.
    is_recent: bool,
    /// Whether it has a zero byte, and so is no text whose lines could be kept whole.
    is_binary: bool,
    /// Whether `main` has put a file in the place of the job's stream.
    is_redirected: bool,
}

impl Held {
    pub const EMPTY: Self =
        Self { text: Vec::new(), finished: 0, is_recent: false, is_binary: false, is_redirected: false };

    pub fn len(&self) -> usize {
        self.text.len()
    }

    pub fn add(&mut self, bytes: &[u8]) {
        self.is_binary = self.is_binary && !self.text.is_empty() || bytes.contains(&0);
        self.text.extend_from_slice(bytes);
        self.is_recent = true;
    }

    pub fn take(&mut self, length: usize) -> Vec<u8> {
        self.finished = self.finished.saturating_sub(length);
        self.text.drain(..length).collect()
    }

    pub fn note_redirected(&mut self) {
        self.is_redirected = true;
    }

    /// Whether a write that is no part of a longer call may go straight to its descriptor.
    pub fn may_be_passed(&self) -> bool {
        self.is_redirected && self.text.is_empty()
    }

    /// Whether it is to be sent at the end of a call, with what libc still has `buffered`.
    pub fn is_due(&self, buffered: &[u8]) -> bool {
        let ends_line = buffered.last().or(self.text.last()) == Some(&b'\n');
        ends_line || self.is_binary || self.is_redirected || self.text.len() > MAX_BYTES
    }

    /// The length of its whole lines, or of all of it if it is too long to hold. Only the last bytes `added` can end one.
    pub fn whole_lines(&self, added: usize) -> usize {
        match self.text.iter().rev().take(added).position(|&byte| byte == b'\n') {
            _ if self.text.len() > MAX_BYTES => self.text.len(),
            Some(unfinished) => self.text.len() - unfinished,
            None => 0,
        }
    }

    /// How much of it must be out before a call by which the program synchronises.
    ///
    /// Any unlock may hand the turn to print to another thread, whenever the text was written. But none could print while
    /// this one has the stream locked.
    pub fn owed_before(&mut self, call: &Call, is_locked: bool) -> usize {
        match call {
            Call::Lock(_) | Call::TryLock(_) => {
                self.is_recent = false;
                0
            }
            Call::Unlock(_) | Call::UnlockOwn(_)
                if is_locked && !self.is_recent && !self.text.contains(&b'\n') =>
            {
                0
            }
            _ => self.text.len(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    use lockclock_memory::Address;
    use lockclock_protocol::LockId;

    const LOCK: LockId = LockId(Address(8));

    fn holding(text: &[u8]) -> Held {
        let mut held = Held::EMPTY;
        held.add(text);
        held
    }

    #[test]
    fn text_waits_for_a_call_that_ends_a_line_and_binary_data_does_not() {
        assert!(!holding(b"one\ntwo").is_due(b""));
        assert!(holding(b"one\ntwo").is_due(b" halves\n"));
        assert!(!holding(b"one\n").is_due(b"two"));
        assert!(holding(b"\x01\0").is_due(b"\x02"));
    }

    #[test]
    fn an_unlock_sends_an_unfinished_line_however_old() {
        let mut held = holding(b"sum: ");
        assert_eq!([Call::Lock(LOCK), Call::Unlock(LOCK)].map(|call| held.owed_before(&call, false)), [0, 5]);
    }

    #[test]
    fn in_a_locked_stream_it_does_so_only_if_its_section_added_to_it() {
        let mut held = holding(b"sum: ");
        assert_eq!([Call::Lock(LOCK), Call::Unlock(LOCK)].map(|call| held.owed_before(&call, true)), [0, 0]);
        held.add(b"7");
        assert_eq!(held.owed_before(&Call::Unlock(LOCK), true), 6);
    }

    #[test]
    fn an_unlock_sends_a_finished_line_however_old() {
        let mut held = holding(b"one\ntwo");
        assert_eq!([Call::Lock(LOCK), Call::Unlock(LOCK)].map(|call| held.owed_before(&call, true)), [0, 7]);
    }
}
