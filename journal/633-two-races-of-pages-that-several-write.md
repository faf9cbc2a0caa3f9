# Two races of pages that several nodes write

Both were found by `lockclock-sim run --halos --limits shrunk`, in the 6,400 seeds from 77,000,000, while [notices were being made to wait](631-notices-that-leave-together.md).
That change only delays messages, as any link may, and the stories of both fail with one planted line and no delayed notice. So both are as old as [such pages](320-pages-that-several-nodes-write.md).
12,000 seeds with `--faults` or `--teams` had passed just before. So `--halos` belongs in a long run with both kinds of limits.

## A fetch that outlived its frame

It needs no failure, and gives a wrong answer.

1. A node that writes a homed page has a notice, and fetches the page again. It names the version in its frame, so the home sends only what is newer.
2. That answer is slow. Meanwhile another node comes to own the page, and admits the first as a writer, on a link of its own.
3. The writer turns its frame into a twin. Then the answer comes, is taken for the whole page, and all older bytes become zeroes.

| Considered | |
|---|---|
| Leave a page homed while it is being fetched | Its next publication would recall it, also where the answer is a loan, which is whole |
| Drop the answer whenever a notice has come since the fetch, as for loans | Such a notice is mostly older than the answer, so a busy page would often be fetched twice |
| Drop it if the frame has gone since | **Chosen.** It is in `drop_frames`, so it holds for every caller. The node asks again |

A story would need two messages to cross within one hop, so the test gives one engine its messages by hand (`scripted/overtaking.rs`).

## A diff that died with its writer

On a mesh, only the nodes that are sent a diff wait for it. A third passes the barrier at once, and if it then borrows the page, the owner first pauses the writer, which brings the diff in.
But if the writer's machine dies with the diff on its way, the owner stopped waiting in the next epoch, and lent the page without it.

Only a job under `stop` has both meshes and later epochs, and the same death ends it some milliseconds later. Until then a thread could compute with old bytes, and print what came of it.

Now the owner stops the job if it is asked for a block of which a dropped node was a writer. It cannot know whether a diff was lost, so this may end a job that had lost only an idle machine, if that had once written the block.
To report the loss with the node's recovery, as for a dead owner, would name the worker first. But recovery may have to recall that very page, and would then never end.
