# Going back wrote a private file's bytes into a file that another user had made

- **Found by** an independent test of the command.
- **Showed as** a removed file's bytes in an empty file of mode 666, which another user had made under its name in a shared folder. A removed folder's files came back in that user's folder.
- **Cause.** Going back kept and filled whatever of the right kind was under a name. An empty file passed for one that an earlier attempt had begun to put back.
- **Fix.** `files/owners.rs` knows the job's user, and who had each logged name and inode. Anything else under a freed name stops the job before any change. Since the name can be taken later,
  each directory is checked again before it is filled, and each file on the descriptor that is written to, which follows no link.
- **Cost.** Where a file server gives this user's files another owner, as with root over NFS, the job cannot go back after it has replaced or removed a third user's file.
- **Test.** `tests/privileged/launch/2_going_back_writes_a_private_file_into_one_that_another_user_has_made`, and the rule's own in `owners.rs`.
