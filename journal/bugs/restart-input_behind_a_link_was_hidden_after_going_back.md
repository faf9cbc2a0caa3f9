# After going back, an input behind a link was hidden

- **Found by** a model that tested going back.
- **Showed as** an `fopen` that failed with `ENOENT` in the second run, and a wrong model with status 0.
- **Cause.** A look through a link that led nowhere was logged under the link's own name. The file that came back passed for another program's, so that look's answer was shown to an earlier call.
- **Fix.** Names are resolved through dangling links, and a look counts as the job's own if it had taken away any name on the way.
- **Test.** `revival/undoing.rs`: `a_look_by_way_of_what_the_job_had_taken_away_is_not_shown_to_an_earlier_call`.
- **Cost.** None.
