//! A member's part in keeping the undo log and held output within their [allowance](crate::restart::Allowance).

use super::Member;
use crate::restart::{Driver, Host, Manifest, Over, Place};
use serde_bytes::ByteBuf;
use std::sync::Arc;

impl<D: Driver, H: Host> Member<'_, D, H> {
    /// Obeys [`Order::Hold`](crate::restart::Order::Hold). The initiator has all of it already.
    pub(super) fn hold_output(&self, length: usize, bytes: &[u8]) -> Result<(), Over> {
        if self.term.place() == 0 {
            return Ok(());
        }
        planted::bug!(OutputPiecesNotKept => return Ok(()));
        self.term.change(|state| {
            let output =
                state.run.proposed_output.get_or_insert_with(|| ByteBuf::with_capacity(length).into());
            Arc::make_mut(output).extend_from_slice(bytes);
        })
    }

    pub(super) fn take_proposal(&self, manifest: Manifest) -> Result<(), Over> {
        self.term.change(|state| {
            let output = state.run.proposed_output.take().unwrap_or_else(|| manifest.output.clone());
            state.run.proposal = Some(Manifest { output, ..manifest });
        })
    }

    /// Obeys [`Order::DropLog`](crate::restart::Order::DropLog). Each name goes to the first member that can see it.
    pub(super) fn drop_log(&mut self) -> Result<(), Over> {
        let (term, members) = (self.term, &self.term.incarnation().members);
        let mut names = term.change(|state| {
            state.run.logged = 0;
            let undo = &mut state.heritage.as_mut().expect("it has been recovered").undo;
            undo.drop_outstanding(term.rules().has_data)
        })?;
        let first_to_see =
            |place: &Place| members.iter().position(|it| place.disks.is_none_or(|disks| disks == it.disks));
        names.retain(|place, _| first_to_see(place) == Some(term.place()));
        self.host.keep_names(names)?;
        self.host.return_memory();
        Ok(())
    }
}
