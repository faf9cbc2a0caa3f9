//! What is tried when more machines have been lost than a share has copies: their folders of `--data`, or else the job's [start](crate::restart::rewind).
//!
//! Such an incarnation runs nothing. Its members only come to hold something else, and vote again.

use super::Initiator;
use crate::restart::{Driver, Order, Over};

impl<D: Driver> Initiator<'_, D> {
    /// Returns only if nothing helps, with what the user should know besides.
    pub(super) async fn salvage(&mut self, cause: &str) -> Result<String, Over> {
        let (term, rules) = (self.term, self.term.rules());
        let found = self.ask(Order::Salvage).await?;
        if rules.has_data {
            // The checkpoint may be whole again once the lost machines' disks are back, so it is not given up.
            return match found {
                Ok(_) => self.vote_again(format!(
                    "{cause}, and the parts that only they had have been read from --data"
                )),
                Err(_) => Ok(String::new()),
            };
        }
        let heritage = term.until(|state| state.heritage.clone()).await?;
        let (shown, manifest) = (term.change(|state| state.agreement.shown())?, &heritage.manifest);
        // Without a head, nobody would drop what the lost initiator may have shown.
        let is_in_doubt = !rules.has_head
            && (shown < manifest.output_offset + manifest.due_output().len() as u64
                || manifest.filtered_at.is_some());
        match if is_in_doubt {
            Err("it is not known how much of its output has been shown")
        } else {
            heritage.rewound()
        } {
            Ok(start) => {
                term.change(|state| state.agreement.note_shown(manifest.output_offset))?;
                let _ = self.ask(Order::Rewind(Box::new(start))).await?;
                self.vote_again(format!(
                    "{cause}, with every copy of a part of checkpoint {}",
                    manifest.cost.count
                ))
            }
            Err(why) => Ok(format!("; nor can it begin again, since {why}")),
        }
    }

    pub(super) fn vote_again<T>(&self, cause: String) -> Result<T, Over> {
        self.term.fail(cause);
        Err(Over)
    }
}
