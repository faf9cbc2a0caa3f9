# 891. Margins for a mapping

A shared mapping of a file is a block of the heap, and no page can lie at two addresses. So two mappings agreed only if the later lay within the earlier.
Programs that map a header and then the whole file, or windows with halos, got a wrong answer and a warning.

Now a writable mapping of a part of a file has room in its block for the rest (`crates/preload/src/services/mappings/margins.rs`). A later mapping is placed there, and only then is its part read in.
A mapping of a whole file is as it was. Another thread than the opener joins only if its pages overlap, and then keeps its own descriptor, since the file may be renamed.

## Cost

Margins and their twin count against `--memory`. Each mapping's are at most a 256th of that, or 256 MB by default, and at most eight mappings have any. So they take about a sixteenth at worst.
A larger block takes longer to discard. Two threads that map, touch and unmap 300 windows took 1.3 to 1.4 times as long with windows of 4 KB, and 1.7 to 2.3 times with 1 MB. Those are single runs on a crowded machine.

## What is left

A file that grows after it is mapped, a first mapping through a read-only descriptor, and a second one beyond the margins. Room for growth would double the block of every mapping of a whole file, and still not suffice.
A stop would strike threads whose windows share a page and use different bytes of it, which work. These keep the warning, and a known bug.
