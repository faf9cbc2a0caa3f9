# Thousands of printing threads ended all checkpoints

- **Found by** a model that read the code for fixed sizes, and then ran 17,000 threads on 64 machines.
- **Showed as** "the main thread has a thread that does not stand still", at every attempt.
- **Cause.** Each has a deputy in `main`'s process. Halting those was quadratic, had 500 ms, and had room for 16,384.
- **Fix.** A bit for each id, room for 65,536, and a wait that goes on while threads halt.
- **Test.** None, since it would take half of a machine's process ids. The same run then had every checkpoint, and went back.
