# Ten minutes of churn, and a starved machine

## The questions

1. With one starved machine, is a job back to 80% of its speed within a minute? Emulated machines cannot say: they share a kernel, so none is ever drained, and those that take its threads have cores to spare. It needs 20 real ones.
2. Does a job keep 80% for ten minutes while a tenth of its machines are replaced every minute? Emulated machines can answer that.
