# One damaged group kept the rest of its segment from being copied

A model tester flipped one bit on the only archive. A new archive then reported a permanent gap of about 100,000 entries instead of 64.

After a gap, the search for a page continued at the next segment, also if the gap was only a damaged group. It now continues after that group. A page
that ends at a segment boundary inside a damaged group is shortened to the last whole group, since its proof would need the damaged entries.

The requester also took any page that began inside its gap for progress, although a damaged group is only restored whole. A page that leaves the gap
unchanged now counts as a refusal.

`a_damaged_group_hides_no_other_group` in `handoff-storage` shows it.
