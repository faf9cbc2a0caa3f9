# The simulator took a shown page for one that a cut had left open

- **Found by** CI, in seed 143 of `posted_updates_are_all_applied_once_and_in_time`.
- **Showed as** "pages stay open at a cut".
- **Cause.** The check counted every writable page that was not one of the worker's copies. A withheld page that is shown is private too, and is rightly left alone.
- **Fix.** It counts the pages at which the image is mapped for writing. The planted bug `PagesStayOpenAtCut` is still caught.
