# Which machine to drop

Suspicion was said to cost a machine and no data. It cost data in two ways.

**Both copies at once.** A split could silence all the copies of a shard, and the voters dropped them together. Now they drop none of such a set for *T* + 30 s, which is as long as those machines wait for the voters.
To drop just one would be a guess at which comes back. A job whose last copies have really died so stops 30 s later than it did. With one copy, as under `restart`, nothing is waited for.

**The wrong end of a pair.** Of two machines that could not reach each other the later was dropped, so a bad port on an early one cost a sound machine again and again. Two things now tell the ends apart.

- Once a link has been stuck for *T*/4, both ends exchange a full packet with two other machines (`transport/trials.rs`). A port that drops large packets is then cut from several.
- Each heartbeat says how many of the voters' answers its sender has missed.

A single pair is settled *T*/2 later than before, to leave time for the first. A firewall that stops only TCP still shows as a single pair.
