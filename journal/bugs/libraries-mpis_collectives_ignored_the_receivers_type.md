# MPI's collectives ignored the receiver's type

- **Found by** a model that tested libraries.
- **Showed as** 1,600 misplaced cells of 1,600 after a scatter into a subarray, with status 0.
- **Cause.** The stand-ins copied the sender's bytes in one run, and nothing was kept of a derived type. They also dropped the root, the receiver's count, and the places given to `MPI_Cart_rank`.
- **Fix.** Each derived type keeps its layout, and each copy follows both sides' ([the design](../3340-stand-ins-use-every-argument.md)). Another root, too little room or a place beyond the grid stops the job, as it ends a native one.
- **Test.** `a_hybrid_program_runs_as_one_rank_of_mpi…`, with 300 random types and eight calls, against Open MPI.
- **Cost.** A thread other than `main` waits one round trip for each use of a derived type.
