# A child on another machine got a record lock that was held

- **Found by** a review of the limits that the documents admitted.
- **Showed as** two holders of one lock, with status 0.
- **Cause.** The child inherited a stand-in for the file, and a record lock on that leaves no trace.
- **Fix.** A file on which its owner has used record locks is opened again on the child's machine.
- **Test.** `tests/privileged/files/3_child_on_another_machine_gets_a_held_record_lock`.
