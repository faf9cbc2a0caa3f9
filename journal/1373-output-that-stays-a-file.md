# Output that stays a file

Workers wrote to a pipe even if the job's output was a file. A seismic filter that asks then puts its samples into its header file, with status 0, and the kernel tore children's lines of 10,000 bytes.

Without `restart` and on the command's machine, workers now inherit the file. That deleted the protocol by which `main` asked for it at its first seek. For the rest, only the chosen option was built.

| Option | Verdict |
|---|---|
| Answer `fstat` and `lseek` falsely | Lost. Children are not trapped |
| Write the real file, and put it back by the undo log | Lost. It is exact, but other machines may not have the file, children's writes are not logged, and cutting a log back would erase what others have added. The contract also holds output until its checkpoint |
| Mark seeks within the stream of bytes | Lost. A mark can be split between messages, and can occur in data |
| A file in memory that keeps everything | Lost. Outputs are larger than memory |
| A sparse file in memory, compared with copies of a few pieces | Chosen |

Comparing needs no help from the writer, so a child's rewritten header is found too. A freed piece is a hole, and data in it proves a write but not which bytes were written, so that stops the job. Changes travel in the manifest, like the output.

It was a wrong guess that the pipe had served nothing. Each thread has its own libgfortran, which buffers a file and not a pipe, and 69 lines of 2,002 were lost. It is now told to buffer neither.

**Cost.** A checkpoint has up to 6 MB more of `main`'s memory, or 256 MB once the program has sought. The file is looked at every 10 ms.

**Left.**

- Several ranks, and `--tag-output`, keep their socket: whole lines and tags need to know who wrote what.
- A child takes no lock. If it overwrites a piece between its comparison and its freeing, and never another freed one, that is missed. So it is for the program itself beyond 256 MB.
- The stand-in has another inode than the file.
