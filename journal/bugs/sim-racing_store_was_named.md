# The simulator named bytes that its store left out

- **Found by** one seed in about 40,000, under `entry` and `continue`.
- **Cause.** A simulated store skips the bytes on which it would race. On a watched page it still named them all, which bound the outer section's old values with a new stamp, over another worker's. The program had raced, and the oracle took it not to have.
- **Fix.** Such bytes are named only as loaded. The product was right.
