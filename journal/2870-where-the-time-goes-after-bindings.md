# Where the main job's time goes, with bindings and posted updates

## The question

[Entry 2700](2700-where-the-time-goes.md) found the full-size job at 2.9 times its limit, with 40% of all threads' time in publications. Debts and bindings should end those, and the wardens now have monitors and a tree.
What is the largest loss now, on 64 machines? And what rate of saved sections does the default hold there? One machine has neither the memory nor the links to say.
