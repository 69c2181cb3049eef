# The site example's figures were half of what it prints

ID: pilot 5 of 0.5.0, found by a model that ran a pilot from the manual.

**How it showed.** `docs/site.md` gave 1.08 and 1.46 for the genesis, and the example printed 2.19 and 2.97.

**Cause.** The figures predated centering. The offset from a site's single episode doubles the genesis's error on another episode.

**Fix.** The example was run again as written: 2.198 and 2.843 at the genesis, and 0.409 and 0.276 at revision 10. Whether so few episodes should give an offset at all was not examined.

**Test.** None: the example needs a data set that the project does not contain.

**Cost.** None.
