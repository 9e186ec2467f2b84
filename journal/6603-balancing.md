# Balancing

## Problem

Placement considers load and space only when a volume is created. A pool that fills, or a pair that a few busy hosts overload, needed an operator to choose the moves.

## Design

The options were compared by reading the code.

| Option | Result |
|---|---|
| Equalize all pools | Moves data forever for no gain, and any noise changes the plan. |
| Relieve only what is above a trigger, down to a lower target that no destination may exceed | Chosen. No destination can become a source under a steady load. |
| The managers run it | They would need a leader and stored cool-down times. |
| A route returns the plan, and the command executes it | Chosen. Moves already survive their caller. `--every` keeps its history in memory. |

The planner is greedy, by relief for each copied byte. A unit test gives it 40 pairs and 10,000 volumes, of which 1% have 40% of the load and sit on a quarter of the pairs.
One plan takes every pair from over 150% to at most 90%, and a further plan after 10% of noise is empty. That fleet is a model. [6801](6801-measuring-a-controllers-capacity.md) has real processes, and the capacity.
