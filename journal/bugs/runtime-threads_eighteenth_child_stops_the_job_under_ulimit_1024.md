# Under `ulimit -n 1024`, a thread's eighteenth living child stopped the job

- **Found by** an independent test of this release's fixes.
- **Showed as** status 70, "called fork without exec", if `main` had a pipe open.
- **Cause.** Each child kept a stand-in open in its parent, at a number from 1,000 on. When those ran out, the child's socket to its parent stayed at a low number, and a stand-in was put over it.
- **Fix.** Children share the stand-ins for the input and for unusable descriptors, and the socket is given its number first. Those for redirected output are still one for each child, so on another machine than `main`'s they can still run out, with a warning.
- **Test.** `a_thread_may_have_many_children_under_the_usual_limit_on_descriptors` in `tests/tests/threads/endings.rs`.
