//! `ordered`: a turn that passes from each chunk of a loop to the next, and from one such loop to the next.

use super::team::{Team, Turn};
use crate::synchronisation::insist;
use lockclock_protocol::call::Call;

/// One member's state in an ordered loop. Chunks go round the team, so it knows whose turn follows its own.
#[derive(Clone, Copy)]
pub struct Queue {
    first: Turn,
    chunks: u64,
    /// The chunk that it is running, and whether that has had its turn.
    running: Option<(u64, bool)>,
}

impl Queue {
    pub fn new(team: Team, chunks: u64) -> Self {
        let first = team.history(|history| {
            let first = history.next_turn;
            history.next_turn.0 += chunks;
            first
        });
        Self { first, chunks, running: None }
    }

    pub fn begin(&mut self, chunk: u64) {
        self.running = Some((chunk, false));
    }

    /// Waits until all earlier chunks have ended.
    pub fn await_turn(&mut self, team: Team) {
        if let Some((chunk, has_turn @ false)) = &mut self.running {
            let turn = Turn(self.first.0 + *chunk);
            team.when(|guarded| if guarded.turn == turn { Some(()) } else { None });
            *has_turn = true;
        }
    }

    /// Ends the chunk that is running, and passes the turn on with all that has been written.
    pub fn end(&mut self, team: Team) {
        self.await_turn(team);
        let Some((chunk, _)) = self.running.take() else { return };
        insist(Call::Publish);
        team.when(|guarded| {
            guarded.turn.0 += 1;
            Some(())
        });
        team.wake(((chunk + 1) % self.chunks % u64::from(team.size)) as u32);
    }
}
