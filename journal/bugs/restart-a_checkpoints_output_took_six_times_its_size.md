# A checkpoint's output took six times its size

- **Found by** a model that checked the bound on held output.
- **Showed as** over 1,600 MB on four machines, for 300 MB of output under a named `restart`.
- **Cause.** A checkpoint was called for only at 256 MB, and its manifest was copied and encoded with all of that.
- **Fix.** The program waits at 64 MB, and the output goes [in pieces](../3461-an-allowance-for-the-log-and-for-output.md). Every machine still gets it.
- **Test.** `privileged/restart/2_every_machine_gets_all_the_output_that_a_checkpoint_holds`, and the planted bug `OutputPiecesNotKept`.
