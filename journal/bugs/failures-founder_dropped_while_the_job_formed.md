# A healthy machine was dropped when the first died as the job formed

Two of 8,000 seeds with shrunk limits. Slot 0 died after it had told only some founders that the job was running. In a job of over 32 nodes the others asked a second node only once a second,
which is the whole failure timeout under `continue`, so the voters dropped them as silent. They now ask five times in a timeout. `joiner.rs` has the test.
