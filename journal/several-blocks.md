# Several blocks

## The question for real machines

Earlier machines' links carried 110 to 245 MB/s, and each byte took 3 to 8 ns of their cores. A relay on one machine has neither cost. A block
fetches its halos again in every repeat, where plain ranks keep them. So do blocks beat plain ranks on real links at all, and which of packing,
computed halos, longer sweeps and smaller patches pay there? Nine machines are the fewest that give one block four neighbours.
